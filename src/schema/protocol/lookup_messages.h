// Requests from clients to any coordinator.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/protocol/story.h"

namespace storylog {

struct ResolveStoryReply {
  StoryLayout layout;
  std::vector<Address> coordinators;  // Lets a client survive the loss of the endpoint that it was given.
  Timestamp cluster_time;

  STORYLOG_FIELDS((1, layout), (2, coordinators), (3, cluster_time))
};

// Replies once the story's first shards are open. A story that does not exist is kNotFound, unless it is created.
struct ResolveStoryRequest {
  static constexpr MethodId kMethod = 80;
  using Reply = ResolveStoryReply;

  std::string path;                  // "CHRONICLE/STORY", or "CHRONICLE/" to read the registry story.
  bool creates_if_missing = false;   // Set for appends. Never revives a deleted story.
  StoryId expected_story;            // If set, and that story was deleted, the reply is kExpired.
  bool supplies_timestamps = false;  // A story that this request creates does not start with a narrow window.
  // A missing story is kDataLoss if a recovery may have lost it, until that loss is accepted.
  bool reports_lost_story = false;

  STORYLOG_FIELDS((1, path), (2, creates_if_missing), (3, expected_story), (4, supplies_timestamps),
                  (5, reports_lost_story))
};

// What may be discarded of a story.
struct StoryStatus {
  StoryId story;
  bool is_deleted = false;    // Final: all of the story's data may be discarded.
  Timestamp expired_through;  // Events below it have outlived the retention.
  std::optional<Duration> retention;
  Timestamp legacy_end;  // See RunningTime.

  STORYLOG_FIELDS((1, story), (2, is_deleted), (3, expired_through), (4, retention), (205, legacy_end))
};

struct GetStoryReply {
  StoryStatus status;
  std::optional<StoryLayout> layout;  // Absent if the story was deleted.
  bool is_unconfirmed = false;        // The coordinator's cache may have missed a deletion or an expiry.

  STORYLOG_FIELDS((1, status), (2, layout), (175, is_unconfirmed))
};

// An id that never named a story is kNotFound.
struct GetStoryRequest {
  static constexpr MethodId kMethod = 81;
  using Reply = GetStoryReply;

  StoryId story;

  STORYLOG_FIELDS((1, story))
};

struct ListStoryRecordsReply {
  std::vector<StoryRecord> records;       // Without their shards and handoffs.
  std::vector<TimeRange> unknown_ranges;  // A story that was created in one of them may have no record.
  bool has_more = false;  // Of the paths after the last record's. Every page starts with the registry's record, if any.

  STORYLOG_FIELDS((1, records), (20, unknown_ranges), (21, has_more))
};

// Reads the newest record of each path in a chronicle, including those of deleted stories, from the metadata store.
// It replaces a lost range of the registry: a story's record is written before its registry entry.
struct ListStoryRecordsRequest {
  static constexpr MethodId kMethod = 84;
  using Reply = ListStoryRecordsReply;

  std::string path;         // Of the registry story: "CHRONICLE/".
  std::string start_after;  // A story's path.
  uint64_t page_bytes = 0;  // Unless it is zero, the reply ends with the first story's record that exceeds it in total.

  STORYLOG_FIELDS((1, path), (2, start_after), (3, page_bytes))
};

enum class NodeState : uint8_t {
  kActive = 1,
  kDraining = 2,  // Gets no new data, and its data is copied to other nodes.
  kRemoved = 3,
  kLost = 4,  // Removed, and its disk declared lost.
};

struct NodeStatus {
  NodeRecord node;
  NodeState state = NodeState::kActive;
  bool is_live = false;   // It answered this coordinator, or registered, within the last few seconds.
  Duration absent_for{};  // How long this coordinator has been without an answer.

  STORYLOG_FIELDS((1, node), (2, state), (3, is_live), (4, absent_for))
};

struct ListMergersReply {
  std::vector<NodeStatus> mergers;                         // Sorted by name. A merger that was removed is not listed.
  std::vector<PartitionId> partitions;                     // All of them, sorted.
  FailureDomain failure_domain = FailureDomain::kMachine;  // The two copies of a file must not share one.

  STORYLOG_FIELDS((1, mergers), (2, partitions), (150, failure_domain))
};

struct ListMergersRequest {
  static constexpr MethodId kMethod = 83;
  using Reply = ListMergersReply;
};

}  // namespace storylog
