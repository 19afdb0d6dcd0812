// The metrics that are derived from each kind of report. docs/operator/monitoring.md lists them.
#pragma once

#include "metrics/metric_set.h"
#include "role/node_context.h"
#include "schema/keeper_control_messages.h"
#include "schema/merger_messages.h"
#include "schema/protocol/process_messages.h"
#include "schema/quota_messages.h"
#include "storylog/admin_types.h"

namespace storylog {

void add_node_metrics(MetricSet& metrics, const NodeRecord& node, Duration clock_error, Duration loop_busy_time);
void add_report_metrics(MetricSet& metrics, const ProcessStatistics& statistics);
void add_report_metrics(MetricSet& metrics, const MethodStatistics& statistics);
void add_report_metrics(MetricSet& metrics, const KeeperStatistics& statistics);
void add_report_metrics(MetricSet& metrics, const KeeperLoad& load);
void add_report_metrics(MetricSet& metrics, const MergerStatus& status);
void add_report_metrics(MetricSet& metrics, const ClusterStatus& status);
void add_report_metrics(MetricSet& metrics, const UsageReport& usage);

}  // namespace storylog
