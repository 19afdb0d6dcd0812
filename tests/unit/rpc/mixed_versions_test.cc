#include <gmock/gmock.h>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr const char* kAddress = "server:7000";
constexpr ClusterVersion kCurrent = kBaseClusterVersion;
constexpr ClusterVersion kNext = kBaseClusterVersion + 1;

struct ExtendedReply {
  std::optional<int> detail;

  STORYLOG_FIELDS((1, detail, kNext))
};

struct ExtendedRequest {
  static constexpr MethodId kMethod = 1;
  using Reply = ExtendedReply;

  std::optional<int> condition;

  STORYLOG_FIELDS((1, condition, kNext))
};

struct NewRequest {
  static constexpr MethodId kMethod = 2;
  static constexpr ClusterVersion kGate = kNext;
  using Reply = EmptyReply;
};

// The server has the next release, in a cluster that is not finalized.
struct MixedVersionsTest : testing::Test {
  MixedVersionsTest() {
    server_process.set_supported_versions({kCurrent, kNext});
    server_process.set_cluster_version(kCurrent);
    server_process.set_cluster_id(ClusterId{1});
    EXPECT_TRUE(server.listen(kAddress));
    server.register_handler<NewRequest>([this](NewRequest) { ++execution_count; });
    server.register_handler<ExtendedRequest>([this](ExtendedRequest, const Responder<ExtendedReply>& responder) {
      ++execution_count;
      const bool has_detail = ignores_version || responder.get_permitted_version() >= kNext;
      responder.send_reply({has_detail ? std::optional(1) : std::nullopt});
    });
  }

  RpcClient& start_client(ClusterVersion newest_version) {
    SimulatedProcess& process = simulator.start_process(fmt::format("client-{}", ++client_count));
    process.set_supported_versions({kCurrent, newest_version});
    return process.emplace<RpcClient>(process);
  }

  RpcClient& start_node(ClusterVersion cluster_version) {
    SimulatedProcess& process = simulator.start_process(fmt::format("node-{}", ++client_count));
    process.set_supported_versions({kCurrent, kNext});
    process.set_cluster_version(cluster_version);
    process.set_cluster_id(ClusterId{1});
    return process.emplace<RpcClient>(process);
  }

  template <typename Request>
  Result<typename Request::Reply> call_server(RpcClient& client, const Request& request) {
    std::optional<Result<typename Request::Reply>> result;
    client.call(kAddress, request, 1s, [&](Result<typename Request::Reply> reply) { result = std::move(reply); });
    EXPECT_TRUE(simulator.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  Simulator simulator;
  SimulatedProcess& server_process = simulator.start_process("server");
  RpcServer& server = server_process.emplace<RpcServer>(server_process);
  int client_count = 0;
  int execution_count = 0;
  bool ignores_version = false;
};

TEST_F(MixedVersionsTest, RefusesOnlyTheGatedRequestsOfANewClientUntilTheUpgradeIsFinalized) {
  RpcClient& client = start_client(kNext);
  for (const Error& error :
       {call_server(client, NewRequest{}).error(), call_server(client, ExtendedRequest{1}).error()}) {
    EXPECT_EQ(error.code, ErrorCode::kIncompatibleVersion);
    EXPECT_THAT(error.message, HasSubstr("the client is too new"));
  }
  EXPECT_EQ(execution_count, 0);
  EXPECT_EQ(call_server(client, ExtendedRequest{})->detail, std::nullopt);
  server_process.set_cluster_version(kNext);
  EXPECT_TRUE(call_server(client, NewRequest{}));
  EXPECT_EQ(call_server(client, ExtendedRequest{1})->detail, 1);
}

TEST_F(MixedVersionsTest, NodeSendsNoGatedRequestBeforeItHasTheVersion) {
  server_process.set_cluster_version(kNext);
  RpcClient& node = start_node(kCurrent);
  EXPECT_EQ(call_server(node, NewRequest{}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(call_server(node, ExtendedRequest{1}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(execution_count, 0);
}

TEST_F(MixedVersionsTest, NodeThatIsAheadOfTheServerGetsARetryableError) {
  EXPECT_EQ(call_server(start_node(kNext), NewRequest{}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(execution_count, 0);
}

TEST_F(MixedVersionsTest, OldClientGetsNoGatedReply) {
  server_process.set_cluster_version(kNext);
  RpcClient& client = start_client(kCurrent);
  EXPECT_EQ(call_server(client, ExtendedRequest{})->detail, std::nullopt);
  ignores_version = true;
  EXPECT_EQ(call_server(client, ExtendedRequest{}).error().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(MixedVersionsTest, CountsTheConnectionsOfClientsButNotOfNodes) {
  for (const ClusterVersion version : {kCurrent, kNext, kNext})
    EXPECT_TRUE(call_server(start_client(version), ExtendedRequest{}));
  EXPECT_TRUE(call_server(start_node(kCurrent), ExtendedRequest{}));
  EXPECT_THAT(server.count_client_connections(), ElementsAre(Pair(kCurrent, 1), Pair(kNext, 2)));
}

}  // namespace
}  // namespace storylog
