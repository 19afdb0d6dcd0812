#include "merger/merge/pending_range_reader.h"

#include <algorithm>

#include "core/coverage.h"

namespace storylog {
namespace {

// A page occupies a keeper's event loop and network link while appends wait. This size still holds two whole batches.
constexpr uint32_t kPageBytes = 512 * kKiB;

}  // namespace

PendingRangeReader::PendingRangeReader(Session& session, const PendingRange& pending_range, Budget consume_budget,
                                       size_t max_held_bytes, Sink sink, Callback<PendingRangeContent> callback)
    : reader_(session, pending_range.story,
              ReplayOptions{.start = std::clamp(pending_range.story.created_at, pending_range.start, pending_range.end),
                            .end = pending_range.end,
                            .wait = 500ms,
                            .tier = Tier::kKeeper,
                            .timeout = 2s,
                            .page_bytes = kPageBytes,
                            .skip_lost = true}),
      content_{pending_range.story.id, pending_range.start, pending_range.end},
      consume_budget_(std::move(consume_budget)),
      max_held_bytes_(max_held_bytes),
      sink_(std::move(sink)),
      callback_(std::move(callback)) {
  reader_.set_loss_time_observer(
      [this](Timestamp loss_time) { content_.last_loss_at = std::max(content_.last_loss_at, loss_time); });
  reader_.set_id_expiry_observer([this](Timestamp expired_through) {
    content_.ids_expired_through = std::max(content_.ids_expired_through, expired_through);
  });
  read_batch();
}

void PendingRangeReader::read_batch() {
  reader_.read_batch(
      [this](const Result<EventBatch>& batch) { batch ? handle_batch(*batch) : finish_read(batch.error()); });
}

void PendingRangeReader::handle_batch(const EventBatch& batch) {
  std::vector<EventView>& events = content_.events;
  size_t size_bytes = 0;
  for (const Event& event : batch.events) {
    events.push_back({event.timestamp, event.operation_id, event.kind, event.run_id, event.payload, event.occurred_at});
    size_bytes += events.back().get_record_size() + sizeof(EventView);
  }
  content_.buffers.insert(content_.buffers.end(), batch.buffers.begin(), batch.buffers.end());
  for (const LostRange& range : batch.lost_ranges) lost_ranges_.push_back({range.start, range.end});

  const Timestamp complete_through = batch.verdict ? batch.verdict->complete_through : batch.complete_through;
  const bool has_final_event = has_used_sink_ ? content_.end <= complete_through
                                              : !events.empty() && events.front().timestamp < complete_through;
  const bool has_budget = consume_budget_(size_bytes) && !has_used_sink_;
  held_bytes_ += size_bytes;
  if (!batch.verdict && (has_budget || !has_final_event)) {
    const bool needs_sink = !has_final_event && held_bytes_ >= max_held_bytes_ &&
                            events.back().timestamp == (has_used_sink_ ? content_.end - 1ns : events.front().timestamp);
    return needs_sink ? pass_events_to_sink() : read_batch();
  }

  if (complete_through < content_.end) {
    if (!has_final_event) {
      return finish_read(
          make_error(ErrorCode::kUnavailable, "the story is complete only through {}", complete_through));
    }
    STORYLOG_COVER("merger.pending_range_shortened");
    content_.end = complete_through;
  }
  separate_lost_range();
  while (!events.empty() && events.back().timestamp >= content_.end) events.pop_back();
  finish_read(std::move(content_));
}

void PendingRangeReader::pass_events_to_sink() {
  STORYLOG_COVER("merger.pending_range_streamed");
  has_used_sink_ = true;
  held_bytes_ = 0;
  content_.end = content_.events.front().timestamp + 1ns;
  sink_({content_.story, content_.start, content_.end, std::exchange(content_.events, {}),
         std::exchange(content_.buffers, {})},
        [this](const Result<void>& taken) { taken ? read_batch() : finish_read(taken.error()); });
}

void PendingRangeReader::separate_lost_range() {
  Timestamp lost_end = content_.start;
  std::ranges::sort(lost_ranges_, {}, &TimeRange::start);
  for (const TimeRange& range : lost_ranges_) {
    if (range.start <= lost_end) lost_end = std::max(lost_end, range.end);
  }
  content_.is_lost = lost_end > content_.start;
  if (content_.is_lost) STORYLOG_COVER("merger.lost_range_read");
  for (const TimeRange& range : lost_ranges_) {
    if (range.end > content_.start) content_.end = std::min(content_.end, content_.is_lost ? lost_end : range.start);
  }
}

void PendingRangeReader::finish_read(Result<PendingRangeContent> result) {
  std::exchange(callback_, {})(std::move(result));
}

}  // namespace storylog
