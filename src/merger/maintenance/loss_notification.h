// Makes the nodes that could answer from an older state take notice of an accepted loss.
#pragma once

#include <vector>

#include "merger/read/loss_monitor.h"

namespace storylog {

struct RegisteredNode {
  NodeRecord record;
  Revision revision;  // Of its key.
};

// Revokes the leases, and lists the registered nodes in etcd. Yields the mergers once each has read the current catalog
// record of the story, and each coordinator's mirror has every commit before the call. Otherwise yields kUnavailable,
// which names the nodes that have not.
void notify_registered_nodes(Tiers& tiers, LossMonitor& losses, const RefreshCatalogRecordRequest& request,
                             const Callback<std::vector<RegisteredNode>>& callback);

// Yields kUnavailable unless the archive's mirror has the last revocation of the leases within a few seconds.
void require_current_archive_mirror(Tiers& tiers, const Callback<void>& callback);

// Succeeds once each of `shards` has trimmed through record.lost_through while it was open, so that it and its
// successors look up the ids below that time at the mergers.
void trim_lost_ranges(Tiers& tiers, StoryId story, const CatalogRecord& record,
                      const std::vector<ShardDescriptor>& shards, const Callback<void>& callback);

}  // namespace storylog
