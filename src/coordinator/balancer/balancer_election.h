#pragma once

#include <optional>
#include <string>

#include "core/fields.h"
#include "metadata/record_cache.h"
#include "role/node_context.h"

namespace storylog {

// The holder rewrites the record to renew it. Others take it over once its revision stops changing.
struct BalancerLease {
  static constexpr uint8_t kFormatVersion = 1;

  std::string name;
  IncarnationId incarnation;
  std::optional<uint64_t> live_keeper_count;  // In the holder's view. Release 0.5.0 omits it.

  STORYLOG_FIELDS((1, name), (2, incarnation), (3, live_keeper_count))
};

// Elects one coordinator as the balancer. Two may briefly both be elected, so every change that a balancer makes is
// a compare-and-swap.
//
// A coordinator that reaches more keepers than the holder for several seconds takes over. Keepers that are down are
// absent from every view, so they do not move the role.
class BalancerElection {
 public:
  explicit BalancerElection(const NodeContext& node);

  // Renews or takes over the lease if that is due. Must be called several times a second.
  void maintain_lease(size_t live_keeper_count);
  // Lets another coordinator take over at once, and withdraws from the election.
  void release_lease(Task on_released);

  bool is_elected() const;
  // Returns the empty string if there is no lease, or if it has timed out.
  std::string get_balancer_name() const;

 private:
  const NodeContext& node_;
  MonotonicTime last_change_time_;
  std::optional<MonotonicTime> better_view_start_;  // Since when this coordinator reaches more keepers than the holder.
  bool is_writing_ = false;
  bool has_withdrawn_ = false;
  RecordCache<BalancerLease> lease_;
  CallbackScope scope_;
};

}  // namespace storylog
