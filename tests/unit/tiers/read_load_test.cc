#include <list>

#include "client/read/range_reader.h"
#include "client/read/sources/hedged_call.h"
#include "schema/merger_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

// Equal requests would share one read.
uint32_t make_page_size(size_t request_index) { return static_cast<uint32_t>(kMiB + request_index); }

class ReadLoad : public TierCluster {
 protected:
  // Each replay starts again after an error. Returns how many have completed within `timeout`.
  size_t count_completed_replays(size_t replay_count, const ReplayOptions& options, Duration timeout) {
    std::list<std::optional<RangeReader>> readers(replay_count);
    size_t completed_count = 0;
    const std::function<void(std::optional<RangeReader>&)> read_batch = [&](std::optional<RangeReader>& reader) {
      if (!reader) reader.emplace(*session_, layout_.story, options);
      reader->read_batch([&](const Result<EventBatch>& batch) {
        if (!batch) reader.reset();
        if (!batch || !batch->verdict) return read_batch(reader);
        completed_count += batch->verdict->complete ? 1 : 0;
      });
    };
    for (std::optional<RangeReader>& reader : readers) read_batch(reader);
    simulator_.run_until([&] { return completed_count == replay_count; }, timeout);
    return completed_count;
  }
};

TEST_F(ReadLoad, ManyReplaysOfSmallSegmentsFinishOnSlowMergers) {
  scenario_.has_archive = false;
  options_.merge_after = 100ms;
  start_cluster();
  for (int round = 0; round < 40; ++round) {
    append_events(2);
    simulator_.run_for(500ms);
  }
  wait_until_merged();
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().job_latency = {20ms, 40ms};
  EXPECT_EQ(count_completed_replays(200, {.timeout = 1s}, 10s), 200);
  expect_all_events();
}

TEST_F(ReadLoad, QueuedRequestsWithLargeFiltersAreBoundedByTheMemoryBudget) {
  constexpr size_t kReadCount = 40;
  options_.memory_budget_bytes = 16 * kMiB;
  start_cluster();
  append_events();
  wait_until_archived();
  DiskFaults& faults = find_owner().machine.get_disk().get_faults();
  faults.hung_pool_name = "archive-read";
  ReadTierRequest request{.story = layout_.story.id, .end = end_};
  request.filter.run_ids.assign(1024, std::string(kMaxNameBytes, 'x'));
  size_t refused_count = 0;
  size_t page_count = 0;
  const auto on_reply = [&](const Result<ReadTierReply>& reply) {
    refused_count += !reply && reply.error().code == ErrorCode::kOverloaded ? 1 : 0;
    page_count += reply ? 1 : 0;
  };
  for (size_t index = 0; index <= kReadCount; ++index) {
    request.max_bytes = make_page_size(index);
    if (index == kReadCount) request.filter.run_ids.resize(1);
    session_->get_rpc_client().call(layout_.mergers.front().address, request, 10s, on_reply);
  }
  simulator_.run_for(2s);
  EXPECT_EQ(refused_count, kReadCount - 16);
  faults.hung_pool_name = {};
  simulator_.run_for(3s);
  EXPECT_EQ(page_count, 16 + 1);
}

TEST_F(ReadLoad, ReadsThatWereQueuedBehindAStalledArchiveAreSilentAndThenServed) {
  constexpr size_t kReadCount = 200;
  start_cluster();
  append_events();
  wait_until_archived();
  DiskFaults& faults = find_owner().machine.get_disk().get_faults();
  faults.hung_pool_name = "archive-read";
  size_t page_count = 0;
  for (size_t index = 0; index < kReadCount; ++index) {
    const ReadTierRequest request{
        .story = layout_.story.id, .end = end_, .max_bytes = make_page_size(index), .queued_reply_delay = 100ms};
    session_->get_rpc_client().call(layout_.mergers.front().address, request, 10s,
                                    [&](const Result<ReadTierReply>& reply) {
                                      ASSERT_TRUE(reply) << reply.error().message;
                                      page_count += reply->is_queued ? 0 : 1;
                                    });
  }
  simulator_.run_for(3s);
  expect_all_events();  // From another merger.
  faults.hung_pool_name = {};
  EXPECT_TRUE(simulator_.run_until([&] { return page_count == kReadCount; }));
}

TEST_F(ReadLoad, ReadsOfAStalledArchiveDoNotBlockReadsOfMergedRanges) {
  constexpr int kStalledReadCount = 150;
  options_.archive_after = 20s;
  start_cluster();
  append_events(8, 64 * kKiB, false);  // Too large for the segment cache.
  wait_until_archived();
  const Timestamp archived_through = get_catalog_record().merged_through;
  append_events();
  wait_until_merged();
  find_owner().machine.get_disk().get_faults().hung_pool_name = "archive-read";
  for (ReadTierRequest request :
       {ReadTierRequest{}, ReadTierRequest{.filter = {.run_ids = {""}}, .selection = {SelectionMode::kLast, 1}}}) {
    request.story = layout_.story.id;
    const auto send_request = [&](const Callback<ReadTierReply>& callback) {
      session_->get_rpc_client().call(layout_.mergers.front().address, request, 2s, callback);
    };
    request.end = archived_through;
    for (int index = 0; index < kStalledReadCount; ++index) {
      request.max_bytes = make_page_size(index);
      send_request([](const Result<ReadTierReply>& reply) {
        EXPECT_TRUE(!reply && reply.error().code != ErrorCode::kInvalidArgument);
      });
    }
    simulator_.run_for(500ms);
    request.position = {archived_through};
    request.end = end_;
    EXPECT_TRUE(wait_for_result<ReadTierReply>(send_request));
  }
}

// The story has archived and merged events, and stalled reads occupy all planning slots of the archive.
class StalledArchiveTest : public ReadLoad {
 protected:
  void stall_archive_reads(const EventFilter& filter, uint64_t last_count, bool includes_merged_range) {
    constexpr int kStalledReadCount = 150;
    options_.archive_after = 20s;
    start_cluster();
    append_events(8, 64 * kKiB, false);  // Too large for the segment cache.
    wait_until_archived();
    const Timestamp archived_through = get_catalog_record().merged_through;
    append_events();
    wait_until_merged();
    find_owner().machine.get_disk().get_faults().hung_pool_name = "archive-read";
    ASSERT_TRUE(can_read_merged_event(/*includes_lost_ranges=*/false));
    ASSERT_TRUE(can_read_merged_event(/*includes_lost_ranges=*/true));
    ReadTierRequest request{.filter = filter, .selection = {SelectionMode::kLast, last_count}};
    request.end = includes_merged_range ? end_ : archived_through;
    for (int index = 0; index < kStalledReadCount; ++index) {
      request.max_bytes = make_page_size(index);
      send_request(request, [](const Result<ReadTierReply>& reply) { EXPECT_FALSE(reply); });
    }
    simulator_.run_for(500ms);
  }

  void send_request(ReadTierRequest request, const Callback<ReadTierReply>& callback) {
    request.story = layout_.story.id;
    session_->get_rpc_client().call(layout_.mergers.front().address, request, 2s, callback);
  }

  bool can_read_merged_event(bool includes_lost_ranges, const EventFilter& filter = {}) {
    ReadTierRequest request{.filter = filter, .selection = {SelectionMode::kLast, 1}};
    request.end = end_;
    request.includes_lost_ranges = includes_lost_ranges;
    return wait_for_result<ReadTierReply>([&](auto callback) { send_request(request, callback); }).has_value();
  }
};

TEST_F(StalledArchiveTest, LastMergedEventIsReadable) {
  stall_archive_reads({.run_ids = {""}}, 1, /*includes_merged_range=*/false);
  EXPECT_TRUE(can_read_merged_event(/*includes_lost_ranges=*/false));
}

TEST_F(StalledArchiveTest, LastCountAboveTheMergedEventCountOccupiesNoMergedSlot) {
  stall_archive_reads({}, 100'000, /*includes_merged_range=*/true);
  EXPECT_TRUE(can_read_merged_event(/*includes_lost_ranges=*/false));
}

TEST_F(StalledArchiveTest, LastMergedEventIsReadableIfEventsMustBeDecodedToCountThem) {
  stall_archive_reads({.run_ids = {""}}, 1, /*includes_merged_range=*/false);
  EXPECT_TRUE(can_read_merged_event(/*includes_lost_ranges=*/true));
  EXPECT_TRUE(can_read_merged_event(/*includes_lost_ranges=*/false, {.kinds = {""}}));
}

TEST_F(StalledArchiveTest, AFilterThatMatchesNoMergedEventOccupiesNoMergedSlot) {
  stall_archive_reads({.kinds = {"absent"}}, 1, /*includes_merged_range=*/true);
  EXPECT_TRUE(can_read_merged_event(/*includes_lost_ranges=*/true));
}

TEST_F(ReadLoad, AReplayOfLargeSegmentsUsesBothHoldersAndSurvivesTheFailureOfOne) {
  options_.merge_after = 3s;
  options_.archive_after = 1h;
  start_cluster();
  for (int burst = 0; burst < 16; ++burst) append_events(64, 64 * kKiB);
  wait_until_merged();
  const MonotonicTime start_time = session_->get_runtime().get_monotonic_time();
  const auto has_all_events = [&](const Result<std::string>& records) {
    return records && *records == expected_records_;
  };
  EXPECT_TRUE(has_all_events(replay_story()));
  for (Host* merger : list_holders()) {
    EXPECT_TRUE(session_->get_node_health().has_sent_page_since(merger->get_name(), start_time));
  }
  for (Host* merger : list_mergers()) {
    merger->process->pause();
    EXPECT_TRUE(has_all_events(replay_story()));
    merger->process->resume();
    simulator_.run_for(10s);
  }

  damage_files(*list_holders().front(), [](std::string& file) { file[file.size() / 4] ^= 1; });
  simulator_.run_for(10s);
  EXPECT_TRUE(has_all_events(replay_story()));
}

TEST_F(ReadLoad, ARequestForBlocksDoesNotContinueAScanThatDecodes) {
  start_cluster();
  append_events();
  wait_until_merged();
  const auto read_page = [&](const StoryPosition& position, bool requests_blocks) {
    const ReadTierRequest request{.story = layout_.story.id,
                                  .position = position,
                                  .end = end_,
                                  .max_bytes = 1,
                                  .requests_blocks = requests_blocks};
    return *wait_for_result<ReadTierReply>([&](auto callback) {
      session_->get_rpc_client().call(layout_.mergers.front().address, request, 10s, callback);
    });
  };
  const ReadTierReply decoded_page = read_page({decode_event_record(expected_records_.data()).timestamp}, false);
  EXPECT_FALSE(read_page(decoded_page.next_position, true).blocks.empty());
}

TEST_F(ReadLoad, AChronicleReplayIncludesStoriesFromEverySliceOfItsRegistry) {
  constexpr size_t kStoryCount = 12;
  options_.read_slice_bytes = 1;
  options_.archive_after = 1h;
  start_cluster();
  for (size_t index = 0; index < kStoryCount; ++index) {
    StoryWriter writer(*session_, fmt::format("project/story-{}", index), {});
    writer.append_event({"payload"}, [this](const AppendResult& result) { end_ = result->timestamp + 1ns; });
    simulator_.run_for(2s);
  }
  RangeReader reader(*session_, std::vector<std::string>{"project"}, ReplayOptions{.end = end_ - 1s});
  size_t event_count = 0;
  for (bool has_verdict = false; !has_verdict;) {
    const EventBatch batch = *wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
    event_count += batch.events.size();
    has_verdict = batch.verdict.has_value();
  }
  EXPECT_EQ(event_count, kStoryCount - 1);
}

TEST_F(ReadLoad, EveryTierServesMoreThanAMessageOfEventsAtOneTimestamp) {
  constexpr size_t kBatchEventCount = 140;
  options_.archive_after = 30s;
  start_cluster({.acceptance_window = 10s});
  simulator_.run_for(1s);
  for (int batch = 0; batch < 3; ++batch) {
    const Timestamp timestamp = session_->estimate_cluster_time();
    size_t acknowledged_count = 0;
    for (size_t index = 0; index < kBatchEventCount; ++index) {
      std::string payload;
      while (payload.size() < 256 * kKiB) payload += view_bytes(session_->get_runtime().generate_random());
      const std::string id = fmt::format("{}-{:03}", batch, index);
      const std::string run_id = std::to_string(index % 3);
      append_event_record(expected_records_, {timestamp, id, "", run_id, payload});
      writer_->append_event({.payload = payload, .run_id = run_id, .operation_id = id, .timestamp = timestamp},
                            [&](const AppendResult& result) { acknowledged_count += result ? 1 : 0; });
    }
    ASSERT_TRUE(simulator_.run_until([&] { return acknowledged_count == kBatchEventCount; }));
    end_ = timestamp + 1ns;
  }
  const auto expect_replays = [&](Tier tier) {
    for (const EventFilter& filter : {EventFilter{}, EventFilter{.run_ids = {"0", "1", "2"}}}) {
      const Result<std::string> records = replay_story({.end = end_, .filter = filter, .tier = tier});
      ASSERT_TRUE(records) << records.error().message;
      EXPECT_TRUE(*records == expected_records_);
    }
    const std::string last_records = *replay_story({.end = end_, .tier = tier, .skip_lost = true, .last = 100});
    EXPECT_EQ(*count_event_records(last_records), 100);
    EXPECT_TRUE(expected_records_.ends_with(last_records));
  };
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= end_; }));
  expect_replays(Tier::kMerged);
  wait_until_archived();
  expect_replays(Tier::kArchive);
}

TEST_F(ReadLoad, AReplayOfOneTierWaitsOnlyForARangeThatIsDue) {
  start_cluster();
  append_events();
  wait_until_archived();
  for (const Duration wait : {0s, 5s}) {
    const Timestamp start_time = simulator_.get_time();
    EXPECT_EQ(replay_story({.end = Now{1min}, .wait = wait, .tier = Tier::kArchive}).error().code,
              ErrorCode::kNotFound);
    EXPECT_LT(simulator_.get_time() - start_time, 1s);
  }
  EXPECT_TRUE(replay_story({.end = Now{2s}, .wait = 5s, .tier = Tier::kArchive}));
}

TEST_F(ReadLoad, RetriesOfASlowPageShareItsWork) {
  start_cluster();
  append_events(8, 64 * kKiB, false);  // Too large for the segment cache.
  wait_until_archived();
  DiskFaults& faults = find_owner().machine.get_disk().get_faults();
  faults.job_latency = {2s, 2s};
  const ReadTierRequest request{.story = layout_.story.id, .end = end_};
  std::optional<Result<ReadTierReply>> reply;
  // The page takes longer than any one attempt.
  for (int attempt = 0; attempt < 20 && !(reply && *reply); ++attempt) {
    reply = wait_for_result<ReadTierReply>([&](auto callback) {
      session_->get_rpc_client().call(layout_.mergers.front().address, request, 1500ms, callback);
    });
  }
  EXPECT_TRUE(*reply) << reply->error().message;
}

// Each read decodes the story's one segment on a slow worker, and differs from the others in its filter.
class ReadQueueTest : public ReadLoad {
 protected:
  void SetUp() override {
    start_cluster();
    append_events();
    wait_until_archived();
    for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().job_latency = {50ms, 50ms};
  }

  void start_reads(Session& session, size_t read_count) {
    for (size_t index = 0; index < read_count; ++index) {
      const ReplayOptions options{
          .end = end_, .filter = {.kinds = {"", std::to_string(readers_.size())}}, .timeout = 2s, .last = 1};
      read_batches(readers_.emplace_back(session, layout_.story, options), session);
    }
  }

  void read_batches(RangeReader& reader, Session& session) {
    reader.read_batch([this, &reader, &session](const Result<EventBatch>& batch) {
      ASSERT_TRUE(batch) << batch.error().message;
      event_counts_[&session] += batch->events.size();
      if (!batch->verdict) read_batches(reader, session);
    });
  }

  std::list<RangeReader> readers_;
  std::map<const Session*, size_t> event_counts_;
};

TEST_F(ReadQueueTest, ReadsWaitBeyondTheirTimeoutWhileTheQueueAdvances) {
  constexpr size_t kReadCount = 600;
  const Timestamp start_time = simulator_.get_time();
  const uint64_t initial_read_count = simulator_.get_object_store().get_read_count();
  start_reads(*session_, kReadCount);
  EXPECT_TRUE(simulator_.run_until([&] { return event_counts_[session_] == kReadCount; }, 1min));
  EXPECT_GT(simulator_.get_time() - start_time, 4s);
  EXPECT_LT(simulator_.get_object_store().get_read_count() - initial_read_count, kReadCount / 10);
}

TEST_F(ReadQueueTest, AClientDoesNotWaitBehindAllReadsOfAnother) {
  constexpr size_t kReadCount = 600;
  SimulatedProcess& process = simulator_.start_process("other-client");
  Session& other_session = process.emplace<Session>(process, cluster_->get_coordinators());
  start_reads(*session_, kReadCount);
  simulator_.run_for(300ms);
  start_reads(other_session, 1);
  EXPECT_TRUE(simulator_.run_until([&] { return event_counts_[&other_session] == 1; }, 1min));
  EXPECT_LT(event_counts_[session_], kReadCount / 2);
}

TEST_F(ReadLoad, RepeatedReadsOfArchivedBlocksNeedNoArchive) {
  start_cluster();
  append_events(8, 64 * kKiB, false);
  wait_until_archived();
  const ReplayOptions options{.end = end_, .filter = {.kinds = {""}}};
  ASSERT_TRUE(replay_story(options));
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = "archive-read";
  const Result<std::string> records = replay_story(options);
  EXPECT_TRUE(records && *records == expected_records_);
}

}  // namespace
}  // namespace storylog::simulation
