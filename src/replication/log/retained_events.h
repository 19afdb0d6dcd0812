#pragma once

#include <cstdint>
#include <map>

#include "core/identifiers.h"
#include "storylog/timestamp.h"

namespace storylog {

// The event data that a compaction has left in some consecutive entries.
struct RetainedEvents {
  struct ShardEvents {
    Timestamp end;  // Above all of their timestamps.
    uint64_t size_bytes = 0;
  };

  std::map<ShardId, ShardEvents> shards;
  uint64_t size_bytes = 0;
  uint64_t overdue_bytes = 0;  // The part that is closed, and so waits only for the mergers.
};

}  // namespace storylog
