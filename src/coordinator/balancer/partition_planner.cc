#include "coordinator/balancer/partition_planner.h"

#include <algorithm>
#include <limits>
#include <unordered_map>

#include "coordinator/balancer/load_model.h"
#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

// With zones, there is one more, so that a spare remains for either survivor of a zone's loss.
constexpr size_t kSpareCount = 2;

// Placement costs. An optional change must lower their sum over the cluster, so the changes come to an end.
// A partition on a keeper costs 1 for each one that it has already.
constexpr int kNewPairCost = 2;    // Of two homes that share no other partition, and so can stop one more together.
constexpr int kImbalanceCost = 6;  // For each partition of a keeper beyond kHomeCount.
constexpr int kSharedZoneCost = 21;
constexpr int kSharedMachineCost = 56;  // Of a spare. Homes never share a machine.
constexpr int kExcessPartitionCost = 700;
constexpr int kSharedFailureDomainCost = 1'000'000;  // Replaces kSharedZoneCost if the failure domain is the zone.
constexpr int kMaxPartitionsPerKeeper = 6;           // Each adds up to two peers.
// While nodes are being added or relabelled, a zone may have too few keepers for a copy of every partition.
constexpr double kMaxDestinationUtilization = 0.75;

struct KeeperUsage {
  const NodeView* node = nullptr;  // Null if the keeper is not registered.
  MachineId machine;
  bool is_evicted = true;  // Its partitions must move.
  bool is_catching_up = false;
  int leader_count = 0;
  int follower_count = 0;
  int spare_count = 0;
  std::multiset<const KeeperUsage*> peers;  // The other homes of its partitions. Only counted, since the order varies.

  // Includes the partition that a keeper without one is about to get.
  int get_home_count() const { return follower_count + std::max(leader_count, 1); }
  bool is_live() const { return node != nullptr && node->status.is_live; }
  bool is_slow() const { return node != nullptr && node->is_slow(); }
  bool lacks_resources() const {
    return node != nullptr && !(node->load.back_pressure_cause.empty() && node->load.refused_sources.empty());
  }
  bool is_decommissioned() const { return node == nullptr || node->status.state != NodeState::kActive; }
  NodeEndpoint get_endpoint() const { return {node->status.node.name, node->status.node.address}; }
};

using KeeperList = std::vector<KeeperUsage*>;

// Returns whether `keeper` is one of `peers`, or shares a `domain` with one.
bool shares_domain(FailureDomain domain, const KeeperUsage& keeper, const KeeperList& peers) {
  return keeper.node != nullptr && std::ranges::any_of(peers, [&](const KeeperUsage* peer) {
           return peer->node != nullptr && share_failure_domain(domain, peer->machine, keeper.machine);
         });
}

int compute_load_cost(int partition_count) {
  return partition_count + kImbalanceCost * std::max(partition_count + 1 - static_cast<int>(kHomeCount), 0) +
         (partition_count >= kMaxPartitionsPerKeeper ? kExcessPartitionCost : 0);
}

int compute_zone_cost(FailureDomain domain, const KeeperUsage& keeper, const KeeperList& peers) {
  const auto shared_count = std::ranges::count_if(peers, [&](const KeeperUsage* peer) {
    return peer->node != nullptr && peer->machine.zone_hash == keeper.machine.zone_hash;
  });
  return static_cast<int>(shared_count) * (domain == FailureDomain::kZone ? kSharedFailureDomainCost : kSharedZoneCost);
}

int compute_home_cost(FailureDomain domain, const KeeperUsage& keeper, const KeeperList& peers) {
  const auto new_pair_count =
      std::ranges::count_if(peers, [&](const KeeperUsage* peer) { return !keeper.peers.contains(peer); });
  return compute_load_cost(keeper.get_home_count()) + compute_zone_cost(domain, keeper, peers) +
         static_cast<int>(new_pair_count) * kNewPairCost;
}

int compute_leader_cost(FailureDomain domain, const KeeperUsage& keeper, const KeeperList& peers) {
  if (keeper.is_slow()) return std::numeric_limits<int>::max();
  return compute_zone_cost(domain, keeper, peers) + keeper.leader_count * kExcessPartitionCost;
}

void check_placement(const PartitionRecord& stored, const PartitionRecord& planned) {
  const auto is_planned_home = [&](const NodeEndpoint& node) { return contains_node(planned.homes, node.name); };
  STORYLOG_CHECK(std::ranges::count_if(stored.homes, is_planned_home) + 1 >= std::ssize(stored.homes) &&
                     planned.homes.size() >= std::min(stored.homes.size(), kMinHomeCount) &&
                     std::ranges::none_of(planned.spares, is_planned_home),
                 "partition={} loses too many homes, or has a home as a spare", planned.id);
}

class PartitionPlanner {
 public:
  PartitionPlanner(const ClusterView& view, Duration replace_after)
      : view_(view), domain_(select_failure_domain(view.list_node_records())) {
    for (const auto& [name, node] : view.nodes) {
      const NodeStatus& status = node.status;
      if (status.node.role != NodeRole::kKeeper) continue;
      KeeperUsage& keeper = keepers_[name];
      keeper = {&node, get_machine_id(status.node)};
      keeper.is_evicted = keeper.is_decommissioned() || (!status.is_live && status.absent_for >= replace_after) ||
                          (node.is_excluded() && node.excluded_for >= replace_after && !view.partitions.empty());
      // A keeper that is excluded for a holder's share keeps its replicas, so it would copy a new partition's log.
      const bool is_excluded_for_share = node.is_excluded() && !node.load.refused_sources.empty();
      if (node.is_available_keeper() && !keeper.is_evicted && !is_excluded_for_share)
        available_keepers_.push_back(&keeper);
    }
    for (const auto& [id, partition] : view.partitions) {
      count_usage(partition, 1);
      if (!view.has_live_leader(partition)) continue;
      for (const NodeEndpoint& home : partition.homes) {
        if (!view.is_caught_up(partition, home.name)) get_keeper(home).is_catching_up = true;
      }
    }
  }

  std::vector<PartitionRecord> plan_changes(size_t max_count) {
    std::vector<PartitionRecord> changes = create_partitions(max_count);
    for (const auto& [id, stored] : view_.partitions) {
      if (changes.size() == max_count) break;
      PartitionRecord partition = stored;
      count_usage(partition, -1);
      change_one_home(partition);
      choose_spares(partition);
      list_replaceable_homes(partition);
      set_failure_domain(partition);
      count_usage(partition, 1);
      list_lost_members(partition);
      check_placement(stored, partition);
      if (update_addresses(partition) || partition.homes != stored.homes || partition.spares != stored.spares ||
          partition.replaceable_homes != stored.replaceable_homes || partition.lost_nodes != stored.lost_nodes ||
          partition.accepted_loss_epoch != stored.accepted_loss_epoch ||
          partition.failure_domain != stored.failure_domain) {
        changes.push_back(std::move(partition));
      }
    }
    return changes;
  }

 private:
  KeeperUsage& get_keeper(const NodeEndpoint& endpoint) { return keepers_[endpoint.name]; }

  KeeperList list_keepers(const std::vector<NodeEndpoint>& endpoints) {
    KeeperList keepers;
    for (const NodeEndpoint& endpoint : endpoints) keepers.push_back(&get_keeper(endpoint));
    return keepers;
  }

  void count_usage(const PartitionRecord& partition, int delta) {
    for (const NodeEndpoint& home : partition.homes) {
      KeeperUsage& keeper = get_keeper(home);
      (home == partition.homes.front() ? keeper.leader_count : keeper.follower_count) += delta;
      for (const NodeEndpoint& other : partition.homes) {
        if (other == home) continue;
        const KeeperUsage* peer = &get_keeper(other);
        delta > 0 ? keeper.peers.insert(peer) : keeper.peers.erase(keeper.peers.find(peer));
      }
    }
    for (const NodeEndpoint& spare : partition.spares) get_keeper(spare).spare_count += delta;
  }

  KeeperList list_other_homes(const PartitionRecord& partition, size_t home_index) {
    KeeperList homes = list_keepers(partition.homes);
    homes.erase(homes.begin() + static_cast<ptrdiff_t>(home_index));
    return homes;
  }

  // Returns the available keeper with the lowest cost among those in other failure domains than `peers`, or null.
  template <typename CostFunction>
  KeeperUsage* choose_keeper(const KeeperList& peers, CostFunction compute_keeper_cost) {
    KeeperUsage* best_keeper = nullptr;
    int best_cost = std::numeric_limits<int>::max();
    for (KeeperUsage* keeper : available_keepers_) {
      const int cost = compute_keeper_cost(domain_, *keeper, peers);
      if (cost >= best_cost || shares_domain(domain_, *keeper, peers)) continue;
      best_keeper = keeper;
      best_cost = cost;
    }
    return best_keeper;
  }

  bool add_home(PartitionRecord& partition) {
    KeeperUsage* keeper = choose_keeper(list_keepers(partition.homes), compute_home_cost);
    if (keeper == nullptr) return false;
    keeper->is_catching_up = true;
    partition.homes.push_back(keeper->get_endpoint());
    return true;
  }

  // A keeper that leads nothing gets a new partition, unless it can take over a surplus one.
  std::vector<PartitionRecord> create_partitions(size_t max_count) {
    std::vector<PartitionRecord> partitions;
    int surplus_count = count_surplus_partitions();
    uint64_t last_id = view_.partitions.empty() ? 0 : view_.partitions.rbegin()->first.value;
    for (const KeeperUsage* keeper : available_keepers_) {
      if (partitions.size() == max_count) break;
      if (keeper->leader_count > 0 || surplus_count-- > 0) continue;
      PartitionRecord partition{.id = {++last_id}, .homes = {keeper->get_endpoint()}};
      for (size_t index = 1; index < kHomeCount; ++index) add_home(partition);
      if (partition.homes.size() < kMinHomeCount) break;  // All keepers share a machine.
      count_usage(partition, 1);
      partitions.push_back(std::move(partition));
    }
    // The last partitions had little choice. Correcting that is free until they are committed.
    for (PartitionRecord& partition : partitions) {
      count_usage(partition, -1);
      balance_followers(partition);
      choose_spares(partition);
      list_replaceable_homes(partition);
      set_failure_domain(partition);
      count_usage(partition, 1);
    }
    return partitions;
  }

  int count_surplus_partitions() {
    int surplus_count = 0;
    std::set<std::string_view> leaders;
    for (const auto& [id, partition] : view_.partitions) {
      const NodeEndpoint& leader = partition.homes.front();
      const bool is_surplus =
          get_keeper(leader).is_evicted ? view_.has_live_leader(partition) : !leaders.insert(leader.name).second;
      if (is_surplus) ++surplus_count;
    }
    return surplus_count;
  }

  // The usage counts exclude `partition` during this call.
  void change_one_home(PartitionRecord& partition) {
    const KeeperList homes = list_keepers(partition.homes);
    for (size_t index = 0; index < homes.size(); ++index) {
      if (is_redundant_home(partition, index) && evict_home(partition, index, /*needs_replacement=*/false)) return;
    }
    for (size_t index = 0; index < homes.size(); ++index) {
      if (!homes[index]->is_evicted || !can_evict_home(partition, index)) continue;
      // Without a replacement, an absent keeper stays a home, since it may return.
      if (evict_home(partition, index, /*needs_replacement=*/!homes[index]->is_decommissioned())) return;
    }
    if (homes.size() < kHomeCount && add_home(partition)) return;
    const bool is_healthy = std::ranges::all_of(partition.homes, [&](const NodeEndpoint& home) {
      return !get_keeper(home).is_evicted && view_.is_caught_up(partition, home.name);
    });
    if (is_healthy && !balance_leader(partition)) balance_followers(partition);
  }

  // Of the homes on one machine, only one can be a member. They arise when a node's machine or label changes.
  bool is_redundant_home(const PartitionRecord& partition, size_t home_index) {
    const NodeEndpoint& home = partition.homes[home_index];
    return shares_domain(FailureDomain::kMachine, get_keeper(home), list_other_homes(partition, home_index)) &&
           (partition.epochs.empty() ||
            (view_.has_live_leader(partition) && find_member(partition.epochs.back(), home.name) == nullptr));
  }

  bool can_evict_home(const PartitionRecord& partition, size_t home_index) {
    if (partition.epochs.empty()) return true;
    const NodeEndpoint& evicted = partition.homes[home_index];
    // Only a home starts an epoch, so a partition without a leader needs new ones in place of those that are gone.
    if (!view_.has_live_leader(partition)) return view_.lost_nodes.contains(evicted.name);
    // A keeper that its peers keep in the epoch is absent only from this coordinator's point of view.
    if (!get_keeper(evicted).is_decommissioned() && find_member(partition.epochs.back(), evicted.name) != nullptr) {
      return false;
    }
    size_t caught_up_count = 0;
    for (const NodeEndpoint& home : partition.homes) {
      if (home == evicted) continue;
      // Of two evicted homes, one that is down is replaced first.
      const bool is_next = get_keeper(home).is_evicted && !get_keeper(home).is_live() && !get_keeper(evicted).is_live();
      if (view_.is_caught_up(partition, home.name)) {
        ++caught_up_count;
      } else if (!is_next) {
        return false;
      }
    }
    return caught_up_count > 0;
  }

  // Returns whether the homes changed.
  bool evict_home(PartitionRecord& partition, size_t home_index, bool needs_replacement) {
    const std::vector<NodeEndpoint> previous_homes = partition.homes;
    std::erase(partition.homes, previous_homes[home_index]);
    if (add_home(partition)) {
      STORYLOG_COVER("coordinator.home_replaced");
    } else if (needs_replacement || partition.homes.size() < kMinHomeCount) {
      partition.homes = previous_homes;
      return false;
    }
    if (home_index == 0) promote_home(partition);
    return true;
  }

  // Makes the home that leads the fewest partitions the preferred leader. Returns whether that is a change.
  bool promote_home(PartitionRecord& partition) {
    const auto leader = std::ranges::min_element(partition.homes, {}, [this](const NodeEndpoint& home) {
      return std::tuple(get_keeper(home).is_evicted, get_keeper(home).is_slow(), get_keeper(home).leader_count);
    });
    std::iter_swap(partition.homes.begin(), leader);
    return leader != partition.homes.begin();
  }

  // Promotes the follower with the most room. If neither has enough, the shard balancer first moves shards away.
  bool demote_slow_leader(PartitionRecord& partition) {
    constexpr double kMaxPromotedUtilization = 0.62;
    constexpr double kMaxPromotedDeviation = 0.2;  // From the mean, if that allows more.
    if (!load_model_) load_model_.emplace(view_, 0);
    if (!load_model_->has_partition(partition.id)) return false;
    const std::vector<EpochMember>& members = partition.epochs.back().members;
    auto successor = partition.homes.end();
    double min_utilization =
        std::max(kMaxPromotedUtilization, load_model_->compute_mean_utilization() + kMaxPromotedDeviation);
    for (size_t index = 1; index < members.size(); ++index) {
      const auto home = std::ranges::find(partition.homes, members[index].node.name, &NodeEndpoint::name);
      const double utilization = load_model_->estimate_promoted_utilization(partition.id, index);
      const KeeperUsage& keeper = get_keeper(members[index].node);
      // The estimate lacks a second partition that the keeper is only about to lead.
      if (home == partition.homes.end() || keeper.is_slow() || keeper.leader_count > 1 ||
          utilization >= min_utilization)
        continue;
      successor = home;
      min_utilization = utilization;
    }
    if (successor == partition.homes.end()) return false;
    std::iter_swap(partition.homes.begin(), successor);
    return true;
  }

  bool balance_leader(PartitionRecord& partition) {
    if (get_keeper(partition.homes.front()).is_slow()) return demote_slow_leader(partition);
    if (get_keeper(partition.homes.front()).leader_count == 0) return false;
    if (promote_home(partition)) return true;
    const int leader_count = get_keeper(partition.homes.front()).leader_count;
    // The new leader replaces the old one, or else the follower in its own failure domain.
    for (size_t index = 0; index < partition.homes.size(); ++index) {
      KeeperUsage* keeper = choose_keeper(list_other_homes(partition, index), compute_leader_cost);
      if (keeper == nullptr || keeper->leader_count >= leader_count) continue;
      if (!move_home(partition, index, *keeper)) return false;
      std::swap(partition.homes.front(), partition.homes[index]);
      return true;
    }
    return false;
  }

  void balance_followers(PartitionRecord& partition) {
    for (size_t index = 1; index < partition.homes.size(); ++index) {
      const KeeperList peers = list_other_homes(partition, index);
      const KeeperUsage* follower = &get_keeper(partition.homes[index]);
      KeeperUsage* keeper = choose_keeper(peers, compute_home_cost);
      if (keeper == nullptr ||
          compute_home_cost(domain_, *keeper, peers) >= compute_home_cost(domain_, *follower, peers))
        continue;
      const bool is_overloaded = keeper->node->averages.utilization > kMaxDestinationUtilization;
      if (is_overloaded && keeper->get_home_count() >= static_cast<int>(kHomeCount)) continue;
      if (move_home(partition, index, *keeper)) return;
    }
  }

  // Optional moves make a keeper copy only one partition at a time.
  static bool move_home(PartitionRecord& partition, size_t home_index, KeeperUsage& destination) {
    if (std::exchange(destination.is_catching_up, true) && !partition.epochs.empty()) return false;
    partition.homes[home_index] = destination.get_endpoint();
    return true;
  }

  void list_replaceable_homes(PartitionRecord& partition) {
    partition.replaceable_homes.clear();
    for (size_t index = 0; index < partition.homes.size(); ++index) {
      const KeeperUsage* home = &get_keeper(partition.homes[index]);
      const KeeperList peers = list_other_homes(partition, index);
      // Only a home that lacks resources leaves, so the state of other keepers changes no record until then.
      const auto prevents_eviction = [](const KeeperUsage* peer) {
        return !peer->is_live() || peer->lacks_resources();
      };
      if (home->lacks_resources() && std::ranges::any_of(peers, prevents_eviction)) continue;
      const auto can_replace = [&](const KeeperUsage* keeper) {
        return keeper != home && !shares_domain(domain_, *keeper, peers) &&
               !(home->lacks_resources() && keeper->lacks_resources());
      };
      if (std::ranges::any_of(available_keepers_, can_replace))
        partition.replaceable_homes.push_back(partition.homes[index].name);
    }
  }

  // Until the homes are in distinct zones, an epoch could otherwise not have all of them as members.
  void set_failure_domain(PartitionRecord& partition) {
    partition.failure_domain = domain_;
    for (size_t index = 0; index < partition.homes.size(); ++index) {
      if (shares_domain(domain_, get_keeper(partition.homes[index]), list_other_homes(partition, index)))
        partition.failure_domain = FailureDomain::kMachine;
    }
  }

  // A spare may share a failure domain with a home, but not with another spare. So whichever home is left alone, one
  // of them can join it.
  void choose_spares(PartitionRecord& partition) {
    const KeeperList homes = list_keepers(partition.homes);
    KeeperList spares;
    for (KeeperUsage* spare : list_keepers(partition.spares)) {
      if (!spare->is_evicted && std::ranges::count(homes, spare) == 0 && !shares_domain(domain_, *spare, spares))
        spares.push_back(spare);
    }
    const auto compute_spare_cost = [&](FailureDomain, const KeeperUsage& keeper, const KeeperList& other_spares) {
      if (std::ranges::count(homes, &keeper) != 0) return std::numeric_limits<int>::max();
      return compute_load_cost(keeper.spare_count) + compute_zone_cost(FailureDomain::kMachine, keeper, homes) +
             compute_zone_cost(FailureDomain::kMachine, keeper, other_spares) +
             (shares_domain(FailureDomain::kMachine, keeper, homes) ? kSharedMachineCost : 0);
    };
    while (spares.size() < kSpareCount + (domain_ == FailureDomain::kZone ? 1 : 0)) {
      KeeperUsage* keeper = choose_keeper(spares, compute_spare_cost);
      if (keeper == nullptr) break;
      spares.push_back(keeper);
    }
    partition.spares.clear();
    for (const KeeperUsage* spare : spares) partition.spares.push_back(spare->get_endpoint());
  }

  void list_lost_members(PartitionRecord& partition) const {
    partition.lost_nodes.clear();
    for (const std::string& name : view_.lost_nodes) {
      const auto has_node = [&](const EpochRecord& epoch) { return find_member(epoch, name) != nullptr; };
      if (std::ranges::any_of(partition.epochs, has_node) || contains_node(partition.homes, name))
        partition.lost_nodes.push_back(name);
    }
    // Whoever declares two members lost accepts that their entries are. That holds even if the names come back.
    if (partition.epochs.empty()) return;
    const EpochRecord& epoch = partition.epochs.back();
    const auto is_lost = [this](const EpochMember& member) {
      const NodeView* node = view_.find_node(member.node.name);
      return node == nullptr
                 ? view_.lost_nodes.contains(member.node.name)
                 : node->status.node.disk != member.disk && std::ranges::count(node->removed_disks, member.disk) > 0;
    };
    if (std::ranges::count_if(epoch.members, is_lost) >= 2) partition.accepted_loss_epoch = epoch.number;
  }

  // Returns whether a keeper of `partition` has restarted at another address.
  bool update_addresses(PartitionRecord& partition) {
    bool is_changed = false;
    const auto update_address = [&](NodeEndpoint& endpoint) {
      const KeeperUsage& keeper = get_keeper(endpoint);
      if (keeper.node == nullptr || keeper.node->status.node.address == endpoint.address) return;
      endpoint = keeper.get_endpoint();
      is_changed = true;
    };
    std::ranges::for_each(partition.homes, update_address);
    std::ranges::for_each(partition.spares, update_address);
    for (EpochRecord& epoch : partition.epochs)
      std::ranges::for_each(epoch.members, update_address, &EpochMember::node);
    return is_changed;
  }

  const ClusterView& view_;
  const FailureDomain domain_;
  std::unordered_map<std::string, KeeperUsage> keepers_;
  std::optional<LoadModel> load_model_;  // Built on first use.
  KeeperList available_keepers_;         // Sorted by name.
};

}  // namespace

std::vector<PartitionRecord> plan_partitions(const ClusterView& view, Duration replace_after, size_t max_count) {
  return PartitionPlanner(view, replace_after).plan_changes(max_count);
}

}  // namespace storylog
