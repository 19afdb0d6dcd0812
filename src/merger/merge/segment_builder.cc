#include "merger/merge/segment_builder.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/merge/story_plan.h"
#include "runtime/concurrent_loop.h"
#include "storage/id_file/id_location.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

// A build that reaches either limit stores what it has read, and leaves the rest to a later build.
constexpr size_t kMaxBuildBytes = 5 * kTargetBuildBytes / 2;
constexpr Duration kMaxReadDuration = 2s;
// A single pending range delays no other, and each part of it costs a dozen round trips and the pages in flight.
constexpr Duration kMaxSingleReadDuration = 8s;
// Its rest could start only after the first part is stored, while the story's later ranges time out unpublished. So
// only a read that is slower than this is cut short.
constexpr Duration kMaxReadDurationPerMiB = 2s;
constexpr size_t kReadConcurrency = 16;
constexpr size_t kMaxQueuedBuildCount = 16;

Duration compute_max_id_lead(std::span<const EventView> events) {
  Duration max_lead{};
  for (const EventView& event : events) {
    const std::optional<GeneratedId> id = parse_generated_id(event.operation_id);
    if (id && id->time > event.timestamp + kMaxIdLead) max_lead = std::max(max_lead, id->time - event.timestamp);
  }
  return max_lead;
}

SegmentFileDraft encode_segments(const std::vector<PendingRangeContent>& contents) {
  std::vector<EncodedSegment> segments;
  size_t size_bytes = 0;
  for (const PendingRangeContent& content : contents) {
    segments.push_back(
        encode_segment(content.story, content.start, content.end, content.events, build_id_section(content.events)));
    size_bytes += segments.back().bytes.size();
  }
  SegmentFileDraft draft;
  draft.content.reserve(size_bytes);
  for (size_t index = 0; index < contents.size(); ++index) {
    draft.add_segment(std::exchange(segments[index], {}));
    draft.table.entries.back().extent.is_lost = contents[index].is_lost;
    draft.table.entries.back().extent.last_loss_at = contents[index].last_loss_at;
    draft.table.entries.back().extent.ids_expired_through = contents[index].ids_expired_through;
    draft.table.entries.back().extent.max_id_lead = compute_max_id_lead(contents[index].events);
  }
  draft.finish_content();
  return draft;
}

}  // namespace

SegmentBuilder::SegmentBuilder(Tiers& tiers)
    : tiers_(tiers), encode_pool_(tiers.runtime.create_worker_pool("segment-encode", tiers.options.thread_count)) {
  tiers.server.register_handler<BuildSegmentsRequest>(std::bind_front(&SegmentBuilder::enqueue_build, this));
}

void SegmentBuilder::enqueue_build(BuildSegmentsRequest request, const Responder<BuildSegmentsReply>& responder) {
  if (std::ranges::any_of(request.pending_ranges,
                          [](const PendingRange& pending_range) { return pending_range.end <= pending_range.start; })) {
    return responder.send_error({ErrorCode::kInvalidArgument, "a pending range does not end after its start"});
  }
  if (queued_builds_.size() >= kMaxQueuedBuildCount) {
    return responder.send_error(make_error(ErrorCode::kOverloaded, "{} builds are queued", queued_builds_.size()));
  }
  if (!tiers_.replicator.can_store_file()) {
    return responder.send_error(
        {ErrorCode::kUnavailable, "neither mergers on two machines nor an archive can store segments"});
  }
  queued_builds_.push_back({std::move(request.pending_ranges), responder});
  start_builds();
}

void SegmentBuilder::start_builds() {
  // One build more than there are threads reads or writes while the others compress.
  while (!queued_builds_.empty() && running_builds_.size() <= tiers_.options.thread_count) {
    running_builds_.splice(running_builds_.end(), queued_builds_, queued_builds_.begin());
    Build& build = running_builds_.back();
    build.read_deadline =
        tiers_.get_monotonic_time() + (build.pending_ranges.size() == 1 ? kMaxSingleReadDuration : kMaxReadDuration);
    build.reply.outcomes.resize(build.pending_ranges.size());
    build.readers.resize(build.pending_ranges.size());
    run_concurrent_loop(
        tiers_.runtime, build.pending_ranges.size(), kReadConcurrency,
        [this, &build](size_t index, const Task& on_done) { read_pending_range(build, index, on_done); },
        [this, &build] { store_segments(build); });
  }
}

bool SegmentBuilder::has_budget(const Build& build) const {
  return build.size_bytes < kMaxBuildBytes && tiers_.get_monotonic_time() < build.read_deadline;
}

void SegmentBuilder::read_pending_range(Build& build, size_t index, const Task& on_done) {
  if (!has_budget(build)) return on_done();
  const auto consume_budget = [this, &build](size_t size_bytes) {
    build.size_bytes += size_bytes;
    if (build.pending_ranges.size() == 1)
      build.read_deadline += kMaxReadDurationPerMiB * static_cast<int64_t>(size_bytes) / int64_t{kMiB};
    return has_budget(build);
  };
  const auto on_read = [&build, index, on_done](Result<PendingRangeContent> content) {
    build.readers[index].reset();
    if (content) {
      build.contents.push_back(std::move(*content));
      build.pending_range_indexes.push_back(index);
    } else {
      build.reply.outcomes[index].error = content.error();
    }
    on_done();
  };
  build.readers[index] =
      std::make_unique<PendingRangeReader>(tiers_.session, build.pending_ranges[index], consume_budget, on_read);
}

void SegmentBuilder::store_segments(Build& build) {
  if (build.contents.empty()) return finish_build(build, StoredFile{});
  STORYLOG_COVER("merger.pending_ranges_read");
  encode_pool_->compute_result([&build] { return encode_segments(std::exchange(build.contents, {})); },
                               [this, &build](SegmentFileDraft draft) {
                                 draft.table.merged_at = tiers_.clock.get_time();
                                 for (const size_t index : build.pending_range_indexes)
                                   draft.table.stories.push_back(build.pending_ranges[index].story);
                                 tiers_.replicator.store_file(
                                     std::move(draft),
                                     std::bind_front(&SegmentBuilder::finish_build, this, std::ref(build)));
                               });
}

void SegmentBuilder::finish_build(Build& build, const Result<StoredFile>& file) {
  if (file) {
    STORYLOG_CHECK(file->table.entries.size() == build.pending_range_indexes.size(), "file={:016x}", file->table.file);
    build.reply.uploader = file->uploader;
    for (size_t index = 0; index < file->table.entries.size(); ++index) {
      build.reply.outcomes[build.pending_range_indexes[index]].extent = file->table.entries[index].extent;
    }
    build.responder.send_reply(build.reply);
  } else {
    build.responder.send_error(file.error());
  }
  running_builds_.remove_if([&](const Build& other) { return &other == &build; });
  start_builds();
}

}  // namespace storylog
