#include "rpc/frame.h"

#include <gtest/gtest.h>

namespace storylog::rpc {
namespace {

std::string encode_frame() { return encode_frame_prefix({.method = 7, .call_id = 9}, "body", "bulk") + "bulk"; }

TEST(FrameTest, DecodesAStreamThatIsSplitAtAnyOffset) {
  const std::string stream = encode_frame() + encode_frame();
  for (size_t offset = 0; offset <= stream.size(); ++offset) {
    FrameDecoder decoder;
    std::vector<Frame> frames;
    for (std::string_view part :
         {std::string_view(stream).substr(0, offset), std::string_view(stream).substr(offset)}) {
      while (std::optional<Frame> frame = *decoder.decode_frame(part)) frames.push_back(*frame);
    }
    ASSERT_EQ(frames.size(), 2);
    for (const Frame& frame : frames) {
      EXPECT_EQ(frame.header.call_id, 9);
      EXPECT_EQ(frame.message.body.view(), "body");
      EXPECT_EQ(frame.message.attachment.view(), "bulk");
    }
  }
}

TEST(FrameTest, RejectsEveryFlippedBit) {
  for (size_t bit_index = 0; bit_index < 8 * encode_frame().size(); ++bit_index) {
    std::string bytes = encode_frame();
    bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    std::string_view input = bytes;
    EXPECT_FALSE(FrameDecoder().decode_frame(input)) << bit_index;
  }
}

}  // namespace
}  // namespace storylog::rpc
