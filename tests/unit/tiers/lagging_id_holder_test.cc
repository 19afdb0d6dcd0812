// Holders that index a story's ids more slowly than the story is published.
#include <gtest/gtest.h>

#include "core/coverage.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

class LaggingIdHolderTest : public TierCluster {
 protected:
  void SetUp() override {
    options_.merge_after = 1s;
    scenario_.has_archive = false;
    start_cluster();
  }

  void set_indexing_stalled(bool is_stalled) {
    for (Host* merger : list_mergers()) {
      merger->machine.get_disk().get_faults().hung_pool_name =
          is_stalled ? std::optional<std::string>("id-write") : std::nullopt;
    }
  }

  void append_id(size_t index) {
    ++pending_count_;
    writer_->append_event({.operation_id = fmt::format("id-{}", index)},
                          [this, start_time = simulator_.get_time()](const AppendResult& result) {
                            --pending_count_;
                            max_latency_ = std::max(max_latency_, simulator_.get_time() - start_time);
                            ASSERT_TRUE(result) << result.error().message;
                            const auto [entry, is_new] = timestamps_.emplace(result->operation_id, result->timestamp);
                            EXPECT_EQ(result->duplicate, !is_new);
                            EXPECT_EQ(result->timestamp, entry->second);
                          });
  }

  // Every 100 ms, appends a new id and retries a random one.
  void append_and_retry_ids(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      append_id(id_count_++);
      append_id(simulator_.get_random().draw_integer(0, id_count_ - 1));
      simulator_.run_for(100ms);
    }
  }

  std::map<std::string, Timestamp> timestamps_;
  size_t id_count_ = 0;
  size_t pending_count_ = 0;
  Duration max_latency_{};
};

TEST_F(LaggingIdHolderTest, DelaysNoRetry) {
  append_and_retry_ids(5s);
  max_latency_ = {};
  set_indexing_stalled(true);
  append_and_retry_ids(15s);
  set_indexing_stalled(false);
  append_and_retry_ids(10s);
  ASSERT_TRUE(simulator_.run_until([&] { return pending_count_ == 0; }, 1min));
  EXPECT_LT(max_latency_ / 1ms, 100);
}

TEST_F(LaggingIdHolderTest, DelaysTheTrimOnlyForALimitedTime) {
  set_indexing_stalled(true);
  append_id(0);
  append_events();
  simulator_.run_for(15s);
  EXPECT_EQ(get_replay_error(Tier::kKeeper), std::nullopt);
  simulator_.run_for(15s);
  EXPECT_EQ(get_replay_error(Tier::kKeeper), ErrorCode::kNotFound);
  set_indexing_stalled(false);
  append_id(0);
  EXPECT_TRUE(simulator_.run_until([&] { return pending_count_ == 0; }, 1min));
}

TEST_F(LaggingIdHolderTest, OneCompleteHolderSufficesForTheTrim) {
  for (Host* merger : list_mergers()) {
    merger->machine.get_disk().get_faults().hung_pool_name = "id-write";
    expected_records_.clear();
    append_id(id_count_++);
    append_events();
    simulator_.run_for(8s);
    EXPECT_EQ(get_replay_error(Tier::kKeeper), ErrorCode::kNotFound) << merger->get_name();
    set_indexing_stalled(false);
    simulator_.run_for(5s);
  }
}

TEST_F(LaggingIdHolderTest, IndexesLargeSegmentsWithFewIdsInOneStep) {
  set_indexing_stalled(true);
  for (int index = 0; index < 14; ++index) {
    append_events(20, 512 * kKiB, /*is_compressible=*/false);
    simulator_.run_for(2s);  // A notification lists only the last 5 s of extents.
  }
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= end_; }));
  simulator_.run_for(30s);
  for (Host* merger : list_mergers()) merger->process->kill();
  set_indexing_stalled(false);
  const uint64_t initial_count = get_coverage_counts().at("ids.indexed_from_catalog");
  simulator_.run_for(10s);
  append_events();  // Its publication notifies the holders.
  simulator_.run_for(10s);
  const uint64_t step_count = get_coverage_counts().at("ids.indexed_from_catalog") - initial_count;
  EXPECT_GE(step_count, 1);
  EXPECT_LE(step_count, 2);  // One for each holder.
}

}  // namespace
}  // namespace storylog::simulation
