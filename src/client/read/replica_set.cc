#include "client/read/replica_set.h"

#include <algorithm>
#include <span>

namespace storylog {
namespace {

constexpr Duration kRouteRefreshTimeout = 500ms;

}  // namespace

ReplicaSet::ReplicaSet(Session& session, PartitionId partition)
    : session_(session), partition_(partition), member_offset_(session.get_runtime().generate_random()) {}

std::vector<NodeEndpoint> ReplicaSet::list_replicas() {
  const PartitionRoute* route = session_.find_route(partition_);
  if (route == nullptr) {
    refresh_route();
    return {};
  }
  std::vector<NodeEndpoint> keepers = route->keepers;
  const std::span members(keepers.data(), std::min<size_t>(route->member_count, keepers.size()));
  if (!members.empty()) {
    std::rotate(members.begin(), members.subspan(member_offset_ % members.size()).begin(), members.end());
  }
  return keepers;
}

void ReplicaSet::refresh_route() {
  if (std::exchange(is_refreshing_route_, true)) return;
  const PartitionRoute* route = session_.find_route(partition_);
  session_.wait_for_newer_route(partition_, route != nullptr ? route->epoch : Epoch{}, kRouteRefreshTimeout,
                                scope_.bind([this] { is_refreshing_route_ = false; }));
}

void ReplicaSet::handle_rejection(HedgedCall& call, const std::string& node_name, const Rejection& rejection) {
  if (rejection.route) {
    session_.update_route(*rejection.route);
  } else if (rejection.reason == RejectionReason::kWrongKeeper) {
    refresh_route();
  }
  call.report_failure(node_name, {ErrorCode::kUnavailable, rejection.message}, rejection.retry_delay);
}

void ReplicaSet::observe_reply(Epoch epoch, Timestamp cluster_time) {
  const PartitionRoute* route = session_.find_route(partition_);
  if (route == nullptr || epoch > route->epoch) refresh_route();
  session_.observe_cluster_time(cluster_time);
}

}  // namespace storylog
