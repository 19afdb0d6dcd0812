#pragma once

#include <optional>

#include "client/session.h"
#include "runtime/callback_scope.h"

namespace storylog::client {

// Selects the keeper that receives a partition's appends: its leader or, while this client cannot reach the leader,
// another keeper, which relays them. The selection changes only in refresh_target.
class AppendTarget {
 public:
  // `on_obsolete` runs when requests to the current target should be resent without waiting for their replies.
  AppendTarget(Session& session, PartitionId partition, Task on_obsolete);

  // Adopts the newest route and reachability. Returns false if no route is known.
  bool refresh_target();
  const Destination& get_destination() const { return destination_; }
  // Returns whether refresh_target would change the selection.
  bool is_outdated() const;

  // Watches for a new epoch, for up to kRouteWatchTimeout.
  void watch_route();
  void report_reply(Duration latency);
  void report_connection_failure();
  // The target becomes obsolete if the leader is replaced or answers only on another path, and not if it is just slow.
  // It ignores a `silence` that recent latencies explain, or the checks of many writers would sustain an overload.
  void report_stall(Duration silence);

 private:
  bool is_relaying() const { return !destination_.relay.empty(); }
  void record_latency(Duration latency);
  Duration get_max_expected_latency() const;
  void schedule_standby_connections();
  void open_standby_connections();
  Duration get_probe_timeout() const;
  bool admit_probe();
  void probe_leader(const Destination& path, Duration timeout, Callback<PartitionRoute> callback);
  // Changes to the first path on which the leader answers, unless it also answers on the current one.
  void probe_all_paths();
  void change_path(const std::string& keeper_name);

  Session& session_;
  PartitionId partition_;
  Task on_obsolete_;
  NodeEndpoint keeper_;
  Epoch epoch_;
  NodeHealth health_;  // Of the keepers of `epoch_`. Without a suspicion, it selects the leader.
  Destination destination_;
  bool should_reselect_ = true;
  Duration smoothed_latency_{};
  bool is_watching_route_ = false;
  MonotonicTime next_probe_time_;
  std::optional<MonotonicTime> standby_time_;  // The first reply after it opens connections to the other keepers.
  CallbackScope stall_scope_;                  // Cancelled by each reply and each change of target.
  CallbackScope scope_;
};

}  // namespace storylog::client
