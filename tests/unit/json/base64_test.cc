#include "json/base64.h"

#include <gtest/gtest.h>

namespace storylog {
namespace {

TEST(Base64Test, RoundTripsEveryLengthAndByteValue) {
  EXPECT_EQ(encode_base64("\xfb\xff"), "+/8=");
  for (std::string bytes; bytes.size() <= 256; bytes.push_back(static_cast<char>(bytes.size()))) {
    EXPECT_EQ(*decode_base64(encode_base64(bytes)), bytes);
  }
}

TEST(Base64Test, RejectsMalformedText) {
  for (const char* text :
       {"A", "AAA", "A===", "AA=A", "AA==AAAA", "AA A", "AA-_", "    AAAA", "AAAA\n\n\n\n", "AAAA----"}) {
    EXPECT_FALSE(decode_base64(text)) << text;
  }
}

}  // namespace
}  // namespace storylog
