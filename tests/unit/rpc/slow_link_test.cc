// A transfer that makes progress is not silent, and a silent server is noticed although its connection is busy.
#include <gmock/gmock.h>

#include <deque>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/periodic_timer.h"
#include "runtime/retried_call.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

constexpr uint64_t kBytesPerSecond = 2'500'000;

struct TransferRequest {
  static constexpr MethodId kMethod = 1;
  using Reply = EmptyReply;

  uint64_t reply_bytes = 0;
  bool is_ignored = false;

  STORYLOG_FIELDS((1, reply_bytes), (2, is_ignored))
};

SharedBytes make_bytes(size_t size_bytes) { return SharedBytes(std::string(size_bytes, 'x')); }

struct SlowLinkTest : testing::Test, RetriedCall::Handler {
  struct Outcome {
    bool has_succeeded = false;
    Duration duration = Duration::max();
  };

  SlowLinkTest() {
    for (const NodeEndpoint& node : nodes) {
      SimulatedProcess& process = simulator.start_process(node.name);
      RpcServer& server = process.emplace<RpcServer>(process);
      EXPECT_TRUE(server.listen(node.address));
      server.register_handler<TransferRequest>([](TransferRequest request, const Responder<EmptyReply>& responder) {
        if (!request.is_ignored) responder.send_reply({}, make_bytes(request.reply_bytes));
      });
      servers.push_back(&process);
    }
    set_link("client", {.bytes_per_second = kBytesPerSecond});
  }

  void set_link(const std::string& machine, LinkFaults faults) {
    simulator.get_network().set_link_faults(machine, faults);
  }

  Outcome& start_call(TransferRequest request, Duration timeout, size_t request_bytes = 0) {
    Outcome& outcome = outcomes.emplace_back();
    client.call(nodes.front().address, request, make_bytes(request_bytes), timeout,
                [this, &outcome, start_time = simulator.get_time()](const Result<EmptyReply>& reply) {
                  outcome = {reply.has_value(), simulator.get_time() - start_time};
                });
    return outcome;
  }

  Outcome run_retried_call(TransferRequest request, Duration timeout = 1s) {
    retried_request = request;
    attempts.clear();
    has_retried_call_succeeded = false;
    const Timestamp start_time = simulator.get_time();
    call.start_call({.timeout = timeout, .hedge_delay = 100ms, .has_independent_copies = true});
    EXPECT_TRUE(simulator.run_until([this] { return !call.is_active(); }, 1min));
    return {has_retried_call_succeeded, simulator.get_time() - start_time};
  }

  std::vector<NodeEndpoint> list_nodes() override { return nodes; }
  void handle_call_failure(const Error& /*error*/) override {}
  void send_attempt(const NodeEndpoint& node) override {
    attempts.push_back(node.name);
    client.call(node.address, retried_request, 5s, call.get_scope().bind([this, node](const Result<EmptyReply>& reply) {
      has_retried_call_succeeded = reply.has_value();
      reply ? call.report_success(node.name) : call.report_failure(node.name, reply.error());
    }));
  }

  Simulator simulator;
  SimulatedProcess& client_process = simulator.start_process("client");
  RpcClient client{client_process};
  std::vector<NodeEndpoint> nodes{{"a", "a:1"}, {"b", "b:1"}, {"c", "c:1"}};
  std::vector<SimulatedProcess*> servers;
  std::deque<Outcome> outcomes;
  NodeHealth health;
  RetriedCall call{client_process, *this, &health, &client};
  TransferRequest retried_request;
  bool has_retried_call_succeeded = false;
  std::vector<std::string> attempts;
};

TEST_F(SlowLinkTest, TimeoutsExcludeTheTransfersOfTheirConnection) {
  for (const Duration delay : {0ms, 150ms}) {
    set_link("client", {.delay = delay, .bytes_per_second = kBytesPerSecond});
    const Outcome& upload = start_call({}, 400ms, 8 * kMiB);
    const Outcome& download = start_call({.reply_bytes = 8 * kMiB}, 400ms);
    const Outcome& small_call = start_call({}, 400ms);
    simulator.run_for(10s);
    EXPECT_TRUE(upload.has_succeeded && download.has_succeeded && small_call.has_succeeded) << delay / 1ms;
    EXPECT_GT(upload.duration, 3s);
    EXPECT_GT(small_call.duration, 6s);
  }
}

TEST_F(SlowLinkTest, ACallWaitsBehindManySmallReplies) {
  for (int count = 0; count < 3000; ++count) start_call({.reply_bytes = 2000}, 200ms);
  simulator.run_for(5s);
  EXPECT_TRUE(std::ranges::all_of(outcomes, &Outcome::has_succeeded));
  EXPECT_GT(outcomes.back().duration, 2s);
}

TEST_F(SlowLinkTest, ATimeoutExcludesTheRoundTrip) {
  set_link("client", {.delay = 150ms});
  start_call({}, 1s);
  simulator.run_for(1s);
  const Outcome& answered = start_call({}, 100ms);
  const Outcome& ignored = start_call({.is_ignored = true}, 100ms);
  simulator.run_for(1s);
  EXPECT_TRUE(answered.has_succeeded);
  EXPECT_THAT(ignored.duration, AllOf(Ge(400ms), Le(750ms)));
}

TEST_F(SlowLinkTest, AnIgnoredRequestTimesOutWhileLaterRepliesKeepArriving) {
  const Outcome& ignored = start_call({.is_ignored = true}, 1s);
  const PeriodicTimer timer(client_process, 100ms, [this] { start_call({.reply_bytes = 240'000}, 1s, 240'000); });
  simulator.run_for(5s);
  EXPECT_FALSE(ignored.has_succeeded);
  EXPECT_THAT(ignored.duration, AllOf(Ge(1s), Le(1400ms)));
}

TEST_F(SlowLinkTest, AStalledTransferTimesOutAfterItsLastProgress) {
  const Outcome& download = start_call({.reply_bytes = 16 * kMiB}, 1500ms);
  const Outcome& upload = start_call({}, 1500ms, 16 * kMiB);
  simulator.run_for(3s);
  simulator.get_network().isolate_machine("a");
  simulator.run_for(3s);
  for (const Outcome& outcome : {download, upload}) {
    EXPECT_FALSE(outcome.has_succeeded);
    EXPECT_THAT(outcome.duration, AllOf(Ge(4490ms), Le(4600ms)));
  }
}

TEST_F(SlowLinkTest, AShortTimeoutOutlastsAGapInASlowUpload) {
  start_call({}, 1min, 8 * kMiB);
  simulator.run_for(1s);
  simulator.get_network().stall_connections("a", 700ms);
  const Outcome& outcome = start_call({}, 200ms);
  simulator.run_for(5s);
  EXPECT_TRUE(outcome.has_succeeded);
}

TEST_F(SlowLinkTest, APausedServerIsNoticedWithinTheTimeout) {
  start_call({}, 1s);
  simulator.run_for(1s);
  servers.front()->pause();
  const Outcome& outcome = start_call({}, 200ms, 100);
  simulator.run_for(1s);
  EXPECT_EQ(outcome.duration / 1ms, 200);
}

TEST_F(SlowLinkTest, ARetriedCallOutlastsItsTimeoutAndRarelyHedgesOnTheClientsSlowLink) {
  size_t attempt_count = 0;
  for (int count = 0; count < 16; ++count) {
    EXPECT_TRUE(run_retried_call({.reply_bytes = 4 * kMiB}).has_succeeded);
    attempt_count += attempts.size();
  }
  EXPECT_EQ(attempt_count, 18);
}

TEST_F(SlowLinkTest, ARetriedCallLeavesAServerWithASlowLink) {
  set_link("client", {});
  set_link("a", {.bytes_per_second = 100'000});
  for (int count = 0; count < 4; ++count) {
    call.forget_preferred_node();
    EXPECT_LE(run_retried_call({.reply_bytes = kMiB}).duration, 110ms);
    EXPECT_THAT(attempts, ElementsAre("a", "b"));
    simulator.run_for(15s);
  }
}

TEST_F(SlowLinkTest, ARetriedCallMovesOnIfItsServerFailsLateInALongTransfer) {
  ASSERT_TRUE(health.try_hedge_transfer());
  simulator.schedule_task(3s, [this] { simulator.get_network().reset_connections("a"); });
  EXPECT_TRUE(run_retried_call({.reply_bytes = 10 * kMiB}).has_succeeded);
  EXPECT_THAT(attempts, ElementsAre("a", "b"));
}

TEST_F(SlowLinkTest, ARetriedCallTimesOutOnAConnectionThatIsBusyWithOtherReplies) {
  const PeriodicTimer timer(client_process, 100ms, [this] { start_call({.reply_bytes = 240'000}, 1s); });
  const Outcome outcome = run_retried_call({.is_ignored = true});
  EXPECT_FALSE(outcome.has_succeeded);
  EXPECT_THAT(outcome.duration, AllOf(Ge(1s), Le(1400ms)));
  EXPECT_THAT(attempts, ElementsAre("a", "b", "c"));
}

TEST_F(SlowLinkTest, ARetriedCallIsHedgedEarlyOnlyToANearerServer) {
  set_link("client", {.delay = 150ms});
  for (const NodeEndpoint& node : nodes) client.open_connection(node.address);
  simulator.run_for(1s);
  EXPECT_TRUE(run_retried_call({}).has_succeeded);
  EXPECT_THAT(attempts, ElementsAre("a"));

  set_link("client", {});
  set_link("a", {.delay = 150ms});
  simulator.run_for(1s);
  EXPECT_LE(run_retried_call({}).duration, 110ms);
}

}  // namespace
}  // namespace storylog
