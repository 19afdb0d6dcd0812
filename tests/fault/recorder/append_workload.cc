#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <thread>

#include "fault/recorder/workload.h"
#include "storylog/admin.h"

namespace storylog::fault {
namespace {

// Every recorder reads the shared stories in full at the end, so their rate is limited.
constexpr int64_t kMaxSharedEventsPerSecond = 2000;

// Consecutive ids of run 0 belong to different shards, those of run 1 change their shard every 100 calls, and those of
// the other runs never do.
std::string format_chosen_id(ContentId content_id, int64_t run_index) {
  if (run_index == 0) return fmt::format("{:x}/é", content_id);
  if (run_index == 1) return fmt::format("{:x}/step-{}", get_recorder_id(content_id), get_call_index(content_id) * 10);
  return fmt::format("{{{:x}}}/{:x}", get_run_key(content_id), content_id);
}

bool must_stay_narrow(const Workload& workload, const std::string& story) {
  return std::chrono::steady_clock::now() < workload.widening_time &&
         (story == workload.stories[0] || story == workload.stories[kSharedStoryCount]);
}

void start_single_append(Workload& workload, AppendRecord append, Duration timeout = kAppendTimeout) {
  if (append.supplied_timestamp != kNoTimestamp && must_stay_narrow(workload, append.story)) return;
  // After a lost attempt, a future timestamp fails only at the timeout, which would delay the final reads.
  if (append.supplied_timestamp != kNoTimestamp) timeout = 3s;
  RecordingClient& client = workload.draw_client();
  const Writer writer = client.get_client().story(append.story).writer({.timeout = timeout});
  client.start_append(writer, std::move(append));
}

// Numbers the intervals of cluster time, on which all recorders agree.
int64_t get_interval_index(Workload& workload, Duration interval) {
  return workload.draw_client().get_observed_timestamp().time_since_epoch() / interval;
}

// Sometimes returns a story that all recorders race to create in the current second.
std::string draw_new_or_existing_story(Workload& workload) {
  if (!draw_one_in(4)) return workload.draw_story();
  return fmt::format("{}/new-{}", workload.chronicle, get_interval_index(workload, 1s));
}

// Appends events with equal timestamps, which test the tiebreak, around the edges of the acceptance window.
void append_near_window(Workload& workload) {
  const Duration offset = draw_one_in(2) ? -draw_duration(1ms, 50ms) : draw_duration(1ms, 200ms);
  const Timestamp timestamp =
      std::chrono::floor<std::chrono::milliseconds>(workload.draw_client().get_observed_timestamp() + offset);
  const std::string story = draw_new_or_existing_story(workload);
  for (const std::string& path : {story, story, workload.draw_story()}) {
    start_single_append(workload, make_append(workload, AppendType::kNearWindow, path, timestamp));
  }
}

void append_outside_window(Workload& workload) {
  const Duration offset = draw_one_in(2) ? Duration(-60s) : std::chrono::days(30);
  const Timestamp timestamp = workload.draw_client().get_observed_timestamp() + offset;
  start_single_append(
      workload, make_append(workload, AppendType::kOutsideWindow, draw_new_or_existing_story(workload), timestamp));
}

void append_with_short_timeout(Workload& workload) {
  start_single_append(workload, make_append(workload, AppendType::kShortTimeout, draw_new_or_existing_story(workload)),
                      draw_duration(100us, 300ms));
}

// Sends a retry and a conflict between new events, in one batch.
void append_mixed_batch(Workload& workload) {
  const std::optional<AppendRecord> retry = workload.recording.get_stored_retries().draw_value();
  if (!retry) return;
  AppendRecord conflict = make_append(workload, AppendType::kConflict, retry->story);
  conflict.operation_id = retry->operation_id;
  const bool may_add_events = std::ranges::count(workload.stories, retry->story) > 0;
  RecordingClient& client = workload.draw_client();
  const Writer writer =
      client.get_client().story(retry->story).writer({.is_ordered = draw_one_in(2), .timeout = kAppendTimeout});
  for (const AppendRecord& append : {*retry, conflict}) {
    client.start_append(writer, append);
    if (may_add_events) client.start_append(writer, make_append(workload, AppendType::kChosenId, retry->story));
  }
}

void contend_for_claim(Workload& workload) {
  const int64_t claim_index = get_interval_index(workload, 100ms) - (draw_one_in(4) ? draw_below(1000) : 0);
  for (RecordingClient& client : workload.clients) {
    AppendRecord claim = make_append(workload, AppendType::kClaim, workload.stories[claim_index % kSharedStoryCount]);
    claim.operation_id = fmt::format("{}/launch", claim_index);
    client.start_claim(std::move(claim), draw_one_in(4) ? draw_duration(100us, 300ms) : kAppendTimeout);
  }
}

// Repeats a call whose outcome is unknown, or sends other content with the id of a refused call.
void reuse_failed_id(Workload& workload, const AppendRecord& failed) {
  if (!failed.has_new_id() || failed.operation_id.empty()) return;
  AppendRecord append = make_append(workload, AppendType::kRefusedIdReuse, failed.story);
  append.operation_id = failed.operation_id;
  if (!failed.is_refused()) {
    append.type = AppendType::kUnknownRetry;
    append.content_id = failed.content_id;
    append.supplied_timestamp = failed.supplied_timestamp;
  }
  start_single_append(workload, std::move(append));
}

// One writer per client for one story. That of the first client is unordered.
class StoryWriters {
 public:
  StoryWriters(Workload& workload, size_t story_index) : workload_(workload), story_index_(story_index) {
    for (const RecordingClient& client : workload.clients) {
      const Story story = client.get_client().story(workload.stories[story_index]);
      writers_.push_back(story.writer({.is_ordered = !writers_.empty(), .timeout = kAppendTimeout}));
    }
  }

  // Omits the events that do not fit in the writer's buffer, so that a stalled story does not stall the others.
  void append_burst(int64_t event_count) {
    const size_t client_index = draw_below(kClientCount);
    const AppendType type = draw_one_in(2) ? AppendType::kGeneratedId : AppendType::kChosenId;
    const int64_t run_index = draw_below(kRunCount);
    const Writer& writer = writers_[client_index];
    for (; event_count > 0 && writer.has_capacity(); --event_count) {
      AppendRecord append = make_append(workload_, type, workload_.stories[story_index_], kNoTimestamp, run_index);
      if (client_index > 0) append.ordered_writer_id = first_writer_id_ + client_index;
      workload_.clients[client_index].start_append(writer, std::move(append),
                                                   &workload_.acknowledged_counts[story_index_]);
    }
  }

 private:
  Workload& workload_;
  size_t story_index_;
  int64_t first_writer_id_ = workload_.writer_count.fetch_add(kClientCount);
  std::vector<Writer> writers_;
};

void create_story(Workload& workload, const std::string& story) {
  std::atomic<int64_t> acknowledged_count = 0;
  for (RecordingClient& client : workload.clients) {
    const Writer writer = client.get_client().story(story).writer();
    client.start_append(writer, make_append(workload, AppendType::kChosenId, story), &acknowledged_count);
    std::ignore = writer.flush();  // Only the append's callback learns of a failure.
  }
  if (acknowledged_count != kClientCount) throw std::runtime_error("cannot append to " + story);
}

}  // namespace

AppendRecord make_append(Workload& workload, AppendType type, std::string story, Timestamp supplied_timestamp,
                         int64_t run_index) {
  AppendRecord append{
      .type = type,
      .content_id = workload.recording.allocate_content_id(supplied_timestamp != kNoTimestamp, run_index),
      .story = std::move(story),
      .supplied_timestamp = supplied_timestamp,
  };
  if (type == AppendType::kGeneratedId || (type != AppendType::kChosenId && draw_one_in(2))) return append;
  append.operation_id = format_chosen_id(append.content_id, run_index);
  return append;
}

void create_stories(Workload& workload) {
  for (size_t index = 0; index < kStoryCount; ++index) {
    const std::string owner = index < kSharedStoryCount ? "shared" : fmt::format("{:x}", workload.recording.get_id());
    create_story(workload, workload.stories.emplace_back(fmt::format("{}/{}-{}", workload.chronicle, owner, index)));
  }
}

void create_quiet_stories(Workload& workload) {
  for (size_t index = 0; index < kQuietStoryCount; ++index) {
    create_story(workload, workload.quiet_stories.emplace_back(fmt::format("{}/quiet-{}", workload.chronicle, index)));
  }
}

void run_writers(const std::stop_token& stop, Workload& workload, int64_t events_per_second) {
  std::vector<StoryWriters> writers;
  writers.reserve(kStoryCount);
  for (size_t index = 0; index < kStoryCount; ++index) writers.emplace_back(workload, index);
  const int64_t shared_rate = std::min(events_per_second * 3 / 4, kMaxSharedEventsPerSecond);
  const int64_t max_burst_size = 4 + events_per_second / 500;
  auto next_time = std::chrono::steady_clock::now();
  while (!stop.stop_requested()) {
    // The first story of each group gets two thirds of the group's events.
    const size_t group_start = draw_below(events_per_second) < shared_rate ? 0 : kSharedStoryCount;
    const int64_t event_count = 1 + draw_below(max_burst_size);
    writers[group_start + (draw_one_in(2) ? 0 : draw_below(kSharedStoryCount))].append_burst(event_count);
    next_time += Duration(1s) * event_count / events_per_second;
    std::this_thread::sleep_until(next_time);
  }
}

void run_special_appends(const std::stop_token& stop, Workload& workload) {
  constexpr std::array kActions = {append_near_window,        append_outside_window, append_with_short_timeout,
                                   append_with_short_timeout, append_mixed_batch,    contend_for_claim};
  while (!stop.stop_requested()) {
    kActions[draw_below(kActions.size())](workload);
    while (const std::optional<AppendRecord> failed = workload.recording.take_failed_append()) {
      if (draw_one_in(2)) reuse_failed_id(workload, *failed);
    }
    std::this_thread::sleep_for(10ms);
  }
}

void run_short_lived_clients(const std::stop_token& stop, Workload& workload, const std::string& endpoint) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(200ms)) {
    const Result<Client> connection = connect(endpoint, {.connect_timeout = 2s});
    if (!connection) continue;
    RecordingClient client(*connection, workload.recording);
    const std::string story = draw_new_or_existing_story(workload);
    const Writer writer = connection->story(story).writer({.timeout = 1s});
    for (int count = 0; count < 8; ++count) {
      client.start_append(writer, make_append(workload, AppendType::kShortTimeout, story));
      std::this_thread::sleep_for(draw_duration(50us, 20ms));
    }
    std::ignore = connection->close(0s);
  }
}

void run_bulk_appends(const std::stop_token& stop, Workload& workload) {
  constexpr int64_t kMaxBurstSize = 800;
  while (sleep_unless_stopped(stop, 1s)) {
    StoryWriters writers(workload, draw_below(kStoryCount));
    writers.append_burst(1 + draw_below(kMaxBurstSize));
  }
}

void run_quiet_appends(const std::stop_token& stop, Workload& workload) {
  while (sleep_unless_stopped(stop, draw_duration(5ms, 1s))) {
    start_single_append(workload, make_append(workload, AppendType::kChosenId, workload.draw_quiet_story()));
  }
}

void run_stored_retries(const std::stop_token& stop, Workload& workload) {
  while (sleep_unless_stopped(stop, 50ms)) {
    for (int64_t count = draw_below(20); count > 0; --count) {
      if (const auto retry = workload.recording.get_stored_retries().draw_value())
        start_single_append(workload, *retry);
    }
  }
}

void run_idle_client(const std::stop_token& stop, Workload& workload, RecordingClient& client) {
  constexpr Duration kIdleDuration = 125s;
  do {
    for (const std::string& story : workload.stories) {
      const Writer writer = client.get_client().story(story).writer({.timeout = kAppendTimeout});
      client.start_append(writer, make_append(workload, AppendType::kAfterIdlePeriod, story));
    }
  } while (sleep_unless_stopped(stop, kIdleDuration));
}

void run_deletions(const std::stop_token& stop, Workload& workload) {
  const Client& client = workload.draw_client().get_client();
  for (int64_t index = 0; !stop.stop_requested(); ++index) {
    const std::string story = fmt::format("{}-deleted/{:x}-{}", workload.chronicle, workload.recording.get_id(), index);
    std::ignore = client.story(story).append({.payload = story}, 3s);
    sleep_unless_stopped(stop, draw_duration(200ms, 10s));
    std::ignore = Admin(client, 3s).delete_story(story);
  }
}

}  // namespace storylog::fault
