#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "merger/merger_context.h"
#include "runtime/periodic_timer.h"

namespace storylog {

enum class MergerOperation { kBuild, kStore, kPack };

// A copy of a coordinator's list of mergers and partitions. A stale copy can only duplicate or delay work.
class MergerDirectory {
 public:
  explicit MergerDirectory(const MergerContext& context);

  // Asks a coordinator now. It joins no pending request, because callers need a listing that is current.
  void refresh_listing(const Callback<void>& callback);

  const std::vector<NodeStatus>& get_mergers() const { return listing_.mergers; }
  const std::vector<PartitionId>& get_partitions() const { return listing_.partitions; }

  // Returns null if no merger has `disk`, because it was wiped or its node was removed.
  const NodeStatus* find_merger(DiskId disk) const;
  bool is_live(DiskId disk) const;
  bool is_draining(DiskId disk) const;
  FailureDomain get_failure_domain() const { return listing_.failure_domain; }
  // Returns whether two `disks` belong to mergers in one failure domain.
  bool share_failure_domain(const std::vector<DiskId>& disks) const;
  // Returns whether this merger is draining, or was removed since.
  bool is_leaving() const { return is_leaving_; }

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
  // Returns the number of live mergers that precede this one, if it is live, and that of all live ones.
  std::pair<std::optional<size_t>, size_t> get_own_rank() const;
  void send_probe(const std::string& name);
  void stop_probing(const std::string& name);

  const MergerContext& context_;
  ListMergersReply listing_;
  std::map<DiskId, size_t> merger_indexes_;
  std::map<std::pair<DiskId, MergerOperation>, MonotonicTime> suspended_until_;
  std::set<std::string> probed_mergers_;
  std::set<std::string> unreachable_mergers_;
  bool is_leaving_ = false;
  PeriodicTimer refresh_timer_;
};

}  // namespace storylog
