#pragma once

#include <functional>
#include <map>
#include <random>
#include <vector>

#include "coordinator/balancer/handoff_scheduler.h"
#include "keeper/append/rate_trend.h"
#include "unit/coordinator/cluster_view_builder.h"

namespace storylog {

// Runs the real planners in a closed loop against a fluid model of 80 two-core keepers with noisy reports.
//
// A machine saturates at 1.3 cores, and its host then throttles it. Speeds differ by a factor of two, one machine in
// eight always loses 0.2 to 0.7 cores to its host, and all do so now and then. 1.2 M events/s need 75% of the capacity.
// Batching makes CPU time grow much more slowly than the load.
// The model's costs deliberately differ from those that the planners assume.
class ModeledCluster : private ClusterViewBuilder {
 public:
  // Of one call of run_for.
  struct Statistics {
    size_t handoff_count = 0;
    size_t leader_move_count = 0;
    size_t replica_move_count = 0;
    double max_delay_seconds = 0;  // The longest time that an event waited for a saturated keeper.
    double event_count = 0;
    double delayed_event_count = 0;  // Their leader was saturated.
    double slow_event_count = 0;     // Their leader was a machine that always loses over 0.3 cores to its host.
    // They waited for a stalled or saturated leader of any shard of their story, or for a handoff or a new leader.
    double late_event_count = 0;
  };

  // With `has_zones`, there are 81 keepers, and keeper `index` is in zone `index` % 3. As on real machines, stolen time
  // then also raises the event loop's utilization.
  explicit ModeledCluster(uint64_t seed, bool has_zones = false);

  // Creates a story whose rate rises linearly from 0 to `rate` within `ramp_time`.
  StoryId add_story(double rate, Duration ramp_time, uint32_t writer_count = 64);
  void add_zipf_stories(int story_count, double total_rate, Duration ramp_time);
  void scale_rates(double factor, Duration ramp_time);
  // The keeper's followers take over at once, and the writers resend what they could not store meanwhile.
  void set_keeper_live(int index, bool is_live);

  // Replaces the time that the keeper's machine always loses.
  void set_stolen_cores(int index, double cores) { machines_.at(get_name(index)).permanent_stolen_cores = cores; }

  // Calls `on_second` at the start of each second.
  Statistics run_for(
      Duration duration, const std::function<void()>& on_second = [] {});
  size_t count_shards(StoryId story) const { return stories_.at(story).record.shards.size(); }

 private:
  struct Machine {
    double cost_factor = 1;
    double permanent_stolen_cores = 0;
    MonotonicTime burst_end_time;  // Of stolen time.
    double led_rate = 0;           // Including the backlog.
    double followed_rate = 0;
    double served_share = 1;  // Of led_rate.
    double late_share = 0;    // Of the time, in which its events are late.
    double busy_cores = 0;
    double stolen_cores = 0;
  };
  struct Shard {
    double offered_rate = 0;
    double stored_rate = 0;  // Smoothed, as in a report.
    double backlog_event_count = 0;
    double paused_seconds = 0;  // The events of this time arrive in the next step.
    keeper::RateTrend trend;
  };
  struct Story {
    StoryRecord record;
    double rate = 0;
    double rate_step = 0;
    int64_t ramp_step_count = 0;
    uint32_t writer_count = 0;
    MonotonicTime handoff_end_time;
    double frozen_seconds = 0;  // Since the last step.
    std::map<ShardId, Shard> shards;
  };

  double draw_number(double min, double max) { return std::uniform_real_distribution(min, max)(random_); }
  double draw_noise(double deviation) { return deviation * std::normal_distribution()(random_); }
  const std::vector<EpochMember>& list_members(PartitionId partition);
  void offer_events(Story& story);
  void run_machine(Machine& machine, KeeperLoad& report);
  void store_events(Story& story);
  void run_balancer();
  void move_partitions();

  const bool has_zones_;
  std::mt19937_64 random_;
  CoordinatorOptions options_;
  HandoffScheduler scheduler_;
  std::map<std::string, Machine> machines_;
  std::map<StoryId, Story> stories_;
  LoadModel placement_model_;
  uint64_t last_shard_id_ = 0;
  MonotonicTime now_;
  MonotonicTime next_round_time_;
  Statistics statistics_;
};

}  // namespace storylog
