#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "core/settings.h"
#include "core/units.h"
#include "replication/replicated_log.h"
#include "replication/replication_options.h"
#include "schema/protocol/append_messages.h"
#include "schema/protocol/story.h"

namespace storylog {

struct ClaimRecord;

// Only tests change the fields that neither list_settings nor ServerOptions sets.
struct KeeperOptions {
  ReplicationOptions replication;
  // 10ms saves CPU time below saturation, but raises the latency, so the default is 0. Set it if the keeper shares its
  // cores with other work. See journal/tick-by-utilization.md.
  Duration min_tick{};
  uint64_t index_bytes = 1088 * kMiB;
  // A smaller index is too small for any traffic, so it refuses no holder, and its keeper leaves instead.
  uint64_t min_shared_index_bytes = 4 * kMiB;
  uint64_t id_filter_bytes = 512 * kMiB;
  uint64_t claim_table_bytes = 256 * kMiB;  // Idle tables are evicted above it, and one story may use half.
  uint64_t claim_nonce_count = 4'000'000;   // Of a partition's answered claim calls whose deadlines have not passed.
  uint64_t disk_reserve_bytes = 512 * kMiB;
  uint64_t append_queue_bytes = 64 * kMiB;
  uint64_t commit_backlog_bytes = 4 * kMiB;        // Of a partition's uncommitted log. Appends are queued above it.
  uint64_t min_commit_backlog_bytes = 512 * kKiB;  // More raises throughput, and low-rate stories' latency.
  Duration max_queue_delay = 400ms;  // Writers slow down by themselves at 100 ms, which is cheaper than shedding.
  uint64_t dictionary_bytes = 16 * kKiB;
  Duration dictionary_lifetime = kDictionaryLifetime;
  Duration max_timestamp_lead = kMaxTimestampLead;
  Duration snapshot_interval = 10s;
  uint64_t snapshot_interval_bytes = 32 * kMiB;
  uint64_t max_snapshot_bytes = kMaxEntryBytes;  // New shards are refused at three quarters of it.
  Duration tombstone_retention = 1h;             // For this long, an ended and published shard names its successors.
  bool accepts_claim_events = false;             // From writers, as in the releases before 0.5.0.
  // Receives each table that a leader has loaded from `open_from` on. It reflects the claim events below `end`.
  std::function<void(const StoryDescriptor&, Timestamp end, Timestamp cutoff, std::vector<ClaimRecord>)>
      claim_load_observer;

  std::vector<Setting> list_settings() {
    std::vector<Setting> settings = {
        {"keeper.min_tick", &min_tick,
         "Shortest time for which writers collect events; 10ms trades latency for CPU time", "0s..40ms"},
        {"keeper.snapshot_interval", &snapshot_interval, "Time between snapshots of a partition with little traffic",
         "100ms..1d"},
    };
    for (const Setting& setting : replication.list_settings()) settings.push_back(setting);
    return settings;
  }
};

}  // namespace storylog
