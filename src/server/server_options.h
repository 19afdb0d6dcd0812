#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/logging.h"
#include "http/http_options.h"
#include "metadata/etcd/etcd_store.h"
#include "node/node_options.h"
#include "storage/object_store/archive_options.h"

namespace storylog {

struct ServerOptions {
  NodeOptions node;
  EtcdOptions etcd;
  ArchiveOptions archive;
  ArchiveOptions backup{.s3 = {.section = kBackupSection}};  // Only `storylog backup` uses it.
  HttpOptions http;
  TlsOptions tls;            // Also enables access control.
  bool is_insecure = false;  // Allows plaintext beyond loopback.
  std::string role_name;
  std::string log_level = "info";
  uint64_t keeper_memory_bytes = 2688 * kMiB;

  // Sorted by key.
  std::vector<Setting> list_settings();
};

// Applies the TOML file, and then each "KEY=VALUE" of `assignments`, to `options`.
Result<ServerOptions> load_server_options(const std::optional<std::string>& config_path,
                                          const std::vector<std::string>& assignments, ServerOptions options = {});

// Refuses a listen address beyond loopback, unless `options` enables TLS or is insecure. `key` names its setting.
Result<void> check_listener_security(const ServerOptions& options, std::string_view key, const Address& address);

// Unless `options` is insecure, refuses to send plaintext beyond loopback that holds the events of a TLS cluster or
// etcd's password. Contacts no server.
Result<void> check_outgoing_security(const ServerOptions& options);
// The same for the endpoints of `s3` alone.
Result<void> check_s3_security(const ServerOptions& options, const S3Options& s3);

Result<NodeRole> parse_role(std::string_view name);
Result<LogLevel> parse_log_level(std::string_view name);

}  // namespace storylog
