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
  cluster.coordinator.process->pause();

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
