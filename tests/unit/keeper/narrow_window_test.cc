#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::Pair;

class NarrowWindowTest : public KeeperFixture {
 protected:
  static constexpr ShardDescriptor kSuccessor{ShardId{101}, kSecondPartition, {}};

  NarrowWindowTest() { story_.is_window_narrow = true; }

  void SetUp() override {
    KeeperFixture::SetUp();
    simulator_.run_for(200ms);
  }

  ReadShardReply read_page(const ShardDescriptor& shard = kShard) {
    return *call_leader(shard.partition, make_read_request(shard));
  }

  PendingResponse<ControlReply> send_handoff() {
    return send_request(0, HandOffShardRequest{kFirstPartition, kShard.id, {kSuccessor}});
  }
};

TEST_F(NarrowWindowTest, EntryClosesItsOwnEvents) {
  const Timestamp stamp = append_events({{"a"}, {"b"}}).at(1).second;
  EXPECT_GT(read_page().closed_through, stamp);
  EXPECT_EQ(read_page().open_duration, 0ns);
}

TEST_F(NarrowWindowTest, SuppliedTimestampWidensTheWindowWithoutReopeningARange) {
  append_events({{"a"}});
  const Timestamp closed_through = read_page().closed_through;
  EXPECT_THAT(append_events({{"closed", closed_through - 1ns}}),
              ElementsAre(Pair(AppendStatus::kTimestampTooEarly, _)));
  EXPECT_GE(read_page().closed_through, closed_through);

  restart_follower(kFirstPartition);
  change_leader(kFirstPartition, 1);
  simulator_.run_for(kWindow);
  append_events({{"b"}});
  EXPECT_THAT(append_events({{"c", simulator_.get_time() - kWindow / 2}}), ElementsAre(Pair(AppendStatus::kStored, _)));
}

TEST_F(NarrowWindowTest, AcceptsAFirstTimestampInTheFuture) {
  EXPECT_THAT(append_events({{"a", simulator_.get_time() + kWindow}}), ElementsAre(Pair(AppendStatus::kStored, _)));
}

TEST_F(NarrowWindowTest, RefusesATimestampThatAnUncommittedEntryCloses) {
  partitions_[kFirstPartition].is_commit_paused = true;
  const Timestamp pause_time = simulator_.get_time();
  send_append(make_append_request(), {{"a"}});
  simulator_.run_for(5ms);
  const auto response = send_append(make_append_request(), {{"b", pause_time + 1ns}});
  simulator_.run_for(5ms);
  partitions_[kFirstPartition].is_commit_paused = false;
  EXPECT_THAT(list_outcomes(*wait_for_reply(response)), ElementsAre(Pair(AppendStatus::kTimestampTooEarly, _)));
}

TEST_F(NarrowWindowTest, WideningReleasesASubscription) {
  FollowRequest request = make_follow_request();
  request.changes[0].added[0].subscriptions[0].position.timestamp += 1s;
  const auto response = send_request(1, request);
  simulator_.run_for(5ms);
  ASSERT_THAT(call_leader(kFirstPartition, WidenShardWindowRequest{kFirstPartition, kShard.id}), IsAccepted());
  EXPECT_THAT(wait_for_reply(response)->updates.at(0).released, ElementsAre(1));
}

TEST_F(NarrowWindowTest, SuccessorKeepsANarrowWindow) {
  ASSERT_THAT(wait_for_reply(send_handoff()), IsAccepted());
  EXPECT_EQ(read_page(kSuccessor).open_duration, 0ns);
}

TEST_F(NarrowWindowTest, SuccessorInheritsAWideningDuringTheHandoff) {
  partitions_[kSecondPartition].is_commit_paused = true;
  const auto response = send_handoff();
  simulator_.run_for(50ms);
  append_events({{"a", simulator_.get_time()}});
  partitions_[kSecondPartition].is_commit_paused = false;
  ASSERT_THAT(wait_for_reply(response), IsAccepted());
  EXPECT_EQ(read_page(kSuccessor).open_duration, kWindow);
}

}  // namespace
}  // namespace storylog::keeper
