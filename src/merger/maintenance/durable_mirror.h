#pragma once

#include "merger/tiers.h"

namespace storylog {

// Like MirrorBarrier::wait_until_mirrored, but also waits for tiers.archive_grace: a power loss of the archive can drop
// younger mirror objects and keep a later deletion. The second barrier detects a loss during the grace period.
inline void wait_until_mirror_is_durable(Tiers& tiers, const Task& on_durable) {
  tiers.mirror_barrier.wait_until_mirrored([&tiers, on_durable] {
    tiers.grace_timer.schedule_task(tiers.options.archive_grace,
                                    [&tiers, on_durable] { tiers.mirror_barrier.wait_until_mirrored(on_durable); });
  });
}

}  // namespace storylog
