#include "local/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "core/units.h"
#include "local/credentials.h"
#include "local/node_commands.h"
#include "local/readiness.h"
#include "metadata/placement.h"
#include "node/data_directory.h"
#include "runtime/linux/linux_file_system.h"
#include "server/recovery_command.h"

namespace storylog::local {
namespace {

constexpr Duration kRestartGracePeriod = 10s;
// When all nodes stop, no etcd member can take over another's work, so a long wait for them gains nothing.
constexpr Duration kStopGracePeriod = 1s;
constexpr Duration kRecoveryIdleTimeout = 30s;
constexpr uint64_t kMaxNodesPerRole = 500;

struct RoleSpecification {
  std::string_view role;
  std::optional<uint64_t> StartOptions::*requested_count;
  uint64_t minimum_count;
  uint64_t default_count;
};

constexpr std::array<RoleSpecification, 4> kRoles = {{{kCoordinatorRole, &StartOptions::coordinator_count, 1, 1},
                                                      {kKeeperRole, &StartOptions::keeper_count, 3, 3},
                                                      {kMergerRole, &StartOptions::merger_count, 0, 2},
                                                      {kEtcdRole, &StartOptions::etcd_member_count, 1, 1}}};

// Waits for the lock, which lasts until the descriptor is closed.
Result<FileDescriptor> acquire_lock(const std::string& path, int open_flags, int lock_mode) {
  constexpr mode_t kPermissions = 0600;
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | open_flags, kPermissions));
  if (!descriptor || ::flock(descriptor.get(), lock_mode) != 0) return make_errno_error("lock", path);
  return descriptor;
}

// Gives every role of a new cluster a node in each zone, and etcd three members, unless `options` has its count.
Result<StartOptions> apply_zone_count(ClusterDefinition& definition, StartOptions options) {
  if (!options.zone_count || options.zone_count == definition.zone_count) return options;
  if (!definition.nodes.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot change the zone count of an existing cluster from {} to {}",
                      definition.zone_count, *options.zone_count);
  }
  if (*options.zone_count > kMaxNodesPerRole) {
    return make_error(ErrorCode::kInvalidArgument, "the zone count is {}, expected at most {}", *options.zone_count,
                      kMaxNodesPerRole);
  }
  definition.zone_count = *options.zone_count;
  if (definition.zone_count >= kMinZoneCount) options.etcd_member_count = options.etcd_member_count.value_or(3);
  for (const auto& [role, requested_count, minimum_count, default_count] : kRoles) {
    if (role != kEtcdRole && !(options.*requested_count))
      options.*requested_count = std::max(default_count, definition.zone_count);
  }
  return options;
}

// Returns the number of ports that a new cluster needs.
Result<size_t> count_ports(const StartOptions& options) {
  size_t port_count = 0;
  for (const auto& [role, requested_count, minimum_count, default_count] : kRoles) {
    const uint64_t node_count = (options.*requested_count).value_or(default_count);
    if (node_count < minimum_count || node_count > kMaxNodesPerRole) {
      return make_error(ErrorCode::kInvalidArgument, "the {} count is {}, expected {} to {}", role, node_count,
                        minimum_count, kMaxNodesPerRole);
    }
    port_count += node_count * kPortsPerNode;
  }
  return port_count;
}

// Adds the requested nodes. The caller keeps the reservation until they listen.
Result<PortReservation> add_nodes(ClusterDefinition& definition, const StartOptions& options) {
  const Result<size_t> port_count = count_ports(options);
  if (!port_count) return port_count.error();
  const bool is_new = definition.nodes.empty();
  if (!is_new && options.base_port && options.base_port != definition.nodes.front().port) {
    return make_error(ErrorCode::kInvalidArgument, "cannot change the base port of an existing cluster from {} to {}",
                      definition.nodes.front().port, *options.base_port);
  }
  Result<PortReservation> reservation = is_new && !options.base_port ? reserve_ports(*port_count) : PortReservation();
  if (!reservation) return reservation;
  for (const auto& [role, requested_count, minimum_count, default_count] : kRoles) {
    if (!is_new && !(options.*requested_count)) continue;
    const Result<void> result = definition.grow_role(role, (options.*requested_count).value_or(default_count),
                                                     options.base_port.value_or(reservation->base_port));
    if (!result) return result.error();
  }
  return reservation;
}

Result<void> check_ports_available(const std::vector<LocalNode>& nodes) {
  for (const LocalNode& node : nodes) {
    for (uint16_t offset = 0; offset < kPortsPerNode; ++offset) {
      const Result<void> result = check_port_available(node.port + offset);
      if (!result) return make_error(result.error().code, "{} {}", node.name, result.error().message);
    }
  }
  return {};
}

// A node that an interrupted command was stopping is about to exit, so it must not count as running.
Result<void> finish_interrupted_stop(const NodeSupervisor& supervisor, std::vector<LocalNode> nodes) {
  std::erase_if(nodes, [&](const LocalNode& node) { return !supervisor.get_process(node).is_stopping(); });
  return supervisor.stop_nodes(nodes, kStopGracePeriod);
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory)
    : directory_(std::filesystem::weakly_canonical(std::filesystem::absolute(directory))), supervisor_(directory_) {}

Result<void> LocalCluster::start_nodes(const StartOptions& options) const {
  if (auto result = LinuxFileSystem().create_directories(directory_); !result) return result;
  const Result<FileDescriptor> lock = acquire_lock(directory_, O_DIRECTORY, LOCK_EX);
  if (!lock) return lock.error();

  Result<ClusterDefinition> definition = read_definition();
  if (!definition && definition.error().code == ErrorCode::kNotFound) {
    definition = ClusterDefinition{.is_secure = options.is_secure};
  }
  if (!definition) return definition.error();
  if (options.is_secure && !definition->is_secure) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster in {} was created without --secure",
                      directory_.string());
  }
  const auto previous_settings = definition->settings;
  for (const std::string& key : options.unset_keys) {
    if (definition->settings.erase(key) == 0)
      return make_error(ErrorCode::kInvalidArgument, "--unset {:?} is not a stored setting", key);
  }
  if (auto result = definition->update_settings(options.assignments); !result) return result;
  if (auto result = definition->validate_settings(); !result) return result;
  const Result<StartOptions> node_options = apply_zone_count(*definition, options);
  if (!node_options) return node_options.error();
  if (definition->zone_count > 0 && definition->settings.contains("node.zone"))
    return Error{ErrorCode::kInvalidArgument, "a local cluster with --zones chooses the setting node.zone itself"};
  const Result<PortReservation> reservation = add_nodes(*definition, *node_options);
  if (!reservation) return reservation.error();
  if (auto result = definition->update_machines(options.machines); !result) return result;
  return start_stopped_nodes(*definition, previous_settings);
}

Result<void> LocalCluster::restart_node(std::string_view name) const {
  const Result<ClusterDefinition> definition = read_definition();
  if (!definition) return definition.error();
  const auto node = std::ranges::find(definition->nodes, name, &LocalNode::name);
  if (node == definition->nodes.end()) {
    return make_error(ErrorCode::kNotFound, "the cluster in {} has no node '{}'", directory_.string(), name);
  }
  if (auto result = definition->validate_settings(); !result) return result;
  const Result<FileDescriptor> cluster_lock = acquire_lock(directory_, O_DIRECTORY, LOCK_SH);
  if (!cluster_lock) return cluster_lock.error();
  const Result<FileDescriptor> node_lock = acquire_lock(directory_ / "run" / (node->name + ".lock"), O_CREAT, LOCK_EX);
  if (!node_lock) return node_lock.error();

  const Result<NetworkDecorator> decorator = load_node_credentials(directory_, *definition);
  if (!decorator) return decorator.error();
  if (auto result = supervisor_.stop_nodes({*node}, kRestartGracePeriod); !result) return result;
  if (auto result = check_ports_available({*node}); !result) return result;
  if (auto result = supervisor_.launch_nodes(*definition, {*node}); !result) return result;
  return supervisor_.wait_until_ready({*node}, [&] { return check_node_readiness(*decorator, *node); });
}

Result<void> LocalCluster::stop_nodes() const {
  const Result<FileDescriptor> lock = acquire_lock(directory_, O_DIRECTORY, LOCK_EX);
  const Result<ClusterDefinition> definition = read_definition();
  if (!definition) return definition.error();  // It explains a missing directory better than the lock's error.
  if (!lock) return lock.error();
  return supervisor_.stop_nodes(definition->nodes, kStopGracePeriod);
}

Result<void> LocalCluster::recover_metadata(bool keeps_tokens, bool accepts_unverified_history) const {
  const Result<FileDescriptor> lock = acquire_lock(directory_, O_DIRECTORY, LOCK_EX);
  const Result<ClusterDefinition> definition = read_definition();
  if (!definition) return definition.error();
  if (!lock) return lock.error();
  const Result<ServerOptions> options =
      load_server_options(std::nullopt, list_node_assignments(directory_, *definition, definition->nodes.front()));
  if (!options) return options.error();
  if (auto result = finish_interrupted_stop(supervisor_, definition->nodes); !result) return result;
  std::vector<LocalNode> etcd_members = definition->list_nodes(kEtcdRole);
  std::vector<LocalNode> servers = definition->nodes;
  std::erase_if(servers, [](const LocalNode& node) { return node.role == kEtcdRole; });
  // Nodes that are running, perhaps after an interrupted call, take part by themselves.
  const auto is_running = [this](const LocalNode& node) {
    return supervisor_.get_process(node).find_pid().has_value();
  };
  std::erase_if(etcd_members, is_running);
  std::erase_if(servers, is_running);
  for (const std::vector<LocalNode>* nodes : {&etcd_members, &servers}) {
    if (auto result = check_ports_available(*nodes); !result) return result;
  }
  if (auto result = create_certificates(directory_); !result) return result;

  bool has_started = false;
  const RecoveryRequest request{
      .lost_nodes = {.keeps_tokens = keeps_tokens, .accepts_unverified_history = accepts_unverified_history},
      .idle_timeout = kRecoveryIdleTimeout,
      .on_started = [&] {
        has_started = true;
        return supervisor_.launch_nodes(*definition, servers);
      }};
  const Result<void> launched = supervisor_.launch_nodes(*definition, etcd_members);
  const Result<RecoveryOutcome> outcome = launched ? run_recovery(*options, request) : launched.error();
  const Result<void> stopped = supervisor_.stop_nodes(has_started ? definition->nodes : etcd_members, kStopGracePeriod);
  if (!outcome) return outcome.error();
  if (outcome->adjustments.revoked_token_count > 0 && !outcome->was_finished_before) {
    // The next start creates another one.
    std::error_code error;
    std::filesystem::remove(get_admin_credentials(directory_).token_file, error);
    if (error) return make_error(ErrorCode::kUnavailable, "cannot remove the revoked admin token: {}", error.message());
  }
  if (!outcome->progress) return stopped;
  const RecoveryProgress& progress = *outcome->progress;
  return make_error(ErrorCode::kUnavailable, "the recovery is unfinished: {}; the logs are in {}",
                    progress.missing_nodes.empty()
                        ? progress.obstacle
                        : fmt::format("{} did not report", fmt::join(progress.missing_nodes, ", ")),
                    (directory_ / "logs").string());
}

Result<LocalClusterStatus> LocalCluster::get_status() const {
  const Result<ClusterDefinition> definition = read_definition();
  if (!definition) return definition.error();
  LocalClusterStatus status{.endpoint = definition->join_addresses(kCoordinatorRole),
                            .http_endpoint = (definition->is_secure ? "https://" : "http://") +
                                             make_loopback_address(definition->nodes.front().port + 1)};
  for (const LocalNode& node : definition->nodes) {
    status.nodes.push_back({node, supervisor_.get_process(node).find_pid(), get_data_directory(directory_, node),
                            definition->get_zone(node)});
  }
  if (definition->is_secure) status.admin_credentials = get_admin_credentials(directory_);
  return status;
}

Result<ClusterDefinition> LocalCluster::read_definition() const {
  Result<ClusterDefinition> definition = read_cluster_definition(get_definition_path());
  if (definition || definition.error().code != ErrorCode::kNotFound) return definition;
  return make_error(ErrorCode::kNotFound, "{} contains no local cluster", directory_.string());
}

Result<void> LocalCluster::start_stopped_nodes(const ClusterDefinition& definition,
                                               const std::map<std::string, std::string>& previous_settings) const {
  if (auto result = finish_interrupted_stop(supervisor_, definition.nodes); !result) return result;
  std::vector<LocalNode> nodes = definition.nodes;
  std::erase_if(nodes, [this](const LocalNode& node) { return supervisor_.get_process(node).find_pid().has_value(); });
  std::stable_partition(nodes.begin(), nodes.end(), [](const LocalNode& node) { return node.role == kEtcdRole; });
  if (auto result = check_ports_available(nodes); !result) return result;
  if (auto result = write_cluster_definition(get_definition_path(), definition); !result) return result;
  if (auto result = create_certificates(directory_); !result) return result;
  const Result<NetworkDecorator> decorator = load_node_credentials(directory_, definition);
  if (!decorator) return decorator.error();

  Result<void> result = supervisor_.launch_nodes(definition, nodes);
  // Start-up reports problems briefly, such as an unverified archive. A lasting one must not prevent the start.
  const auto health_deadline = std::chrono::steady_clock::now() + 8s;
  ClusterDefinition admitted = definition;
  const auto check_readiness = [&] {
    return check_cluster_readiness(*decorator, admitted, std::chrono::steady_clock::now() < health_deadline);
  };
  // A node that was removed from the cluster exits, and the others run without it.
  const auto is_removed = [this](const LocalNode& node) {
    return !supervisor_.get_process(node).find_pid() &&
           std::filesystem::exists(make_removal_notice_path(get_data_directory(directory_, node)));
  };
  for (bool should_wait = result.has_value(); should_wait;) {
    result = supervisor_.wait_until_ready(admitted.nodes, check_readiness);
    should_wait = !result && std::erase_if(admitted.nodes, is_removed) > 0;
  }
  // The command that reopens a partition needs the cluster.
  if (!result && result.error().code == ErrorCode::kDataLoss) {
    return make_error(ErrorCode::kDataLoss, "the nodes are running at {}, but {}",
                      definition.join_addresses(kCoordinatorRole), result.error().message);
  }
  if (result && definition.is_secure) result = create_admin_token(directory_, admitted);
  if (!result) {
    std::ignore = supervisor_.stop_nodes(nodes, kStopGracePeriod);
    std::ignore = write_cluster_definition(
        get_definition_path(), {definition.nodes, previous_settings, definition.is_secure, definition.zone_count});
  }
  return result;
}

}  // namespace storylog::local
