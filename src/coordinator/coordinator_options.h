#pragma once

#include <cstdint>
#include <vector>

#include "core/settings.h"
#include "core/units.h"

namespace storylog {

struct CoordinatorOptions {
  Duration acceptance_window{};
  Duration retention{};
  uint64_t expected_rate_per_shard = 20'000;
  Duration replace_after = 45s;
  double max_utilization = 0.55;
  uint64_t max_shard_count = 64;
  Duration merge_after = 1min;

  Duration get_default_window() const { return acceptance_window > 0s ? acceptance_window : Duration(15ms); }

  std::vector<Setting> list_settings() {
    return {
        {"stories.acceptance_window", &acceptance_window,
         "Acceptance window of a story that is created without one; with 0s, it is 15ms from the first supplied "
         "timestamp on",
         "0s..1h"},
        {"stories.retention", &retention, "Retention of a story that is created without one; 0s keeps events forever"},
        {"stories.expected_rate_per_shard", &expected_rate_per_shard,
         "Events per second of a new story's expected rate for which it gets one shard", "1..1000000000"},
        {"balancer.replace_after", &replace_after, "Absence after which other keepers take a keeper's partitions",
         "1s..365d"},
        {"balancer.max_utilization", &max_utilization,
         "Busy fraction of a keeper above which its shards are split or moved; 1 turns that off", "0.01..1"},
        {"balancer.max_shard_count", &max_shard_count,
         "Shard count at which automatic splitting of a story stops; its readers poll every shard", "1..256"},
        {"balancer.merge_after", &merge_after, "Time at low load after which a story's shards are joined", "1s..365d"},
    };
  }
};

}  // namespace storylog
