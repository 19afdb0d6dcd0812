// The arguments and results of administrative operations.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "storylog/result.h"
#include "storylog/timestamp.h"

namespace storylog {

constexpr uint32_t kMaxShardCount = 256;

// Absent fields take the cluster's defaults.
struct StorySettings {
  std::optional<Duration> acceptance_window;           // Fixed at creation.
  std::optional<uint64_t> expected_events_per_second;  // Starts the story with enough shards for this rate.
  std::optional<Duration> retention;                   // Zero keeps events forever.
};

struct StorySummary {
  std::string path;
  std::string state;  // "creating", "active", "resharding" or "deleting".
  Timestamp created_at;
  Duration acceptance_window{};
  std::optional<Duration> retention;  // Absent if events never expire.
  uint32_t shard_count = 0;
  bool is_shard_count_pinned = false;
};

struct ShardLocation {
  uint64_t partition = 0;
  uint32_t first_hash = 0;  // The inclusive range of routing hashes.
  uint32_t last_hash = 0;
  std::string leader;
  std::vector<std::string> members;  // The leader is the first.
};

struct StoryDescription {
  StorySummary summary;
  std::vector<ShardLocation> shards;  // The open ones.
  Timestamp retained_from;            // The oldest time that can be read.
  // Each watermark is absent if the nodes that know it did not answer.
  std::optional<Timestamp> complete_through;
  std::optional<Timestamp> merged_through;
  std::optional<Timestamp> archived_through;
  // The retained events, and their size without compression or replicas. Absent if a node did not answer.
  std::optional<uint64_t> event_count;
  std::optional<uint64_t> stored_bytes;
  std::optional<std::vector<LostRange>> lost_ranges;  // Since `retained_from`. Absent if the story cannot be read.
};

struct ChronicleSummary {
  std::string name;
  uint64_t story_count = 0;
};

struct ChronicleQuota {
  uint64_t events_per_second = 100'000'000;   // Writers are slowed down to it.
  uint64_t stored_bytes = uint64_t{1} << 60;  // Once it is reached, new events are kQuotaExceeded.
  uint64_t story_count = 10'000'000;          // Once it is reached, new stories are kQuotaExceeded.
};

// Absent fields keep their values.
struct QuotaSettings {
  std::optional<uint64_t> events_per_second;
  std::optional<uint64_t> stored_bytes;
  std::optional<uint64_t> story_count;
};

struct ChronicleDescription {
  std::string name;
  uint64_t story_count = 0;
  // As in StoryDescription, but without the newest events, which only keepers hold.
  uint64_t event_count = 0;
  uint64_t stored_bytes = 0;
  uint64_t events_per_second = 0;
  ChronicleQuota quota;
};

struct NodeDescription {
  std::string name;
  std::string role;   // "keeper", "merger" or "coordinator".
  std::string state;  // "active", "draining" or "drained".
  bool is_live = false;
  std::string address;
  std::string zone;
  std::string machine;
  // The remaining fields are zero unless the node is a keeper.
  uint32_t partition_count = 0;  // Of which it is an assignee.
  uint32_t led_partition_count = 0;
  double utilization = 0;          // The busy fraction of its event loop.
  uint64_t events_per_second = 0;  // That it stores as a leader.
  Duration clock_error{};          // A bound on its clock's difference from the time references.
};

struct RoleStatus {
  uint32_t registered_count = 0;
  uint32_t live_count = 0;
};

struct StoryProgress {
  std::string path;
  Duration lag{};  // Of complete_through behind the cluster time. A lower bound if no keeper of a shard answers.
  std::vector<std::string> overdue_keepers;  // Those that hold the story back. Empty unless it is behind.
  uint64_t events_per_second = 0;
  // Each watermark is absent if no merger answered in time.
  std::optional<Timestamp> merged_through;
  std::optional<Timestamp> archived_through;
};

struct ClusterStatus {
  bool is_ready = false;  // Every live keeper has a partition, and every partition runs on all of its live assignees.
  std::string balancer;   // The elected coordinator, or empty.
  RoleStatus keepers;
  RoleStatus mergers;
  RoleStatus coordinators;
  uint32_t partition_count = 0;
  uint64_t story_count = 0;
  std::vector<std::string> problems;  // Empty if the cluster is healthy.
  uint64_t events_per_second = 0;
  uint64_t bytes_per_second = 0;
  Duration max_clock_error{};          // Among the live keepers.
  uint64_t lagging_story_count = 0;    // Stories with a shard in a partition that has committed nothing for a second.
  std::vector<StoryProgress> stories;  // Up to 20: those furthest behind, then the busiest.
  // "zone", "machine", "process" or "none": what could fail now, with its data, while every promise holds.
  std::string tolerated_failure = "none";

  // Returns whether the disks of any one machine could be lost, by evidence that is newer than the request.
  bool is_healthy() const { return is_ready && problems.empty(); }
};

// One part of a sorted list.
template <typename Item>
struct Page {
  std::vector<Item> items;
  std::optional<std::string> next_token;  // Requests the next page. Absent on the last page.
};

}  // namespace storylog
