#include "merger/ids/id_notifier.h"

#include "metadata/id_holders.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kMaxSlicesPerRequest = 1024;
// Replacing a holder copies about a terabyte, so a reboot must not start it: ten minutes by default.
constexpr int kHolderTimeoutFactor = 20;

enum class ExtentSelection { kMerged, kAll };

// A holder that is current needs only these extents, and reads the catalog if it needs more.
CatalogRecord copy_with_newest_extents(const CatalogRecord& record, ExtentSelection selection) {
  constexpr Duration kNewestDuration = 5s;
  auto first = record.extents.end();
  while (first != record.extents.begin() && first[-1].end >= record.merged_through - kNewestDuration &&
         (selection == ExtentSelection::kAll || !first[-1].file || !first[-1].is_archived()))
    --first;
  // A holder that indexes a lost extent must report the count of the record that has it.
  return {.expired_through = record.expired_through,
          .merged_through = record.merged_through,
          .extents = {first, record.extents.end()},
          .lost_through = record.lost_through,
          .id_slice_bits = record.id_slice_bits,
          .abandonment_count = record.abandonment_count,
          .loss_bounds = record.loss_bounds};
}

std::vector<IdSlice> list_current_slices(const CatalogRecords& records) {
  std::vector<IdSlice> slices;
  for (const auto& [story, record] : records)
    std::ranges::copy(list_id_slices(story, record->id_slice_bits), std::back_inserter(slices));
  return slices;
}

struct IndexProgress {
  IndexIdsReply total;
  std::map<IdSlice, Timestamp> indexed_through;  // The highest of the slice's live holders.

  void add_reply(const IndexIdsRequest& request, const Result<IndexIdsReply>& reply,
                 const std::vector<Timestamp>& indexed_times) {
    total.is_complete &= reply && reply->is_complete;
    if (reply && reply->incomplete_from) total.add_incomplete_slice(*reply->incomplete_from);
    for (size_t index = 0; index < request.slices.size(); ++index) {
      const auto& [slice, record] = request.slices[index];
      Timestamp& highest = indexed_through[slice];
      // A merger of an earlier version sends no times.
      if (reply)
        highest = std::max(highest, index < indexed_times.size() ? indexed_times[index] : record.merged_through);
    }
  }
};

void send_notifications(Tiers& tiers, const std::vector<IdSlice>& slices, const CatalogRecords& records,
                        ExtentSelection selection, const std::function<void(const IndexProgress&)>& callback) {
  const std::vector<NodeStatus> eligible = list_eligible_id_holders(tiers);
  std::map<std::string, std::vector<IndexIdsRequest>> requests_by_name;
  for (const IdSlice slice : slices) {
    for (const NodeEndpoint& holder : select_id_holders(slice, eligible)) {
      std::vector<IndexIdsRequest>& requests = requests_by_name[holder.name];
      if (requests.empty() || requests.back().slices.size() == kMaxSlicesPerRequest) requests.emplace_back();
      requests.back().slices.push_back({slice, copy_with_newest_extents(*records.at(slice.story), selection)});
    }
  }
  std::vector<std::pair<Address, IndexIdsRequest>> requests;
  for (const NodeStatus& merger : tiers.directory.get_mergers()) {
    if (!merger.is_live || !requests_by_name.contains(merger.node.name)) continue;
    auto entry = requests_by_name.extract(merger.node.name);
    for (IndexIdsRequest& request : entry.mapped()) requests.emplace_back(merger.node.address, std::move(request));
  }
  const size_t request_count = requests.size();
  const auto progress = std::make_shared<IndexProgress>(IndexProgress{{.is_complete = requests_by_name.empty()}});
  const auto shared_requests = std::make_shared<const decltype(requests)>(std::move(requests));
  const auto send_request = [&tiers, shared_requests, progress](size_t index, const Task& on_done) {
    const auto on_reply = [=](const Result<IndexIdsReply>& reply, const SharedBytes& indexed_times) {
      progress->add_reply((*shared_requests)[index].second, reply, load_array<Timestamp>(indexed_times.view()));
      on_done();
    };
    const auto& [address, request] = (*shared_requests)[index];
    tiers.get_rpc_client().call(address, request, kIdRequestTimeout, on_reply);
  };
  run_concurrent_loop(tiers.runtime, request_count, SIZE_MAX, send_request,
                      [progress, callback] { callback(*progress); });
}

}  // namespace

std::vector<NodeStatus> list_eligible_id_holders(const Tiers& tiers) {
  const Duration timeout = kHolderTimeoutFactor * tiers.options.repair_after;
  std::vector<NodeStatus> eligible;
  for (const NodeStatus& merger : tiers.directory.get_mergers()) {
    if (merger.state == NodeState::kActive && (merger.is_live || merger.absent_for < timeout))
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
  for (size_t index = 0; bit_count <= kMaxIdSliceBits && index >> bit_count == 0; ++index)
    slices.push_back({story, bit_count, static_cast<uint8_t>(index)});
  return slices;
}

// A new holder copies the ids of an archived extent from another merger.
void notify_id_holders(Tiers& tiers, const std::vector<IdSlice>& slices, const CatalogRecords& records,
                       const std::function<void(const IndexIdsReply&)>& callback) {
  send_notifications(tiers, slices, records, ExtentSelection::kMerged,
                     [callback](const IndexProgress& progress) { callback(progress.total); });
}

void notify_id_holders(Tiers& tiers, const CatalogRecords& records,
                       const std::function<void(const IndexedTimes&)>& callback) {
  const auto on_progress = [callback](const IndexProgress& progress) {
    IndexedTimes times;
    for (const auto& [slice, indexed_through] : progress.indexed_through) {
      Timestamp& lowest = times.try_emplace(slice.story, indexed_through).first->second;
      lowest = std::min(lowest, indexed_through);
    }
    callback(times);
  };
  send_notifications(tiers, list_current_slices(records), records, ExtentSelection::kAll, on_progress);
}

void check_id_holders(Tiers& tiers, const CatalogRecords& records) {
  std::vector<IdSlice> slices = list_current_slices(records);
  std::erase_if(slices, [&](IdSlice slice) { return records.at(slice.story)->extents.empty(); });
  notify_id_holders(tiers, slices, records, [](const IndexIdsReply& /*reply*/) {});
}

}  // namespace storylog
