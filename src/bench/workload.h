#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/fields.h"
#include "core/units.h"
#include "storylog/timestamp.h"

namespace storylog::bench {

enum class IdKind : uint8_t { kGenerated, kTagged, kUntagged, kRandom, kMixed, kUuid };

// A linear change to `rate` events per second. `start` and `stop` count from the end of the warm-up.
struct RateRamp {
  double rate = 0;  // Zero disables the ramp.
  Duration start{};
  Duration duration{};
  Duration stop{};  // Unless zero, the rate returns to its initial value at this time.

  double get_rate(double initial_rate, Duration elapsed) const;

  STORYLOG_FIELDS((1, rate), (2, start), (3, duration), (4, stop))
};

// A named part of the measured time, which lasts until the next one starts.
struct Phase {
  std::string name;
  uint64_t start_second = 0;

  STORYLOG_FIELDS((1, name), (2, start_second))
};

// The load that all processes of one run generate together. Counts and rates are totals over the processes.
struct Workload {
  std::string chronicle;
  uint64_t seed = 0;
  uint64_t process_count = 1;
  uint64_t follower_process_count = 0;  // The last processes, which run one unfiltered reader each and no writer.
  std::optional<Timestamp> start_time;  // Of the warm-up, in cluster time. If absent, as soon as clients are ready.
  Duration warmup = 2s;
  Duration duration = 10s;
  Duration append_timeout = 10s;
  std::vector<Phase> phases;

  uint64_t writer_count = 1000;
  uint64_t reader_count = 100;
  uint64_t story_count = 100;
  double zipf_exponent = 1;
  double rate = 50'000;
  RateRamp ramp{.duration = 5s};
  bool ramps_existing_stories = false;
  bool creates_stories = false;  // Before the load, except those of a campaign. Otherwise first appends do.
  uint64_t batch_size = 1;       // Events that a writer appends at once.
  bool is_saturating = false;    // Replaces the rates with a closed loop of `pipeline_depth` events per writer.
  uint64_t pipeline_depth = 1;
  uint64_t step_rank_count = 0;  // Unless zero, the writers of the Zipf stories follow a StepSchedule.
  Duration step_spread = 10ms;
  IdKind id_kind = IdKind::kUuid;
  double duplicate_share = 0.001;  // Additional appends of acknowledged events, per event with a caller-chosen id.
  uint64_t payload_bytes = 1024;
  bool is_incompressible = false;
  bool is_unordered = false;

  RateRamp hot_ramp{.duration = 2s};  // Of the hot story, which starts at rate zero.
  uint64_t hot_writer_count = 1000;
  uint64_t hot_follower_count = 3;
  uint64_t hot_filtered_follower_count = 100;

  uint64_t idle_story_count = 10;
  uint64_t followed_idle_story_count = 100;  // An upper limit.
  double story_creation_rate = 0;
  uint64_t replayer_count = 0;
  uint64_t restarting_agent_count = 0;  // New clients, each of which replays one Zipf story at `agent_restart_time`.
  Duration agent_restart_time{};        // After the warm-up.

  uint64_t claim_agent_count = 0;  // See ClaimAgent.
  uint64_t claim_story_count = 1;
  uint64_t lease_count = 6000;
  Duration lease_duration = 30s;

  bool has_hot_story() const { return hot_ramp.rate > 0; }
  // In a campaign, the writers move to new stories one by one during the ramp. Those of the hot story share the
  // initial rate until they move.
  bool has_campaign() const { return ramp.rate > 0 && !ramps_existing_stories; }
  // Returns the number of writers that share the initial rate.
  uint64_t count_initial_writers() const {
    return writer_count + (has_campaign() && has_hot_story() ? hot_writer_count : 0);
  }
  // Returns the index of the process that runs the writer.
  uint32_t get_writer_process_index(uint32_t writer_index) const {
    const auto group_index = static_cast<uint32_t>(writer_index - (writer_index < writer_count ? 0 : writer_count));
    return group_index % static_cast<uint32_t>(process_count - follower_process_count);
  }
  // Returns the time after the warm-up from which the writer appends to the stories of the campaign.
  Duration get_campaign_start(uint32_t writer_index) const;

  // Story indexes number the initial Zipf stories from the busiest, then the hot story, the idle stories and the Zipf
  // stories of the campaign.
  uint32_t get_hot_story_index() const { return story_count; }
  uint32_t get_idle_story_index(uint32_t idle_index) const { return story_count + 1 + idle_index; }
  uint32_t get_campaign_story_index(uint32_t rank) const { return get_idle_story_index(idle_story_count) + rank; }
  std::string get_story_name(uint32_t story_index) const;
  std::string get_story_path(uint32_t story_index) const { return chronicle + "/" + get_story_name(story_index); }

  // Returns the digest bucket of an event's send time. A run has about 64 buckets at most.
  int64_t get_bucket_index(Duration send_time) const;

  STORYLOG_FIELDS((1, chronicle), (2, seed), (3, process_count), (4, start_time), (5, warmup), (6, duration),
                  (7, append_timeout), (8, writer_count), (9, reader_count), (10, story_count), (11, zipf_exponent),
                  (12, rate), (13, ramp), (14, batch_size), (15, is_saturating), (16, pipeline_depth), (17, id_kind),
                  (18, payload_bytes), (19, is_incompressible), (20, is_unordered), (21, hot_ramp),
                  (22, hot_writer_count), (23, hot_follower_count), (24, hot_filtered_follower_count),
                  (25, idle_story_count), (26, followed_idle_story_count), (27, story_creation_rate),
                  (28, replayer_count), (29, follower_process_count), (30, phases), (31, ramps_existing_stories),
                  (32, creates_stories), (33, duplicate_share), (34, step_rank_count), (35, step_spread),
                  (36, restarting_agent_count), (37, agent_restart_time), (38, claim_agent_count),
                  (39, claim_story_count), (40, lease_count), (41, lease_duration))
};

// The error message names the command-line option.
Result<void> validate_workload(const Workload& workload);

// Gives the story of index i a share proportional to (i + 1) ^ -exponent.
class ZipfDistribution {
 public:
  ZipfDistribution(uint32_t story_count, double exponent);

  // Inverts the cumulative distribution. `quantile` is in [0, 1].
  uint32_t get_story_index(double quantile) const;

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace storylog::bench
