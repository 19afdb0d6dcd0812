#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "merger/merger_context.h"
#include "merger/merger_membership.h"
#include "runtime/periodic_timer.h"

namespace storylog {

enum class MergerOperation { kBuild, kStore, kPack };

// The mergers and their states as etcd has them, with a coordinator's list of the live ones and of the partitions.
// Any part may be stale, which can only duplicate or delay work. Whatever is final needs confirm_membership.
class MergerDirectory {
 public:
  explicit MergerDirectory(const MergerContext& context);

  // See MergerMembership. The directory is at least as new as the result when `callback` runs.
  void confirm_membership(Callback<ConfirmedMembership> callback) {
    membership_.confirm_membership(std::move(callback));
  }

  const std::vector<NodeStatus>& get_mergers() const { return mergers_; }
  const std::vector<PartitionId>& get_partitions() const { return listing_.partitions; }

  // Returns null if no known merger has `disk`. It may be that of a new one.
  const NodeStatus* find_merger(DiskId disk) const;
  bool is_live(DiskId disk) const;
  bool is_draining(DiskId disk) const;
  FailureDomain get_failure_domain() const { return failure_domain_; }
  // Returns whether two `disks` belong to mergers in one failure domain.
  bool share_failure_domain(const std::vector<DiskId>& disks) const;
  // See MergerMembership.
  bool is_leaving() const { return membership_.is_leaving(); }
  std::optional<Revision> find_drain_revision() const { return membership_.find_drain_revision(); }

  // Divides numbered tasks evenly between the live mergers.
  bool is_assigned_to_self(size_t task_index) const;
  // Divides the ids of all stories evenly between the live mergers. Returns this one's first and last, if it is live.
  std::optional<std::pair<StoryId, StoryId>> find_own_story_range() const;
  // Divides stories between the live mergers. While mergers join, a story only moves to one of the new ones.
  bool is_first_in_rank(StoryId story) const;

  // Returns the live mergers that are not draining, suspended or unreachable, in cyclic name order from this one on.
  std::vector<const NodeRecord*> list_available_mergers(MergerOperation operation) const;
  // Excludes a merger that failed a request from list_available_mergers for `duration`, and probes it.
  void suspend_merger(DiskId disk, MergerOperation operation, Duration duration);
  // Probes a merger until it answers or is no longer live. From the first failed probe until then, it is unreachable.
  void start_probing(const std::string& name);
  bool is_unreachable(const std::string& name) const { return unreachable_mergers_.contains(name); }

 private:
  void refresh_listing();
  void update_mergers();
  void check_listing();
  // Returns the number of live mergers that precede this one, if it is live, and that of all live ones.
  std::pair<std::optional<size_t>, size_t> get_own_rank() const;
  void send_probe(const std::string& name);
  void stop_probing(const std::string& name);

  const MergerContext& context_;
  MergerMembership membership_;
  ListMergersReply listing_;
  int mismatch_count_ = 0;  // Of consecutive listings that differ from `membership_`.
  std::vector<NodeStatus> mergers_;
  FailureDomain failure_domain_ = FailureDomain::kMachine;
  std::map<DiskId, size_t> merger_indexes_;
  std::map<std::pair<DiskId, MergerOperation>, MonotonicTime> suspended_until_;
  std::set<std::string> probed_mergers_;
  std::set<std::string> unreachable_mergers_;
  PeriodicTimer refresh_timer_;
};

}  // namespace storylog
