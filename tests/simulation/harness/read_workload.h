#pragma once

#include <list>
#include <optional>

#include "simulation/harness/recorded_read.h"

namespace storylog::simulation {

// Starts replays and follows with random sources, ranges, filters and page sizes.
class ReadWorkload {
 public:
  explicit ReadWorkload(ClientContext& client);

  size_t get_pending_count() const;
  // Returns the latest call time of a complete replay that ended now.
  Timestamp get_progress_time() const { return progress_time_; }

 private:
  void start_random_read();
  void start_permanent_follow();
  void collect_finished_replays();
  std::vector<std::string> draw_sources();
  template <typename Options>
  Options draw_common_options();
  ReplayOptions draw_replay_options();
  std::vector<std::string> draw_operation_ids();

  ClientContext& client_;
  SeededRandom& random_;
  std::list<RecordedRead> replays_;
  std::optional<RecordedRead> follow_;
  std::optional<RecordedRead> permanent_follow_;  // No timeout or resumption hides a stall of it.
  Timestamp progress_time_;
  WorkloadTimer timer_;
};

}  // namespace storylog::simulation
