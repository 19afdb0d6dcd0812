#include "client/write/story_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <array>
#include <deque>

#include "client/write/congestion_window.h"
#include "schema/protocol/tick.h"
#include "unit/client_writer/fake_cluster.h"

namespace storylog {
namespace {

using ::testing::HasSubstr;

struct WriterHarness : FakeCluster {
  using FakeCluster::FakeCluster;

  void append_event(const NewEvent& event, Duration timeout = 10s) {
    writer->append_event(event, timeout, [&slot = results.emplace_back()](AppendResult result) {
      EXPECT_FALSE(slot) << "the callback ran twice";
      slot.emplace(std::move(result));
    });
  }

  // The payload is the event's index, and the id is that followed by `id_suffix`.
  void append_numbered_events(size_t count, size_t run_count = 1) {
    for (size_t index = 0; index < count; ++index) {
      const std::string number = std::to_string(results.size());
      append_event(
          {.payload = number, .run_id = std::to_string(index % run_count), .operation_id = number + id_suffix});
    }
  }

  void append_in_separate_requests(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const std::string number = std::to_string(results.size());
      // Events with different deadlines do not share a request.
      append_event({.payload = number, .run_id = "0", .operation_id = number + id_suffix}, 10s - results.size() * 1ms);
      simulator.run_for(10us);
    }
  }

  // Returns how long it waited.
  Duration wait_for_results() {
    const Timestamp start_time = get_cluster_time();
    EXPECT_TRUE(simulator.run_until([&] { return results.back() && writer->get_pending_bytes() == 0; }));
    return get_cluster_time() - start_time;
  }

  AppendResult append_and_wait(const NewEvent& event, Duration timeout = 10s) {
    append_event(event, timeout);
    wait_for_results();
    return results.back().value();
  }

  void open_story() {
    append_numbered_events(1);
    wait_for_results();
  }

  void expect_stored_once_in_run_order() {
    ASSERT_EQ(events.size(), results.size());
    std::map<std::string, size_t> next_indexes;
    for (const StoredEvent& event : events) {
      const size_t index = std::stoul(event.payload);
      const AppendResult& result = results[index].value();
      ASSERT_TRUE(result) << result.error().message;
      ASSERT_EQ(result->timestamp, event.timestamp);
      ASSERT_GE(index, std::exchange(next_indexes[event.run_id], index + 1));
    }
  }

  std::string id_suffix = "/";  // Gives every id its own routing hash.
  Session& session = start_session();
  std::optional<StoryWriter> writer{std::in_place, session, "chronicle/story", StoryWriterOptions{}};
  std::deque<std::optional<AppendResult>> results;
};

struct StoryWriterTest : ::testing::Test, WriterHarness {};

std::optional<Rejection> reject_as_overloaded(const AppendRequest& /*request*/) {
  return Rejection{RejectionReason::kOverloaded, "the queue is full", 20ms};
}

TEST_F(StoryWriterTest, StoppedWriterKeepsRunOrderAcrossShardsAfterResuming) {
  bool has_failed = false;
  const auto should_stop = [&](ErrorCode code) {
    has_failed = true;
    return code == ErrorCode::kOutcomeUnknown;
  };
  writer.emplace(session, "chronicle/story", StoryWriterOptions{.should_stop = should_stop});
  reshard_story(4);
  drops_request = [](const AppendRequest& request) { return request.sequence == 1; };
  reject_request = [&](const AppendRequest&) {
    return has_failed ? std::nullopt : std::optional(Rejection{RejectionReason::kInvalidIdHorizon});
  };
  append_numbered_events(20);
  wait_for_results();
  ASSERT_TRUE(events.empty());
  EXPECT_EQ(results.front()->error().code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(results.back()->error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(results.back()->error().message, HasSubstr("another event of its writer failed"));

  results.clear();
  append_numbered_events(20);
  wait_for_results();
  expect_stored_once_in_run_order();
}

TEST_F(StoryWriterTest, ResendsDeferredEventsBeforeLaterOnes) {
  open_story();
  defers_event = [](const EventView& event) { return std::stoul(std::string(event.payload)) > 5; };
  append_numbered_events(10);
  append_in_separate_requests(3);
  ASSERT_TRUE(simulator.run_until([&] { return results[5].has_value(); }));
  simulator.run_for(1s);
  EXPECT_FALSE(results[6]);
  defers_event = nullptr;
  wait_for_results();
  expect_stored_once_in_run_order();
}

TEST_F(StoryWriterTest, OnlyTheDeferredEventsOfABatchTimeOut) {
  defers_event = [](const EventView& event) { return event.payload == "1"; };
  append_numbered_events(3);
  wait_for_results();
  EXPECT_TRUE(*results[0] && *results[2]);
  EXPECT_EQ(results[1]->error().code, ErrorCode::kOverloaded);
  EXPECT_THAT(results[1]->error().message, HasSubstr("the disk is full"));
}

TEST_F(StoryWriterTest, BatchesTheEventsOfOneIteration) {
  append_numbered_events(1000);
  wait_for_results();
  expect_stored_once_in_run_order();
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].offered_event_count, 1000);
}

TEST_F(StoryWriterTest, BatchesSmallEventsWhileFourRequestsAreInFlight) {
  open_story();
  for (int index = 0; index < 10; ++index) {
    append_numbered_events(1);
    simulator.run_for(1us);
  }
  wait_for_results();
  expect_stored_once_in_run_order();
  ASSERT_EQ(requests.size(), 6);
  EXPECT_EQ(requests[5].offered_event_count, 6);
}

// Each test starts 1 ms after a tick.
struct TickWriterTest : StoryWriterTest {
  TickWriterTest() {
    tick = 20ms;
    writer.emplace(session, "chronicle/story", StoryWriterOptions{.waits_for_tick = true});
    open_story();
    simulator.run_for(compute_next_tick(get_cluster_time(), tick) + 1ms - get_cluster_time());
    requests.clear();
  }

  void expect_no_wait() {
    EXPECT_LT(wait_for_results(), 5ms);
    EXPECT_FALSE(requests.back().waits_for_tick);
  }
};

TEST_F(TickWriterTest, SendsOneRequestAtEachTick) {
  commit_delay = 10ms;
  for (int index = 0; index < 25; ++index) {
    append_numbered_events(1);
    simulator.run_for(3ms);
  }
  wait_for_results();
  expect_stored_once_in_run_order();
  EXPECT_EQ(requests.size(), 4);
  EXPECT_TRUE(std::ranges::all_of(requests, &AppendRequest::waits_for_tick));
  for (const StoredEvent& event : std::span(events).subspan(1))
    EXPECT_LT(event.timestamp.time_since_epoch() % tick, 1ms);
}

TEST_F(TickWriterTest, RequestWaitsAtMostHalfATickForThePreviousReply) {
  for (const Duration delay : {tick * 5 / 4, tick * 5 / 2}) {
    commit_delay = delay;
    requests.clear();
    append_numbered_events(1);
    ASSERT_TRUE(simulator.run_until([&] { return requests.size() == 1; }));
    const Timestamp first_time = simulator.get_time();
    simulator.run_for(1ms);
    append_numbered_events(1);
    ASSERT_TRUE(simulator.run_until([&] { return requests.size() == 2; }));
    EXPECT_NEAR((simulator.get_time() - first_time) / 1us, std::min(delay, tick * 3 / 2) / 1us, 1000);
    wait_for_results();
    commit_delay = 1ms;  // A prompt reply, so that the writer skips no tick.
    append_numbered_events(1);
    wait_for_results();
  }
  expect_stored_once_in_run_order();
}

TEST_F(TickWriterTest, RequestsToASplitStoryDoNotWaitForReplies) {
  routes_by_writer = true;
  reshard_story(4);
  append_numbered_events(1);
  wait_for_results();
  const size_t first_index = events.size();
  commit_delay = 50ms;
  for (int index = 0; index < 25; ++index) {
    append_numbered_events(1);
    simulator.run_for(3ms);
  }
  wait_for_results();
  ASSERT_EQ(events.size(), first_index + 25);
  for (const StoredEvent& event : std::span(events).subspan(first_index))
    EXPECT_LT(event.timestamp.time_since_epoch() % tick, 1ms);
}

TEST_F(TickWriterTest, SkipsEverySecondTickWhileRepliesAreLate) {
  const auto count_requests_in_ten_ticks = [&] {
    requests.clear();
    for (int index = 0; index < 40; ++index) {
      append_numbered_events(1);
      simulator.run_for(tick / 4);
    }
    return requests.size();
  };
  for (const Duration delay : {tick * 5 / 4, tick / 2, tick * 7 / 4}) {
    commit_delay = delay;
    count_requests_in_ten_ticks();
    EXPECT_EQ(count_requests_in_ten_ticks(), delay > tick ? 5 : 10) << delay / 1ms;
  }
  wait_for_results();
  expect_stored_once_in_run_order();
}

TEST_F(TickWriterTest, FlushSendsOnlyTheEarlierEventsAtOnce) {
  append_numbered_events(2);
  simulator.run_for(1ms);
  writer->flush_events();
  expect_no_wait();
  append_numbered_events(1);
  EXPECT_GT(wait_for_results(), 10ms);
}

TEST_F(TickWriterTest, FlushSendsOneEmptyRequestBehindOneThatWaitsOnTheKeeper) {
  append_numbered_events(1);
  ASSERT_TRUE(simulator.run_until([&] { return !requests.empty(); }));
  writer->flush_events();
  writer->flush_events();
  expect_no_wait();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[1].previous_sequence, requests[0].sequence);
  expect_stored_once_in_run_order();
}

TEST_F(TickWriterTest, LargeBatchesSuppliedTimestampsAndShortTimeoutsDoNotWait) {
  append_event({"small"});
  append_event({std::string(client::kMinBulkBatchBytes, 'x')});
  expect_no_wait();
  append_event({"small"});
  append_event({.timestamp = get_cluster_time()});
  expect_no_wait();
  append_event({"small"});
  append_event({"urgent"}, 50ms);
  expect_no_wait();
}

TEST_F(TickWriterTest, ResendsAndBlockingWritersDoNotWait) {
  loses_reply = [&](const AppendRequest&) { return requests.size() == 1; };
  append_numbered_events(1);
  ASSERT_TRUE(simulator.run_until([&] { return requests.size() == 2; }));
  expect_no_wait();
  writer.emplace(session, "chronicle/story", StoryWriterOptions{});
  for (int index = 0; index < 2; ++index) {
    append_numbered_events(1);
    expect_no_wait();
  }
}

TEST(StoppedWriterTest, SendsNoFurtherRequest) {
  for (const uint32_t shard_count : {1, 8}) {
    WriterHarness harness;
    harness.reshard_story(shard_count);
    ASSERT_TRUE(harness.append_and_wait({.payload = "conflicts with event 1", .operation_id = "1/"}));
    std::optional<size_t> request_count;
    const auto should_stop = [&](ErrorCode) {
      if (!request_count) request_count = harness.requests.size();
      return true;
    };
    harness.writer.emplace(harness.session, "chronicle/story", StoryWriterOptions{.should_stop = should_stop});
    harness.commit_delay = 20ms;
    harness.append_in_separate_requests(100);
    harness.wait_for_results();
    harness.simulator.run_for(1s);
    EXPECT_EQ(harness.requests.size(), request_count);
    EXPECT_EQ(harness.results[1]->error().code, ErrorCode::kOperationIdConflict);
    ASSERT_FALSE(*harness.results.back());
    EXPECT_EQ(harness.results.back()->error().code, ErrorCode::kUnavailable);
  }
}

struct SharedDeadlineTest : StoryWriterTest {
  SharedDeadlineTest() {
    const auto on_failure = [this](const EventView& event, const AppendError&, Timestamp) {
      failed_payloads.emplace_back(event.payload);
    };
    const auto on_stop = [this](const Error&) { failure_counts_at_stops.push_back(failed_payloads.size()); };
    writer.emplace(
        session, "chronicle/story",
        StoryWriterOptions{.timeout = 8s, .shares_deadline = true, .on_failure = on_failure, .on_stop = on_stop});
    open_story();
  }

  std::vector<std::string> failed_payloads;
  std::vector<size_t> failure_counts_at_stops;
};

TEST_F(SharedDeadlineTest, LaterEventsFailTogetherWithOneThatTimesOut) {
  reject_request = reject_as_overloaded;
  for (int index = 0; index < 4; ++index) {
    append_numbered_events(1);
    simulator.run_for(1900ms);
  }
  EXPECT_TRUE(failed_payloads.empty());
  EXPECT_LT(wait_for_results(), 1s);
  EXPECT_THAT(failed_payloads, testing::ElementsAre("1", "2", "3", "4"));
  EXPECT_THAT(failure_counts_at_stops, testing::ElementsAre(4));
  EXPECT_EQ(results.back()->error().code, ErrorCode::kOverloaded);
  EXPECT_THAT(results.back()->error().message, HasSubstr("an earlier one timed out"));
  reject_request = nullptr;
  EXPECT_TRUE(append_and_wait({"after the stop"}));
}

TEST_F(SharedDeadlineTest, HeldEventsGetAWholeTimeoutAfterTheEarlierResults) {
  commit_delay = 6s;
  append_numbered_events(1);
  simulator.run_for(2s);
  EXPECT_TRUE(writer->holds_events());
  append_numbered_events(2);
  EXPECT_GT(wait_for_results(), 9s);
  expect_stored_once_in_run_order();
}

TEST_F(SharedDeadlineTest, SuppliedTimestampsAreHeldOnlyBehindAStampedEvent) {
  commit_delay = 1500ms;
  for (int index = 0; index < 4; ++index) {
    append_event({.timestamp = get_cluster_time()});
    simulator.run_for(1100ms);
    EXPECT_FALSE(writer->holds_events());
  }
  append_event({"stamped"});
  simulator.run_for(1100ms);
  EXPECT_TRUE(writer->holds_events());
  wait_for_results();
  EXPECT_TRUE(failed_payloads.empty());
}

TEST_F(StoryWriterTest, SendsInterleavedRunsOfSeveralShardsInFewRequests) {
  routes_by_writer = true;
  reshard_story(4);
  for (uint32_t index = 0; index < 5000; ++index) {
    const uint32_t run = index % 50;
    append_event({.payload = std::to_string(index),
                  .run_id = std::to_string(run),
                  .operation_id = format_generated_id({get_cluster_time(), WriterId{run + 1}, index})});
  }
  wait_for_results();
  expect_stored_once_in_run_order();
  EXPECT_LE(requests.size(), 16);
}

TEST_F(StoryWriterTest, PipelinesARunWithCounterIdsOnASplitStory) {
  id_suffix.clear();
  reshard_story(8);
  append_numbered_events(10'000);
  EXPECT_LT(wait_for_results(), 100ms);
  expect_stored_once_in_run_order();
  EXPECT_LE(requests.size(), 10);
  EXPECT_LT(std::ranges::count(events, events.front().shard, &StoredEvent::shard), 5000);
}

TEST_F(StoryWriterTest, SendsScatteredIdsInOneRequestIfShardsRouteByWriter) {
  routes_by_writer = true;
  reshard_story(64);
  append_numbered_events(1000);
  wait_for_results();
  expect_stored_once_in_run_order();
  EXPECT_EQ(requests.size(), 1);

  const WriterId other_writer{7};
  ASSERT_TRUE(append_and_wait({.operation_id = format_generated_id({get_cluster_time(), other_writer})}));
  EXPECT_NE(events.back().shard, events.front().shard);
}

TEST_F(StoryWriterTest, FindsTheSuccessorOfAnEndedOrRemovedIdOwner) {
  routes_by_writer = true;
  reshard_story(64);
  open_story();
  ASSERT_TRUE(requests.back().id_owner);
  const ShardId ended_owner = std::exchange(open_shards.front().id, ShardId{1000});
  ended_shards[ended_owner] = {get_cluster_time(), {open_shards.front()}};
  append_in_separate_requests(5);
  EXPECT_LT(wait_for_results(), 20ms);
  EXPECT_EQ(resolve_count, 1);

  open_shards.front().id = ShardId{1001};
  append_in_separate_requests(5);
  wait_for_results();
  expect_stored_once_in_run_order();
  EXPECT_EQ(requests.back().id_owner.value().id, ShardId{1001});
}

TEST_F(StoryWriterTest, ShrinksRequestsUnderOverloadAndGrowsThemAfterwards) {
  reject_request = reject_as_overloaded;
  append_numbered_events(50'000);
  ASSERT_TRUE(simulator.run_until([&] { return requests.size() == 6; }));
  reject_request = [](const AppendRequest&) { return std::optional<Rejection>(); };
  ASSERT_TRUE(simulator.run_until([&] { return !events.empty(); }));
  EXPECT_LT(events.size(), 250);
  wait_for_results();
  expect_stored_once_in_run_order();
  EXPECT_LT(requests.size(), 30);
}

TEST_F(StoryWriterTest, SplitsLargeEventsOverRequestsAndReportsBacklog) {
  const std::string payload(kMaxPayloadBytes, 'x');
  for (int index = 0; index < 20; ++index) append_event({payload});
  wait_for_results();
  EXPECT_EQ(events.size(), 20);
  EXPECT_EQ(requests.front().backlog_event_count, 19);
  EXPECT_EQ(requests.back().backlog_event_count, 0);
}

TEST_F(StoryWriterTest, KeepsOrderWhileOverloadSplitsBatchesThatAreBeingCompressed) {
  reject_request = [this](const AppendRequest& /*request*/) {
    return requests.size() % 23 == 0 ? std::optional(Rejection{RejectionReason::kOverloaded}) : std::nullopt;
  };
  id_suffix = std::string(100, 'x');
  for (int burst = 0; burst < 20; ++burst) {
    append_numbered_events(6000);
    simulator.run_for(2ms);
  }
  wait_for_results();
  expect_stored_once_in_run_order();
  EXPECT_GT(std::ranges::count_if(requests, &AppendRequest::is_compressed), 50);
}

TEST_F(StoryWriterTest, GeneratesIdsFromClusterTimeAndRaisesMinTimestamp) {
  const Acknowledgement first = *append_and_wait({"first"});
  EXPECT_LE(first.timestamp - parse_generated_id(first.operation_id).value().time, 5ms);
  EXPECT_NE(append_and_wait({"second"})->operation_id, first.operation_id);
  EXPECT_EQ(requests.back().min_timestamp, first.timestamp);
}

TEST_F(StoryWriterTest, ReportsDuplicatesAndConflictsWithTheOriginalTimestamp) {
  const Timestamp original = append_and_wait({.payload = "a", .operation_id = "id"})->timestamp;
  const Acknowledgement retry = *append_and_wait({.payload = "a", .operation_id = "id"});
  EXPECT_TRUE(retry.duplicate);
  EXPECT_EQ(retry.timestamp, original);
  const AppendError conflict = append_and_wait({.payload = "b", .operation_id = "id"}).error();
  EXPECT_EQ(conflict.code, ErrorCode::kOperationIdConflict);
  EXPECT_EQ(conflict.timestamp, original);
}

TEST_F(StoryWriterTest, DoesNotRefuseAConflictWhoseOriginalMayExpireBeforeAnUnansweredAttempt) {
  ASSERT_TRUE(append_and_wait({.payload = "a", .operation_id = "id"}));
  loses_reply = [](const AppendRequest& request) { return request.sequence % 2 == 0; };
  EXPECT_EQ(append_and_wait({.payload = "b", .operation_id = "id"}).error().code, ErrorCode::kOperationIdConflict);
  simulator.run_for(kDefaultIdLookback + 1s);
  EXPECT_EQ(append_and_wait({.payload = "b", .operation_id = "id"}).error().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(StoryWriterTest, DoesNotRefuseAnEventThatAnUnansweredAttemptMayHaveStoredInALostRange) {
  ASSERT_TRUE(append_and_wait({.payload = "a", .operation_id = "id"}));
  lost_through = get_cluster_time();
  const NewEvent early_event{.timestamp = lost_through - 1s};
  EXPECT_EQ(append_and_wait(early_event).error().code, ErrorCode::kOutsideAcceptanceWindow);

  drops_request = [](const AppendRequest& request) { return request.sequence % 2 == 1; };
  const AppendError error = append_and_wait(early_event).error();
  EXPECT_EQ(error.code, ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(error.message, HasSubstr("lost range"));
  EXPECT_EQ(append_and_wait({.payload = "b", .operation_id = "id"}).error().code, ErrorCode::kOutcomeUnknown);
  EXPECT_TRUE(append_and_wait({"stored by the retry"}));

  simulator.run_for(kDefaultIdLookback + 1s);
  EXPECT_EQ(append_and_wait(early_event).error().code, ErrorCode::kOutsideAcceptanceWindow);
}

TEST_F(StoryWriterTest, PassedDeadlineDoesNotExcludeAnUnansweredAttemptInALostRange) {
  drops_request = [](const AppendRequest& request) { return request.sequence == 1; };
  reject_request = [this](const AppendRequest& request) -> std::optional<Rejection> {
    lost_through = get_cluster_time();
    if (lost_through > request.deadline) return std::nullopt;
    return Rejection{RejectionReason::kUnavailable, "the lost range is unpublished"};
  };
  const AppendError error = append_and_wait({"late"}, 1s).error();
  EXPECT_EQ(error.code, ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(error.message, HasSubstr("lost range"));
}

TEST_F(StoryWriterTest, RefusesInvalidInputWithoutSendingIt) {
  EXPECT_EQ(append_and_wait({std::string(kMaxPayloadBytes + 1, 'x')}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(append_and_wait({.operation_id = ""}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(append_and_wait({.timestamp = Timestamp::min()}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(append_and_wait({}, 6min).error().code, ErrorCode::kInvalidArgument);
  writer.emplace(session, "no-story-name", StoryWriterOptions{});
  EXPECT_EQ(append_and_wait({}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(resolve_count, 0);
}

TEST_F(StoryWriterTest, KeepsOrderWhenAPipelinedRequestIsRejected) {
  open_story();
  reject_request = [](const AppendRequest& request) {
    return request.sequence == 4 ? reject_as_overloaded(request) : std::nullopt;
  };
  append_in_separate_requests(10);
  EXPECT_GE(wait_for_results(), 20ms);
  expect_stored_once_in_run_order();
  EXPECT_EQ(requests[4].previous_sequence, 4);
}

TEST_F(StoryWriterTest, ResendsAsSoonAsAPausedLeaderIsReplaced) {
  open_story();
  coordinator->kill();
  keepers[0]->pause();
  append_in_separate_requests(10);
  simulator.run_for(200ms);
  elect_leader(2);
  EXPECT_LT(wait_for_results(), 10ms);
  expect_stored_once_in_run_order();
}

TEST_F(StoryWriterTest, FindsTheSuccessorOfAKilledLeader) {
  open_story();
  keepers[0]->kill();
  append_in_separate_requests(10);
  simulator.run_for(200ms);
  elect_leader(1);
  EXPECT_LT(wait_for_results(), 20ms);
  expect_stored_once_in_run_order();
}

TEST_F(StoryWriterTest, DoesNotResendToASlowLeader) {
  commit_delay = 5s;
  EXPECT_TRUE(append_and_wait({"slow"}));
  EXPECT_EQ(requests.size(), 1);
}

TEST(CongestionWindowTest, GrowsOnALongLinkWhileRequestsTakeTwoRoundTrips) {
  for (const Duration round_trip : {10ms, 300ms}) {
    client::WindowFloor floor;
    client::CongestionWindow window(floor);
    window.handle_acknowledgement(0, round_trip, 0ms, true, {});
    const size_t initial_bytes = window.get_size_bytes();
    window.handle_acknowledgement(initial_bytes, round_trip + 300ms, 0ms, true, {});
    EXPECT_EQ(window.get_size_bytes() > initial_bytes, round_trip == 300ms);
  }
}

struct WindowFloorTest : ::testing::Test {
  WindowFloorTest() {
    for (int count = 0; count < 100; ++count) window.handle_acknowledgement(4 * kKiB, 10ms, 0ms, false, now += 20ms);
  }

  void acknowledge_late_windows(int count) {
    while (count-- > 0) window.handle_acknowledgement(window.get_size_bytes(), 500ms, 0ms, true, now += 500ms);
  }

  client::WindowFloor floor;
  client::CongestionWindow window{floor};
  MonotonicTime now;
};

TEST_F(WindowFloorTest, IsOneSecondOfTheSustainedRateUntilABacklogPersists) {
  EXPECT_EQ(window.get_size_bytes(), 200 * kKiB);
  acknowledge_late_windows(2);
  EXPECT_GT(window.get_size_bytes(), 150 * kKiB);
  acknowledge_late_windows(30);
  EXPECT_EQ(window.get_size_bytes(), client::CongestionWindow::kMinBytes);
}

TEST_F(WindowFloorTest, EndsWhenTheKeeperReportsAnOverload) {
  window.handle_overload(200 * kKiB);
  EXPECT_EQ(window.get_size_bytes(), 100 * kKiB);
  acknowledge_late_windows(5);
  EXPECT_EQ(window.get_size_bytes(), client::CongestionWindow::kMinBytes);
}

// The writer appends 200 events of 1 KiB a second.
struct SteadyWriterTest : StoryWriterTest {
  SteadyWriterTest() {
    commit_delay = 25ms;
    append_steadily(2s);
  }

  void append_steadily(Duration duration, size_t payload_bytes = kKiB) {
    for (; duration > 0ns; duration -= 5ms) {
      const std::string number = std::to_string(results.size());
      append_event({.payload = number + std::string(payload_bytes, ' '), .run_id = "0"});
      simulator.run_for(5ms);
    }
  }

  int64_t count_pending_events() const { return std::ranges::count_if(results, std::logical_not()); }
};

TEST_F(SteadyWriterTest, KeepsUpWhileItsRequestsAreDelayedRegardlessOfTheirSize) {
  simulator.get_network().set_link_faults("keeper-0", {.receive_delay = 200ms});
  append_steadily(5s);
  EXPECT_LE(count_pending_events(), 100);
  wait_for_results();
  expect_stored_once_in_run_order();
}

TEST_F(SteadyWriterTest, FastWriterKeepsUpWhileItsRequestsAreDelayed) {
  append_steadily(2s, 16 * kKiB);
  ASSERT_LE(count_pending_events(), 100);
  simulator.get_network().set_link_faults("keeper-0", {.receive_delay = 200ms});
  append_steadily(3s, 16 * kKiB);
  EXPECT_LE(count_pending_events(), 100);
}

// See journal/window-floor.md.
TEST_F(SteadyWriterTest, KnownIssueWriterWhoseRequestsAreDelayedBySeconds) {
  simulator.get_network().set_link_faults("keeper-0", {.receive_delay = 1500ms});
  append_steadily(20s);
  const int64_t pending_count = count_pending_events();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(pending_count, 1000), "pending_count");
}

TEST_F(SteadyWriterTest, SendsTheBacklogOfAFailoverInOneRoundTrip) {
  keepers[0]->pause();
  append_steadily(300ms);
  keepers[1]->pause();
  elect_leader(1);
  append_steadily(300ms);
  elect_leader(2);
  simulator.run_for(commit_delay * 3 / 2);
  EXPECT_LE(count_pending_events(), 32);  // The newest batch can still grow, so it waits for a reply.
  wait_for_results();
  expect_stored_once_in_run_order();
}

TEST_F(SteadyWriterTest, RetriesOnlyTheStartOfItsBacklog) {
  reject_request = [](const AppendRequest&) { return Rejection{RejectionReason::kUnavailable, "not yet", 20ms}; };
  append_steadily(700ms);
  requests.clear();
  simulator.run_for(1s);
  ASSERT_FALSE(requests.empty());
  for (const AppendRequest& request : requests) ASSERT_GE(request.backlog_event_count, count_pending_events() - 32);

  reject_request = nullptr;
  const size_t event_count = events.size();
  ASSERT_TRUE(simulator.run_until([&] { return events.size() > event_count; }));
  EXPECT_LT(wait_for_results(), 3 * commit_delay);
  expect_stored_once_in_run_order();
}

TEST_F(SteadyWriterTest, SendsTwoSmallRequestsPerRoundTripToASaturatedKeeper) {
  tick = kLongTick;
  commit_delay = 200ms;
  writer.emplace(session, "chronicle/story", StoryWriterOptions{.timeout = 1min, .waits_for_tick = true});
  const auto count_requests = [&](Duration duration) {
    requests.clear();
    for (; duration > 0ns; duration -= 5ms) {
      writer->append_event({}, [](const AppendResult& result) { EXPECT_TRUE(result); });
      simulator.run_for(5ms);
    }
    return requests.size();
  };
  count_requests(2s);
  // Each new deadline adds a request, about once a second.
  EXPECT_LE(count_requests(10 * commit_delay), 2 * 10 + 4);
}

// The process runs for 20 ms at a time, and appends 200 events of 1 KiB a second.
TEST_F(StoryWriterTest, KeepsUpWhileItsOwnProcessIsOftenStopped) {
  commit_delay = 25ms;
  open_story();
  auto& process = dynamic_cast<SimulatedProcess&>(session.get_runtime());
  size_t max_pending_count = 0;
  for (int round = 0; round < 25; ++round) {
    for (int index = 0; index < 40; ++index) append_event({.payload = std::string(kKiB, 'x')});
    simulator.run_for(20ms);
    process.pause();
    simulator.run_for(180ms);
    process.resume();
    max_pending_count = std::max<size_t>(max_pending_count, std::ranges::count_if(results, std::logical_not()));
  }
  EXPECT_LE(max_pending_count, 80);
}

TEST_F(StoryWriterTest, SendsOnlyAppendsToALeaderThatStaysSlow) {
  commit_delay = 400ms;
  const auto count_requests_of_appends = [this](uint64_t append_count) {
    const auto count_requests = [&network = simulator.get_network()] {
      return network.get_request_count("keeper-0") + network.get_request_count("keeper-1") +
             network.get_request_count("coordinator");
    };
    const uint64_t initial_count = count_requests();
    for (uint64_t index = 0; index < append_count; ++index) EXPECT_TRUE(append_and_wait({"slow"}));
    return count_requests() - initial_count;
  };
  EXPECT_GT(count_requests_of_appends(10), 10);
  EXPECT_EQ(count_requests_of_appends(20), 20);
}

TEST_F(StoryWriterTest, UsesARelayOnlyWhileTheLeaderIsUnreachable) {
  open_story();
  simulator.get_network().cut_link("client", "keeper-0");
  append_in_separate_requests(5);
  EXPECT_LT(wait_for_results(), 500ms);
  EXPECT_GT(relayed_count, 0);
  simulator.get_network().heal_all();
  for (int index = 0; index < 3; ++index) {
    simulator.run_for(1s);
    relayed_count = 0;
    open_story();
  }
  EXPECT_EQ(relayed_count, 0);
  expect_stored_once_in_run_order();
}

TEST_F(StoryWriterTest, WaitsForAStalledLeaderThatNoRelayReaches) {
  commit_delay = 150ms;
  for (int index = 0; index < 8; ++index) open_story();
  requests.clear();
  for (SimulatedProcess* keeper : keepers) keeper->pause();
  append_numbered_events(1);
  simulator.run_for(1500ms);
  keepers[0]->resume();
  EXPECT_LT(wait_for_results(), 200ms);
  keepers[1]->resume();
  keepers[2]->resume();
  simulator.run_for(1s);
  EXPECT_EQ(requests.size(), 1);
  expect_stored_once_in_run_order();
}

TEST_F(StoryWriterTest, KeepsTheDirectPathAfterAStallOfTheLeader) {
  open_story();
  commit_delay = 150ms;
  requests.clear();
  keepers[0]->pause();
  append_numbered_events(1);
  simulator.run_for(600ms);
  keepers[0]->resume();
  EXPECT_LT(wait_for_results(), 200ms);
  EXPECT_EQ(requests.size(), 1);
}

TEST_F(StoryWriterTest, NewWriterSoonFindsARelayWithALongRoundTripToTheLeader) {
  simulator.get_network().set_link_faults("keeper-0", {.delay = 160ms});
  simulator.get_network().cut_link("client", "keeper-0");
  append_numbered_events(1);
  EXPECT_LT(wait_for_results() / 1ms, 1800);
}

TEST_F(StoryWriterTest, SkipsAPausedRelay) {
  open_story();
  simulator.get_network().cut_link("client", "keeper-0");
  keepers[1]->pause();
  append_in_separate_requests(5);
  EXPECT_LT(wait_for_results(), 500ms);
  expect_stored_once_in_run_order();
}

TEST_F(StoryWriterTest, ReportsOverloadedOnlyIfEveryAttemptWasRejected) {
  reject_request = reject_as_overloaded;
  EXPECT_EQ(append_and_wait({"rejected"}, 1s).error().code, ErrorCode::kOverloaded);
  EXPECT_LT(requests.size(), 20);

  drops_request = [count = 0](const AppendRequest&) mutable { return count++ == 0; };
  const AppendError error = append_and_wait({"unanswered once"}, 1s).error();
  EXPECT_EQ(error.code, ErrorCode::kOutcomeUnknown);
  EXPECT_TRUE(parse_generated_id(error.operation_id));
}

TEST_F(StoryWriterTest, ReportsUnavailableIfNothingWasSent) {
  coordinator->pause();
  append_event({"unresolved"}, 300ms);
  EXPECT_LT(wait_for_results(), 400ms);
  EXPECT_EQ(results.back()->error().code, ErrorCode::kUnavailable);

  coordinator->resume();
  for (SimulatedProcess* keeper : keepers) keeper->kill();
  EXPECT_EQ(append_and_wait({"unsent"}, 1s).error().code, ErrorCode::kUnavailable);
}

TEST_F(StoryWriterTest, RefusesTimestampsOutsideTheWindow) {
  for (const Duration offset : {-1s, 1s}) {
    const AppendError error = append_and_wait({.timestamp = get_cluster_time() + offset}).error();
    EXPECT_EQ(error.code, ErrorCode::kOutsideAcceptanceWindow);
    EXPECT_THAT(error.message, HasSubstr("acceptance window was [2027-"));
  }
}

TEST_F(StoryWriterTest, DoesNotRefuseAFutureTimestampWhileAnAttemptIsUnanswered) {
  drops_request = [](const AppendRequest& request) { return request.sequence == 1; };
  EXPECT_EQ(append_and_wait({.timestamp = get_cluster_time() + 1h}, 1s).error().code,
            ErrorCode::kOutsideAcceptanceWindow);
  EXPECT_GT(get_cluster_time(), requests.back().deadline);
}

TEST_F(StoryWriterTest, ReportsTheLastCauseIfAKeeperFindsTheDeadlinePassed) {
  reject_request = [this](const AppendRequest& request) -> std::optional<Rejection> {
    if (get_cluster_time() > request.deadline) return std::nullopt;
    return Rejection{RejectionReason::kOverloaded, "the disk is full"};
  };
  drops_request = [](const AppendRequest& request) { return request.sequence == 1; };
  const AppendError error = append_and_wait({"late"}, 1s).error();
  EXPECT_GT(get_cluster_time(), requests.back().deadline);
  EXPECT_EQ(error.code, ErrorCode::kOverloaded);
  EXPECT_THAT(error.message, HasSubstr("timed out: the disk is full"));
}

TEST(ClockStepTest, EventsAreStoredInOrderAfterAStepBeyondTheirDeadlines) {
  for (const auto& [shard_count, shares_deadline] : {std::pair(1, false), {4, false}, {1, true}, {4, true}}) {
    WriterHarness harness;
    harness.writer.emplace(harness.session, "chronicle/story", StoryWriterOptions{.shares_deadline = shares_deadline});
    harness.reshard_story(shard_count);
    harness.open_story();
    harness.clock_step = 5min;
    harness.append_in_separate_requests(5);
    harness.append_numbered_events(100, 3);
    EXPECT_LT(harness.wait_for_results(), 2s);
    harness.expect_stored_once_in_run_order();
  }
}

TEST_F(StoryWriterTest, EventThatALaterOneHasOvertakenAtAClockStepIsNotSentAgain) {
  open_story();
  clock_step = 20s;
  append_event({"first"}, 10s);
  simulator.run_for(10us);
  append_event({"second"}, 1min);
  wait_for_results();
  EXPECT_EQ(results[1]->error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(events.back().payload, "second");
}

TEST(ClockStepTest, OvertakenEventIsNotStoredByTheSuccessorOfItsShard) {
  for (const bool loses_replies : {false, true}) {
    for (uint32_t shard_count = 1; shard_count <= 4; ++shard_count) {
      SCOPED_TRACE(fmt::format("loses_replies={} shard_count={}", loses_replies, shard_count));
      WriterHarness harness;
      harness.open_story();
      harness.clock_step = 20s;
      harness.loses_reply = [&](const AppendRequest&) { return loses_replies && harness.ended_shards.empty(); };
      harness.append_event({.payload = "first", .operation_id = "first/"}, 10s);
      harness.simulator.run_for(10us);
      harness.append_event({.payload = "second", .operation_id = "second/"}, 1min);
      ASSERT_TRUE(harness.simulator.run_until([&] { return harness.events.size() == 2; }));
      harness.reshard_story(shard_count);
      harness.wait_for_results();
      EXPECT_FALSE(harness.results[1].value());
      EXPECT_EQ(harness.events.back().payload, "second");
    }
  }
}

TEST(ClockStepTest, KeepsRunOrderUnderRandomFaultsAndTimeouts) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    WriterHarness harness(seed);
    const auto draw_below = [&](uint64_t limit) { return harness.session.get_runtime().generate_random() % limit; };
    harness.writer.emplace(harness.session, "chronicle/story", StoryWriterOptions{.shares_deadline = seed % 4 == 0});
    harness.loses_reply = harness.drops_request = [&](const AppendRequest&) { return draw_below(15) == 0; };
    harness.reject_request = [&](const AppendRequest& request) {
      return draw_below(30) == 0 ? reject_as_overloaded(request) : std::nullopt;
    };
    for (int step = 0; step < 100; ++step) {
      const std::string number = std::to_string(step);
      harness.append_event({.payload = number, .run_id = std::to_string(draw_below(2)), .operation_id = number + "/"},
                           std::array{2s, 10s, 60s}[draw_below(3)]);
      harness.simulator.run_for(std::chrono::microseconds(draw_below(draw_below(10) == 0 ? 100'000 : 3000)));
      if (draw_below(15) == 0) harness.clock_step += std::array{5s, 20s, 300s}[draw_below(3)];
      if (draw_below(10) == 0) harness.reshard_story(1 + draw_below(3));
      if (draw_below(20) == 0) harness.elect_leader(draw_below(3));
    }
    harness.wait_for_results();
    std::map<std::string, size_t> next_indexes;
    for (const FakeCluster::StoredEvent& event : harness.events) {
      const size_t index = std::stoul(event.payload);
      const AppendResult& result = harness.results[index].value();
      ASSERT_TRUE(result || result.error().code == ErrorCode::kOutcomeUnknown) << result.error().message;
      ASSERT_GE(index, std::exchange(next_indexes[event.run_id], index + 1));
    }
  }
}

TEST_F(StoryWriterTest, RefusesATimestampInUnixSeconds) {
  const AppendError error = append_and_wait({.timestamp = make_timestamp(1'800'000'000)}).error();
  EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(error.message, HasSubstr("Unix seconds"));
}

TEST_F(StoryWriterTest, KeepsTheDeadlinesOfQueuedEventsApart) {
  reject_request = reject_as_overloaded;
  append_event({"old"}, 1s);
  simulator.run_for(900ms);
  append_event({"fresh"}, 1s);
  simulator.run_for(300ms);
  reject_request = nullptr;
  wait_for_results();
  EXPECT_EQ(results[0]->error().code, ErrorCode::kOverloaded);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].payload, "fresh");
}

TEST_F(StoryWriterTest, IgnoresTheStaleClockInAReplyThatWaitedDuringAPause) {
  open_story();
  append_numbered_events(1);
  simulator.run_for(1ms);
  auto& process = dynamic_cast<SimulatedProcess&>(session.get_runtime());
  process.pause();
  simulator.run_for(5s);
  process.resume();
  wait_for_results();
  EXPECT_TRUE(append_and_wait({"after the pause"}, 1s));
}

TEST_F(StoryWriterTest, HoldsBackEventsOnlyInAnOrderedWriter) {
  reshard_story(4);
  append_numbered_events(100);
  wait_for_results();
  expect_stored_once_in_run_order();

  requests.clear();
  writer.emplace(session, "chronicle/story", StoryWriterOptions{.is_ordered = false});
  append_numbered_events(100);
  wait_for_results();
  EXPECT_EQ(requests.size(), 4);
}

TEST_F(StoryWriterTest, ExpiresHeldEventsAtTheirDeadline) {
  reshard_story(4);
  reject_request = reject_as_overloaded;
  append_numbered_events(1000);
  EXPECT_LT(wait_for_results(), 11s);
}

TEST_F(StoryWriterTest, RefreshesTheLayoutWhenItsShardIsRemoved) {
  open_story();
  reshard_story(2);
  ended_shards.clear();
  append_numbered_events(20);
  wait_for_results();
  expect_stored_once_in_run_order();
}

TEST_F(StoryWriterTest, AWriterWithAShortTimeoutReplacesARemovedShardInTheCache) {
  open_story();
  reshard_story(2);
  ended_shards.clear();
  for (int index = 0; index < 3; ++index) {
    writer.emplace(session, "chronicle/story", StoryWriterOptions{});
    EXPECT_TRUE(append_and_wait({"payload"}, 300ms));
  }
  EXPECT_EQ(resolve_count, 2);
}

TEST_F(StoryWriterTest, RequestsNoLayoutDuringAHandoffOrAFailover) {
  open_story();
  reshard_story(4);
  reject_request = [this, open_time = get_cluster_time() + 500ms](const AppendRequest&) {
    return get_cluster_time() < open_time ? std::optional(Rejection{RejectionReason::kShardNotOpen}) : std::nullopt;
  };
  append_numbered_events(20, 20);
  wait_for_results();
  elect_leader(1);
  append_numbered_events(20, 20);
  wait_for_results();
  expect_stored_once_in_run_order();
  EXPECT_EQ(resolve_count, 1);
}

TEST_F(StoryWriterTest, RetriesAnUnknownShardWithoutACoordinator) {
  open_story();
  coordinator->pause();
  reject_request = [this](const AppendRequest&) {
    return requests.size() < 4 ? std::optional(Rejection{RejectionReason::kShardNotOpen}) : std::nullopt;
  };
  for (int index = 0; index < 3; ++index) {
    writer.emplace(session, "chronicle/story", StoryWriterOptions{});
    EXPECT_TRUE(append_and_wait({"payload"}, 300ms));
    simulator.run_for(5s);
  }
}

TEST_F(StoryWriterTest, FailsWhileTheStoryIsDeletedAndResumesWhenItIsCreatedAgain) {
  open_story();
  reshard_story(0);
  EXPECT_EQ(append_and_wait({"deleted"}).error().code, ErrorCode::kNotFound);
  story_id = StoryId{2};
  reshard_story(1);
  EXPECT_TRUE(append_and_wait({"created again"}));
}

TEST_F(StoryWriterTest, DoesNotReportARecreatedStoryAsDeletedWithoutACurrentCoordinator) {
  open_story();
  for (const bool is_coordinator_stale : {false, true}) {
    if (is_coordinator_stale) {
      stale_layout = StoryLayout{{story_id, "chronicle/story"}, open_shards};
    } else {
      coordinator->pause();
    }
    reshard_story(0);
    ++story_id.value;
    reshard_story(1);
    std::optional<AppendResult> short_result;
    std::optional<AppendResult> long_result;
    const size_t previous_resolve_count = resolve_count;
    writer->append_event({"short"}, 3s, [&](AppendResult result) { short_result = std::move(result); });
    writer->append_event({"long"}, 60s, [&](AppendResult result) { long_result = std::move(result); });
    simulator.run_for(10s);
    EXPECT_EQ(short_result.value().error().code, ErrorCode::kUnavailable);
    EXPECT_FALSE(long_result);
    EXPECT_LE(resolve_count - previous_resolve_count, 110U);
    is_coordinator_stale ? stale_layout.reset() : coordinator->resume();
    simulator.run_for(10s);
    EXPECT_TRUE(long_result.value());
  }
}

TEST_F(StoryWriterTest, DoesNotRetryAnUnansweredAppendInARecreatedStory) {
  open_story();
  loses_reply = [&](const AppendRequest&) {
    if (std::exchange(story_id, StoryId{2}) == StoryId{2}) return false;
    simulator.schedule_task(0ms, [&] {
      reshard_story(0);
      reshard_story(1);
    });
    return true;
  };
  const AppendResult result = append_and_wait({"stored before the deletion"});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(StoryWriterTest, MayBeDestroyedInsideACallback) {
  int callback_count = 0;
  for (int index = 0; index < 3; ++index) {
    writer->append_event({}, [&](const AppendResult&) {
      ++callback_count;
      writer.reset();
    });
  }
  simulator.run_for(1s);
  EXPECT_EQ(callback_count, 1);
}

TEST(StoryWriterFaultTest, StoresEachEventOnceInRunOrderUnderRandomFaults) {
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    WriterHarness harness(seed);
    const auto draw_below = [&](uint64_t limit) { return harness.session.get_runtime().generate_random() % limit; };
    if (seed > 300)
      harness.writer.emplace(harness.session, "chronicle/story", StoryWriterOptions{.waits_for_tick = true});
    harness.tick = 10ms;
    harness.loses_reply = harness.drops_request = [&](const AppendRequest&) { return draw_below(30) == 0; };
    harness.reject_request = [&](const AppendRequest& request) {
      return draw_below(30) == 0 ? reject_as_overloaded(request) : std::nullopt;
    };
    for (int step = 0; step < 100; ++step) {
      if (step == 50 && seed > 200) {
        harness.reshard_story(1);
        harness.routes_by_writer = true;
      }
      harness.append_numbered_events(1 + draw_below(8), 3);
      harness.simulator.run_for(std::chrono::microseconds(draw_below(8000)));
      if (step % 7 == 0) harness.writer->flush_events();
      if (draw_below(10) == 0) harness.reshard_story(1 + draw_below(5));
      if (draw_below(20) == 0) harness.elect_leader(draw_below(3));
      if (draw_below(20) == 0) harness.simulator.get_network().reset_connections("client");
    }
    harness.wait_for_results();
    ASSERT_NO_FATAL_FAILURE(harness.expect_stored_once_in_run_order());
  }
}

}  // namespace
}  // namespace storylog
