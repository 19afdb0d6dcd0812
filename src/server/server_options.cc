#include "server/server_options.h"

#include <netinet/in.h>

#include <algorithm>
#include <fstream>

#include "http/browser_guard.h"
#include "runtime/linux/socket_address.h"
#include "server/configuration.h"
#include "storage/object_store/s3_endpoint.h"

namespace storylog {
namespace {

// Reads sequentially, so that `path` may be a pipe.
Result<std::string> read_config_file(const std::string& path) {
  constexpr size_t kMaxConfigBytes = kMiB;
  std::string document(kMaxConfigBytes, '\0');
  std::ifstream stream(path);
  if (stream.read(document.data(), kMaxConfigBytes)) {
    return make_error(ErrorCode::kInvalidArgument, "configuration file {} has {} bytes or more", path, kMaxConfigBytes);
  }
  if (!stream.eof()) return make_errno_error("read the configuration file", path);
  document.resize(stream.gcount());
  return document;
}

bool is_loopback(const io::SocketAddress& address) {
  const char* bytes = reinterpret_cast<const char*>(&address.storage);
  if (address.storage.ss_family == AF_INET) {
    return ntohl(load_value<sockaddr_in>(bytes).sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  const in6_addr host = load_value<sockaddr_in6>(bytes).sin6_addr;
  return IN6_IS_ADDR_LOOPBACK(&host);
}

bool resolves_to_loopback(const Address& address) {
  const Result<std::vector<io::SocketAddress>> addresses = io::resolve_address(address, io::Resolution::kBlocking);
  return addresses && std::ranges::all_of(*addresses, is_loopback);
}

// libcurl resolves every name under "localhost" to loopback by itself.
bool is_on_loopback(const s3::Endpoint& endpoint, const S3Options& options) {
  if (endpoint.host == "localhost" || endpoint.host.ends_with(".localhost")) return true;
  if (!options.is_virtual_hosted) return resolves_to_loopback(endpoint.host + ":80");
  return std::ranges::all_of(options.buckets, [&](const std::string& bucket) {
    return resolves_to_loopback(fmt::format("{}.{}:80", bucket, endpoint.host));
  });
}

Result<void> validate_address(std::string_view key, const Address& address) {
  const Result<io::HostAndPort> parts = io::split_address(address);
  if (!parts) return make_error(ErrorCode::kInvalidArgument, "setting {}: {}", key, parts.error().message);
  return {};
}

// Otherwise followers would replace a healthy leader between two of its entries.
Result<void> validate_failover_timeout(const ReplicationOptions& options) {
  if (options.failover_timeout >= 2 * options.idle_interval) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "setting replication.failover_timeout: {} is less than twice the longest gap between log entries, {}",
      options.failover_timeout, options.idle_interval);
}

void set_derived_options(ServerOptions& options) {
  if (!options.etcd.tls.is_enabled()) options.etcd.tls = options.tls;
  options.node.coordinator.etcd_endpoints = options.etcd.endpoints;
  KeeperOptions& keeper = options.node.keeper;
  options.node.merger.disk_reserve_bytes = keeper.disk_reserve_bytes;
  keeper.replication.follower_timeout =
      std::max(keeper.replication.follower_timeout, 10 * keeper.replication.failover_timeout);
  // Only a snapshot frees a WAL file, so shorter files would not be erased sooner.
  keeper.replication.max_wal_file_age = 3 * keeper.snapshot_interval;
  // Appends need the queues and a minimum of index. The entry cache and the id filters are only caches.
  constexpr uint64_t kMinIndexBytes = 64 * kMiB;
  const uint64_t share_bytes = (options.keeper_memory_bytes - keeper.append_queue_bytes - kMinIndexBytes) / 5;
  keeper.index_bytes = kMinIndexBytes + 2 * share_bytes;
  keeper.replication.cache_bytes = std::max(2 * share_bytes, kKiB);
  keeper.id_filter_bytes = share_bytes;
}

Result<void> validate_options(const ServerOptions& options) {
  if (auto result = validate_failover_timeout(options.node.keeper.replication); !result) return result;
  if (const auto level = parse_log_level(options.log_level); !level) return level.error();
  if (options.tls.is_enabled() && options.tls.certificate_file.empty()) {
    return Error{ErrorCode::kInvalidArgument, "TLS needs tls.ca_file, tls.certificate_file and tls.key_file"};
  }
  for (const Address& endpoint : options.etcd.endpoints) {
    if (auto result = validate_address("etcd.endpoints", endpoint); !result) return result;
  }
  for (const std::string& entry : options.http.allowed_hosts) {
    if (auto result = http::validate_allowed_host(entry); !result) return result;
  }
  if (auto result = validate_address("node.listen_address", options.node.listen_address); !result) return result;
  if (options.node.advertise_address.empty()) return {};
  return validate_address("node.advertise_address", options.node.advertise_address);
}

}  // namespace

std::vector<Setting> ServerOptions::list_settings() {
  std::vector<Setting> settings = {
      {"node.role", &role_name, "keeper, merger or coordinator; --role overrides it"},
      {"log.level", &log_level, "debug, info, warning or error"},
      {"keeper.memory_bytes", &keeper_memory_bytes,
       "Memory for a keeper's index of unpublished events, recent log entries, id filters and queued appends",
       "128MiB..1TiB"},
      {"tls.ca_file", &tls.ca_file, "The cluster's CA certificate. With TLS, every client needs a token"},
      {"tls.certificate_file", &tls.certificate_file, "The node's certificate, which names its advertised host"},
      {"tls.key_file", &tls.key_file, "Private key of that certificate"},
  };
  for (const std::vector<Setting>& group : {node.list_settings(), etcd.list_settings(), archive.list_settings(),
                                            backup.list_settings(), http.list_settings()}) {
    settings.insert(settings.end(), group.begin(), group.end());
  }
  std::ranges::sort(settings, {}, &Setting::key);
  return settings;
}

Result<ServerOptions> load_server_options(const std::optional<std::string>& config_path,
                                          const std::vector<std::string>& assignments, ServerOptions options) {
  const std::vector<Setting> settings = options.list_settings();
  if (config_path) {
    const Result<std::string> document = read_config_file(*config_path);
    if (!document) return document.error();
    if (auto result = apply_toml(settings, *document, *config_path); !result) return result.error();
  }
  for (const std::string& assignment : assignments) {
    if (auto result = apply_assignment(settings, assignment); !result) return result.error();
  }
  if (auto result = validate_options(options); !result) return result.error();
  set_derived_options(options);
  return options;
}

Result<void> check_listener_security(const ServerOptions& options, std::string_view key, const Address& address) {
  if (options.tls.is_enabled() || options.is_insecure) return {};
  const Result<std::vector<io::SocketAddress>> addresses = io::resolve_address(address, io::Resolution::kBlocking);
  if (!addresses) return addresses.error();
  if (std::ranges::all_of(*addresses, is_loopback)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}={} is not a loopback address; set tls.* (see 'storylog certificates create'), or give "
                    "--insecure to admit anyone on the network",
                    key, address);
}

Result<void> check_s3_security(const ServerOptions& options, const S3Options& s3) {
  if (options.is_insecure) return {};
  for (const std::string& text : s3.endpoints) {
    const Result<s3::Endpoint> endpoint = s3::parse_endpoint(text);
    if (!endpoint) return endpoint.error();
    if (!options.tls.is_enabled() || endpoint->uses_tls || is_on_loopback(*endpoint, s3)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{}.s3.endpoints has {}, which is not a loopback address; use https://, or give --insecure "
                      "to send the events of a TLS cluster in plaintext",
                      s3.section, text);
  }
  return {};
}

Result<void> check_outgoing_security(const ServerOptions& options) {
  if (options.is_insecure) return {};
  if (auto secure = check_s3_security(options, options.archive.s3); !secure) return secure;
  // A TLS cluster always uses TLS towards etcd.
  if (options.etcd.tls.is_enabled() || options.etcd.user.empty()) return {};
  const auto endpoint = std::ranges::find_if_not(options.etcd.endpoints, resolves_to_loopback);
  if (endpoint == options.etcd.endpoints.end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "etcd.endpoints has {}, which is not a loopback address; set etcd.tls.*, or give --insecure to "
                    "send the password of etcd.user in plaintext",
                    *endpoint);
}

Result<NodeRole> parse_role(std::string_view name) {
  for (const NodeRole role : {NodeRole::kKeeper, NodeRole::kMerger, NodeRole::kCoordinator}) {
    if (get_role_name(role) == name) return role;
  }
  return make_error(ErrorCode::kInvalidArgument, "role '{}' is not keeper, merger or coordinator", name);
}

Result<LogLevel> parse_log_level(std::string_view name) {
  if (name == "debug") return LogLevel::kDebug;
  if (name == "info") return LogLevel::kInfo;
  if (name == "warning") return LogLevel::kWarning;
  if (name == "error") return LogLevel::kError;
  return make_error(ErrorCode::kInvalidArgument, "setting log.level: '{}' is not debug, info, warning or error", name);
}

}  // namespace storylog
