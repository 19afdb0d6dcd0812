#include "keeper/append/expiry_checker.h"

#include "core/coverage.h"

namespace storylog::keeper {
namespace {

constexpr Duration kStatusTimeout = 500ms;

}  // namespace

void ExpiryChecker::check_expiry(StoryId story, Timestamp timestamp, Callback<ExpiryStatus> callback) {
  fetch_status(story, [timestamp, callback = std::move(callback)](const std::optional<StoryStatus>& status) {
    if (status && status->expired_through == Timestamp())
      return callback(ExpiryStatus{.min_retention = status->retention.value_or(Duration::max())});
    if (!status || status->expired_through <= timestamp) return callback(ExpiryStatus());
    STORYLOG_COVER("ids.original_expired");
    callback(ExpiryStatus{.expired_through = status->expired_through});
  });
}

void ExpiryChecker::fetch_status(StoryId story, StatusCallback callback) {
  waiters_[story].push_back(std::move(callback));
  send_request();
}

void ExpiryChecker::send_request() {
  if (waiters_.empty() || std::exchange(has_request_, true)) return;
  GetStoryStatusesRequest request;
  Waiters waiters;
  while (!waiters_.empty() && waiters.size() < request.get_max_story_count()) {
    request.stories.push_back(waiters_.begin()->first);
    waiters.insert(waiters_.extract(waiters_.begin()));
  }
  const auto on_reply = [this, waiters = std::move(waiters)](const Result<GetStoryStatusesReply>& reply) {
    std::map<StoryId, std::optional<StoryStatus>> statuses;
    if (reply) {
      for (const StoryStatus& status : reply->statuses) {
        // Without an expiry, a status serves only to set the shard's min_retention, which must not be outdated.
        if (reply->is_confirmed || status.expired_through != Timestamp()) statuses[status.story] = status;
      }
    }
    for (const auto& [story, callbacks] : waiters) {
      for (const StatusCallback& callback : callbacks) callback(statuses[story]);
    }
    has_request_ = false;
    send_request();
  };
  session_.call_coordinator(std::move(request), kStatusTimeout, scope_.bind(on_reply));
}

}  // namespace storylog::keeper
