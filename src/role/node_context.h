#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/duration_histogram.h"
#include "metadata/metadata_store.h"
#include "rpc/rpc_server.h"
#include "runtime/cluster_clock.h"
#include "runtime/health_checks.h"
#include "runtime/runtime.h"
#include "schema/protocol/story.h"
#include "schema/topology.h"

namespace storylog {

// What a keeper measures for its metrics alone.
struct KeeperStatistics {
  DurationHistogram time_to_close;  // For each entry that a leader applies, the age of the previous entry's clock.
  DurationHistogram tick_offset;    // For each request that waits for a slot, the time since the last tick.
  Duration tick{};
};

// What a role gets from its process, in production and in the simulator. Everything outlives the role.
// A role is constructed after the data directory is locked and verified, the clock is synchronized and `self` is
// registered. Until the role registers a handler, requests for that method get kUnavailable.
struct NodeContext {
  Runtime& runtime;
  RpcServer& server;
  MetadataStore& metadata;
  ClusterClock& clock;
  ClusterId cluster;
  NodeRecord self;
  std::string data_directory;
  std::function<std::vector<Address>()> list_coordinators;  // Returns some of the current ones; at least one.
  std::shared_ptr<HealthChecks> health = std::make_shared<HealthChecks>();
  std::shared_ptr<KeeperStatistics> keeper_statistics = std::make_shared<KeeperStatistics>();
  std::vector<TimeRange> unknown_ranges;  // Only on a coordinator: those of the UnknownTimeRecord.
  uint64_t metadata_generation = 0;       // See ClusterRecord::recoveries.
  // Only on a coordinator: the sealed CatalogHeads that the node's mirror has received since the role last took them.
  std::shared_ptr<std::map<StoryId, std::string>> new_catalog_heads =
      std::make_shared<std::map<StoryId, std::string>>();
  // Only on a coordinator: etcd's voting members at the last health check. Zero if unknown.
  std::shared_ptr<size_t> etcd_member_count = std::make_shared<size_t>();
  // Only on a coordinator: see MirroredStore::confirm_mirrors.
  std::function<void(const Callback<std::vector<IncarnationId>>&)> confirm_mirrors;
};

// A keeper, merger or coordinator. It starts in its constructor, and is destroyed only when its event loop will
// run no further callback.
class Role {
 public:
  virtual ~Role() = default;

  // Hands over work for a graceful stop, then calls `on_stopped`, within a few seconds.
  virtual void prepare_shutdown(Task on_stopped) = 0;
};

}  // namespace storylog
