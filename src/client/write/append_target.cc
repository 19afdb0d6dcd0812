#include "client/write/append_target.h"

#include "schema/protocol/route_messages.h"

namespace storylog::client {
namespace {

// Longer than a failover takes, so that the other keepers are not probed during one.
constexpr Duration kProbeTimeout = 300ms;
// Only an answer decides between the paths. That of a relay may need two connections and several round trips.
constexpr Duration kMinPathProbeTimeout = 2s;
// A leader that resumes after a stall answers the probes of all paths, and those of relays first.
constexpr Duration kPathChangeDelay = 100ms;
constexpr Duration kMaxRecordedLatency = 500ms;
// Spares short-lived writers the standby connections. As much again is random, to spread the handshakes.
constexpr Duration kMinStandbyDelay = 1s;

Destination make_destination(const PartitionRoute& route, const NodeEndpoint& keeper) {
  const NodeEndpoint& leader = route.keepers.front();
  return {leader.address, keeper != leader ? keeper.address : Address()};
}

bool is_answered(const Result<PartitionRoute>& reply) { return reply || !is_retryable(reply.error().code); }

}  // namespace

AppendTarget::AppendTarget(Session& session, PartitionId partition, Task on_obsolete)
    : session_(session), partition_(partition), on_obsolete_(std::move(on_obsolete)) {}

bool AppendTarget::is_outdated() const { return should_reselect_ || session_.has_newer_route(partition_, epoch_); }

bool AppendTarget::refresh_target() {
  if (!is_outdated()) return true;
  const PartitionRoute* route = session_.find_route(partition_);
  if (route == nullptr) return false;
  if (std::exchange(epoch_, route->epoch) != route->epoch) {
    health_ = {};
    schedule_standby_connections();
  }
  keeper_ = health_.select_node(route->keepers, session_.get_runtime().get_monotonic_time());
  destination_ = make_destination(*route, keeper_);
  should_reselect_ = false;
  stall_scope_.cancel_callbacks();
  return true;
}

void AppendTarget::watch_route() {
  if (std::exchange(is_watching_route_, true)) return;
  session_.wait_for_newer_route(partition_, epoch_, kRouteWatchTimeout, scope_.bind([this] {
    is_watching_route_ = false;
    if (session_.has_newer_route(partition_, epoch_)) on_obsolete_();
  }));
}

void AppendTarget::report_reply(Duration latency) {
  record_latency(latency);
  stall_scope_.cancel_callbacks();
  if (standby_time_ && session_.get_runtime().get_monotonic_time() >= *standby_time_) open_standby_connections();
  if (!is_relaying() || !admit_probe()) return;
  const NodeEndpoint& leader = session_.find_route(partition_)->keepers.front();
  probe_leader({leader.address}, get_probe_timeout(),
               [this, leader_name = leader.name](const Result<PartitionRoute>& reply) {
                 if (!is_answered(reply)) {
                   health_.mark_failed(leader_name, session_.get_runtime().get_monotonic_time());
                   return watch_route();
                 }
                 health_ = {};
                 should_reselect_ = is_relaying();
               });
}

void AppendTarget::report_connection_failure() {
  health_.mark_failed(keeper_.name, session_.get_runtime().get_monotonic_time());
  should_reselect_ = true;
  watch_route();
}

void AppendTarget::report_stall(Duration silence) {
  if (silence < get_max_expected_latency()) return;
  watch_route();
  if (!admit_probe()) return;
  probe_leader(destination_, get_probe_timeout(), stall_scope_.bind([this](const Result<PartitionRoute>& reply) {
    if (!is_answered(reply)) probe_all_paths();
  }));
}

// If no path answers, the leader is stalled or dead. A resend would only add to its backlog, or wait at a paused relay.
void AppendTarget::probe_all_paths() {
  const PartitionRoute& route = *session_.find_route(partition_);
  for (const NodeEndpoint& keeper : route.keepers) {
    const auto on_reply = [this, name = keeper.name](const Result<PartitionRoute>& reply) {
      if (!reply) return;
      if (name == keeper_.name) return stall_scope_.cancel_callbacks();
      session_.schedule_task(kPathChangeDelay, stall_scope_.bind([this, name] { change_path(name); }));
    };
    probe_leader(make_destination(route, keeper), std::max(get_probe_timeout(), kMinPathProbeTimeout),
                 stall_scope_.bind(on_reply));
  }
}

void AppendTarget::change_path(const std::string& keeper_name) {
  stall_scope_.cancel_callbacks();
  report_connection_failure();
  health_.clear_suspicion(keeper_name);
  health_.prefer_node(keeper_name);
  on_obsolete_();
}

void AppendTarget::record_latency(Duration latency) {
  smoothed_latency_ += (std::min(latency, kMaxRecordedLatency) - smoothed_latency_) / 4;
}

Duration AppendTarget::get_max_expected_latency() const { return 3 * smoothed_latency_; }

void AppendTarget::schedule_standby_connections() {
  Runtime& runtime = session_.get_runtime();
  if (!runtime.get_network().has_costly_handshake()) return;
  const Duration jitter(runtime.generate_random() % kMinStandbyDelay.count());
  standby_time_ = runtime.get_monotonic_time() + kMinStandbyDelay + jitter;
}

// Without them, the followers would have to complete a handshake with every writer in the middle of a failover.
void AppendTarget::open_standby_connections() {
  standby_time_ = session_.get_runtime().get_monotonic_time() + kIdleConnectionTimeout / 2;
  for (const NodeEndpoint& keeper : session_.find_route(partition_)->keepers) {
    session_.get_rpc_client().open_connection(keeper.address);
  }
}

Duration AppendTarget::get_probe_timeout() const { return kProbeTimeout + get_max_expected_latency(); }

bool AppendTarget::admit_probe() {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (now < next_probe_time_) return false;
  next_probe_time_ = now + get_probe_timeout() + kPathChangeDelay;
  return true;
}

void AppendTarget::probe_leader(const Destination& path, Duration timeout, Callback<PartitionRoute> callback) {
  session_.get_rpc_client().call(
      path, GetRouteRequest{partition_, epoch_}, timeout,
      scope_.bind([this, callback = std::move(callback)](const Result<PartitionRoute>& reply) {
        if (reply) session_.update_route(*reply);
        callback(reply);
      }));
}

}  // namespace storylog::client
