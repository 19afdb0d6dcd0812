#include "keeper/ids/merger_caller.h"

namespace storylog::keeper {
namespace {

constexpr Duration kRefreshInterval = 5s;
constexpr Duration kRefreshTimeout = 2s;

}  // namespace

MergerCaller::Ranking MergerCaller::get_ranking(IdSlice slice) {
  if (get_time() >= next_refresh_time_) refresh_mergers({});
  Ranking& ranking = rankings_[slice];
  if (!ranking) ranking = std::make_shared<std::vector<NodeEndpoint>>(rank_id_holders(slice, mergers_));
  return ranking;
}

std::optional<NodeEndpoint> MergerCaller::select_merger(IdSlice slice, const std::string& preferred_name) {
  const Ranking ranking = get_ranking(slice);
  if (ranking->empty()) return std::nullopt;
  health_.prefer_node(preferred_name);
  return health_.select_node(*ranking, get_time());
}

void MergerCaller::refresh_mergers(Callback<void> callback) {
  const auto send_request = [this](const Callback<void>& on_done) {
    const auto on_reply = [this, on_done](Result<ListMergersReply> reply) {
      next_refresh_time_ = get_time() + kRefreshInterval;
      if (reply) mergers_ = std::move(reply->mergers);
      rankings_.clear();
      on_done({});
    };
    session_.call_coordinator(ListMergersRequest{}, kRefreshTimeout, scope_.bind(on_reply));
  };
  refreshes_.join_request({}, send_request, std::move(callback));
}

}  // namespace storylog::keeper
