#include "keeper/claims/coordinator_probe.h"

#include <algorithm>

#include "metadata/merger_ranking.h"

namespace storylog::keeper {
namespace {

constexpr Duration kLeaderProbeInterval = 80ms;     // Below that of the maintenance, which may run early.
constexpr Duration kFollowerProbeInterval = 500ms;  // A new leader continues its period.
constexpr Duration kMaxSilence = 1s;

}  // namespace

void CoordinatorProbe::continue_probing(bool is_leader) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (request_time_ && now - *request_time_ < (is_leader ? kLeaderProbeInterval : kFollowerProbeInterval)) return;
  send_request([] {});
}

void CoordinatorProbe::confirm_availability(Task callback) {
  waiters_.push_back(std::move(callback));
  start_confirmation();
}

void CoordinatorProbe::start_confirmation() {
  if (waiters_.empty() || std::exchange(is_confirming_, true)) return;
  send_request([this, waiters = std::exchange(waiters_, {})] {
    for (const Task& waiter : waiters) waiter();
    is_confirming_ = false;
    start_confirmation();
  });
}

void CoordinatorProbe::send_request(Task callback) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  request_time_ = now;
  const auto on_reply = [this, request_time = now, callback = std::move(callback)](Result<ListMergersReply> reply) {
    if (reply) {
      Period period = get_available_period();
      period.end = std::max(period.end, request_time);
      available_period_ = period;
      mergers_ = std::move(reply->mergers);
    }
    for (const Task& observer : std::exchange(observers_, {})) observer();
    callback();
  };
  session_.list_mergers(kMaxSilence, scope_.bind(on_reply));
}

CoordinatorProbe::Period CoordinatorProbe::get_available_period() const {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  return available_period_ && now - available_period_->end <= kMaxSilence ? *available_period_ : Period{now, now};
}

std::vector<NodeEndpoint> CoordinatorProbe::list_mergers(StoryId story) const {
  return select_mergers(story, mergers_);
}

}  // namespace storylog::keeper
