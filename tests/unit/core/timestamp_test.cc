#include "storylog/timestamp.h"

#include <gtest/gtest.h>

#include "core/units.h"

namespace storylog {
namespace {

TEST(TimestampTest, FormatsNineFractionalDigitsInUtc) {
  EXPECT_EQ(format_timestamp(Timestamp()), "1970-01-01T00:00:00.000000000Z");
  EXPECT_EQ(format_timestamp(make_timestamp(1'000'000'000'000'000'004)), "2001-09-09T01:46:40.000000004Z");
}

TEST(TimestampTest, ParsesEquivalentForms) {
  for (const char* text : {"1000000000500000000", "2001-09-09T01:46:40.5Z", "2001-09-09t07:16:40.500+05:30",
                           "2001-09-08 17:46:40.500000000-08:00"}) {
    EXPECT_EQ(*parse_timestamp(text), make_timestamp(1'000'000'000'500'000'000)) << text;
  }
}

TEST(TimestampTest, RejectsMalformedAndOutOfRangeTimes) {
  for (const char* text :
       {"", "-1", "99999999999999999999", "2027-01-08", "2027-01-08T01:02:03", "2027-02-29T00:00:00Z",
        "2027-01-08T01:02:03.0123456789Z", "1970-01-01T00:00:00+01:00", "2262-01-01T00:00:00Z"}) {
    EXPECT_FALSE(parse_timestamp(text)) << text;
  }
}

TEST(DurationTest, RoundTripsEveryUnit) {
  for (const char* text : {"0s", "7ns", "7us", "1500ms", "7s", "7m", "7h", "7d"}) {
    EXPECT_EQ(format_duration(*parse_duration(text)), text);
  }
  EXPECT_EQ(*parse_duration("0.015s"), 15ms);
}

TEST(DurationTest, RejectsMissingUnitsAndOutOfRangeValues) {
  for (const char* text : {"", "5", "ms", "-1s", "5 s", "1w", "nans", "infs", "40000d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

}  // namespace
}  // namespace storylog
