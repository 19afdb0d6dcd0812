#include "keeper/shards/shard_restoration.h"
#include "schema/protocol/tick.h"
#include "schema/registration_messages.h"
#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using enum AppendStatus;

// The story is split into its id owner and two shards in different partitions.
class RegistrationTest : public KeeperFixture {
 protected:
  static constexpr ShardDescriptor kOwner{ShardId{101}, kFirstPartition, {0, 0x3fffffff}, true};
  static constexpr ShardDescriptor kLocal{ShardId{102}, kFirstPartition, {0x40000000, 0x7fffffff}, true};
  static constexpr ShardDescriptor kRemote{ShardId{103}, kSecondPartition, kUpperHalf, true};

  void SetUp() override {
    KeeperFixture::SetUp();
    early_outcomes_ = append_events(make_events("early", 20));
    hand_off_shard(kShard, {kOwner, kLocal, kRemote});
  }

  void hand_off_shard(const ShardDescriptor& source, const std::vector<ShardDescriptor>& successors) {
    ASSERT_THAT(call_leader(source.partition, HandOffShardRequest{source.partition, source.id, successors}),
                IsAccepted());
  }

  ShardDescriptor move_shard(const ShardDescriptor& source, PartitionId partition) {
    const ShardDescriptor successor{ShardId{source.id.value + 100}, partition, source.hash_range, true};
    hand_off_shard(source, {successor});
    return successor;
  }

  // Each request has a new writer.
  AppendRequest make_request(const ShardDescriptor& shard) {
    AppendRequest request = make_append_request(shard);
    do {
      request.writer = WriterId{++writer_count_};
    } while (!shard.hash_range.contains(compute_writer_hash(request.writer)));
    request.id_owner = owner_.get_reference();
    return request;
  }

  std::vector<EventOutcome> append_to(const ShardDescriptor& shard, const std::vector<TestEvent>& events) {
    return list_outcomes(*wait_for_reply(send_append(make_request(shard), events)));
  }

  RegisterIdsRequest make_registration(const ShardDescriptor& shard, const std::vector<std::string>& ids) {
    const Timestamp now = simulator_.get_time();
    RegisterIdsRequest request{
        story_.id, owner_.get_reference(), shard.get_reference(), {now - 2 * kWindow, now + 300ms}};
    for (const std::string& id : ids) request.fingerprints.append(view_bytes(compute_id_fingerprint(id)));
    return request;
  }

  // Gives the story's shards in `partition` an unpublished lost range that ends now.
  void report_loss(PartitionId partition) {
    const StoryWatermark watermark{story_.id, story_.created_at, false, simulator_.get_time()};
    ASSERT_THAT(call_leader(partition, TrimStoriesRequest{partition, {watermark}}), IsAccepted());
  }

  ShardDescriptor owner_ = kOwner;
  std::vector<EventOutcome> early_outcomes_;
  uint64_t writer_count_ = 0;
};

TEST_F(RegistrationTest, EveryShardFindsTheOriginalOfEveryOther) {
  for (const ShardDescriptor& first : {kOwner, kLocal, kRemote}) {
    const std::vector<TestEvent> events = make_events(fmt::format("{}", first.id), 5);
    const auto outcomes = append_to(first, events);
    for (const ShardDescriptor& second : {kOwner, kLocal, kRemote}) {
      EXPECT_EQ(append_to(second, events), convert_to_duplicates(outcomes));
      EXPECT_THAT(append_to(second, {{.operation_id = events[0].operation_id, .payload = "other"}}),
                  ElementsAre(Pair(kConflict, outcomes[0].second)));
    }
    EXPECT_EQ(append_to(first, make_events("early", 20)), convert_to_duplicates(early_outcomes_));
  }
}

TEST_F(RegistrationTest, ConcurrentAppendsOfOverlappingIdsStoreEachOnce) {
  const auto first_response = send_append(make_request(kRemote), {{"a"}, {"b"}});
  const auto second = append_to(kLocal, {{"b"}, {"a"}});
  const auto first = list_outcomes(*wait_for_reply(first_response));
  EXPECT_EQ(first.at(0).second, second.at(1).second);
  EXPECT_EQ(first.at(1).second, second.at(0).second);
  EXPECT_EQ(read_final_ids(kRemote).size() + read_final_ids(kLocal).size(), 2);
}

TEST_F(RegistrationTest, RejectsAWriterOfAnotherShardAndAnInvalidOwner) {
  AppendRequest request = make_request(kRemote);
  request.writer = make_request(kLocal).writer;
  EXPECT_THAT(wait_for_reply(send_append(request, make_events("a", 1, kUpperHalf))),
              IsError(ErrorCode::kInvalidArgument));
  request = make_request(kRemote);
  request.id_owner.reset();
  EXPECT_THAT(wait_for_reply(send_append(request, {{"a"}})), IsError(ErrorCode::kInvalidArgument));
  for (const ShardDescriptor& shard : {kLocal, create_story(2)}) {
    owner_ = shard;
    EXPECT_THAT(wait_for_reply(send_append(make_request(kRemote), {{"a"}})),
                IsRejected(RejectionReason::kIdOwnerEnded));
  }
  EXPECT_THAT(read_final_ids(kRemote), IsEmpty());
}

TEST_F(RegistrationTest, RejectsSuccessorsWithAnotherRouting) {
  const HandOffShardRequest request{kSecondPartition, kRemote.id, {{ShardId{200}, kSecondPartition, kUpperHalf}}};
  EXPECT_THAT(call_leader(kSecondPartition, request), IsError(ErrorCode::kInvalidArgument));
}

TEST_F(RegistrationTest, StoresOnlyAfterTheRegistrationCommitsAndKeepsWriterOrder) {
  partitions_[kFirstPartition].is_commit_paused = true;
  const AppendRequest first = make_request(kRemote);
  AppendRequest second = first;
  second.previous_sequence = second.sequence++;
  const std::string generated_id = format_generated_id({simulator_.get_time(), first.writer});
  send_append(first, {{"a"}});
  const auto response = send_append(second, {{generated_id}});
  // Another writer's generated ids need no owner.
  const AppendRequest other = make_request(kRemote);
  const std::string other_id = format_generated_id({simulator_.get_time(), other.writer});
  EXPECT_THAT(wait_for_reply(send_append(other, {{other_id}})), IsAccepted());
  EXPECT_THAT(read_final_ids(kRemote), ElementsAre(other_id));
  partitions_[kFirstPartition].is_commit_paused = false;
  EXPECT_THAT(wait_for_reply(response), IsAccepted());
  EXPECT_THAT(read_final_ids(kRemote), ElementsAre(other_id, "a", generated_id));
}

TEST_F(RegistrationTest, DoesNotUseARegistrationWhoseBoundHasPassed) {
  partitions_[kFirstPartition].is_commit_paused = true;
  const auto slow_response = send_append(make_request(kRemote), {{"a"}});
  simulator_.run_for(400ms);
  const auto owner_response = send_append(make_request(kOwner), {{"a"}});
  simulator_.run_for(50ms);
  partitions_[kFirstPartition].is_commit_paused = false;
  EXPECT_EQ(list_outcomes(*wait_for_reply(slow_response)),
            convert_to_duplicates(list_outcomes(*wait_for_reply(owner_response))));
}

TEST_F(RegistrationTest, PipelinedAppendsRenewTheirPassedBoundsTogether) {
  partitions_[kFirstPartition].is_commit_paused = true;
  AppendRequest request = make_request(kRemote);
  PendingResponse<AppendReply> response;
  for (const TestEvent& event : make_events("a", 50)) {
    response = send_append(request, {event});
    request.previous_sequence = request.sequence++;
  }
  simulator_.run_for(400ms);
  partitions_[kFirstPartition].is_commit_paused = false;
  const Timestamp start = simulator_.get_time();
  EXPECT_THAT(list_outcomes(*wait_for_reply(response)), ElementsAre(Pair(kStored, testing::Lt(start + 25ms))));
}

TEST_F(RegistrationTest, RegistersEachIdOnceWithAnOwnerThatIsSlowerThanTheDefaultBound) {
  const auto count_repeated_registrations = [&](const std::string& id) {
    partitions_[kFirstPartition].is_commit_paused = true;
    const auto response = send_append(make_request(kRemote), make_events(id, 20));
    simulator_.run_for(400ms);
    partitions_[kFirstPartition].is_commit_paused = false;
    const size_t entry_count = partitions_[kFirstPartition].entries.size();
    EXPECT_THAT(wait_for_reply(response), IsAccepted());
    return std::ranges::count_if(std::span(partitions_[kFirstPartition].entries).subspan(entry_count),
                                 [](const LogEntry& entry) { return !entry.content.payload.empty(); });
  };
  EXPECT_EQ(count_repeated_registrations("first"), 1);
  EXPECT_EQ(count_repeated_registrations("second"), 0);
}

class LongTickRegistrationTest : public RegistrationTest {
 protected:
  LongTickRegistrationTest() { options_.min_tick = kLongTick; }

  // Returns the latency of an append that arrives late in a tick, after a registration that took `owner_latency`.
  Duration measure_late_append(Duration owner_latency) {
    partitions_[kFirstPartition].is_commit_paused = true;
    const auto response = send_append(make_request(kRemote), make_events("slow", 20));
    simulator_.run_for(owner_latency);
    partitions_[kFirstPartition].is_commit_paused = false;
    EXPECT_THAT(wait_for_reply(response), IsAccepted());

    simulator_.run_for(compute_send_delay(simulator_.get_time(), kLongTick) + 13ms);
    const Timestamp send_time = simulator_.get_time();
    AppendRequest request = make_request(kRemote);
    request.waits_for_tick = true;
    EXPECT_THAT(wait_for_reply(send_append(request, make_events("late", 1))), IsAccepted());
    return simulator_.get_time() - send_time;
  }
};

TEST_F(LongTickRegistrationTest, UsesBothSlotsOfABusyOwner) { EXPECT_LT(measure_late_append(40ms), kLongTick / 2); }

TEST_F(LongTickRegistrationTest, UsesOneSlotOfASaturatedOwner) { EXPECT_GT(measure_late_append(80ms), kLongTick / 2); }

TEST_F(RegistrationTest, SendsABacklogToTheOwnerInBoundedSteps) {
  FakePartition& log = partitions_[kFirstPartition];
  log.is_commit_paused = true;
  std::vector<PendingResponse<AppendReply>> responses(50);
  for (auto& response : responses) {
    const AppendRequest request = make_request(kRemote);
    response = send_append(request, make_events(fmt::format("{}", request.writer), 1000));
  }
  simulator_.run_for(150ms);
  size_t uncommitted_bytes = 0;
  for (const LogEntry& entry : std::span(log.entries).subspan(log.commit_index))
    uncommitted_bytes += entry.content.payload.size();
  EXPECT_THAT(uncommitted_bytes / sizeof(IdFingerprint), testing::AllOf(testing::Gt(20'000), testing::Lt(30'000)));
  log.is_commit_paused = false;
  for (const auto& response : responses) EXPECT_THAT(wait_for_reply(response), IsAccepted());
}

TEST_F(RegistrationTest, RefusedIdIsFreeAtOnceOnItsShardAndAfterTheBoundOnOthers) {
  const Timestamp start = simulator_.get_time();
  EXPECT_THAT(append_to(kRemote, {{"a", start - 1s}, {"b", start - 1s}}), testing::Each(Pair(kTimestampTooEarly, _)));
  EXPECT_THAT(append_to(kRemote, {{"a"}}), ElementsAre(Pair(kStored, testing::Lt(start + 50ms))));
  EXPECT_THAT(append_to(kLocal, {{"b"}}), ElementsAre(Pair(kStored, testing::Gt(start + 250ms))));
}

TEST_F(RegistrationTest, UncommittedEventIsNoOriginal) {
  partitions_[kSecondPartition].is_commit_paused = true;
  send_append(make_request(kRemote), {{"a"}});
  simulator_.run_for(20ms);
  const auto response = send_append(make_request(kOwner), {{"a"}});
  simulator_.run_for(500ms);
  EXPECT_FALSE(response->result);
  change_leader(kSecondPartition, 0, false);
  EXPECT_THAT(list_outcomes(*wait_for_reply(response)), ElementsAre(Pair(kStored, _)));
  EXPECT_THAT(read_final_ids(kRemote), IsEmpty());
}

TEST_F(RegistrationTest, OwnerDoesNotStoreAnIdThatWasRegisteredWhileItsAppendWaited) {
  AppendRequest request = make_request(kOwner);
  request.min_timestamp = simulator_.get_time() + 100ms;
  const auto response = send_append(request, {{"a"}});
  simulator_.run_for(5ms);
  const auto outcomes = append_to(kRemote, {{"a"}});
  EXPECT_EQ(list_outcomes(*wait_for_reply(response)), convert_to_duplicates(outcomes));
}

TEST_F(RegistrationTest, DefersOnlyTheAppendsThatMustWait) {
  append_to(kRemote, {{"stored"}});
  RegisterIdsRequest request = make_registration(kLocal, {"a", "b", "stored", "early-0", "c"});
  request.id_counts = {1, 2, 2};
  const Result<RegisterIdsReply> reply = call_leader(kFirstPartition, request);
  EXPECT_THAT(reply->deferred_appends, ElementsAre(Pair(1, Deferral::kSeparately)));
  EXPECT_THAT(reply->originals, ElementsAre(Pair(3, _)));
  const Timestamp start = simulator_.get_time();
  EXPECT_THAT(append_to(kRemote, {{"b"}}), ElementsAre(Pair(kStored, testing::Lt(start + 50ms))));
  EXPECT_THAT(append_to(kRemote, {{"c"}}), ElementsAre(Pair(kStored, testing::Gt(start + 250ms))));
}

TEST_F(RegistrationTest, LargeRequestWaitsOnlyBrieflyForALookup) {
  const auto make_large_request = [&](const std::string& old_id, const std::string& new_id) {
    std::vector<std::string> ids(100, new_id);
    ids.front() = old_id;
    RegisterIdsRequest request = make_registration(kLocal, ids);
    request.id_counts = {1, 99};
    return request;
  };
  trim_story(kFirstPartition, publish_events());
  id_files_.lookup_delay = 1s;
  append_to(kRemote, {{"stored"}});
  Result<RegisterIdsReply> reply = call_leader(kFirstPartition, make_large_request("stored", "a"));
  EXPECT_THAT(reply->deferred_appends, IsEmpty());
  EXPECT_THAT(reply->originals, ElementsAre(Pair(0, _)));

  const auto response = send_request(get_leader_index(kFirstPartition), make_large_request("early-0", "b"));
  EXPECT_THAT(append_to(kOwner, {{"b"}}), ElementsAre(Pair(kStored, _)));
  reply = wait_for_reply(response);
  EXPECT_THAT(reply->deferred_appends, ElementsAre(Pair(0, Deferral::kTogether)));
  EXPECT_EQ(reply->originals.size(), 99);
}

TEST_F(RegistrationTest, AnswersEachAppendOfABatch) {
  const std::vector<TestEvent> events = make_events("old", 40);
  const auto duplicates = convert_to_duplicates(append_to(kRemote, events));
  std::vector<PendingResponse<AppendReply>> responses;
  for (size_t index = 0; index < events.size(); ++index) {
    const TestEvent repeated = index % 2 == 0 ? events[index] : TestEvent{fmt::format("early-{}", index / 2)};
    responses.push_back(send_append(make_request(kLocal), {{fmt::format("new-{}", index)}, repeated}));
  }
  for (size_t index = 0; index < events.size(); ++index) {
    const EventOutcome expected =
        index % 2 == 0 ? duplicates[index] : convert_to_duplicates(early_outcomes_)[index / 2];
    EXPECT_THAT(list_outcomes(*wait_for_reply(responses[index])), ElementsAre(Pair(kStored, _), expected));
  }
}

TEST_F(RegistrationTest, AppendsThatNeedAMergerShareOneLookup) {
  trim_story(kFirstPartition, publish_events());
  id_files_.has_false_positives = true;
  RegisterIdsRequest request = make_registration(kLocal, {"a", "b"});
  request.id_counts = {1, 1};
  EXPECT_THAT(call_leader(kFirstPartition, request)->deferred_appends,
              ElementsAre(Pair(0, Deferral::kTogether), Pair(1, Deferral::kTogether)));
  const auto response = send_append(make_request(kLocal), {{"a"}});
  EXPECT_EQ(append_to(kLocal, make_events("early", 20)), convert_to_duplicates(early_outcomes_));
  EXPECT_THAT(list_outcomes(*wait_for_reply(response)), ElementsAre(Pair(kStored, _)));
}

TEST_F(RegistrationTest, RejectsMalformedRegistrations) {
  RegisterIdsRequest request = make_registration(kRemote, {"a"});
  request.id_counts = {2};
  EXPECT_THAT(call_leader(kFirstPartition, request), IsError(ErrorCode::kInvalidArgument));
  request.id_counts.clear();
  request.range.end += kMaxBoundLead;
  EXPECT_TRUE(call_leader(kFirstPartition, request)->append_rejection);
}

TEST_F(RegistrationTest, FindsAnOriginalThatOnlyItsOwnShardHasTrimmed) {
  const auto outcomes = append_to(kRemote, {{"a"}});
  trim_story(kSecondPartition, publish_events());
  for (const ShardDescriptor& shard : {kOwner, kLocal, kRemote})
    EXPECT_EQ(append_to(shard, {{"a"}}), convert_to_duplicates(outcomes));
}

TEST_F(RegistrationTest, OwnerStaysUnpublishedUntilTheBoundAndThenFindsTheIdInItsFilter) {
  trim_story(kFirstPartition, publish_events());
  const auto outcomes = append_to(kRemote, {{"a"}});
  trim_story(kFirstPartition, publish_events());
  const ListUnpublishedShardsRequest listing{kFirstPartition};
  EXPECT_GT(call_leader(kFirstPartition, listing)->shards.at(0).highest_timestamp, outcomes[0].second + 200ms);
  simulator_.run_for(300ms);
  trim_story(kFirstPartition, publish_events());
  EXPECT_THAT(call_leader(kFirstPartition, listing)->shards, IsEmpty());
  EXPECT_EQ(append_to(kLocal, {{"a"}}), convert_to_duplicates(outcomes));
  trim_story(kSecondPartition, publish_events());
  EXPECT_EQ(wait_for_reply(send_request(0, GetKeeperLoadRequest()))->index_bytes, 0);
}

TEST_F(RegistrationTest, RetryAfterAFailoverNeedsNoMerger) {
  trim_story(kFirstPartition, publish_events());
  id_files_.is_reachable = false;
  partitions_[kSecondPartition].is_commit_paused = true;
  send_append(make_request(kRemote), {{"a"}});
  simulator_.run_for(20ms);
  change_leader(kSecondPartition, 0, false);
  EXPECT_THAT(append_to(kRemote, {{"a"}}), ElementsAre(Pair(kStored, _)));
}

TEST_F(RegistrationTest, FindsAnIdThatWasRegisteredAndTrimmedDuringASlowLookup) {
  id_files_.lookup_delay = 1s;
  id_files_.has_false_positives = true;
  const auto response = send_append(make_request(kLocal), {{"a"}});
  simulator_.run_for(10ms);
  id_files_.has_false_positives = false;
  const auto outcomes = append_to(kRemote, {{"a"}});
  simulator_.run_for(300ms);
  for (const PartitionId partition : {kFirstPartition, kSecondPartition}) trim_story(partition, publish_events());
  EXPECT_EQ(list_outcomes(*wait_for_reply(response)), convert_to_duplicates(outcomes));
}

TEST_F(RegistrationTest, RegistrationsSurviveARestartAndAFailover) {
  const auto outcomes = append_to(kRemote, {{"a"}});
  restart_follower(kFirstPartition);
  partitions_[kFirstPartition].is_commit_paused = true;
  const auto response = send_append(make_request(kRemote), {{"b"}});
  simulator_.run_for(20ms);
  change_leader(kFirstPartition, 1, false);
  const auto later_outcomes = list_outcomes(*wait_for_reply(response));
  EXPECT_EQ(append_to(kOwner, {{"a"}}), convert_to_duplicates(outcomes));
  change_leader(kFirstPartition, 0);
  EXPECT_EQ(append_to(kOwner, {{"b"}}), convert_to_duplicates(later_outcomes));
}

TEST_F(RegistrationTest, MovedOwnerHasAllIdsAndRegistrations) {
  const std::vector<TestEvent> owner_events = make_events("{owner}", 20);
  ASSERT_FALSE(kOwner.hash_range.contains(compute_routing_hash(owner_events[0].operation_id)));
  const auto owner_outcomes = append_to(kOwner, owner_events);
  owner_ = move_shard(kOwner, kSecondPartition);
  EXPECT_EQ(append_to(kRemote, owner_events), convert_to_duplicates(owner_outcomes));

  const Timestamp start = simulator_.get_time();
  ASSERT_THAT(call_leader(kSecondPartition, make_registration(kRemote, {"a"})), IsAccepted());
  const AppendRequest stale_request = make_request(kRemote);
  owner_ = move_shard(owner_, kFirstPartition);
  const Result<AppendReply> reply = wait_for_reply(send_append(stale_request, {{"b"}}));
  ASSERT_THAT(reply, IsRejected(RejectionReason::kIdOwnerEnded));
  EXPECT_THAT(reply->rejection->shard_end->successors, ElementsAre(owner_));
  EXPECT_THAT(append_to(kLocal, {{"a"}}), ElementsAre(Pair(kStored, testing::Gt(start + 250ms))));
}

TEST_F(RegistrationTest, JoinedShardResolvesRegistrationsOfEndedShards) {
  const std::vector<TestEvent> events = make_events("a", 5, kLowerHalf);
  const auto outcomes = append_to(kRemote, events);
  const ShardDescriptor moved = move_shard(kRemote, kFirstPartition);
  EXPECT_EQ(append_to(moved, events), convert_to_duplicates(outcomes));
  owner_ = {ShardId{300}, kFirstPartition, {}, true};
  ASSERT_THAT(call_leader(kFirstPartition, JoinShardsRequest{{kOwner.id, kLocal.id, moved.id}, owner_}), IsAccepted());
  EXPECT_EQ(append_to(owner_, events), convert_to_duplicates(outcomes));
}

TEST_F(RegistrationTest, LateAppendStillFindsItsOriginal) {
  const auto outcomes = append_to(kLocal, {{"a"}});
  AppendRequest request = make_request(kRemote);
  request.deadline = simulator_.get_time() - 1s;
  EXPECT_EQ(list_outcomes(*wait_for_reply(send_append(request, {{"a"}}))), convert_to_duplicates(outcomes));
}

TEST_F(RegistrationTest, NextLeaderKnowsTheExpiryThatARegistrationReliedOn) {
  RegisterIdsRequest request = make_registration(kRemote, {"early-0"});
  request.expired_through = early_outcomes_.back().second;
  ASSERT_THAT(call_leader(kFirstPartition, request)->originals, IsEmpty());
  change_leader(kFirstPartition, 1);
  EXPECT_EQ(call_leader(kFirstPartition, make_registration(kLocal, {"a"}))->expired_through, request.expired_through);
}

TEST_F(RegistrationTest, OwnerRegistersNothingUntilItsLostRangeIsPublished) {
  report_loss(kFirstPartition);
  EXPECT_THAT(wait_for_reply(send_append(make_request(kRemote), {{"a"}})), IsRejected(RejectionReason::kUnavailable));
  trim_story(kFirstPartition, publish_events());
  EXPECT_THAT(append_to(kRemote, {{"a"}}), ElementsAre(Pair(kStored, _)));
}

TEST_F(RegistrationTest, RefusalHasTheEndOfTheLostRangeOfItsShardOrTheOwner) {
  const Timestamp loss_time = simulator_.get_time();
  report_loss(kFirstPartition);
  trim_story(kFirstPartition, publish_events());
  for (const ShardDescriptor& shard : {kOwner, kRemote}) {
    const auto reply = wait_for_reply(send_append(make_request(shard), {{"a", loss_time - 2 * kWindow}}));
    EXPECT_THAT(list_outcomes(*reply), ElementsAre(Pair(kTimestampTooEarly, _)));
    EXPECT_EQ(reply->lost_through, loss_time);
  }
}

TEST_F(RegistrationTest, RegistrationIsNotVoidUntilTheLostRangeOfItsShardIsPublished) {
  ASSERT_THAT(call_leader(kFirstPartition, make_registration(kRemote, {"a"})), IsAccepted());
  report_loss(kSecondPartition);
  EXPECT_THAT(wait_for_reply(send_append(make_request(kOwner), {{"a"}})), IsRejected(RejectionReason::kUnavailable));
  trim_story(kFirstPartition, publish_events());
  EXPECT_THAT(append_to(kOwner, {{"a"}}), ElementsAre(Pair(kStored, _)));
}

TEST_F(RegistrationTest, RefusesAClaimThatIsRegisteredForAShardWithAnUnpublishedLostRange) {
  ASSERT_THAT(call_leader(kFirstPartition, make_registration(kRemote, {"step", "a"})), IsAccepted());
  report_loss(kSecondPartition);
  simulator_.run_for(31s);  // The wait for the publication ends, so the registrations become void.
  auto take_claim = [&, call_count = 0](const std::string& claim_id) mutable {
    return *call_leader(kFirstPartition, ChangeClaimRequest{.partition = kFirstPartition,
                                                            .shard = kOwner.id,
                                                            .epoch = partitions_.at(kFirstPartition).route.epoch,
                                                            .nonce = std::to_string(++call_count),
                                                            .deadline = simulator_.get_time() + 1s,
                                                            .claim_id = claim_id,
                                                            .owner = "agent"});
  };
  EXPECT_EQ(take_claim("step").error.value().code, ErrorCode::kDataLoss);
  // The owner commits the loss before it replaces the registration.
  EXPECT_THAT(wait_for_reply(send_append(make_request(kLocal), {{"step"}})), IsRejected(RejectionReason::kUnavailable));
  change_leader(kFirstPartition, 1);
  trim_story(kFirstPartition, publish_events());  // This watermark reports no loss.
  for (const char* claim_id : {"step", "other"})
    EXPECT_EQ(take_claim(claim_id).error.value().code, ErrorCode::kDataLoss);
  EXPECT_THAT(append_to(kLocal, {{"a"}}), ElementsAre(Pair(kStored, _)));
}

TEST_F(RegistrationTest, RestoredOwnerWaitsForEveryBoundThatItMayHaveGranted) {
  const Timestamp now = simulator_.get_time();
  const ShardRecord record = restore_shard(nullptr, {story_, kOwner}, now);
  EXPECT_GT(record.lost_through, now + kWindow + kMaxBoundLead);
  EXPECT_GE(record.get_event_end(), record.lost_through);
  EXPECT_LT(record.lost_range.end, now + 1s);
}

}  // namespace
}  // namespace storylog::keeper
