// Reads that overlap the expiry of their events.
#include "client/read/range_reader.h"
#include "schema/merger_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using ExpiringRead = TierCluster;

TEST_F(ExpiringRead, AReplaySkipsARangeThatExpiresWhileTheMergersAreUnreachable) {
  options_.collect_interval = 100ms;
  start_cluster({.retention = 10s});
  append_events();
  wait_until_merged();
  for (Host* merger : list_mergers()) simulator_.get_network().cut_link("client", merger->get_name());
  simulator_.schedule_task(20s, [this] { simulator_.get_network().heal_all(); });
  const Result<std::string> records = replay_story({.skip_expired = true, .timeout = 1min});
  ASSERT_TRUE(records) << records.error().message;
  EXPECT_EQ(*records, "");
}

TEST_F(ExpiringRead, ALookupWithAnOutdatedCatalogRecordDoesNotReportAnExpiredIdAsAbsent) {
  scenario_.merger_count = 6;
  scenario_.has_archive = false;
  start_cluster({.retention = 30s});
  Timestamp timestamp;
  writer_->append_event({.operation_id = "chosen"}, [&](const AppendResult& result) { timestamp = result->timestamp; });
  append_events();
  wait_until_merged();
  simulator_.run_for(15s);
  ReadTierRequest request{.story = layout_.story.id, .position = {timestamp}, .end = end_};
  request.selection = {.mode = SelectionMode::kOperationIds, .operation_ids = {"chosen"}};
  const auto read_page_size = [&](const Host* merger) {
    return wait_for_result<size_t>([&](auto callback) {
      session_->get_rpc_client().call(merger->get_name() + ":7400", request, 10s,
                                      [callback](const Result<ReadTierReply>& reply, const SharedBytes& page) {
                                        callback(reply ? Result<size_t>(page.size()) : reply.error());
                                      });
    });
  };
  for (const Host* merger : list_mergers()) ASSERT_GT(*read_page_size(merger), 0);
  simulator_.run_for(1min + 9 * options_.collect_interval);
  for (const Host* merger : list_mergers()) {
    const Result<size_t> size_bytes = read_page_size(merger);
    ASSERT_FALSE(size_bytes) << merger->get_name();
    EXPECT_EQ(size_bytes.error().code, ErrorCode::kExpired);
  }
}

// A read of exactly one story ignores its retention, like one that was planned before the expiry.
TEST_F(ExpiringRead, ALookupFindsBothEventsOfAnIdThatWasStoredAgainAfterItsExpiry) {
  options_.merge_after = 40s;
  options_.archive_after = options_.collect_interval = 1h;
  start_cluster({.retention = 1s});
  for (int round = 0; round < 2; ++round) {
    writer_->append_event({.payload = std::to_string(round), .operation_id = "chosen"},
                          [this](const AppendResult& result) {
                            ASSERT_FALSE(result->duplicate);
                            end_ = result->timestamp + 1ns;
                          });
    simulator_.run_for(15s);
    session_->invalidate_story(kStoryPath);
    ASSERT_TRUE(
        wait_for_result<StoryLayout>([&](auto callback) { session_->resolve_story({kStoryPath}, 10s, callback); }));
  }
  for (const Tier tier : {Tier::kKeeper, Tier::kMerged}) {
    ReplayOptions options{.start = layout_.story.created_at, .end = end_, .tier = tier};
    options.operation_ids = std::vector<std::string>{"chosen"};
    RangeReader reader(*session_, layout_.story, options);
    size_t event_count = 0;
    for (bool has_verdict = false; !has_verdict;) {
      const Result<EventBatch> batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
      ASSERT_TRUE(batch) << batch.error().message;
      event_count += batch->events.size();
      has_verdict = batch->verdict.has_value();
    }
    EXPECT_EQ(event_count, 2);
    simulator_.run_for(20s);
  }
}

}  // namespace
}  // namespace storylog::simulation
