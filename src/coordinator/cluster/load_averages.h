// Derives the keepers' work and their long-term state from their load reports. No I/O.
#pragma once

#include <string_view>
#include <unordered_map>

#include "coordinator/cluster/cluster_view.h"

namespace storylog {

constexpr double kFollowerShare = 0.25;  // A follower's work, relative to the leader's.

// Returns the work that the stored events cause on their leader each second, in units of one small event in a batch.
double compute_work_rate(const AppendLoad& load);

// The same for the partition of a leader's `report`. During a change of epoch, it is at least the earlier work.
double compute_work_rate(const ClusterView& view, const PartitionLoad& report);

// Returns each keeper's work as a leader and as a follower. The keys point into `view`.
std::unordered_map<std::string_view, double> compute_keeper_work_rates(const ClusterView& view);

// Returns whether admission control limits the keeper's work, which then counts as a utilization of 1.
bool is_overloaded(const KeeperLoad& load);

// Adds the last report of each live keeper to its averages and to the settled loads, and decides which keepers are
// slow. `interval` is the time since the previous call.
void update_load_averages(ClusterView& view, Duration interval);

}  // namespace storylog
