#include "json/admin_json.h"

#include <cmath>

#include "core/units.h"
#include "json/json_forms.h"

namespace storylog {
namespace {

json::value convert_watermark(const std::optional<Timestamp>& watermark) {
  return watermark ? json::value(format_timestamp(*watermark)) : json::value();
}

std::string format_clock_error(Duration error) {
  return format_duration(std::chrono::ceil<std::chrono::microseconds>(error));
}

std::string format_lag(Duration lag) { return format_duration(lag - lag % (lag < 10s ? 1ms : 1s)); }

}  // namespace

json::object convert_to_json(const StorySummary& story) {
  return {{"story", story.path},
          {"state", story.state},
          {"created_at", format_timestamp(story.created_at)},
          {"acceptance_window", format_duration(story.acceptance_window)},
          {"retention", story.retention ? json::value(format_duration(*story.retention)) : json::value()},
          {"shard_count", story.shard_count},
          {"sharding", story.is_shard_count_pinned ? "pinned" : "auto"}};
}

json::object convert_to_json(const ShardLocation& shard) {
  return {{"leader", shard.leader},
          {"members", json::array(shard.members.begin(), shard.members.end())},
          {"partition", shard.partition},
          {"first_hash", shard.first_hash},
          {"last_hash", shard.last_hash}};
}

json::object convert_to_json(const StoryDescription& story) {
  json::object object = convert_to_json(story.summary);
  object["retained_from"] = format_timestamp(story.retained_from);
  object["complete_through"] = convert_watermark(story.complete_through);
  object["merged_through"] = convert_watermark(story.merged_through);
  object["archived_through"] = convert_watermark(story.archived_through);
  object["event_count"] = story.event_count ? json::value(*story.event_count) : json::value();
  object["stored_bytes"] = story.stored_bytes ? json::value(*story.stored_bytes) : json::value();
  object["shards"] = convert_to_json(story.shards);
  object["lost_ranges"] = story.lost_ranges ? json::value(encode_lost_ranges(*story.lost_ranges)) : json::value();
  return object;
}

json::object convert_to_json(const ChronicleSummary& chronicle) {
  return {{"chronicle", chronicle.name}, {"story_count", chronicle.story_count}};
}

json::object convert_to_json(const ChronicleDescription& chronicle) {
  return {{"chronicle", chronicle.name},
          {"story_count", chronicle.story_count},
          {"event_count", chronicle.event_count},
          {"stored_bytes", chronicle.stored_bytes},
          {"events_per_second", chronicle.events_per_second},
          {"quota_story_count", chronicle.quota.story_count},
          {"quota_stored_bytes", chronicle.quota.stored_bytes},
          {"quota_events_per_second", chronicle.quota.events_per_second}};
}

json::object convert_to_json(const NodeDescription& node) {
  return {{"name", node.name},
          {"role", node.role},
          {"live", node.is_live},
          {"state", node.state},
          {"address", node.address},
          {"zone", node.zone},
          {"machine", node.machine},
          {"partition_count", node.partition_count},
          {"led_partition_count", node.led_partition_count},
          {"utilization_percent", std::lround(100 * node.utilization)},
          {"events_per_second", node.events_per_second},
          {"clock_error", format_clock_error(node.clock_error)}};
}

json::object convert_to_json(const RoleStatus& status) {
  return {{"live", status.live_count}, {"registered", status.registered_count}};
}

json::object convert_to_json(const StoryProgress& story) {
  return {{"story", story.path},
          {"lag", format_lag(story.lag)},
          {"overdue_keepers", json::array(story.overdue_keepers.begin(), story.overdue_keepers.end())},
          {"events_per_second", story.events_per_second},
          {"merged_through", convert_watermark(story.merged_through)},
          {"archived_through", convert_watermark(story.archived_through)}};
}

json::object convert_to_json(const ClusterStatus& status) {
  return {{"ready", status.is_ready},
          {"healthy", status.is_healthy()},
          {"tolerated_failure", status.tolerated_failure},
          {"balancer", status.balancer.empty() ? json::value() : json::value(status.balancer)},
          {"keepers", convert_to_json(status.keepers)},
          {"mergers", convert_to_json(status.mergers)},
          {"coordinators", convert_to_json(status.coordinators)},
          {"partition_count", status.partition_count},
          {"story_count", status.story_count},
          {"lagging_story_count", status.lagging_story_count},
          {"events_per_second", status.events_per_second},
          {"bytes_per_second", status.bytes_per_second},
          {"max_clock_error", format_clock_error(status.max_clock_error)},
          {"problems", json::array(status.problems.begin(), status.problems.end())},
          {"stories", convert_to_json(status.stories)}};
}

json::object convert_to_json(const NodeVersion& node) {
  return {{"name", node.name},
          {"role", node.role},
          {"release", node.release ? json::value(*node.release) : json::value()},
          {"cluster_version", node.cluster_version ? json::value(*node.cluster_version) : json::value()},
          {"oldest_version", node.oldest_version},
          {"newest_version", node.newest_version}};
}

json::object convert_to_json(const ClientVersion& clients) {
  return {{"version", clients.version}, {"connection_count", clients.connection_count}};
}

json::object convert_to_json(const UpgradeStatus& status) {
  return {{"cluster_version", status.cluster_version},
          {"can_finalize", status.can_finalize},
          {"nodes", convert_to_json(status.nodes)},
          {"clients", convert_to_json(status.clients)}};
}

}  // namespace storylog
