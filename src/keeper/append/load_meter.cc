#include "keeper/append/load_meter.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "core/bytes.h"
#include "core/hash.h"
#include "core/names.h"

namespace storylog::keeper {
namespace {

constexpr double kMinRequestRate = 0.1;  // Per second. A shard below it is no longer tracked.

// Returns n for n equal counts, and little more than 1 if one count dominates.
double compute_effective_count(std::span<const float> counts) {
  double sum = 0;
  double square_sum = 0;
  for (const double count : counts) {
    sum += count;
    square_sum += count * count;
  }
  return sum * sum / std::max(square_sum, 1.0);
}

}  // namespace

void LoadMeter::count_request(const AppendRequest& request) {
  ShardMeter& meter = shards_[request.shard];
  ++meter.counts[kRequests];
  meter.counts[kOfferedEvents] += request.offered_event_count;
  // The seed changes, so that two writers do not keep sharing a counter.
  const uint64_t writer_hash = compute_hash64(view_bytes(request.writer), interval_count_);
  meter.writer_event_counts[writer_hash % meter.writer_event_counts.size()] +=
      static_cast<float>(request.offered_event_count);
  if (request.backlog_event_count > 0) {
    meter.writer_backlogs[request.writer] = request.backlog_event_count;
  } else {
    meter.writer_backlogs.erase(request.writer);
  }
}

void LoadMeter::count_stored_events(ShardId shard, size_t event_count, size_t size_bytes) {
  ShardMeter& meter = shards_[shard];
  meter.counts[kEvents] += static_cast<double>(event_count);
  meter.counts[kBytes] += static_cast<double>(size_bytes);
}

void LoadMeter::count_commit(Duration latency) {
  commit_latency_sum_ += std::max(latency, 0ns);
  ++commit_count_;
}

void LoadMeter::finish_interval(Duration interval) {
  ++interval_count_;
  interval_ = interval;
  if (commit_count_ > 0) {
    commit_latency_ = (commit_latency_ + std::exchange(commit_latency_sum_, 0s) / std::exchange(commit_count_, 0)) / 2;
  }
  const double interval_seconds = std::chrono::duration<double>(interval).count();
  for (auto& [shard, meter] : shards_) {
    for (size_t index = 0; index < kQuantityCount; ++index) {
      meter.rates[index] = (meter.rates[index] + meter.counts[index] / interval_seconds) / 2;
    }
    meter.backlog_event_count = 0;
    for (const auto& [writer, event_count] : meter.writer_backlogs) meter.backlog_event_count += event_count;
    meter.is_overloaded = meter.counts[kShedRequests] + meter.counts[kDelayedRequests] > 0;
    meter.offered_rate.add_sample(meter.counts[kOfferedEvents] / interval_seconds);
    meter.writer_count.add_sample(compute_effective_count(meter.writer_event_counts));
    meter.writer_event_counts = {};
    meter.counts = {};
    meter.writer_backlogs.clear();
  }
  std::erase_if(shards_, [](const auto& element) {
    const Quantities& rates = element.second.rates;
    // Claim calls are no append requests, but need their share of a quota.
    return std::max({rates[kRequests], rates[kEvents], rates[kThrottledEvents]}) < kMinRequestRate;
  });
}

AppendLoad LoadMeter::make_append_load(const Quantities& rates, uint64_t backlog_event_count) {
  const auto get_rate = [&](Quantity quantity) { return static_cast<uint64_t>(std::llround(rates[quantity])); };
  return {.events_per_second = get_rate(kEvents),
          .bytes_per_second = get_rate(kBytes),
          .requests_per_second = get_rate(kRequests),
          .backlog_event_count = backlog_event_count,
          .shed_requests_per_second = get_rate(kShedRequests)};
}

void LoadMeter::add_chronicle_loads(const PartitionState& state, ChronicleLoads& loads) const {
  for (const auto& [shard_id, meter] : shards_) {
    const StoredShard* shard = state.find_shard(shard_id);
    if (shard == nullptr || is_registry_path(shard->record.story.path)) continue;
    const auto [entry, is_new] = loads.try_emplace(get_chronicle_name(shard->record.story.path));
    if (is_new) entry->second.chronicle = entry->first;
    entry->second.events_per_second += meter.rates[kEvents];
    entry->second.throttled_events_per_second += meter.rates[kThrottledEvents];
  }
}

std::vector<OpenEvents> count_open_events(const PartitionState& state) {
  std::map<std::string_view, EventTotals> chronicles;
  for (const ShardId shard_id : state.get_unpublished_shards()) {
    const StoredShard& shard = *state.find_shard(shard_id);
    if (shard.record.is_deleted()) continue;
    const EventTotals totals =
        shard.open_events.count_events_from(state.get_clock() - shard.record.story.get_open_duration());
    if (totals.event_count > 0) chronicles[get_chronicle_name(shard.record.story.path)] += totals;
  }
  std::vector<OpenEvents> open_events;
  open_events.reserve(chronicles.size());
  for (const auto& [name, totals] : chronicles) open_events.push_back({std::string(name), totals});
  return open_events;
}

void LoadMeter::fill_report(const PartitionState& state, PartitionLoad& report) const {
  constexpr size_t kMaxReportedShardCount = 32;
  Quantities total_rates{};
  uint64_t total_backlog = 0;
  std::vector<std::pair<double, ShardId>> candidates;
  candidates.reserve(shards_.size());
  for (const auto& [shard, meter] : shards_) {
    std::ranges::transform(total_rates, meter.rates, total_rates.begin(), std::plus());
    total_backlog += meter.backlog_event_count;
    candidates.emplace_back(std::max(meter.rates[kOfferedEvents], meter.rates[kEvents]), shard);
  }
  report.load = make_append_load(total_rates, total_backlog);
  report.commit_latency = commit_latency_;

  std::ranges::make_heap(candidates);
  for (; !candidates.empty() && report.busiest_shards.size() < kMaxReportedShardCount; candidates.pop_back()) {
    std::ranges::pop_heap(candidates);
    const StoredShard* shard = state.find_shard(candidates.back().second);
    if (shard == nullptr || !shard->record.is_open()) continue;
    const ShardMeter& meter = shards_.at(candidates.back().second);
    const AppendLoad load = make_append_load(meter.rates, meter.backlog_event_count);
    report.busiest_shards.push_back({shard->record.story.id, shard->record.shard, load, meter.is_overloaded,
                                     static_cast<uint64_t>(meter.offered_rate.compute_rate()),
                                     static_cast<uint64_t>(meter.offered_rate.compute_growth(interval_)),
                                     static_cast<uint32_t>(std::lround(meter.writer_count.compute_rate()))});
  }
}

}  // namespace storylog::keeper
