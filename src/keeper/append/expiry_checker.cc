#include "keeper/append/expiry_checker.h"

#include "core/coverage.h"

namespace storylog::keeper {
namespace {

constexpr Duration kStatusTimeout = 500ms;

}  // namespace

void ExpiryChecker::check_expiry(StoryId story, Timestamp timestamp, Callback<ExpiryStatus> callback) {
  fetch_status(
      cached_queue_, story,
      [=, this, callback = std::move(callback)](const std::optional<StoryStatus>& cached,
                                                Timestamp /*confirmed_time*/) {
        if (cached && cached->expired_through == Timestamp())
          return callback(ExpiryStatus{.min_retention = cached->retention.value_or(Duration::max())});
        if (!cached || cached->expired_through <= timestamp) return callback(ExpiryStatus());
        fetch_status(current_queue_, story, [=](const std::optional<StoryStatus>& current, Timestamp confirmed_time) {
          if (!current)
            return callback(Error{ErrorCode::kUnavailable, "no coordinator confirms that its event has expired"});
          if (current->expired_through <= timestamp) return callback(ExpiryStatus());
          STORYLOG_COVER("ids.original_expired");
          // The retention bounds the result if the coordinator's clock has jumped ahead.
          const Duration age =
              std::min(confirmed_time - current->expired_through, current->retention.value_or(Duration::max()));
          callback(
              ExpiryStatus{.expired_through = current->expired_through, .expiry_time = current->expired_through + age});
        });
      });
}

void ExpiryChecker::fetch_status(Queue& queue, StoryId story, StatusCallback callback) {
  queue.waiters[story].push_back(std::move(callback));
  send_request(queue);
}

void ExpiryChecker::send_request(Queue& queue) {
  if (queue.waiters.empty() || std::exchange(queue.has_request, true)) return;
  GetStoryStatusesRequest request{.bypasses_cache = queue.bypasses_cache};
  Waiters waiters;
  while (!queue.waiters.empty() && waiters.size() < request.get_max_story_count()) {
    request.stories.push_back(queue.waiters.begin()->first);
    waiters.insert(queue.waiters.extract(queue.waiters.begin()));
  }
  const auto on_reply = [this, &queue, waiters = std::move(waiters)](const Result<GetStoryStatusesReply>& reply) {
    std::map<StoryId, std::optional<StoryStatus>> statuses;
    if (reply) {
      for (const StoryStatus& status : reply->statuses) {
        // Without an expiry, a status serves only to set the shard's min_retention, which must not be outdated.
        if (reply->is_confirmed || status.expired_through != Timestamp()) statuses[status.story] = status;
      }
    }
    for (const auto& [story, callbacks] : waiters) {
      for (const StatusCallback& callback : callbacks)
        callback(statuses[story], reply ? reply->confirmed_time : Timestamp());
    }
    queue.has_request = false;
    send_request(queue);
  };
  session_.call_coordinator(std::move(request), kStatusTimeout, scope_.bind(on_reply));
}

}  // namespace storylog::keeper
