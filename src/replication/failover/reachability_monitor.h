#pragma once

#include <array>
#include <functional>
#include <list>
#include <vector>

#include "replication/failover/address_test_history.h"
#include "replication/replica_state.h"
#include "schema/reachability_messages.h"

namespace storylog {

// Returns whether `reply`, which has just arrived, reports a failure that only the path to this keeper explains:
// neither keeper was paused or overloaded, and the connection in the other direction was fast meanwhile.
bool is_conclusive_failure(const ReplicationContext& context, const TestAddressReply& reply, MonotonicTime send_time,
                           Duration timeout);

// A leader commits over connections that it has opened, so its commits do not prove that clients can reach it. This
// class has the keeper's peers connect to it as a new client would, and sets ReplicationContext::is_unreachable. It
// also runs those tests for the peers.
//
// Only keepers take part, so no client can move a leader.
class ReachabilityMonitor {
 public:
  // Registers the handlers. `list_peers` returns the other keepers of this keeper's partitions, each once.
  ReachabilityMonitor(ReplicationContext& context, std::function<std::vector<NodeEndpoint>()> list_peers);

  // Call it every FailureDetector::kCheckInterval.
  void handle_tick();
  void report_problems(Problems& problems) const;

 private:
  void request_test(const NodeEndpoint& peer);
  void handle_test_reply(const NodeEndpoint& peer, const TestAddressReply& reply, MonotonicTime send_time,
                         Duration timeout);
  void run_test(const TestAddressRequest& request, const Responder<TestAddressReply>& responder);

  ReplicationContext& context_;
  const std::function<std::vector<NodeEndpoint>()> list_peers_;
  AddressTestHistory history_;
  std::array<Duration, 4> round_trip_times_{};  // Of the last requests, without the tests themselves.
  size_t reply_count_ = 0;
  size_t next_peer_index_ = 0;
  MonotonicTime last_request_time_;
  MonotonicTime frequent_tests_end_;
  MonotonicTime unreachable_until_;
  std::string failing_peers_;  // When the keeper was last found unreachable.
  std::list<RpcClient> test_clients_;
  CallbackScope scope_;
};

}  // namespace storylog
