// The nodes, ports and settings of a local cluster, as stored in its cluster.json.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/result.h"

namespace storylog::local {

constexpr std::string_view kCoordinatorRole = "coordinator";
constexpr std::string_view kKeeperRole = "keeper";
constexpr std::string_view kMergerRole = "merger";
constexpr std::string_view kEtcdRole = "etcd";

// The second port is an etcd member's peer port, and is reserved for HTTP on other nodes.
constexpr uint16_t kPortsPerNode = 2;

struct LocalNode {
  std::string name;
  std::string role;
  uint16_t port = 0;
  std::string machine;  // Its node.machine. If empty, the node counts as a machine of its own.
};

struct ClusterDefinition {
  std::vector<LocalNode> nodes;  // In port order. The first is a coordinator.
  std::map<std::string, std::string> settings;
  bool is_secure = false;   // Whether the nodes require TLS and tokens. etcd always requires TLS.
  uint64_t zone_count = 0;  // The nodes of each role take the zones in turn. Zero for no zones.

  // Returns an empty string without zones.
  std::string get_zone(const LocalNode& node) const;
  std::vector<LocalNode> list_nodes(std::string_view role) const;
  // Returns the comma-separated addresses of the nodes with `role`.
  std::string join_addresses(std::string_view role) const;

  // Adds nodes until `role` has `node_count`. Fails if it has more. An empty cluster starts at `base_port`.
  Result<void> grow_role(std::string_view role, uint64_t node_count, uint64_t base_port);
  // Validates and stores each "KEY=VALUE".
  Result<void> update_settings(const std::vector<std::string>& assignments);
  // Fails if a node would refuse `settings`, which another version may have stored.
  Result<void> validate_settings() const;
  // Validates and stores each "NODE=LABEL".
  Result<void> update_machines(const std::vector<std::string>& assignments);
};

// Returns kNotFound if `path` does not exist.
Result<ClusterDefinition> read_cluster_definition(const std::string& path);
Result<void> write_cluster_definition(const std::string& path, const ClusterDefinition& definition);

}  // namespace storylog::local
