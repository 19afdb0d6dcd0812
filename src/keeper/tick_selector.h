#pragma once

#include <array>
#include <bitset>
#include <cstdint>

#include "core/identifiers.h"
#include "schema/tick.h"

namespace storylog::keeper {

// Chooses the shortest tick at which a keeper has CPU time to spare. Performs no I/O.
//
// A tick lowers the load by an amount that depends on the writers: much if each has many events per tick, and little
// otherwise. So the selector predicts the utilization at a shorter tick before it returns to that one.
class TickSelector {
 public:
  explicit TickSelector(Duration min_tick);

  void count_append(WriterId writer, size_t event_count);
  void count_registration(size_t id_count) { counts_.other_work += static_cast<double>(id_count) / 4; }
  // `interval` is the time since the previous call. `utilization` is 1 for a saturated keeper.
  void update_tick(Duration interval, double utilization);

  Duration get_tick() const { return kLevels.at(level_index_).tick; }
  // Returns the share of the keeper's CPU time that kShortTick would save. The balancer must not count it as load.
  double compute_elastic_share() const;

 private:
  struct Level {
    Duration tick;
    double max_utilization = 0;
  };
  static constexpr std::array<Level, 4> kLevels = {
      {{0ms, 0.75}, {kShortTick / 2, 0.75}, {kShortTick, 0.9}, {kLongTick, 1}}};

  // Work is in units of the CPU time that one event takes.
  struct Load {
    double requests = 0;  // This and the next are of the requests that a tick could combine.
    double events = 0;
    double other_work = 0;
  };

  double predict_request_rate(Duration tick) const;
  // Returns the factor by which a change to `tick` multiplies the utilization.
  double predict_work_ratio(Duration tick) const;
  void change_level(size_t level_index);

  size_t min_level_index_ = 0;
  size_t level_index_ = 0;
  Load counts_;  // This and the next are since the last update.
  std::bitset<16384> writer_hashes_;
  Load rates_;
  double writer_count_ = 0;
  double utilization_ = 0;
  Duration level_duration_{};
  Duration min_level_duration_;  // Before a change to a shorter tick.
  bool has_shortened_tick_ = false;  // In the last change.
};

}  // namespace storylog::keeper
