#include "keeper/merger_caller.h"

namespace storylog::keeper {
namespace {

constexpr Duration kRefreshInterval = 5s;
constexpr Duration kRefreshTimeout = 2s;
constexpr Duration kAvoidanceDuration = 5s;
constexpr size_t kCandidateCount = 3;

}  // namespace

void MergerCaller::select_merger(StoryId story, Callback<Address> callback) {
  const Result<Address> address = select_listed_merger(story);
  if (!address || session_.get_runtime().get_monotonic_time() >= next_refresh_time_) refresh_mergers();
  if (address) return callback(address);
  waiters_.emplace_back([this, story, callback = std::move(callback)] { callback(select_listed_merger(story)); });
}

Result<Address> MergerCaller::select_listed_merger(StoryId story) {
  const std::vector<NodeEndpoint> candidates = rank_mergers(story, mergers_, kCandidateCount);
  if (candidates.empty()) return Error{ErrorCode::kUnavailable, "no merger is known to be live"};
  const MonotonicTime cutoff = session_.get_runtime().get_monotonic_time() - kAvoidanceDuration;
  const auto get_failure_time = [&](const NodeEndpoint& merger) {
    return std::max(last_failure_times_[merger.address], cutoff);
  };
  return std::ranges::min(candidates, {}, get_failure_time).address;
}

void MergerCaller::refresh_mergers() {
  if (std::exchange(is_refreshing_, true)) return;
  session_.call_coordinator(ListMergersRequest{}, kRefreshTimeout, scope_.bind([this](Result<ListMergersReply> reply) {
    is_refreshing_ = false;
    next_refresh_time_ = session_.get_runtime().get_monotonic_time() + kRefreshInterval;
    if (reply) mergers_ = std::move(reply->mergers);
    for (const Task& waiter : std::exchange(waiters_, {})) waiter();
  }));
}

}  // namespace storylog::keeper
