// Reads that are many, or whose client cannot reach all nodes.
#include <gmock/gmock.h>

#include "client/read/range_reader.h"
#include "schema/admin_messages.h"
#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {
namespace {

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

  Simulator simulator;
  Scenario scenario{.keeper_count = 3, .coordinator_count = 1, .node_options = {.data_directory = "/data"}};
  WorkloadState workload;
  SimulatedCluster cluster{simulator, scenario, workload};
  Session session{simulator.start_process("client"), cluster.get_coordinators()};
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

}  // namespace
}  // namespace storylog::simulation
