#include "local/node_commands.h"

#include "local/credentials.h"
#include "local/ports.h"

namespace storylog::local {
namespace {

std::string get_peer_url(const LocalNode& node) { return "https://" + make_loopback_address(node.port + 1); }

std::vector<std::string> make_etcd_command(const std::filesystem::path& cluster_directory,
                                           const ClusterDefinition& definition, const LocalNode& node) {
  std::vector<std::string> members;
  for (const LocalNode& member : definition.list_nodes(kEtcdRole)) {
    members.push_back(member.name + "=" + get_peer_url(member));
  }
  const std::string client_url = "https://" + make_loopback_address(node.port);
  const TlsOptions tls = get_tls_files(cluster_directory);
  return {"etcd",
          "--name=" + node.name,
          "--data-dir=" + get_data_directory(cluster_directory, node),
          "--listen-client-urls=" + client_url,
          "--advertise-client-urls=" + client_url,
          "--listen-peer-urls=" + get_peer_url(node),
          "--initial-advertise-peer-urls=" + get_peer_url(node),
          fmt::format("--initial-cluster={}", fmt::join(members, ",")),
          "--client-cert-auth",
          "--trusted-ca-file=" + tls.ca_file,
          "--cert-file=" + tls.certificate_file,
          "--key-file=" + tls.key_file,
          "--peer-client-cert-auth",
          "--peer-trusted-ca-file=" + tls.ca_file,
          "--peer-cert-file=" + tls.certificate_file,
          "--peer-key-file=" + tls.key_file,
          "--heartbeat-interval=15",
          "--election-timeout=150",
          "--pre-vote",
          "--auto-compaction-mode=periodic",
          "--auto-compaction-retention=1m",
          "--snapshot-count=5000",
          "--quota-backend-bytes=8589934592",
          "--logger=zap"};
}

std::vector<std::string> make_server_command(const std::filesystem::path& cluster_directory,
                                             const ClusterDefinition& definition, const LocalNode& node) {
  std::vector<std::string> command = {std::filesystem::read_symlink("/proc/self/exe"), "server", "--role", node.role};
  for (const std::string& assignment : list_node_assignments(cluster_directory, definition, node)) {
    command.insert(command.end(), {"--set", assignment});
  }
  return command;
}

}  // namespace

std::vector<std::string> list_node_assignments(const std::filesystem::path& cluster_directory,
                                               const ClusterDefinition& definition, const LocalNode& node) {
  std::map<std::string, std::string> settings = definition.settings;
  settings["node.name"] = node.name;
  settings["node.machine"] = node.machine;
  if (definition.zone_count > 0) {
    settings["node.zone"] = definition.get_zone(node);
    std::vector<std::string> etcd_zones;
    for (const LocalNode& member : definition.list_nodes(kEtcdRole)) etcd_zones.push_back(definition.get_zone(member));
    settings.emplace("etcd.zones", fmt::format("{}", fmt::join(etcd_zones, ",")));
  }
  settings.emplace("cluster.single_machine", "true");
  settings["node.data_directory"] = get_data_directory(cluster_directory, node);
  settings["node.listen_address"] = make_loopback_address(node.port);
  settings["etcd.endpoints"] = definition.join_addresses(kEtcdRole);
  const TlsOptions tls = get_tls_files(cluster_directory);
  const std::string tls_prefix = definition.is_secure ? "tls." : "etcd.tls.";
  settings[tls_prefix + "ca_file"] = tls.ca_file;
  settings[tls_prefix + "certificate_file"] = tls.certificate_file;
  settings[tls_prefix + "key_file"] = tls.key_file;
  if (!settings.contains("archive.s3.endpoints")) settings.emplace("archive.directory", cluster_directory / "archive");

  std::vector<std::string> assignments;
  assignments.reserve(settings.size());
  for (const auto& [key, value] : settings) assignments.push_back(fmt::format("{}={}", key, value));
  return assignments;
}

std::vector<std::string> make_node_command(const std::filesystem::path& cluster_directory,
                                           const ClusterDefinition& definition, const LocalNode& node) {
  return node.role == kEtcdRole ? make_etcd_command(cluster_directory, definition, node)
                                : make_server_command(cluster_directory, definition, node);
}

}  // namespace storylog::local
