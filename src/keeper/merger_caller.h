#pragma once

#include <utility>
#include <vector>

#include "client/session.h"
#include "metadata/merger_ranking.h"

namespace storylog::keeper {

// Sends a story's requests to the merger that the story prefers, whose caches are then warm.
class MergerCaller {
 public:
  template <typename Request>
  using ReplyHandler = std::function<void(Result<typename Request::Reply>, SharedBytes)>;

  explicit MergerCaller(Session& session) : session_(session) {}

  // Calls `callback` once, never inside this call. A merger that fails a request is avoided for a while.
  template <typename Request>
  void call_merger(StoryId story, Request request, Duration timeout, ReplyHandler<Request> callback) {
    select_merger(story, [this, request = std::move(request), timeout,
                          callback = std::move(callback)](const Result<Address>& address) {
      if (!address) return callback(address.error(), {});
      session_.get_rpc_client().call(*address, request, timeout,
                                     scope_.bind([this, address = *address, callback](
                                                     Result<typename Request::Reply> reply, SharedBytes attachment) {
                                       if (!reply)
                                         last_failure_times_[address] = session_.get_runtime().get_monotonic_time();
                                       callback(std::move(reply), std::move(attachment));
                                     }));
    });
  }

 private:
  // `callback` runs inside the call only with an address.
  void select_merger(StoryId story, Callback<Address> callback);
  Result<Address> select_listed_merger(StoryId story);
  void refresh_mergers();

  Session& session_;
  std::vector<NodeStatus> mergers_;
  std::map<Address, MonotonicTime> last_failure_times_;
  MonotonicTime next_refresh_time_;
  bool is_refreshing_ = false;
  std::vector<Task> waiters_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
