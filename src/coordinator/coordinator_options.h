#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/settings.h"
#include "core/units.h"

namespace storylog {

struct CoordinatorOptions {
  Duration acceptance_window{};
  Duration retention{};
  Duration replace_after = 45s;
  double max_utilization = 0.55;
  uint64_t max_shard_count = 64;  // Automatic splitting stops here. Only tests change it.
  Duration merge_after = 1min;
  std::vector<std::string> etcd_zones;
  std::vector<std::string> etcd_endpoints;  // A copy of EtcdOptions::endpoints.

  Duration get_default_window() const { return acceptance_window > 0s ? acceptance_window : Duration(15ms); }

  std::vector<Setting> list_settings() {
    return {
        {"stories.acceptance_window", &acceptance_window,
         "Acceptance window of a story that is created without one; with 0s, it is 15ms from the first supplied "
         "timestamp on",
         "0s..1h"},
        {"stories.retention", &retention, "Retention of a story that is created without one; 0s keeps events forever"},
        {"balancer.replace_after", &replace_after, "Absence after which other keepers take a keeper's partitions",
         "1s..365d"},
        {"balancer.max_utilization", &max_utilization,
         "Busy fraction of a keeper above which its shards are split or moved; 1 turns that off", "0.01..1"},
        {"balancer.merge_after", &merge_after, "Time at low load after which a story's shards are joined", "1s..365d"},
        {"etcd.zones", &etcd_zones,
         "Zone of each voting etcd member, for `status`; by default that of the nodes on the hosts of etcd.endpoints"},
    };
  }
};

}  // namespace storylog
