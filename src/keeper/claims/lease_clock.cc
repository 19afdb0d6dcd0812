#include "keeper/claims/lease_clock.h"

#include <algorithm>

namespace storylog::keeper {

Duration LeaseClock::advance_clock() {
  constexpr Duration kMaxDelay = 1s;
  KeeperContext& keeper = partition_.keeper;
  const MonotonicTime now = keeper.node.runtime.get_monotonic_time();
  const Duration step = now - std::exchange(step_time_, now);
  const Duration commit_lag = keeper.node.clock.get_time() - partition_.state.get_clock();
  if (step <= kMaxDelay && commit_lag <= kMaxDelay) unconfirmed_time_ += step;
  keeper.claims.coordinator_probe.continue_probing(/*is_leader=*/true);
  const CoordinatorProbe::Period period = keeper.claims.coordinator_probe.get_available_period();
  unconfirmed_time_ = std::min(unconfirmed_time_, now - period.start);
  const Duration confirmed_time = std::max(unconfirmed_time_ - (now - period.end), Duration());
  unconfirmed_time_ -= confirmed_time;
  proposer_.advance_lease_clock(confirmed_time);
  return proposer_.get_lease_clock();
}

}  // namespace storylog::keeper
