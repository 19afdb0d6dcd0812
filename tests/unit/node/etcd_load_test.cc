// The periodic requests that each node sends to etcd, whose sum limits the size of a cluster.
#include <gtest/gtest.h>

#include <deque>

#include "access/token_verifier.h"
#include "metadata/etcd/etcd_store.h"
#include "metadata/keys.h"
#include "node/rollback_detector.h"
#include "simulator/simulator.h"
#include "tls/token_secret.h"

namespace storylog {
namespace {

// Answers each request like a successful guarded transaction.
struct FakeMember {
  FakeMember(Simulator& simulator, const std::string& name, int64_t revisions_per_second)
      : process(simulator.start_process(name)) {
    const auto on_accepted = [=, this, &simulator, start = simulator.get_time()](std::unique_ptr<Connection> accepted) {
      Connection& connection = *connections.emplace_back(std::move(accepted));
      connection.set_handlers(
          {.on_data =
               [=, this, &simulator, &connection](std::string_view bytes) {
                 if (!bytes.starts_with("POST")) return;
                 ++request_count;
                 const std::string body = fmt::format(
                     R"({{"header":{{"revision":"{}"}},"succeeded":true,"responses":[{{"response_txn":{{"succeeded":true}}}}]}})",
                     (simulator.get_time() - start) * revisions_per_second / 1s + 1);
                 connection.write(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body),
                                  {});
               },
           .on_closed = [](const Error&) {}});
    };
    listener = *process.get_network().listen(name + ":2379", on_accepted);
  }

  SimulatedProcess& process;
  std::unique_ptr<Listener> listener;
  std::vector<std::unique_ptr<Connection>> connections;
  size_t request_count = 0;
};

class EtcdLoad : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 60;

  void start_nodes(NodeRole role, int64_t revisions_per_second) {
    EtcdOptions options{.endpoints = {}};
    for (const char* name : {"member-0", "member-1"}) {
      options.endpoints.push_back(
          members_.emplace_back(simulator_, name, revisions_per_second).listener->get_address());
    }
    for (size_t index = 0; index < kNodeCount; ++index) {
      SimulatedProcess& process = simulator_.start_process(fmt::format("node-{}", index));
      const auto& store =
          process.emplace<std::unique_ptr<GuardedStore>>(*create_etcd_store(process, process.get_network(), options));
      process.emplace<RollbackDetector>(
          process, *store, "/", NodeIdentity{.role = role}, ClusterRecord{}, [](const Error&) {},
          [](const std::string&) { return false; });
      store->commit_transaction({}, [](const auto& /*revision*/) {});  // Stands for the node's registration.
    }
    simulator_.run_for(20s);
  }

  std::vector<size_t> count_requests_per_minute() {
    for (FakeMember& member : members_) member.request_count = 0;
    simulator_.run_for(1min);
    return {members_[0].request_count, members_[1].request_count};
  }

  Simulator simulator_;
  std::deque<FakeMember> members_;
};

TEST_F(EtcdLoad, NodesReturnToAMemberThatWasPaused) {
  start_nodes(NodeRole::kMerger, 1000);
  members_[0].process.pause();
  simulator_.run_for(20s);
  members_[0].process.resume();
  simulator_.run_for(21s);
  const std::vector<size_t> counts = count_requests_per_minute();
  EXPECT_EQ(counts[0] + counts[1], 12 * kNodeCount);
  EXPECT_GT(std::ranges::min(counts), 3 * kNodeCount);
}

TEST_F(EtcdLoad, KeepersRarelyWriteToABusyStore) {
  start_nodes(NodeRole::kKeeper, 100);
  const std::vector<size_t> counts = count_requests_per_minute();
  EXPECT_NEAR(counts[0] + counts[1], kNodeCount, kNodeCount / 2.0);
}

TEST_F(EtcdLoad, CachedTokenCausesNoReadUntilItIsRevoked) {
  SimulatedMetadata& metadata = simulator_.get_metadata();
  const std::string token = generate_token();
  TokenRecord record{.digest = compute_token_digest(token)};
  const std::string key = make_token_key(get_token_id(record.digest));
  metadata.put_key(key, serialize_versioned(record));
  SimulatedProcess& process = simulator_.start_process("node");
  std::shared_ptr<const TokenRights> rights;
  process.emplace<TokenVerifier>(process, process.get_metadata()).verify_token(token, [&](const auto& result) {
    rights = *result;
  });
  simulator_.run_for(1min);
  const std::string revocation_key(kLastRevocationKey);
  EXPECT_EQ(metadata.get_traffic().at(revocation_key).read_count, 1);
  ASSERT_TRUE(rights->check_validity());

  metadata.break_watches();
  record.description.revoked_at = simulator_.get_time();
  metadata.commit_transaction({.writes = {{key, serialize_versioned(record)}, {revocation_key, ""}}});
  EXPECT_TRUE(simulator_.run_until([&] { return !rights->check_validity(); }, 2s));
}

}  // namespace
}  // namespace storylog
