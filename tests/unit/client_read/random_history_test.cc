// Reads race random appends, handoffs, trims, story creations and replica faults, and are checked against the model.
#include <algorithm>

#include "unit/client_read/read_fixture.h"

namespace storylog {
namespace {

constexpr int kStepCount = 500;

struct CheckedRead {
  std::unique_ptr<RecordedRead> read;
  std::string source;
  EventFilter filter;
  Timestamp start;
  Timestamp started_at;
  std::vector<ModelEvent> acknowledged_events;  // When the read started.
  size_t skipped_event_count = 0;               // Those before the cursor at which the read resumed.
};

class RandomHistory : public ReadEnvironment {
 public:
  explicit RandomHistory(uint64_t seed) : ReadEnvironment(seed) {}

  void run_step() {
    const std::string path = random_.draw_bool() ? "c/s" : random_.draw_element(paths_);
    while (random_.draw_bool(0.6)) append_random_event(path);
    if (random_.draw_bool(0.08)) reshard_story(path);
    if (random_.draw_bool(trim_probability_)) model.trim_story(random_.draw_bool(0.9) ? path : "c/", 0.5);
    if (random_.draw_bool(creation_probability_))
      model.create_story(paths_.emplace_back(fmt::format("c/{}", paths_.size())));
    if (random_.draw_bool(0.02))
      cluster.keepers.at(random_.draw_integer(1, 2)).lag = random_.draw_duration({0ms, 60ms});
    if (random_.draw_bool(0.05)) select_overloaded_keeper();
    if (random_.draw_bool(0.06)) start_replay();
    if (random_.draw_bool(0.01)) start_follow();
    if (random_.draw_bool(0.01)) resume_follow();
    simulator.run_for(random_.draw_duration({0ms, 2ms}));
  }

  void check_reads() {
    for (FakeNode& keeper : cluster.keepers) keeper.error.reset();
    const Timestamp end = simulator.get_time() + 2 * kWindow;
    for (CheckedRead& follow : follows_) {
      check_follow(follow, end);
      follow.read.reset();
    }
    for (const CheckedRead& replay : replays_) check_replay(replay);
  }

 private:
  // Supplied timestamps are multiples of a millisecond, so that many are equal.
  void append_random_event(const std::string& path) {
    const Timestamp supplied = std::chrono::floor<std::chrono::milliseconds>(
        simulator.get_time() + random_.draw_duration({-kWindow, kWindow}));
    model.append_event(path, random_.draw_bool(0.2) ? "rare" : "probe", "x",
                       random_.draw_bool() ? std::optional(supplied) : std::nullopt);
  }

  void reshard_story(const std::string& path) {
    const size_t shard_count = model.find_layout(path)->shards.size();
    const size_t first_index = random_.draw_integer(0, shard_count - 1);
    const size_t source_count = random_.draw_integer(1, shard_count - first_index);
    model.replace_shards(path, first_index, source_count, source_count > 1 ? 1 : random_.draw_integer(1, 4),
                         random_.draw_choice<Duration>({0ms, 3ms, 40ms}));
  }

  void select_overloaded_keeper() {
    for (FakeNode& keeper : cluster.keepers) keeper.error.reset();
    random_.draw_element(cluster.keepers).error = Error{ErrorCode::kOverloaded, "overloaded"};
  }

  CheckedRead draw_read() {
    CheckedRead checked{.source = random_.draw_bool() ? "c/s" : "c", .started_at = simulator.get_time()};
    if (random_.draw_bool(0.3)) checked.filter.kinds = {"rare"};
    if (random_.draw_bool(0.7)) checked.start = simulator.get_time() - random_.draw_duration({0ms, 100ms});
    checked.acknowledged_events = list_expected_events(checked, Timestamp::max());
    return checked;
  }

  template <typename Options>
  void start_checked_read(CheckedRead& checked, Options options) {
    options.filter = checked.filter;
    options.page_bytes = random_.draw_choice<uint32_t>({1, 200, kMiB});
    checked.read = start_read(std::move(options), {checked.source});
    checked.read->batch_delay = random_.draw_choice<Duration>({0ms, 0ms, 3ms});
  }

  void start_replay() {
    CheckedRead& replay = replays_.emplace_back(draw_read());
    ReplayOptions options{.start = replay.start, .wait = random_.draw_choice<Duration>({0ms, 20ms, 5s})};
    if (random_.draw_bool())
      options.end = std::max(replay.start, replay.started_at + random_.draw_duration({-40ms, 40ms}));
    start_checked_read(replay, options);
  }

  void start_follow() {
    CheckedRead& follow = follows_.emplace_back(draw_read());
    start_checked_read(follow, FollowOptions{.start = follow.start});
  }

  void resume_follow() {
    if (follows_.empty()) return;
    const CheckedRead& original = random_.draw_element(follows_);
    if (original.read->marks.empty()) return;
    const RecordedRead::Mark& mark = random_.draw_element(original.read->marks);
    CheckedRead follow{.source = original.source,
                       .filter = original.filter,
                       .start = original.start,
                       .skipped_event_count = original.skipped_event_count + mark.final_event_count};
    start_checked_read(follow, FollowOptions{.cursor = mark.cursor});
    follows_.push_back(std::move(follow));
  }

  std::vector<ModelEvent> list_expected_events(const CheckedRead& checked, Timestamp end) const {
    std::vector<ModelEvent> events = model.list_events(checked.source, checked.start, end, checked.filter);
    events.erase(events.begin(), events.begin() + static_cast<ptrdiff_t>(checked.skipped_event_count));
    return events;
  }

  static void check_marks(const RecordedRead& read) {
    Timestamp previous_complete_through;
    for (const RecordedRead::Mark& mark : read.marks) {
      ASSERT_LE(mark.complete_through, mark.received_at - kWindow);
      ASSERT_LE(std::exchange(previous_complete_through, mark.complete_through), mark.complete_through);
      if (mark.final_event_count == read.final_events.size()) continue;
      ASSERT_LE(mark.complete_through, read.final_events[mark.final_event_count].timestamp);
    }
  }

  void check_follow(const CheckedRead& follow, Timestamp end) {
    const RecordedRead& read = *follow.read;
    ASSERT_TRUE(simulator.run_until([&] { return !read.marks.empty() && read.marks.back().complete_through >= end; }))
        << read.error.value_or(Error{}).message;
    EXPECT_EQ(read.final_events, list_expected_events(follow, end));
    check_marks(read);
  }

  void check_replay(const CheckedRead& replay) {
    const RecordedRead& read = *replay.read;
    wait_until_finished(read);
    ASSERT_TRUE(read.verdict) << read.error.value_or(Error{}).message;
    const Verdict& verdict = *read.verdict;
    EXPECT_EQ(read.final_events, list_expected_events(replay, verdict.complete_through));
    EXPECT_EQ(verdict.complete, verdict.complete_through == verdict.end);
    EXPECT_EQ(verdict.closes_at > verdict.end, !verdict.complete);
    check_marks(read);

    std::vector<ModelEvent> events = read.final_events;
    events.insert(events.end(), read.provisional_events.begin(), read.provisional_events.end());
    EXPECT_EQ(std::ranges::adjacent_find(events, std::greater_equal()), events.end());
    EXPECT_TRUE(std::ranges::includes(list_expected_events(replay, verdict.end), events));
    for (const ModelEvent& event : replay.acknowledged_events) {
      EXPECT_TRUE(event.timestamp >= verdict.end || std::ranges::binary_search(events, event)) << event;
    }
  }

  SeededRandom& random_ = simulator.get_random();
  double trim_probability_ = random_.draw_choice({0.0, 0.02, 0.3});
  double creation_probability_ = random_.draw_choice({0.005, 0.1});
  std::vector<std::string> paths_ = {"c/s"};
  std::vector<CheckedRead> replays_;
  std::vector<CheckedRead> follows_;
};

class RandomHistoryTest : public testing::TestWithParam<int> {};

TEST_P(RandomHistoryTest, ReadsMatchTheModel) {
  RandomHistory history(GetParam());
  for (int step = 0; step < kStepCount; ++step) history.run_step();
  history.check_reads();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistoryTest, testing::Range(0, 150));

}  // namespace
}  // namespace storylog
