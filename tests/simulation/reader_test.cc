// Reads that are many, or whose client cannot reach all nodes.
#include <gmock/gmock.h>

#include "client/read/range_reader.h"
#include "schema/protocol/admin_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kStory = "chronicle/story";

// Reads until the verdict or an error.
struct CollectedRead {
  CollectedRead(Session& session, const std::string& source, auto options) : reader(session, {source}, options) {
    read_batch();
  }

  void read_batch() {
    reader.read_batch([this](const Result<EventBatch>& batch) {
      if (!batch) return void(result = batch.error());
      for (const Event& event : batch->events) payloads.emplace_back(event.payload);
      if (batch->verdict) return void(result = *batch->verdict);
      read_batch();
    });
  }

  RangeReader reader;
  std::vector<std::string> payloads;
  std::optional<Result<Verdict>> result;
};

struct ReaderTest : testing::Test {
  template <typename Request>
  typename Request::Reply call_coordinator(const Request& request) {
    std::optional<Result<typename Request::Reply>> reply;
    session.call_coordinator(request, 10s, [&](auto result) { reply = std::move(result); });
    simulator.run_until([&] { return reply.has_value(); });
    STORYLOG_CHECK(reply.value().has_value(), "{}", reply->error());
    return **reply;
  }

  std::string get_leader_name() {
    return call_coordinator(ResolveStoryRequest{kStory}).layout.routes.at(0).keepers.at(0).name;
  }

  void append_event(const std::string& path, const std::string& payload) {
    std::optional<AppendResult> result;
    StoryWriter story_writer(session, path, {});
    story_writer.append_event({.payload = payload}, [&](AppendResult appended) { result = std::move(appended); });
    simulator.run_until([&] { return result.has_value(); });
    ASSERT_TRUE(result.value());
  }

  // Returns the payloads of a complete replay by `reader_session`.
  Result<std::vector<std::string>> replay_payloads(const std::string& source, const ReplayOptions& options = {}) {
    CollectedRead read(reader_session, source, options);
    simulator.run_until([&] { return read.result.has_value(); });
    if (!read.result.value()) return read.result->error();
    EXPECT_TRUE((*read.result)->complete);
    return std::move(read.payloads);
  }

  void cut_reader_links(NodeRole role) {
    for (const Host& host : cluster.get_hosts()) {
      if (host.role == role) simulator.get_network().cut_link("reader", host.get_name());
    }
  }

  Simulator simulator;
  Scenario scenario{.keeper_count = 3, .coordinator_count = 1, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("client"), cluster.get_coordinators()};
  Session reader_session{simulator.start_process("reader"), cluster.get_coordinators()};
  StoryWriter writer{session, kStory, {}};
};

TEST_F(ReaderTest, ManyFilteredFollowsGetEachEventOnceThroughAPauseAndASplit) {
  call_coordinator(ResolveStoryRequest{.path = kStory, .creates_if_missing = true});
  std::list<Session> sessions;
  std::list<CollectedRead> reads;
  for (int index = 0; index < 24; ++index) {
    sessions.emplace_back(simulator.start_process(fmt::format("reader-{}", index)), cluster.get_coordinators());
    reads.emplace_back(sessions.back(), kStory, FollowOptions{.filter = {.kinds = {"crash"}}});
  }
  std::vector<std::string> expected_payloads;
  const auto append_for_one_second = [&] {
    for (int index = 0; index < 1000; ++index) {
      const std::string payload = fmt::format("{:x<500}", simulator.get_random().draw_integer(0, UINT32_MAX));
      if (index % 17 == 0) expected_payloads.push_back(payload);
      writer.append_event({.payload = payload, .kind = index % 17 == 0 ? "crash" : "probe"},
                          [](const AppendResult& result) { EXPECT_TRUE(result); });
      if (index % 10 == 9) simulator.run_for(10ms);
    }
  };
  append_for_one_second();
  SimulatedProcess& leader = *cluster.get_host(get_leader_name()).process;
  leader.pause();
  append_for_one_second();
  leader.resume();
  session.call_coordinator(ReshardStoryRequest{kStory, 3}, 10s, [](const auto& reply) { EXPECT_TRUE(reply); });
  append_for_one_second();
  simulator.run_for(1s);
  for (const CollectedRead& read : reads) EXPECT_TRUE(read.payloads == expected_payloads);
}

TEST_F(ReaderTest, FollowKeepsTheOrderOfLargeAndSmallPages) {
  call_coordinator(ResolveStoryRequest{.path = kStory, .creates_if_missing = true});
  CollectedRead read(reader_session, kStory, FollowOptions{});
  std::vector<std::string> expected_payloads;
  for (int round = 0; round < 10; ++round) {
    simulator.run_for(round % 2 == 0 ? 50ms : 1ms);
    for (int index = 0; index < (round % 2 == 0 ? 150 : 1); ++index) {
      expected_payloads.push_back(fmt::format("{:x<10000}", expected_payloads.size()));
      writer.append_event({.payload = expected_payloads.back()},
                          [](const AppendResult& result) { EXPECT_TRUE(result); });
    }
  }
  simulator.run_for(1s);
  EXPECT_TRUE(read.payloads == expected_payloads);
}

TEST_F(ReaderTest, ReplayUpToNowNeedsNoLinkToTheLeader) {
  append_event(kStory, "first");
  simulator.get_network().cut_link("reader", get_leader_name());
  Timestamp start_time = simulator.get_time();
  EXPECT_THAT(*replay_payloads(kStory), ElementsAre("first"));
  EXPECT_LT(simulator.get_time() - start_time, 600ms);

  append_event(kStory, "second");
  start_time = simulator.get_time();
  EXPECT_THAT(*replay_payloads(kStory), ElementsAre("first", "second"));
  EXPECT_LT(simulator.get_time() - start_time, 50ms);

  cut_reader_links(NodeRole::kKeeper);
  EXPECT_THAT(replay_payloads(kStory).error().message,
              testing::ContainsRegex("(no reply from|cannot connect to) keeper-"));
}

TEST_F(ReaderTest, RecentRangeOfAKnownChronicleNeedsOnlyTheKeepers) {
  append_event("chronicle/a", "old");
  append_event("chronicle/b", "old");
  simulator.run_for(60s);
  EXPECT_THAT(*replay_payloads("chronicle"), ElementsAre("old", "old"));
  for (const NodeRole role : {NodeRole::kMerger, NodeRole::kCoordinator}) {
    cut_reader_links(role);
    simulator.run_for(1s);
    const Timestamp start = simulator.get_time() - 100ms;
    append_event("chronicle/b", "first");
    append_event("chronicle/a", "second");
    EXPECT_THAT(*replay_payloads("chronicle", {.start = start}), ElementsAre("first", "second"));
    EXPECT_LT(simulator.get_time() - start, 800ms);
  }
  simulator.run_for(200ms);
  append_event("chronicle/a", "third");
  EXPECT_THAT(*replay_payloads("chronicle", {.start = Now{-100ms}}), ElementsAre("third"));

  append_event("chronicle/new", "unknown");
  EXPECT_THAT(replay_payloads("chronicle", {.start = Now{-100ms}}).error().message, HasSubstr("coordinator"));
}

TEST_F(ReaderTest, FirstReadOfARecentRangeOfAChronicleNeedsNoMerger) {
  append_event("chronicle/a", "old");
  simulator.run_for(60s);
  cut_reader_links(NodeRole::kMerger);
  const Timestamp start = simulator.get_time() - 100ms;
  for (const Host& host : cluster.get_hosts()) {
    if (host.role == NodeRole::kMerger) host.process->pause();
  }
  append_event("chronicle/a", "new");
  EXPECT_THAT(*replay_payloads("chronicle", {.start = start}), ElementsAre("new"));
  EXPECT_LT(simulator.get_time() - start, 3s);
}

}  // namespace
}  // namespace storylog::simulation
