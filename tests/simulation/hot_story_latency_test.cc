// Measures, in simulated time and with default settings, the time-to-final of a split story with caller-chosen ids.
#include <gmock/gmock.h>

#include <cstdlib>
#include <list>

#include "client/read/range_reader.h"
#include "client/write/story_writer.h"
#include "core/bytes.h"
#include "runtime/periodic_timer.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

constexpr const char* kStory = "chronicle/hot";

int env(const char* name, int fallback) { return getenv(name) ? atoi(getenv(name)) : fallback; }

struct Samples {
  std::vector<Duration> values;
  std::string take() {
    if (values.empty()) return "none";
    std::ranges::sort(values);
    auto text = fmt::format("{:6.1f} {:6.1f} {:6.1f}", values[values.size() / 2] / 1.0ms, values[values.size() * 99 / 100] / 1.0ms, values.back() / 1.0ms);
    values.clear();
    return text;
  }
};

struct HotStoryLatencyTest : testing::Test {
  HotStoryLatencyTest() {
    simulator.run_for(10s);
    call_coordinator(CreateStoryRequest{kStory});
    call_coordinator(ReshardStoryRequest{kStory, static_cast<uint32_t>(env("SHARDS", 14))});
    simulator.run_for(2s);
    layout = call_coordinator(ResolveStoryRequest{kStory}).layout;
    auto& faults = simulator.get_network().get_faults();
    faults.latency = {1us * env("NET_MIN", 700), 1us * env("NET_MAX", 2500)};
    faults.delay_probability = env("DELAY_PERMILLE", 30) / 1000.0;
    faults.delay = {1ms, 1ms * env("DELAY_MAX", 10)};
    for (Host& host : cluster.get_hosts()) {
      if (host.role != NodeRole::kKeeper) continue;
      host.process->set_utilization(env("UTIL", 96) / 100.0);
      host.machine.get_disk().get_faults().job_latency = {1us * env("DISK_MIN", 500), 1us * env("DISK_MAX", 3000)};
    }
    for (int index = 0; index < env("READERS", 24); ++index) {
      SimulatedProcess& process = simulator.start_process(fmt::format("reader-{}", index));
      const bool is_filtered = index >= 2;
      FollowOptions options{.start = Now{}};
      if (is_filtered) options.filter.kinds = {"rare"};
      read_batch(readers.emplace_back(process.emplace<Session>(process, cluster.get_coordinators()), std::vector<std::string>{kStory}, options), is_filtered ? filtered : unfiltered);
    }
    for (int index = 0; index < env("WRITERS", 84); ++index) {
      SimulatedProcess& process = simulator.start_process(fmt::format("writer-{}", index));
      StoryWriter& writer = writers.emplace_back(process.emplace<Session>(process, cluster.get_coordinators()), kStory, StoryWriterOptions{.waits_for_tick = true});
      timers.emplace_back(process, 5ms + 7us * index, [this, &writer] {
        const Timestamp now = simulator.get_time();
        ++next_id;
        const std::string id = env("GENERATED", 0) ? "" : std::to_string(next_id);
        writer.append_event({.payload = view_bytes(now), .kind = simulator.get_random().draw_duration({0ms, 100ms}) < 3ms ? "rare" : "step", .operation_id = id.empty() ? std::nullopt : std::optional<std::string_view>(id)},
                            [this, now](const AppendResult& result) {
                              EXPECT_TRUE(result) << result.error().message;
                              acknowledged.values.push_back(simulator.get_time() - now);
                            });
      });
      simulator.run_for(313us);
    }
  }

  void read_batch(RangeReader& reader, Samples& samples) {
    reader.read_batch([&](const Result<EventBatch>& batch) {
      ASSERT_TRUE(batch) << batch.error().message;
      for (const Event& event : batch->events)
        samples.values.push_back(simulator.get_time() - load_value<Timestamp>(event.payload.data()));
      read_batch(reader, samples);
    });
  }

  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    session.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator.run_until([&] { return reply.has_value(); });
    EXPECT_TRUE(reply.value()) << reply->error().message;
    return **reply;
  }

  uint64_t count_requests() {
    uint64_t count = 0;
    for (Host& host : cluster.get_hosts()) if (host.role == NodeRole::kKeeper) count += simulator.get_network().get_request_count(host.get_name());
    return count;
  }
  void report(const char* label, Duration duration) {
    const uint64_t count = count_requests();
    simulator.run_for(duration);
    fmt::print("{:8} ack {} | unfiltered {} | filtered {} | requests/s {}\n", label, acknowledged.take(), unfiltered.take(), filtered.take(), (count_requests() - count) * 1s / duration);
    fflush(stdout);
  }

  Simulator simulator{static_cast<uint64_t>(env("SEED", 1))};
  const Scenario scenario{.keeper_count = static_cast<size_t>(env("KEEPERS", 15)), .coordinator_count = 1, .merger_count = 3, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("operator"), cluster.get_coordinators()};
  StoryLayout layout;
  std::list<RangeReader> readers;
  std::list<StoryWriter> writers;
  std::list<PeriodicTimer> timers;
  Samples acknowledged, unfiltered, filtered;
  size_t next_id = 0;
};

TEST_F(HotStoryLatencyTest, Trace) {
  report("warmup", 2s);
  report("steady", 1s * env("STEADY", 3));
  if (env("PAUSE", 0) == 0) return;
  SimulatedProcess* leader = cluster.get_host(call_coordinator(GetRouteRequest{layout.shards.front().partition}).keepers.front().name).process;
  leader->pause();
  for (int second = 0; second < env("PAUSE", 0); ++second) report("paused", 1s);
  if (env("STALL_MS", 0) > 0) {
    // The remaining follower is starved, and then neither member answers the writers for a while.
    const PartitionRoute route = call_coordinator(GetRouteRequest{layout.shards.front().partition});
    Host& follower = cluster.get_host(route.keepers[1].name);
    follower.machine.get_disk().get_faults().job_latency = {10ms, 60ms};
    report("slow", 3s);
    for (int index = 0; index < env("WRITERS", 84); ++index) {
      for (const size_t member : {0, 1}) simulator.get_network().cut_link(fmt::format("writer-{}", index), route.keepers[member].name);
    }
    simulator.run_for(1ms * env("STALL_MS", 0));
    simulator.get_network().heal_all();
    for (int second = 0; second < 5; ++second) report("stalled", 1s);
  }
  leader->resume();
  for (int second = 0; second < env("AFTER", 8); ++second) report("resumed", 1s);
}

}  // namespace
}  // namespace storylog::simulation
