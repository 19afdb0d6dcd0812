#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "metadata/metadata_store.h"
#include "rpc/rpc_server.h"
#include "runtime/callback_scope.h"
#include "schema/coordinator_messages.h"
#include "schema/protocol/story_state_messages.h"

namespace storylog {
class Session;
}

namespace storylog::keeper {

// Serves GetStoryStateRequest. It caches nothing, so no reply is older than its request. One read of the metadata store
// is in flight at a time and serves many requests, which bounds the store's load.
class StoryStateService {
 public:
  // Registers the handler. The arguments must outlive this object.
  StoryStateService(RpcServer& server, MetadataStore& metadata, Session& session);

 private:
  struct Lookup {
    GetStoryStateRequest request;
    Responder<GetStoryStateReply> responder;
    std::unique_ptr<Timer> timer;  // Until the coordinator is asked, or while `unconfirmed_reply` waits.
    MonotonicTime arrival_time;
    bool is_answered = false;
    bool has_store_failed = false;
    std::optional<GetStoryStateReply> unconfirmed_reply;  // It is sent only if the store fails.
  };
  using SharedLookup = std::shared_ptr<Lookup>;

  void handle_request(GetStoryStateRequest request, Responder<GetStoryStateReply> responder);
  void start_store_read();
  void check_retirement(const SharedLookup& lookup);
  void ask_coordinator(const SharedLookup& lookup);
  void relay_reply(const SharedLookup& lookup, const GetStoryReply& reply);
  void handle_store_failure(const SharedLookup& lookup);
  void finish_lookup(Lookup& lookup, const Result<GetStoryStateReply>& reply);

  MetadataStore& metadata_;
  Session& session_;
  std::deque<SharedLookup> queue_;  // Those that wait for the next read of the store.
  bool is_reading_ = false;
  MonotonicTime store_down_until_ = MonotonicTime::min();  // The last read of the store has failed shortly before.
  size_t pending_count_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
