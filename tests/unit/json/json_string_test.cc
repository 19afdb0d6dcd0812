#include "json/json_string.h"

#include <gtest/gtest.h>

#include <random>

#include "json/json.h"

namespace storylog {
namespace {

TEST(JsonString, AgreesWithBoostOnRandomText) {
  constexpr std::array<std::string_view, 12> kPieces = {"\"",   "\\", "\n", "\t", "/",          " ",
                                                        "\x7f", "é",  "😀",  "u",  "plain text", "#!]["};
  std::mt19937 random(1);
  std::string content;
  for (size_t round = 0; round < 500; ++round) {
    std::string text;
    for (size_t count = random() % (round % 2 == 0 ? 10 : 4000); count > 0; --count)
      text += kPieces[random() % kPieces.size()];
    std::string encoded;
    append_json_string(encoded, text);
    ASSERT_EQ(encoded, json::serialize(json::string(text)));
    ASSERT_EQ(try_decode_json_string(encoded + R"(,"next")", content), encoded.size());
    ASSERT_EQ(content, text);
    ASSERT_FALSE(try_decode_json_string(encoded.substr(0, random() % encoded.size()), content));
  }
}

TEST(JsonString, EscapesEveryControlCharacter) {
  for (char character = 0; character < ' '; ++character) {
    const std::string text(5000, character);
    std::string encoded;
    append_json_string(encoded, text);
    ASSERT_EQ(encoded, json::serialize(json::string(text)));
  }
}

TEST(JsonString, LeavesUnicodeEscapesAndErrorsToTheParser) {
  std::string content;
  for (const std::string_view text :
       {R"("\u0041")", R"("\x")", "\"a\nb\"", "\"long enough\tfor a word\"", "\"\xff\"", "1", ""}) {
    EXPECT_FALSE(try_decode_json_string(text, content)) << text;
  }
  EXPECT_EQ(try_decode_json_string(R"("\/")", content), 4);
  EXPECT_EQ(content, "/");
}

}  // namespace
}  // namespace storylog
