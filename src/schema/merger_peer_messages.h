// Requests between mergers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/public_fields.h"
#include "schema/catalog.h"
#include "schema/keeper_control_messages.h"

namespace storylog {

constexpr size_t kMaxFileTransferBytes = 2 * kMiB;  // Of one request or reply.

struct ReportShardsReply {
  std::vector<StoryId> failing_stories;  // The reported ones that the owner repeatedly fails to merge.

  STORYLOG_FIELDS((1, failing_stories))
};

// Passes a keeper's listing on to the owner of the shards' stories.
struct ReportShardsRequest {
  static constexpr MethodId kMethod = 130;
  using Reply = ReportShardsReply;

  std::vector<ShardDescription> shards;
  Duration merge_delay{};  // Added to tiers.merge_after for ranges that do not fill a file.

  STORYLOG_FIELDS((1, shards), (2, merge_delay))
};

// From a merger that has failed to list the partition's shards. The receiver polls it too, for a few seconds.
struct DelegatePollingRequest {
  static constexpr MethodId kMethod = 137;
  using Reply = EmptyReply;

  PartitionId partition;

  STORYLOG_FIELDS((1, partition))
};

// The range [start, end) of a story, which becomes one segment.
struct PendingRange {
  StoryDescriptor story;
  Timestamp start;
  Timestamp end;

  STORYLOG_FIELDS((1, story), (2, start), (3, end))
};

// Has neither field if the file became full before the pending range was read.
struct PendingRangeOutcome {
  std::optional<Extent> extent;  // Not published. It may end before the pending range does.
  std::optional<Error> error;

  STORYLOG_FIELDS((1, extent), (2, error))
};

struct BuildSegmentsReply {
  std::vector<PendingRangeOutcome> outcomes;  // In request order.
  DiskId uploader;  // If set, the file is an archive object that is not durable yet. See UploadWaiter.

  STORYLOG_FIELDS((1, outcomes), (2, uploader))
};

// Reads the pending ranges from the keepers and stores them as one segment file.
struct BuildSegmentsRequest {
  static constexpr MethodId kMethod = 131;
  using Reply = BuildSegmentsReply;

  std::vector<PendingRange> pending_ranges;

  STORYLOG_FIELDS((1, pending_ranges))
};

// Writes the attachment. The reply to the last part confirms that the whole file is verified and fsynced.
struct WriteFilePartRequest {
  static constexpr MethodId kMethod = 132;
  using Reply = EmptyReply;

  SegmentFileId file;
  uint64_t offset = 0;
  bool is_last = false;
  IncarnationId incarnation;  // Of the holder. After a restart it may be on the other holder's machine.
  uint64_t transfer_id = 0;   // Random.

  STORYLOG_FIELDS((2, file), (3, offset), (4, is_last), (5, incarnation), (10, transfer_id))
};

// The reply's attachment is the concatenation of the ranges.
struct ReadFileRangesRequest {
  static constexpr MethodId kMethod = 133;
  using Reply = EmptyReply;

  DiskId disk;
  SegmentFileId file;
  std::vector<ByteRange> ranges;

  STORYLOG_FIELDS((1, disk), (2, file), (3, ranges))
};

struct FindMissingFilesReply {
  std::vector<SegmentFileId> files;
  MachineId machine;

  STORYLOG_FIELDS((1, files), (2, machine))
};

// A file that the merger is receiving is not missing: it cannot be published before the merger has confirmed it.
struct FindMissingFilesRequest {
  static constexpr MethodId kMethod = 134;
  using Reply = FindMissingFilesReply;

  std::vector<SegmentFileId> files;
  DiskId disk;

  STORYLOG_FIELDS((1, files), (2, disk))
};

// The lists are in request order. A file that is neither durable nor pending cannot become durable on this merger now.
struct GetUploadStatesReply {
  std::vector<SegmentFileId> durable_files;  // Each has outlasted its grace period.
  std::vector<SegmentFileId> pending_files;
  bool is_stalled = false;  // This merger cannot use the archive.

  STORYLOG_FIELDS((1, durable_files), (2, pending_files), (4, is_stalled))
};

struct GetUploadStatesRequest {
  static constexpr MethodId kMethod = 139;
  using Reply = GetUploadStatesReply;

  std::vector<SegmentFileId> files;

  STORYLOG_FIELDS((1, files))
};

// A notification. The sender has proof that no segment of the file is published or can ever be.
struct DiscardFileRequest {
  static constexpr MethodId kMethod = 135;

  SegmentFileId file;

  STORYLOG_FIELDS((1, file))
};

struct TransferredLoss {
  StoryId story;
  Extent extent;
  std::string story_path;

  STORYLOG_FIELDS((1, story), (2, extent), (3, story_path))
};

// From a draining merger. The receiver reports and rechecks `losses` as if it had found them.
struct TransferLossesRequest {
  static constexpr MethodId kMethod = 123;
  using Reply = EmptyReply;

  std::vector<TransferredLoss> losses;

  STORYLOG_FIELDS((1, losses))
};

}  // namespace storylog
