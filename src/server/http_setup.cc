#include "server/http_setup.h"

#include "runtime/linux/socket_address.h"

namespace storylog {

Result<std::unique_ptr<HttpService>> start_http_service(Runtime& runtime, const ServerOptions& options,
                                                        const NetworkDecorator& add_tls) {
  const NodeOptions& node = options.node;
  io::HostAndPort listen_address = *io::split_address(node.listen_address);
  if (!options.http.is_enabled || listen_address.port == 0) return nullptr;
  const Address node_address = node.advertise_address.empty() ? node.listen_address : node.advertise_address;

  HttpOptions http_options = options.http;
  ++listen_address.port;
  if (http_options.listen_address.empty()) http_options.listen_address = io::join_address(listen_address);
  http_options.allowed_hosts.push_back(io::split_address(node_address)->host);
  if (auto secure = check_listener_security(options, "http.listen_address", http_options.listen_address); !secure) {
    return secure.error();
  }
  auto service = std::make_unique<HttpService>(
      std::move(http_options), HttpService::NodeAccess{node.role, node_address, add_tls, options.tls.ca_file});
  if (auto started = service->start_serving(runtime); !started) return started.error();
  return service;
}

}  // namespace storylog
