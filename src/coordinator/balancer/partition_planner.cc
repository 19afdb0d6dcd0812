#include "coordinator/balancer/partition_planner.h"

#include <algorithm>
#include <limits>
#include <unordered_map>

#include "coordinator/balancer/load_model.h"
#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

// With zones, there is one more, so that a standby remains for either survivor of a zone's loss.
constexpr size_t kStandbyCount = 2;

// Placement costs. An optional change must lower their sum over the cluster, so the changes come to an end.
// A partition on a keeper costs 1 for each one that it has already.
constexpr int kNewPairCost = 2;    // Of two assignees that share no other partition, and so can stop one more together.
constexpr int kImbalanceCost = 6;  // For each partition of a keeper beyond kAssigneeCount.
constexpr int kSharedZoneCost = 21;
constexpr int kSharedMachineCost = 56;  // Of a standby. Assignees never share a machine.
constexpr int kExcessPartitionCost = 700;
constexpr int kSharedFailureDomainCost = 1'000'000;  // Replaces kSharedZoneCost if the failure domain is the zone.
constexpr int kMaxPartitionsPerKeeper = 6;           // Each adds up to two peers.
// While nodes are being added or relabelled, a zone may have too few keepers for a copy of every partition.
constexpr double kMaxDestinationUtilization = 0.75;
// Above this mean cost of a partition, a copy would delay appends, so only safety or a new keeper justifies one.
constexpr double kMaxCostForOptionalCopy = 0.2;

struct KeeperUsage {
  const NodeView* node = nullptr;  // Null if the keeper is not registered.
  MachineId machine;
  bool is_evicted = true;  // Its partitions must move.
  bool is_catching_up = false;
  bool has_ceded_partition = false;  // It leads nothing, and can take over from a leader of several without a copy.
  int leader_count = 0;
  int follower_count = 0;
  int standby_count = 0;
  std::multiset<const KeeperUsage*>
      peers;  // The other assignees of its partitions. Only counted, since the order varies.

  // Includes the partition that a keeper without one is about to get.
  int get_assignee_count() const { return follower_count + std::max(leader_count, has_ceded_partition ? 0 : 1); }
  bool has_all_replicas() const { return leader_count + follower_count >= static_cast<int>(kAssigneeCount); }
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
  return partition_count + kImbalanceCost * std::max(partition_count + 1 - static_cast<int>(kAssigneeCount), 0) +
         (partition_count >= kMaxPartitionsPerKeeper ? kExcessPartitionCost : 0);
}

int compute_zone_cost(FailureDomain domain, const KeeperUsage& keeper, const KeeperList& peers) {
  const auto shared_count = std::ranges::count_if(peers, [&](const KeeperUsage* peer) {
    return peer->node != nullptr && peer->machine.zone_hash == keeper.machine.zone_hash;
  });
  return static_cast<int>(shared_count) * (domain == FailureDomain::kZone ? kSharedFailureDomainCost : kSharedZoneCost);
}

int compute_assignee_cost(FailureDomain domain, const KeeperUsage& keeper, const KeeperList& peers) {
  const auto new_pair_count =
      std::ranges::count_if(peers, [&](const KeeperUsage* peer) { return !keeper.peers.contains(peer); });
  return compute_load_cost(keeper.get_assignee_count()) + compute_zone_cost(domain, keeper, peers) +
         static_cast<int>(new_pair_count) * kNewPairCost;
}

int compute_leader_cost(FailureDomain domain, const KeeperUsage& keeper, const KeeperList& peers) {
  if (keeper.is_slow() || keeper.has_ceded_partition) return std::numeric_limits<int>::max();
  return compute_zone_cost(domain, keeper, peers) + keeper.leader_count * kExcessPartitionCost;
}

void check_placement(const PartitionRecord& stored, const PartitionRecord& planned) {
  const auto is_planned_assignee = [&](const NodeEndpoint& node) {
    return contains_node(planned.assignees, node.name);
  };
  STORYLOG_CHECK(std::ranges::count_if(stored.assignees, is_planned_assignee) + 1 >= std::ssize(stored.assignees) &&
                     planned.assignees.size() >= std::min(stored.assignees.size(), kMinAssigneeCount) &&
                     std::ranges::none_of(planned.standbys, is_planned_assignee),
                 "partition={} loses too many assignees, or has an assignee as a standby", planned.id);
}

class PartitionPlanner {
 public:
  PartitionPlanner(const ClusterView& view, Duration replace_after) : view_(view), domain_(view.get_failure_domain()) {
    for (const auto& [name, node] : view.nodes) {
      const NodeStatus& status = node.status;
      if (status.node.role != NodeRole::kKeeper) continue;
      KeeperUsage& keeper = keepers_[name];
      keeper = {&node, get_machine_id(status.node)};
      keeper.is_evicted = keeper.is_decommissioned() || (!status.is_live && status.absent_for >= replace_after) ||
                          (node.is_excluded() && node.excluded_for >= replace_after && !view.partitions.empty());
      if (!keeper.is_decommissioned()) ++(status.is_live ? live_keeper_count_ : absent_keeper_count_);
      // A keeper that is excluded for a holder's share keeps its replicas, so it would copy a new partition's log.
      const bool is_excluded_for_share = node.is_excluded() && !node.load.refused_sources.empty();
      if (node.is_available_keeper() && !keeper.is_evicted && !is_excluded_for_share)
        available_keepers_.push_back(&keeper);
    }
    for (const auto& [id, partition] : view.partitions) {
      count_usage(partition, 1);
      if (!view.has_live_leader(partition)) continue;
      for (const NodeEndpoint& assignee : partition.assignees) {
        if (!view.is_caught_up(partition, assignee.name)) get_keeper(assignee).is_catching_up = true;
      }
    }
    for (const auto& [id, partition] : view.partitions) {
      if (get_keeper(partition.assignees.front()).leader_count < 2) continue;
      for (KeeperUsage* keeper : list_keepers(partition.assignees))
        keeper->has_ceded_partition = keeper->leader_count == 0 && keeper->has_all_replicas();
    }
  }

  std::vector<PartitionRecord> plan_changes(size_t max_count) {
    std::vector<PartitionRecord> changes = create_partitions(max_count);
    for (const auto& [id, stored] : view_.partitions) {
      if (changes.size() == max_count) break;
      PartitionRecord partition = stored;
      count_usage(partition, -1);
      change_one_assignee(partition);
      choose_standbys(partition);
      list_replaceable_assignees(partition);
      set_failure_domain(partition);
      count_usage(partition, 1);
      list_lost_members(partition);
      check_placement(stored, partition);
      if (update_addresses(partition) || partition.assignees != stored.assignees ||
          partition.standbys != stored.standbys || partition.replaceable_assignees != stored.replaceable_assignees ||
          partition.lost_nodes != stored.lost_nodes || partition.accepted_loss_epoch != stored.accepted_loss_epoch ||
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
    for (const NodeEndpoint& assignee : partition.assignees) {
      KeeperUsage& keeper = get_keeper(assignee);
      (assignee == partition.assignees.front() ? keeper.leader_count : keeper.follower_count) += delta;
      for (const NodeEndpoint& other : partition.assignees) {
        if (other == assignee) continue;
        const KeeperUsage* peer = &get_keeper(other);
        delta > 0 ? keeper.peers.insert(peer) : keeper.peers.erase(keeper.peers.find(peer));
      }
    }
    for (const NodeEndpoint& standby : partition.standbys) get_keeper(standby).standby_count += delta;
  }

  KeeperList list_other_assignees(const PartitionRecord& partition, size_t assignee_index) {
    KeeperList assignees = list_keepers(partition.assignees);
    assignees.erase(assignees.begin() + static_cast<ptrdiff_t>(assignee_index));
    return assignees;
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

  bool add_assignee(PartitionRecord& partition) {
    KeeperUsage* keeper = choose_keeper(list_keepers(partition.assignees), compute_assignee_cost);
    if (keeper == nullptr) return false;
    keeper->is_catching_up = true;
    partition.assignees.push_back(keeper->get_endpoint());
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
      PartitionRecord partition{.id = {++last_id}, .assignees = {keeper->get_endpoint()}};
      for (size_t index = 1; index < kAssigneeCount; ++index) add_assignee(partition);
      if (partition.assignees.size() < kMinAssigneeCount) break;  // All keepers share a machine.
      count_usage(partition, 1);
      partitions.push_back(std::move(partition));
    }
    // The last partitions had little choice. Correcting that is free until they are committed.
    for (PartitionRecord& partition : partitions) {
      count_usage(partition, -1);
      balance_followers(partition);
      choose_standbys(partition);
      list_replaceable_assignees(partition);
      set_failure_domain(partition);
      count_usage(partition, 1);
    }
    return partitions;
  }

  int count_surplus_partitions() {
    int surplus_count = 0;
    std::set<std::string_view> leaders;
    for (const auto& [id, partition] : view_.partitions) {
      const NodeEndpoint& leader = partition.assignees.front();
      const bool is_surplus =
          get_keeper(leader).is_evicted ? view_.has_live_leader(partition) : !leaders.insert(leader.name).second;
      if (is_surplus) ++surplus_count;
    }
    return surplus_count;
  }

  // The usage counts exclude `partition` during this call.
  void change_one_assignee(PartitionRecord& partition) {
    const KeeperList assignees = list_keepers(partition.assignees);
    for (size_t index = 0; index < assignees.size(); ++index) {
      if (is_redundant_assignee(partition, index) && evict_assignee(partition, index, /*needs_replacement=*/false))
        return;
    }
    for (size_t index = 0; index < assignees.size(); ++index) {
      if (!assignees[index]->is_evicted || !can_evict_assignee(partition, index)) continue;
      // Without a replacement, an absent keeper stays an assignee, since it may return.
      if (evict_assignee(partition, index, /*needs_replacement=*/!assignees[index]->is_decommissioned())) return;
    }
    if (assignees.size() < kAssigneeCount && add_assignee(partition)) return;
    const bool is_healthy = std::ranges::all_of(partition.assignees, [&](const NodeEndpoint& assignee) {
      return !get_keeper(assignee).is_evicted && view_.is_caught_up(partition, assignee.name);
    });
    if (is_healthy && !balance_leader(partition)) balance_followers(partition);
  }

  // Of the assignees in one failure domain, only one can be a member. They arise when a node's machine or labels
  // change.
  bool is_redundant_assignee(const PartitionRecord& partition, size_t assignee_index) {
    const NodeEndpoint& assignee = partition.assignees[assignee_index];
    return shares_domain(domain_ == FailureDomain::kZone ? partition.failure_domain : domain_, get_keeper(assignee),
                         list_other_assignees(partition, assignee_index)) &&
           (partition.epochs.empty() ||
            (view_.has_live_leader(partition) && find_member(partition.epochs.back(), assignee.name) == nullptr));
  }

  bool can_evict_assignee(const PartitionRecord& partition, size_t assignee_index) {
    if (partition.epochs.empty()) return true;
    const NodeEndpoint& evicted = partition.assignees[assignee_index];
    // Only an assignee starts an epoch, so a partition without a leader needs new ones in place of those that are gone.
    if (!view_.has_live_leader(partition)) return view_.lost_nodes.contains(evicted.name);
    // A keeper that its peers keep in the epoch is absent only from this coordinator's point of view.
    if (!get_keeper(evicted).is_decommissioned() && find_member(partition.epochs.back(), evicted.name) != nullptr) {
      return false;
    }
    size_t caught_up_count = 0;
    for (const NodeEndpoint& assignee : partition.assignees) {
      if (assignee == evicted) continue;
      // Of two evicted assignees, one that is down is replaced first.
      const bool is_next =
          get_keeper(assignee).is_evicted && !get_keeper(assignee).is_live() && !get_keeper(evicted).is_live();
      if (view_.is_caught_up(partition, assignee.name)) {
        ++caught_up_count;
      } else if (!is_next) {
        return false;
      }
    }
    return caught_up_count > 0;
  }

  // Returns whether the assignees changed.
  bool evict_assignee(PartitionRecord& partition, size_t assignee_index, bool needs_replacement) {
    const std::vector<NodeEndpoint> previous_assignees = partition.assignees;
    std::erase(partition.assignees, previous_assignees[assignee_index]);
    if (add_assignee(partition)) {
      STORYLOG_COVER("coordinator.assignee_replaced");
    } else if (needs_replacement || partition.assignees.size() < kMinAssigneeCount) {
      partition.assignees = previous_assignees;
      return false;
    }
    if (assignee_index == 0) promote_assignee(partition);
    return true;
  }

  // Makes the assignee that leads the fewest partitions the preferred leader. Returns whether that is a change.
  bool promote_assignee(PartitionRecord& partition) {
    const auto leader = std::ranges::min_element(partition.assignees, {}, [this](const NodeEndpoint& assignee) {
      return std::tuple(get_keeper(assignee).is_evicted, get_keeper(assignee).is_slow(),
                        get_keeper(assignee).leader_count);
    });
    std::iter_swap(partition.assignees.begin(), leader);
    return leader != partition.assignees.begin();
  }

  // Promotes the follower with the most room. If neither has enough, the shard balancer first moves shards away.
  bool demote_slow_leader(PartitionRecord& partition) {
    constexpr double kMaxPromotedUtilization = 0.62;
    constexpr double kMaxPromotedDeviation = 0.2;  // From the mean, if that allows more.
    const LoadModel& model = get_load_model();
    if (!model.has_partition(partition.id)) return false;
    const std::vector<EpochMember>& members = partition.epochs.back().members;
    auto successor = partition.assignees.end();
    double min_utilization =
        std::max(kMaxPromotedUtilization, model.compute_mean_utilization() + kMaxPromotedDeviation);
    for (size_t index = 1; index < members.size(); ++index) {
      const auto assignee = std::ranges::find(partition.assignees, members[index].node.name, &NodeEndpoint::name);
      const double utilization = model.estimate_promoted_utilization(partition.id, index);
      const KeeperUsage& keeper = get_keeper(members[index].node);
      // The estimate lacks a second partition that the keeper is only about to lead.
      if (assignee == partition.assignees.end() || keeper.is_slow() || keeper.leader_count > 1 ||
          utilization >= min_utilization)
        continue;
      successor = assignee;
      min_utilization = utilization;
    }
    if (successor == partition.assignees.end()) return false;
    std::iter_swap(partition.assignees.begin(), successor);
    return true;
  }

  bool balance_leader(PartitionRecord& partition) {
    if (get_keeper(partition.assignees.front()).is_slow()) return demote_slow_leader(partition);
    if (get_keeper(partition.assignees.front()).leader_count == 0) return false;
    if (promote_assignee(partition)) return true;
    const int leader_count = get_keeper(partition.assignees.front()).leader_count;
    // The new leader replaces the old one, or else the follower in its own failure domain.
    for (size_t index = 0; index < partition.assignees.size(); ++index) {
      KeeperUsage* keeper = choose_keeper(list_other_assignees(partition, index), compute_leader_cost);
      if (keeper == nullptr || keeper->leader_count >= leader_count) continue;
      if (!may_copy_to(*keeper) || !move_assignee(partition, index, *keeper)) return false;
      std::swap(partition.assignees.front(), partition.assignees[index]);
      return true;
    }
    return false;
  }

  void balance_followers(PartitionRecord& partition) {
    for (size_t index = 1; index < partition.assignees.size(); ++index) {
      const KeeperList peers = list_other_assignees(partition, index);
      const KeeperUsage* follower = &get_keeper(partition.assignees[index]);
      KeeperUsage* keeper = choose_keeper(peers, compute_assignee_cost);
      if (keeper == nullptr ||
          compute_assignee_cost(domain_, *keeper, peers) >= compute_assignee_cost(domain_, *follower, peers))
        continue;
      const bool is_overloaded = keeper->node->averages.utilization > kMaxDestinationUtilization;
      if (is_overloaded && keeper->get_assignee_count() >= static_cast<int>(kAssigneeCount)) continue;
      const bool is_safer = compute_zone_cost(domain_, *keeper, peers) < compute_zone_cost(domain_, *follower, peers);
      if (!is_safer && !partition.epochs.empty() && (follower->has_ceded_partition || !may_copy_to(*keeper))) continue;
      if (move_assignee(partition, index, *keeper)) return;
    }
  }

  bool may_copy_to(const KeeperUsage& keeper) {
    return !keeper.has_all_replicas() || get_load_model().get_mean_cost() <= kMaxCostForOptionalCopy;
  }

  const LoadModel& get_load_model() {
    if (!load_model_) load_model_.emplace(view_, 0);
    return *load_model_;
  }

  // Optional moves make a keeper copy only one partition at a time.
  static bool move_assignee(PartitionRecord& partition, size_t assignee_index, KeeperUsage& destination) {
    if (std::exchange(destination.is_catching_up, true) && !partition.epochs.empty()) return false;
    partition.assignees[assignee_index] = destination.get_endpoint();
    return true;
  }

  void list_replaceable_assignees(PartitionRecord& partition) {
    const std::vector<std::string> previous_names = std::exchange(partition.replaceable_assignees, {});
    for (size_t index = 0; index < partition.assignees.size(); ++index) {
      const KeeperUsage* assignee = &get_keeper(partition.assignees[index]);
      const KeeperList peers = list_other_assignees(partition, index);
      // Only an assignee that lacks resources leaves, so the state of other keepers changes no record until then.
      const auto prevents_eviction = [](const KeeperUsage* peer) {
        return !peer->is_live() || peer->lacks_resources();
      };
      if (assignee->lacks_resources() && std::ranges::any_of(peers, prevents_eviction)) continue;
      const auto can_replace = [&](const KeeperUsage* keeper) {
        return keeper != assignee && !shares_domain(domain_, *keeper, peers) &&
               !(assignee->lacks_resources() && keeper->lacks_resources());
      };
      // Otherwise a zone's loss would change every record, while the keepers need etcd for their failovers.
      const std::string& name = partition.assignees[index].name;
      const bool stays_listed = !assignee->is_live() && std::ranges::count(previous_names, name) > 0;
      if (stays_listed || std::ranges::any_of(available_keepers_, can_replace))
        partition.replaceable_assignees.push_back(name);
    }
  }

  // Until the assignees are in distinct zones, an epoch could otherwise not have all of them as members. A
  // partition that has reached the zone keeps it if an assignee moves into the zone of another.
  void set_failure_domain(PartitionRecord& partition) {
    if (std::exchange(partition.failure_domain, domain_) == domain_) return;
    for (size_t index = 0; index < partition.assignees.size(); ++index) {
      if (shares_domain(domain_, get_keeper(partition.assignees[index]), list_other_assignees(partition, index)))
        partition.failure_domain = FailureDomain::kMachine;
    }
  }

  // A standby may share a failure domain with an assignee, but not with another standby. So whichever assignee is left
  // alone, one of them can join it.
  void choose_standbys(PartitionRecord& partition) {
    const KeeperList assignees = list_keepers(partition.assignees);
    KeeperList standbys;
    for (KeeperUsage* standby : list_keepers(partition.standbys)) {
      if (!standby->is_evicted && std::ranges::count(assignees, standby) == 0 &&
          !shares_domain(domain_, *standby, standbys))
        standbys.push_back(standby);
    }
    const auto compute_standby_cost = [&](FailureDomain, const KeeperUsage& keeper, const KeeperList& other_standbys) {
      if (std::ranges::count(assignees, &keeper) != 0) return std::numeric_limits<int>::max();
      return compute_load_cost(keeper.standby_count) + compute_zone_cost(FailureDomain::kMachine, keeper, assignees) +
             compute_zone_cost(FailureDomain::kMachine, keeper, other_standbys) +
             (shares_domain(FailureDomain::kMachine, keeper, assignees) ? kSharedMachineCost : 0);
    };
    const size_t target_count = kStandbyCount + (domain_ == FailureDomain::kZone ? 1 : 0);
    const bool sees_majority = live_keeper_count_ > absent_keeper_count_;
    if (sees_majority && standbys.size() > target_count) standbys.resize(target_count);
    while (standbys.size() < target_count) {
      KeeperUsage* keeper = choose_keeper(standbys, compute_standby_cost);
      if (keeper == nullptr) break;
      standbys.push_back(keeper);
    }
    // An absent standby may be absent only from this coordinator's view, so it stays unless it has a replacement. If at
    // most half of the keepers are live, the replacements may be the ones that are cut off, so it also stays beside
    // them.
    for (KeeperUsage* standby : list_keepers(partition.standbys)) {
      if (standby->is_live() || standby->is_decommissioned() || std::ranges::count(assignees, standby) != 0 ||
          !standby->is_evicted)
        continue;
      if (sees_majority ? standbys.size() < target_count && !shares_domain(domain_, *standby, standbys)
                        : standbys.size() < 2 * target_count)
        standbys.push_back(standby);
    }
    partition.standbys.clear();
    for (const KeeperUsage* standby : standbys) partition.standbys.push_back(standby->get_endpoint());
  }

  void list_lost_members(PartitionRecord& partition) const {
    partition.lost_nodes.clear();
    for (const std::string& name : view_.lost_nodes) {
      const auto has_node = [&](const EpochRecord& epoch) { return find_member(epoch, name) != nullptr; };
      if (std::ranges::any_of(partition.epochs, has_node) || contains_node(partition.assignees, name))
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
    std::ranges::for_each(partition.assignees, update_address);
    std::ranges::for_each(partition.standbys, update_address);
    for (EpochRecord& epoch : partition.epochs)
      std::ranges::for_each(epoch.members, update_address, &EpochMember::node);
    return is_changed;
  }

  const ClusterView& view_;
  const FailureDomain domain_;
  std::unordered_map<std::string, KeeperUsage> keepers_;
  std::optional<LoadModel> load_model_;  // Built on first use.
  KeeperList available_keepers_;         // Sorted by name.
  size_t live_keeper_count_ = 0;         // These two omit decommissioned keepers.
  size_t absent_keeper_count_ = 0;
};

}  // namespace

std::vector<PartitionRecord> plan_partitions(const ClusterView& view, Duration replace_after, size_t max_count) {
  return PartitionPlanner(view, replace_after).plan_changes(max_count);
}

}  // namespace storylog
