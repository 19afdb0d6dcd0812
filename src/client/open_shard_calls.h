#pragma once

#include "client/session.h"
#include "runtime/concurrent_loop.h"
#include "schema/keeper_control_messages.h"

namespace storylog {

// Sends `request`, with its `partition` and `shard` filled in, to each of `shards`. Succeeds once each has committed it
// while it was open, so that all successors inherit its effect. Otherwise yields kUnavailable, or
// kOperationIdConflict if a shard refuses it as outdated.
template <typename Request>
void call_open_shards(Session& session, const std::vector<ShardDescriptor>& shards, Request request,
                      Callback<void> callback) {
  const auto call_shard = [&session, shards, request](size_t index, const Callback<void>& on_done) mutable {
    constexpr Duration kKeeperTimeout = 3s;
    request.partition = shards[index].partition;
    request.shard = shards[index].id;
    session.call_leader(request.partition, request, kKeeperTimeout, [on_done](const Result<ControlReply>& reply) {
      if (reply && !reply->rejection) return on_done({});
      if (!reply && reply.error().code == ErrorCode::kOperationIdConflict) return on_done(reply.error());
      on_done(Error{ErrorCode::kUnavailable, reply ? reply->rejection->message : reply.error().message});
    });
  };
  run_operations(session.get_runtime(), shards.size(), shards.size(), call_shard, std::move(callback));
}

}  // namespace storylog
