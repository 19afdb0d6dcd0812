#include "metadata/batching_store.h"

#include <gtest/gtest.h>

#include <set>

#include "simulator/simulator.h"

namespace storylog {
namespace {

class BatchingStoreTest : public testing::Test {
 protected:
  // Creates all `keys` concurrently, and returns the outcome of each transaction.
  std::vector<std::optional<Revision>> create_keys(const std::vector<std::string>& keys) {
    std::vector<std::optional<Revision>> revisions(keys.size());
    size_t result_count = 0;
    for (size_t index = 0; index < keys.size(); ++index) {
      store_.commit_transaction({{{keys[index], Revision{}}}, {{keys[index], std::to_string(index)}}},
                                [&, index](const Result<std::optional<Revision>>& revision) {
                                  revisions[index] = *revision;
                                  ++result_count;
                                });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return result_count == keys.size(); }));
    return revisions;
  }

  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.start_process("host");
  BatchingStore store_{process_, process_.get_metadata()};
};

TEST_F(BatchingStoreTest, CommitsConcurrentTransactionsInFullBatches) {
  std::vector<std::string> keys(1 + 2 * Transaction::kMaxOperationCount);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = std::to_string(index);
  const std::vector<std::optional<Revision>> revisions = create_keys(keys);
  EXPECT_EQ(std::set(revisions.begin(), revisions.end()).size(), 3U);
  for (size_t index = 0; index < keys.size(); ++index) {
    EXPECT_EQ(revisions[index], simulator_.get_metadata().get_key(keys[index]).value().revision);
  }
}

TEST_F(BatchingStoreTest, CombinesIndependentTransactionsOfAFastStore) {
  simulator_.get_metadata().get_faults().transaction_delay = 2ms;
  std::set<Revision> revisions;
  for (int index = 0; index < 400; ++index) {
    store_.commit_transaction({{}, {{std::to_string(index), ""}}},
                              [&](const Result<std::optional<Revision>>& revision) { revisions.insert(**revision); });
    simulator_.run_for(1ms);
  }
  EXPECT_LE(revisions.size(), 41U);
}

TEST_F(BatchingStoreTest, DoesNotDelayASingleCaller) {
  simulator_.get_metadata().get_faults().transaction_delay = 2ms;
  int commit_count = 0;
  std::function<void()> commit_next = [&] {
    store_.commit_transaction({{}, {{"key", ""}}}, [&](const Result<std::optional<Revision>>& /*revision*/) {
      if (++commit_count < 100) commit_next();
    });
  };
  commit_next();
  EXPECT_TRUE(simulator_.run_until([&] { return commit_count == 100; }, 800ms));
}

TEST_F(BatchingStoreTest, FailedConditionAffectsOnlyItsOwnTransaction) {
  simulator_.get_metadata().put_key("existing", "old");
  const std::vector<std::optional<Revision>> revisions = create_keys({"first", "a", "existing", "b"});
  EXPECT_TRUE(revisions[0] && revisions[1] && !revisions[2] && revisions[3]);
  EXPECT_EQ(simulator_.get_metadata().get_key("existing").value().value, "old");
}

TEST_F(BatchingStoreTest, BatchWithFailedConditionsCostsOneReadAndOneFurtherTransaction) {
  std::vector<std::string> keys(100);
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = "keys/" + std::to_string(index);
    if (index % 3 == 0) simulator_.get_metadata().put_key(keys[index], "old");
  }
  const std::vector<std::optional<Revision>> revisions = create_keys(keys);
  for (size_t index = 0; index < keys.size(); ++index) EXPECT_EQ(revisions[index].has_value(), index % 3 != 0);
  const MetadataTraffic& traffic = simulator_.get_metadata().get_traffic().at("keys");
  EXPECT_EQ(traffic.transaction_count, 2U);
  EXPECT_EQ(traffic.read_count, 1U);
}

TEST_F(BatchingStoreTest, QueuedRequestsFailWithinOneTimeoutOfAStalledStore) {
  constexpr size_t kKeyCount = 5000;
  simulator_.get_metadata().get_faults().is_stalled = true;
  size_t error_count = 0;
  const auto count_error = [&](const auto& result) { error_count += result ? 0 : 1; };
  for (size_t index = 0; index < kKeyCount; ++index) {
    store_.commit_transaction({.writes = {{std::to_string(index), "value"}}}, count_error);
    store_.get_key(std::to_string(index), count_error);
  }
  simulator_.run_for(simulator_.get_metadata().get_faults().request_timeout + 100ms);
  EXPECT_EQ(error_count, 2 * kKeyCount);
}

TEST_F(BatchingStoreTest, ConcurrentReadsOfSeveralKeysShareRequests) {
  constexpr size_t kReadCount = Transaction::kMaxOperationCount;
  size_t result_count = 0;
  for (size_t index = 0; index < kReadCount; ++index) {
    const std::string key = fmt::format("test/{}", index);
    simulator_.get_metadata().put_key(key, key);
    store_.get_keys({"test/absent", key}, [&, key](const Result<KeyLookups>& entries) {
      ++result_count;
      ASSERT_EQ(entries->size(), 2U);
      EXPECT_FALSE(entries->front());
      EXPECT_EQ(entries->back().value().value, key);
    });
  }
  EXPECT_TRUE(simulator_.run_until([&] { return result_count == kReadCount; }));
  EXPECT_EQ(simulator_.get_metadata().get_traffic().at("test").read_count, 3U);
}

TEST_F(BatchingStoreTest, OneOfTwoTransactionsOnAKeyWins) {
  const std::vector<std::optional<Revision>> revisions = create_keys({"first", "shared", "shared"});
  ASSERT_NE(revisions[1].has_value(), revisions[2].has_value());
  EXPECT_EQ(simulator_.get_metadata().get_key("shared").value().value, revisions[1] ? "1" : "2");
}

}  // namespace
}  // namespace storylog
