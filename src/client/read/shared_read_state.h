#pragma once

#include <map>

#include "client/claims/claim_cache.h"
#include "client/read/follow/partition_feed.h"
#include "client/read/plan/chronicle_cache.h"
#include "client/read/plan/layout_refresh.h"
#include "core/lru_cache.h"

namespace storylog {

struct CachedSummary;

// What the reads of one session share.
struct SharedReadState {
  struct LoadSample {
    MonotonicTime time;
    Duration busy_time{};  // Of the event loop.
    bool is_busy = false;
  };

  // `random_value` selects the times of periodic updates, so that not all sessions use the same ones.
  explicit SharedReadState(uint64_t random_value) : phase(kLongTick * static_cast<int>(random_value % 4)) {}

  size_t read_ahead_count = 0;  // Of SliceReadAhead objects.
  Duration phase;               // FollowRequest::phase.
  uint64_t last_id = 0;         // Of a read or a feed.
  std::map<Address, FollowStream> streams;
  std::map<PartitionId, PartitionFeed> feeds;
  std::map<PartitionId, MonotonicTime> last_page_times;
  LoadSample load_sample;
  ReadBudget own_budget;
  ReadBudget* budget = &own_budget;  // It may be replaced before the first read.
  ReadAllowance::Queue queued_reads;
  CoordinatorContact coordinator_contact;
  ChronicleCache chronicles;
  client::ClaimCache claims;
  LruCache<std::string, std::shared_ptr<const CachedSummary>> summaries{64 * kMiB};  // See SummaryReader.
};

}  // namespace storylog
