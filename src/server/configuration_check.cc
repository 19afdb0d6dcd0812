#include "server/configuration_check.h"

#include <algorithm>

#include "core/format.h"
#include "node/data_directory.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/socket_address.h"
#include "tls/certificate_directory.h"

namespace storylog {
namespace {

Result<void> check_data_directory(FileSystem& file_system, const NodeOptions& options) {
  const Result<std::optional<NodeIdentity>> identity = read_node_identity(file_system, options.data_directory);
  if (!identity) return identity.error();
  if (!*identity) return {};
  return validate_directory_owner(options.data_directory, **identity, options.name, options.role);
}

}  // namespace

Result<void> check_configuration(const ServerOptions& options) {
  std::vector<std::string> problems;
  const auto add_result = [&problems](const auto& result) {
    if (result) return;
    const auto is_repeated = [&](const std::string& problem) { return result.error().message.ends_with(problem); };
    if (std::ranges::none_of(problems, is_repeated)) problems.push_back(result.error().message);
  };
  const NodeOptions& node = options.node;
  add_result(check_listener_security(options, "node.listen_address", node.listen_address));
  if (options.http.is_enabled && !options.http.listen_address.empty()) {
    add_result(io::split_address(options.http.listen_address));
    add_result(check_listener_security(options, "http.listen_address", options.http.listen_address));
  }
  const Address& address = node.advertise_address.empty() ? node.listen_address : node.advertise_address;
  const Result<void> is_address_valid = validate_advertised_address(address);
  add_result(is_address_valid);
  add_result(check_outgoing_security(options));
  const auto tls_decorator = create_tls_decorator(options.tls);
  add_result(tls_decorator);
  const Result<io::HostAndPort> advertised = io::split_address(address);
  if (is_address_valid && advertised && tls_decorator && !options.tls.certificate_file.empty())
    add_result(check_certificate_host(options.tls.certificate_file, advertised->host));
  LinuxRuntime runtime;
  add_result(create_etcd_store(runtime, runtime.get_tcp_network(), options.etcd));
  // With any cluster id, the creation of the store reads no marker.
  if (node.role == NodeRole::kMerger) add_result(create_archive_store(options.archive, runtime, ClusterId{1}));
  add_result(check_data_directory(runtime.get_file_system(), node));
  if (problems.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}", fmt::join(problems, "; "));
}

}  // namespace storylog
