#include "client/read/membership/story_set.h"

#include <gmock/gmock.h>

#include "simulator/seeded_random.h"

namespace storylog {
namespace {

Timestamp make_time(uint64_t step) { return make_timestamp(static_cast<int64_t>(step)); }

StoryLayout make_layout(uint64_t id, std::string path, uint64_t created_at = 1, uint64_t expired_through = 0) {
  return {.story = {.id = StoryId{id}, .path = std::move(path), .created_at = make_time(created_at)},
          .expired_through = make_time(expired_through)};
}

// A follow that was called at time 100.
struct FollowedSet {
  explicit FollowedSet(ReadParameters read_parameters) : parameters(std::move(read_parameters)) {}

  std::set<std::string> take_skipped_paths() {
    EventBatch batch;
    EXPECT_TRUE(tracker.finish_batch(batch));
    return {batch.skipped_stories.begin(), batch.skipped_stories.end()};
  }

  ReadParameters parameters;
  const std::shared_ptr<FollowHistory> history = parameters.follow_history = std::make_shared<FollowHistory>();
  VerdictTracker tracker{parameters.start, parameters.end, /*is_follow=*/true};
  std::vector<Error> errors;
  StorySet stories{parameters, tracker, [] { return make_time(100); },
                   [this](Error error) { errors.push_back(std::move(error)); }};
};

TEST(StorySetTest, WatchesThePathOfASkippedStoryAndOpensOnlyItsSuccessor) {
  FollowedSet follow({.skips_expired = true});
  const StoryLayout deleted = make_layout(1, "c/a", 10);
  follow.stories.open_story(deleted, StoryRole::kNamed);
  follow.stories.open_story(make_layout(2, "c/b", 11), StoryRole::kNamed);
  for (int count = 0; count < 2; ++count)
    EXPECT_TRUE(follow.stories.report_deletion(deleted.story, make_time(120), make_time(121), false));
  EXPECT_FALSE(follow.history->named_stories.at("c/a"));
  const auto watched = follow.stories.take_watched_registries();
  ASSERT_EQ(watched.size(), 1);
  MemberTable& members = *watched.front().second;
  members.apply_entry(make_time(5), {StoryId{9}, "c/a"});
  members.apply_entry(make_time(10), {StoryId{1}, "c/a"});
  members.apply_entry(make_time(11), {StoryId{2}, "c/b"});
  members.apply_entry(make_time(130), {StoryId{3}, "c/a"});
  members.advance_frontier(make_time(140));
  EXPECT_EQ(follow.tracker.get_frontier().timestamp, make_time(130));
  EXPECT_EQ(members.start_lookup(), StoryId{3});
  EXPECT_EQ(members.start_lookup(), std::nullopt);
  EXPECT_TRUE(follow.errors.empty());
}

TEST(StorySetTest, DeletionOfTheOnlyStoryEndsAFollowThatSkips) {
  FollowedSet follow({.skips_expired = true});
  const StoryLayout deleted = make_layout(1, "c/a");
  follow.stories.open_story(deleted, StoryRole::kNamed);
  EXPECT_FALSE(follow.stories.report_deletion(deleted.story, make_time(120), make_time(121), false));
  EXPECT_EQ(follow.errors.at(0).code, ErrorCode::kExpired);
}

TEST(StorySetTest, UncheckedExpiryHoldsAResumedFollowBack) {
  for (const bool may_have_missed_event : {false, true}) {
    FollowedSet follow({.start = {make_time(20)}, .origin = {make_time(90), make_time(89)}});
    EXPECT_EQ(follow.stories.open_story(make_layout(1, "c/a", 10, 50), StoryRole::kNamed).timestamp, make_time(50));
    EXPECT_EQ(follow.tracker.get_frontier().timestamp, make_time(20));
    EXPECT_EQ(follow.stories.start_expiry_check().value().start.timestamp, make_time(20));
    EXPECT_FALSE(follow.stories.start_expiry_check());
    follow.stories.finish_expiry_check(StoryId{1}, may_have_missed_event);
    EXPECT_EQ(follow.errors.size(), may_have_missed_event ? 1 : 0);
    EXPECT_THAT(follow.take_skipped_paths(), testing::ElementsAre("c/a"));
  }
}

TEST(StorySetTest, ResumedFollowFailsIfANewerStoryMayHaveHadAPredecessor) {
  FollowedSet follow({.start = {make_time(20)}, .origin = {make_time(90), make_time(89)}});
  follow.stories.open_story(make_layout(1, "c/a", 95, 97), StoryRole::kNamed);
  EXPECT_FALSE(follow.stories.start_expiry_check());
  EXPECT_EQ(follow.errors.at(0).code, ErrorCode::kExpired);
}

// A resumed follow of a chronicle in which all changes precede its call. Entries, repeated passes and lookups
// interleave at random, and the outcome must depend only on the stories' lifetimes.
TEST(StorySetTest, OutcomeOfAChronicleDoesNotDependOnTheOrderOfReplies) {
  struct ModelStory {
    StoryLayout layout;
    Timestamp deleted_at = Timestamp::max();
    bool is_opened = false;
  };
  size_t failure_count = 0;
  constexpr size_t kSeedCount = 2000;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    std::vector<ModelStory> model;
    std::vector<std::pair<Timestamp, RegistryEntry>> entries;
    for (uint64_t step = 2; step <= 20; step += 2) {
      const size_t index = random.draw_integer(0, 2 * model.size());
      const bool is_deletion = index < model.size() && model[index].deleted_at == Timestamp::max();
      if (!is_deletion) model.push_back({make_layout(model.size() + 1, fmt::format("c/{}", step), step)});
      ModelStory& story = is_deletion ? model[index] : model.back();
      if (is_deletion) story.deleted_at = make_time(step);
      entries.emplace_back(make_time(step),
                           RegistryEntry{story.layout.story.id, story.layout.story.path, {}, is_deletion});
    }
    const Timestamp start = make_time(random.draw_integer(0, 21));
    const Timestamp deleted_through = make_time(random.draw_integer(0, 21));
    FollowedSet follow({.start = {start}, .origin = {deleted_through}});
    MemberTable& members = follow.stories.add_chronicle(make_layout(99, "c/"));
    size_t applied_count = 0;
    Timestamp frontier;
    std::vector<StoryId> lookups;
    for (int step = 0; step < 300; ++step) {
      const uint64_t action = random.draw_integer(0, 9);
      if (action < 3 && applied_count < entries.size()) {
        members.apply_entry(entries[applied_count].first, entries[applied_count].second);
        frontier = ++applied_count < entries.size() ? entries[applied_count].first : make_time(100);
        members.advance_frontier(frontier);
      } else if (action == 3) {
        for (size_t index = 0; index < applied_count; ++index)
          members.apply_entry(entries[index].first, entries[index].second);
      } else if (const std::optional<StoryId> story = action < 7 ? members.start_lookup() : std::nullopt) {
        lookups.push_back(*story);
      } else if (!lookups.empty()) {
        std::swap(lookups[random.draw_integer(0, lookups.size() - 1)], lookups.back());
        ModelStory& found = model.at(lookups.back().value - 1);
        lookups.pop_back();
        const bool is_live = found.deleted_at == Timestamp::max();
        if (members.finish_lookup(found.layout.story.id, is_live ? std::optional(found.layout) : std::nullopt)) {
          ASSERT_TRUE(is_live);
          ASSERT_FALSE(std::exchange(found.is_opened, true));
        }
      }
      for (const ModelStory& story : model) {
        const bool is_awaited =
            story.layout.story.created_at < frontier && story.deleted_at == Timestamp::max() && !story.is_opened;
        if (is_awaited) {
          ASSERT_LE(follow.tracker.get_frontier().timestamp, story.layout.story.created_at);
        }
      }
    }
    std::set<std::string> expected_skipped_paths;
    bool must_fail = false;
    for (const ModelStory& story : model) {
      ASSERT_EQ(story.is_opened, story.deleted_at == Timestamp::max());
      ASSERT_EQ(members.find_pending_story(story.layout.story.id), nullptr);
      if (story.is_opened || story.deleted_at <= start) continue;
      expected_skipped_paths.insert(story.layout.story.path);
      must_fail |= story.deleted_at > deleted_through;
    }
    ASSERT_EQ(!follow.errors.empty(), must_fail);
    ASSERT_EQ(follow.take_skipped_paths(), expected_skipped_paths);
    failure_count += must_fail ? 1 : 0;
  }
  EXPECT_GT(failure_count, kSeedCount / 10);
  EXPECT_LT(failure_count, kSeedCount - kSeedCount / 10);
}

}  // namespace
}  // namespace storylog
