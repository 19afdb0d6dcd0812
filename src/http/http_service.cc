#include "http/http_service.h"

#include <list>

#include "http/browser_guard.h"
#include "http/read_thread.h"
#include "http/router.h"
#include "http/routes.h"

namespace storylog {
namespace {

// Beyond the limit, this many connections may only monitor the node. Any further one is closed at once.
constexpr size_t kMaxRefusedConnectionCount = 64;

bool is_monitoring_request(const http::Request& request) {
  return request.target == "/healthz" || request.target == "/readyz" || request.target == "/metrics";
}

std::vector<http::Route> list_routes(Runtime& runtime, RpcClient& node_client, http::ReadThread& read_thread,
                                     const HttpService::NodeAccess& node) {
  std::vector<http::Route> routes = http::list_monitoring_routes(node_client, node.address, node.role);
  if (node.role != NodeRole::kCoordinator) return routes;
  for (const auto& group : {http::list_append_routes(), http::list_claim_routes(), http::list_read_routes(read_thread),
                            http::list_summary_routes(read_thread), http::list_admin_routes(), http::list_page_routes(),
                            http::list_otlp_routes(runtime)}) {
    routes.insert(routes.end(), group.begin(), group.end());
  }
  return routes;
}

}  // namespace

class HttpService::Implementation {
 public:
  Implementation(HttpOptions options, const NodeAccess& node)
      : options_(std::move(options)),
        uses_tls_(!node.ca_file.empty()),
        runtime_(node.add_tls),
        sessions_(runtime_, node.address, node.ca_file, options_.max_connection_count),
        read_thread_(runtime_, node.address, node.ca_file, options_.max_connection_count),
        router_(sessions_, list_routes(runtime_, node_client_, read_thread_, node)) {}

  ~Implementation() { runtime_.stop(); }

  Result<void> start_serving(Runtime& node_runtime) {
    Result<std::unique_ptr<Listener>> listener = runtime_.get_network().listen(
        options_.listen_address, std::bind_front(&Implementation::accept_connection, this));
    if (!listener) return make_error(listener.error().code, "http.listen_address: {}", listener.error().message);
    listener_ = std::move(*listener);
    thread_ = node_runtime.create_worker_pool("http", 1);
    thread_->submit_job([this] { runtime_.run(); }, {});
    return {};
  }

  void drain_requests(Duration timeout, Task on_drained) {
    runtime_.post_from_any_thread([this, timeout, on_drained = std::move(on_drained)] {
      listener_.reset();
      close_finished_connections(runtime_.get_monotonic_time() + timeout, on_drained);
    });
  }

 private:
  void close_finished_connections(MonotonicTime deadline, const Task& on_drained) {
    constexpr Duration kPollInterval = 10ms;
    std::erase_if(connections_, [](std::optional<http::ServerConnection>& connection) {
      connection.value().get_response().disable_keep_alive();
      return connection.value().is_idle() || connection.value().get_response().is_endless();
    });
    if (connections_.empty() || runtime_.get_monotonic_time() >= deadline) return on_drained();
    drain_timer_->start(kPollInterval, [=, this] { close_finished_connections(deadline, on_drained); });
  }

  void close_oldest_idle_connection() {
    // The request of one of the newest connections may be on its way.
    const size_t new_connection_count = std::min(kMaxRefusedConnectionCount, (connections_.size() + 1) / 2);
    auto position = connections_.begin();
    for (size_t count = new_connection_count; count < connections_.size(); ++count, ++position) {
      if (position->value().is_idle()) return void(connections_.erase(position));
    }
  }

  void accept_connection(std::unique_ptr<Connection> connection) {
    if (connections_.size() >= options_.max_connection_count) close_oldest_idle_connection();
    if (connections_.size() >= options_.max_connection_count + kMaxRefusedConnectionCount) return;
    const auto position = connections_.emplace(connections_.end());
    position->emplace(runtime_, std::move(connection), upload_budget_, options_.idle_timeout,
                      std::bind_front(&Implementation::dispatch_request, this, connections_.size()),
                      [this, position] { connections_.erase(position); });
  }

  // `connection_count` is the number of connections when this one was accepted.
  std::unique_ptr<http::RequestHandler> dispatch_request(size_t connection_count, const http::Request& request,
                                                         http::ServerConnection& connection) {
    // With TLS, a rebound host name matches no certificate, and its pages have no token.
    Result<void> admitted = uses_tls_ ? Result<void>() : check_host(request, options_.allowed_hosts);
    if (connection_count > options_.max_connection_count) {
      if (!is_monitoring_request(request))
        admitted =
            make_error(ErrorCode::kOverloaded, "http.max_connections={} is reached", options_.max_connection_count);
      connection.get_response().disable_keep_alive();
    }
    http::RouteResult handler = admitted ? router_.route_request(request, connection) : admitted.error();
    if (handler) return std::move(*handler);
    connection.get_response().send_error(handler.error());
    return nullptr;
  }

  const HttpOptions options_;
  const bool uses_tls_;
  LinuxRuntime runtime_;
  RpcClient node_client_{runtime_};
  http::SessionPool sessions_;
  http::ReadThread read_thread_;
  http::Router router_;
  http::UploadBudget upload_budget_;
  std::list<std::optional<http::ServerConnection>> connections_;
  std::unique_ptr<Listener> listener_;
  const std::unique_ptr<Timer> drain_timer_ = runtime_.create_timer();
  std::unique_ptr<WorkerPool> thread_;  // Last, so that the loop has ended before the other members are destroyed.
};

HttpService::HttpService(HttpOptions options, const NodeAccess& node)
    : implementation_(std::make_unique<Implementation>(std::move(options), node)) {}

HttpService::~HttpService() = default;

Result<void> HttpService::start_serving(Runtime& node_runtime) { return implementation_->start_serving(node_runtime); }

void HttpService::drain_requests(Duration timeout, Task on_drained) {
  implementation_->drain_requests(timeout, std::move(on_drained));
}

}  // namespace storylog
