#include "replication/sync_pacer.h"

#include <algorithm>

#include "replication/leader/entry_pacer.h"

namespace storylog {

Duration SyncPacer::record_entry(Timestamp entry_clock, Duration slot_interval, Role role) {
  if (slot_interval < kMinSlotInterval || slot_interval > kLongTick) return 0ns;
  const Timestamp clock = entry_clock + EntryPacer::kSlotTolerance;
  const Timestamp slot_time = clock + compute_slot_delay(clock, slot_interval) - slot_interval;
  Slot& slot = slots_.at(static_cast<size_t>(slot_time.time_since_epoch() / kMinSlotInterval) % slots_.size());
  if (slot_time < slot.time) return 0ns;
  auto& counts = slot.entry_counts;
  for (auto age = std::min<int64_t>((slot_time - slot.time) / kLongTick, std::ssize(counts)); age > 0; --age)
    counts = {0, counts[0], counts[1]};
  slot.time = slot_time;
  if (++counts[0] >= std::max(counts[1], counts[2])) return 0ns;
  // A commit needs the leader's sync only when a follower's reply arrives, which is a round trip and a sync later.
  return (slot_interval - 1ms) / (role == Role::kLeader ? 2 : 3);
}

}  // namespace storylog
