#pragma once

#include <list>
#include <memory>
#include <vector>

#include "merger/merge/pending_range_reader.h"
#include "merger/tiers.h"
#include "storage/segment/segment_writer.h"

namespace storylog {

// Serves BuildSegmentsRequest: reads complete ranges from the keepers, encodes them, and stores them as one file.
class SegmentBuilder {
 public:
  explicit SegmentBuilder(Tiers& tiers);

 private:
  // The one range of a build that may have too many events for the memory. Its segment is the first of the file.
  struct StreamedRange {
    size_t index = 0;  // In `pending_ranges`.
    Timestamp timestamp;
    Duration max_id_lead{};
    IncrementalSegmentEncoder encoder;
    std::shared_ptr<StoredPrefix> prefix;
  };

  struct Build {
    std::vector<PendingRange> pending_ranges;
    Responder<BuildSegmentsReply> responder;
    BuildSegmentsReply reply;
    std::vector<std::unique_ptr<PendingRangeReader>> readers;  // Indexed like `pending_ranges`.
    std::vector<PendingRangeContent> contents;                 // In the order of the file's entries.
    std::vector<size_t> pending_range_indexes;                 // Of each of the file's entries.
    std::optional<StreamedRange> streamed_range;
    size_t size_bytes = 0;
    MonotonicTime read_deadline;
  };

  void enqueue_build(BuildSegmentsRequest request, const Responder<BuildSegmentsReply>& responder);
  void start_builds();
  bool has_budget(const Build& build) const;
  void read_pending_range(Build& build, size_t index, const Task& on_done);
  void stream_events(Build& build, size_t index, PendingRangeContent part, const Callback<void>& on_done);
  void add_content(Build& build, size_t index, Result<PendingRangeContent> content, const Task& on_done);
  static SegmentFileDraft encode_segments(std::vector<PendingRangeContent> contents,
                                          std::optional<StreamedRange> streamed_range);
  void store_segments(Build& build);
  void finish_build(Build& build, const Result<StoredFile>& file);

  Tiers& tiers_;
  std::list<Build> queued_builds_;
  std::list<Build> running_builds_;
  std::unique_ptr<WorkerPool> encode_pool_;
};

}  // namespace storylog
