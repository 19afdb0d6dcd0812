#include "merger/merger_membership.h"

#include "metadata/keys.h"

namespace storylog {

MergerMembership::MergerMembership(const NodeContext& node, Task on_change)
    : node_(node),
      on_change_(std::move(on_change)),
      nodes_(node.runtime, node.metadata, kNodePrefix,
             [this](const NodeRecord*, const NodeRecord*) { schedule_notification(); }),
      states_(node.runtime, node.metadata, kNodeStatePrefix,
              [this](const NodeStateRecord*, const NodeStateRecord*) { schedule_notification(); }) {}

// A listing of etcd changes many records at once.
void MergerMembership::schedule_notification() {
  if (!std::exchange(has_unreported_change_, true)) node_.runtime.post_task([this] { notify_change(); });
}

void MergerMembership::notify_change() {
  if (std::exchange(has_unreported_change_, false)) on_change_();
}

void MergerMembership::confirm_membership(Callback<ConfirmedMembership> callback) {
  const auto read_nodes = [this](const Callback<ConfirmedMembership>& on_read) {
    ++started_confirmation_count_;
    nodes_.refresh_records([this, on_read](const Result<void>& refreshed) {
      if (!refreshed)
        return on_read(make_error(ErrorCode::kUnavailable, "cannot list the mergers: {}", refreshed.error().message));
      notify_change();
      on_read(ConfirmedMembership(list_registered_mergers()));
    });
  };
  confirmations_.join_request(uint64_t{started_confirmation_count_}, read_nodes, std::move(callback));
}

void MergerMembership::refresh_records(const Callback<void>& callback) {
  nodes_.refresh_records([this, callback](const Result<void>& refreshed) {
    refreshed ? states_.refresh_records(callback) : callback(refreshed);
  });
}

std::vector<NodeRecord> MergerMembership::list_registered_mergers() const {
  std::vector<NodeRecord> mergers;
  for (const auto& [key, entry] : nodes_.get_entries()) {
    if (entry.record.role == NodeRole::kMerger) mergers.push_back(entry.record);
  }
  return mergers;
}

// The state of a removed node may arrive before the deletion of its record.
NodeState MergerMembership::get_state(const std::string& name) const {
  const NodeStateRecord* record = states_.find_record(make_node_state_key(name));
  const bool is_active =
      record == nullptr || record->state == NodeState::kActive || (record->is_removal() && record->is_readmitted);
  return is_active ? NodeState::kActive : NodeState::kDraining;
}

std::vector<NodeStatus> MergerMembership::list_mergers(const ListMergersReply& listing) const {
  if (!nodes_.is_loaded()) return listing.mergers;
  std::map<std::string, NodeStatus> mergers_by_name;
  for (NodeRecord& record : list_registered_mergers()) {
    NodeStatus& merger = mergers_by_name[record.name];
    merger.state = get_state(record.name);
    merger.node = std::move(record);
  }
  for (const NodeStatus& listed : listing.mergers) {
    if (const auto merger = mergers_by_name.find(listed.node.name); merger != mergers_by_name.end()) {
      merger->second.is_live = listed.is_live;
      merger->second.absent_for = listed.absent_for;
      if (!states_.is_loaded()) merger->second.state = listed.state;
      continue;
    }
    const NodeStateRecord* state = states_.find_record(make_node_state_key(listed.node.name));
    if (state == nullptr || !state->is_removal()) mergers_by_name[listed.node.name] = listed;
  }
  std::vector<NodeStatus> mergers;
  mergers.reserve(mergers_by_name.size());
  for (auto& [name, merger] : mergers_by_name) mergers.push_back(std::move(merger));
  return mergers;
}

bool MergerMembership::matches_listing(const ListMergersReply& listing) const {
  return std::ranges::equal(
      list_registered_mergers(), listing.mergers, [this](const NodeRecord& record, const NodeStatus& listed) {
        return record.incarnation == listed.node.incarnation && get_state(record.name) == listed.state;
      });
}

FailureDomain MergerMembership::select_failure_domain(const ListMergersReply& listing) const {
  if (!nodes_.is_loaded()) return listing.failure_domain;
  NodeRecordList records;
  records.reserve(nodes_.get_entries().size());
  for (const auto& [key, entry] : nodes_.get_entries()) records.push_back(&entry.record);
  return storylog::select_failure_domain(records, NodeRole::kMerger, listing.failure_domain);
}

bool MergerMembership::is_leaving() const {
  const NodeRecord* record = nodes_.find_record(make_node_key(node_.self.name));
  return !states_.is_loaded() || record == nullptr || record->incarnation != node_.self.incarnation ||
         get_state(node_.self.name) != NodeState::kActive;
}

std::optional<Revision> MergerMembership::find_drain_revision() const {
  const StoredRecord<NodeStateRecord> stored = states_.get_stored_record(make_node_state_key(node_.self.name));
  if (!stored.record || stored.record->state != NodeState::kDraining) return std::nullopt;
  return stored.revision;
}

}  // namespace storylog
