#pragma once

#include <map>

#include "client/read/partition_watch.h"

namespace storylog {

struct PartitionReads {
  size_t source_count = 0;
  Timestamp progress_time;  // Idle shards wait for the same time, so that their replies share a packet.
};

// What the reads of one session share.
struct SharedReadState {
  size_t read_ahead_count = 0;      // Of SliceReadAhead objects.
  MonotonicTime short_refresh_end;  // In the future if no coordinator has answered recently.
  std::map<PartitionId, PartitionReads> partitions;
  std::map<PartitionId, PartitionWatch> watches;
};

}  // namespace storylog
