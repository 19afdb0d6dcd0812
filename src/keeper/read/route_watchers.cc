#include "keeper/read/route_watchers.h"

#include "schema/protocol/read_messages.h"

namespace storylog::keeper {

void RouteWatchers::update_route(PartitionRoute route) {
  route_ = std::move(route);
  watchers_.remove_if([&](const Watcher& watcher) {
    const bool is_newer = route_.epoch > watcher.known_epoch;
    if (is_newer) watcher.responder.send_reply(route_);
    return is_newer;
  });
}

void RouteWatchers::watch_route(const GetRouteRequest& request, Responder<PartitionRoute> responder) {
  constexpr size_t kMaxWatcherCount = 65536;
  if (route_.epoch > request.known_epoch || request.max_wait <= 0ns || watchers_.size() >= kMaxWatcherCount) {
    return responder.send_reply(route_);
  }
  const auto watcher =
      watchers_.insert(watchers_.end(), {request.known_epoch, std::move(responder), runtime_.create_timer()});
  watcher->timeout_timer->start(std::min(request.max_wait, kMaxReadWait), [this, watcher] {
    watcher->responder.send_reply(route_);
    watchers_.erase(watcher);
  });
}

void RouteWatchers::answer_all_watchers() {
  for (const Watcher& watcher : std::exchange(watchers_, {})) watcher.responder.send_reply(route_);
}

}  // namespace storylog::keeper
