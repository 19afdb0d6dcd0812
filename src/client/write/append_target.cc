#include "client/write/append_target.h"

#include "schema/protocol/route_messages.h"

namespace storylog::client {
namespace {

// Longer than a failover takes, so that a relay is used only for a leader that its followers can reach.
constexpr Duration kProbeTimeout = 400ms;
constexpr Duration kMaxRecordedLatency = 500ms;
// Spares short-lived writers the standby connections. As much again is random, to spread the handshakes.
constexpr Duration kMinStandbyDelay = 1s;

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
  const NodeEndpoint& leader = route->keepers.front();
  destination_ = {leader.address, keeper_ != leader ? keeper_.address : Address()};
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
  if (!is_relaying()) return;
  const NodeEndpoint& leader = session_.find_route(partition_)->keepers.front();
  probe_keeper(leader.address, [this, leader_name = leader.name](bool is_reachable) {
    if (!is_reachable) {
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
  probe_keeper(keeper_.address, stall_scope_.bind([this](bool is_reachable) {
    if (is_reachable) return;
    record_latency(kProbeTimeout + get_max_expected_latency());
    report_connection_failure();
    on_obsolete_();
  }));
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

void AppendTarget::probe_keeper(const Address& address, std::function<void(bool)> callback) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (now < next_probe_time_) return;
  const Duration timeout = kProbeTimeout + get_max_expected_latency();
  next_probe_time_ = now + timeout;
  session_.get_rpc_client().call(
      address, GetRouteRequest{partition_, epoch_}, timeout,
      scope_.bind([this, callback = std::move(callback)](const Result<PartitionRoute>& route) {
        if (route) session_.update_route(*route);
        callback(route || !is_retryable(route.error().code));
      }));
}

}  // namespace storylog::client
