// A leader whose clock stands still receives an operation id that has expired during a replay.
#include <gmock/gmock.h>

#include "client/read/range_reader.h"
#include "metadata/keys.h"
#include "schema/protocol/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

class LaggingClockTest : public TierCluster {
 protected:
  static constexpr size_t kIdCount = 12;

  // Each id has its own writer, so that all shards of a split story store some.
  void start_appends(size_t first_id, size_t end_id) {
    const std::string_view payload = reader_ ? "second" : "first";  // Only other content frees an id.
    for (size_t id = first_id; id < end_id; ++id) {
      ++pending_count_;
      writers_.emplace_back(*session_, kStoryPath, StoryWriterOptions{})
          .append_event({.payload = payload, .operation_id = std::to_string(id)},
                        [this, id](const AppendResult& result) {
                          --pending_count_;
                          if (!result && result.error().code == ErrorCode::kOutcomeUnknown)
                            return start_appends(id, id + 1);
                          EXPECT_TRUE(result) << result.error().message;
                          if (result && !result->duplicate) ++stored_count_;
                        });
    }
  }

  void wait_for_appends() {
    ASSERT_TRUE(simulator_.run_until([&] { return pending_count_ == 0; }));
  }

  void set_retention(Duration retention) {
    ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
      session_->call_coordinator(SetRetentionRequest{kStoryPath, retention}, 10s, callback);
    }));
  }

  // The followers' timers stop too, so no leader is replaced.
  void set_keeper_clock_rates(double rate) {
    for (Host& host : cluster_->get_hosts()) {
      if (host.role == NodeRole::kKeeper) host.machine.get_clock().set_rate(rate);
    }
  }

  Result<EventBatch> read_batch() {
    return wait_for_result<EventBatch>([&](auto callback) { reader_.value().read_batch(callback); });
  }

  // Reads the first event of each id, in a replay whose range stays open for `open_duration`.
  void start_replay(Duration open_duration) {
    reader_.emplace(*session_, std::vector<std::string>{kStoryPath},
                    ReplayOptions{.end = Now{open_duration}, .wait = 30s});
    for (size_t read_count = 0; read_count < kIdCount;) read_count += read_batch()->events.size();
  }

  // Returns the number of further events that the replay returns.
  size_t count_repeated_ids() {
    for (size_t event_count = 0;;) {
      const Result<EventBatch> batch = read_batch();
      if (!batch) {
        EXPECT_EQ(batch.error().code, ErrorCode::kExpired);
        return event_count;
      }
      event_count += batch->events.size();
      if (batch->verdict) return event_count;
    }
  }

  std::deque<StoryWriter> writers_;
  std::optional<RangeReader> reader_;
  size_t pending_count_ = 0;
  size_t stored_count_ = 0;
};

TEST_F(LaggingClockTest, ReplayHasNoIdTwiceAfterAShorterRetention) {
  start_cluster();
  start_appends(0, kIdCount);
  simulator_.run_for(3s);
  start_replay(100ms);
  set_keeper_clock_rates(0.05);
  simulator_.run_for(500ms);
  set_retention(2s);
  start_appends(0, kIdCount);
  simulator_.run_for(1s);
  set_keeper_clock_rates(1);
  wait_for_appends();
  EXPECT_EQ(stored_count_, 2 * kIdCount);
  EXPECT_EQ(count_repeated_ids(), 0);
}

TEST_F(LaggingClockTest, ReplayHasNoIdTwiceIfTheRetentionWasOnceShorter) {
  start_cluster({.retention = 2s});
  set_retention(5s);
  // The running time advances once a second. It then does so 100 ms after the events' retention has passed.
  const auto get_revision = [&] { return simulator_.get_metadata().get_key(kAppliedRunningTimeKey).value().revision; };
  ASSERT_TRUE(simulator_.run_until([&, revision = get_revision()] { return get_revision() != revision; }));
  simulator_.run_for(900ms);
  start_appends(0, kIdCount);
  simulator_.run_for(4400ms);
  start_replay(100ms);
  set_keeper_clock_rates(0.05);
  simulator_.run_for(800ms);
  start_appends(0, kIdCount);
  simulator_.run_for(1s);
  set_keeper_clock_rates(1);
  wait_for_appends();
  EXPECT_EQ(stored_count_, 2 * kIdCount);
  EXPECT_EQ(count_repeated_ids(), 0);
}

TEST_F(LaggingClockTest, ReplayOfASplitStoryHasNoIdTwice) {
  scenario_.keeper_count = 6;
  start_cluster();
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->call_coordinator(ReshardStoryRequest{kStoryPath, 4}, 30s, callback);
  }));
  simulator_.run_for(2s);
  start_appends(0, kIdCount);
  simulator_.run_for(3s);
  start_replay(100ms);
  set_keeper_clock_rates(0.05);
  simulator_.run_for(500ms);
  set_retention(2s);
  start_appends(0, 2);
  simulator_.run_for(300ms);
  start_appends(2, kIdCount);
  simulator_.run_for(700ms);
  set_keeper_clock_rates(1);
  wait_for_appends();
  EXPECT_EQ(stored_count_, 2 * kIdCount);
  EXPECT_EQ(count_repeated_ids(), 0);
}

TEST_F(LaggingClockTest, ReplayOfABrieflyOpenRangeHasNoIdTwice) {
  start_cluster();
  start_appends(0, kIdCount);
  simulator_.run_for(3s);
  start_replay(200ms);
  set_retention(2s);
  start_appends(0, kIdCount);
  wait_for_appends();
  EXPECT_EQ(stored_count_, 2 * kIdCount);
  EXPECT_EQ(count_repeated_ids(), 0);
}

TEST_F(LaggingClockTest, ReplayHasNoIdTwiceIfTheRetentionIsShortenedJustBeforeItsRangeCloses) {
  start_cluster();
  start_appends(0, kIdCount);
  simulator_.run_for(3s);
  start_replay(8ms);
  set_keeper_clock_rates(0.1);
  set_retention(2s);
  start_appends(0, kIdCount);
  simulator_.run_for(100ms);
  set_keeper_clock_rates(1);
  wait_for_appends();
  EXPECT_EQ(stored_count_, 2 * kIdCount);
  EXPECT_EQ(count_repeated_ids(), 0);
}

}  // namespace
}  // namespace storylog::simulation
