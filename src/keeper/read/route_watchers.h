#pragma once

#include <list>
#include <memory>

#include "rpc/rpc_server.h"
#include "schema/protocol/route_messages.h"

namespace storylog::keeper {

// A replica's current route, and the GetRouteRequests that wait for a newer one.
class RouteWatchers {
 public:
  RouteWatchers(Runtime& runtime, PartitionId partition) : runtime_(runtime), route_{.partition = partition} {}

  const PartitionRoute& get_route() const { return route_; }
  void update_route(PartitionRoute route);

  void watch_route(const GetRouteRequest& request, Responder<PartitionRoute> responder);
  void answer_all_watchers();

 private:
  struct Watcher {
    Epoch known_epoch;
    Responder<PartitionRoute> responder;
    std::unique_ptr<Timer> timeout_timer;
  };

  Runtime& runtime_;
  PartitionRoute route_;
  std::list<Watcher> watchers_;
};

}  // namespace storylog::keeper
