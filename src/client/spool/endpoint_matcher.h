#pragma once

#include <memory>
#include <vector>

#include "client/session.h"
#include "schema/protocol/time_messages.h"

namespace storylog::client {

// Finds out whether the addresses that another client was given lead to the cluster of a session. They may name other
// coordinators than the session's own, or name them differently. Destruction discards a pending callback.
class EndpointMatcher {
 public:
  explicit EndpointMatcher(Session& session) : session_(session) {}

  // Yields false if `addresses` lead to another cluster or to none, and fails if the session's cluster does not answer.
  // Calls must not overlap.
  void match_addresses(const std::vector<Address>& addresses, Callback<bool> callback);

 private:
  void probe_addresses(const std::vector<Address>& addresses, const GetTimeReply& own_reply,
                       const Callback<bool>& callback);

  Session& session_;
  std::unique_ptr<RpcClient> rpc_client_;  // The session's own connections expect its cluster.
  CallbackScope scope_;
};

}  // namespace storylog::client
