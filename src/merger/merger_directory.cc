#include "merger/merger_directory.h"

#include "metadata/merger_ranking.h"
#include "metadata/placement.h"
#include "schema/merger_messages.h"

namespace storylog {
namespace {

constexpr Duration kRefreshInterval = 500ms;
constexpr Duration kProbeTimeout = 1s;
constexpr int kMaxMismatchCount = 4;

}  // namespace

MergerDirectory::MergerDirectory(const MergerContext& context)
    : context_(context),
      membership_(context, [this] { update_mergers(); }),
      refresh_timer_(context.runtime, kRefreshInterval, [this] { refresh_listing(); }) {
  refresh_listing();
}

void MergerDirectory::refresh_listing() {
  context_.session.list_mergers(2s, [this](Result<ListMergersReply> reply) {
    if (!reply) return;
    listing_ = std::move(*reply);
    update_mergers();
    check_listing();
  });
}

// An outdated coordinator reports no new merger as live, and mergers that disagree on that can leave tasks unassigned.
void MergerDirectory::check_listing() {
  mismatch_count_ = membership_.matches_listing(listing_) ? 0 : mismatch_count_ + 1;
  if (mismatch_count_ < kMaxMismatchCount) return;
  mismatch_count_ = 0;
  membership_.refresh_records([this](const Result<void>& refreshed) {
    if (refreshed && !membership_.matches_listing(listing_)) context_.session.avoid_preferred_coordinator();
  });
}

void MergerDirectory::update_mergers() {
  mergers_ = membership_.list_mergers(listing_);
  failure_domain_ = membership_.select_failure_domain(listing_);
  merger_indexes_.clear();
  for (size_t index = 0; index < mergers_.size(); ++index) merger_indexes_[mergers_[index].node.disk] = index;
}

const NodeStatus* MergerDirectory::find_merger(DiskId disk) const {
  const auto entry = merger_indexes_.find(disk);
  return entry == merger_indexes_.end() ? nullptr : &mergers_[entry->second];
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
  for (const NodeStatus& merger : mergers_) {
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
  const std::vector<NodeEndpoint> first = rank_mergers(story, mergers_, 1);
  return !first.empty() && first.front().name == context_.self.name;
}

std::vector<const NodeRecord*> MergerDirectory::list_available_mergers(MergerOperation operation) const {
  const MonotonicTime now = context_.get_monotonic_time();
  std::vector<const NodeRecord*> mergers;
  for (const NodeStatus& merger : mergers_) {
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
      mergers_, [&](const NodeStatus& status) { return status.is_live && status.node.name == name; });
  if (merger == mergers_.end()) return stop_probing(name);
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
