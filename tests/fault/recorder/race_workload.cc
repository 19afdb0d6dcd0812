#include <fmt/format.h>

#include "fault/recorder/workload.h"

namespace storylog::fault {
namespace {

constexpr Duration kRaceInterval = 50ms;
constexpr int64_t kIdsPerRace = 8;

// Sends some of the race's ids in a random order, between new events whose call order the checker verifies.
void send_raced_batch(Workload& workload, RecordingClient& client, int64_t race_index, const AppendRecord& copy) {
  const bool is_ordered = draw_one_in(2);
  const Duration timeout = draw_one_in(4) ? draw_duration(100us, 300ms) : kAppendTimeout;
  const Writer writer = client.get_client().story(copy.story).writer({.is_ordered = is_ordered, .timeout = timeout});
  const int64_t ordered_writer_id = is_ordered ? workload.writer_count++ : 0;
  client.start_append(writer, copy);
  for (int64_t count = 1 + draw_below(kIdsPerRace / 2); count > 0; --count) {
    AppendRecord raced = make_append(workload, AppendType::kRacedId, copy.story);
    raced.operation_id = fmt::format("race-{}/{}", race_index, draw_below(kIdsPerRace));
    client.start_append(writer, std::move(raced));
    AppendRecord uncontended = make_append(workload, AppendType::kShortTimeout, copy.story, kNoTimestamp, 0);
    uncontended.ordered_writer_id = ordered_writer_id;
    client.start_append(writer, std::move(uncontended));
  }
}

}  // namespace

void run_id_races(const std::stop_token& stop, Workload& workload) {
  while (sleep_unless_stopped(stop, draw_duration(5ms, 2 * kRaceInterval))) {
    // An earlier race may have left registrations without events, or events that are being trimmed.
    const Duration age = draw_one_in(4) ? draw_duration(kRaceInterval, 10s) : 0s;
    const int64_t race_index =
        (workload.draw_client().get_observed_timestamp() - age).time_since_epoch() / kRaceInterval;
    AppendRecord copy = make_append(workload, AppendType::kRacedCopy, workload.stories[race_index % kSharedStoryCount]);
    copy.operation_id = fmt::format("copy-{:x}", copy.content_id);
    for (RecordingClient& client : workload.clients) send_raced_batch(workload, client, race_index, copy);
  }
}

}  // namespace storylog::fault
