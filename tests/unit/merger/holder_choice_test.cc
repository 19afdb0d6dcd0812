#include "merger/files/holder_choice.h"

#include <gtest/gtest.h>

#include <random>

namespace storylog {
namespace {

// Returns the highest number of second copies on one merger, relative to the mean. Each letter is a merger's zone.
double measure_imbalance(std::string_view zones) {
  constexpr int kFilesPerMerger = 1000;
  std::vector<NodeRecord> records(zones.size());
  NodeRecordList mergers;
  for (size_t index = 0; index < zones.size(); ++index) {
    records[index].name = records[index].machine = fmt::format("merger-{:02}", index);
    records[index].zone = zones.substr(index, 1);
    mergers.push_back(&records[index]);
  }
  std::mt19937_64 random(1);
  std::map<const NodeRecord*, int> counts;
  for (size_t builder = 0; builder < mergers.size(); ++builder) {
    for (int file = 0; file < kFilesPerMerger; ++file) {
      const NodeRecordList holders = choose_file_holders(FailureDomain::kZone, mergers, std::ref(random));
      EXPECT_EQ(holders.at(0), mergers.front());
      EXPECT_NE(holders.at(0)->zone, holders.at(1)->zone);
      ++counts[holders.at(1)];
    }
    std::rotate(mergers.begin(), mergers.begin() + 1, mergers.end());
  }
  int max_count = 0;
  for (const auto& [merger, count] : counts) max_count = std::max(max_count, count);
  return 1.0 * max_count / kFilesPerMerger;
}

TEST(HolderChoice, SecondCopiesAreSpreadIfNamesAreGroupedByZone) {
  EXPECT_LT(measure_imbalance("aaaaaaaaabbbbbbbbbccccccccc"), 1.15);
}

TEST(HolderChoice, EachMergerHasOnePartnerIfZonesAlternate) { EXPECT_EQ(measure_imbalance("abcabcabc"), 1.0); }

}  // namespace
}  // namespace storylog
