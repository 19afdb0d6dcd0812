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
  Duration follower_timeout = 2s;  // A follower that makes no progress for this long is removed.
  Duration leader_return_delay = 5s;
  uint64_t cache_bytes = kGiB;
  uint64_t wal_file_bytes = 64 * kMiB;
  uint64_t catch_up_bytes_per_second = 200 * kMiB;

  std::vector<Setting> list_settings() {
    return {
        {"replication.failover_timeout", &failover_timeout, "Time without a commit after which a leader is replaced",
         "10ms..1m"},
        {"replication.leader_return_delay", &leader_return_delay,
         "Time that the preferred leader must keep up before it leads again", "100ms..365d"},
        {"replication.wal_file_bytes", &wal_file_bytes, "Size at which the WAL starts a new file", "16KiB..1GiB"},
        {"replication.catch_up_bytes_per_second", &catch_up_bytes_per_second,
         "Limit on the rate at which a keeper copies missing entries", "1MiB..1TiB"},
    };
  }
};

}  // namespace storylog
