#include "client/spool/spool_format.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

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

void expect_repair_of_each_byte(const std::string& bytes) {
  const SpoolHeader header = *decode_spool_header(bytes);
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string changed_bytes = bytes;
    ++changed_bytes[index];
    EXPECT_EQ(decode_spool_header(changed_bytes).error().code, ErrorCode::kDataLoss);
    EXPECT_EQ(repair_spool_header(changed_bytes), header);
  }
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
  const SpoolHeader header{"lab/run", StoryId{7}, kStartOffset, 2 * kStartOffset, Timestamp(5s), 3 * kStartOffset};
  const std::string bytes = encode_spool_header(header);
  EXPECT_EQ(*decode_spool_header(bytes), header);
  expect_repair_of_each_byte(bytes);
}

TEST(SpoolFormatTest, RefusesAndRepairsAReleasedHeaderWithAChangedByte) {
  // The samples spool_header and spool_header_2 of the stored formats.
  for (const std::string digits :
       {"534c53504f4f4c014f5ccc927ad03b7d0b000000000000000900000000000000632f73",
        "534c53504f4f4c022624aff31bceddd60b0000000000000009000000000000000c00000000000000632f73"})
    expect_repair_of_each_byte(boost::algorithm::unhex(digits));
}

TEST(SpoolFormatTest, AHorizonAppliesOnlyToTheNextEvent) {
  std::string bytes;
  encode_horizon_frame(Timestamp(5s), kStartOffset, bytes);
  for (size_t index = 0; index < 2; ++index) {
    std::string frame;
    encode_spool_frame(kEvent, kStartOffset + bytes.size(), frame);
    bytes += frame;
  }
  const SpoolChunk chunk = decode_spool_frames(SharedBytes(bytes), kStartOffset);
  ASSERT_EQ(chunk.events.size(), 2);
  EXPECT_EQ(chunk.events[0].retry_horizon, Timestamp(5s));
  EXPECT_EQ(chunk.events[1].retry_horizon, kNoIdHorizon);
}

TEST(SpoolFormatTest, DoesNotTakeANewerHeaderForADamagedOne) {
  std::string bytes = encode_spool_header({"lab/run", StoryId{7}, kStartOffset, kStartOffset});
  constexpr size_t kVersionOffset = 7;
  ++bytes[kVersionOffset];
  ++bytes[kVersionOffset + 1];
  EXPECT_EQ(decode_spool_header(bytes).error().code, ErrorCode::kIncompatibleVersion);
}

}  // namespace
}  // namespace storylog::client
