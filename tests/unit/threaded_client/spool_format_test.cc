#include "client/spool/spool_format.h"

#include <gtest/gtest.h>

namespace storylog::client {
namespace {

constexpr uint64_t kStartOffset = 1000;
constexpr size_t kEventCount = 3;
constexpr EventView kEvent{kUnstamped, "id", "step", "run-1", "payload"};

std::string encode_frames() {
  std::string bytes;
  std::string frame;
  for (size_t index = 0; index < kEventCount; ++index) {
    encode_spool_frame(kEvent, kStartOffset + bytes.size(), frame);
    bytes += frame;
  }
  return bytes;
}

TEST(SpoolFormatTest, EveryTruncationIsATornFrame) {
  const std::string bytes = encode_frames();
  const size_t frame_bytes = bytes.size() / kEventCount;
  for (size_t size_bytes = 0; size_bytes <= bytes.size(); ++size_bytes) {
    const SpoolChunk chunk = decode_spool_frames(SharedBytes(bytes.substr(0, size_bytes)), kStartOffset);
    EXPECT_EQ(chunk.events.size(), size_bytes / frame_bytes);
    EXPECT_EQ(chunk.torn_bytes, size_bytes % frame_bytes);
    EXPECT_EQ(chunk.damaged_bytes, 0U);
  }
}

TEST(SpoolFormatTest, AChangedByteDamagesOnlyItsFrame) {
  const size_t frame_bytes = encode_frames().size() / kEventCount;
  for (size_t index = 0; index < (kEventCount - 1) * frame_bytes; ++index) {
    std::string bytes = encode_frames();
    bytes[index] = static_cast<char>(~bytes[index]);
    const SpoolChunk chunk = decode_spool_frames(SharedBytes(bytes), kStartOffset);
    ASSERT_EQ(chunk.events.size(), kEventCount - 1);
    EXPECT_EQ(chunk.events.back().view, kEvent);
    EXPECT_EQ(chunk.damaged_bytes, frame_bytes);
  }
}

TEST(SpoolFormatTest, RefusesAndRepairsAHeaderWithAChangedByte) {
  for (const std::optional<uint64_t> synced_offset : {std::optional<uint64_t>(), std::optional(2 * kStartOffset)}) {
    const std::string bytes = encode_spool_header({"lab/run", StoryId{7}, kStartOffset, synced_offset});
    EXPECT_EQ(decode_spool_header(bytes)->sent_offset, kStartOffset);
    EXPECT_EQ(decode_spool_header(bytes)->synced_offset, synced_offset);
    for (size_t index = 0; index < bytes.size(); ++index) {
      std::string changed_bytes = bytes;
      ++changed_bytes[index];
      EXPECT_EQ(decode_spool_header(changed_bytes).error().code, ErrorCode::kDataLoss);
      EXPECT_EQ(encode_spool_header(repair_spool_header(changed_bytes).value()), bytes);
    }
  }
}

TEST(SpoolFormatTest, DoesNotTakeANewerHeaderForADamagedOne) {
  std::string bytes = encode_spool_header({"lab/run", StoryId{7}, kStartOffset, kStartOffset});
  constexpr size_t kVersionOffset = 7;
  ++bytes[kVersionOffset];
  ++bytes[kVersionOffset + 1];
  EXPECT_EQ(decode_spool_header(bytes).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace storylog::client
