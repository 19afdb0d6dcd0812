// A summary equals one that is computed from the appended events, in every tier and after every change of the story.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/read/shared_read_state.h"
#include "client/read/summary_reader.h"
#include "core/coverage.h"
#include "merger/files/file_summary.h"
#include "merger/files/pack_key.h"
#include "merger/summary/statistics.h"
#include "metadata/keys.h"
#include "schema/id_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/tier_messages.h"
#include "support/summary_oracle.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kOtherPath = "project/other";

class SummaryTest : public TierCluster {
 protected:
  SummaryTest() {
    options_.archive_after = 500ms;
    options_.collect_interval = 2s;
    options_.scrub_interval = 3650 * 24h;
    options_.permanent_pack_bytes = 1;
  }

  template <typename Request>
  void send_request(const Request& request) {
    const auto reply = wait_for_result<typename Request::Reply>(
        [&](auto callback) { session_->call_coordinator(request, 1min, callback); });
    ASSERT_TRUE(reply) << reply.error().message;
  }

  void create_stories(Duration other_acceptance_window = 1s) {
    start_cluster({.acceptance_window = 1s});
    send_request(CreateStoryRequest{kOtherPath, {.acceptance_window = other_acceptance_window}});
  }

  // Large values cancel, so a sum that is not exact depends on the order.
  double draw_value() {
    const double magnitude =
        random_.draw_bool(0.1) ? 0x1p70 : static_cast<double>(random_.draw_integer(0, 1 << 20)) / 1024;
    return random_.draw_bool() || magnitude == 0 ? magnitude : -magnitude;
  }

  // The kind "wide" has more paths than statistics have columns.
  std::string draw_payload(OracleEvent& event, size_t padding_bytes) {
    std::string payload = R"({"text":")";
    while (payload.size() < padding_bytes) payload += fmt::format("{:016x}", session_->get_runtime().generate_random());
    payload += '"';
    if (random_.draw_bool(0.8)) payload += fmt::format(R"(,"score":{})", event.values["score"] = draw_value());
    if (random_.draw_bool(0.1))
      payload += fmt::format(R"(,"eval":{{"loss":{}}})", event.values["eval.loss"] = draw_value());
    for (int index = 0; event.kind == "wide" && index < 4; ++index) {
      const std::string path = fmt::format("layer-{}", random_.draw_integer(0, 24) * 4 + index);
      payload += fmt::format(R"(,"{}":{})", path, event.values[path] = draw_value());
    }
    if (!random_.draw_bool(0.05)) return payload + '}';
    event.values.clear();
    return payload;
  }

  // A third of the events share two supplied timestamps, which the other story gets too.
  void append_round(size_t event_count, size_t padding_bytes = 0, const std::vector<std::string>& paths = {kStoryPath},
                    size_t run_count = 3) {
    const size_t expected_count = events_.size() + event_count;
    const Timestamp shared_timestamp = session_->estimate_cluster_time();
    std::map<std::string, StoryWriter> writers;
    for (size_t index = 0; index < event_count; ++index) {
      OracleEvent event{
          .story = random_.draw_element(paths),
          .operation_id = fmt::format("{:x}", session_->get_runtime().generate_random()),
          .kind = random_.draw_choice({"", "step", "step", "step", "wide"}),
          .run_id = random_.draw_bool(0.1) ? "" : fmt::format("run-{}", events_.size() / 500 + index % run_count)};
      const std::string payload = draw_payload(event, padding_bytes);
      NewEvent appended{payload, event.kind, event.run_id, event.operation_id};
      if (index % 3 == 0) appended.timestamp = shared_timestamp + Duration(index % 2);
      StoryWriter& writer =
          writers.try_emplace(event.story, *session_, event.story, StoryWriterOptions{}).first->second;
      writer.append_event(appended, [this, event](const AppendResult& result) mutable {
        ASSERT_TRUE(result) << result.error().message;
        event.timestamp = result->timestamp;
        end_ = std::max(end_, event.timestamp + 1ns);
        events_.push_back(event);
      });
    }
    ASSERT_TRUE(simulator_.run_until([&] { return events_.size() == expected_count; }));
    simulator_.run_for(60ms);
  }

  void archive_rounds(size_t round_count, size_t event_count, size_t padding_bytes = 0,
                      const std::vector<std::string>& paths = {kStoryPath}, size_t run_count = 3) {
    for (size_t round = 0; round < round_count; ++round) {
      append_round(event_count, padding_bytes, paths, run_count);
      simulator_.run_for(4s);
    }
    simulator_.run_for(30s);
  }

  // Clients and keepers still reach the merger.
  void cut_off_from_servers(const std::string& merger) {
    std::vector<std::string> peers = {SimulatedMetadata::kMachineName};
    for (const Host& host : cluster_->get_hosts()) {
      if (host.role != NodeRole::kKeeper && host.get_name() != merger) peers.push_back(host.get_name());
    }
    for (const std::string& peer : peers) {
      simulator_.get_network().cut_link(merger, peer);
      simulator_.get_network().cut_link(peer, merger);
    }
  }

  Result<Summary> summarize_source(const SummaryOptions& options, const std::string& source = kStoryPath) {
    std::optional<SummaryReader> reader;
    return wait_for_result<Summary>(
        [&](auto callback) { reader.emplace(*session_, std::vector{source}, options, callback); });
  }

  Verdict expect_exact_summary(const SummaryOptions& options, const std::string& source = kStoryPath) {
    const Result<Summary> summary = summarize_source(options, source);
    if (!summary) ADD_FAILURE() << summary.error().message;
    if (!summary) return {};
    std::vector<OracleEvent> events = events_;
    std::erase_if(events, [&](const OracleEvent& event) { return !event.story.starts_with(source); });
    const Verdict& verdict = summary->verdict;
    EXPECT_EQ(summary->rows, compute_expected_rows(events, options, verdict.start, verdict.complete_through));
    return verdict;
  }

  SummaryOptions draw_options() {
    SummaryOptions options;
    for (const char* path : {"score", "eval.loss", "absent", "layer-1", "layer-98"}) {
      if (random_.draw_bool(path[0] == 's' ? 0.9 : 0.3)) options.fields.emplace_back(path);
    }
    for (const char* name : {"story", "run_id", "kind"}) {
      if (random_.draw_bool()) options.group_by.emplace_back(name);
    }
    if (random_.draw_bool(0.4)) options.bucket = random_.draw_choice<Duration>({1ns, 7s, 1min, 2min, 24h});
    if (random_.draw_bool(0.4)) options.filter.kinds = {"step", ""};
    if (random_.draw_bool(0.2)) options.filter.run_ids = {random_.draw_element(events_).run_id, "run-1"};
    const auto [start, end] =
        std::minmax({random_.draw_element(events_).timestamp, random_.draw_element(events_).timestamp});
    if (random_.draw_bool(0.3)) options.start = start;
    if (random_.draw_bool(0.3)) options.end = end;
    return options;
  }

  void expect_exact_summaries(const std::string& source = kStoryPath, std::optional<Tier> tier = std::nullopt) {
    for (int index = 0; index < 25 && !HasFailure(); ++index) {
      SummaryOptions options = draw_options();
      options.tier = tier;
      if (tier && std::holds_alternative<Now>(options.end)) options.end = end_;
      EXPECT_TRUE(expect_exact_summary(options, source).complete) << index;
    }
  }

  // Returns how often the coverage point was reached since the previous call for it.
  uint64_t take_coverage_count(const std::string& name) {
    const uint64_t count = get_coverage_counts().at(name);
    return count - std::exchange(coverage_counts_[name], count);
  }

  std::vector<std::string> list_statistics_keys() const {
    std::vector<std::string> keys;
    for (const auto& [key, bytes] : objects_) {
      if (key.starts_with(make_pack_prefix(layout_.story.id)) && key.ends_with(kStatisticsSuffix)) keys.push_back(key);
    }
    return keys;
  }

  void clear_caches() {
    for (Host* merger : list_mergers()) merger->process->kill();
    session_->get_read_state().summaries = decltype(SharedReadState::summaries)(kMiB);
  }

  const SummaryOptions by_run_{.fields = {"score"}, .group_by = {"run_id"}};
  SeededRandom& random_ = simulator_.get_random();
  std::map<std::string, std::string>& objects_ = simulator_.get_object_store().get_objects();
  std::map<std::string, uint64_t> coverage_counts_ = get_coverage_counts();
  std::vector<OracleEvent> events_;
};

TEST_F(SummaryTest, IsExactInEachTier) {
  options_.merge_after = 30s;
  options_.archive_after = 1min;
  create_stories();
  for (int round = 0; round < 4; ++round) append_round(150);
  expect_exact_summaries(kStoryPath, Tier::kKeeper);
  EXPECT_EQ(take_coverage_count("read.partial_summary_added"), 0);
  simulator_.run_for(40s);
  expect_exact_summaries(kStoryPath, Tier::kMerged);
  EXPECT_EQ(summarize_source({.end = end_, .tier = Tier::kArchive}).error().code, ErrorCode::kNotFound);
  simulator_.run_for(2min);
  expect_exact_summaries(kStoryPath, Tier::kArchive);
  EXPECT_GT(take_coverage_count("read.partial_summary_added"), 30);
}

TEST_F(SummaryTest, IsExactAcrossStoriesSplitsSlicesAndAllTiers) {
  options_.read_slice_bytes = 2 * kKiB;
  create_stories();
  for (const uint32_t shard_count : {3, 1, 2}) {
    send_request(ReshardStoryRequest{kStoryPath, shard_count});
    archive_rounds(7, 60, 0, {kStoryPath, kOtherPath});
    append_round(60, 0, {kStoryPath, kOtherPath});
    expect_exact_summaries("project");
    expect_exact_summaries();
  }
  EXPECT_GT(take_coverage_count("read.slices_read_ahead"), 0);
  EXPECT_GT(take_coverage_count("merger.statistics_read"), 0);
}

TEST_F(SummaryTest, IsExactWithPagesThatEndAtTheMemoryBudget) {
  options_.memory_budget_bytes = 100 * kKiB;
  create_stories();
  archive_rounds(8, 150, 2 * kKiB, {kStoryPath}, 20);
  expect_exact_summaries();
  EXPECT_GT(take_coverage_count("merger.summary_page_shortened"), 0);
  expect_exact_summary({.fields = {"score", "eval.loss", "layer-1"}, .group_by = {"run_id", "kind"}, .bucket = 1ns});
  EXPECT_GT(take_coverage_count("merger.summary_replaced_by_scan"), 0);
}

TEST_F(SummaryTest, IsExactInPacksWithSeveralRowGroups) {
  create_stories();
  archive_rounds(2, 600, 12 * kKiB);
  ASSERT_THAT(list_statistics_keys(), testing::Not(IsEmpty()));
  expect_exact_summaries();
  EXPECT_GT(take_coverage_count("merger.statistics_read"), 0);
}

TEST_F(SummaryTest, AManifestReplacesOnlyTheLargeStatisticsOfItsPacks) {
  create_stories();
  archive_rounds(1, 60, 16 * kKiB);
  archive_rounds(1, 4000, 64, {kStoryPath}, /*run_count=*/40);
  const std::vector<Extent> packs = get_catalog_record().extents;
  const std::string small_key = make_pack_key(packs.at(0), kStatisticsSuffix);
  ASSERT_THAT(list_statistics_keys(), ElementsAre(small_key, make_pack_key(packs.at(1), kStatisticsSuffix)));
  archive_rounds(14, 20);
  const std::string manifest_key = make_pack_key(get_catalog_record().extents.at(0), kStatisticsSuffix);
  ASSERT_THAT(list_statistics_keys(), ElementsAre(small_key, manifest_key));
  expect_exact_summaries();
  EXPECT_GT(take_coverage_count("merger.statistics_read"), 0);

  const std::map<std::string, std::string> original_objects = objects_;
  for (const std::string& key : {small_key, manifest_key}) objects_.erase(key);
  simulator_.run_for(10s);
  ASSERT_THAT(list_statistics_keys(), ElementsAre(small_key, manifest_key));
  EXPECT_TRUE(objects_.at(manifest_key) == original_objects.at(manifest_key));
}

TEST_F(SummaryTest, CountsNoEventAboveTheTimeThroughWhichAnotherStoryIsComplete) {
  create_stories(45s);
  archive_rounds(10, 30, 0, {kStoryPath, kOtherPath});
  SummaryOptions options = by_run_;
  options.wait = 0s;
  const Verdict verdict = expect_exact_summary(options, "project");
  EXPECT_TRUE(!verdict.complete && verdict.closes_at && verdict.complete_through < end_ && verdict.end > end_);
  EXPECT_EQ(take_coverage_count("read.summary_repeated_below_complete_through"), 1);
  simulator_.run_for(5s);
  EXPECT_GT(expect_exact_summary(options, "project").complete_through, verdict.complete_through);
}

TEST_F(SummaryTest, ARepetitionReadsOnlyTheNewEvents) {
  create_stories();
  archive_rounds(3, 50);
  expect_exact_summary(by_run_);
  take_coverage_count("read.partial_summary_added");
  for (int round = 0; round < 3; ++round) {
    if (round > 0) append_round(20);
    EXPECT_TRUE(expect_exact_summary(by_run_).complete);
  }
  EXPECT_EQ(take_coverage_count("read.cached_summary_continued"), 3);
  EXPECT_EQ(take_coverage_count("read.partial_summary_added"), 0);
  SummaryOptions earlier = by_run_;
  earlier.end = Now{-20s};
  EXPECT_TRUE(expect_exact_summary(earlier).complete);
}

TEST_F(SummaryTest, ARepetitionOmitsWhatHasExpiredOrWasDeleted) {
  create_stories();
  archive_rounds(6, 50, 0, {kStoryPath, kOtherPath});
  SummaryOptions fixed_start = by_run_;
  fixed_start.start = layout_.story.created_at;
  for (const SummaryOptions& options : {by_run_, fixed_start}) expect_exact_summary(options);
  expect_exact_summary(by_run_, "project");

  const auto other =
      wait_for_result<StoryLayout>([&](auto callback) { session_->resolve_story({kOtherPath}, 10s, callback); });
  send_request(DeleteStoryRequest{kOtherPath, other->story.id});
  std::erase_if(events_, [](const OracleEvent& event) { return event.story == kOtherPath; });
  EXPECT_THAT(expect_exact_summary(by_run_, "project").skipped_stories, ElementsAre(kOtherPath));

  const Timestamp cutoff = events_.at(events_.size() / 4).timestamp;
  send_request(SetRetentionRequest{kStoryPath, simulator_.get_time() - cutoff});
  simulator_.run_for(3s);
  send_request(SetRetentionRequest{kStoryPath, 0s});
  const Verdict verdict = expect_exact_summary(by_run_);
  EXPECT_TRUE(verdict.complete);
  EXPECT_GT(verdict.start, events_.front().timestamp);
  EXPECT_LT(verdict.start, events_.back().timestamp);
  EXPECT_EQ(summarize_source(fixed_start).error().code, ErrorCode::kExpired);
  std::erase_if(events_, [&](const OracleEvent& event) { return event.timestamp < verdict.start; });
  fixed_start.skip_expired = true;
  EXPECT_THAT(expect_exact_summary(fixed_start).skipped_stories, ElementsAre(kStoryPath));
}

TEST_F(SummaryTest, ALostPackIsAnErrorOrAListedRange) {
  create_stories();
  archive_rounds(5, 50);
  const Extent lost = get_catalog_record().extents.at(2);
  for (const std::string& key : {make_archive_key(lost), make_summary_key(lost)}) ASSERT_EQ(objects_.erase(key), 1);
  clear_caches();
  simulator_.run_for(5s);
  ASSERT_GT(std::erase_if(events_,
                          [&](const OracleEvent& event) {
                            return TimeRange{lost.start, lost.end}.contains(event.timestamp);
                          }),
            0);
  SummaryOptions skipping = by_run_;
  skipping.skip_lost = true;
  for (const bool is_accepted : {false, true}) {
    if (is_accepted) send_request(AcceptStoryLossRequest{kStoryPath});
    const Result<Summary> summary = summarize_source(by_run_);
    ASSERT_TRUE(!summary && summary.error().code == ErrorCode::kDataLoss);
    EXPECT_EQ(summary.error().lost_ranges.size(), 1);
    const Verdict verdict = expect_exact_summary(skipping);
    EXPECT_TRUE(!verdict.complete && verdict.lost_ranges.size() == 1 && verdict.complete_through == verdict.end);
  }
}

// A repetition confirms its cached range by a read of no events, which needs only a merger's catalog record.
TEST_F(SummaryTest, NoMergerConfirmsARepeatedSummaryAfterAnAcceptedLoss) {
  create_stories();
  archive_rounds(5, 50);
  const Extent lost = get_catalog_record().extents.at(2);
  const auto confirm_range = [&](const NodeEndpoint& merger) {
    const ReadTierRequest request{.story = layout_.story.id,
                                  .position = {lost.start},
                                  .end = lost.end,
                                  .selection = {.mode = SelectionMode::kOperationIds}};
    return wait_for_result<ReadTierReply>(
        [&](auto callback) { session_->get_rpc_client().call(merger.address, request, 10s, callback); });
  };
  ASSERT_TRUE(expect_exact_summary(by_run_).complete);
  ASSERT_EQ(layout_.mergers.size(), 3);
  for (const NodeEndpoint& merger : layout_.mergers) ASSERT_TRUE(confirm_range(merger));
  for (const std::string& key : {make_archive_key(lost), make_summary_key(lost)}) ASSERT_EQ(objects_.erase(key), 1);
  AcceptStoryLossRequest acceptance{kStoryPath};
  acceptance.object_keys = {make_archive_key(lost)};
  send_request(acceptance);
  ASSERT_TRUE(get_catalog_record().extents.at(2).is_lost);
  for (const NodeEndpoint& merger : layout_.mergers) {
    const Result<ReadTierReply> reply = confirm_range(merger);
    EXPECT_TRUE(!reply && reply.error().code == ErrorCode::kDataLoss) << merger.name;
  }
  const Result<Summary> summary = summarize_source(by_run_);
  EXPECT_TRUE(!summary && summary.error().code == ErrorCode::kDataLoss);
}

class CachedLossTest : public SummaryTest {
 protected:
  void SetUp() override {
    scenario_.coordinator_count = 2;
    create_stories();
    archive_rounds(5, 50);
    lost_ = get_catalog_record().extents.at(2);
    merger_ = layout_.mergers.back();
    request_ = {.story = layout_.story.id, .position = {lost_.start}, .end = lost_.end};
    confirmation_ = request_;
    confirmation_.selection.mode = SelectionMode::kOperationIds;
    ASSERT_TRUE(read_page(request_));
  }

  Result<ReadTierReply> read_page(const ReadTierRequest& request) {
    return wait_for_result<ReadTierReply>(
        [&](auto callback) { session_->get_rpc_client().call(merger_.address, request, 10s, callback); });
  }

  bool is_data_loss(const ReadTierRequest& request) {
    const Result<ReadTierReply> reply = read_page(request);
    return !reply && reply.error().code == ErrorCode::kDataLoss;
  }

  void cut_links(const std::string& first, const std::string& second) {
    simulator_.get_network().cut_link(first, second);
    simulator_.get_network().cut_link(second, first);
  }

  void delete_pack() {
    for (const std::string& key : {make_archive_key(lost_), make_summary_key(lost_)}) ASSERT_EQ(objects_.erase(key), 1);
  }

  bool is_given_up() { return get_catalog_record().extents.at(2).is_lost; }

  // `on_given_up` runs right after the catalog's update.
  Result<EmptyReply> accept_loss(const Task& on_given_up = {}) {
    const AcceptStoryLossRequest request{.path = kStoryPath, .object_keys = {make_archive_key(lost_)}};
    return wait_for_result<EmptyReply>([&](auto callback) {
      session_->call_coordinator(request, on_given_up ? 20s : 1min, callback);
      if (!on_given_up) return;
      ASSERT_TRUE(simulator_.run_until([&] { return is_given_up(); }));
      on_given_up();
    });
  }

  static void expect_failure_that_names(const Result<EmptyReply>& reply, const std::string& node_name) {
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, testing::HasSubstr(node_name + " ("));
  }

  // The merger answers before the catalog's update, and is cut off before it learns of it.
  void miss_accepted_loss() {
    delete_pack();
    expect_failure_that_names(accept_loss([this] { cut_off_from_servers(merger_.name); }), merger_.name);
  }

  void expect_refusal_until_healed(const std::string& node_name) {
    delete_pack();
    expect_failure_that_names(accept_loss(), node_name);
    EXPECT_FALSE(is_given_up());
    simulator_.get_network().heal_all();
    ASSERT_TRUE(accept_loss());
    ASSERT_TRUE(is_given_up());
  }

  Extent lost_;
  NodeEndpoint merger_;
  ReadTierRequest request_;
  ReadTierRequest confirmation_;
};

TEST_F(CachedLossTest, MergerThatMissedAnAcceptedLossServesNoCachedBlocks) {
  miss_accepted_loss();
  EXPECT_FALSE(read_page(request_));
  simulator_.run_for(10s);
  EXPECT_FALSE(read_page(request_));
  simulator_.get_network().heal_all();
  simulator_.run_for(5s);
  EXPECT_TRUE(is_data_loss(request_));
}

TEST_F(CachedLossTest, MergerThatMissedAnAcceptedLossServesNoObjectThatWasCopiedBack) {
  const auto object = *objects_.find(make_archive_key(lost_));
  miss_accepted_loss();
  objects_.insert(object);
  EXPECT_FALSE(read_page(request_));
  simulator_.run_for(5min);
  EXPECT_FALSE(read_page(request_));
}

TEST_F(CachedLossTest, MergerThatMissedAnAcceptedLossReportsNoGivenUpId) {
  const auto event = std::ranges::find_if(events_, [&](const auto& other) { return other.timestamp >= lost_.start; });
  const TimeRange range{lost_.start, lost_.end};
  const ReadIdsRequest request{{{layout_.story.id}, {{compute_id_fingerprint(event->operation_id)}}, range, range}};
  const auto read_ids = [&] {
    return wait_for_result<IdSearchResult>(
        [&](auto callback) { session_->get_rpc_client().call(merger_.address, request, 10s, callback); });
  };
  ASSERT_EQ(read_ids()->records.size(), 1);
  const auto object = *objects_.find(make_archive_key(lost_));
  miss_accepted_loss();
  objects_.insert(object);
  EXPECT_FALSE(read_ids());
}

TEST_F(CachedLossTest, MergerNeedsNoMetadataStoreAMinuteAfterACommandThatGaveUpNothing) {
  const auto object = *objects_.find(make_archive_key(lost_));
  cut_links("coordinator-1", SimulatedMetadata::kMachineName);
  delete_pack();
  EXPECT_FALSE(accept_loss());
  objects_.insert(object);
  EXPECT_TRUE(read_page(request_));
  simulator_.run_for(70s);
  cut_off_from_servers(merger_.name);
  simulator_.run_for(10s);
  EXPECT_TRUE(read_page(request_));
}

// See journal/bugs/node-misses-accepted-loss.md.
TEST_F(CachedLossTest, KnownIssueRemovedMergerServesNoObjectThatWasCopiedBack) {
  const auto object = *objects_.find(make_archive_key(lost_));
  cut_off_from_servers(merger_.name);
  simulator_.run_for(1min);
  send_request(ChangeNodeRequest{merger_.name, NodeChange::kRemoveLost});
  delete_pack();
  ASSERT_TRUE(accept_loss());
  objects_.insert(object);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(read_page(request_)), "read_page");
}

TEST_F(CachedLossTest, MergerThatMissedAnAcceptedLossSummarizesNoLostRange) {
  ASSERT_TRUE(read_page(confirmation_));
  miss_accepted_loss();
  const Result<ReadTierReply> during_cut = read_page(confirmation_);
  EXPECT_TRUE(!during_cut && during_cut.error().code == ErrorCode::kUnavailable);
  simulator_.get_network().heal_all();
  simulator_.run_for(5s);
  EXPECT_TRUE(is_data_loss(confirmation_));
}

TEST_F(CachedLossTest, MergerThatMissedAnAcceptedLossContinuesNoScan) {
  request_.max_bytes = 1;
  const Result<ReadTierReply> first_page = read_page(request_);
  ASSERT_TRUE(first_page && first_page->next_position.timestamp < lost_.end);
  miss_accepted_loss();
  request_.position = first_page->next_position;
  EXPECT_FALSE(read_page(request_));
}

TEST_F(CachedLossTest, MergerContinuesNoScanAfterAnAcceptedLoss) {
  request_.max_bytes = 1;
  const Result<ReadTierReply> first_page = read_page(request_);
  ASSERT_TRUE(first_page && first_page->next_position.timestamp < lost_.end);
  delete_pack();
  ASSERT_TRUE(accept_loss());
  cut_off_from_servers(merger_.name);
  request_.position = first_page->next_position;
  EXPECT_FALSE(read_page(request_));
}

TEST_F(CachedLossTest, MergerThatReachesNoOtherMergerLearnsOfTheLossFromTheMetadataStore) {
  delete_pack();
  const auto cut_from_mergers = [this] {
    for (const NodeEndpoint& merger : layout_.mergers) {
      if (merger.name != merger_.name) cut_links(merger.name, merger_.name);
    }
  };
  expect_failure_that_names(accept_loss(cut_from_mergers), merger_.name);
  EXPECT_TRUE(is_data_loss(confirmation_));
  EXPECT_TRUE(is_data_loss(request_));
}

TEST_F(CachedLossTest, MergerLearnsOfTheLossAfterTheOtherMergersHaveRestarted) {
  miss_accepted_loss();
  for (Host* host : list_mergers()) {
    if (host->get_name() != merger_.name) host->machine.kill_processes();
  }
  simulator_.run_for(5s);
  simulator_.get_network().heal_all();
  simulator_.run_for(5s);
  EXPECT_TRUE(is_data_loss(request_));
  EXPECT_TRUE(is_data_loss(confirmation_));
}

TEST_F(CachedLossTest, CachedBlocksAreUsedAgainAfterACutWithoutALoss) {
  cut_off_from_servers(merger_.name);
  simulator_.run_for(10s);
  ASSERT_TRUE(read_page(request_));
  simulator_.get_network().heal_all();
  simulator_.run_for(10s);
  ASSERT_EQ(objects_.erase(make_archive_key(lost_)), 1);
  EXPECT_TRUE(read_page(request_));
}

TEST_F(CachedLossTest, NoMergerServesAnObjectThatWasCopiedBackAfterAnAcceptedLoss) {
  const std::string key = make_archive_key(lost_);
  const auto object = objects_.at(key);
  cut_off_from_servers(merger_.name);
  expect_refusal_until_healed(merger_.name);
  cut_off_from_servers(merger_.name);
  objects_.emplace(key, object);
  simulator_.run_for(10s);
  EXPECT_FALSE(read_page(request_));
  simulator_.get_network().heal_all();
  simulator_.run_for(5s);
  EXPECT_TRUE(is_data_loss(request_));
}

TEST_F(CachedLossTest, NoCoordinatorSuppliesARecordFromBeforeAnAcceptedLoss) {
  const std::string coordinator = "coordinator-1";
  cut_links(coordinator, SimulatedMetadata::kMachineName);
  simulator_.run_for(10s);
  delete_pack();
  EXPECT_FALSE(accept_loss());
  EXPECT_FALSE(is_given_up());
  simulator_.get_network().heal_all();
  ASSERT_TRUE(accept_loss());
  cut_off_from_servers(merger_.name);
  cut_off_from_servers(coordinator);
  simulator_.get_network().heal_link(merger_.name, coordinator);
  simulator_.get_network().heal_link(coordinator, merger_.name);
  simulator_.run_for(10s);
  EXPECT_FALSE(read_page(request_));
  EXPECT_FALSE(read_page(confirmation_));
}

TEST_F(CachedLossTest, RestartedMergerTakesNoRecordFromACoordinatorThatMissedTheLoss) {
  const std::string coordinator = "coordinator-1";
  const auto object = *objects_.find(make_archive_key(lost_));
  delete_pack();
  EXPECT_FALSE(accept_loss([&] { cut_links(coordinator, SimulatedMetadata::kMachineName); }));
  objects_.insert(object);
  const auto read_registration = [&] { return simulator_.get_metadata().get_key(make_node_key(merger_.name))->value; };
  const std::string registration = read_registration();
  cluster_->get_host(merger_.name).process->kill();
  ASSERT_TRUE(simulator_.run_until([&] { return read_registration() != registration; }));
  simulator_.run_for(10ms);
  cut_off_from_servers(merger_.name);
  simulator_.get_network().heal_link(merger_.name, coordinator);
  simulator_.get_network().heal_link(coordinator, merger_.name);
  for (int attempt = 0; attempt < 5; ++attempt) {
    simulator_.run_for(5s);
    EXPECT_FALSE(read_page(request_));
  }
}

TEST_F(CachedLossTest, ARemovedMergerNeedNotTakeNotice) {
  Host& host = cluster_->get_host(merger_.name);
  host.restart_time = simulator_.get_time() + 1h;
  host.process->kill();
  delete_pack();
  expect_failure_that_names(accept_loss(), merger_.name);
  send_request(ChangeNodeRequest{merger_.name, NodeChange::kRemoveLost});
  EXPECT_TRUE(accept_loss());
}

TEST_F(CachedLossTest, IdHolderThatMissedAnAcceptedLossFreesTheLostIds) {
  const auto lost_event = std::ranges::find_if(
      events_, [&](const OracleEvent& event) { return event.timestamp >= lost_.start && event.timestamp < lost_.end; });
  ASSERT_NE(lost_event, events_.end());
  StoryWriter writer(*session_, kStoryPath, {});
  const auto append_lost_id = [&] {
    std::optional<AppendResult> result;
    writer.append_event({.payload = "other content", .operation_id = lost_event->operation_id},
                        [&](const AppendResult& appended) { result = appended; });
    EXPECT_TRUE(simulator_.run_until([&] { return result.has_value(); }));
    return result.value();
  };
  SimulatedProcess& id_holder = *cluster_->get_host(layout_.mergers.front().name).process;
  delete_pack();
  EXPECT_FALSE(accept_loss([&] { id_holder.pause(); }));
  id_holder.resume();
  EXPECT_TRUE(append_lost_id());
  simulator_.run_for(10s);
  EXPECT_TRUE(append_lost_id());
}

TEST_F(SummaryTest, IsRepeatedWhileNoMergerReachesTheMetadataStoreOrACoordinator) {
  create_stories();
  archive_rounds(5, 50);
  for (const NodeEndpoint& merger : layout_.mergers) {
    const ReadTierRequest request{.story = layout_.story.id, .position = {layout_.story.created_at}, .end = end_};
    ASSERT_TRUE(wait_for_result<ReadTierReply>(
        [&](auto callback) { session_->get_rpc_client().call(merger.address, request, 10s, callback); }));
  }
  SummaryOptions options = by_run_;
  options.end = end_;
  ASSERT_TRUE(expect_exact_summary(options).complete);
  for (const NodeEndpoint& merger : layout_.mergers) cut_off_from_servers(merger.name);
  simulator_.run_for(3s);
  EXPECT_TRUE(expect_exact_summary(options).complete);
}

TEST_F(SummaryTest, RefusesOnlyLargeSummariesWhileOtherReadsHoldTheBudget) {
  create_stories();
  append_round(6000);
  std::atomic<size_t>& selected_bytes = session_->get_read_state().budget->selected_bytes;
  selected_bytes = ReadBudget::kCapacityBytes;
  const SummaryOptions large{.fields = {"score", "eval.loss"}, .bucket = 1ns};
  EXPECT_EQ(summarize_source(large).error().code, ErrorCode::kOverloaded);
  expect_exact_summary(by_run_);
  EXPECT_EQ(selected_bytes.exchange(0), ReadBudget::kCapacityBytes);
  expect_exact_summary(large);
}

// The story has two manifests, and a few packs after them.
class StatisticsTest : public SummaryTest {
 protected:
  void SetUp() override {
    create_stories();
    archive_rounds(34, 60, 200);
    ASSERT_EQ(list_statistics_keys().size(), 2);
  }
};

TEST_F(StatisticsTest, ASummaryReadsNoPackOfAManifest) {
  clear_caches();
  simulator_.run_for(5s);
  const size_t previous_read_count = simulator_.get_object_store().get_read_count();
  EXPECT_TRUE(
      expect_exact_summary({.fields = {"score", "absent"}, .bucket = 1min, .filter = {.kinds = {"step"}}}).complete);
  EXPECT_EQ(take_coverage_count("merger.statistics_read"), 2);
  EXPECT_LT(simulator_.get_object_store().get_read_count() - previous_read_count, 17);
  expect_exact_summaries();
}

TEST_F(StatisticsTest, LostOrDamagedStatisticsChangeNoAnswerAndAreWrittenAgain) {
  const std::string key = list_statistics_keys().back();
  const std::string original = objects_.at(key);
  const std::vector<std::function<void(std::string&)>> damages = {
      [&](std::string& /*bytes*/) { objects_.erase(key); },
      [&](std::string& bytes) {  // As release 0.5.0 wrote them.
        StatisticsIndex index = *decode_statistics_index(parse_pack_key(key).value(), bytes);
        index.has_all_values = false;
        bytes = encode_statistics_object(index, bytes.substr(*decode_sections_offset(bytes)));
      },
      [](std::string& bytes) { bytes.resize(5); },
      [](std::string& bytes) { bytes.resize(kStatisticsPrefixBytes); },
      [](std::string& bytes) { bytes.front() ^= 1; },
      [](std::string& bytes) { bytes[100] ^= 1; },
      [](std::string& bytes) { bytes[sizeof(uint64_t) + load_value<uint64_t>(bytes.data()) + 20] ^= 1; }};
  // The summary needs the first section and the last one.
  const KindStatistics wide = decode_statistics_index(parse_pack_key(key).value(), original)->kinds.back();
  const auto last_column =
      std::ranges::max_element(wide.columns, {}, [](const auto& column) { return column.second.offset; });
  ASSERT_GT(last_column->second.offset, kStatisticsPrefixBytes);
  for (const auto& damage : damages) {
    clear_caches();
    damage(objects_.at(key));
    EXPECT_TRUE(expect_exact_summary({.fields = {last_column->first}}).complete);
    simulator_.run_for(10s);
    ASSERT_TRUE(objects_.contains(key) && objects_.at(key) == original) << &damage - damages.data();
  }
}

TEST_F(StatisticsTest, NoStatisticsOutliveTheirExpiredEvents) {
  const std::vector<std::string> keys = list_statistics_keys();
  send_request(SetRetentionRequest{kStoryPath, simulator_.get_time() - events_.at(120).timestamp});
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().expired_through > Timestamp(); }, 1min));
  send_request(SetRetentionRequest{kStoryPath, 0s});
  simulator_.run_for(6s);
  EXPECT_THAT(list_statistics_keys(), ElementsAre(keys.back()));
  EXPECT_GT(expect_exact_summary(by_run_).start, events_.front().timestamp);
}

}  // namespace
}  // namespace storylog::simulation
