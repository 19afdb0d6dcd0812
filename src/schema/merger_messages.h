// Requests from coordinators to mergers.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/public_fields.h"
#include "rpc/message.h"
#include "schema/catalog.h"
#include "schema/protocol/story.h"
#include "schema/protocol/tier_messages.h"

namespace storylog {

// The events of a story in [start, end), whose only copy was in a missing or damaged archive object.
struct LostArchiveRange {
  std::string object_key;
  std::string story_path;
  Timestamp start;
  Timestamp end;

  STORYLOG_FIELDS((1, object_key), (2, story_path), (3, start), (4, end))
};

struct MergerStatus {
  bool is_drained = false;  // It knows that it is draining, and holds no file.
  uint64_t file_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t unpublished_bytes = 0;      // On keepers, of the stories that this merger owns.
  std::optional<Error> archive_error;  // Why the configured archive is not in use, or refuses writes.
  bool has_archive = false;
  uint64_t upload_copy_count = 0;  // Of archive objects that are in their grace period.
  std::vector<LostArchiveRange> lost_archive_ranges;
  Duration write_delay{};             // The age of the oldest unfinished write to its disk.
  bool is_metadata_mirrored = false;  // To the archive, by this merger or by a live one that precedes it.
  Duration extra_health_timeout{};    // How much longer its health check may take, because the archive is slow.
  Revision drain_revision;  // With `is_drained`: of the NodeStateRecord that it answers. Zero from release 0.5.0.
  // The one against which its health check compares the copies of its files. Absent from release 0.5.0.
  std::optional<FailureDomain> failure_domain;
  // Of its own share, those whose shards it has failed to list for seconds. It may not reach their standby either.
  std::vector<PartitionId> unlisted_partitions;

  STORYLOG_FIELDS((1, is_drained), (2, file_count), (3, stored_bytes), (4, unpublished_bytes), (5, archive_error),
                  (8, has_archive), (9, upload_copy_count), (10, lost_archive_ranges), (20, write_delay),
                  (21, is_metadata_mirrored), (150, extra_health_timeout), (160, drain_revision), (161, failure_domain),
                  (162, unlisted_partitions))
};

struct GetMergerStatusRequest {
  static constexpr MethodId kMethod = 122;
  using Reply = MergerStatus;

  std::string node_name;  // If it is not empty, a merger with another name refuses the request.

  STORYLOG_FIELDS((1, node_name))
};

// From a coordinator. Turns the story's segments whose ids no copy can supply into lost ranges, for good.
struct AbandonLostSegmentsRequest {
  static constexpr MethodId kMethod = 138;
  using Reply = EmptyReply;

  StoryId story;
  // If a segment is lost, each of them first commits an AnnounceSegmentLossRequest with `loss_time`.
  std::vector<ShardDescriptor> shards;
  Timestamp loss_time;
  // If the merger first finds a segment lost after this time, it replies kOperationIdConflict and abandons none.
  std::optional<Timestamp> max_detection_time;
  std::vector<std::string> forwarding_mergers;  // The names of those that could not read the catalog.
  std::vector<std::string> object_keys;         // See AcceptStoryLossRequest.

  STORYLOG_FIELDS((1, story), (2, shards), (3, loss_time), (4, max_detection_time), (8, forwarding_mergers),
                  (170, object_keys))
};

}  // namespace storylog
