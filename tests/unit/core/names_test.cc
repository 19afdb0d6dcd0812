#include "core/names.h"

#include <gmock/gmock.h>

#include "storylog/event.h"

namespace storylog {
namespace {

using testing::HasSubstr;

TEST(NamesTest, AcceptsAnyPrintableUtf8UpToTheLimit) {
  EXPECT_TRUE(validate_story_path("実験/sweep 7"));
  EXPECT_TRUE(validate_story_path("../.."));
  EXPECT_TRUE(validate_name("name", std::string(kMaxNameBytes, 'a')));
  EXPECT_TRUE(validate_text_field("kind", ""));
}

TEST(NamesTest, ErrorNamesTheCause) {
  const auto get_message = [](std::string_view path) { return validate_story_path(path).error().message; };
  EXPECT_THAT(get_message("chronicle"), HasSubstr("CHRONICLE/STORY"));
  EXPECT_THAT(get_message("/story"), HasSubstr("chronicle name is empty"));
  EXPECT_THAT(get_message("chronicle/"), HasSubstr("story name is empty"));
  EXPECT_THAT(get_message("a/b/c"), HasSubstr("contains '/'"));
  EXPECT_THAT(get_message("a/b\n"), HasSubstr("U+000A"));
  EXPECT_THAT(get_message("a/b\xc2\x85"), HasSubstr("U+0085"));
  EXPECT_THAT(get_message("a/\xff"), HasSubstr("UTF-8"));
  EXPECT_THAT(get_message("a/" + std::string(kMaxNameBytes + 1, 'b')), HasSubstr("129 bytes"));
}

}  // namespace
}  // namespace storylog
