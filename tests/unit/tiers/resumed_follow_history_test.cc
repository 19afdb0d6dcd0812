// After a random history, a resumed follow returns the same events as the follow that never stopped, or is kExpired.
#include "client/read/range_reader.h"
#include "schema/protocol/admin_messages.h"
#include "simulator/seeded_random.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

// Reads a follow as fast as possible.
struct RecordedFollow {
  RecordedFollow(Session& session, std::vector<std::string> sources, FollowOptions options)
      : reader(session, std::move(sources), std::move(options)) {
    read_batch();
  }

  void read_batch() {
    reader.read_batch([this](const Result<EventBatch>& batch) {
      if (!batch) {
        error = batch.error();
        return;
      }
      for (const Event& event : batch->events) {
        events.emplace_back(event.timestamp, event.story);
        cursors.try_emplace(events.size(), make_cursor(event));
      }
      cursors.try_emplace(events.size(), batch->cursor);
      complete_through = batch->complete_through;
      read_batch();
    });
  }

  RangeReader reader;
  std::vector<std::pair<Timestamp, std::string>> events;
  std::map<size_t, std::string> cursors;  // By the number of preceding events.
  Timestamp complete_through;
  std::optional<Error> error;
};

class ResumedFollowHistoryTest : public TierCluster, public testing::WithParamInterface<int> {
 protected:
  template <typename Request>
  void call_coordinator(const Request& request) {
    const auto reply = wait_for_result<typename Request::Reply>(
        [&](auto callback) { session_->call_coordinator(request, 30s, callback); });
    EXPECT_TRUE(reply) << reply.error().message;
  }

  Duration draw_retention() { return random_.draw_choice<Duration>({0s, 5s, 20s, 60s}); }

  void append_event(const std::string& path) {
    bool is_stored = false;
    StoryWriter writer(*session_, path, {});
    writer.append_event({.kind = random_.draw_bool(0.5) ? "odd" : "even"},
                        [&](const AppendResult& result) { is_stored = result.has_value(); });
    ASSERT_TRUE(simulator_.run_until([&] { return is_stored; }));
  }

  void recreate_story(const std::string& path) {
    const auto layout =
        wait_for_result<StoryLayout>([&](auto callback) { session_->fetch_story_layout({path}, 10s, callback); });
    call_coordinator(DeleteStoryRequest{path, layout->story.id});
    call_coordinator(CreateStoryRequest{path, {.retention = draw_retention()}});
    session_->invalidate_story(path, {});
  }

  // The first story keeps all of its events, so that the cursors lie below the other stories' cutoffs.
  void run_random_step(bool may_delete) {
    const std::string& path = paths_[random_.draw_integer(1, paths_.size() - 1)];
    const uint64_t choice = random_.draw_integer(0, 19);
    if (choice < 3) return append_event(paths_.front());
    if (choice < 10) return append_event(path);
    if (choice < 12) return call_coordinator(SetRetentionRequest{.path = path, .retention = draw_retention()});
    if (choice < 13)
      return call_coordinator(ReshardStoryRequest{path, static_cast<uint32_t>(random_.draw_integer(1, 3))});
    if (choice < 14 && may_delete) return recreate_story(path);
    simulator_.run_for(random_.draw_choice<Duration>({1s, 4s, 15s, 40s}));
  }

  void check_resumption(const RecordedFollow& original) {
    if (original.error || original.cursors.empty()) return;
    const auto& [event_count, cursor] =
        *std::next(original.cursors.begin(), random_.draw_integer(0, original.cursors.size() - 1));
    const std::vector expected(original.events.begin() + event_count, original.events.end());
    const Timestamp end = original.complete_through;
    FollowOptions options = follow_options_;
    options.cursor = cursor;
    RecordedFollow resumed(*session_, sources_, options);
    ASSERT_TRUE(simulator_.run_until(
        [&] { return resumed.error || (resumed.complete_through >= end && resumed.complete_through > Timestamp()); }));
    EXPECT_TRUE(!resumed.error || resumed.error->code == ErrorCode::kExpired) << resumed.error->message;
    const auto is_late = [&](const auto& event) { return event.first >= std::min(end, resumed.complete_through); };
    auto expected_prefix = expected;
    std::erase_if(expected_prefix, is_late);
    std::erase_if(resumed.events, is_late);
    EXPECT_EQ(resumed.events, expected_prefix);
  }

  SeededRandom random_{static_cast<uint64_t>(GetParam())};
  const std::vector<std::string> paths_{kStoryPath, "project/first", "project/second"};
  std::vector<std::string> sources_;
  FollowOptions follow_options_;
};

TEST_P(ResumedFollowHistoryTest, ResumptionHasNoGap) {
  start_cluster();
  append_event(paths_.front());
  for (const std::string& path : {paths_[1], paths_[2]})
    call_coordinator(CreateStoryRequest{path, {.retention = draw_retention()}});
  const bool reads_chronicle = random_.draw_bool(0.5);
  sources_ = reads_chronicle ? std::vector<std::string>{"project"} : paths_;
  if (random_.draw_bool(0.3)) follow_options_.filter.kinds = {"odd"};
  for (int step = 0; step < 15; ++step) run_random_step(/*may_delete=*/true);
  const RecordedFollow original(*session_, sources_, follow_options_);
  simulator_.run_for(1s);
  for (int step = 0; step < 15; ++step) {
    check_resumption(original);
    run_random_step(/*may_delete=*/reads_chronicle);
  }
  EXPECT_FALSE(original.error) << original.error->message;
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResumedFollowHistoryTest, testing::Range(0, 6));

}  // namespace
}  // namespace storylog::simulation
