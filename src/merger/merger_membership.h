#pragma once

#include <map>
#include <optional>
#include <vector>

#include "metadata/placement.h"
#include "metadata/record_cache.h"
#include "role/node_context.h"
#include "runtime/request_coalescer.h"
#include "schema/coordinator_messages.h"

namespace storylog {

// The mergers that were registered in etcd at some time after the call that yielded this object. Nothing else proves
// that a merger is absent, and the proof covers only the disks of records that were read before that call.
class ConfirmedMembership {
 public:
  // Sorted by name. Includes those that are draining or down.
  const std::vector<NodeRecord>& get_mergers() const { return mergers_; }
  // Returns whether no merger has `disk`, because it was wiped or its node was removed.
  bool is_disk_removed(DiskId disk) const { return std::ranges::count(mergers_, disk, &NodeRecord::disk) == 0; }

 private:
  friend class MergerMembership;
  explicit ConfirmedMembership(std::vector<NodeRecord> mergers) : mergers_(std::move(mergers)) {}

  std::vector<NodeRecord> mergers_;
};

// A merger's copy of the node records and node states in etcd. It may lag, but never returns to an older state.
class MergerMembership {
 public:
  // `on_change` runs after each change, before the callbacks of confirm_membership that follow it.
  MergerMembership(const NodeContext& node, Task on_change);

  // Reads etcd with a request that begins after the call. Yields kUnavailable if that fails.
  void confirm_membership(Callback<ConfirmedMembership> callback);
  // Succeeds once this copy has every record and state that was committed before the call.
  void refresh_records(const Callback<void>& callback);

  // Returns the registered mergers, sorted by name, with the liveness that `listing` has for their names. One that only
  // `listing` has is included unless it is known to be removed, because this copy may be the older one.
  std::vector<NodeStatus> list_mergers(const ListMergersReply& listing) const;
  // Returns whether `listing` has the same mergers, incarnations and states as this copy.
  bool matches_listing(const ListMergersReply& listing) const;
  // Returns the domain that the two copies of a file must not share.
  FailureDomain select_failure_domain(const ListMergersReply& listing) const;

  // Returns whether this merger is draining or was removed, or has not read its state yet.
  bool is_leaving() const;
  // Returns the revision of this merger's NodeStateRecord if it is draining.
  std::optional<Revision> find_drain_revision() const;

 private:
  NodeState get_state(const std::string& name) const;
  std::vector<NodeRecord> list_registered_mergers() const;
  void schedule_notification();
  void notify_change();

  const NodeContext& node_;
  const Task on_change_;
  bool has_unreported_change_ = false;
  RecordCache<NodeRecord> nodes_;
  RecordCache<NodeStateRecord> states_;
  uint64_t started_confirmation_count_ = 0;
  RequestCoalescer<uint64_t, ConfirmedMembership> confirmations_{1};  // By `started_confirmation_count_` at the call.
};

}  // namespace storylog
