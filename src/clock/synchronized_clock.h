#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "clock/clock_options.h"
#include "clock/saved_time.h"
#include "clock/slewed_clock.h"
#include "clock/time_sampler.h"
#include "metadata/metadata_store.h"
#include "rpc/rpc_server.h"
#include "runtime/callback_scope.h"
#include "runtime/cluster_clock.h"
#include "schema/topology.h"

namespace storylog {

// The production cluster clock. It serves schema/clock_messages.h and samples a few other nodes once a second.
//
// Every node follows the median of the coordinators' cluster clocks, unless most of its sources contradict them.
// Coordinators also steer slowly towards the median of their wall clocks, ignoring any that is far from cluster
// time. Wall clocks set the time only when a coordinator starts and finds no running node, and only if another
// machine answers or none is registered. Even then it does not fall below the saved time, and before it moves far
// ahead of that, it waits for most other nodes, after days for every machine, or for an operator.
//
// Invariants. Finality needs none of them, since only committed entries close ranges; expiry and availability do.
// - get_time never decreases in a process: the clock steps only forward, and loses a lead by running slower.
// - It steps only to a time that half of the machines and at least two show, or to a jump that an operator accepted,
//   because a time in the future would close ranges for good. One machine's wrong clocks therefore move no other.
// - A lead over the other machines, and a gap between two rounds that may be a jump, stay suspected until another node
//   confirms them. A suspected lead is not saved, and a starting node adopts it only if its own wall clock agrees.
// - get_confirmed_time is never above get_time, and stops a few seconds after other clocks last agreed. The running
//   time uses it, so an isolated node with a wrong clock deletes nothing.
// - No node follows a provisional reading while it has another, so a coordinator that starts from delayed samples does
//   not shift the cluster time.
class SynchronizedClock final : public ClusterClock {
 public:
  // Calls `on_synchronized` once; get_time is meaningless before. It waits for other nodes without limit.
  // The references must outlive the clock. `recorded_time` is a confirmed time of an earlier start of this node.
  SynchronizedClock(Runtime& runtime, RpcServer& server, MetadataStore& metadata, ClusterId cluster, NodeRecord self,
                    const ClockOptions& options, Task on_synchronized, Timestamp recorded_time = {});

  Timestamp get_time() override;
  Timestamp get_confirmed_time() override;
  Duration get_error_bound() override;
  Duration get_max_offset() const override { return options_.max_offset; }

  // Returns the coordinators that the clock samples; at least one after it is synchronized.
  std::vector<Address> list_references() const { return sampler_.list_references(); }

 private:
  bool is_reference() const { return self_.role == NodeRole::kCoordinator; }
  GetTimeReply make_time_reply();
  void accept_jump(const Responder<AcceptClockJumpReply>& responder);

  void load_saved_time();
  void save_time();
  void discover_sources();
  void offer_registered_nodes(const KeyListing& listing);
  // Suspects the time since the last call if it is longer than a round. A pause looks like a jump of the clock.
  void check_for_jump(MonotonicTime now);
  Duration compute_suspected_lead(MonotonicTime now) const;
  void set_suspected_lead(MonotonicTime now, Duration lead);
  void start_round();
  void finish_round();

  // Returns the readings of the synchronized sources with the highest jump count.
  std::vector<ClockReading> list_current_readings(MonotonicTime now) const;
  ClockReading read_own_clock(MonotonicTime now) const;
  bool try_initialize(MonotonicTime now);
  bool have_most_nodes_answered(Duration wait_duration) const;
  // Returns the registered nodes of the other machines from which no node has answered.
  std::vector<TimeSourceAddress> list_silent_machine_nodes() const;
  void sample_silent_machines(std::vector<TimeSourceAddress> nodes);
  std::optional<Timestamp> select_cold_start_time(MonotonicTime now);
  void prepare_cold_start(MonotonicTime now);
  void adjust_clock(MonotonicTime now);
  // Returns the time to follow, and ends the own provisional mark once it is confirmed. The last reading is the own.
  ClockTarget select_target(std::vector<ClockReading> readings);
  void step_forward(MonotonicTime now, Duration step);
  Duration compute_wall_correction(const ClockTarget& target);

  Runtime& runtime_;
  MetadataStore& metadata_;
  ClusterId cluster_;
  NodeRecord self_;
  ClockOptions options_;
  Task on_synchronized_;
  Timestamp recorded_time_;
  TimeSampler sampler_;
  std::vector<TimeSourceAddress> registered_nodes_;  // Other than this one.
  std::map<Address, std::string> registered_names_;
  std::map<std::string, std::vector<std::string>> keeper_machines_;  // The registered keepers' names, by machine.
  std::map<Address, std::string> registered_machines_;
  std::set<Address> waiting_peers_;  // They have asked for the time before this node had it, maybe from new addresses.
  std::unique_ptr<Timer> round_timer_;
  std::unique_ptr<Timer> discovery_timer_;
  Duration discovery_delay_;
  std::optional<MonotonicTime> first_round_time_;
  MonotonicTime next_cold_start_time_;
  bool has_saved_start_time_ = false;
  bool has_sampled_time_ = false;  // `clock_` was set from the readings of running nodes.
  Duration blocked_start_lead_{};  // Over the saved time. Non-zero while a cold start waits for silent nodes.
  std::string blocked_start_cause_;
  bool is_start_accepted_ = false;

  SlewedClock clock_;
  Timestamp last_time_;
  SavedTime saved_time_;
  bool is_saving_time_ = false;
  std::optional<SlewedClock> fallback_clock_;  // The time without the suspected lead, if there is one.
  MonotonicTime last_check_time_;
  Timestamp confirmed_through_;
  bool is_synchronized_ = false;
  bool is_provisional_ = false;  // See GetTimeReply.
  uint64_t jump_count_ = 0;
  bool is_absorbing_jump_ = false;
  Duration ignored_wall_offset_{};  // Non-zero while the references' wall clocks are implausible, or ahead.
  Duration reference_error_{};      // As of `reference_time_`.
  MonotonicTime reference_time_;
  CallbackScope scope_;
};

}  // namespace storylog
