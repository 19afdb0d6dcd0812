#include "server/server.h"

#include <atomic>
#include <csignal>
#include <set>

#include "access/access_control.h"
#include "access/audit_log.h"
#include "access/token_service.h"
#include "metadata/etcd/member_check.h"
#include "metrics/metrics_service.h"
#include "metrics/process_statistics.h"
#include "node/node.h"
#include "runtime/linux/background_thread.h"
#include "runtime/linux/linux_runtime.h"
#include "schema/readiness_messages.h"
#include "server/http_setup.h"
#include "tls/certificate_directory.h"

namespace storylog {
namespace {

constexpr Duration kShutdownTimeout = 8s;
constexpr Duration kHttpDrainTimeout = 6s;
constexpr Duration kKeeperPollInterval = 300us;

// Keepers and mergers are many, and neither appends nor failovers depend on their watches.
EtcdOptions make_etcd_options(const ServerOptions& options) {
  EtcdOptions etcd_options = options.etcd;
  if (options.node.role == NodeRole::kCoordinator) return etcd_options;
  etcd_options.watch_probe_interval = 10s;
  etcd_options.mirror_probe_interval = 250ms;
  return etcd_options;
}

void register_process_handlers(const NodeContext& context) {
  register_process_statistics_handler(context.server, context.runtime);
  context.server.register_handler<CheckReadinessRequest>(
      [](CheckReadinessRequest, const Responder<EmptyReply>& responder) { responder.send_reply({}); });
}

// A node uses the certificates that it loaded at start-up, even after their files are renewed.
MetricSet collect_certificate_metrics(const ServerOptions& options) {
  MetricSet metrics;
  for (const std::string& path : std::set{options.tls.certificate_file, options.etcd.tls.certificate_file}) {
    const Result<std::chrono::sys_seconds> expiry = read_certificate_expiry(path);
    if (!expiry) continue;  // The node has no such certificate.
    metrics.add_sample("storylog_certificate_expiry_timestamp_seconds", "Unix time at which the certificate expires.",
                       expiry->time_since_epoch().count(), {{"file", path}});
  }
  return metrics;
}

Error make_second_signal_error() { return {ErrorCode::kUnavailable, "received a second termination signal"}; }

Error make_shutdown_timeout_error() {
  return make_error(ErrorCode::kUnavailable, "shutdown took over {}", kShutdownTimeout);
}

// Enforces the limits of a shutdown after the event loop has ended, while destructors wait for worker threads. Blocks.
[[noreturn]] void exit_at_deadline(std::chrono::steady_clock::time_point deadline) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::sigaddset(&signals, SIGINT);
  constexpr timespec kSignalTimeout{.tv_sec = 0, .tv_nsec = 100'000'000};
  bool has_signal = false;
  while (!has_signal && std::chrono::steady_clock::now() < deadline)
    has_signal = ::sigtimedwait(&signals, nullptr, &kSignalTimeout) > 0;
  STORYLOG_LOG(kError, "terminating: {}", has_signal ? make_second_signal_error() : make_shutdown_timeout_error());
  std::_Exit(EXIT_FAILURE);
}

void start_shutdown(LinuxRuntime& runtime, Node& node, HttpService* http_service, Timer& shutdown_timer) {
  if (shutdown_timer.is_pending()) runtime.terminate_process(make_second_signal_error());
  STORYLOG_LOG(kInfo, "stopping");
  shutdown_timer.start(kShutdownTimeout, [&runtime] { runtime.terminate_process(make_shutdown_timeout_error()); });
  // The role serves the running HTTP requests until the loop stops.
  const Task finish_part = [&runtime, pending_count = std::make_shared<std::atomic<int>>(http_service ? 2 : 1)] {
    if (--*pending_count == 0) runtime.stop();
  };
  if (http_service != nullptr) http_service->drain_requests(kHttpDrainTimeout, finish_part);
  node.prepare_shutdown(finish_part);
}

// Returns whether the node must start again.
Result<bool> run_node(const ServerOptions& options, const NetworkDecorator& add_tls) {
  LinuxRuntime runtime(add_tls);
  if (options.node.role == NodeRole::kKeeper) runtime.set_poll_interval(kKeeperPollInterval);
  const EtcdOptions etcd_options = make_etcd_options(options);
  const Result<std::unique_ptr<GuardedStore>> metadata =
      create_etcd_store(runtime, runtime.get_tcp_network(), etcd_options);
  if (!metadata) return metadata.error();
  const Result<NetworkDecorator> add_etcd_tls = create_tls_decorator(etcd_options.tls, TlsPeer::kEtcd);
  if (!add_etcd_tls) return add_etcd_tls.error();
  std::unique_ptr<ObjectStore> archive;
  const auto open_archive = [&](ClusterId cluster) -> Result<ObjectStore*> {
    Result<std::unique_ptr<ObjectStore>> store = create_archive_store(options.archive, runtime, cluster);
    if (!store) return store.error();
    archive = std::move(*store);
    return archive.get();
  };
  std::optional<AccessControl> access_control;
  std::optional<TokenService> token_service;
  std::optional<etcd::MemberCheck> etcd_member_check;
  std::optional<MetricsService> metrics_service;
  Node node(runtime, **metadata, open_archive, options.node, [&] {
    if (access_control) {
      access_control->set_clock(node.get_context()->clock);
      access_control->connect_coordinators(*node.get_context());
    }
    register_process_handlers(*node.get_context());
    metrics_service.emplace(*node.get_context(), runtime, collect_certificate_metrics(options));
    if (options.node.role != NodeRole::kCoordinator) return;
    token_service.emplace(*node.get_context(), options.tls.is_enabled());
    etcd_member_check.emplace(runtime, runtime.get_tcp_network(), *add_etcd_tls, etcd_options,
                              *node.get_context()->health, node.get_context()->etcd_member_count);
  });
  bool should_restart = false;
  node.guard_metadata(**metadata, [&] {
    should_restart = true;
    runtime.stop();
  });
  if (options.tls.is_enabled()) access_control.emplace(runtime, node.get_server(), **metadata);
  log_administrative_changes(node.get_server(), options.tls.is_enabled());
  Result<std::unique_ptr<HttpService>> http_service = nullptr;
  // This follows the node's first task, so a second process in the same data directory reports that as the cause.
  runtime.post_task([&] {
    http_service = start_http_service(runtime, options, add_tls);
    if (!http_service) runtime.terminate_process(http_service.error());
  });
  const std::unique_ptr<Timer> shutdown_timer = runtime.create_timer();
  std::chrono::steady_clock::time_point shutdown_deadline;
  runtime.handle_termination_signals([&] {
    shutdown_deadline = std::chrono::steady_clock::now() + kShutdownTimeout;
    start_shutdown(runtime, node, http_service->get(), *shutdown_timer);
  });
  runtime.run();
  if (!shutdown_timer->is_pending()) return should_restart;
  if (auto started = io::start_detached_thread([shutdown_deadline] { exit_at_deadline(shutdown_deadline); }); !started)
    STORYLOG_LOG(kWarning, "the shutdown has no timeout: {}", started.error());
  return false;
}

}  // namespace

Result<void> run_server(const ServerOptions& options) {
  const Result<LogLevel> log_level = parse_log_level(options.log_level);
  if (!log_level) return log_level.error();
  set_log_level(*log_level);
  std::signal(SIGPIPE, SIG_IGN);  // The node must survive the exit of a process that collects its log.

  if (auto secure = check_listener_security(options, "node.listen_address", options.node.listen_address); !secure) {
    return secure;
  }
  if (auto secure = check_outgoing_security(options); !secure) return secure;
  const Result<NetworkDecorator> add_tls = create_tls_decorator(options.tls);
  if (!add_tls) return add_tls.error();

  while (true) {
    const Result<bool> should_restart = run_node(options, *add_tls);
    if (!should_restart) return should_restart.error();
    if (!*should_restart) break;
  }
  STORYLOG_LOG(kInfo, "stopped");
  return {};
}

}  // namespace storylog
