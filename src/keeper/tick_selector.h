#pragma once

#include <array>
#include <bitset>
#include <cstdint>

#include "core/identifiers.h"
#include "keeper/overload_detector.h"
#include "schema/protocol/tick.h"

namespace storylog::keeper {

constexpr Duration kOverloadTick = 2 * kLongTick;

// Chooses the least batching at which a keeper has CPU time to spare; see docs/internals/tick.md. Performs no I/O.
//
// Batching lowers the load by an amount that depends on the writers: much if each has many events per tick, and little
// otherwise. So the selector predicts the utilization at a lower level before it returns to that one.
class TickSelector {
 public:
  explicit TickSelector(Duration min_writer_tick);

  void count_append(WriterId writer, size_t event_count);
  void count_registration(size_t id_count);
  // `latency` is the time from the creation of a leader's entry until its commit.
  void count_commit(Duration latency);
  // `interval` is the time since the previous call. `utilization` is 1 for a saturated keeper. For
  // the other parameters, see CpuMeter.
  void update_tick(Duration interval, double utilization, bool is_loop_bottleneck = false,
                   double machine_saturation = 0);

  // Returns the tick of the log entries.
  Duration get_tick() const;
  // Returns the tick to announce to the writers of a story.
  Duration get_writer_tick(bool is_story_split = false) const;
  // Returns the factor that converts the keeper's utilization to that at the nearest of kShortTick and kLongTick, which
  // the balancer compares.
  double compute_load_factor() const;

 private:
  struct Level {
    Duration entry_tick;
    Duration writer_tick;
    double max_utilization;
  };
  static constexpr std::array<Level, 5> kLevels = {{{kShortTick / 2, kMinTick, 0.85},
                                                    {kShortTick, kMinTick, 0.92},
                                                    {kShortTick, kShortTick, 0.88},
                                                    {kLongTick, kLongTick, 1},
                                                    {kOverloadTick, kOverloadTick, 1}}};
  static constexpr size_t kShortTickLevelIndex = 2;
  static constexpr size_t kLongTickLevelIndex = 3;

  // Work is in units of the CPU time that one event takes.
  struct Load {
    double requests = 0;  // This and the next are of the requests that a tick could combine.
    double events = 0;
    double other_work = 0;
    double commits = 0;
    double commit_seconds = 0;
  };

  const Level& get_level() const { return kLevels.at(level_index_); }
  bool is_long_tick_unaligned() const;
  double compute_writer_rate() const { return rates_.events / std::max(writer_count_, 1.0); }
  double predict_request_rate(const Level& level) const;
  // Returns the factor by which a change to `level` multiplies the utilization.
  double predict_work_ratio(const Level& level) const;
  // `margin` is the share of each limit that must remain unused.
  bool is_level_sufficient(size_t level_index, double margin) const;
  // Returns the factor by which rising work will have raised the utilization at the next update, or 1.
  double update_work_trend(Duration interval);
  void update_averages(Duration interval, double utilization);
  void change_level(size_t level_index);

  bool may_be_idle_;
  size_t min_level_index_ = 0;
  size_t level_index_ = 0;
  bool is_idle_ = may_be_idle_;
  double loop_bottleneck_share_ = 0;  // Of the recent updates.
  Load counts_;                       // This and the next are since the last update.
  std::bitset<16384> writer_hashes_;
  Load rates_;
  OverloadDetector overload_detector_;
  double writer_count_ = 0;
  double utilization_ = 0;
  double work_rate_ = 0;    // In the last interval.
  double work_factor_ = 0;  // Its ratio to that of the previous one.
  Duration level_duration_{};
  Duration min_level_duration_;      // Before a change to a lower level.
  bool has_lowered_level_ = false;   // In the last change.
  bool has_exceeded_limit_ = false;  // In the last update.
};

}  // namespace storylog::keeper
