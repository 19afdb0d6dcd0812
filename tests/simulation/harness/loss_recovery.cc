// The phase of a Simulation that follows damage beyond the fault model.
#include "core/coverage.h"
#include "core/logging.h"
#include "simulation/harness/simulation.h"

namespace storylog::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 120s;
constexpr size_t kPieceCount = 24;

// Returns ascending times that divide the story's acknowledged events evenly.
std::vector<Timestamp> list_piece_bounds(const History& history, const std::string& story) {
  std::set<Timestamp> timestamps;
  for (const AppendCall& call : history.appends) {
    if (call.story == story && !call.error) timestamps.insert(call.timestamp);
  }
  std::vector<Timestamp> bounds;
  size_t index = 0;
  for (const Timestamp timestamp : timestamps) {
    if (index++ % (timestamps.size() / kPieceCount + 1) == 0) bounds.push_back(timestamp);
  }
  return bounds;
}

using StoryTime = std::pair<std::string, Timestamp>;

// Returns the events whose id also has a later one, and those that precede an earlier call's event of their run.
std::vector<StoryTime> list_superseded_events(const History& history) {
  std::map<std::pair<std::string, std::string>, std::set<Timestamp>> timestamps_by_id;
  for (const AppendCall& call : history.appends) {
    if (!call.error) timestamps_by_id[{call.story, call.operation_id}].insert(call.timestamp);
  }
  for (const ReadCall& read : history.reads) {
    for (const ReadEvent& returned : read.events)
      timestamps_by_id[{returned.event.story, returned.event.operation_id}].insert(returned.event.timestamp);
  }
  std::vector<StoryTime> events;
  for (auto& [key, timestamps] : timestamps_by_id) {
    timestamps.erase(std::prev(timestamps.end()));
    for (const Timestamp timestamp : timestamps) events.emplace_back(key.first, timestamp);
  }
  std::map<std::pair<uint64_t, std::string>, Timestamp> highest_stamps;
  for (const AppendCall& call : history.appends) {
    if (call.error || call.supplied_timestamp || call.is_duplicate || call.ordered_writer == 0) continue;
    Timestamp& highest_stamp = highest_stamps[{call.ordered_writer, call.content.run_id}];
    if (call.timestamp < highest_stamp) events.emplace_back(call.story, call.timestamp);
    highest_stamp = std::max(highest_stamp, call.timestamp);
  }
  return events;
}

uint64_t count_lost_event_announcements() { return get_coverage_counts().at("merger.lost_events_announced"); }

}  // namespace

Result<void> Simulation::recover_from_loss(int max_round_count) {
  workload_.history.may_lose_data = true;
  operator_.restore_archive_marker();
  if (Result<void> reopened = operator_.reopen_partitions(kRecoveryTimeout); !reopened) return reopened;
  const Timestamp reopening_time = simulator_.get_time();
  const uint64_t initial_announcement_count = count_lost_event_announcements();
  // Damage that no keeper has read yet can still stop a partition. The events must be so late that the last replays
  // start after the lost ranges.
  const auto has_appended = [&](const Host& host) {
    return host.role || (host.process->is_alive() && host.client->appends.get_progress_time() > reopening_time + 1s);
  };
  while (!simulator_.run_until([&] { return std::ranges::all_of(cluster_.get_hosts(), has_appended); }, 2s)) {
    // New ids wait for an upload that has lost events, which mergers on one machine publish after its grace period.
    const bool has_delayed_upload =
        count_lost_event_announcements() > initial_announcement_count && operator_.are_active_mergers_on_one_machine();
    const Duration publication_delay = has_delayed_upload ? scenario_.node_options.merger.archive_grace : 0s;
    if (simulator_.get_time() > reopening_time + kRecoveryTimeout + publication_delay)
      return Error{ErrorCode::kUnavailable, "a client cannot append to every story after the loss"};
    if (Result<void> reopened = operator_.reopen_partitions(kRecoveryTimeout); !reopened) return reopened;
    // Until then, no claim may be won twice.
    if (simulator_.get_time() < reopening_time + kRecoveryTimeout / 2) continue;
    for (const std::string& story : scenario_.stories) operator_.accept_story_loss(story);
  }
  simulator_.run_for(2s);
  // The first status may precede the restart that reveals a loss, while a story's other shards accept appends.
  if (max_round_count > 1 && operator_.is_reopening_advised()) return recover_from_loss(max_round_count - 1);
  workload_.end_timestamp = Timestamp();
  simulator_.run_for(2s);
  STORYLOG_LOG(kInfo, "reading the stories after the loss");
  workload_.history.last_read_time = simulator_.get_time();
  const Timestamp usable_time =
      std::ranges::max(workload_.history.appends, {}, &AppendCall::timestamp).timestamp - 500ms;
  for (const std::string& story : scenario_.stories) {
    if (replay_stories({story}, {.timeout = 1s})) {
      STORYLOG_COVER("workload.complete_despite_damage");
    } else {
      // The checker examines each piece that is readable.
      const std::vector<Timestamp> bounds = list_piece_bounds(workload_.history, story);
      for (size_t index = 1; index < bounds.size(); ++index)
        std::ignore = replay_stories({story}, {.start = bounds[index - 1], .end = bounds[index], .timeout = 1s});
    }
    if (story == scenario_.temporary_story) continue;
    if (Result<void> replayed = replay_stories({story}, {.start = usable_time, .wait = 30s, .timeout = 30s}); !replayed)
      return replayed;
  }
  Result<void> removed = finish_removal_after_loss();
  read_repeated_events();
  return removed;
}

// Pending appends can repeat further ids during the reads.
void Simulation::read_repeated_events() {
  std::set<StoryTime> read_events;
  for (bool has_read = true; std::exchange(has_read, false);) {
    for (const auto& [story, timestamp] : list_superseded_events(workload_.history)) {
      if (!read_events.emplace(story, timestamp).second) continue;
      std::ignore = replay_stories({story}, {.start = timestamp, .end = timestamp + 1ns, .timeout = 30s});
      has_read = true;
    }
  }
}

Result<void> Simulation::finish_removal_after_loss() {
  const Timestamp deadline = simulator_.get_time() + kRecoveryTimeout;
  while (!simulator_.run_until([&] { return !operator_.is_replacing_node(); }, kRecoveryTimeout / 4)) {
    if (simulator_.get_time() > deadline)
      return Error{ErrorCode::kUnavailable, "the removal of a node does not finish after the loss"};
    for (const std::string& story : scenario_.stories) operator_.accept_story_loss(story);
  }
  return {};
}

}  // namespace storylog::simulation
