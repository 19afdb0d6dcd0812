#pragma once

#include <optional>

#include "client/session.h"
#include "runtime/callback_scope.h"

namespace storylog::client {

// Selects the keeper that receives a partition's appends: its leader or, while this client cannot reach the leader,
// another keeper, which forwards them. The selection changes only in refresh_target.
class AppendTarget {
 public:
  // `on_obsolete` runs when requests to the current target should be resent without waiting for their replies.
  AppendTarget(Session& session, PartitionId partition, Task on_obsolete);

  // Adopts the newest route and reachability. Returns false if no route is known.
  bool refresh_target();
  const Address& get_address() const { return address_; }
  bool is_forwarding() const { return keeper_index_ != 0; }
  // Returns whether refresh_target would change the selection.
  bool is_outdated() const;

  // Watches for a new epoch, for up to kRouteWatchTimeout.
  void watch_route();
  void report_reply(Duration latency);
  void report_connection_failure();
  // Distinguishes a replaced or unreachable target, which becomes obsolete, from a slow one, which does not.
  // It ignores a `silence` that recent latencies explain, or the checks of many writers would sustain an overload.
  void report_stall(Duration silence);

 private:
  void record_latency(Duration latency);
  Duration get_latency_allowance() const;
  void schedule_standby_connections();
  void open_standby_connections();
  void probe_keeper(const Address& address, std::function<void(bool is_reachable)> callback);

  Session& session_;
  PartitionId partition_;
  Task on_obsolete_;
  Address address_;  // Empty until a route is known.
  Epoch epoch_;
  size_t keeper_index_ = 0;  // In the route of `epoch_`.
  size_t next_keeper_index_ = 0;
  uint64_t progress_count_ = 0;  // Of replies and changes of target.
  Duration smoothed_latency_{};
  bool is_watching_route_ = false;
  MonotonicTime next_probe_time_;
  std::optional<MonotonicTime> standby_time_;  // The first reply after it opens connections to the other keepers.
  CallbackScope scope_;
};

}  // namespace storylog::client
