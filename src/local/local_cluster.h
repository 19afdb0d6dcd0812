#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "local/node_supervisor.h"
#include "local/ports.h"
#include "storylog/access.h"

namespace storylog::local {

// An absent value means the existing cluster's, or else the default.
struct StartOptions {
  std::optional<uint64_t> keeper_count;
  std::optional<uint64_t> merger_count;
  std::optional<uint64_t> coordinator_count;
  std::optional<uint64_t> etcd_member_count;
  std::optional<uint64_t> zone_count;
  std::optional<uint64_t> base_port;
  bool is_secure = false;                // A secure cluster stays secure.
  std::vector<std::string> assignments;  // "KEY=VALUE". They are stored, and apply whenever a node starts.
  std::vector<std::string> machines;     // "NODE=LABEL". Likewise.
  std::vector<std::string> unset_keys;   // Stored settings to remove.
};

struct LocalNodeStatus {
  LocalNode node;
  std::optional<pid_t> pid;  // Absent if the node is not running.
  std::string data_directory;
  std::string zone;  // Empty without zones.
};

struct LocalClusterStatus {
  std::string endpoint;
  std::string http_endpoint;
  std::vector<LocalNodeStatus> nodes;
  std::optional<Credentials> admin_credentials;  // The files for a secure cluster.
};

// A cluster of separate processes on loopback, with all its state in one directory. Any number of processes may
// operate on it at once: restarts of different nodes run concurrently, and other changes wait for each other.
class LocalCluster {
 public:
  explicit LocalCluster(const std::filesystem::path& directory);

  // Creates or extends the cluster, starts the nodes that are not running, and returns once it accepts appends.
  // On failure it stops those nodes again and restores the previous settings.
  Result<void> start_nodes(const StartOptions& options) const;

  // Stops the node if it is running, starts it with this process's environment, and waits until it is ready.
  Result<void> restart_node(std::string_view name) const;

  // Rebuilds the empty etcd of a stopped cluster from the other directories, and leaves the cluster stopped.
  Result<void> recover_metadata(bool keeps_tokens, bool accepts_unverified_history) const;

  // Keeps the data.
  Result<void> stop_nodes() const;

  Result<LocalClusterStatus> get_status() const;

 private:
  std::string get_definition_path() const { return directory_ / "cluster.json"; }
  Result<ClusterDefinition> read_definition() const;
  Result<void> start_stopped_nodes(const ClusterDefinition& definition,
                                   const std::map<std::string, std::string>& previous_settings) const;

  std::filesystem::path directory_;
  NodeSupervisor supervisor_;
};

}  // namespace storylog::local
