#include "json/text_transcoder.h"

#include <gtest/gtest.h>

#include "core/names.h"

namespace storylog {
namespace {

using namespace std::string_view_literals;

std::string convert_in_chunks(std::string_view input, size_t chunk_bytes) {
  TextTranscoder transcoder;
  std::string output;
  for (size_t offset = 0; offset < input.size(); offset += chunk_bytes) {
    output += transcoder.convert_bytes(input.substr(offset, chunk_bytes));
  }
  return output.append(transcoder.finish_input());
}

TEST(TextTranscoderTest, GivesTheSameUtf8ForEveryEncodingAndChunkSize) {
  const std::string_view expected = "\uFEFFé\U0001F600\n";
  for (const std::string_view input :
       {expected, "\xff\xfe\xe9\0\x3d\xd8\0\xde\n\0"sv, "\xfe\xff\0\xe9\xd8\x3d\xde\0\0\n"sv}) {
    for (size_t chunk_bytes = 1; chunk_bytes <= input.size(); ++chunk_bytes) {
      EXPECT_EQ(convert_in_chunks(input, chunk_bytes), expected);
    }
  }
}

TEST(TextTranscoderTest, UnpairedSurrogateInvalidatesOnlyItsOwnLine) {
  for (const std::string_view input : {"\xff\xfe\x3d\xd8\n\0z\0"sv, "\xff\xfe\0\xde\n\0z\0"sv}) {
    const std::string output = convert_in_chunks(input, 1);
    EXPECT_FALSE(is_valid_utf8(output));
    EXPECT_TRUE(output.ends_with("\nz"));
  }
}

TEST(TextTranscoderTest, DropsNoByteAtTheEndOfTheInput) {
  EXPECT_EQ(convert_in_chunks("{", 1), "{");
  for (const std::string_view input : {"\xff\xfez\0{"sv, "\xff\xfez\0\x3d\xd8"sv}) {
    EXPECT_FALSE(is_valid_utf8(convert_in_chunks(input, 1)));
  }
}

}  // namespace
}  // namespace storylog
