#include "json/event_splitter.h"

#include <gmock/gmock.h>

#include <vector>

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> split_in_pieces(std::string_view input, size_t piece_size_bytes) {
  std::vector<std::string> events;
  EventSplitter splitter(20, [&](uint64_t line_number, const Result<std::string_view>& text) {
    events.push_back(std::to_string(line_number) + " " + (text ? std::string(*text) : text.error().message));
  });
  for (size_t offset = 0; offset < input.size(); offset += piece_size_bytes) {
    splitter.add_bytes(input.substr(offset, piece_size_bytes));
  }
  splitter.finish_input();
  return events;
}

std::vector<std::string> split_events(std::string_view input) {
  std::vector<std::string> events = split_in_pieces(input, input.size());
  EXPECT_EQ(split_in_pieces(input, 1), events);
  return events;
}

TEST(EventSplitterTest, SplitsAnArrayOutsideStringsAndNestedValues) {
  EXPECT_THAT(split_events("\xEF\xBB\xBF\r\n[\n{\"a\":[1,2]},\n{\"b\":\"\\\"],\\\\\"}]\r\n"),
              ElementsAre(R"(1 {"a":[1,2]})", "2 \n{\"b\":\"\\\"],\\\\\"}"));
  EXPECT_THAT(split_events("[ ]"), ElementsAre());
}

TEST(EventSplitterTest, ReadsOtherInputAsLines) {
  EXPECT_THAT(split_events("\n[INFO] start\n{}"), ElementsAre("2 [INFO] start", "3 {}"));
  EXPECT_THAT(split_events("["), ElementsAre("1 ["));
}

TEST(EventSplitterTest, OversizedElementFailsAlone) {
  EXPECT_THAT(split_events(R"([{"a":"0123456789012345"},{}])"), ElementsAre(HasSubstr("1 the element has 24"), "2 {}"));
}

TEST(EventSplitterTest, ReportsATruncatedArrayAndTrailingText) {
  EXPECT_THAT(split_events("[{},{}"), ElementsAre("1 {}", "2 {}", HasSubstr("3 the input ends")));
  EXPECT_THAT(split_events("[{}] [{}]\n{}"), ElementsAre("1 {}", HasSubstr("2 text follows"), "3 {}"));
}

TEST(EventSplitterTest, ReadsTheLinesAfterAnArray) {
  EXPECT_THAT(split_events("[]\r\n{}\n\n{}"), ElementsAre("1 the line is an empty array", "2 {}", "4 {}"));
  EXPECT_THAT(split_events("[{},{}]\n[{}]\n{}"), ElementsAre("1 {}", "2 {}", "3 [{}]", "4 {}"));
  EXPECT_THAT(split_events("[]\n\n"), ElementsAre());
}

}  // namespace
}  // namespace storylog
