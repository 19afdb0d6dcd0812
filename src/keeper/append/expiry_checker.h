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
  using StatusCallback = std::function<void(const std::optional<StoryStatus>&)>;

  explicit ExpiryChecker(Session& session) : session_(session) {}

  // If the event at `timestamp` has expired, yields the story's cutoff. Every cutoff that a coordinator reports is
  // committed, even from its cache. Otherwise, and if no coordinator answers, yields the epoch. Never fails.
  void check_expiry(StoryId story, Timestamp timestamp, Callback<ExpiryStatus> callback);
  // Yields nothing if no coordinator answers, or if the status has no expiry and may be outdated.
  void fetch_status(StoryId story, StatusCallback callback);

 private:
  using Waiters = std::map<StoryId, std::vector<StatusCallback>>;

  void send_request();

  Session& session_;
  bool has_request_ = false;
  Waiters waiters_;  // For the next request, since the pending one may be older than their appends.
  CallbackScope scope_;
};

}  // namespace storylog::keeper
