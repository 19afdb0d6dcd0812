#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "rpc/rpc_client.h"
#include "schema/coordinator_messages.h"
#include "schema/keeper_messages.h"

namespace storylog {

// The state that one client's writers and readers share: connections, routes, story layouts and time.
//
// This is the asynchronous core of the client. It runs on the caller's event loop, so servers, the benchmark and
// the simulator use it directly; the public Client runs it on a thread. It outlives its writers and readers.
class Session {
 public:
  Session(Runtime& runtime, std::vector<Address> coordinators);
  ~Session();

  Runtime& get_runtime();
  RpcClient& get_rpc_client();

  // Returns the cached layout of a story, or asks a coordinator. Concurrent calls share one request.
  void resolve_story(const ResolveStoryRequest& request, Duration timeout, Callback<StoryLayout> callback);
  void invalidate_story(const std::string& path);

  // Returns the newest known route, or null. The pointer is valid until control returns to the event loop.
  const PartitionRoute* find_route(PartitionId partition) const;
  // Keeps `route` unless a newer one is known.
  void update_route(const PartitionRoute& route);
  // Asks the partition's keepers, and a coordinator if they do not help, for a route above `known_epoch` (or any
  // route, if none is known). Runs `on_done` once there is one, or after `timeout`. Concurrent calls share requests.
  void wait_for_newer_route(PartitionId partition, Epoch known_epoch, Duration timeout, Task on_done);

  // Sends an idempotent request to any coordinator, retrying until `timeout`.
  template <typename Request>
  void call_coordinator(Request request, Duration timeout, Callback<typename Request::Reply> callback);

  // Sends an idempotent request, whose reply has a `rejection` field, to the partition's leader. Follows failovers
  // and retries every rejection except kShardEnded until `timeout`.
  template <typename Request>
  void call_leader(PartitionId partition, Request request, Duration timeout,
                   Callback<typename Request::Reply> callback);

  // Valid once a story has been resolved.
  Timestamp estimate_cluster_time();
  void observe_cluster_time(Timestamp cluster_time);

  // The highest keeper stamp or complete_through that this client has seen. Its later appends are stamped above it.
  Timestamp get_min_timestamp() const;
  void raise_min_timestamp(Timestamp timestamp);
};

}  // namespace storylog
