#include "local/cluster_definition.h"

#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

#include <limits>

#include "json/json.h"
#include "local/ports.h"
#include "runtime/files.h"
#include "runtime/linux/linux_file_system.h"
#include "server/server_options.h"

namespace storylog::local {
namespace {

constexpr int kFormatVersion = 2;
constexpr uint64_t kMaxNodePort = std::numeric_limits<uint16_t>::max() - kPortsPerNode + 1;

// Throws if `document` has another structure.
ClusterDefinition decode_definition(const json::value& document) {
  if (document.at("format_version") != kFormatVersion) {
    throw std::invalid_argument(fmt::format("expected format_version={}", kFormatVersion));
  }
  ClusterDefinition definition;
  definition.settings = json::value_to<decltype(definition.settings)>(document.at("settings"));
  definition.is_secure = document.at("secure").as_bool();
  if (const json::value* zone_count = document.as_object().if_contains("zone_count"))
    definition.zone_count = zone_count->to_number<uint64_t>();
  for (const json::value& node : document.at("nodes").as_array()) {
    definition.nodes.push_back({json::value_to<std::string>(node.at("name")),
                                json::value_to<std::string>(node.at("role")), node.at("port").to_number<uint16_t>()});
    if (const json::value* machine = node.as_object().if_contains("machine"))
      definition.nodes.back().machine = json::value_to<std::string>(*machine);
  }
  if (definition.nodes.empty()) throw std::invalid_argument("it lists no nodes");
  return definition;
}

}  // namespace

std::string ClusterDefinition::get_zone(const LocalNode& node) const {
  if (zone_count == 0) return {};
  const auto is_earlier = [&](const LocalNode& other) { return other.role == node.role && other.port < node.port; };
  return fmt::format("zone-{}", std::ranges::count_if(nodes, is_earlier) % zone_count);
}

std::vector<LocalNode> ClusterDefinition::list_nodes(std::string_view role) const {
  std::vector<LocalNode> matches = nodes;
  std::erase_if(matches, [role](const LocalNode& node) { return node.role != role; });
  return matches;
}

std::string ClusterDefinition::join_addresses(std::string_view role) const {
  std::vector<Address> addresses;
  for (const LocalNode& node : list_nodes(role)) addresses.push_back(make_loopback_address(node.port));
  return fmt::format("{}", fmt::join(addresses, ","));
}

Result<void> ClusterDefinition::grow_role(std::string_view role, uint64_t node_count, uint64_t base_port) {
  const size_t current_count = list_nodes(role).size();
  if (node_count < current_count || (role == kEtcdRole && current_count != 0 && node_count != current_count)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot change the {} count of an existing cluster from {} to {}",
                      role, current_count, node_count);
  }
  for (size_t index = current_count; index < node_count; ++index) {
    const uint64_t port = nodes.empty() ? base_port : nodes.back().port + kPortsPerNode;
    if (port == 0 || port > kMaxNodePort) {
      return make_error(ErrorCode::kInvalidArgument, "{}-{} would get port={}, which is outside 1-{}", role, index,
                        port, kMaxNodePort);
    }
    nodes.push_back({fmt::format("{}-{}", role, index), std::string(role), static_cast<uint16_t>(port)});
  }
  return {};
}

Result<void> ClusterDefinition::update_settings(const std::vector<std::string>& assignments) {
  if (const auto options = load_server_options(std::nullopt, assignments); !options) return options.error();
  for (const std::string& assignment : assignments) {
    const std::string key = assignment.substr(0, assignment.find('='));
    if (key == "node.name" || key == "node.data_directory" || key == "node.listen_address" ||
        key == "node.advertise_address" || key == "etcd.endpoints" || key.starts_with("tls.") ||
        key.starts_with("etcd.tls.")) {
      return make_error(ErrorCode::kInvalidArgument, "a local cluster chooses the setting {} itself", key);
    }
    settings[key] = assignment.substr(key.size() + 1);
  }
  return {};
}

Result<void> ClusterDefinition::validate_settings() const {
  std::vector<std::string> assignments;
  assignments.reserve(settings.size());
  for (const auto& [key, value] : settings) assignments.push_back(fmt::format("{}={}", key, value));
  const Result<ServerOptions> options = load_server_options(std::nullopt, assignments);
  if (options) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "cluster.json: {}. 'storylog local start --unset KEY' removes a setting", options.error().message);
}

Result<void> ClusterDefinition::update_machines(const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    const auto node = std::ranges::find(nodes, assignment.substr(0, separator), &LocalNode::name);
    if (separator == std::string::npos || node == nodes.end()) {
      return make_error(ErrorCode::kInvalidArgument, "--machine {:?} is not NODE=LABEL with a node of the cluster",
                        assignment);
    }
    node->machine = assignment.substr(separator + 1);
  }
  return {};
}

Result<ClusterDefinition> read_cluster_definition(const std::string& path) {
  LinuxFileSystem file_system;
  const Result<std::string> document = read_file(file_system, path);
  if (!document) return document.error();
  try {
    return decode_definition(json::parse(*document));
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "{} does not define a local cluster: {}", path, exception.what());
  }
}

Result<void> write_cluster_definition(const std::string& path, const ClusterDefinition& definition) {
  json::array nodes;
  for (const LocalNode& node : definition.nodes) {
    nodes.push_back({{"name", node.name}, {"role", node.role}, {"port", node.port}});
    if (!node.machine.empty()) nodes.back().as_object()["machine"] = node.machine;
  }
  const json::object document{{"format_version", kFormatVersion},
                              {"nodes", nodes},
                              {"secure", definition.is_secure},
                              {"zone_count", definition.zone_count},
                              {"settings", json::value_from(definition.settings)}};
  LinuxFileSystem file_system;
  return write_file_atomically(file_system, path, json::serialize(document) + '\n');
}

}  // namespace storylog::local
