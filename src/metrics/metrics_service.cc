#include "metrics/metrics_service.h"

#include "metrics/report_metrics.h"
#include "schema/protocol/admin_messages.h"

namespace storylog {
namespace {

constexpr Duration kReportTimeout = 4s;

}  // namespace

MetricsService::MetricsService(const NodeContext& node, const LinuxRuntime& runtime, MetricSet constant_metrics)
    : node_(node), runtime_(runtime), constant_metrics_(std::move(constant_metrics)), client_(node.runtime) {
  node.server.register_handler<GetMetricsRequest>(
      [this](GetMetricsRequest, const Responder<GetMetricsReply>& responder) { collect_metrics(responder); });
}

template <typename Request, typename Continuation>
void MetricsService::add_report(MetricSet metrics, const Responder<GetMetricsReply>& responder, Continuation on_added) {
  Request request{};
  if constexpr (std::is_same_v<Request, GetClusterStatusRequest>) request.timeout = kReportTimeout;
  client_.call(node_.self.address, request, kReportTimeout, [=](const Result<typename Request::Reply>& report) mutable {
    if (!report) return responder.send_error(report.error());
    add_report_metrics(metrics, *report);
    on_added(metrics);
  });
}

void MetricsService::collect_metrics(const Responder<GetMetricsReply>& responder) {
  MetricSet node_metrics = constant_metrics_;
  add_node_metrics(node_metrics, node_.self, node_.clock.get_error_bound(), node_.runtime.get_busy_time());
  node_metrics.add_sample("storylog_socket_sends_total", "Writes to sockets; each makes at least one packet.",
                          runtime_.get_socket_send_count());
  for (const MethodStatistics& method : node_.server.list_statistics()) add_report_metrics(node_metrics, method);
  if (node_.self.role == NodeRole::kKeeper) add_report_metrics(node_metrics, *node_.keeper_statistics);
  add_report<GetProcessStatisticsRequest>(node_metrics, responder, [this, responder](const MetricSet& metrics) {
    const auto send_metrics = [responder](const MetricSet& all_metrics) {
      responder.send_reply({all_metrics.format_text()});
    };
    switch (node_.self.role) {
      case NodeRole::kKeeper:
        return add_report<GetKeeperLoadRequest>(metrics, responder, send_metrics);
      case NodeRole::kMerger:
        return add_report<GetMergerStatusRequest>(metrics, responder, send_metrics);
      case NodeRole::kCoordinator:
        return add_report<GetUsageReportRequest>(metrics, responder, [=, this](const MetricSet& usage_metrics) {
          add_report<GetClusterStatusRequest>(usage_metrics, responder, send_metrics);
        });
    }
  });
}

}  // namespace storylog
