#include "client/claims/claim_event_reader.h"

#include <algorithm>

#include "core/format.h"

namespace storylog::client {
namespace {

constexpr size_t kMaxLookupIdCount = 8192;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

ClaimEventReader::ClaimEventReader(Session& session, std::string story_path, ReplayOptions options,
                                   std::function<void(const Event&)> on_event, Callback<std::vector<LostRange>> on_done)
    : session_(session),
      story_path_(std::move(story_path)),
      options_(std::move(options)),
      on_event_(std::move(on_event)),
      on_done_(std::move(on_done)),
      timer_(session.get_runtime().create_timer()) {
  options_.wait = 0ms;
  options_.skip_expired = true;
  options_.skip_lost = true;
  if (options_.operation_ids) remaining_ids_ = std::exchange(*options_.operation_ids, {});
  start_read();
}

void ClaimEventReader::start_read() {
  if (options_.operation_ids) {
    const auto first =
        remaining_ids_.end() - static_cast<ptrdiff_t>(std::min(remaining_ids_.size(), kMaxLookupIdCount));
    options_.operation_ids.emplace(first, remaining_ids_.end());
    remaining_ids_.erase(first, remaining_ids_.end());
  }
  retry_deadline_ = session_.get_runtime().get_monotonic_time() + options_.timeout;
  reader_ = std::make_unique<RangeReader>(session_, std::vector{story_path_}, options_);
  read_next_batch();
}

void ClaimEventReader::read_next_batch() {
  reader_->read_batch([this](const Result<EventBatch>& batch) {
    if (!batch) return finish_read(batch.error());
    for (const Event& event : batch->events) on_event_(event);
    batch->verdict ? handle_verdict(*batch->verdict) : read_next_batch();
  });
}

void ClaimEventReader::handle_verdict(const Verdict& verdict) {
  if (verdict.overdue_keepers.empty()) {
    lost_ranges_.insert(lost_ranges_.end(), verdict.lost_ranges.begin(), verdict.lost_ranges.end());
    return remaining_ids_.empty() ? finish_read(std::move(lost_ranges_)) : start_read();
  }
  // Without its leader, a replica may lack committed events.
  if (session_.get_time_until(retry_deadline_) == 0ns) {
    return finish_read(make_error(ErrorCode::kUnavailable, "reading the claims timed out after {}: {} did not answer",
                                  options_.timeout, fmt::join(verdict.overdue_keepers, ", ")));
  }
  timer_->start(kRetryDelay, [this] {
    reader_ = std::make_unique<RangeReader>(session_, std::vector{story_path_}, options_);
    read_next_batch();
  });
}

void ClaimEventReader::finish_read(Result<std::vector<LostRange>> result) {
  reader_.reset();
  std::exchange(on_done_, {})(std::move(result));
}

}  // namespace storylog::client
