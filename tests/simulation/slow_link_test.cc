// Runs a cluster with default settings on slow and long links, in simulated time.
#include <gmock/gmock.h>

#include <list>
#include <random>

#include "client/read/range_reader.h"
#include "client/write/story_writer.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/catalog_storage.h"
#include "metadata/keys.h"
#include "schema/protocol/tier_messages.h"
#include "simulation/harness/cluster_operator.h"

namespace storylog::simulation {
namespace {

using testing::IsEmpty;

constexpr uint64_t kBytesPerMegabit = 125'000;

struct Link {
  uint64_t megabits_per_second = 0;
  int round_trip_ms = 0;
};

std::string format_link(const testing::TestParamInfo<Link>& info) {
  return fmt::format("{}Mbit{}ms", info.param.megabits_per_second, info.param.round_trip_ms);
}

class SlowLinkTest : public testing::TestWithParam<Link> {
 protected:
  struct Read {
    Read(Session& session, const std::string& path, const auto& options) : reader(session, {path}, options) {}

    RangeReader reader;
    size_t event_count = 0;
    std::optional<Result<Verdict>> result;
  };

  SlowLinkTest() { simulator_.run_for(20s); }

  // The machine has `share` of the round trip.
  void limit_link(const std::string& machine, double share = 1) {
    simulator_.get_network().set_link_faults(
        machine, {.delay = std::chrono::floor<Duration>(GetParam().round_trip_ms * 500us * share),
                  .bytes_per_second = GetParam().megabits_per_second * kBytesPerMegabit});
  }

  void limit_server_links() {
    for (const Host& host : cluster_.get_hosts()) limit_link(host.get_name(), 0.5);
  }

  // Each story gets `event_count` incompressible events at once.
  void append_events(size_t story_count, size_t event_count, size_t payload_bytes) {
    std::list<StoryWriter> writers;
    size_t result_count = 0;
    std::string payload(payload_bytes, 0);
    for (size_t story = 0; story < story_count; ++story) {
      StoryWriter& writer = writers.emplace_back(session_, make_path(story), StoryWriterOptions{.timeout = 2min});
      for (size_t count = 0; count < event_count; ++count) {
        std::ranges::generate(payload, std::ref(generator_));
        writer.append_event({.payload = payload}, [&result_count](const AppendResult& result) {
          EXPECT_TRUE(result) << result.error().message;
          ++result_count;
        });
      }
    }
    ASSERT_TRUE(simulator_.run_until([&] { return result_count == story_count * event_count; }, 3min));
  }

  static std::string make_path(size_t index) { return fmt::format("c/{}", index); }

  Session& start_session(const std::string& machine) {
    SimulatedProcess& process = simulator_.start_process(machine);
    return process.emplace<Session>(process, cluster_.get_coordinators());
  }

  static void read_batch(Read& read) {
    read.reader.read_batch([&read](const Result<EventBatch>& batch) {
      if (!batch) return static_cast<void>(read.result = batch.error());
      read.event_count += batch->events.size();
      batch->verdict ? static_cast<void>(read.result = *batch->verdict) : read_batch(read);
    });
  }

  // Reads the first story with `reader_count` clients on one machine, and returns how long that took.
  Duration expect_reads(size_t reader_count, size_t event_count, const auto& options) {
    const Timestamp start_time = simulator_.get_time();
    std::list<Read> reads;
    for (size_t count = 0; count < reader_count; ++count)
      read_batch(reads.emplace_back(start_session("reader"), make_path(0), options));
    const bool is_follow = std::is_same_v<decltype(options), const FollowOptions&>;
    const auto is_finished = [&](const Read& read) {
      return read.result || (is_follow && read.event_count == event_count);
    };
    EXPECT_TRUE(simulator_.run_until([&] { return std::ranges::all_of(reads, is_finished); }, 5min));
    for (const Read& read : reads) {
      EXPECT_TRUE(!read.result || *read.result) << read.result->error().message;
      EXPECT_EQ(read.event_count, event_count);
    }
    return simulator_.get_time() - start_time;
  }

  static Duration compute_transfer_time(size_t size_bytes) {
    return Duration(size_bytes * std::nano::den / (GetParam().megabits_per_second * kBytesPerMegabit));
  }

  void expect_merge(size_t story_count, Duration timeout) {
    const Timestamp end = session_.estimate_cluster_time();
    const Timestamp deadline = simulator_.get_time() + timeout;
    for (size_t story = 0; story < story_count; ++story) {
      std::optional<StoryLayout> layout;
      session_.resolve_story({make_path(story)}, 10s, [&](const Result<StoryLayout>& reply) { layout = *reply; });
      ASSERT_TRUE(simulator_.run_until([&] { return layout.has_value(); }, 1min));
      for (Timestamp merged_through; merged_through < end;) {
        ASSERT_LT(simulator_.get_time(), deadline) << make_path(story) << " is not merged";
        bool has_reply = false;
        session_.get_rpc_client().call(layout->mergers.front().address, GetWatermarksRequest{layout->story}, 2s,
                                       [&](const Result<TierWatermarks>& reply) {
                                         if (reply) merged_through = reply->merged_through;
                                         has_reply = true;
                                       });
        ASSERT_TRUE(simulator_.run_until([&] { return has_reply; }, 1min));
        if (merged_through < end) simulator_.run_for(1s);
      }
    }
  }

  // Each request has the default timeout of `storylog status`.
  void expect_healthy(Duration timeout) {
    const Timestamp deadline = simulator_.get_time() + timeout;
    std::optional<std::vector<std::string>> problems;
    do {
      problems.reset();
      simulator_.run_for(1s);
      session_.call_coordinator(GetClusterStatusRequest{}, 10s, [&](const Result<ClusterStatus>& status) {
        problems = status ? status->problems : std::vector{status.error().message};
      });
      ASSERT_TRUE(simulator_.run_until([&] { return problems.has_value(); }));
    } while (!problems.value().empty() && simulator_.get_time() < deadline);
    EXPECT_THAT(problems.value(), IsEmpty());
  }

  uint64_t count_epochs() {
    uint64_t epoch_count = 0;
    for (const KeyValue& entry : simulator_.get_metadata().list_keys(std::string(kPartitionPrefix)).entries)
      epoch_count += deserialize_versioned<PartitionRecord>(entry.value)->last_claimed_epoch.value;
    return epoch_count;
  }

  Simulator simulator_{1};
  Scenario scenario_{.keeper_count = 4,
                     .coordinator_count = 2,
                     .merger_count = 3,
                     .has_archive = true,
                     .node_options = {.data_directory = "/data"}};
  WorkloadState workload_;
  SimulatedCluster cluster_{simulator_, scenario_, workload_};
  ClusterOperator operator_{simulator_, cluster_};
  Session& session_ = start_session("writer");
  std::minstd_rand generator_;
};

using SlowReaderLinkTest = SlowLinkTest;
INSTANTIATE_TEST_SUITE_P(Links, SlowReaderLinkTest, testing::Values(Link{20, 0}, Link{20, 300}), format_link);

TEST_P(SlowReaderLinkTest, ReadersThatShareALinkAreCompleteWithFewRepeatedTransfers) {
  constexpr size_t kReaderCount = 6;
  constexpr size_t kEventCount = 120;
  constexpr size_t kPayloadBytes = 100'000;
  const Duration max_duration = compute_transfer_time(kReaderCount * kEventCount * kPayloadBytes) * 14 / 10;
  limit_link("reader");
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role == NodeRole::kMerger) host.process->pause();
  }
  append_events(1, kEventCount, kPayloadBytes);
  EXPECT_LE(expect_reads(kReaderCount, kEventCount, ReplayOptions{.timeout = 2s}) / 1ms, max_duration / 1ms);
}

TEST_P(SlowReaderLinkTest, ReadersOfMergedEventsAreCompleteWithFewRepeatedTransfers) {
  constexpr size_t kReaderCount = 6;
  constexpr size_t kEventCount = 240;
  constexpr size_t kPayloadBytes = 100'000;
  const Duration max_duration = compute_transfer_time(kReaderCount * kEventCount * kPayloadBytes) * 14 / 10;
  limit_link("reader");
  append_events(1, kEventCount, kPayloadBytes);
  expect_merge(1, 30s);
  EXPECT_LE(expect_reads(kReaderCount, kEventCount, ReplayOptions{.timeout = 2s}) / 1ms, max_duration / 1ms);
}

TEST_P(SlowReaderLinkTest, FollowersReceiveABurstWithFewRepeatedTransfers) {
  constexpr size_t kReaderCount = 4;
  constexpr size_t kEventCount = 120;
  constexpr size_t kPayloadBytes = 100'000;
  limit_link("reader");
  append_events(1, 1, 1);
  StoryWriter writer(session_, make_path(0), {});
  simulator_.schedule_task(5s, [&] {
    std::string payload(kPayloadBytes, 0);
    for (size_t count = 0; count < kEventCount; ++count) {
      std::ranges::generate(payload, std::ref(generator_));
      writer.append_event({.payload = payload}, [](const AppendResult& result) { EXPECT_TRUE(result); });
    }
  });
  EXPECT_LE(expect_reads(kReaderCount, 1 + kEventCount, FollowOptions{.timeout = 2s}) / 1ms,
            (5s + compute_transfer_time(kReaderCount * kEventCount * kPayloadBytes) * 16 / 10) / 1ms);
}

using SlowServerLinkTest = SlowLinkTest;
INSTANTIATE_TEST_SUITE_P(Links, SlowServerLinkTest,
                         testing::Values(Link{200, 0}, Link{20, 0}, Link{200, 100}, Link{20, 300}), format_link);

TEST_P(SlowServerLinkTest, LargeEventsCauseAtMostOneHandoverAndAreMerged) {
  limit_server_links();
  simulator_.run_for(15s);
  const uint64_t epoch_count = count_epochs();
  append_events(4, 12, 1'000'000);
  expect_merge(4, 2min);
  // The leader that is the last to finish may hand over to an idle follower, and return.
  EXPECT_LE(count_epochs(), epoch_count + 2);
  expect_reads(1, 12, ReplayOptions());
  expect_healthy(0s);
}

TEST_P(SlowServerLinkTest, ALeaderIsReplacedInTheMiddleOfLargeEvents) {
  limit_server_links();
  simulator_.run_for(15s);
  append_events(4, 1, 1);
  const uint64_t epoch_count = count_epochs();
  simulator_.schedule_task(2s + compute_transfer_time(4'000'000), [this] {
    cluster_.get_host("keeper-0").restart_time = Timestamp::max();
    cluster_.get_host("keeper-0").machine.cut_power();
  });
  append_events(4, 12, 1'000'000);
  expect_merge(4, 2min);
  EXPECT_LE(count_epochs(), epoch_count + 8);
  expect_reads(1, 13, ReplayOptions());
}

TEST_P(SlowServerLinkTest, AClusterStarts) {
  limit_server_links();
  for (Host& host : cluster_.get_hosts()) host.process->kill();
  simulator_.run_for(1s);
  expect_healthy(1min);
  append_events(4, 1, 1000);
  expect_reads(1, 1, ReplayOptions());
}

TEST_P(SlowServerLinkTest, MergersServeReadersFromTheFilesOfTheirPeers) {
  append_events(1, 48, 1'000'000);
  expect_merge(1, 30s);
  limit_server_links();
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role != NodeRole::kMerger) continue;
    for (const Host& other : cluster_.get_hosts()) {
      if (other.role == NodeRole::kMerger && &other != &host)
        simulator_.get_network().cut_link("reader", other.get_name());
    }
    expect_reads(2, 48, ReplayOptions{.tier = Tier::kMerged, .timeout = 3s});
    simulator_.get_network().heal_all();
  }
}

TEST_P(SlowServerLinkTest, ALargeBacklogIsMergedOverTheMergersLinks) {
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role == NodeRole::kMerger) limit_link(host.get_name(), 0.5);
  }
  append_events(1, 120, 1'000'000);
  expect_merge(1, 20s + compute_transfer_time(4 * 120'000'000));
}

TEST_P(SlowServerLinkTest, WipedDisksAreRestored) {
  append_events(4, 12, 1'000'000);
  limit_server_links();
  operator_.restart_with_disk(cluster_.get_host("keeper-0"), DiskChange::kWipe);
  expect_merge(4, 2min);
  expect_healthy(2min);
  operator_.restart_with_disk(cluster_.get_host("merger-0"), DiskChange::kWipe);
  expect_healthy(3min);
  expect_reads(1, 12, ReplayOptions());
}

using SlowMergerLinkTest = SlowLinkTest;
INSTANTIATE_TEST_SUITE_P(Links, SlowMergerLinkTest, testing::Values(Link{20, 300}), format_link);

// Each of the three mergers receives a third of the events from the keepers, and another third as second copies.
TEST_P(SlowMergerLinkTest, ABacklogIsMergedWithFewRepeatedTransfers) {
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role == NodeRole::kMerger) limit_link(host.get_name(), 0.5);
  }
  append_events(1, 120, 1'000'000);
  expect_merge(1, 3 * compute_transfer_time(2 * 40'000'000));
}

using VerySlowMergerLinkTest = SlowLinkTest;
INSTANTIATE_TEST_SUITE_P(Links, VerySlowMergerLinkTest, testing::Values(Link{5, 0}), format_link);

TEST_P(VerySlowMergerLinkTest, ABacklogOfMinutesIsMerged) {
  constexpr uint64_t kEventCount = 120;
  for (const Host& host : cluster_.get_hosts()) {
    if (host.role == NodeRole::kMerger) limit_link(host.get_name(), 0.5);
  }
  append_events(1, kEventCount, 1'000'000);
  StoryId story;
  session_.resolve_story({make_path(0)}, 10s, [&](const Result<StoryLayout>& layout) { story = layout->story.id; });
  const auto count_merged_events = [&] {
    const KeyListing listing = simulator_.get_metadata().list_keys(make_catalog_key(story));
    return count_retained_events(*decode_catalog_listing(story, listing)->record).event_count;
  };
  const Timestamp deadline = simulator_.get_time() + 4 * compute_transfer_time(2 * 40'000'000);
  do {
    simulator_.run_for(5s);
  } while (count_merged_events() < kEventCount && simulator_.get_time() < deadline);
  EXPECT_EQ(count_merged_events(), kEventCount);
}

}  // namespace
}  // namespace storylog::simulation
