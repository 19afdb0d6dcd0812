#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <string>
#include <vector>

#include "client/admin_operations.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog {

MATCHER(Succeeds, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

MATCHER_P(FailsWith, code, "") {
  if (!arg) *result_listener << get_error_name(arg.error().code) << ": " << arg.error().message;
  return !arg && arg.error().code == code;
}

// A simulated cluster of production nodes, and a client whose calls run the simulator until they end.
class ClusterFixture : public testing::Test {
 protected:
  void start_cluster(size_t keeper_count, size_t coordinator_count = 1);
  bool wait_until(const std::function<bool()>& predicate, Duration timeout = 30s);
  bool wait_until_ready(size_t live_keeper_count);

  void stop_node(const std::string& name, Duration restart_delay = 1000h);

  template <typename Value, typename Function>
  Result<Value> wait_for_callback(const Function& start) {
    const auto result = std::make_shared<std::optional<Result<Value>>>();
    start([result](Result<Value> value) { *result = std::move(value); });
    simulator_.run_until([&] { return result->has_value(); }, 2 * kTimeout);
    return result->value_or(Error{ErrorCode::kOutcomeUnknown, "the callback did not run"});
  }

  template <typename Request>
  Result<typename Request::Reply> call_coordinator(const Request& request) {
    return wait_for_callback<typename Request::Reply>(
        [&](auto callback) { session_->call_coordinator(request, kTimeout, callback); });
  }

  // Sends one attempt and ignores the reply.
  template <typename Request>
  void send_request(size_t coordinator_index, const Request& request) {
    session_->get_rpc_client().call(cluster_->get_coordinators().at(coordinator_index), request, kTimeout,
                                    [](const Result<typename Request::Reply>&) {});
  }

  Result<Timestamp> append_event(const std::string& path, const std::string& operation_id);
  Result<std::vector<std::string>> replay_operation_ids(const std::string& source, const ReplayOptions& options = {});
  void expect_operation_ids(const std::string& source, const std::vector<std::string>& expected,
                            const ReplayOptions& options = {});
  Result<void> delete_story(const std::string& path);
  Result<void> change_node(const std::string& name, NodeChange change);

  // These read the metadata store directly. A missing story yields an empty record.
  StoryRecord read_story_record(const std::string& path);
  size_t count_assignments(const std::string& keeper_name);

  static constexpr Duration kTimeout = 30s;

  Simulator simulator_;
  simulation::Scenario scenario_;
  simulation::WorkloadState workload_;
  std::optional<simulation::SimulatedCluster> cluster_;
  Session* session_ = nullptr;
};

}  // namespace storylog
