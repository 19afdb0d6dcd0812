#include "client/route_table.h"

#include <algorithm>

#include "client/session.h"
#include "schema/protocol/route_messages.h"

namespace storylog::client {
namespace {

constexpr Duration kRefreshTimeout = 500ms;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kCoordinatorPollInterval = 250ms;
// Keepers that do not fail nearly always know the next route, and thousands of writers may be waiting for a slow one.
constexpr uint64_t kIntervalsPerFallbackPoll = 8;

}  // namespace

const PartitionRoute* RouteTable::find_route(PartitionId partition) const {
  const auto entry = entries_.find(partition);
  return entry != entries_.end() && entry->second.route ? &*entry->second.route : nullptr;
}

void RouteTable::adopt_cluster(ClusterId cluster) {
  if (!cluster || cluster == cluster_) return;
  session_.get_rpc_client().expect_cluster(cluster);
  session_.get_renewal_rpc_client().expect_cluster(cluster);
  earlier_clusters_.erase(cluster);
  const ClusterId previous = std::exchange(cluster_, cluster);
  if (!previous) return;
  earlier_clusters_.insert(previous);
  session_.handle_restore();
  for (auto& [partition, entry] : entries_) {
    if (entry.route) entry.route->epoch = {};
    for (Waiter& waiter : entry.waiters) waiter.known_epoch.reset();
  }
}

void RouteTable::update_route(const PartitionRoute& route) {
  if (earlier_clusters_.contains(route.cluster)) return;
  adopt_cluster(route.cluster);
  if (route.keepers.empty()) return;
  Entry& entry = entries_[route.partition];
  if (entry.route && entry.route->epoch > route.epoch) return;
  // A restore resets the epoch to zero, after which any route ends the waits.
  const bool is_repeated = entry.route && entry.route->epoch == route.epoch && route.epoch != Epoch();
  entry.route = route;
  // Thousands of replies may repeat a route while as many writers wait. Restarting a due timer postpones it.
  if (is_repeated) return;
  for (auto waiter = entry.waiters.begin(); waiter != entry.waiters.end(); ++waiter) {
    if (waiter->known_epoch && *waiter->known_epoch >= route.epoch) continue;
    waiter->known_epoch = route.epoch;
    finish_waiter_after(0ms, entry, waiter);
  }
}

void RouteTable::wait_for_newer_route(PartitionId partition, Epoch known_epoch, Duration timeout, Task on_done) {
  Entry& entry = entries_[partition];
  if (entry.route && entry.route->epoch > known_epoch) {
    session_.schedule_task(0ms, std::move(on_done));
    return;
  }
  Runtime& runtime = session_.get_runtime();
  entry.waiters.push_back(
      {entry.route ? std::optional(known_epoch) : std::nullopt, std::move(on_done), runtime.create_timer()});
  finish_waiter_after(timeout, entry, std::prev(entry.waiters.end()));
  if (entry.poll_timer) return;
  entry.poll_timer = runtime.create_timer();
  entry.next_coordinator_poll_time = runtime.get_monotonic_time() + kCoordinatorPollInterval;
  poll_for_route(partition, entry);
}

void RouteTable::refresh_route(PartitionId partition) {
  const Entry& entry = entries_[partition];
  if (entry.waiters.empty())
    wait_for_newer_route(partition, entry.route ? entry.route->epoch : Epoch(), kRefreshTimeout, [] {});
}

void RouteTable::finish_waiter_after(Duration delay, Entry& entry, std::list<Waiter>::iterator waiter) {
  waiter->timer->start(delay, [&entry, waiter] {
    const Waiter finished = std::move(*waiter);
    entry.waiters.erase(waiter);
    if (entry.waiters.empty()) entry.poll_timer.reset();
    finished.on_done();
  });
}

void RouteTable::poll_for_route(PartitionId partition, Entry& entry) {
  if (entry.route) poll_keepers(*entry.route, entry);
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (!entry.route || now >= entry.next_coordinator_poll_time) {
    entry.next_coordinator_poll_time = now + kCoordinatorPollInterval;
    const bool is_fallback_due = session_.get_runtime().generate_random() % kIntervalsPerFallbackPoll == 0;
    if (std::exchange(entry.has_failed_poll, false) || !entry.route || is_fallback_due)
      poll_coordinator(partition, entry);
  }
  if (entry.is_polling_coordinator && now >= entry.next_lookup_time) look_up_route(partition, entry);
  entry.poll_timer->start(kPollInterval, [this, partition, &entry] { poll_for_route(partition, entry); });
}

void RouteTable::poll_keepers(const PartitionRoute& route, Entry& entry) {
  const GetRouteRequest request{route.partition, route.epoch, kRouteWatchTimeout};
  for (const NodeEndpoint& keeper : route.keepers) {
    if (!entry.polled_keepers.insert(keeper.address).second) continue;
    session_.get_rpc_client().call(keeper.address, request, 2 * kRouteWatchTimeout,
                                   [this, &entry, address = keeper.address](const Result<PartitionRoute>& reply) {
                                     entry.polled_keepers.erase(address);
                                     entry.has_failed_poll |= !reply;
                                     if (reply) {
                                       entry.failed_keepers.erase(address);
                                       update_route(*reply);
                                     } else {
                                       entry.failed_keepers.insert(address);
                                     }
                                   });
  }
}

void RouteTable::poll_coordinator(PartitionId partition, Entry& entry) {
  if (std::exchange(entry.is_polling_coordinator, true)) return;
  entry.next_lookup_time = session_.get_runtime().get_monotonic_time() + kFallbackLookupInterval;
  session_.call_coordinator(GetRouteRequest{partition}, kRouteWatchTimeout,
                            [this, &entry](const Result<PartitionRoute>& reply) {
                              entry.is_polling_coordinator = false;
                              if (reply) adopt_cluster(reply->cluster);
                              if (reply) update_route(*reply);
                            });
}

void RouteTable::look_up_route(PartitionId partition, Entry& entry) {
  const auto has_failed = [&entry](const NodeEndpoint& keeper) {
    return entry.failed_keepers.contains(keeper.address);
  };
  if (entry.route && !std::ranges::all_of(entry.route->keepers, has_failed)) return;
  entry.next_lookup_time = session_.get_runtime().get_monotonic_time() + kFallbackLookupInterval;
  const std::optional<Address> keeper = select_next_keeper(entry.lookup_keeper_index);
  if (!keeper) return;
  const GetRouteRequest request{
      .partition = partition, .known_epoch = entry.route ? entry.route->epoch : Epoch(), .allows_lookup = true};
  session_.get_rpc_client().call(*keeper, request, kRouteWatchTimeout, [this](Result<PartitionRoute> reply) {
    if (!reply) return;
    reply->cluster = {};  // Only a coordinator's reply can reveal a restore.
    update_route(*reply);
  });
}

std::optional<Address> RouteTable::select_next_keeper(std::optional<size_t>& keeper_index) {
  std::set<Address> addresses;
  for (const auto& [partition, entry] : entries_) {
    if (!entry.route) continue;
    for (const NodeEndpoint& keeper : entry.route->keepers) addresses.insert(keeper.address);
  }
  if (addresses.empty()) return std::nullopt;
  keeper_index = (keeper_index ? *keeper_index + 1 : session_.get_runtime().generate_random()) % addresses.size();
  return *std::next(addresses.begin(), static_cast<ptrdiff_t>(*keeper_index));
}

}  // namespace storylog::client
