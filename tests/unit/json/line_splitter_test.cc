#include "json/line_splitter.h"

#include <gmock/gmock.h>

#include <map>

namespace storylog {
namespace {

using testing::Pair;

TEST(LineSplitterTest, GivesTheSameLinesForEveryChunkSize) {
  const std::string_view input = "\xEF\xBB\xBFone\n\n \t\r\ntwo\r\n12345678901\n1234567890\nlast";
  for (size_t chunk_bytes = 1; chunk_bytes <= input.size(); ++chunk_bytes) {
    std::map<uint64_t, std::string> lines;
    LineSplitter splitter(10, [&](uint64_t line_number, const Result<std::string_view>& line) {
      lines[line_number] = line ? *line : line.error().message;
    });
    for (size_t offset = 0; offset < input.size(); offset += chunk_bytes) {
      splitter.add_bytes(input.substr(offset, chunk_bytes));
    }
    splitter.finish_input();
    EXPECT_THAT(
        lines, testing::ElementsAre(Pair(1, "one"), Pair(4, "two\r"), Pair(5, "the line has 11 bytes; the limit is 10"),
                                    Pair(6, "1234567890"), Pair(7, "last")));
  }
}

}  // namespace
}  // namespace storylog
