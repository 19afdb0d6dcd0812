#include "keeper/ids/merger_caller.h"

#include <span>

#include "metadata/merger_ranking.h"
#include "runtime/concurrent_loop.h"

namespace storylog::keeper {
namespace {

constexpr Duration kRefreshInterval = 5s;
constexpr Duration kRefreshTimeout = 2s;
constexpr size_t kProbedMergerCount = 3;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kProbeInterval = 500ms;
constexpr size_t kMaxIgnoredListingCount = 4;

bool has_live_merger(const std::vector<NodeStatus>& mergers) {
  return std::ranges::any_of(mergers, &NodeStatus::is_live);
}

bool are_holders_live(IdSlice slice, const std::vector<NodeStatus>& mergers, const std::vector<NodeEndpoint>& ranking) {
  if (std::ranges::all_of(mergers, &NodeStatus::is_live)) return true;
  std::vector<NodeStatus> all_live = mergers;
  for (NodeStatus& merger : all_live) merger.is_live = true;
  const std::vector<NodeEndpoint> full_ranking = rank_id_holders(slice, all_live);
  const size_t count = std::min(kIdHolderCount, full_ranking.size());
  return ranking.size() >= count &&
         std::ranges::equal(std::span(full_ranking).first(count), std::span(ranking).first(count), {},
                            &NodeEndpoint::name, &NodeEndpoint::name);
}

}  // namespace

MergerCaller::Ranking MergerCaller::get_ranking(IdSlice slice) {
  refresh_outdated_mergers();
  Ranking& ranking = rankings_[slice];
  if (ranking) return ranking;
  ranking = std::make_shared<std::vector<NodeEndpoint>>(rank_id_holders(slice, mergers_));
  if (!are_holders_live(slice, mergers_, *ranking)) slices_with_absent_holder_.insert(slice);
  return ranking;
}

std::optional<NodeEndpoint> MergerCaller::select_merger(IdSlice slice, const std::string& preferred_name) {
  const Ranking ranking = get_ranking(slice);
  if (ranking->empty()) return std::nullopt;
  health_.prefer_node(preferred_name);
  return health_.select_node(*ranking, get_time());
}

void MergerCaller::mark_failed(const std::string& merger_name) {
  health_.mark_failed(merger_name, get_time());
  if (!std::exchange(is_probing_, true)) probe_mergers();
}

void MergerCaller::probe_mergers() {
  const std::vector<NodeEndpoint> mergers = rank_mergers({}, mergers_, kProbedMergerCount);
  const auto failure_count = std::make_shared<size_t>();
  const auto send_probe = [this, mergers, failure_count](size_t index, const Task& on_done) {
    const auto on_reply = [failure_count, on_done](const Result<FindIdsReply>& reply) {
      if (!reply && reply.error().code != ErrorCode::kOverloaded) ++*failure_count;
      on_done();
    };
    session_.get_rpc_client().call(mergers[index].address, FindIdsRequest{}, kProbeTimeout, scope_.bind(on_reply));
  };
  const auto finish_probes = [this, failure_count, merger_count = mergers.size()] {
    needs_relay_ = merger_count > 0 && *failure_count == merger_count;
    if (needs_relay_ && get_time() >= next_refresh_time_) refresh_mergers({});
    session_.schedule_task(kProbeInterval, scope_.bind([this] {
      is_probing_ = needs_relay_;
      if (is_probing_) probe_mergers();
    }));
  };
  run_concurrent_loop(session_.get_runtime(), mergers.size(), SIZE_MAX, send_probe, scope_.bind(finish_probes));
}

void MergerCaller::refresh_mergers(Callback<void> callback) {
  const auto send_request = [this](const Callback<void>& on_done) {
    const auto on_reply = [this, on_done](Result<ListMergersReply> reply) {
      // This keeper may reach mergers that the coordinator does not, so they stay live until its own probes fail.
      bool is_ignored = reply && !has_live_merger(reply->mergers) && has_live_merger(mergers_) && !needs_relay_;
      // A coordinator that misses most mergers may be cut off, and the session then asks another one.
      if (reply) minority_listing_count_ = has_live_minority(reply->mergers) ? minority_listing_count_ + 1 : 0;
      const bool is_unconfirmed = minority_listing_count_ > 0 && minority_listing_count_ <= kMaxIgnoredListingCount;
      is_ignored |=
          is_unconfirmed && has_live_merger(mergers_) && !needs_relay_ && session_.get_coordinators().size() > 1;
      if (reply && !is_ignored) mergers_ = std::move(reply->mergers);
      // After kRefreshInterval, the session would no longer avoid that coordinator.
      const bool is_repeated_soon = is_ignored || !has_live_merger(mergers_) || has_live_minority(mergers_);
      next_refresh_time_ = get_time() + (is_repeated_soon ? kProbeInterval : kRefreshInterval);
      rankings_.clear();
      slices_with_absent_holder_.clear();
      on_done({});
    };
    session_.list_mergers(kRefreshTimeout, scope_.bind(on_reply));
  };
  refreshes_.join_request({}, send_request, std::move(callback));
}

}  // namespace storylog::keeper
