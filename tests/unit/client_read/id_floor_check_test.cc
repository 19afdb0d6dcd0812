#include "client/read/sources/id_floor_check.h"

#include <gtest/gtest.h>

namespace storylog {
namespace {

constexpr Timestamp kStart{10s};
constexpr Timestamp kEnd{100s};
constexpr Timestamp kHighFloor{20s};
const std::vector<ShardDescriptor> kShards = {{.id = ShardId{1}}, {.id = ShardId{2}}};

// The replay has fetched an event at its start.
class IdFloorCheckTest : public testing::Test {
 protected:
  IdFloorCheckTest() {
    check_.replace_shards(kShards);
    check_.record_page({.timestamp = kStart}, {kStart + 1s});
  }

  void close_shard(uint64_t shard, Timestamp closed_through, Timestamp id_floor = kStart) {
    check_.record_shard_reply(ShardId{shard}, {.closed_through = closed_through, .ids_expired_through = id_floor});
  }

  // Fetches the last page of the range from the mergers.
  bool has_conflict_after_high_floor() {
    check_.record_tier_reply(kHighFloor, Timestamp::max());
    check_.record_page({.timestamp = kEnd - 1s}, {kEnd});
    return check_.find_conflict().has_value();
  }

  IdFloorCheck check_{kStart};
};

TEST_F(IdFloorCheckTest, AllShardsVerifyTheRange) {
  close_shard(1, kEnd);
  close_shard(2, kEnd);
  EXPECT_FALSE(has_conflict_after_high_floor());
}

TEST_F(IdFloorCheckTest, OneShardDoesNotVerifyTheRange) {
  close_shard(1, kEnd);
  EXPECT_TRUE(has_conflict_after_high_floor());
}

TEST_F(IdFloorCheckTest, ShardsVerifyOnlyTheClosedRange) {
  close_shard(1, kEnd);
  close_shard(2, kEnd - 1ns);
  EXPECT_TRUE(has_conflict_after_high_floor());
}

TEST_F(IdFloorCheckTest, ShardWithAHighFloorVerifiesNothing) {
  close_shard(1, kEnd);
  close_shard(2, kEnd, kStart + 1ns);
  EXPECT_TRUE(has_conflict_after_high_floor());
}

TEST_F(IdFloorCheckTest, ShardThatHasLostItsLogVerifiesNothing) {
  close_shard(1, kEnd);
  check_.record_shard_reply(ShardId{2}, {.closed_through = kEnd, .lost_through = kHighFloor});
  check_.record_shard_progress(ShardId{2}, kEnd);
  EXPECT_TRUE(has_conflict_after_high_floor());
}

TEST_F(IdFloorCheckTest, EndedShardVerifiesTheRangeOnlyWithItsSuccessors) {
  close_shard(1, kEnd);
  const ShardEnd shard_end{.handoff_time = kEnd - 1s, .successors = {{.id = ShardId{3}}}};
  check_.record_shard_reply(ShardId{2}, {.closed_through = Timestamp::max(), .shard_end = shard_end});
  const IdFloorCheck before_successor = check_;
  EXPECT_TRUE(has_conflict_after_high_floor());
  check_ = before_successor;
  close_shard(3, kEnd);
  EXPECT_FALSE(has_conflict_after_high_floor());
}

TEST_F(IdFloorCheckTest, TierVerifiesOnlyItsPublishedRange) {
  check_.record_tier_reply(kStart, kEnd - 1ns);
  const IdFloorCheck before_publication = check_;
  EXPECT_TRUE(has_conflict_after_high_floor());
  check_ = before_publication;
  check_.record_tier_reply(kStart, kEnd);
  EXPECT_FALSE(has_conflict_after_high_floor());
}

TEST_F(IdFloorCheckTest, HighFloorWithoutAnEventIsNoConflict) {
  close_shard(1, kEnd, kHighFloor);
  EXPECT_FALSE(check_.find_conflict());
}

TEST_F(IdFloorCheckTest, FindsAConflictIfTheEarlierEventArrivesLast) {
  check_ = IdFloorCheck(kStart);
  EXPECT_FALSE(has_conflict_after_high_floor());
  check_.record_page({.timestamp = kHighFloor - 1ns}, {kHighFloor});
  EXPECT_EQ(check_.find_conflict(), kHighFloor);
}

}  // namespace
}  // namespace storylog
