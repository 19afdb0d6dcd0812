#include "coordinator/balancer/partition_balancer.h"

#include <algorithm>

#include "coordinator/balancer/partition_planner.h"
#include "core/coverage.h"
#include "metadata/keys.h"

namespace storylog {
namespace {

constexpr int kMaxSkippedRoundCount = 8;
// A change writes the record and the assignees' assignments, and deletes at most one assignment.
constexpr size_t kMaxChangeCount = Transaction::kMaxOperationCount / (kAssigneeCount + 2);

void add_partition_change(Transaction& transaction, const StoredRecord<PartitionRecord>& stored,
                          const PartitionRecord& partition) {
  const std::string key = make_partition_key(partition.id);
  const std::string value = serialize_versioned(partition);
  transaction.conditions.push_back({key, stored.revision});
  transaction.writes.push_back({key, value});
  for (const NodeEndpoint& assignee : partition.assignees) {
    transaction.writes.push_back({make_assignment_key(assignee.name, partition.id), value});
  }
  if (!stored.record) return;
  for (const NodeEndpoint& assignee : stored.record->assignees) {
    if (contains_node(partition.assignees, assignee.name)) continue;
    transaction.writes.push_back({make_assignment_key(assignee.name, partition.id), std::nullopt});
  }
}

// A record is large while its log has many untrimmed epochs. Returns at least 1, and leaves room for the keys.
size_t count_fitting_changes(const std::vector<PartitionRecord>& changes) {
  size_t size_bytes = 0;
  for (size_t index = 0; index < changes.size(); ++index) {
    size_bytes += (1 + changes[index].assignees.size()) * serialize_versioned(changes[index]).size();
    if (size_bytes > Transaction::kMaxSizeBytes / 2) return std::max<size_t>(index, 1);
  }
  return changes.size();
}

void log_placement(const PartitionRecord& partition) {
  std::vector<std::string_view> names;
  for (const NodeEndpoint& assignee : partition.assignees) names.push_back(assignee.name);
  STORYLOG_LOG(kInfo, "partition={} has assignees={}", partition.id, fmt::join(names, ","));
}

}  // namespace

void PartitionBalancer::balance_partitions() {
  const size_t keeper_count = std::ranges::count_if(
      context_.cluster.get_view().nodes, [](const auto& entry) { return entry.second.is_available_keeper(); });
  // Keepers that start together are placed together, which needs fewer moves afterwards.
  const bool is_growing = keeper_count > std::exchange(available_keeper_count_, keeper_count);
  if (is_committing_ || (is_growing && ++skipped_round_count_ <= kMaxSkippedRoundCount)) return;
  skipped_round_count_ = 0;
  commit_next_changes();
}

void PartitionBalancer::commit_next_changes() {
  std::vector<PartitionRecord> changes =
      plan_partitions(context_.cluster.get_view(), context_.options.replace_after, kMaxChangeCount);
  if (changes.empty()) return;
  RecordCache<PartitionRecord>& records = context_.cluster.get_partition_records();
  Transaction transaction;
  const size_t planned_count = changes.size();
  changes.resize(count_fitting_changes(changes));
  const bool has_more = planned_count == kMaxChangeCount || changes.size() < planned_count;
  for (const PartitionRecord& partition : changes) {
    add_partition_change(transaction, records.get_stored_record(make_partition_key(partition.id)), partition);
  }
  is_committing_ = true;
  auto on_committed = [this, &records, has_more,
                       changes = std::move(changes)](const Result<std::optional<Revision>>& revision) {
    is_committing_ = false;
    if (!revision || !*revision) return STORYLOG_COVER("coordinator.placement_not_confirmed");
    for (const PartitionRecord& partition : changes) {
      log_placement(partition);
      records.observe_record(make_partition_key(partition.id), {partition, **revision});
    }
    if (has_more) commit_next_changes();
  };
  context_.node.metadata.commit_transaction(std::move(transaction), scope_.bind(std::move(on_committed)));
}

}  // namespace storylog
