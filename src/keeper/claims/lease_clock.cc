#include "keeper/claims/lease_clock.h"

#include <algorithm>

namespace storylog::keeper {

Duration LeaseClock::advance_clock() {
  constexpr Duration kMaxDelay = 1s;
  constexpr Duration kMaxCommitLag = 4s;
  KeeperContext& keeper = partition_.keeper;
  const MonotonicTime now = keeper.node.runtime.get_monotonic_time();
  const Duration step = now - std::exchange(step_time_, now);
  const Duration commit_lag = keeper.node.clock.get_time() - partition_.state.get_clock();
  if (std::exchange(committed_clock_, partition_.state.get_clock()) != partition_.state.get_clock()) commit_time_ = now;
  // With slow disks, the lag exceeds kMaxDelay before every commit, although all renewals succeed.
  const bool is_committing = commit_time_ && now - *commit_time_ <= kMaxDelay;
  const bool is_stalled = step > kMaxDelay || commit_lag > (is_committing ? kMaxCommitLag : kMaxDelay);
  unconfirmed_time_ = is_stalled ? 0ns : unconfirmed_time_ + step;
  while (!peak_lags_.empty() && (is_stalled || peak_lags_.back().commit_lag <= commit_lag)) peak_lags_.pop_back();
  while (!peak_lags_.empty() && now - peak_lags_.front().time > kMaxDelay) peak_lags_.pop_front();
  if (!is_stalled) peak_lags_.push_back({now, commit_lag});
  keeper.claims.coordinator_probe.continue_probing(/*is_leader=*/true);
  const CoordinatorProbe::Period period = keeper.claims.coordinator_probe.get_available_period();
  unconfirmed_time_ = std::min(unconfirmed_time_, now - period.start);
  const Duration confirmed_time = std::max(unconfirmed_time_ - std::max(now - period.end, get_commit_delay()), 0ns);
  unconfirmed_time_ -= confirmed_time;
  proposer_.advance_lease_clock(confirmed_time);
  return proposer_.get_lease_clock();
}

Duration LeaseClock::get_commit_delay() const {
  const Duration peak_lag = peak_lags_.empty() ? 0ns : peak_lags_.front().commit_lag;
  return peak_lag > 2 * partition_.keeper.options.replication.idle_interval ? peak_lag : 0ns;
}

}  // namespace storylog::keeper
