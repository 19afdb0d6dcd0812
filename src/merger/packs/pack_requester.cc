#include "merger/packs/pack_requester.h"

#include "core/coverage.h"
#include "merger/packs/pack_plan.h"
#include "metadata/merger_ranking.h"

namespace storylog {
namespace {

constexpr size_t kMaxOwnerCount = 3;
constexpr size_t kMaxDemandCount = 16384;  // Of one request. The other stories follow when these are packed.

}  // namespace

PackRequester::PackRequester(Tiers& tiers, const MaintenancePolicy& policy)
    : tiers_(tiers),
      policy_(policy),
      timer_(tiers.runtime, get_pack_request_interval(tiers.options), [this] { send_requests(); }) {}

void PackRequester::request_packs(std::span<const SegmentFileEntry> entries) {
  const Timestamp due_through = tiers_.clock.get_time() - tiers_.options.get_shared_extent_age();
  for (const SegmentFileEntry& entry : entries) {
    if (entry.extent.end <= due_through) request_packs(entry.story, entry.extent.end);
  }
}

void PackRequester::request_packs(StoryId story, Timestamp known_end) {
  found_ends_[story] = std::max(found_ends_[story], known_end);
}

void PackRequester::request_urgent_packs(std::span<const SegmentFileEntry> entries) {
  for (const auto& [story, extent, source_file] : entries) {
    request_packs(story, extent.end);
    urgent_ranges_[story] = join_ranges(urgent_ranges_[story], {extent.start, extent.end});
  }
}

void PackRequester::send_requests() {
  std::map<StoryId, PackDemand> demands;
  std::map<StoryId, Timestamp> used_hints;
  for (const SegmentFileId id : policy_.list_overdue_files()) {
    LocalFile& file = *tiers_.local_files.find_file(id);
    file.is_overdue = true;
    bool is_packed = true;
    for (const SegmentFileEntry& entry : file.table.entries) {
      const auto hint = unmerged_through_.find(entry.story);
      if (hint != unmerged_through_.end()) used_hints.insert(*hint);
      if (hint != unmerged_through_.end() && entry.extent.end <= hint->second) continue;
      is_packed = false;
      demands[entry.story] = {entry.story, std::max(demands[entry.story].end, entry.extent.end), true};
    }
    file.is_review_due |= is_packed;
  }
  unmerged_through_ = std::move(used_hints);
  for (const auto& [story, end] : std::exchange(found_ends_, {})) demands.try_emplace(story, PackDemand{story, end});
  for (const auto& [story, range] : std::exchange(urgent_ranges_, {})) demands.at(story).urgent_range = range;

  std::map<std::string, std::pair<NodeEndpoint, std::vector<PackDemand>>> demands_by_owner;
  for (const auto& [story, demand] : demands) {
    for (const NodeEndpoint& owner : rank_mergers(story, tiers_.directory.get_mergers(), kMaxOwnerCount)) {
      auto& [endpoint, owner_demands] = demands_by_owner[owner.name];
      endpoint = owner;
      if (owner_demands.size() < kMaxDemandCount) owner_demands.push_back(demand);
      if (!failing_owners_.contains(owner.name)) break;
      STORYLOG_COVER("merger.second_pack_owner_asked");
    }
  }
  for (auto& [name, request] : demands_by_owner) send_request(request.first, std::move(request.second));
}

void PackRequester::send_request(const NodeEndpoint& owner, std::vector<PackDemand> demands) {
  if (!pending_owners_.insert(owner.name).second) return;
  const PlanPacksRequest request{std::move(demands)};
  const auto on_reply = [this, name = owner.name, request](const Result<PlanPacksReply>& reply) {
    pending_owners_.erase(name);
    failing_owners_.erase(name);
    if (!reply || reply->is_failing) failing_owners_.insert(name);
    if (!reply || reply->unmerged_through.size() != request.demands.size()) return;
    for (size_t index = 0; index < request.demands.size(); ++index) {
      if (!request.demands[index].is_overdue) continue;
      Timestamp& hint = unmerged_through_[request.demands[index].story];
      hint = std::max(hint, reply->unmerged_through[index]);
    }
  };
  tiers_.get_rpc_client().call(owner.address, request, kMergerCallTimeout, on_reply);
}

}  // namespace storylog
