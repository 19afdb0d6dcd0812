#include "metrics/report_metrics.h"

#include <boost/core/demangle.hpp>

namespace storylog {
namespace {

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Returns "Append" for storylog::AppendRequest.
std::string get_method_name(const std::type_info& request_type) {
  const std::string qualified_name = boost::core::demangle(request_type.name());
  const std::string name = qualified_name.substr(qualified_name.rfind(':') + 1);
  return name.substr(0, name.rfind("Request"));
}

void add_partition_metrics(MetricSet& metrics, const PartitionLoad& replica) {
  const std::string partition = std::to_string(replica.partition.value);
  const auto add_sample = [&](std::string_view name, std::string_view help, double value) {
    metrics.add_sample(name, help, value, {{"partition", partition}});
  };
  const AppendLoad& load = replica.load;
  add_sample("storylog_partition_leader", "1 if this keeper leads the partition.", replica.is_leader);
  add_sample("storylog_partition_caught_up", "1 if this replica answers reads.", replica.is_caught_up);
  add_sample("storylog_partition_shards", "Shards in the partition.", replica.shard_count);
  add_sample("storylog_partition_events_per_second", "Events that the leader stores.", load.events_per_second);
  add_sample("storylog_partition_bytes_per_second", "Bytes that the leader stores.", load.bytes_per_second);
  add_sample("storylog_partition_shed_requests_per_second", "Append requests refused as OVERLOADED.",
             load.shed_requests_per_second);
  add_sample("storylog_partition_backlog_events", "Events that writers have not sent yet.", load.backlog_event_count);
  if (replica.committed_through == Timestamp()) return;
  add_sample("storylog_partition_commit_lag_seconds", "Age of the last committed entry.",
             convert_to_seconds(replica.commit_lag));
}

void add_role_metrics(MetricSet& metrics, NodeRole role, const RoleStatus& status) {
  const MetricSet::Label label{"role", get_role_name(role)};
  metrics.add_sample("storylog_cluster_registered_nodes", "Registered nodes.", status.registered_count, {label});
  metrics.add_sample("storylog_cluster_live_nodes", "Nodes that answer this coordinator.", status.live_count, {label});
}

void add_story_metrics(MetricSet& metrics, const std::vector<StoryProgress>& stories) {
  for (const StoryProgress& story : stories) {
    for (const std::string& keeper : story.overdue_keepers) {
      metrics.add_sample("storylog_story_lag_seconds",
                         "Lag of a story that is behind, by each keeper that holds it back.",
                         convert_to_seconds(story.lag), {{"story", story.path}, {"keeper", keeper}});
    }
  }
}

}  // namespace

void add_node_metrics(MetricSet& metrics, const NodeRecord& node, Duration clock_error, Duration loop_busy_time) {
  metrics.add_sample("storylog_node_info", "The node's identity.", 1,
                     {{"name", node.name}, {"role", get_role_name(node.role)}, {"zone", node.zone}});
  metrics.add_sample("storylog_clock_error_seconds", "Bound on the cluster clock's error.",
                     convert_to_seconds(clock_error));
  metrics.add_sample("storylog_event_loop_busy_seconds_total", "Time for which the role's event loop was busy.",
                     convert_to_seconds(loop_busy_time));
}

void add_report_metrics(MetricSet& metrics, const ProcessStatistics& statistics) {
  metrics.add_sample("process_cpu_seconds_total", "User and system CPU time.", convert_to_seconds(statistics.cpu_time));
  metrics.add_sample("storylog_peak_resident_bytes", "Peak resident memory.", statistics.peak_resident_bytes);
}

void add_report_metrics(MetricSet& metrics, const MethodStatistics& statistics) {
  const std::string method = get_method_name(*statistics.request_type);
  const MetricSet::Label label{"method", method};
  metrics.add_sample("storylog_rpc_requests_total", "Requests received.", statistics.request_count, {label});
  metrics.add_sample("storylog_rpc_request_bytes_total", "Size of the requests.", statistics.request_bytes, {label});
  metrics.add_sample("storylog_rpc_reply_bytes_total", "Size of the replies.", statistics.reply_bytes, {label});
  metrics.add_histogram("storylog_rpc_latency_seconds", "Time from reading a request until its reply.",
                        statistics.reply_latency, {label});
}

void add_report_metrics(MetricSet& metrics, const KeeperStatistics& statistics) {
  metrics.add_sample("storylog_keeper_tick_seconds", "The tick that the keeper announces.",
                     convert_to_seconds(statistics.tick));
  metrics.add_histogram("storylog_keeper_tick_offset_seconds",
                        "Time from a tick until each of its requests is ready for the log.", statistics.tick_offset);
  metrics.add_histogram("storylog_keeper_time_to_close_seconds",
                        "Age of the oldest time that each entry of a leader closes, less the acceptance window.",
                        statistics.time_to_close);
}

void add_report_metrics(MetricSet& metrics, const KeeperLoad& load) {
  metrics.add_sample("storylog_keeper_wal_bytes", "Size of the write-ahead log.", load.wal_bytes);
  metrics.add_sample("storylog_keeper_index_bytes", "Memory for the event and id indexes.", load.index_bytes);
  metrics.add_sample("storylog_keeper_refusing_appends", "1 while disk space or memory is lacking.",
                     !load.back_pressure_cause.empty());
  constexpr std::string_view kRefusalName = "storylog_keeper_share_exceeded";
  constexpr std::string_view kRefusalHelp =
      "1 for each chronicle or story that holds too much memory or disk, or a single 0.";
  if (load.refused_sources.empty()) metrics.add_sample(kRefusalName, kRefusalHelp, 0);
  for (const std::string& source : load.refused_sources)
    metrics.add_sample(kRefusalName, kRefusalHelp, 1, {{"source", source}});
  for (const PartitionLoad& replica : load.partitions) add_partition_metrics(metrics, replica);
}

void add_report_metrics(MetricSet& metrics, const MergerStatus& status) {
  metrics.add_sample("storylog_merger_files", "Files in the merged tier.", status.file_count);
  metrics.add_sample("storylog_merger_stored_bytes", "Size of the files in the merged tier.", status.stored_bytes);
  metrics.add_sample("storylog_merger_unpublished_bytes", "Bytes on keepers that wait for this merger.",
                     status.unpublished_bytes);
  metrics.add_sample("storylog_merger_archive_failing", "1 while the archive cannot be used, or writes to it fail.",
                     status.archive_error.has_value());
  metrics.add_sample("storylog_merger_upload_copies", "Copies of archive objects that a release before 0.5.0 has left.",
                     status.upload_copy_count);
  constexpr std::string_view kLossName = "storylog_merger_archive_lost_ranges";
  constexpr std::string_view kLossHelp = "1 for each range of a missing or damaged archive object, or a single 0.";
  if (status.lost_archive_ranges.empty()) metrics.add_sample(kLossName, kLossHelp, 0);
  for (const LostArchiveRange& range : status.lost_archive_ranges) {
    metrics.add_sample(kLossName, kLossHelp, 1,
                       {{"object", range.object_key},
                        {"story", range.story_path},
                        {"start", fmt::format("{}", range.start)},
                        {"end", fmt::format("{}", range.end)}});
  }
}

void add_report_metrics(MetricSet& metrics, const UsageReport& usage) {
  for (const ChronicleDescription& chronicle : usage.chronicles) {
    const auto add_sample = [&](std::string_view name, std::string_view help, uint64_t value) {
      metrics.add_sample(name, help, static_cast<double>(value), {{"chronicle", chronicle.name}});
    };
    add_sample("storylog_chronicle_stories", "Stories.", chronicle.story_count);
    add_sample("storylog_chronicle_events", "Events in the merged tier and the archive.", chronicle.event_count);
    add_sample("storylog_chronicle_stored_bytes", "Uncompressed size of the merged and archived events.",
               chronicle.stored_bytes);
    add_sample("storylog_chronicle_events_per_second", "Events that the chronicle stores.",
               chronicle.events_per_second);
    add_sample("storylog_chronicle_quota_stories", "The quota story_count.", chronicle.quota.story_count);
    add_sample("storylog_chronicle_quota_stored_bytes", "The quota stored_bytes.", chronicle.quota.stored_bytes);
    add_sample("storylog_chronicle_quota_events_per_second", "The quota events_per_second.",
               chronicle.quota.events_per_second);
  }
  for (const auto& [path, totals] : usage.stories) {
    metrics.add_sample("storylog_story_events", "Events in the merged tier and the archive.", totals.event_count,
                       {{"story", path}});
    metrics.add_sample("storylog_story_stored_bytes", "Uncompressed size of the merged and archived events.",
                       totals.record_bytes, {{"story", path}});
  }
}

void add_report_metrics(MetricSet& metrics, const ClusterStatus& status) {
  metrics.add_sample("storylog_cluster_ready", "1 if every partition runs on all of its live assignees.",
                     status.is_ready);
  metrics.add_sample("storylog_cluster_has_balancer", "1 if a coordinator holds the lease in etcd.",
                     !status.balancer.empty());
  metrics.add_sample("storylog_cluster_problems", "Problems that storylog status lists.", status.problems.size());
  metrics.add_sample("storylog_cluster_tolerates_zone_loss", "1 if storylog status has tolerated_failure zone.",
                     status.tolerated_failure == "zone");
  metrics.add_sample("storylog_cluster_partitions", "Partitions.", status.partition_count);
  metrics.add_sample("storylog_cluster_stories", "Stories.", status.story_count);
  metrics.add_sample("storylog_cluster_lagging_stories", "Stories that are behind.", status.lagging_story_count);
  metrics.add_sample("storylog_cluster_events_per_second", "Events that the cluster stores.", status.events_per_second);
  metrics.add_sample("storylog_cluster_bytes_per_second", "Bytes that the cluster stores.", status.bytes_per_second);
  add_role_metrics(metrics, NodeRole::kKeeper, status.keepers);
  add_role_metrics(metrics, NodeRole::kMerger, status.mergers);
  add_role_metrics(metrics, NodeRole::kCoordinator, status.coordinators);
  add_story_metrics(metrics, status.stories);
}

}  // namespace storylog
