#include "merger/merge/segment_builder.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/merge/story_plan.h"
#include "runtime/concurrent_loop.h"
#include "runtime/post_result.h"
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
  const auto on_read = [this, &build, index, on_done](Result<PendingRangeContent> content) {
    build.readers[index].reset();
    add_content(build, index, std::move(content), on_done);
  };
  build.readers[index] = std::make_unique<PendingRangeReader>(
      tiers_.session, build.pending_ranges[index], consume_budget,
      std::min(kTargetBuildBytes, tiers_.options.max_resident_segment_bytes),
      std::bind_front(&SegmentBuilder::stream_events, this, std::ref(build), index), on_read);
}

void SegmentBuilder::stream_events(Build& build, size_t index, PendingRangeContent part,
                                   const Callback<void>& on_done) {
  if (!build.streamed_range) {
    build.streamed_range = {index, part.events.front().timestamp};
    return tiers_.local_files.create_prefix([=, this, &build](const Result<std::shared_ptr<StoredPrefix>>& prefix) {
      if (!prefix) return on_done(prefix.error());
      build.streamed_range->prefix = *prefix;
      stream_events(build, index, part, on_done);
    });
  }
  StreamedRange& range = *build.streamed_range;
  if (range.index != index) {
    return post_result(tiers_.runtime, on_done,
                       Error{ErrorCode::kOverloaded, "the build already streams the events of another story"});
  }
  const auto encode_blocks = [&range, part = std::move(part)] {
    range.max_id_lead = std::max(range.max_id_lead, compute_max_id_lead(part.events));
    return range.encoder.encode_blocks(part.events, build_id_section(part.events));
  };
  encode_pool_->compute_result(encode_blocks, [this, &range, on_done](std::string bytes) {
    tiers_.local_files.write_prefix(range.prefix, std::move(bytes), on_done);
  });
}

void SegmentBuilder::add_content(Build& build, size_t index, Result<PendingRangeContent> content, const Task& on_done) {
  bool is_streamed = build.streamed_range && build.streamed_range->index == index;
  if (is_streamed && (!content || content->end <= build.streamed_range->timestamp)) {
    build.streamed_range.reset();
    is_streamed = false;
  }
  if (!content) {
    build.reply.outcomes[index].error = content.error();
    return on_done();
  }
  if (is_streamed && !content->events.empty()) {
    PendingRangeContent part{.events = std::exchange(content->events, {}),
                             .buffers = std::exchange(content->buffers, {})};
    return stream_events(build, index, std::move(part), [=, this, &build](const Result<void>& streamed) {
      add_content(build, index, streamed ? content : streamed.error(), on_done);
    });
  }
  const auto position = static_cast<ptrdiff_t>(is_streamed ? 0 : build.contents.size());
  build.contents.insert(build.contents.begin() + position, std::move(*content));
  build.pending_range_indexes.insert(build.pending_range_indexes.begin() + position, index);
  on_done();
}

SegmentFileDraft SegmentBuilder::encode_segments(std::vector<PendingRangeContent> contents,
                                                 std::optional<StreamedRange> streamed_range) {
  std::vector<EncodedSegment> segments;
  size_t size_bytes = 0;
  for (const PendingRangeContent& content : contents) {
    segments.push_back(
        streamed_range && segments.empty()
            ? std::move(streamed_range->encoder).finish_segment(content.story, content.start, content.end)
            : encode_segment(content.story, content.start, content.end, content.events,
                             build_id_section(content.events)));
    size_bytes += segments.back().bytes.size();
  }
  SegmentFileDraft draft;
  draft.content.reserve(size_bytes);
  for (size_t index = 0; index < contents.size(); ++index) {
    const bool is_streamed = streamed_range && index == 0;
    is_streamed ? draft.add_streamed_segment({streamed_range->prefix, std::exchange(segments[index], {})})
                : draft.add_segment(std::exchange(segments[index], {}));
    Extent& extent = draft.table.entries.back().extent;
    extent.is_lost = contents[index].is_lost;
    extent.last_loss_at = contents[index].last_loss_at;
    extent.ids_expired_through = contents[index].ids_expired_through;
    extent.max_id_lead = is_streamed ? streamed_range->max_id_lead : compute_max_id_lead(contents[index].events);
  }
  draft.finish_content();
  return draft;
}

void SegmentBuilder::store_segments(Build& build) {
  if (build.contents.empty()) return finish_build(build, StoredFile{});
  STORYLOG_COVER("merger.pending_ranges_read");
  encode_pool_->compute_result(
      [&build] { return encode_segments(std::exchange(build.contents, {}), std::exchange(build.streamed_range, {})); },
      [this, &build](SegmentFileDraft draft) {
        draft.table.merged_at = tiers_.clock.get_time();
        for (const size_t index : build.pending_range_indexes)
          draft.table.stories.push_back(build.pending_ranges[index].story);
        tiers_.replicator.store_file(std::move(draft),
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
