#pragma once

#include "metrics/metric_set.h"
#include "role/node_context.h"
#include "rpc/rpc_client.h"
#include "runtime/linux/linux_runtime.h"
#include "schema/protocol/metrics_messages.h"

namespace storylog {

// Answers GetMetricsRequest from the statistics of its own node, and the reports that the role already serves.
class MetricsService {
 public:
  // Registers the handler. `node` and its `runtime` must outlive the service. Every reply includes `constant_metrics`.
  MetricsService(const NodeContext& node, const LinuxRuntime& runtime, MetricSet constant_metrics);

 private:
  void collect_metrics(const Responder<GetMetricsReply>& responder);
  // Adds the metrics of the request's reply and passes the set to `on_added`, or sends the request's error.
  template <typename Request, typename Continuation>
  void add_report(MetricSet metrics, const Responder<GetMetricsReply>& responder, Continuation on_added);

  const NodeContext& node_;
  const LinuxRuntime& runtime_;
  const MetricSet constant_metrics_;
  RpcClient client_;
};

}  // namespace storylog
