// Requests from clients to any coordinator.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/story.h"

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

// From a keeper that has widened the window of one shard. Widens it on all shards and in the story's record.
struct WidenStoryWindowRequest {
  static constexpr MethodId kMethod = 46;
  using Reply = EmptyReply;

  std::string path;
  StoryId story;

  STORYLOG_FIELDS((1, path), (2, story))
};

// What may be discarded of a story.
struct StoryStatus {
  StoryId story;
  bool is_deleted = false;    // Final: all of the story's data may be discarded.
  Timestamp expired_through;  // Events below it have outlived the retention.
  std::optional<Duration> retention;

  STORYLOG_FIELDS((1, story), (2, is_deleted), (3, expired_through), (4, retention))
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

  STORYLOG_FIELDS((1, records), (20, unknown_ranges))
};

// Reads the newest record of each path in a chronicle, including those of deleted stories, from the metadata store.
// It replaces a lost range of the registry: a story's record is written before its registry entry.
struct ListStoryRecordsRequest {
  static constexpr MethodId kMethod = 84;
  using Reply = ListStoryRecordsReply;

  std::string path;  // Of the registry story: "CHRONICLE/".

  STORYLOG_FIELDS((1, path))
};

struct GetStoryStatusesReply {
  std::vector<StoryStatus> statuses;  // In any order. Omits stories whose status could not be determined.
  bool is_confirmed = false;          // Otherwise each `retention` may have changed long ago.

  STORYLOG_FIELDS((1, statuses), (2, is_confirmed))
};

struct GetStoryStatusesRequest {
  static constexpr MethodId kMethod = 82;
  static constexpr size_t kMaxStoryCount = 1000;
  using Reply = GetStoryStatusesReply;

  std::vector<StoryId> stories;
  // Reads each story from the metadata store, which proves that the coordinator has not missed a recovery.
  bool bypasses_cache = false;

  // The coordinator allows only a limited number of metadata requests at a time.
  size_t get_max_story_count() const { return bypasses_cache ? 64 : kMaxStoryCount; }

  STORYLOG_FIELDS((1, stories), (2, bypasses_cache))
};

enum class NodeState : uint8_t {
  kActive = 1,
  kDraining = 2,  // Gets no new data, and its data is copied to other nodes.
  kRemoved = 3,
  kLost = 4,  // Removed, and its disk declared lost.
};

// What an operator decided about a node. A node without this record is active, and so is a removed or lost node
// that was readmitted and has registered again.
struct NodeStateRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::string name;
  NodeState state = NodeState::kActive;
  bool is_readmitted = false;         // Since its last removal. Until then, a removed or lost node cannot register.
  std::vector<DiskId> removed_disks;  // None of them can replace the disk with which the name is registered.
  uint64_t change_count = 0;          // See GetChangeCountRequest.
  bool is_removal_pending = false;    // The node is draining, and the balancer removes it afterwards.
  IncarnationId drained_incarnation;  // Of a draining merger: the process that has reported that it holds no file.

  bool is_removal() const { return state == NodeState::kRemoved || state == NodeState::kLost; }

  STORYLOG_FIELDS((1, name), (2, state), (3, is_readmitted), (4, removed_disks), (5, change_count),
                  (6, is_removal_pending), (7, drained_incarnation))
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
