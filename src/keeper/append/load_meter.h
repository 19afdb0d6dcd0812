#pragma once

#include <array>
#include <map>
#include <unordered_map>

#include "keeper/append/rate_trend.h"
#include "keeper/state/partition_state.h"
#include "schema/protocol/append_messages.h"

namespace storylog::keeper {

using ChronicleLoads = std::map<std::string_view, ChronicleLoad>;

std::vector<OpenEvents> count_open_events(const PartitionState& state);

// Measures the append traffic of a leader's shards. Shards without recent traffic cost nothing.
class LoadMeter {
 public:
  void count_request(const AppendRequest& request);
  void count_delayed_request(ShardId shard) { ++shards_[shard].counts[kDelayedRequests]; }
  void count_shed_request(ShardId shard) { ++shards_[shard].counts[kShedRequests]; }
  void count_throttled_events(ShardId shard, size_t event_count) {
    shards_[shard].counts[kThrottledEvents] += static_cast<double>(event_count);
  }
  void count_stored_events(ShardId shard, size_t event_count, size_t size_bytes);
  void count_commit(Duration latency);

  // Updates the rates with the counts of the last `interval`.
  void finish_interval(Duration interval);

  // Sets the `load` and `busiest_shards` of `report`.
  void fill_report(const PartitionState& state, PartitionLoad& report) const;
  void add_chronicle_loads(const PartitionState& state, ChronicleLoads& loads) const;

 private:
  enum Quantity {
    kEvents,
    kBytes,
    kRequests,
    kOfferedEvents,
    kDelayedRequests,
    kShedRequests,
    kThrottledEvents,
    kQuantityCount
  };
  using Quantities = std::array<double, kQuantityCount>;

  struct ShardMeter {
    Quantities counts{};  // Of the current interval.
    Quantities rates{};
    std::map<WriterId, uint32_t> writer_backlogs;  // Reported in the current interval.
    uint64_t backlog_event_count = 0;
    bool is_overloaded = false;
    RateTrend offered_rate;
    RateTrend writer_count;
    std::array<float, 64> writer_event_counts{};  // Offered in the current interval, by the hash of the writer id.
  };

  static AppendLoad make_append_load(const Quantities& rates, uint64_t backlog_event_count);

  std::unordered_map<ShardId, ShardMeter> shards_;
  uint64_t interval_count_ = 0;
  Duration interval_ = 1s;  // The last one.
  Duration commit_latency_{};
  Duration commit_latency_sum_{};  // Of the current interval.
  int commit_count_ = 0;
};

}  // namespace storylog::keeper
