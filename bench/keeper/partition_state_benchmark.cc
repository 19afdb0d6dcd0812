// Measures what a follower's state machine spends on 1 KB events, in a partition with 20,000 stories.
#include <algorithm>
#include <ctime>

#include "core/logging.h"
#include "core/serialization.h"
#include "keeper/state/partition_state.h"

namespace storylog::keeper {
namespace {

constexpr size_t kStoryCount = 20'000;
constexpr size_t kEventsPerEntry = 200;
constexpr size_t kEventCount = 8'000'000;

struct NullObserver final : ShardObserver {
  void handle_new_events(ShardId /*shard*/, std::span<const IndexEntry> /*events*/) override {}
  void handle_shard_change(ShardId /*shard*/) override {}
};

struct NullPublishedIds final : PublishedIds {
  void keep_filters() override {}
  void add_trimmed_id(IdFingerprint /*fingerprint*/, TimeRange /*range*/) override {}
  void advance_trim_point(Timestamp /*published_through*/) override {}
  void skip_trim_point(Timestamp /*published_through*/) override {}
  Timestamp get_expired_through() const override { return {}; }
  bool may_contain(IdFingerprint /*fingerprint*/, Timestamp /*id_time*/, Timestamp /*start*/) override { return true; }
  void find_ids(std::vector<QueriedId> /*ids*/, Timestamp /*start*/,
                Callback<std::vector<std::optional<IdRecord>>> /*callback*/) override {}
  void check_expiry(Timestamp /*timestamp*/, Callback<ExpiryStatus> /*callback*/) override {}
};

// Unlike wall time, it does not count the time for which a busy machine runs other threads.
Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

class StateBenchmark {
 public:
  // Trims the older half of the events whenever `max_retained_count` are in memory.
  void run_workload(size_t max_retained_count) {
    const Duration snapshot_time = create_stories();
    std::vector<Duration> entry_times;
    Duration total_time{};
    while (event_count_ < kEventCount) {
      if (event_count_ >= max_retained_count && event_count_ % (max_retained_count / 2) == 0) {
        ShardRecord record = state_.find_shard(ShardId{1})->record;
        record.trim_through(get_clock() - Duration(max_retained_count / 2));
        add_shard_record(record);
      }
      add_events();
      total_time += entry_times.emplace_back(apply_entry(builder_.take_content().payload));
    }
    std::ranges::sort(entry_times);
    fmt::print("retained_events={} ns_per_event={} entry_p99_us={} entry_max_us={} snapshot_encoding_us={}\n",
               state_.find_shard(ShardId{1})->index.get_event_count(), total_time.count() / kEventCount,
               entry_times[entry_times.size() * 99 / 100] / 1us, entry_times.back() / 1us, snapshot_time / 1us);
  }

 private:
  Timestamp get_clock() const { return Timestamp(1h) + Duration(event_count_); }

  void add_shard_record(const ShardRecord& record) {
    builder_.add_section({SectionType::kShardRecord, record.shard.id, SharedBytes(serialize(record))});
  }

  // Returns the time taken to encode all shard records, which is the leader's cost of a snapshot.
  Duration create_stories() {
    const Duration start = read_thread_cpu_time();
    for (uint64_t id = 1; id <= kStoryCount; ++id) {
      add_shard_record({{StoryId{id}, "chronicle/story", 15ms}, {ShardId{id}}, ShardState::kOpen});
    }
    SharedBytes payload = builder_.take_content().payload;
    const Duration encoding_time = read_thread_cpu_time() - start;
    apply_entry(std::move(payload));
    return encoding_time;
  }

  void add_events() {
    const std::string payload(kKiB, 'x');
    std::string records;
    for (uint32_t counter = 0; counter < kEventsPerEntry; ++counter, ++event_count_) {
      const std::string id = format_generated_id({get_clock(), WriterId{1}, counter});
      append_event_record(records, {get_clock(), id, "probe", "run-1", payload});
    }
    builder_.add_section({SectionType::kEvents, ShardId{1}, SharedBytes(std::move(records))});
  }

  Duration apply_entry(SharedBytes payload) {
    const LogEntry entry{state_.get_applied_index() + 1, get_clock(), {std::move(payload)}};
    const Duration start = read_thread_cpu_time();
    STORYLOG_CHECK(state_.apply_entry(entry, observer_).has_value());
    return read_thread_cpu_time() - start;
  }

  PartitionState state_{[](StoryId, HashRange) { return std::make_unique<NullPublishedIds>(); }};
  NullObserver observer_;
  EntryBuilder builder_;
  size_t event_count_ = 0;
};

}  // namespace
}  // namespace storylog::keeper

int main() {
  for (const size_t max_retained_count : {200'000, 2'000'000, 8'000'000}) {
    storylog::keeper::StateBenchmark().run_workload(max_retained_count);
  }
}
