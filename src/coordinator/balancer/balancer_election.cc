#include "coordinator/balancer/balancer_election.h"

#include "metadata/keys.h"

namespace storylog {
namespace {

constexpr Duration kRenewalInterval = 1s;
constexpr Duration kLeaseTimeout = 3s;
// Above the time for which two views differ after a keeper's failure or return: a poll's interval and timeout, and a
// renewal's interval.
constexpr Duration kMinBetterViewDuration = 5s;

}  // namespace

BalancerElection::BalancerElection(const NodeContext& node)
    : node_(node),
      lease_(node.runtime, node.metadata, kBalancerKey,
             [this](const BalancerLease* previous, const BalancerLease* current) {
               if (previous == nullptr || current == nullptr || previous->incarnation != current->incarnation)
                 better_view_start_.reset();
               last_change_time_ = node_.runtime.get_monotonic_time();
             }) {}

void BalancerElection::maintain_lease(size_t live_keeper_count) {
  if (!lease_.is_loaded() || is_writing_ || has_withdrawn_) return;
  const StoredRecord<BalancerLease> stored = lease_.get_stored_record(kBalancerKey);
  const MonotonicTime now = node_.runtime.get_monotonic_time();
  const Duration age = now - last_change_time_;
  const bool is_held_by_peer = stored.record && stored.record->name != node_.self.name;
  if (is_held_by_peer && live_keeper_count > stored.record->live_keeper_count.value_or(live_keeper_count)) {
    better_view_start_ = better_view_start_.value_or(now);
  } else {
    better_view_start_.reset();
  }
  const bool has_better_view = now - better_view_start_.value_or(now) >= kMinBetterViewDuration;
  if ((is_elected() && age < kRenewalInterval) || (is_held_by_peer && age < kLeaseTimeout && !has_better_view)) return;

  is_writing_ = true;
  const std::string key(kBalancerKey);
  const BalancerLease lease{node_.self.name, node_.self.incarnation, live_keeper_count};
  // The watch reports the outcome.
  node_.metadata.commit_transaction(
      {.conditions = {{key, stored.revision}}, .writes = {{key, serialize_versioned(lease)}}},
      scope_.bind([this](const Result<std::optional<Revision>>&) { is_writing_ = false; }));
}

void BalancerElection::release_lease(Task on_released) {
  const bool was_elected = is_elected();
  has_withdrawn_ = true;
  if (!was_elected) return node_.runtime.post_task(std::move(on_released));
  const std::string key(kBalancerKey);
  node_.metadata.commit_transaction(
      {.conditions = {{key, lease_.get_stored_record(key).revision}}, .writes = {{key, std::nullopt}}},
      [on_released = std::move(on_released)](const Result<std::optional<Revision>>&) { on_released(); });
}

bool BalancerElection::is_elected() const {
  const BalancerLease* lease = lease_.find_record(kBalancerKey);
  return !has_withdrawn_ && lease != nullptr && lease->incarnation == node_.self.incarnation;
}

std::string BalancerElection::get_balancer_name() const {
  const BalancerLease* lease = lease_.find_record(kBalancerKey);
  const bool is_valid = lease != nullptr && node_.runtime.get_monotonic_time() - last_change_time_ < kLeaseTimeout;
  return is_valid ? lease->name : "";
}

}  // namespace storylog
