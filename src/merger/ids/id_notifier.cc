#include "merger/ids/id_notifier.h"

#include "metadata/id_holders.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

// A holder that is current needs only these extents, and reads the catalog if it needs more.
CatalogRecord copy_with_newest_extents(const CatalogRecord& record) {
  constexpr Duration kNewestDuration = 5s;
  const auto first =
      std::ranges::lower_bound(record.extents, record.merged_through - kNewestDuration, {}, &Extent::end);
  return {record.expired_through,
          record.merged_through,
          {first, record.extents.end()},
          record.lost_through,
          record.id_slice_bits};
}

}  // namespace

std::vector<NodeStatus> list_eligible_id_holders(const Tiers& tiers) {
  std::vector<NodeStatus> eligible;
  for (const NodeStatus& merger : tiers.directory.get_mergers()) {
    if (merger.state == NodeState::kActive && (merger.is_live || merger.absent_for < tiers.options.repair_after))
      eligible.emplace_back(merger).is_live = true;
  }
  return eligible;
}

std::vector<NodeEndpoint> select_id_holders(IdSlice slice, const std::vector<NodeStatus>& eligible) {
  std::vector<NodeEndpoint> holders = rank_id_holders(slice, eligible);
  holders.resize(std::min(holders.size(), kIdHolderCount));
  return holders;
}

std::vector<IdSlice> list_id_slices(StoryId story, uint8_t bit_count) {
  std::vector<IdSlice> slices;
  for (IdSlice slice{story, bit_count}; slice.is_valid(); ++slice.index) slices.push_back(slice);
  return slices;
}

void notify_id_holders(Tiers& tiers, const std::vector<IdSlice>& slices, const CatalogRecords& records,
                       const std::function<void(const IndexIdsReply&)>& callback) {
  const std::vector<NodeStatus> eligible = list_eligible_id_holders(tiers);
  std::map<std::string, IndexIdsRequest> requests_by_name;
  for (const IdSlice slice : slices) {
    for (const NodeEndpoint& holder : select_id_holders(slice, eligible))
      requests_by_name[holder.name].slices.push_back({slice, copy_with_newest_extents(*records.at(slice.story))});
  }
  std::vector<std::pair<Address, IndexIdsRequest>> requests;
  for (const NodeStatus& merger : tiers.directory.get_mergers()) {
    if (merger.is_live && requests_by_name.contains(merger.node.name))
      requests.emplace_back(merger.node.address, std::move(requests_by_name.at(merger.node.name)));
  }
  const size_t request_count = requests.size();
  const auto total =
      std::make_shared<IndexIdsReply>(IndexIdsReply{.is_complete = request_count == requests_by_name.size()});
  auto send_request = [&tiers, requests = std::move(requests), total](size_t index, const Task& on_done) {
    tiers.get_rpc_client().call(requests[index].first, requests[index].second, kIdRequestTimeout,
                                [total, on_done](const Result<IndexIdsReply>& reply) {
                                  total->is_complete &= reply && reply->is_complete;
                                  if (reply && reply->incomplete_from)
                                    total->add_incomplete_slice(*reply->incomplete_from);
                                  on_done();
                                });
  };
  run_concurrent_loop(tiers.runtime, request_count, SIZE_MAX, std::move(send_request),
                      [total, callback] { callback(*total); });
}

void notify_id_holders(Tiers& tiers, const CatalogRecords& records, const Task& on_done) {
  std::vector<IdSlice> slices;
  for (const auto& [story, record] : records)
    std::ranges::copy(list_id_slices(story, record->id_slice_bits), std::back_inserter(slices));
  notify_id_holders(tiers, slices, records, [on_done](const IndexIdsReply& /*reply*/) { on_done(); });
}

}  // namespace storylog
