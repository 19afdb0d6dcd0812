// The calls that a recorder makes. Each run_ function occupies one thread until `stop` is requested.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "fault/recorder/recording_client.h"

namespace storylog::fault {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr Duration kAppendTimeout = 45s;
constexpr size_t kClientCount = 3;
constexpr size_t kSharedStoryCount = 3;  // Written by all recorders.
constexpr size_t kStoryCount = 6;
constexpr size_t kQuietStoryCount = 8;

struct Workload {
  Recording& recording;
  std::string chronicle;
  std::vector<std::string> stories;  // The shared ones, then those that only this recorder adds events to.
  std::vector<std::string> quiet_stories;
  std::atomic<int64_t> writer_count = 0;
  std::array<std::atomic<int64_t>, kStoryCount> acknowledged_counts{};  // Of bursts, by story.
  std::atomic<int64_t> complete_replay_count = 0;
  std::deque<RecordingClient> clients;
  // Until then the busiest story of each group gets no supplied timestamp, so that its window stays narrow.
  std::chrono::steady_clock::time_point widening_time;

  RecordingClient& draw_client() { return clients[draw_below(kClientCount)]; }
  const std::string& draw_story() const { return stories[draw_below(kStoryCount)]; }
  const std::string& draw_quiet_story() const { return quiet_stories[draw_below(kQuietStoryCount)]; }
};

// Returns false as soon as `stop` is requested, and otherwise true after `duration`.
inline bool sleep_unless_stopped(const std::stop_token& stop, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, duration, [&] { return stop.stop_requested(); });
}

// Returns a call with new content. Its id is generated or chosen at random, unless `type` names one of the two.
AppendRecord make_append(Workload& workload, AppendType type, std::string story,
                         Timestamp supplied_timestamp = kNoTimestamp, int64_t run_index = draw_below(kRunCount));
void record_replay(Workload& workload, RecordingClient& client, const ReadRequest& request);

// Fills in `stories`, and appends to each from each client, so that they exist and each client has observed the
// cluster's time. Throws if that does not succeed.
void create_stories(Workload& workload);

// Appends `events_per_second` through long-lived writers, with both kinds of ids.
void run_writers(const std::stop_token& stop, Workload& workload, int64_t events_per_second);
// Makes a few hundred appends per second of all the other types, and creates a story each second.
void run_special_appends(const std::stop_token& stop, Workload& workload);
// Connects new clients, and closes each while its appends are pending, which makes their outcomes unknown.
void run_short_lived_clients(const std::stop_token& stop, Workload& workload, const std::string& endpoint);

void run_replays(const std::stop_token& stop, Workload& workload);
// Replays single tiers, and ranges that start or end within a nanosecond of a tier boundary.
void run_tier_replays(const std::stop_token& stop, Workload& workload);
void run_follows(const std::stop_token& stop, Workload& workload);

// The remaining run_ functions form the extended workload, which needs `quiet_stories`.
void create_quiet_stories(Workload& workload);
// Appends bursts that fill several batches, which the client compresses in the background and pipelines.
void run_bulk_appends(const std::stop_token& stop, Workload& workload);
void run_quiet_appends(const std::stop_token& stop, Workload& workload);
// Follows one low-rate story at a time. The concurrent follows of `client` share its feeds.
void run_idle_follows(const std::stop_token& stop, Workload& workload, RecordingClient& client);
// Appends so rarely that `client` closes all of its connections in between.
void run_idle_client(const std::stop_token& stop, Workload& workload, RecordingClient& client);
// Deletes unrecorded stories of another chronicle, so that mergers rewrite the files that they share with recorded
// ones.
void run_deletions(const std::stop_token& stop, Workload& workload);
// Sends overlapping batches of caller-chosen ids from all clients of all recorders at once.
void run_id_races(const std::stop_token& stop, Workload& workload);
// Repeats a few hundred stored events of all ages per second.
void run_stored_retries(const std::stop_token& stop, Workload& workload);
// Creates and reshards one story after another, and gives it its first supplied timestamp while it is being read.
void run_widenings(const std::stop_token& stop, Workload& workload, RecordingClient& follow_client);

// Reads every story that the recording has appended to. Gives up after two minutes without a complete story.
void read_written_stories(RecordingClient& client, const Recording& recording);

}  // namespace storylog::fault
