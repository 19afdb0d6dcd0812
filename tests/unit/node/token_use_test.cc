// The expiry of tokens on a node, and how their last uses reach etcd.
#include <gtest/gtest.h>

#include "access/token_use_collector.h"
#include "access/token_verifier.h"
#include "metadata/keys.h"
#include "rpc/rpc_server.h"
#include "simulator/simulator.h"
#include "tls/token_secret.h"

namespace storylog {
namespace {

class TokenUse : public testing::Test {
 protected:
  TokenUse() {
    RpcServer& server = node_.emplace<RpcServer>(node_);
    server.register_handler<ListTokenUsesRequest>(
        [this](const ListTokenUsesRequest& request, const Responder<ListTokenUsesReply>& responder) {
          responder.send_reply(verifier_.list_uses(request.since));
        });
    const NodeRecord record{.name = "node", .address = *server.listen("node:7400")};
    metadata_.put_key(make_node_key(record.name), serialize_versioned(record));
  }

  Result<std::shared_ptr<const TokenRights>> verify_new_token(std::optional<Timestamp> expires_at = {}) {
    const std::string token = generate_token();
    const std::string digest = compute_token_digest(token);
    const TokenRecord record{digest,
                             {.id = get_token_id(digest), .grants = {{Right::kAdmin}}, .expires_at = expires_at}};
    metadata_.put_key(make_token_key(record.description.id), serialize_versioned(record));
    Result<std::shared_ptr<const TokenRights>> rights = Error{ErrorCode::kOutcomeUnknown, "no result"};
    verifier_.verify_token(token, [&rights](const auto& result) { rights = result; });
    simulator_.run_for(1s);
    return rights;
  }

  void start_collector(const std::string& name) {
    SimulatedProcess& process = simulator_.start_process(name);
    process.emplace<TokenUseCollector>(process, process.get_metadata(), process.get_cluster_clock());
  }

  std::optional<Timestamp> read_saved_use(const TokenRights& rights) const {
    const std::string value = metadata_.get_key(make_token_key(rights.get_token().id)).value_or(KeyValue{}).value;
    return deserialize_versioned<TokenRecord>(value)->description.last_used_at;
  }

  Simulator simulator_;
  SimulatedMetadata& metadata_ = simulator_.get_metadata();
  SimulatedProcess& node_ = simulator_.start_process("node");
  ClusterClock& clock_ = node_.get_cluster_clock();
  TokenVerifier& verifier_ = node_.emplace<TokenVerifier>(node_, node_.get_metadata());
};

TEST_F(TokenUse, NodeWithoutClusterTimeAcceptsOnlyTokensThatNeverExpire) {
  EXPECT_TRUE(verify_new_token());
  const auto rights = verify_new_token(clock_.get_time() + 1h);
  ASSERT_FALSE(rights);
  EXPECT_EQ(rights.error().code, ErrorCode::kUnavailable);
}

TEST_F(TokenUse, RevocationLeavesTheOtherIdleTokensCached) {
  std::vector<std::string> tokens;
  for (int index = 0; index < 100; ++index) {
    const TokenRecord record{compute_token_digest(tokens.emplace_back(generate_token()))};
    metadata_.put_key(make_token_key(get_token_id(record.digest)), serialize_versioned(record));
    verifier_.verify_token(tokens.back(), [](const auto& /*rights*/) {});
  }
  simulator_.run_for(2s);
  const auto revoke_token = [&](const std::string& token) {
    const TokenRecord record{compute_token_digest(token), {.revoked_at = simulator_.get_time()}};
    metadata_.put_key(make_token_key(get_token_id(record.digest)), serialize_versioned(record));
    return serialize_versioned(record);
  };
  const auto is_accepted = [&](const std::string& token) {
    const std::shared_ptr<const TokenRights> rights = verifier_.find_cached_rights(token);
    return rights && rights->check_validity();
  };
  revoke_token(tokens[0]);  // As if the watch had skipped it.
  metadata_.put_key(std::string(kLastRevocationKey), revoke_token(tokens[1]));
  simulator_.run_for(500ms);
  EXPECT_FALSE(is_accepted(tokens[1]));
  simulator_.run_for(5s);
  metadata_.get_faults().is_stalled = true;
  simulator_.run_for(1min);
  EXPECT_FALSE(is_accepted(tokens[0]));
  EXPECT_EQ(std::ranges::count_if(tokens, is_accepted), 98);
}

TEST_F(TokenUse, TokenExpiresWithoutEtcdOrARequest) {
  verifier_.set_clock(clock_);
  const std::shared_ptr<const TokenRights> rights = *verify_new_token(clock_.get_time() + 1min);
  metadata_.get_faults().is_stalled = true;
  simulator_.run_for(58s);
  EXPECT_TRUE(rights->has_right(Right::kRead, "lab"));
  simulator_.run_for(2100ms);
  EXPECT_FALSE(rights->has_right(Right::kRead, "lab"));
}

TEST_F(TokenUse, RequestAtTheExpiryIsRefusedAndIsNoUse) {
  verifier_.set_clock(clock_);
  const Timestamp expires_at = clock_.get_time() + 1500ms;
  const std::shared_ptr<const TokenRights> rights = *verify_new_token(expires_at);
  simulator_.run_for(expires_at - clock_.get_time() + 1ms);
  verifier_.record_use(*rights);
  EXPECT_FALSE(rights->check_validity());
  EXPECT_TRUE(verifier_.list_uses({}).last_use_times.empty());
}

TEST_F(TokenUse, CoordinatorsSaveTheFirstAndLastUseWithFewWrites) {
  verifier_.set_clock(clock_);
  const std::shared_ptr<const TokenRights> rights = *verify_new_token();
  for (const char* name : {"coordinator-0", "coordinator-1", "coordinator-2"}) start_collector(name);
  const Revision first_revision = metadata_.get_revision();
  verifier_.record_use(*rights);
  const Timestamp first_use_time = clock_.get_time();
  simulator_.run_for(11s);
  EXPECT_EQ(read_saved_use(*rights), first_use_time);

  for (int second = 0; second < 3300; ++second) {
    simulator_.run_for(1s);
    verifier_.record_use(*rights);
  }
  const Timestamp last_use_time = clock_.get_time();
  metadata_.get_faults().is_stalled = true;
  simulator_.run_for(11min);
  metadata_.get_faults().is_stalled = false;
  simulator_.run_for(1min);
  EXPECT_EQ(read_saved_use(*rights), last_use_time);
  EXPECT_EQ(metadata_.get_revision().value - first_revision.value, 7U);
}

}  // namespace
}  // namespace storylog
