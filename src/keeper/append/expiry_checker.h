#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "client/session.h"
#include "keeper/ids/published_ids.h"

namespace storylog::keeper {

// Asks the coordinators whether events have expired, for all of a keeper's stories in one request at a time.
class ExpiryChecker {
 public:
  explicit ExpiryChecker(Session& session) : session_(session) {}

  // If the event at `timestamp` has expired, yields a later time below which the story's events are expired for good,
  // or an error if the metadata store cannot record that. Otherwise, and if no coordinator answers, yields the epoch.
  void check_expiry(StoryId story, Timestamp timestamp, Callback<ExpiryStatus> callback);
  // Yields nothing if no coordinator answers.
  void fetch_status(StoryId story, const std::function<void(const std::optional<StoryStatus>&)>& callback) {
    fetch_status(cached_queue_, story, [callback](const auto& status, auto... /*time*/) { callback(status); });
  }

 private:
  using StatusCallback = std::function<void(const std::optional<StoryStatus>&, Timestamp confirmed_time)>;
  using Waiters = std::map<StoryId, std::vector<StatusCallback>>;

  struct Queue {
    bool bypasses_cache = false;
    bool has_request = false;
    Waiters waiters;  // For the next request, since the pending one may be older than their appends.
  };

  void fetch_status(Queue& queue, StoryId story, StatusCallback callback);
  void send_request(Queue& queue);

  Session& session_;
  Queue cached_queue_;
  Queue current_queue_{.bypasses_cache = true};
  CallbackScope scope_;
};

}  // namespace storylog::keeper
