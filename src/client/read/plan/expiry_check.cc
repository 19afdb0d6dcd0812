#include "client/read/plan/expiry_check.h"

#include <algorithm>

#include "schema/protocol/membership_messages.h"

namespace storylog {

ExpiryCheck::ExpiryCheck(Session& session, const ReadParameters& parameters, ExpiredRange range,
                         Callback<bool> callback)
    : session_(session), parameters_(parameters), range_(std::move(range)), callback_(std::move(callback)) {
  const StoryDescriptor& story = range_.layout.story;
  session_.call_coordinator(GetEarlierCutoffRequest{story.path, story.id, parameters_.origin.running_time_end},
                            parameters_.timeout, scope_.bind([this](const Result<GetEarlierCutoffReply>& reply) {
                              reply ? read_remainder(reply->expired_through) : finish_check(reply.error());
                            }));
}

void ExpiryCheck::read_remainder(Timestamp earlier_cutoff) {
  const StoryLayout& layout = range_.layout;
  range_.start = std::max(range_.start, {std::max(earlier_cutoff, layout.story.created_at), {}});
  const TimeRange remainder{range_.start.timestamp, layout.expired_through};
  if (remainder.start >= remainder.end) return finish_check(false);
  // A read of exactly one story ignores these ranges.
  const auto overlaps_remainder = [&](const TimeRange& range) {
    return std::max(range.start, remainder.start) < std::min(range.end, remainder.end);
  };
  if (std::ranges::any_of(layout.unknown_ranges, overlaps_remainder) ||
      std::ranges::any_of(layout.cluster_unknown_ranges, overlaps_remainder))
    return finish_check(true);
  reader_ = std::make_unique<RangeReader>(session_, layout.story,
                                          ReplayOptions{.start = remainder.start,
                                                        .end = remainder.end,
                                                        .filter = parameters_.filter,
                                                        .wait = parameters_.timeout,
                                                        .timeout = parameters_.timeout,
                                                        .last = 1});
  reader_->set_layout(layout);
  read_batch();
}

void ExpiryCheck::read_batch() {
  reader_->read_batch([this](const Result<EventBatch>& batch) {
    if (!batch) return finish_check(batch.error());
    // The cursor may follow an event that has the range's first timestamp.
    const auto is_missed = [this](const Event& event) {
      return StoryPosition{event.timestamp, std::string(event.operation_id)} >= range_.start;
    };
    if (std::ranges::any_of(batch->events, is_missed)) return finish_check(true);
    if (!batch->verdict) return read_batch();
    if (batch->verdict->complete) return finish_check(false);
    finish_check(make_error(ErrorCode::kUnavailable, "no keeper has confirmed the expired range of story {}",
                            range_.layout.story.path));
  });
}

void ExpiryCheck::finish_check(const Result<bool>& may_have_missed_event) {
  const auto is_range_unreadable = [](ErrorCode code) {
    return code == ErrorCode::kExpired || code == ErrorCode::kDataLoss;
  };
  const bool is_unreadable = !may_have_missed_event && is_range_unreadable(may_have_missed_event.error().code);
  std::exchange(callback_, nullptr)(is_unreadable ? Result<bool>(true) : may_have_missed_event);
}

}  // namespace storylog
