#include "summary/summary_rows.h"

#include <gmock/gmock.h>

#include <random>

#include "core/event_record.h"
#include "core/units.h"
#include "summary/event_aggregator.h"
#include "summary/partial_summary.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The run "none" has no score, and each later run's event is one second later.
SummaryTable create_runs(const SummaryOptions& options) {
  EventAggregator aggregator(*create_summary_table(options));
  Timestamp timestamp(100s);
  for (const auto& [run_id, payload] : std::vector<std::pair<std::string, std::string>>{
           {"b", R"({"score":2})"}, {"none", "text"}, {"c", R"({"score":-1})"}, {"a", R"({"score":2})"}, {"c", "{}"}})
    aggregator.add_event({timestamp += 1s, "id", "probe", run_id, payload}, 0);
  return aggregator.get_table();
}

std::vector<std::string> list_runs(SummaryOptions options, std::optional<Timestamp> silent_since = std::nullopt) {
  options.fields = {"score"};
  options.group_by = {"run_id"};
  std::vector<std::string> run_ids;
  for (const SummaryRow& row : build_summary_rows(create_runs(options), options, silent_since).rows)
    run_ids.push_back(row.run_id.value());
  return run_ids;
}

TEST(SummaryRows, SortsTheRowWithoutARunIdOrKindLast) {
  for (const std::string name : {"run_id", "kind"}) {
    const SummaryOptions options{.group_by = {name}, .order_by = name};
    EventAggregator aggregator(*create_summary_table(options));
    aggregator.add_event({Timestamp(1s), "id", "", "", "{}"}, 0);
    aggregator.add_event({Timestamp(2s), "id", "a", "a", "{}"}, 0);
    EXPECT_EQ(build_summary_rows(aggregator.get_table(), options, std::nullopt).rows.at(0).last_timestamp,
              Timestamp(2s));
  }
}

TEST(SummaryRows, SortsRowsWithoutTheValueLastAndTiesByGroup) {
  EXPECT_THAT(list_runs({}), ElementsAre("a", "b", "c", "none"));
  EXPECT_THAT(list_runs({.order_by = "score.max"}), ElementsAre("c", "a", "b", "none"));
  EXPECT_THAT(list_runs({.order_by = "-score.sum"}), ElementsAre("a", "b", "c", "none"));
  EXPECT_THAT(list_runs({.order_by = "score.count"}), ElementsAre("none", "a", "b", "c"));
  EXPECT_THAT(list_runs({.order_by = "-count", .limit = 2}), ElementsAre("c", "a"));
  EXPECT_THAT(list_runs({.order_by = "-run_id", .limit = 9}), ElementsAre("none", "c", "b", "a"));
  EXPECT_THAT(list_runs({.order_by = "last_timestamp"}), ElementsAre("b", "none", "a", "c"));
}

TEST(SummaryRows, SilentGroupsHaveNoEventAtOrAfterTheTime) {
  EXPECT_THAT(list_runs({}, Timestamp(104s)), ElementsAre("b", "none"));
  EXPECT_THAT(list_runs({}, Timestamp(104s + 1ns)), ElementsAre("a", "b", "none"));
}

TEST(SummaryRows, NamesTheInvalidOption) {
  for (const auto& [options, text] : std::vector<std::pair<SummaryOptions, std::string>>{
           {{.fields = {""}}, "has 0 bytes"},
           {{.fields = {"a", "a"}}, "more than once"},
           {{.fields = {"\xff"}}, "UTF-8"},
           {{.fields = std::vector<std::string>(33, "a")}, "the limit is 32"},
           {{.group_by = {"run"}}, "group_by has \"run\""},
           {{.bucket = 0s}, "bucket="},
           {{.fields = {"score"}, .order_by = "score"}, "order_by=\"score\""},
           {{.fields = {"score"}, .order_by = "score.mean"}, "order_by="},
           {{.order_by = "-run_id"}, "order_by="},
           {{.order_by = "bucket_start"}, "order_by="},
           {{.limit = 0}, "limit=0"}}) {
    const Result<SummaryTable> table = create_summary_table(options);
    ASSERT_FALSE(table) << text;
    EXPECT_EQ(table.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(table.error().message, HasSubstr(text));
  }
}

TEST(SummaryRows, APartialSummaryOfRelease050DoesNotHaveAllValues) {
  const SummaryTable table = create_runs({.fields = {"score"}});
  const std::string record = make_partial_summary(table);
  EXPECT_TRUE(has_all_values(table, (*EventRecords(record).begin()).payload));
  EXPECT_FALSE(has_all_values(table, encode_summary_table(table)));
}

TEST(SummaryRows, ADamagedPartialSummaryIsAnErrorOrHasAnyContent) {
  const SummaryOptions options{.fields = {"score"}, .group_by = {"kind"}, .bucket = 1h};
  const std::string encoding = encode_summary_table(create_runs(options));
  std::mt19937_64 random(1);
  for (size_t size = 0; size < encoding.size(); ++size) {
    SummaryTable table = *create_summary_table(options);
    EXPECT_FALSE(add_summary_table(table, encoding.substr(0, size)));
  }
  for (int round = 0; round < 5000; ++round) {
    std::string damaged = encoding;
    damaged[random() % damaged.size()] = static_cast<char>(random());
    SummaryTable table = *create_summary_table(options);
    const Result<void> added = add_summary_table(table, damaged);
    EXPECT_TRUE(added ? build_summary_rows(table, options, std::nullopt).rows.size() <= 1
                      : added.error().code == ErrorCode::kDataLoss);
  }
}

}  // namespace
}  // namespace storylog
