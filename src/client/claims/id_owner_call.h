#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "client/session.h"

namespace storylog::client {

// Sends a request to the leader of a story's id owner, its shard with hash 0, and follows failovers, handoffs and the
// story's recreation. Destruction is allowed inside the callback, and ends the retries.
//
// Invariant: the reply that it yields is from the last shard and epoch to which it has sent an attempt. That leader's
// log has every effect that an earlier attempt will ever have.
class IdOwnerCall {
 public:
  struct Target {
    ShardReference shard;
    Epoch epoch;

    bool operator==(const Target&) const = default;
  };

  IdOwnerCall(Session& session, std::string story_path, bool creates_story, MonotonicTime deadline);

  // `make_request` runs for each attempt, once get_layout is valid. The result has no rejection. `on_rejection` gets
  // each rejected attempt's reply after this object has handled it, even if that has ended the call. Call it once.
  template <typename Request, typename Reply = typename Request::Reply>
  void start_call(RpcClient& rpc_client, std::function<Request(const Target&)> make_request, Callback<Reply> callback,
                  std::function<void(const Reply&)> on_rejection = {}) {
    const auto shared_callback = std::make_shared<Callback<Reply>>(std::move(callback));
    report_error_ = [shared_callback](Error error) { (*shared_callback)(std::move(error)); };
    send_attempt_ = [&rpc_client, shared_callback, make_request = std::move(make_request),
                     on_rejection = std::move(on_rejection)](const Target& target, const Destination& destination,
                                                             Duration timeout, ErasedRequest::AttemptHandler handler) {
      Request request = make_request(target);
      request.partition = target.shard.partition;
      request.shard = target.shard.id;
      const auto on_reply = [shared_callback, on_rejection, handler = std::move(handler)](Result<Reply> reply) {
        const bool is_rejected = reply && reply->rejection;
        ErasedRequest::handle_reply(reply, *shared_callback, handler);
        if (is_rejected && on_rejection) on_rejection(*reply);
      };
      rpc_client.call(destination, request, timeout, on_reply);
    };
    resolve_story();
  }

  const StoryLayout& get_layout() const { return layout_; }
  // The call has failed because the story does not exist: with kDataLoss if a recovery may have lost it, and otherwise
  // with kNotFound.
  bool is_story_missing() const { return is_story_missing_; }
  bool has_unanswered_attempt() const { return get_unrejected_count() > 0; }
  // Returns how many attempts are unanswered, plus one if an attempt has yielded the result.
  size_t get_unrejected_count() const { return superseded_count_ + unanswered_count_; }
  // Returns how many attempts to earlier shards or epochs are unanswered.
  size_t get_superseded_count() const { return superseded_count_; }
  // Returns to how many pairs of a shard and an epoch it has sent attempts.
  size_t get_leader_count() const { return leader_count_; }

 private:
  void resolve_story();
  void check_missing_story();
  void adopt_layout(const StoryLayout& layout);
  void call_shard(const ShardReference& shard);
  void send_attempt(const Destination& destination, const ErasedRequest::AttemptHandler& on_failure);
  void handle_attempt(const Target& target, const Result<const Rejection*>& result, const Task& complete,
                      const ErasedRequest::AttemptHandler& on_failure);
  void handle_shard_end(const ShardEnd& end);
  void wait_for_new_story();
  void refresh_layout();
  void handle_timeout(const Error& error);
  void stop_attempts();
  void fail_call(Error error);

  Session& session_;
  const std::string story_path_;
  const bool creates_story_;
  const MonotonicTime deadline_;
  std::function<void(const Target&, const Destination&, Duration, ErasedRequest::AttemptHandler)> send_attempt_;
  std::function<void(Error)> report_error_;
  StoryLayout layout_;
  Target target_;
  std::set<ShardId> visited_shards_;
  size_t unanswered_count_ = 0;  // Of the attempts to `target_`.
  size_t superseded_count_ = 0;
  size_t leader_count_ = 0;
  bool is_story_missing_ = false;
  MonotonicTime next_refresh_time_;
  std::optional<Error> timeout_error_;  // Set while the call only waits for the replies to its last attempts.
  std::unique_ptr<Timer> timer_;
  CallbackScope shard_scope_;  // Of the retries at `target_.shard`.
  CallbackScope scope_;
};

}  // namespace storylog::client
