#pragma once

#include <cstdint>
#include <vector>

#include "core/settings.h"
#include "core/units.h"

namespace storylog {

// Only tests change the fields that neither list_settings nor ServerOptions sets.
struct ReplicationOptions {
  Duration idle_interval = 40ms;  // The longest gap between entries while no reader waits.
  Duration failover_timeout = 200ms;
  Duration follower_timeout = 2s;     // A follower that makes no progress for this long is removed.
  Duration leader_return_delay = 5s;  // The preferred leader must keep up for this long before it leads again.
  uint64_t cache_bytes = kGiB;
  uint64_t wal_file_bytes = 64 * kMiB;
  Duration max_wal_file_age = 30s;
  uint64_t catch_up_bytes_per_second = 200 * kMiB;
  uint64_t mtu_bytes = 0;  // Of the host's interfaces, or zero if it is unknown.

  std::vector<Setting> list_settings() {
    return {
        {"replication.failover_timeout", &failover_timeout,
         "Time without a commit after which a leader is replaced; a silent one has 3/8 of it on steady machines",
         "10ms..1m"},
    };
  }
};

}  // namespace storylog
