#include "keeper/claims/lease_clock.h"

namespace storylog::keeper {

Duration LeaseClock::advance_clock() {
  constexpr Duration kMaxDelay = 1s;
  KeeperContext& keeper = partition_.keeper;
  const MonotonicTime now = keeper.node.runtime.get_monotonic_time();
  const Duration step = now - std::exchange(step_time_, now);
  const Duration commit_lag = keeper.node.clock.get_time() - partition_.state.get_clock();
  if (step <= kMaxDelay && commit_lag <= kMaxDelay && keeper.claims.coordinator_probe.has_recent_answer())
    proposer_.advance_lease_clock(step);
  return proposer_.get_lease_clock();
}

}  // namespace storylog::keeper
