#include "merger/read/id_time_search.h"

#include <list>

#include "merger/ids/id_notifier.h"
#include "merger/read/record_refresher.h"
#include "metadata/id_holders.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr Duration kHedgeDelay = 50ms;

class HolderCall final : private RetriedCall::Handler {
 public:
  HolderCall(Tiers& tiers, IdSearch search, Callback<IdSearchResult> callback)
      : tiers_(tiers),
        request_{std::move(search)},
        callback_(std::move(callback)),
        call_(tiers.runtime, *this, &tiers.session.get_node_health(), &tiers.get_rpc_client()) {
    call_.start_call({.timeout = kIdRequestTimeout, .hedge_delay = kHedgeDelay, .has_independent_copies = true});
  }

 private:
  std::vector<NodeEndpoint> list_nodes() override {
    std::vector<NodeEndpoint> holders = rank_id_holders(request_.search.slice, tiers_.directory.get_mergers());
    holders.resize(std::min(holders.size(), kIdHolderCount));
    return holders;
  }

  void send_attempt(const NodeEndpoint& node) override {
    const auto on_reply = [this, node_name = node.name](const Result<IdSearchResult>& result) {
      if (!result) return call_.report_failure(node_name, result.error());
      call_.report_success(node_name);
      if (result->status == IdSearchStatus::kComplete) return std::exchange(callback_, {})(result);
      handle_call_failure({ErrorCode::kUnavailable, "the id index has been divided into more slices"});
    };
    tiers_.get_rpc_client().call(node.address, request_, kIdRequestTimeout, call_.get_scope().bind(on_reply));
  }

  void handle_call_failure(const Error& error) override { std::exchange(callback_, {})(error); }

  Tiers& tiers_;
  const ReadIdsRequest request_;
  Callback<IdSearchResult> callback_;
  RetriedCall call_;
};

struct IdTimeSearch {
  std::map<IdFingerprint, std::string> operation_ids;
  std::vector<IdSearch> slices;
  std::list<HolderCall> calls;
  IdTimes times;
};

// The refresh also lets a retry succeed without etcd.
void reject_stale_record(Tiers& tiers, StoryId story, const Callback<void>& callback) {
  refresh_catalog_record(tiers, story, [story, callback](const Result<CatalogRecordPointer>& /*record*/) {
    callback(
        make_error(ErrorCode::kUnavailable, "the cached catalog record of story {} predates an accepted loss", story));
  });
}

}  // namespace

void find_id_times(Tiers& tiers, const ReadTierRequest& request, const CatalogRecord& catalog_record, Timestamp end,
                   const Callback<IdTimes>& callback) {
  const uint8_t id_slice_bits = catalog_record.id_slice_bits;
  const uint64_t abandonment_count = catalog_record.abandonment_count;
  const auto search = std::make_shared<IdTimeSearch>();
  const TimeRange range{request.position.timestamp, end};
  for (const IdSlice slice : list_id_slices(request.story, id_slice_bits))
    search->slices.push_back({.slice = slice, .range = range, .indexed_range = range, .finds_all_events = true});
  for (const std::string& operation_id : request.selection.operation_ids) {
    const IdFingerprint fingerprint = compute_id_fingerprint(operation_id);
    search->operation_ids.emplace(fingerprint, operation_id);
    search->slices[select_id_slice(request.story, id_slice_bits, fingerprint).index].ids.push_back({fingerprint});
    // The index omits a generated id whose event is near the id's own time.
    if (const auto id = parse_generated_id(operation_id); id && id->time - kMaxIdLead < end)
      search->times.emplace(operation_id, TimeRange{id->time - kMaxIdLead, id->time + kMaxIdLag});
  }
  const auto search_slice = [&tiers, search, range, abandonment_count](size_t index, const Callback<void>& on_done) {
    if (search->slices[index].ids.empty()) return on_done({});
    search->calls.emplace_back(tiers, search->slices[index], [=, &tiers](const Result<IdSearchResult>& result) {
      if (!result && result.error().code != ErrorCode::kDataLoss) return on_done(result.error());
      if (!result) {
        // The index cannot be built past a lost segment, so the events must be scanned.
        for (const SearchedId& id : search->slices[index].ids)
          search->times.emplace(search->operation_ids[id.fingerprint], range);
        return on_done({});
      }
      // The holder's catalog record may be newer than the caller's.
      if (result->expired_through > range.start)
        return on_done(make_error(ErrorCode::kExpired, "events before {} have expired", result->expired_through));
      if (result->abandonment_count > abandonment_count)
        return reject_stale_record(tiers, search->slices[index].slice.story, on_done);
      for (const IdRecord& record : result->records)
        search->times.emplace(search->operation_ids[record.fingerprint],
                              TimeRange{record.timestamp, record.timestamp + 1ns});
      on_done({});
    });
  };
  run_operations(tiers.runtime, search->slices.size(), search->slices.size(), search_slice,
                 [search, callback](const Result<void>& searched) {
                   searched ? callback(std::move(search->times)) : callback(searched.error());
                 });
}

}  // namespace storylog
