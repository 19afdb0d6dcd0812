#include "merger/merger_directory.h"

#include "metadata/merger_ranking.h"
#include "metadata/placement.h"
#include "schema/merger_messages.h"

namespace storylog {
namespace {

constexpr Duration kRefreshInterval = 500ms;
constexpr Duration kProbeTimeout = 1s;

void ignore_result(const Result<void>& /*result*/) {}

}  // namespace

MergerDirectory::MergerDirectory(const MergerContext& context)
    : context_(context), refresh_timer_(context.runtime, kRefreshInterval, [this] { refresh_listing(ignore_result); }) {
  refresh_listing(ignore_result);
}

void MergerDirectory::refresh_listing(const Callback<void>& callback) {
  context_.session.list_mergers(2s, [this, callback](Result<ListMergersReply> reply) {
    if (!reply) return callback(reply.error());
    listing_ = std::move(*reply);
    merger_indexes_.clear();
    for (size_t index = 0; index < listing_.mergers.size(); ++index) {
      merger_indexes_[listing_.mergers[index].node.disk] = index;
    }
    if (find_merger(context_.self.disk) != nullptr) is_leaving_ = is_draining(context_.self.disk);
    callback({});
  });
}

const NodeStatus* MergerDirectory::find_merger(DiskId disk) const {
  const auto entry = merger_indexes_.find(disk);
  return entry == merger_indexes_.end() ? nullptr : &listing_.mergers[entry->second];
}

bool MergerDirectory::is_live(DiskId disk) const {
  const NodeStatus* merger = find_merger(disk);
  return merger != nullptr && merger->is_live;
}

bool MergerDirectory::is_draining(DiskId disk) const {
  const NodeStatus* merger = find_merger(disk);
  return merger != nullptr && merger->state == NodeState::kDraining;
}

bool MergerDirectory::share_failure_domain(const std::vector<DiskId>& disks) const {
  if (disks.size() != 2) return false;
  const NodeStatus* first = find_merger(disks.front());
  const NodeStatus* second = find_merger(disks.back());
  return first != nullptr && second != nullptr &&
         storylog::share_failure_domain(get_failure_domain(), first->node, second->node);
}

std::pair<std::optional<size_t>, size_t> MergerDirectory::get_own_rank() const {
  std::optional<size_t> own_rank;
  size_t live_count = 0;
  for (const NodeStatus& merger : listing_.mergers) {
    if (!merger.is_live) continue;
    if (merger.node.disk == context_.self.disk) own_rank = live_count;
    ++live_count;
  }
  return {own_rank, live_count};
}

bool MergerDirectory::is_assigned_to_self(size_t task_index) const {
  const auto [own_rank, live_count] = get_own_rank();
  return live_count > 0 && task_index % live_count == own_rank;
}

std::optional<std::pair<StoryId, StoryId>> MergerDirectory::find_own_story_range() const {
  const auto [own_rank, live_count] = get_own_rank();
  if (!own_rank) return std::nullopt;
  const uint64_t share = UINT64_MAX / live_count;
  const uint64_t last_id = *own_rank + 1 == live_count ? UINT64_MAX : share * (*own_rank + 1) - 1;
  return std::pair(StoryId{share * *own_rank}, StoryId{last_id});
}

bool MergerDirectory::is_first_in_rank(StoryId story) const {
  const std::vector<NodeEndpoint> first = rank_mergers(story, listing_.mergers, 1);
  return !first.empty() && first.front().name == context_.self.name;
}

std::vector<const NodeRecord*> MergerDirectory::list_available_mergers(MergerOperation operation) const {
  const MonotonicTime now = context_.get_monotonic_time();
  std::vector<const NodeRecord*> mergers;
  for (const NodeStatus& merger : listing_.mergers) {
    const auto suspension = suspended_until_.find({merger.node.disk, operation});
    const bool is_suspended =
        (suspension != suspended_until_.end() && now < suspension->second) || is_unreachable(merger.node.name);
    // After a restart, the listing may still have this merger's former record, for which it would refuse a file.
    const bool is_outdated = operation == MergerOperation::kStore && merger.node.disk == context_.self.disk &&
                             merger.node.incarnation != context_.self.incarnation;
    if (merger.is_live && merger.state == NodeState::kActive && !is_suspended && !is_outdated)
      mergers.push_back(&merger.node);
  }
  const auto own_position = std::ranges::lower_bound(mergers, context_.self.name, {}, &NodeRecord::name);
  std::rotate(mergers.begin(), own_position, mergers.end());
  return mergers;
}

void MergerDirectory::suspend_merger(DiskId disk, MergerOperation operation, Duration duration) {
  const MonotonicTime now = context_.get_monotonic_time();
  std::erase_if(suspended_until_, [&](const auto& entry) { return entry.second <= now; });
  suspended_until_[{disk, operation}] = now + duration;
  if (const NodeStatus* merger = find_merger(disk)) start_probing(merger->node.name);
}

void MergerDirectory::start_probing(const std::string& name) {
  if (name != context_.self.name && probed_mergers_.insert(name).second) send_probe(name);
}

void MergerDirectory::send_probe(const std::string& name) {
  const auto merger = std::ranges::find_if(
      listing_.mergers, [&](const NodeStatus& status) { return status.is_live && status.node.name == name; });
  if (merger == listing_.mergers.end()) return stop_probing(name);
  const auto on_reply = [this, name](const Result<MergerStatus>& status) {
    if (status) return stop_probing(name);
    unreachable_mergers_.insert(name);
    context_.session.schedule_task(kRefreshInterval, [this, name] { send_probe(name); });
  };
  context_.get_rpc_client().call(merger->node.address, GetMergerStatusRequest{name}, kProbeTimeout, on_reply);
}

void MergerDirectory::stop_probing(const std::string& name) {
  probed_mergers_.erase(name);
  unreachable_mergers_.erase(name);
}

}  // namespace storylog
