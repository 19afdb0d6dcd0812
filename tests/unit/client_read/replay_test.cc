#include "unit/client_read/read_fixture.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

using ReplayTest = ReadTest;

TEST_F(ReplayTest, EndsAboveEveryAcknowledgedEventAndWaitsForTheClose) {
  append_events(30);
  const Timestamp start_time = simulator.get_time();
  const auto read = run_replay();
  expect_complete(*read);
  EXPECT_THAT(read->final_events, SizeIs(30));
  EXPECT_LT(simulator.get_time() - start_time, kWindow + 10ms);
  EXPECT_GE(session.get_min_timestamp(), read->verdict->end);
}

TEST_F(ReplayTest, WaitsOnlyBrieflyForCoordinatorsThatAreKnownToBeDown) {
  append_events(30);
  expect_complete(*run_replay());
  cluster.coordinator.process->pause();
  expect_complete(*run_replay());
  for (int index = 0; index < 20; ++index) {
    const Timestamp start_time = simulator.get_time();
    expect_complete(*run_replay());
    EXPECT_LT(simulator.get_time() - start_time, kWindow + 30ms);
    simulator.run_for(500ms);
  }
  cluster.coordinator.process->resume();
  model.expire_story("c/s", simulator.get_time());
  EXPECT_EQ(run_replay({.start = Timestamp()})->get_error_code(), ErrorCode::kExpired);
}

TEST_F(ReplayTest, WithoutWaitingShowsAcknowledgedEventsEvenIfReplicasLag) {
  cluster.keepers[1].lag = cluster.keepers[2].lag = 50ms;
  for (int attempt = 0; attempt < 10; ++attempt) {
    append_events(30);
    const auto read = run_replay({.wait = 0s});
    ASSERT_TRUE(read->verdict);
    EXPECT_FALSE(read->verdict->complete);
    EXPECT_EQ(read->verdict->closes_at, read->verdict->end + kWindow);
    EXPECT_EQ(read->final_events, model.list_events("c/s", {}, read->verdict->complete_through));
    EXPECT_EQ(read->provisional_events, model.list_events("c/s", read->verdict->complete_through));
  }
}

TEST_F(ReplayTest, OrdersLaterAppendsAfterProvisionalEvents) {
  append_events(5);
  const auto read = run_replay({.end = simulator.get_time() + 1h, .wait = 0s});
  ASSERT_FALSE(read->provisional_events.empty());
  EXPECT_THAT(model.list_events("c/s", session.get_min_timestamp() + 1ns), ElementsAre());
}

TEST_F(ReplayTest, UpToNowNeverSettlesForAReplicaThatLacksAcknowledgedEvents) {
  cluster.keepers[1].lag = cluster.keepers[2].lag = 50ms;
  cluster.keepers[0].error = Error{ErrorCode::kUnavailable, "unavailable"};
  append_events(5);
  const auto read = start_read(ReplayOptions{.wait = 20ms});
  simulator.run_until([&] { return session.get_min_timestamp() != Timestamp(); });
  cluster.stall_log();
  wait_until_finished(*read);
  EXPECT_EQ(read->get_error_code(), ErrorCode::kUnavailable);
}

TEST_F(ReplayTest, WaitsForItsRangeAfterALateResolutionOfNow) {
  append_events(5);
  cluster.stall_log();
  const auto read = start_read(ReplayOptions{.wait = 1s});
  simulator.run_for(3s);
  cluster.resume_log();
  wait_until_finished(*read);
  expect_complete(*read);
}

TEST_F(ReplayTest, StaysIncompleteOnceAPageHasPassedClosedThrough) {
  append_events(10);
  const auto read = start_read(ReplayOptions{.wait = 0s, .page_bytes = 1});
  read->batch_delay = 100ms;
  wait_until_finished(*read);
  EXPECT_FALSE(read->verdict.value().complete);
  EXPECT_THAT(read->provisional_events, SizeIs(10));
  EXPECT_EQ(read->marks.back().cursor, make_cursor(read->verdict->complete_through));
}

TEST_F(ReplayTest, DoesNotWaitForARangeThatIsNotDue) {
  const Timestamp now = simulator.get_time();
  const auto read = run_replay({.start = now + 1h, .end = now + 2h});
  EXPECT_LT(simulator.get_time() - now, 20ms);
  EXPECT_LT(read->verdict.value().complete_through, now);
  EXPECT_EQ(read->verdict->closes_at, now + 2h + kWindow);
}

TEST_F(ReplayTest, CompletesAnEmptyRangeOnlyOnceItHasClosed) {
  const Timestamp now = simulator.get_time();
  expect_complete(*run_replay({.start = now - 1h, .end = now - 1h}));
  expect_complete(*run_replay({.end = now - 1h}));
  expect_complete(*run_replay({.start = now + 1s}));
  EXPECT_FALSE(run_replay({.start = now + 1h, .end = now + 1h})->verdict.value().complete);
}

TEST_F(ReplayTest, RejectsInvalidArguments) {
  const Timestamp now = simulator.get_time();
  EXPECT_EQ(run_replay({.start = now, .end = now - 1ns})->get_error_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_replay({.start = Now{}, .end = Now{-1s}})->get_error_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_replay({.start = Timestamp::max(), .end = Timestamp::max()}, {"c"})->get_error_code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_replay({.wait = -1s})->get_error_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_replay({.page_bytes = 0})->get_error_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_replay({}, {})->get_error_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_replay({}, {"c/"})->get_error_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(run_replay({}, {"c/s", "c/missing"})->get_error_code(), ErrorCode::kNotFound);
}

TEST_F(ReplayTest, CachedLayoutOfALostStoryAnswersNoRangeBeforeItsCreation) {
  const ReplayOptions options{.start = simulator.get_time() - 1ms, .end = simulator.get_time()};
  simulator.run_for(1s);
  model.create_story("lost/s");
  const std::vector<std::string> sources = {"lost/s", "lost"};
  for (const std::string& source : sources) expect_complete(*run_replay(options, {source}), "lost/");

  const auto send_not_found = [](const auto& /*request*/, const auto& responder) {
    responder.send_error({ErrorCode::kNotFound, "the restored cluster lacks it"});
  };
  cluster.coordinator.server->register_handler<GetStoryRequest>(send_not_found);
  cluster.coordinator.server->register_handler<ResolveStoryRequest>(send_not_found);
  for (const std::string& source : sources)
    EXPECT_EQ(run_replay(options, {source})->get_error_code(), ErrorCode::kNotFound) << source;
}

TEST_F(ReplayTest, NeedsNoKeeperForARangeBeforeTheCreationOfAStory) {
  const Timestamp end = simulator.get_time();
  simulator.run_for(1s);
  model.create_story("c/later");
  for (FakeNode& keeper : cluster.keepers) keeper.process->pause();
  const auto read = run_replay({.start = end - 1ms, .end = end, .wait = 20ms}, {"c/later"});
  ASSERT_TRUE(read->verdict);
  EXPECT_EQ(read->verdict->complete_through, end);
}

TEST_F(ReplayTest, NamesTheLeaderOfAStalledPartition) {
  append_events(5);
  cluster.stall_log();
  const Timestamp stall_time = simulator.get_time();
  const auto read = run_replay({.end = stall_time, .wait = 1s});
  EXPECT_EQ(read->verdict.value().complete_through, stall_time - kWindow);
  EXPECT_THAT(read->verdict->overdue_keepers, ElementsAre("keeper-0"));
  EXPECT_GT(read->verdict->closes_at, simulator.get_time());
  EXPECT_THAT(read->provisional_events, SizeIs(5));
  EXPECT_EQ(run_replay()->get_error_code(), ErrorCode::kUnavailable);
}

TEST_F(ReplayTest, CountsAnUnopenedSuccessorAsClosedThroughTheHandoffTime) {
  append_events(30);
  expect_complete(*run_replay());
  const Timestamp handoff_time = simulator.get_time() - kWindow;
  cluster.coordinator.process->pause();
  model.replace_shards("c/s", 0, 1, 2, 1h);
  expect_complete(*run_replay({.end = handoff_time}));
  const auto read = run_replay({.end = handoff_time + 1ns, .wait = 100ms});
  EXPECT_EQ(read->verdict.value().complete_through, handoff_time);
  EXPECT_THAT(read->final_events, SizeIs(30));
}

TEST_F(ReplayTest, ReplacesALayoutOfRemovedShardsWithinAShortTimeout) {
  for (const bool resolves_now : {true, false}) {
    append_events(5);
    expect_complete(*run_replay());
    model.replace_shards("c/s", 0, 1, 1);
    model.trim_story("c/s");
    model.remove_ended_shards();
    append_events(5);
    const auto read = run_replay({.end = resolves_now ? TimeBound(Now{}) : simulator.get_time(), .timeout = 500ms});
    expect_complete(*read);
    EXPECT_EQ(read->final_events, model.list_events("c/s"));
  }
}

TEST_F(ReplayTest, ContinuesWhenAPredecessorIsRemovedInMidStream) {
  append_events(50);
  model.replace_shards("c/s", 0, 1, 1);
  simulator.run_for(100ms);
  const auto read = start_read(ReplayOptions{.page_bytes = 1});
  read->batch_delay = 10ms;
  simulator.run_until([&] { return read->final_events.size() >= 5; });
  model.trim_story("c/s");
  model.remove_ended_shards();
  wait_until_finished(*read);
  expect_complete(*read);
}

TEST_F(ReplayTest, ContinuesWhenAPredecessorIsRemovedBeforeItsSuccessorIsTrimmed) {
  append_events(50);
  model.replace_shards("c/s", 0, 1, 1);
  simulator.run_for(100ms);
  model.remove_ended_shards();
  const auto read = start_read(ReplayOptions{.timeout = 10s});
  simulator.run_for(2s);
  model.trim_story("c/s");
  wait_until_finished(*read);
  expect_complete(*read);
}

TEST_F(ReplayTest, ReportsDataLossOnlyIfEveryCopyIsDamaged) {
  append_events(50);
  model.trim_story("c/s");
  const Error data_loss{ErrorCode::kDataLoss, "checksum mismatch"};
  cluster.keepers[0].error = cluster.keepers[1].error = cluster.mergers[0].error = data_loss;
  expect_complete(*run_replay());
  cluster.mergers[1].error = data_loss;
  EXPECT_EQ(run_replay()->get_error_code(), ErrorCode::kDataLoss);
  cluster.keepers[2].error = data_loss;
  EXPECT_EQ(run_replay({.start = Now{-1ms}})->get_error_code(), ErrorCode::kDataLoss);
}

TEST_F(ReplayTest, IsUnavailableIfNoMergerServesATrimmedRange) {
  append_events(50);
  model.trim_story("c/s");
  cluster.mergers[0].process->pause();
  expect_complete(*run_replay());
  cluster.mergers[1].process->kill();
  const auto read = run_replay();
  EXPECT_EQ(read->get_error_code(), ErrorCode::kUnavailable);
  EXPECT_THAT(read->final_events, SizeIs(0));
}

TEST_F(ReplayTest, RefreshesRemovedMergersWithinAShortTimeout) {
  append_events(50);
  const std::array<FakeNode, 2> current_mergers = cluster.mergers;
  cluster.mergers[0].endpoint = {"removed-0", "removed-0:7000"};
  cluster.mergers[1].endpoint = {"removed-1", "removed-1:7000"};
  expect_complete(*run_replay());  // Caches the layout.
  cluster.mergers = current_mergers;
  model.trim_story("c/s");
  expect_complete(*run_replay({.timeout = 1s}));
}

TEST_F(ReplayTest, TimesOutOnUnreachableMergersWhileTheStoryIsResharded) {
  append_events(50);
  model.trim_story("c/s");
  for (const FakeNode& merger : cluster.mergers) merger.process->pause();
  const auto read = start_read(ReplayOptions{.timeout = 3s});
  for (int index = 0; index < 8; ++index) {
    model.replace_shards("c/s", 0, 1, 1);
    simulator.run_for(500ms);
  }
  EXPECT_EQ(read->get_error_code(), ErrorCode::kUnavailable);
}

TEST_F(ReplayTest, ReadsOneTierOnlyIfItHoldsTheWholeRange) {
  append_events(50);
  model.trim_story("c/s");
  const Timestamp boundary = simulator.get_time() - kWindow;
  expect_complete(*run_replay({.end = boundary, .tier = Tier::kMerged}));
  EXPECT_EQ(cluster.count_keeper_requests(), 0);
  expect_complete(*run_replay({.start = boundary, .tier = Tier::kKeeper}));
  EXPECT_EQ(run_replay({.tier = Tier::kKeeper})->get_error_code(), ErrorCode::kNotFound);
  EXPECT_EQ(run_replay({.tier = Tier::kMerged})->get_error_code(), ErrorCode::kNotFound);
}

TEST_F(ReplayTest, StartsAtTheOldestRetainedTimeAndRefusesAnEarlierOne) {
  append_events(50);
  expect_complete(*run_replay());
  model.trim_story("c/s");
  const Timestamp expired_through = model.list_events("c/s").at(20).timestamp;
  model.expire_story("c/s", expired_through);

  const auto skipping_read = run_replay({.start = Timestamp(), .skip_expired = true});
  EXPECT_THAT(skipping_read->final_events, SizeIs(30));
  EXPECT_THAT(skipping_read->verdict.value().skipped_stories, ElementsAre("c/s"));
  EXPECT_EQ(run_replay()->verdict.value().start, expired_through);
  EXPECT_EQ(run_replay({.start = expired_through - 1ns})->get_error_code(), ErrorCode::kExpired);
  EXPECT_EQ(run_replay({.end = expired_through - 1ns})->get_error_code(), ErrorCode::kExpired);
}

TEST_F(ReplayTest, DoesNotAnswerFromTheCachedLayoutOfADeletedStory) {
  append_events(5);
  expect_complete(*run_replay());
  model.delete_story("c/s");
  model.create_story("c/s");
  append_events(3);
  EXPECT_THAT(run_replay()->final_events, SizeIs(3));
}

TEST_F(ReplayTest, DoesNotResolveNowOnADeletedStory) {
  expect_complete(*run_replay());
  model.delete_story("c/s");
  model.create_story("c/s");
  simulator.run_for(1s);
  const Timestamp start = simulator.get_time() - 100ms;
  append_events(3);
  EXPECT_THAT(run_replay({.start = start})->final_events, SizeIs(3));
}

TEST_F(ReplayTest, CountsASkippedExpiredRangeAsCompleteOnAStalledPartition) {
  cluster.stall_log();
  simulator.run_for(2s);
  const Timestamp now = simulator.get_time();
  model.expire_story("c/s", now - 1s);
  const auto read = run_replay({.start = now - 1500ms, .end = now, .wait = 0s, .skip_expired = true});
  EXPECT_EQ(read->verdict.value().complete_through, now - 1s);
}

TEST_F(ReplayTest, SelectionOfAnOpenRangeWaitsForSilentKeepersUntilItsTimeout) {
  append_events(30);
  const Timestamp start_time = simulator.get_time();
  ReplayOptions options{.end = start_time + 2s, .wait = 3s};
  options.latest = true;
  options.timeout = 20s;
  const auto timer = session.get_runtime().create_timer();
  timer->start(500ms, [this] {
    for (const FakeNode& keeper : cluster.keepers) keeper.process->pause();
  });
  EXPECT_EQ(run_replay(options)->get_error_code(), ErrorCode::kUnavailable);
  EXPECT_GE(simulator.get_time() - start_time, 20s);
}

TEST_F(ReplayTest, SpreadsOverReplicasAndAvoidsASilentOne) {
  const ReplayOptions options{.end = simulator.get_time() - 100ms};
  for (int index = 0; index < 60; ++index) run_replay(options);
  for (const FakeNode& keeper : cluster.keepers) EXPECT_GT(keeper.request_count, 5);

  cluster.keepers[1].process->pause();
  const Timestamp start_time = simulator.get_time();
  for (int index = 0; index < 60; ++index) expect_complete(*run_replay(options));
  EXPECT_LT(simulator.get_time() - start_time, 300ms);
}

}  // namespace
}  // namespace storylog
