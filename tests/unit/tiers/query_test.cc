// Filters and selections give the same answer from every tier, and read little more than they return.
#include <gmock/gmock.h>

#include "client/read/range_reader.h"
#include "client/read/shared_read_state.h"
#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/files/file_summary.h"
#include "merger/files/pack_key.h"
#include "merger/files/prefix_rollup.h"
#include "schema/protocol/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

struct StoredHeader {
  std::string operation_id;
  std::string kind;
  std::string run_id;
};

struct ReplayOutcome {
  std::vector<std::string> operation_ids;
  Result<Verdict> verdict = Verdict();
  size_t read_count = 0;
  uint64_t read_bytes = 0;
};

class Query : public TierCluster {
 protected:
  Query() {
    options_.archive_after = 500ms;
    options_.collect_interval = 1h;
    options_.permanent_pack_bytes = 1;
  }

  // Each round has its own runs, and the run "long". Every third id is generated.
  void append_round(size_t event_count, size_t payload_bytes) {
    const size_t expected_count = events_.size() + event_count;
    for (size_t index = std::exchange(appended_count_, appended_count_ + event_count); index < appended_count_;
         ++index) {
      const StoredHeader header{fmt::format("id-{}", index), index % 7 == 0 ? "result" : "step",
                                index % 5 == 0 ? "long" : fmt::format("run-{}-{}", index % 5, round_count_)};
      std::string payload;
      while (payload.size() < payload_bytes)
        payload += fmt::format("{:016x}", session_->get_runtime().generate_random());
      NewEvent event{payload, header.kind, header.run_id};
      if (index % 3 != 0) event.operation_id = header.operation_id;
      writer_->append_event(event, [this, header](const AppendResult& result) {
        events_[result->timestamp] = {result->operation_id, header.kind, header.run_id};
      });
    }
    ASSERT_TRUE(simulator_.run_until([&] { return events_.size() == expected_count; }));
    end_ = events_.rbegin()->first + 1ns;
    ++round_count_;
  }

  void archive_rounds(size_t round_count, size_t event_count, size_t payload_bytes) {
    for (size_t round = 0; round < round_count; ++round) {
      append_round(event_count, payload_bytes);
      simulator_.run_for(3s);
    }
    simulator_.run_for(30s);
  }

  ReplayOutcome run_replay(const ReplayOptions& options) {
    const SimulatedObjectStore& store = simulator_.get_object_store();
    ReplayOutcome outcome{.read_count = store.get_read_count(), .read_bytes = store.get_read_bytes()};
    RangeReader reader(*session_, std::vector<std::string>{kStoryPath}, options);
    Result<EventBatch> batch = EventBatch();
    while (batch && !batch->verdict) {
      batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
      if (!batch) break;
      for (const Event& event : batch->events) outcome.operation_ids.emplace_back(event.operation_id);
    }
    outcome.verdict = batch ? Result<Verdict>(batch->verdict.value()) : batch.error();
    outcome.read_count = store.get_read_count() - outcome.read_count;
    outcome.read_bytes = store.get_read_bytes() - outcome.read_bytes;
    return outcome;
  }

  std::vector<std::string> list_expected_ids(const ReplayOptions& options) const {
    const Timestamp start = std::get<Timestamp>(options.start.value_or(Timestamp()));
    const Timestamp* end = std::get_if<Timestamp>(&options.end);
    std::vector<std::string> operation_ids;
    std::set<std::pair<std::string, std::string>> keys;
    for (auto event = events_.rbegin(); event != events_.rend() && operation_ids.size() != options.last; ++event) {
      const auto& [operation_id, kind, run_id] = event->second;
      if (event->first < start || (end != nullptr && event->first >= *end) ||
          !matches_filter(options.filter, kind, run_id))
        continue;
      if (options.latest && !keys.emplace(kind, run_id).second) continue;
      if (!options.operation_ids || std::ranges::count(*options.operation_ids, operation_id) > 0)
        operation_ids.push_back(operation_id);
    }
    std::ranges::reverse(operation_ids);
    return operation_ids;
  }

  const std::pair<const Timestamp, StoredHeader>& draw_event() {
    return *std::next(events_.begin(),
                      static_cast<int64_t>(session_->get_runtime().generate_random() % events_.size()));
  }

  void expect_exact_selections() {
    for (int index = 0; index < 16; ++index) {
      ReplayOptions options{.page_bytes = index % 3 == 0 ? 20'000U : 1U << 20};
      if (index % 4 == 1) options.filter.kinds = {"result"};
      if (index % 4 == 2) options.filter.run_ids = {draw_event().second.run_id};
      if (index >= 4) {
        const auto [start, end] = std::minmax({draw_event().first, draw_event().first});
        options.start = start;
        options.end = end;
      }
      std::vector<ReplayOptions> variants(5, options);
      variants[1].last = 1;
      variants[2].last = 150;
      variants[3].latest = true;
      std::vector<std::string>& operation_ids = variants[4].operation_ids.emplace(1, "absent");
      while (operation_ids.size() < 12) operation_ids.push_back(draw_event().second.operation_id);
      for (const ReplayOptions& variant : variants) {
        const ReplayOutcome outcome = run_replay(variant);
        ASSERT_TRUE(outcome.verdict) << outcome.verdict.error().message;
        EXPECT_TRUE(outcome.verdict->complete);
        ASSERT_EQ(outcome.operation_ids, list_expected_ids(variant)) << index << " " << &variant - variants.data();
      }
    }
  }

  void restart_mergers() {
    for (Host* merger : list_mergers()) merger->process->kill();
    simulator_.run_for(5s);
  }

  std::map<Timestamp, StoredHeader> events_;
  size_t appended_count_ = 0;
  size_t round_count_ = 0;
};

TEST_F(Query, SelectsExactlyOnKeepers) {
  options_.merge_after = 1h;
  start_cluster();
  for (int round = 0; round < 5; ++round) append_round(100, 100);
  expect_exact_selections();
}

TEST_F(Query, RefusesOnlyLargeSelectionsWhileOtherReadsHoldTheBudget) {
  start_cluster();
  append_round(100, 16 * kKiB);
  std::atomic<size_t>& selected_bytes = session_->get_read_state().budget->selected_bytes;
  selected_bytes = ReadBudget::kCapacityBytes;
  EXPECT_EQ(run_replay({.last = 100}).verdict.error().code, ErrorCode::kOverloaded);
  EXPECT_EQ(run_replay({.last = 10}).operation_ids.size(), 10);
  EXPECT_EQ(selected_bytes.exchange(0), ReadBudget::kCapacityBytes);
  EXPECT_EQ(run_replay({.last = 100}).operation_ids.size(), 100);
}

TEST_F(Query, SelectsExactlyInSegmentsWithSeveralRowGroups) {
  start_cluster();
  archive_rounds(2, 600, 16 * kKiB);
  append_round(20, 100);
  expect_exact_selections();
}

class MemoryBudgetQuery : public Query, public testing::WithParamInterface<uint64_t> {};

// The budgets suffice for no run table, and for those of one and of several segments.
INSTANTIATE_TEST_SUITE_P(Budgets, MemoryBudgetQuery, testing::Values(1500, 4000, 12'000));

TEST_P(MemoryBudgetQuery, SelectsExactlyWithPlansThatEndAtTheBudget) {
  options_.memory_budget_bytes = GetParam();
  options_.collect_interval = 2s;
  start_cluster();
  archive_rounds(kManifestFanOut + 8, 40, kKiB);
  const uint64_t previous_count = get_coverage_counts().at("merger.plan_ended_at_run_table");
  expect_exact_selections();
  EXPECT_GT(get_coverage_counts().at("merger.plan_ended_at_run_table"), previous_count);
}

TEST_F(Query, SelectsExactlyAcrossManifests) {
  start_cluster();
  archive_rounds(20, 20, 100);
  archive_rounds(20, 200, kKiB);
  ASSERT_GT(get_catalog_record().extents.at(1).level, 0);
  append_round(20, 100);
  expect_exact_selections();
}

// The story has two manifests, and each of their packs has the last events of some runs.
class RollupTest : public Query {
 protected:
  static constexpr size_t kPackCount = 34;

  void SetUp() override {
    options_.collect_interval = 2s;
    options_.scrub_interval = 3650 * 24h;
    start_cluster();
    archive_rounds(kPackCount, 60, 200);
    ASSERT_EQ(list_rollup_keys().size(), 2);
  }

  std::vector<std::string> list_rollup_keys() const {
    std::vector<std::string> keys;
    for (const auto& [key, bytes] : objects_) {
      if (key.starts_with(make_pack_prefix(layout_.story.id)) && key.ends_with(kRollupSuffix)) keys.push_back(key);
    }
    return keys;
  }

  // Returns the number of archive reads.
  size_t replay_latest_events() {
    const ReplayOptions options{.latest = true};
    const ReplayOutcome outcome = run_replay(options);
    EXPECT_TRUE(outcome.verdict && outcome.verdict->complete);
    EXPECT_EQ(outcome.operation_ids, list_expected_ids(options));
    return outcome.read_count;
  }

  std::map<std::string, std::string>& objects_ = simulator_.get_object_store().get_objects();
};

TEST_F(RollupTest, LatestReadsNoPackOfAManifest) {
  restart_mergers();
  EXPECT_LT(replay_latest_events(), kPackCount / 2);
  expect_exact_selections();
}

TEST_F(RollupTest, ALostOrDamagedRollupChangesNoAnswerAndIsWrittenAgain) {
  const std::string key = list_rollup_keys().back();
  const std::string original = objects_.at(key);
  const std::vector<std::function<void(std::string&)>> damages = {
      [&](std::string& /*bytes*/) { objects_.erase(key); },
      [](std::string& bytes) { bytes.resize(5); },
      [](std::string& bytes) { bytes.resize(bytes.size() / 2); },
      [](std::string& bytes) { bytes.front() ^= 1; },
      [](std::string& bytes) { bytes[100] ^= 1; },
      [](std::string& bytes) { bytes.back() ^= 1; }};
  for (const auto& damage : damages) {
    for (Host* merger : list_mergers()) merger->process->kill();
    damage(objects_.at(key));
    replay_latest_events();
    simulator_.run_for(10s);
    ASSERT_TRUE(objects_.contains(key) && objects_.at(key) == original) << &damage - damages.data();
  }
}

TEST_F(RollupTest, NoRollupOutlivesItsExpiredEvents) {
  const std::vector<std::string> keys = list_rollup_keys();
  const Timestamp cutoff = std::next(events_.begin(), 120)->first;
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->call_coordinator(SetRetentionRequest{kStoryPath, simulator_.get_time() - cutoff}, 10s, callback);
  }));
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().expired_through > Timestamp(); }, 1min));
  simulator_.run_for(6s);
  ASSERT_EQ(get_catalog_record().extents.front().start, Timestamp());
  EXPECT_THAT(list_rollup_keys(), testing::ElementsAre(keys.back()));
}

// Each pack spans over ten collect intervals.
class PrefixRollupTest : public RollupTest {
 protected:
  void SetUp() override {
    options_.collect_interval = 200ms;
    options_.scrub_interval = 3650 * 24h;
    start_cluster();
    archive_rounds(12, 60, 1000);
  }

  std::vector<std::string> list_prefix_keys() const {
    std::vector<std::string> keys;
    for (const auto& [key, bytes] : objects_) {
      if (key.ends_with(kPrefixRollupSuffix)) keys.push_back(key);
    }
    return keys;
  }
};

TEST_F(PrefixRollupTest, LatestReadsOnlyTheObjectBesideTheLastPack) {
  ASSERT_THAT(list_prefix_keys(),
              testing::ElementsAre(make_pack_key(get_catalog_record().extents.back(), kPrefixRollupSuffix)));
  restart_mergers();
  EXPECT_LE(replay_latest_events(), 4);
  append_round(20, 100);
  expect_exact_selections();
  for (const ReplayOptions& options : {ReplayOptions{.start = draw_event().first, .page_bytes = 3000, .latest = true},
                                       ReplayOptions{.filter = {{"result"}, {"long", "run-1-3"}}, .latest = true}})
    EXPECT_EQ(run_replay(options).operation_ids, list_expected_ids(options));
}

TEST_F(PrefixRollupTest, ALostOrDamagedOneChangesNoAnswerAndIsWrittenAgain) {
  const std::string key = list_prefix_keys().at(0);
  const std::string original = objects_.at(key);
  const std::vector<std::function<void(std::string&)>> damages = {
      [&](std::string& /*bytes*/) { objects_.erase(key); }, [](std::string& bytes) { bytes.resize(5); },
      [](std::string& bytes) { bytes.pop_back(); }, [](std::string& bytes) { bytes.front() ^= 1; },
      [](std::string& bytes) { bytes.back() ^= 1; }};
  for (const auto& damage : damages) {
    restart_mergers();
    damage(objects_.at(key));
    replay_latest_events();
    simulator_.run_for(3s);
    ASSERT_TRUE(objects_.contains(key) && objects_.at(key) == original) << &damage - damages.data();
  }
}

TEST_F(PrefixRollupTest, NoneOutlivesItsExpiredEvents) {
  const Timestamp cutoff = std::next(events_.begin(), 120)->first;
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->call_coordinator(SetRetentionRequest{kStoryPath, simulator_.get_time() - cutoff}, 10s, callback);
  }));
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().expired_through > Timestamp(); }, 1min));
  simulator_.run_for(1s);
  ASSERT_FALSE(get_catalog_record().extents.empty());
  EXPECT_THAT(list_prefix_keys(), testing::IsEmpty());
}

TEST_F(Query, SelectsExactlyInJoinedPacks) {
  options_.permanent_pack_bytes = MergerOptions().permanent_pack_bytes;
  start_cluster();
  archive_rounds(20, 20, 100);
  archive_rounds(20, 200, kKiB);
  ASSERT_EQ(get_catalog_record().extents.at(1).pack_generation, 2);
  append_round(20, 100);
  expect_exact_selections();
}

TEST_F(Query, SelectsExactlyWhenSlowDisksDivideThePlan) {
  scenario_.has_archive = false;
  start_cluster();
  for (int round = 0; round < 70; ++round) {
    append_round(20, 2 * kKiB);
    simulator_.run_for(1s);
  }
  ASSERT_GT(get_catalog_record().extents.size(), 64);
  for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().job_latency = {100ms, 150ms};
  for (const ReplayOptions& options : {ReplayOptions{.last = 1000}, ReplayOptions{.latest = true}}) {
    const Timestamp start_time = simulator_.get_time();
    EXPECT_EQ(run_replay(options).operation_ids, list_expected_ids(options));
    EXPECT_GT(simulator_.get_time() - start_time, 2s);
  }
}

TEST_F(Query, ReadsLittleOfALongStory) {
  start_cluster();
  archive_rounds(50, 400, kKiB);
  const uint64_t story_bytes = run_replay({}).read_bytes;
  const std::vector<std::pair<ReplayOptions, double>> max_fractions = {
      {{.filter = {.run_ids = {"run-2-20"}}}, 0.03},
      {{.filter = {.run_ids = {"run-2-absent"}}}, 0.005},
      {{.last = 10}, 0.03},
      {{.filter = {.run_ids = {"run-2-20"}}, .last = 10}, 0.03},
      {{.filter = {.run_ids = {"long"}}, .latest = true}, 0.03},
      {{.operation_ids = std::vector<std::string>{"id-1000", "absent"}}, 0.03}};
  for (const auto& [options, max_fraction] : max_fractions) {
    restart_mergers();
    const ReplayOutcome outcome = run_replay(options);
    EXPECT_EQ(outcome.operation_ids, list_expected_ids(options));
    EXPECT_LT(static_cast<double>(outcome.read_bytes) / static_cast<double>(story_bytes), max_fraction);
  }
}

TEST_F(Query, ReadsALowRateStoryWithFewerRequestsThanItHasSegments) {
  constexpr size_t kSegmentCount = 130;
  options_.permanent_pack_bytes = MergerOptions().permanent_pack_bytes;
  start_cluster();
  archive_rounds(kSegmentCount, 40, kKiB);
  restart_mergers();
  const ReplayOutcome outcome = run_replay({});
  EXPECT_EQ(outcome.operation_ids, list_expected_ids({}));
  EXPECT_LT(outcome.read_count, kSegmentCount / 2);
}

TEST_F(Query, ReadsALostManifestFromItsSummary) {
  start_cluster();
  archive_rounds(20, 20, 100);
  const Extent manifest = get_catalog_record().extents.at(0);
  ASSERT_EQ(manifest.level, 1);
  simulator_.get_object_store().get_objects().erase(make_archive_key(manifest));
  restart_mergers();
  expect_exact_selections();
}

TEST_F(Query, EverySelectionReportsAllRecordedLostRangesInsideManifests) {
  start_cluster();
  archive_rounds(5, 20, 100);
  std::vector<testing::Matcher<LostRange>> expected_ranges;
  for (const size_t index : {1, 3}) {
    const Extent lost = get_catalog_record().extents.at(index);
    for (const std::string& key : {make_archive_key(lost), make_summary_key(lost)})
      simulator_.get_object_store().get_objects().erase(key);
    std::erase_if(events_, [&](const auto& event) { return TimeRange{lost.start, lost.end}.contains(event.first); });
    expected_ranges.emplace_back(testing::FieldsAre(kStoryPath, lost.start, lost.end));
  }
  restart_mergers();
  ASSERT_TRUE(wait_for_result<AcceptStoryLossRequest::Reply>(
      [&](auto callback) { session_->call_coordinator(AcceptStoryLossRequest{kStoryPath}, 1min, callback); }));
  archive_rounds(14, 20, 100);
  ASSERT_EQ(get_catalog_record().extents.at(0).level, 1);
  for (ReplayOptions options :
       {ReplayOptions{}, ReplayOptions{.last = 1}, ReplayOptions{.filter = {{"step"}}, .last = 1},
        ReplayOptions{.latest = true}, ReplayOptions{.operation_ids = std::vector<std::string>{"id-1", "id-22"}},
        ReplayOptions{.filter = {.run_ids = {"absent"}}}}) {
    options.end = end_;
    EXPECT_THAT(run_replay(options).verdict.error().lost_ranges, testing::ElementsAreArray(expected_ranges));
    options.skip_lost = true;
    const ReplayOutcome outcome = run_replay(options);
    EXPECT_EQ(outcome.operation_ids, list_expected_ids(options));
    EXPECT_THAT(outcome.verdict->lost_ranges, testing::ElementsAreArray(expected_ranges));
    EXPECT_FALSE(outcome.verdict->complete);
  }
}

TEST_F(Query, SkipLostListsALostObjectAndReturnsTheOtherEvents) {
  start_cluster();
  archive_rounds(3, 20, 100);
  const Extent lost = get_catalog_record().extents.at(1);
  simulator_.get_object_store().get_objects().erase(make_archive_key(lost));
  restart_mergers();
  ASSERT_GT(std::erase_if(events_,
                          [&](const auto& event) {
                            return TimeRange{lost.start, lost.end}.contains(event.first);
                          }),
            0);
  const auto has_lost_range = testing::ElementsAre(testing::FieldsAre(kStoryPath, lost.start, lost.end));
  for (ReplayOptions options : {ReplayOptions{}, ReplayOptions{.last = 30}, ReplayOptions{.latest = true}}) {
    EXPECT_THAT(run_replay(options).verdict.error().lost_ranges, has_lost_range);
    options.skip_lost = true;
    const ReplayOutcome outcome = run_replay(options);
    EXPECT_EQ(outcome.operation_ids, list_expected_ids(options));
    EXPECT_THAT(outcome.verdict->lost_ranges, has_lost_range);
    EXPECT_FALSE(outcome.verdict->complete);
    EXPECT_EQ(outcome.verdict->complete_through, outcome.verdict->end);
  }
}

TEST_F(Query, LastWithSkipLostDoesNotCountTheEventsOfADamagedBlock) {
  start_cluster();
  archive_rounds(3, 20, 100);
  // The segment's index remains intact, and still lists the block's 20 events.
  const Extent damaged = get_catalog_record().extents.at(1);
  std::string& object = simulator_.get_object_store().get_objects().at(make_archive_key(damaged));
  object.at(damaged.bytes.offset + damaged.bytes.size_bytes / 4) ^= 1;
  restart_mergers();
  const TimeRange lost_range{damaged.start, damaged.end};
  ASSERT_EQ(std::erase_if(events_, [&](const auto& event) { return lost_range.contains(event.first); }), 20);
  for (const uint64_t last_count : {21, 30, 40}) {
    const ReplayOptions options{.skip_lost = true, .last = last_count};
    const ReplayOutcome outcome = run_replay(options);
    ASSERT_TRUE(outcome.verdict);
    EXPECT_EQ(outcome.operation_ids, list_expected_ids(options)) << "last=" << last_count;
    EXPECT_EQ(outcome.verdict->lost_ranges.size(), 1);
    EXPECT_FALSE(outcome.verdict->complete);
  }
}

TEST_F(Query, LatestWithSkipLostReturnsTheLastSurvivingEventOfARun) {
  start_cluster();
  archive_rounds(3, 200, kKiB);
  // The segment's run table remains intact, and still names the last event of the run "long".
  const Extent damaged = get_catalog_record().extents.back();
  std::string& object = simulator_.get_object_store().get_objects().at(make_archive_key(damaged));
  object.at(damaged.bytes.offset + 100) ^= 1;
  object.at(damaged.bytes.offset + damaged.bytes.size_bytes / 2) ^= 1;
  restart_mergers();
  std::erase_if(events_, [&](const auto& event) { return event.first >= damaged.start; });
  const ReplayOptions options{.skip_lost = true, .latest = true};
  const ReplayOutcome outcome = run_replay(options);
  ASSERT_TRUE(outcome.verdict);
  EXPECT_EQ(outcome.operation_ids, list_expected_ids(options));
  EXPECT_EQ(outcome.verdict->lost_ranges.size(), 1);
}

TEST_F(Query, LastWithSkipLostReplacesEventsThatAreLostDuringTheReplay) {
  start_cluster();
  archive_rounds(4, 200, kKiB);
  const Extent lost = get_catalog_record().extents.back();
  const ReplayOptions options{.page_bytes = 4 * kKiB, .skip_lost = true, .last = 500};
  // The count reads the last segment before the first page, and the scan reads it last. The mergers' caches hold it.
  const MonotonicTime start_time = session_->get_runtime().get_monotonic_time();
  const std::function<void()> remove_counted_object = [&] {
    if (!session_->get_node_health().has_sent_page_since(layout_.mergers.front().name, start_time))
      return simulator_.schedule_task(10us, remove_counted_object);
    simulator_.get_object_store().get_objects().erase(make_archive_key(lost));
    for (Host* merger : list_mergers()) merger->process->kill();
  };
  remove_counted_object();
  const ReplayOutcome outcome = run_replay(options);
  ASSERT_TRUE(outcome.verdict);
  ASSERT_EQ(outcome.verdict->lost_ranges.size(), 1);
  std::erase_if(events_, [&](const auto& event) { return event.first >= lost.start; });
  EXPECT_EQ(outcome.operation_ids, list_expected_ids(options));
}

}  // namespace
}  // namespace storylog::simulation
