#include "keeper/claims/lease_clock.h"

#include <algorithm>

namespace storylog::keeper {

Duration LeaseClock::advance_clock() {
  constexpr Duration kMaxDelay = 1s;
  KeeperContext& keeper = partition_.keeper;
  const MonotonicTime now = keeper.node.runtime.get_monotonic_time();
  const Duration step = now - std::exchange(step_time_, now);
  const Duration commit_lag = keeper.node.clock.get_time() - partition_.state.get_clock();
  const bool is_stalled = step > kMaxDelay || commit_lag > kMaxDelay;
  unconfirmed_time_ = is_stalled ? 0ns : unconfirmed_time_ + step;
  if (is_stalled || commit_lag >= peak_lag_ || now - peak_time_ > kMaxDelay) {
    peak_lag_ = is_stalled ? 0ns : commit_lag;
    peak_time_ = now;
  }
  keeper.claims.coordinator_probe.continue_probing(/*is_leader=*/true);
  const CoordinatorProbe::Period period = keeper.claims.coordinator_probe.get_available_period();
  unconfirmed_time_ = std::min(unconfirmed_time_, now - period.start);
  const Duration confirmed_time = std::max(unconfirmed_time_ - std::max(now - period.end, get_commit_delay()), 0ns);
  unconfirmed_time_ -= confirmed_time;
  proposer_.advance_lease_clock(confirmed_time);
  return proposer_.get_lease_clock();
}

Duration LeaseClock::get_commit_delay() const {
  return peak_lag_ > 2 * partition_.keeper.options.replication.idle_interval ? peak_lag_ : 0ns;
}

}  // namespace storylog::keeper
