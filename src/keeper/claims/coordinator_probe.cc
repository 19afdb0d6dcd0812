#include "keeper/claims/coordinator_probe.h"

#include <algorithm>

#include "metadata/merger_ranking.h"

namespace storylog::keeper {
namespace {

constexpr Duration kLeaderProbeInterval = 80ms;  // Below that of the maintenance, which may run early.
constexpr Duration kFollowerProbeInterval = 1s;
constexpr Duration kMaxSilence = 1s;

}  // namespace

void CoordinatorProbe::continue_probing(bool is_leader) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (request_time_ && now - *request_time_ < (is_leader ? kLeaderProbeInterval : kFollowerProbeInterval)) return;
  request_time_ = now;
  session_.list_mergers(kMaxSilence, scope_.bind([this, request_time = now](Result<ListMergersReply> reply) {
    if (!reply) return;
    available_period_ = get_available_period();
    available_period_->end = std::max(available_period_->end, request_time);
    mergers_ = std::move(reply->mergers);
  }));
}

CoordinatorProbe::Period CoordinatorProbe::get_available_period() const {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  return available_period_ && now - available_period_->end <= kMaxSilence ? *available_period_ : Period{now, now};
}

std::vector<NodeEndpoint> CoordinatorProbe::list_mergers(StoryId story) const {
  return select_mergers(story, mergers_);
}

}  // namespace storylog::keeper
