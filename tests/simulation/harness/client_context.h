#pragma once

#include <string>
#include <vector>

#include "client/session.h"
#include "simulation/harness/claim_load_checker.h"
#include "simulation/harness/history.h"
#include "simulation/harness/scenario.h"
#include "simulator/simulator.h"

namespace storylog::simulation {

// What all clients of a simulation share.
struct WorkloadState {
  History history;
  ClaimLoadChecker claim_loads;
  std::vector<std::string> payloads;    // Of `history.appends`, for retries.
  std::set<std::string> removed_nodes;  // The operator has started to remove them.
  std::set<std::string> finished_leases;
  size_t race_count = 0;
  bool are_drains_suspended = false;
  std::function<void(const Error&)> on_data_loss;  // Receives each such error of a read when it arrives. May be empty.
  // Once set, clients start no more calls, and followers stop after they pass this cluster time.
  std::optional<Timestamp> end_timestamp;
};

// What the workloads of one client process share.
struct ClientContext {
  Simulator& simulator;
  SeededRandom& random;
  const Scenario& scenario;
  WorkloadState& state;
  Session& session;
  Timestamp seen_through;  // See AppendCall.

  std::string draw_kind() { return random.draw_choice({"", "launch", "probe", "probe", "probe"}); }
  // Requires that the scenario has one.
  const std::string& draw_contended_story() {
    return scenario.stories.at(random.draw_integer(1, scenario.contended_story_count) - 1);
  }
  std::string draw_run_id() { return random.draw_choice({"", "run-1", "run-2"}); }
};

// Runs a task at random intervals until the workload ends.
class WorkloadTimer {
 public:
  WorkloadTimer(ClientContext& client, Duration max_interval, Task task)
      : client_(client),
        max_interval_(max_interval),
        task_(std::move(task)),
        timer_(client.session.get_runtime().create_timer()) {
    schedule_task();
  }

 private:
  void schedule_task() {
    timer_->start(client_.random.draw_duration({0ms, max_interval_}), [this] {
      if (client_.state.end_timestamp) return;
      schedule_task();
      task_();
    });
  }

  ClientContext& client_;
  Duration max_interval_;
  Task task_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog::simulation
