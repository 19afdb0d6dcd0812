#include "core/event_record.h"

#include <gtest/gtest.h>

namespace storylog {
namespace {

TEST(EventRecordTest, RecordsRoundTrip) {
  const std::string longest_name(kMaxNameBytes, 'n');
  const std::vector<EventView> expected = {{make_timestamp(5), "id", "kind", "run", std::string_view("\0\xff", 2)},
                                           {kUnstamped, longest_name, "", longest_name, ""},
                                           {kUnstamped, "id", "", "run", "payload", make_timestamp(0)}};
  std::string records;
  for (const EventView& event : expected) append_event_record(records, event);
  ASSERT_EQ(*count_event_records(records), expected.size());
  std::vector<EventView> actual;
  for (const EventView event : EventRecords(records)) actual.push_back(event);
  EXPECT_EQ(actual, expected);
  EXPECT_TRUE(records.ends_with(get_encoded_record(actual.back())));
}

TEST(EventRecordTest, DetectsEveryTruncation) {
  std::string record;
  append_event_record(record, {make_timestamp(5), "id", "kind", "run", "payload", make_timestamp(4)});
  for (size_t size_bytes = 1; size_bytes < record.size(); ++size_bytes) {
    EXPECT_FALSE(count_event_records(record.substr(0, size_bytes))) << size_bytes;
  }
}

TEST(EventRecordTest, ValidatesLimits) {
  EXPECT_TRUE(validate_event({.operation_id = "id", .payload = std::string(kMaxPayloadBytes, 'p')}));
  EXPECT_FALSE(validate_event({.operation_id = "id", .payload = std::string(kMaxPayloadBytes + 1, 'p')}));
  EXPECT_FALSE(validate_event({.operation_id = ""}));
  EXPECT_FALSE(validate_event({.operation_id = "id", .kind = "\xff"}));
  EXPECT_FALSE(validate_event({.operation_id = "id", .run_id = std::string(kMaxNameBytes + 1, 'r')}));
}

TEST(EventRecordTest, ContentChecksumCoversFieldBoundariesButNotIdentity) {
  const uint64_t checksum = compute_content_checksum({make_timestamp(1), "first", "ab", "c", "d"});
  EXPECT_EQ(checksum, compute_content_checksum({make_timestamp(2), "second", "ab", "c", "d", make_timestamp(3)}));
  EXPECT_NE(checksum, compute_content_checksum({make_timestamp(1), "first", "a", "bc", "d"}));
}

TEST(EventRecordTest, FilterRequiresAMatchInEachNonEmptyList) {
  const EventFilter filter{.kinds = {"launch", "crash"}, .run_ids = {"run"}};
  EXPECT_TRUE(matches_filter(filter, "crash", "run"));
  EXPECT_FALSE(matches_filter(filter, "probe", "run"));
  EXPECT_FALSE(matches_filter(filter, "crash", ""));
  EXPECT_TRUE(matches_filter({}, "probe", ""));
}

}  // namespace
}  // namespace storylog
