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
// interleave at random.
class RandomChronicle {
 public:
  explicit RandomChronicle(uint64_t seed) : random_(seed) {
    for (uint64_t step = 2; step <= 20; step += 2) {
      const size_t index = random_.draw_integer(0, 2 * stories_.size());
      const bool is_deletion = index < stories_.size() && stories_[index].is_live();
      if (!is_deletion) stories_.push_back({make_layout(stories_.size() + 1, fmt::format("c/{}", step), step)});
      ModelStory& story = is_deletion ? stories_[index] : stories_.back();
      if (is_deletion) story.deleted_at = make_time(step);
      entries_.push_back({make_time(step), {story.layout.story.id, story.layout.story.path, {}, is_deletion}});
    }
  }

  void run_step() {
    const uint64_t action = random_.draw_integer(0, 9);
    if (action < 3) apply_next_entry();
    for (size_t index = 0; action == 3 && index < applied_count_; ++index)
      members_.apply_entry(entries_[index].first, entries_[index].second);
    if (const auto story = action > 3 && action < 7 ? members_.start_lookup() : std::nullopt)
      lookups_.push_back(*story);
    if (action >= 7 && !lookups_.empty()) answer_lookup();
    for (const ModelStory& story : stories_) {
      const Timestamp created_at = story.layout.story.created_at;
      if (created_at >= frontier_ || !story.is_live() || story.is_opened) continue;
      EXPECT_LE(follow_.tracker.get_frontier().timestamp, created_at);
    }
  }

  // Returns whether the follow has failed.
  bool check_outcome() {
    std::set<std::string> expected_skipped_paths;
    bool must_fail = false;
    for (const ModelStory& story : stories_) {
      EXPECT_EQ(story.is_opened, story.is_live());
      EXPECT_EQ(members_.find_pending_story(story.layout.story.id), nullptr);
      if (story.is_live() || story.deleted_at <= follow_.parameters.start.timestamp) continue;
      expected_skipped_paths.insert(story.layout.story.path);
      must_fail |= story.deleted_at > follow_.parameters.origin.deleted_through;
    }
    EXPECT_EQ(!follow_.errors.empty(), must_fail);
    EXPECT_EQ(follow_.take_skipped_paths(), expected_skipped_paths);
    return must_fail;
  }

 private:
  struct ModelStory {
    StoryLayout layout;
    Timestamp deleted_at = Timestamp::max();
    bool is_opened = false;

    bool is_live() const { return deleted_at == Timestamp::max(); }
  };

  void apply_next_entry() {
    if (applied_count_ == entries_.size()) return;
    members_.apply_entry(entries_[applied_count_].first, entries_[applied_count_].second);
    frontier_ = ++applied_count_ < entries_.size() ? entries_[applied_count_].first : make_time(100);
    members_.advance_frontier(frontier_);
  }

  void answer_lookup() {
    std::swap(lookups_[random_.draw_integer(0, lookups_.size() - 1)], lookups_.back());
    ModelStory& story = stories_.at(lookups_.back().value - 1);
    lookups_.pop_back();
    const std::optional<StoryLayout> layout = story.is_live() ? std::optional(story.layout) : std::nullopt;
    if (!members_.finish_lookup(story.layout.story.id, layout)) return;
    EXPECT_FALSE(story.is_opened);
    story.is_opened = true;
  }

  SeededRandom random_;
  FollowedSet follow_{
      {.start = {make_time(random_.draw_integer(0, 21))}, .origin = {make_time(random_.draw_integer(0, 21))}}};
  MemberTable& members_ = follow_.stories.add_chronicle(make_layout(99, "c/"));
  std::vector<ModelStory> stories_;
  std::vector<std::pair<Timestamp, RegistryEntry>> entries_;
  size_t applied_count_ = 0;
  Timestamp frontier_;
  std::vector<StoryId> lookups_;
};

TEST(StorySetTest, OutcomeOfAChronicleDoesNotDependOnTheOrderOfReplies) {
  constexpr size_t kSeedCount = 2000;
  size_t failure_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomChronicle chronicle(seed);
    for (int step = 0; step < 300; ++step) chronicle.run_step();
    failure_count += chronicle.check_outcome() ? 1 : 0;
  }
  EXPECT_GT(failure_count, kSeedCount / 10);
  EXPECT_LT(failure_count, kSeedCount - kSeedCount / 10);
}

}  // namespace
}  // namespace storylog
