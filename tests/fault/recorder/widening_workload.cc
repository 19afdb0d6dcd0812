#include <fmt/format.h>

#include <thread>

#include "fault/recorder/workload.h"
#include "storylog/admin.h"

namespace storylog::fault {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kCallTimeout = 3s;

bool try_create_story(Workload& workload, const std::string& story) {
  std::atomic<int64_t> acknowledged_count = 0;
  RecordingClient& client = workload.draw_client();
  const Writer writer = client.get_client().story(story).writer({.timeout = kCallTimeout});
  client.start_append(writer, make_append(workload, AppendType::kShortTimeout, story), &acknowledged_count);
  std::ignore = writer.flush();
  return acknowledged_count > 0;
}

void follow_story(const std::stop_token& stop, RecordingClient& client, const std::string& story, Timestamp start) {
  const Reader reader = client.get_client().story(story).follow({.start = start});
  const std::stop_callback cancel_on_stop(stop, [&] { reader.cancel(); });
  std::ignore = client.record_read({.type = ReadType::kFollow, .paths = story, .start = start}, reader,
                                   [](const EventBatch&) { return true; });
}

void replay_recent_events(const std::stop_token& stop, Workload& workload, const std::string& story) {
  while (sleep_unless_stopped(stop, draw_duration(1ms, 100ms))) {
    RecordingClient& client = workload.draw_client();
    record_replay(workload, client,
                  {.type = ReadType::kReplay, .paths = story, .start = client.get_observed_timestamp() - 50ms});
  }
}

void reshard_after_delay(const std::stop_token& stop, const Client& client, const std::string& story, Duration delay) {
  if (sleep_unless_stopped(stop, delay)) std::ignore = Admin(client, 50ms).reshard_story(story, 1 + draw_below(3));
}

// Most supplied timestamps lie in the range that a narrow window has closed and a wide one would accept.
void append_events(const std::stop_token& stop, Workload& workload, const std::string& story, Duration duration,
                   bool supplies_timestamps) {
  const Duration interval = draw_duration(2ms, supplies_timestamps ? 10ms : 2s);
  for (const auto deadline = Clock::now() + duration;
       Clock::now() < deadline && sleep_unless_stopped(stop, interval);) {
    RecordingClient& client = workload.draw_client();
    const Timestamp timestamp = client.get_observed_timestamp() + draw_duration(5ms, 200ms) - 20ms;
    client.start_append(client.get_client().story(story).writer({.timeout = kCallTimeout}),
                        supplies_timestamps && !draw_one_in(3)
                            ? make_append(workload, AppendType::kNearWindow, story, timestamp)
                            : make_append(workload, AppendType::kShortTimeout, story));
  }
}

}  // namespace

void run_widenings(const std::stop_token& stop, Workload& workload, RecordingClient& follow_client) {
  for (int64_t index = 0; sleep_unless_stopped(stop, 10ms); ++index) {
    const std::string story = fmt::format("{}/widened-{:x}-{}", workload.chronicle, workload.recording.get_id(), index);
    const Timestamp start = workload.draw_client().get_observed_timestamp();
    if (!try_create_story(workload, story)) continue;
    const Duration narrow_duration = draw_duration(200ms, 5s);
    std::vector<std::jthread> threads;
    threads.emplace_back(follow_story, std::ref(follow_client), story, start);
    threads.emplace_back(follow_story, std::ref(workload.draw_client()), story, start);
    threads.emplace_back(replay_recent_events, std::ref(workload), story);
    for (const Duration delay : {Duration(0), narrow_duration - draw_duration(1ms, 200ms)}) {
      if (draw_one_in(2)) threads.emplace_back(reshard_after_delay, workload.draw_client().get_client(), story, delay);
    }
    append_events(stop, workload, story, narrow_duration, false);
    append_events(stop, workload, story, 300ms, true);
  }
}

}  // namespace storylog::fault
