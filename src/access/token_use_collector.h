#pragma once

#include <map>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "rpc/rpc_client.h"
#include "runtime/callback_scope.h"
#include "runtime/cluster_clock.h"
#include "runtime/periodic_timer.h"
#include "schema/token_messages.h"
#include "schema/topology.h"

namespace storylog {

// Asks all nodes when they last saw each token, and saves that in the TokenRecords. Each coordinator runs a collector.
// A token's record is written at its first use and then at most every ten minutes, so the writes do not grow with the
// number of nodes or coordinators.
class TokenUseCollector {
 public:
  TokenUseCollector(Runtime& runtime, MetadataStore& metadata, ClusterClock& clock);

  // Calls `callback` once each registered node has answered or timed out. It fails only if etcd does.
  void collect_uses(Callback<void> callback);
  // Raises `token.last_used_at` to the last use that was collected.
  void apply_last_use(TokenDescription& token) const;

 private:
  struct TokenUse {
    Timestamp last_use_time;
    Timestamp saved_time;  // The record's `last_used_at`, or zero if that is unknown.
  };

  void start_round();
  void query_nodes(const std::vector<NodeRecord>& nodes, Task on_finished);
  // Saves the uses that are due, one at a time, from the first token whose id is above `previous_id`.
  void save_uses(const std::string& previous_id);

  Runtime& runtime_;
  MetadataStore& metadata_;
  ClusterClock& clock_;
  RpcClient client_;
  std::map<std::string, TokenUse> uses_;          // By token id.
  std::map<Address, Timestamp> collected_times_;  // For each node, the `time` of its last reply.
  bool is_round_running_ = false;
  PeriodicTimer round_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
