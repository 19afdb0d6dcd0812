#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <csignal>

#include "metadata/etcd/gateway_client.h"
#include "metadata/etcd/request_guard.h"
#include "unit/etcd/etcd_fixture.h"

namespace storylog {
namespace {

using testing::HasSubstr;

TEST_F(EtcdTest, TransactionAppliesOnlyIfItsConditionsHold) {
  start_members(1);
  const std::string binary_value("\0\xff\n", 3);
  const Revision revision = write_keys({{"key", binary_value}, {"empty", ""}});
  EXPECT_FALSE(commit_transaction({{{"key", {}}}, {{"key", "wrong"}}}));
  EXPECT_FALSE(commit_transaction({{{"key", revision}, {"absent", revision}}, {{"key", "wrong"}}}));
  EXPECT_EQ(get_key("key").value().value, binary_value);
  EXPECT_EQ(get_key("empty").value().value, "");
  commit_transaction({{{"key", revision}}, {{"key", std::nullopt}}});
  EXPECT_FALSE(get_key("key"));
}

TEST_F(EtcdTest, AcceptsTheLargestTransactionAndRefusesTooManyOperations) {
  start_members(1);
  write_keys({{"large", std::string(Transaction::kMaxSizeBytes, 'v')}});
  EXPECT_EQ(get_key("large").value().value.size(), Transaction::kMaxSizeBytes);
  Transaction transaction;
  transaction.conditions.resize(Transaction::kMaxOperationCount * 2, {"key", {}});
  const auto result = wait_for_result<std::optional<Revision>>(
      [&](auto callback) { store->commit_transaction(transaction, callback); });
  EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
}

TEST_F(EtcdTest, ReadsTheLargestBatchOfKeysWithAndWithoutAGuard) {
  start_members(1);
  const Revision revision = write_keys({{"cluster", "id"}, {"key", "value"}});
  std::vector<std::string> keys(Transaction::kMaxOperationCount, "absent");
  keys[7] = "key";
  for (const bool is_guarded : {false, true}) {
    if (is_guarded) store->set_guard({"cluster", "id", "marker", "rollback"});
    const auto entries = wait_for_result<KeyLookups>([&](auto callback) { store->get_keys(keys, callback); });
    ASSERT_EQ(entries->size(), keys.size());
    for (size_t index = 0; index < keys.size(); ++index) EXPECT_EQ((*entries)[index].has_value(), index == 7);
    EXPECT_EQ((*entries)[7].value().value, "value");
    EXPECT_EQ((*entries)[7].value().revision, revision);
  }
}

TEST_F(EtcdTest, ListsSeveralPagesWithinThePrefixAndTheCluster) {
  start_members(1);
  std::vector<std::string> expected_keys;
  while (expected_keys.size() < 2100) {
    std::vector<Transaction::Write> writes(100, {"", "value"});
    for (auto& write : writes) write.key = expected_keys.emplace_back(fmt::format("a/{:04}", expected_keys.size()));
    write_keys(writes);
  }
  const Revision revision = write_keys({{"a", "before"}, {"a0", "after"}});
  const KeyListing listing = list_keys("a/");
  EXPECT_EQ(listing.revision, revision);
  EXPECT_TRUE(std::ranges::equal(listing.entries, expected_keys, {}, &KeyValue::key));
  open_store(endpoints, "/tes");
  EXPECT_TRUE(list_keys("").entries.empty());
}

// An attempt may fail while the watch lags, or be too short to lose its first revision.
TEST_F(EtcdTest, ListingOutlivesTheCompactionOfItsFirstRevision) {
  constexpr size_t kKeyCount = 60'000;
  constexpr uint64_t kRetainedRevisionCount = 20;
  start_members(1);
  for (size_t index = 0; index < kKeyCount;) {
    std::vector<Transaction::Write> writes(100, {"", "value"});
    for (auto& write : writes) write.key = fmt::format("a/{:05}", index++);
    write_keys(writes);
  }
  const std::unique_ptr<Network> network = (*create_tls_decorator(tls_files))(runtime.get_network());
  etcd::GatewayClient client(runtime, *network, {endpoints});
  uint64_t write_count = 0;
  // Each transaction moves one key that precedes all others, and one that follows them.
  const auto write_and_compact = [&] {
    const Revision revision = write_keys({{fmt::format("a/!{}", write_count), std::nullopt},
                                          {fmt::format("a/~{}", write_count), std::nullopt},
                                          {fmt::format("a/!{}", write_count + 1), ""},
                                          {fmt::format("a/~{}", write_count + 1), ""}});
    ++write_count;
    const json::object compaction{{"revision", revision.value - kRetainedRevisionCount}};
    std::ignore = wait_for_result<json::object>([&](auto callback) {
      client.send_request("/v3/kv/compaction", SharedBytes(json::serialize(compaction)), callback);
    });
    return revision;
  };
  // The listing has its own event loop, so it advances by about one page for each write, however slow the disk is.
  LinuxRuntime listing_runtime;
  const auto listing_store =
      *create_etcd_store(listing_runtime, listing_runtime.get_network(), {endpoints, "/test", tls_files});
  const auto stop_timer = listing_runtime.create_timer();
  for (int attempt = 0; attempt < 50; ++attempt) {
    const Revision first_revision = write_and_compact();
    std::optional<Result<KeyListing>> listing;
    listing_store->list_keys("a/", [&](Result<KeyListing> result) { listing = std::move(result); });
    while (!listing) {
      write_and_compact();
      stop_timer->start(1ms, [&] { listing_runtime.stop(); });
      listing_runtime.run();
    }
    if (!*listing || (*listing)->revision.value <= first_revision.value + 2 * kRetainedRevisionCount) continue;
    const std::vector<KeyValue>& entries = (*listing)->entries;
    ASSERT_EQ(entries.size(), kKeyCount + 2);
    EXPECT_TRUE(std::ranges::is_sorted(entries, {}, &KeyValue::key));
    EXPECT_EQ(entries.front().revision, (*listing)->revision);
    EXPECT_EQ(entries.back().revision, (*listing)->revision);
    return;
  }
  FAIL() << "no listing has outlived its first revision";
}

TEST_F(EtcdTest, WatchReportsPastAndLiveChangesAfterItsRevision) {
  start_members(1);
  const Revision first_revision = write_keys({{"a/1", "old"}});
  const Revision second_revision = write_keys({{"a/1", std::nullopt}, {"b/1", "unrelated"}});
  start_watch("a/", first_revision);
  ASSERT_TRUE(run_until(runtime, [&] { return !changes.empty(); }));
  write_keys({{"a/2", std::string(kMiB, 'v')}});
  ASSERT_TRUE(run_until(runtime, [&] { return changes.size() == 2; }));
  EXPECT_THAT(changes[0], testing::FieldsAre("a/1", std::nullopt, second_revision));
  EXPECT_EQ(changes[1].value.value().size(), kMiB);
}

TEST_F(EtcdTest, WatchFailsInsteadOfMissingADeletionAtTheCompactedRevision) {
  start_members(1);
  const Revision revision = write_keys({{"a/1", "value"}});
  const json::object compaction{{"revision", write_keys({{"a/1", std::nullopt}}).value}, {"physical", true}};
  const std::unique_ptr<Network> network = (*create_tls_decorator(tls_files))(runtime.get_network());
  etcd::GatewayClient client(runtime, *network, {endpoints});
  std::ignore = wait_for_result<json::object>([&](auto callback) {
    client.send_request("/v3/kv/compaction", SharedBytes(json::serialize(compaction)), callback);
  });
  start_watch("a/", revision);
  ASSERT_TRUE(run_until(runtime, [&] { return !watch; }));
  EXPECT_THAT(watch_error, HasSubstr("compacted"));
  EXPECT_EQ(watch_error_code, ErrorCode::kExpired);
}

// It cannot tell whether etcd has skipped changes of its prefix.
TEST_F(EtcdTest, IdleWatchEndsOnceItsRevisionIsCompacted) {
  start_members(1);
  start_watch("a/", write_keys({{"a/1", "old"}}));
  write_keys({{"a/1", "new"}});
  ASSERT_TRUE(run_until(runtime, [&] { return !changes.empty(); }));
  const json::object compaction{{"revision", write_keys({{"b/1", ""}}).value}};
  const std::unique_ptr<Network> network = (*create_tls_decorator(tls_files))(runtime.get_network());
  etcd::GatewayClient client(runtime, *network, {endpoints});
  std::ignore = wait_for_result<json::object>([&](auto callback) {
    client.send_request("/v3/kv/compaction", SharedBytes(json::serialize(compaction)), callback);
  });
  ASSERT_TRUE(run_until(runtime, [&] { return !watch; }));
  EXPECT_EQ(watch_error_code, ErrorCode::kExpired);
}

TEST_F(EtcdTest, GuardedReadsTakeNoRevision) {
  start_members(1);
  const Revision revision = write_keys({{"cluster", "id"}, {"key", "value"}});
  store->set_guard({"cluster", "id", "witness", "rolled_back"});
  EXPECT_EQ(get_key("key").value().value, "value");
  EXPECT_TRUE(wait_for_value<KeyLookups>([&](auto callback) { store->get_keys({"key"}, callback); }).at(0));
  EXPECT_EQ(list_keys("key").revision, revision);
}

// The node has read one write that this etcd lacks, but none of its own.
struct OutdatedSnapshotTest : EtcdTest {
  void SetUp() override {
    start_members(1);
    const Revision revision = write_keys({{"cluster", "id"}, {"witnesses/own", ""}, {"witnesses/other", ""}});
    guard.revisions = {.written = revision, .observed = {revision.value + 1}};
  }

  bool is_marked() {
    open_store(endpoints, "/test");
    return get_key("rolled_back").has_value();
  }

  MetadataGuard guard{"cluster", "id", "witnesses/own", "rolled_back", {}, [](const Error&) {}};
};

TEST_F(OutdatedSnapshotTest, ReadIsRefused) {
  store->set_guard(guard);
  EXPECT_ANY_THROW(get_key("key"));
  EXPECT_TRUE(is_marked());
}

TEST_F(OutdatedSnapshotTest, WriteThatTakesTheObservedRevisionIsRefused) {
  store->set_guard(guard);
  EXPECT_ANY_THROW(commit_transaction({}));
  EXPECT_TRUE(is_marked());
}

TEST_F(OutdatedSnapshotTest, WatchedWriteIsMissedAlthoughOtherWritesHaveRaisedTheRevision) {
  write_keys({{"key", "written after the rollback"}});
  const std::unique_ptr<Network> network = (*create_tls_decorator(tls_files, TlsPeer::kEtcd))(runtime.get_network());
  etcd::GatewayClient client(runtime, *network, {.endpoints = endpoints});
  const etcd::MessageCodec codec("/test/");
  etcd::RequestGuard request_guard(client, codec, guard);
  request_guard.observe_changes({{"witnesses/other", "", guard.revisions.observed}});
  EXPECT_ANY_THROW(wait_for_value<json::object>([&](auto callback) { request_guard.send_reads({}, callback); }));
  EXPECT_TRUE(is_marked());
}

// See journal/bugs/etcd-snapshot-goes-unnoticed.md.
TEST_F(OutdatedSnapshotTest, KnownIssueStartingNodeRefusesItAlthoughOtherWritesHaveRaisedTheRevision) {
  write_keys({{"key", "written after the rollback"}});
  store->set_guard(guard);
  EXPECT_NONFATAL_FAILURE(EXPECT_ANY_THROW(get_key("key")), "get_key");
}

TEST_F(EtcdTest, GuardWithAWatchedMarkerAllowsTheLargestTransactions) {
  start_members(1);
  const Revision revision = write_keys({{"cluster", "id"}});
  store->set_guard({"cluster", "id", "witnesses/own", "rolled_back"});
  start_watch("witnesses/", revision);
  commit_transaction({});
  ASSERT_TRUE(run_until(runtime, [&] { return !changes.empty(); }));
  Transaction transaction;
  while (transaction.writes.size() < Transaction::kMaxOperationCount) {
    transaction.writes.push_back({fmt::format("key/{}", transaction.writes.size()), ""});
    if (transaction.writes.size() + 2 > Transaction::kMaxOperationCount) {
      EXPECT_TRUE(commit_transaction(transaction));
    }
  }
}

TEST_F(EtcdTest, PageRequestFailsIfItsReplyIsOlderThanAnObservedRevision) {
  start_members(1);
  const Revision revision = write_keys({{"cluster", "id"}});
  const std::unique_ptr<Network> network = (*create_tls_decorator(tls_files, TlsPeer::kEtcd))(runtime.get_network());
  etcd::GatewayClient client(runtime, *network, {.endpoints = endpoints});
  const etcd::MessageCodec codec("/test/");
  etcd::RequestGuard guard(client, codec, {"cluster", "id", "marker", "rollback"});
  const auto read_page = [&](Callback<json::object> callback) {
    guard.send_page_request(codec.encode_list_request("", "", {}), /*is_expensive=*/false, std::move(callback));
  };
  wait_for_value<json::object>(read_page);
  guard.observe_revision({revision.value + 1});
  const Result<json::object> stale_page = wait_for_result<json::object>(read_page);
  ASSERT_FALSE(stale_page);
  EXPECT_THAT(stale_page.error().message, HasSubstr("answered from revision="));
  write_keys({{"key", "value"}});
  wait_for_value<json::object>(read_page);
}

TEST_F(EtcdTest, SuspendedMemberFailsRequestsAndWatches) {
  start_members(1);
  start_watch("a/", write_keys({{"key", "value"}}));
  supervisor.get_process(definition.nodes[0]).send_signal(SIGSTOP);
  ASSERT_TRUE(run_until(runtime, [&] { return !watch; }));
  EXPECT_THAT(watch_error, HasSubstr("no response"));
  const auto result = wait_for_result<KeyListing>([&](auto callback) { store->list_keys("", callback); });
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  supervisor.get_process(definition.nodes[0]).send_signal(SIGCONT);
  EXPECT_TRUE(get_key("key"));
}

TEST_F(EtcdTest, LimitsHedgedAttemptsOnAnUnresponsiveMember) {
  constexpr size_t kRequestCount = 40;
  std::vector<std::unique_ptr<Connection>> connections;
  const auto listener = runtime.get_network().listen("127.0.0.1:0", [&](std::unique_ptr<Connection> connection) {
    connection->set_handlers({});
    connections.push_back(std::move(connection));
  });
  etcd::GatewayClient client(runtime, runtime.get_network(), {.endpoints = {(*listener)->get_address()}});
  size_t failure_count = 0;
  for (size_t index = 0; index < kRequestCount; ++index) {
    client.send_request("/v3/kv/range", {}, [&](const Result<json::object>& reply) { failure_count += reply ? 0 : 1; });
  }
  ASSERT_TRUE(run_until(runtime, [&] { return failure_count == kRequestCount; }));
  EXPECT_LT(connections.size(), 2 * kRequestCount);
}

TEST_F(EtcdTest, CommitsWhileAnyOneMemberIsSuspended) {
  start_members(3);
  for (const local::LocalNode& member : definition.nodes) {
    supervisor.get_process(member).send_signal(SIGSTOP);
    write_keys({{"a/" + member.name, "value"}});
    supervisor.get_process(member).send_signal(SIGCONT);
  }
  EXPECT_EQ(list_keys("a/").entries.size(), 3);
}

TEST_F(EtcdTest, WatchEndsWhenItsMemberLosesTheQuorum) {
  start_members(2);
  open_store({endpoints[0]}, "/test");
  start_watch("a/", {});
  write_keys({{"a/1", "value"}});
  ASSERT_TRUE(run_until(runtime, [&] { return !changes.empty() || !watch; }));
  supervisor.get_process(definition.nodes[1]).send_signal(SIGKILL);
  ASSERT_TRUE(run_until(runtime, [&] { return !watch; }));
  EXPECT_THAT(watch_error, HasSubstr("ended: etcdserver: no leader"));
}

}  // namespace
}  // namespace storylog
