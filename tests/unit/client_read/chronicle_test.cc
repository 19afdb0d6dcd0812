
#include "client/read/read_position.h"
#include "schema/protocol/story_state_messages.h"
#include "unit/client_read/read_fixture.h"

namespace storylog {
namespace {

using ChronicleTest = ReadTest;

TEST_F(ChronicleTest, OrdersEqualTimestampsByStoryAndReadsOverlappingSourcesOnce) {
  model.create_story("c/a");
  model.create_story("c2/a");
  for (const char* path : {"c2/a", "c/s", "c/a", "c/s", "c/a"}) model.append_event(path);
  const auto read = run_replay({}, {"c/s", "c", "c2/a", "c2/a"});
  expect_complete(*read, "c");
  EXPECT_THAT(read->final_events, testing::SizeIs(5));
}

TEST_F(ChronicleTest, LastWithASmallPageNeedsNoRoundTripPerCandidate) {
  for (int index = 0; index < 20; ++index) model.create_story(fmt::format("c/{}", index));
  for (int index = 0; index < 20; ++index) append_events(50, fmt::format("c/{}", index));
  simulator.run_for(1s);
  const auto measure_replay = [&](uint32_t page_bytes) {
    const Timestamp start_time = simulator.get_time();
    const auto read = run_replay({.page_bytes = page_bytes, .last = 50}, {"c"});
    EXPECT_TRUE(read->verdict.value().complete);
    EXPECT_THAT(read->final_events, testing::SizeIs(50));
    return read->marks.back().received_at - start_time;
  };
  const Duration large_page_duration = measure_replay(kMiB);
  EXPECT_LT(measure_replay(1).count(), 10 * large_page_duration.count());
}

TEST_F(ChronicleTest, NamesADeletedStoryOnlyIfTheRangeOverlapsIt) {
  model.create_story("c/deleted");
  append_events(5, "c/deleted");
  append_events(5);
  model.delete_story("c/deleted");
  const Timestamp deletion_time = simulator.get_time();
  append_events(5);

  const auto failed_read = run_replay({.start = Timestamp()}, {"c"});
  EXPECT_EQ(failed_read->get_error_code(), ErrorCode::kExpired);
  EXPECT_THAT(failed_read->error.value().message, testing::HasSubstr("c/deleted"));

  for (const ReplayOptions& options : {ReplayOptions{}, ReplayOptions{.start = Timestamp(), .skip_expired = true}}) {
    const auto skipping_read = run_replay(options, {"c"});
    expect_complete(*skipping_read, "c/");
    EXPECT_THAT(skipping_read->verdict.value().skipped_stories, testing::ElementsAre("c/deleted"));
  }

  expect_complete(*run_replay({.start = deletion_time}, {"c"}), "c/");
  expect_complete(*run_replay({.end = deletion_time - 100ms}, {"c"}), "c/");
}

TEST_F(ChronicleTest, IgnoresTheCachedLayoutOfAStoryWithATombstone) {
  model.create_story("c/deleted");
  append_events(5, "c/deleted");
  append_events(5);
  expect_complete(*run_replay({}, {"c"}), "c/");  // Caches the layout.
  model.delete_story("c/deleted");
  simulator.run_for(100ms);
  const Timestamp recreation_time = simulator.get_time();
  model.create_story("c/deleted");
  append_events(5, "c/deleted");
  model.delete_story("c/deleted");
  simulator.run_for(100ms);
  // Caches the deletion of the second story only.
  expect_complete(*run_replay({.start = recreation_time, .skip_expired = true}, {"c"}), "c/s");
  cluster.coordinator.process->kill();

  const auto read = run_replay({}, {"c"});
  expect_complete(*read, "c/s");
  EXPECT_THAT(read->verdict.value().skipped_stories, testing::ElementsAre("c/deleted"));

  const auto follow = start_read(FollowOptions{}, {"c"});
  simulator.run_for(3s);
  EXPECT_EQ(follow->get_error_code(), std::nullopt);
  EXPECT_EQ(follow->final_events, read->final_events);

  const auto failed_read = run_replay({.start = Timestamp(), .end = recreation_time}, {"c"});
  EXPECT_EQ(failed_read->get_error_code(), ErrorCode::kExpired);
  EXPECT_THAT(failed_read->final_events, testing::IsEmpty());
}

TEST_F(ChronicleTest, DefaultStartSkipsNoEventsAfterReturnedEventsOfTheSamePath) {
  model.create_story("c/deleted");
  append_events(5, "c/deleted");
  const auto read = start_read(ReplayOptions{.end = Now{2s}}, {"c"});
  const auto skipping_read = start_read(ReplayOptions{.end = Now{2s}, .skip_expired = true}, {"c"});
  ASSERT_TRUE(simulator.run_until([&] { return read->final_events.size() == 5; }));
  simulator.run_for(100ms);
  model.delete_story("c/deleted");
  simulator.run_for(100ms);
  model.create_story("c/deleted");
  append_events(1, "c/deleted");
  model.delete_story("c/deleted");

  wait_until_finished(*read);
  EXPECT_EQ(read->get_error_code(), ErrorCode::kExpired);
  wait_until_finished(*skipping_read);
  EXPECT_THAT(skipping_read->verdict.value().skipped_stories, testing::ElementsAre("c/deleted"));
}

// The stories "c/s" and "c/old" have events, and follows are interrupted among those of "c/s".
class ResumedFollowTest : public ReadTest {
 protected:
  static constexpr size_t kEventCount = 20;

  ResumedFollowTest() {
    model.create_story("c/old");
    append_events(kEventCount);
    append_events(5, "c/old");
    simulator.run_for(100ms);
  }

  std::unique_ptr<RecordedRead> run_follow(std::optional<std::string> cursor = std::nullopt) {
    simulator.run_for(100ms);
    auto follow = start_read(FollowOptions{.cursor = std::move(cursor), .page_bytes = 1}, sources);
    simulator.run_for(2s);
    return follow;
  }

  void recreate_story() {
    model.delete_story("c/old");
    const Timestamp deletion_time = simulator.get_time();
    simulator.run_for(100ms);
    model.create_story("c/old");
    model.expire_story("c/old", deletion_time);
  }

  // Resumes each follow from an early cursor of the previous one.
  void expect_resumptions() {
    auto follow = run_follow();
    ASSERT_GE(follow->final_events.size(), kEventCount);
    for (int count = 0; count < 5; ++count) {
      const RecordedRead::Mark mark = follow->marks.at(1);
      std::vector<ModelEvent> expected = follow->final_events;
      expected.erase(expected.begin(), expected.begin() + static_cast<ptrdiff_t>(mark.final_event_count));
      follow = run_follow(mark.cursor);
      ASSERT_EQ(follow->get_error_code(), std::nullopt);
      ASSERT_EQ(follow->final_events, expected);
    }
    EXPECT_EQ(follow->marks.back().cursor, make_cursor(follow->marks.back().complete_through));
  }

  std::vector<std::string> sources = {"c"};
};

TEST_F(ResumedFollowTest, SkipsAStoryThatWasDeletedBeforeTheFollowBegan) {
  // The tombstone is many pages after the creation.
  for (int index = 0; index < 20; ++index) model.create_story(fmt::format("c/{}", index));
  simulator.run_for(100ms);
  model.delete_story("c/old");
  simulator.run_for(100ms);
  Session other_session(simulator.start_process("other-client"), {cluster.coordinator.endpoint.address});
  const auto follow = run_follow();
  RecordedRead resumed(simulator, other_session, sources,
                       FollowOptions{.cursor = follow->marks.at(0).cursor, .page_bytes = 1});
  expect_resumptions();
  EXPECT_EQ(resumed.get_error_code(), std::nullopt);
  EXPECT_EQ(resumed.final_events.size(), kEventCount - follow->marks.at(0).final_event_count);
}

TEST_F(ResumedFollowTest, ReturnsTheEventsBelowAnUnreadableRangeOfTheRegistry) {
  const auto replay = run_replay({}, sources);  // The session caches the registry through the replay's end.
  expect_complete(*replay, "c/");
  model.create_story("c/new");
  simulator.run_for(100ms);
  model.trim_story("c/");
  for (FakeNode& merger : cluster.mergers) merger.error = Error{ErrorCode::kUnavailable, "the archive is unreachable"};
  const std::string cursor = encode_cursor({replay->final_events.at(0).timestamp}, {simulator.get_time()});
  EXPECT_EQ(run_follow(cursor)->final_events, replay->final_events);
}

TEST_F(ResumedFollowTest, DeletedStoryBlocksNoEventAfterItsTombstoneIsRead) {
  // The tombstone is many pages after the creation, so the layout reply precedes it.
  for (int index = 0; index < 20; ++index, simulator.run_for(1ms)) model.create_story(fmt::format("c/{}", index));
  model.delete_story("c/old");
  simulator.run_for(100ms);
  cluster.stall_log();  // The registry's frontier stays between the tombstone and the cursor's deleted_through.
  simulator.run_for(100ms);
  const std::vector<ModelEvent> expected_events = model.list_events("c/s");
  const std::string cursor = encode_cursor({expected_events.at(0).timestamp}, {simulator.get_time()});

  const auto follow = run_follow(cursor);
  EXPECT_EQ(follow->final_events, expected_events);
  // The first follow has cached the tombstone, so this one applies it before any layout reply.
  EXPECT_EQ(run_follow(cursor)->final_events, expected_events);

  cluster.resume_log();
  simulator.run_for(2s);
  EXPECT_EQ(follow->get_error_code(), std::nullopt);
  EXPECT_EQ(follow->final_events, expected_events);
}

TEST_F(ResumedFollowTest, SkipsThePredecessorOfANamedStory) {
  sources = {"c/s", "c/old"};
  recreate_story();
  append_events(5, "c/old");
  expect_resumptions();
}

TEST_F(ResumedFollowTest, FailsIfAStoryWasDeletedAfterTheFollowBegan) {
  const std::string cursor = run_follow()->marks.at(1).cursor;
  recreate_story();
  EXPECT_EQ(run_follow(cursor)->get_error_code(), ErrorCode::kExpired);
  sources = {"c/s", "c/old"};
  EXPECT_EQ(run_follow(cursor)->get_error_code(), ErrorCode::kExpired);
}

TEST_F(ResumedFollowTest, CursorOfAnEventKeepsTheDefaultStart) {
  model.delete_story("c/old");
  std::vector<ModelEvent> expected_events = run_follow()->final_events;
  expected_events.erase(expected_events.begin());
  RangeReader reader(session, sources, FollowOptions{.page_bytes = 1});
  std::optional<Result<EventBatch>> batch;
  while (!batch || batch.value()->events.empty()) {
    batch.reset();
    reader.read_batch([&](Result<EventBatch> result) { batch = std::move(result); });
    ASSERT_TRUE(simulator.run_until([&] { return batch.has_value(); }));
    ASSERT_TRUE(batch.value());
  }
  const auto follow = run_follow(make_cursor(batch.value()->events.front()));
  EXPECT_EQ(follow->get_error_code(), std::nullopt);
  EXPECT_EQ(follow->final_events, expected_events);
}

TEST_F(ResumedFollowTest, CursorOfATimeIsAnExplicitStart) {
  model.delete_story("c/old");
  const auto follow = run_follow(make_cursor(run_follow()->marks.at(1).complete_through));
  EXPECT_EQ(follow->get_error_code(), ErrorCode::kExpired);
}

TEST_F(ChronicleTest, FollowReturnsTheEventsBelowALostRangeOfTheRegistry) {
  append_events(20);
  simulator.run_for(100ms);
  const std::vector<ModelEvent> intact_events = model.list_events("c/s");
  const TimeRange lost_range{simulator.get_time(), simulator.get_time() + 100ms};
  simulator.run_for(200ms);
  model.create_story("c/new");  // Its entry extends the registry's trimmed range beyond lost_range.
  simulator.run_for(100ms);
  model.trim_story("c/");
  for (FakeNode& merger : cluster.mergers) merger.error = Error{ErrorCode::kDataLoss, "the registry is lost"};
  cluster.coordinator.server->register_handler<ListStoryRecordsRequest>(
      [&](const ListStoryRecordsRequest& /*request*/, const Responder<ListStoryRecordsReply>& responder) {
        responder.send_reply({.records = {{.story = model.find_layout("c/s")->story}}, .unknown_ranges = {lost_range}});
      });

  const auto skipping_follow = start_read(FollowOptions{.skip_lost = true}, {"c"});
  const auto follow = start_read(FollowOptions{.page_bytes = 1}, {"c"});
  simulator.run_for(5s);
  ASSERT_EQ(skipping_follow->get_error_code(), std::nullopt);
  ASSERT_EQ(skipping_follow->final_events, intact_events);
  ASSERT_EQ(follow->get_error_code(), ErrorCode::kDataLoss);
  ASSERT_EQ(follow->error.value().lost_ranges.at(0).start, lost_range.start);
  EXPECT_EQ(follow->final_events, intact_events);
  EXPECT_LE(follow->marks.back().complete_through, lost_range.start);
}

TEST_F(ChronicleTest, RecordsOfSeveralPagesReplaceALostRangeOfTheRegistry) {
  model.create_story("c/a");
  append_events(20);
  simulator.run_for(300ms);
  model.trim_story("c/");
  for (FakeNode& merger : cluster.mergers) merger.error = Error{ErrorCode::kDataLoss, "the registry is lost"};
  cluster.coordinator.server->register_handler<ListStoryRecordsRequest>(
      [&](const ListStoryRecordsRequest& request, const Responder<ListStoryRecordsReply>& responder) {
        EXPECT_GT(request.page_bytes, 0);
        const bool is_first = request.start_after != "c/a";
        responder.send_reply({.records = {{model.find_layout(is_first ? "c/a" : "c/s")->story, StoryState::kActive}},
                              .has_more = is_first});
      });

  const auto follow = start_read(FollowOptions{}, {"c"});
  simulator.run_for(5s);
  ASSERT_EQ(follow->get_error_code(), std::nullopt);
  EXPECT_EQ(follow->final_events, model.list_events("c/s"));
}

// The coordinator resolves paths but answers no refresh of a layout. The keepers confirm every layout.
class KeeperConfirmationTest : public ReadTest {
 protected:
  KeeperConfirmationTest() {
    cluster.coordinator.server->register_handler<GetStoryRequest>(
        [](const GetStoryRequest& /*request*/, const Responder<GetStoryReply>& responder) {
          responder.send_error({ErrorCode::kUnavailable, "the coordinator is busy"});
        });
    cluster.coordinator.server->register_handler<ResolveStoryRequest>(
        [this](const ResolveStoryRequest& request, const Responder<ResolveStoryReply>& responder) {
          responder.send_reply({.layout = make_layout(request.path), .cluster_time = simulator.get_time()});
        });
    for (FakeNode& keeper : cluster.keepers) {
      keeper.server->register_handler<GetStoryStateRequest>(
          [](const GetStoryStateRequest& /*request*/, const Responder<GetStoryStateReply>& responder) {
            responder.send_reply({});
          });
    }
  }

  StoryLayout make_layout(const std::string& path) {
    StoryLayout layout = *model.find_layout(path);
    for (const ShardDescriptor& shard : layout.shards) {
      layout.routes.push_back({shard.partition, Epoch{1}, {cluster.keepers[0].endpoint}, 3});
      layout.routes.back().cluster = cluster_id;
    }
    layout.cluster_unknown_ranges = unknown_ranges;
    if (!path.ends_with('/')) layout.unknown_ranges = unknown_ranges;
    layout.story.may_repeat_claims = is_created_before_acceptance;
    return layout;
  }

  ClusterId cluster_id{1};
  bool is_created_before_acceptance = false;
  std::vector<TimeRange> unknown_ranges;
};

TEST_F(KeeperConfirmationTest, ChronicleNeedsACoordinatorOnlyWithinAnHourAfterAnUnknownRange) {
  const Timestamp recovery_time = simulator.get_time();
  unknown_ranges = {{recovery_time - 1ms, recovery_time}};
  cluster.coordinator.server->register_handler<GetStoryRequest>(
      [this](const GetStoryRequest& request, const Responder<GetStoryReply>& responder) {
        if (request.story != model.find_layout("c/s")->story.id)
          return responder.send_error({ErrorCode::kUnavailable, "the coordinator is busy"});
        responder.send_reply({.layout = make_layout("c/s")});
      });
  simulator.run_for(2h);
  const auto replay_at = [&](Timestamp start) { return run_replay({.start = start, .end = start + 1ms}, {"c"}); };
  EXPECT_EQ(replay_at(recovery_time)->get_error_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(replay_at(recovery_time + 1h - 1ns)->get_error_code(), ErrorCode::kUnavailable);
  expect_complete(*replay_at(recovery_time + 1h));
  expect_complete(*replay_at(recovery_time - 2ms));
}

struct LaterChronicleTest : KeeperConfirmationTest, testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(IsCreatedBeforeAcceptance, LaterChronicleTest, testing::Bool());

TEST_P(LaterChronicleTest, NeedsACoordinatorOnlyIfItWasCreatedBeforeTheLossWasAccepted) {
  const Timestamp recovery_time = model.find_layout("c/")->story.created_at - 1ms;
  unknown_ranges = {{recovery_time - 1ms, recovery_time}};
  is_created_before_acceptance = GetParam();
  cluster.coordinator.server->register_handler<GetStoryRequest>(
      [this](const GetStoryRequest& request, const Responder<GetStoryReply>& responder) {
        if (request.story != model.find_layout("c/s")->story.id)
          return responder.send_error({ErrorCode::kUnavailable, "the coordinator is busy"});
        responder.send_reply({.layout = make_layout("c/s")});
      });
  simulator.run_for(2h);
  const auto read = run_replay({}, {"c"});
  if (!is_created_before_acceptance) return expect_complete(*read);
  EXPECT_EQ(read->get_error_code(), ErrorCode::kUnavailable);
}

TEST_F(KeeperConfirmationTest, DoesNotConfirmALayoutFromBeforeARestore) {
  model.create_story("c/other");
  expect_complete(*run_replay());
  const Timestamp start = simulator.get_time();
  simulator.run_for(1s);
  cluster_id = ClusterId{2};
  unknown_ranges = {{start, start + 1ms}};
  // The resolution of "c/other" reveals the restore after the planner has copied the cached layout of "c/s".
  run_replay({.start = start + 1ms}, {"c/other", "c/s"});
  EXPECT_EQ(session.get_restore_count(), 1);
  EXPECT_EQ(run_replay({.start = start})->get_error_code(), ErrorCode::kDataLoss);
}

// The story "c/lost" has a lost range, and the earlier events of "c/s" take many more pages than its own.
class LostStoryRangeTest : public ReadTest {
 protected:
  LostStoryRangeTest() {
    model.create_story("c/lost");
    append_events(1, "c/lost");
    append_events(50);
  }

  void lose_range() {
    simulator.run_for(100ms);
    lost_range = {simulator.get_time(), simulator.get_time() + 100ms};
    append_events(200);
    simulator.run_for(100ms);
  }

  void lose_range_on_keepers() {
    lose_range();
    for (FakeNode& keeper : cluster.keepers) {
      keeper.server->register_handler<ReadShardRequest>(
          [this](ReadShardRequest request, const Responder<ReadShardReply>& responder) {
            const bool is_lost = request.shard == model.find_layout("c/lost")->shards.at(0).id;
            if (is_lost) request.end = lost_range.start;
            std::string records;
            ReadShardReply reply = model.read_shard(request, simulator.get_time(), records);
            reply.cluster_time = simulator.get_time();
            if (is_lost) reply.lost_range = lost_range;
            responder.send_reply(reply, SharedBytes(std::move(records)));
          });
    }
  }

  void expect_intact_events_before_error(const std::vector<std::string>& sources, uint32_t page_bytes = 1) {
    const auto follow = start_read(FollowOptions{.page_bytes = page_bytes}, sources);
    follow->batch_delay = 20ms;
    ASSERT_TRUE(simulator.run_until([&] { return follow->is_finished(); }, 30s));
    EXPECT_EQ(follow->get_error_code(), ErrorCode::kDataLoss);
    EXPECT_EQ(follow->final_events, model.list_events("c/", {}, lost_range.start));
  }

  TimeRange lost_range;
};

TEST_F(LostStoryRangeTest, FollowReturnsEarlierEventsBeforeALossOnTheKeepers) {
  lose_range_on_keepers();
  expect_intact_events_before_error({"c"});
  expect_intact_events_before_error({"c/s", "c/lost"});
}

TEST_F(LostStoryRangeTest, FollowReturnsEarlierEventsBeforeALossOnTheMergers) {
  lose_range();
  append_events(1, "c/lost");
  simulator.run_for(100ms);
  model.trim_story("c/lost");
  for (FakeNode& merger : cluster.mergers) {
    merger.server->register_handler<ReadTierRequest>(
        [this](ReadTierRequest request, const Responder<ReadTierReply>& responder) {
          if (request.position.timestamp >= lost_range.start)
            return responder.send_error(make_lost_range_error(lost_range, "c/lost"));
          request.end = lost_range.start;
          std::string records;
          const Result<ReadTierReply> reply = model.read_tier(request, records);
          responder.send_reply(*reply, SharedBytes(std::move(records)));
        });
  }
  expect_intact_events_before_error({"c"});
}

TEST_F(LostStoryRangeTest, FollowRefetchesEvictedEventsBelowTheLoss) {
  for (size_t index = 0; index < 100; ++index) {
    const std::string path = fmt::format("c/{}", index);
    model.create_story(path);
    simulator.run_for(1ms);
    model.append_event(path, "large", std::string(kMaxPayloadBytes, 'x'));
  }
  append_events(5, "c/lost");
  model.replace_shards("c/s", 0, 1, 1, 3s);  // Holds back the merge while the other stories are fetched.
  lose_range_on_keepers();
  expect_intact_events_before_error({"c"}, kMiB);
}

TEST_F(ChronicleTest, RefetchesEventsThatExceedTheMemoryBudget) {
  constexpr size_t kStoryCount = 100;
  for (size_t index = 0; index < kStoryCount; ++index) model.create_story(fmt::format("c/{}", index));
  for (size_t index = 0; index < kStoryCount; ++index) {
    simulator.run_for(1ms);
    model.append_event(fmt::format("c/{}", index), "large", std::string(kMaxPayloadBytes, 'x'));
  }
  model.replace_shards("c/s", 0, 1, 1, 3s);  // Holds back the merge while the other stories are fetched.
  simulator.run_for(100ms);
  const auto read = run_replay({.end = simulator.get_time() - kWindow}, {"c"});
  expect_complete(*read, "c/");
  size_t sent_bytes = 0;
  for (const FakeNode& keeper : cluster.keepers) sent_bytes += keeper.sent_bytes;
  EXPECT_GT(sent_bytes, (2 * kStoryCount - 64) * kMiB);
  EXPECT_LT(sent_bytes, 3 * kStoryCount * kMiB);
}

TEST_F(ChronicleTest, RefetchesEvictedRegistryEntriesAfterAnEmptyPage) {
  constexpr size_t kStoryCount = 100;
  model.replace_shards("c/", 0, 1, 2);
  simulator.run_for(50ms);
  for (size_t index = 0; index < kStoryCount; ++index) model.create_story(fmt::format("c/{}", index));
  simulator.run_for(50ms);
  run_replay({.wait = 1s}, {"c"});           // Caches the registry's layout.
  model.replace_shards("c/", 0, 1, 1, 1s);   // Keeps the next entries in the buffer of the registry's other shard.
  model.replace_shards("c/s", 0, 1, 1, 3s);  // Its empty page later moves the frontier to those entries.
  simulator.run_for(50ms);
  for (size_t index = 0; index < 10; ++index) model.create_story(fmt::format("c/late-{}", index));
  for (size_t index = 0; index < kStoryCount; ++index) {
    simulator.run_for(1ms);
    model.append_event(fmt::format("c/{}", index), "large", std::string(kMaxPayloadBytes, 'x'));
  }
  simulator.run_for(100ms);
  const Timestamp end = simulator.get_time() + 100ms;
  expect_complete(*run_replay({.end = end, .wait = 20s}, {"c"}), "c/");
  EXPECT_LT(simulator.get_time(), end + 4s);
}

}  // namespace
}  // namespace storylog
