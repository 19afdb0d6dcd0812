#include "coordinator/cluster/status_service.h"

#include "coordinator/cluster/cluster_status.h"
#include "coordinator/cluster/story_progress.h"
#include "coordinator/cluster/zone_checks.h"
#include "coordinator/loss/loss_admin_service.h"
#include "coordinator/stories/story_record.h"
#include "runtime/concurrent_loop.h"
#include "schema/protocol/admin_messages.h"
#include "schema/readiness_messages.h"

namespace storylog {
namespace {

constexpr Duration kWatermarkTimeout = 500ms;
constexpr Duration kReplyMargin = 300ms;  // For the wait for a probe, and for the messages from and to the caller.
// The interval between two probes grows with the cluster, so that each coordinator probes at most 4,000 nodes a second.
constexpr Duration kMinProbeInterval = 10ms;
constexpr Duration kProbeIntervalPerNode = 250us;

void add_watermarks(CoordinatorContext& context, const std::vector<Address>& mergers, ClusterStatus status,
                    const std::function<void(const ClusterStatus&)>& callback) {
  const auto result = std::make_shared<ClusterStatus>(std::move(status));
  const auto read_watermarks = [&context, mergers, result](size_t index, const Task& on_done) {
    StoryProgress& progress = result->stories[index];
    const auto on_reply = [&progress, on_done](const Result<TierWatermarks>& watermarks) {
      if (watermarks) {
        progress.merged_through = watermarks->merged_through;
        progress.archived_through = watermarks->archived_through;
      }
      on_done();
    };
    const StoryDescriptor& story = context.stories.find_story(progress.path)->story;
    context.session.get_rpc_client().call(mergers[story.id.value % mergers.size()], GetWatermarksRequest{story},
                                          kWatermarkTimeout, on_reply);
  };
  run_concurrent_loop(context.node.runtime, mergers.empty() ? 0 : result->stories.size(), SIZE_MAX, read_watermarks,
                      [result, callback] { callback(*result); });
}

// Requires a healthy cluster. Nodes that only declare a machine of their own may all have one disk.
const char* get_tolerated_failure(const ClusterView& view, const ZoneAssessment& zones) {
  if (zones.tolerates_zone_loss) return "zone";
  return std::ranges::any_of(view.list_node_records(), &NodeRecord::is_single_machine) ? "process" : "machine";
}

// After the loss of the largest zone, a minority of the keepers leads all partitions.
bool reaches_most_leaders(const ClusterView& view) {
  const auto has_leader = [&](const auto& entry) {
    const PartitionLoad* load = view.find_leader_load(entry.second);
    return load != nullptr && load->is_leader;
  };
  return 2 * std::ranges::count_if(view.partitions, has_leader) > std::ssize(view.partitions);
}

// If the keepers themselves are down, no coordinator serves clients better, and a starting cluster needs this one.
Result<void> check_connectivity(const CoordinatorContext& context) {
  constexpr Duration kMinAbsence = 6s;
  constexpr Duration kMaxRunningTimeAge = 3s;  // Another coordinator advances it while most partitions commit.
  size_t keeper_count = 0;
  size_t absent_count = 0;
  for (const auto& [name, node] : context.cluster.get_view().nodes) {
    if (node.status.node.role != NodeRole::kKeeper) continue;
    ++keeper_count;
    if (node.status.absent_for >= kMinAbsence) ++absent_count;
  }
  const bool are_keepers_down =
      context.confirmer.is_confirmed() &&
      context.node.clock.get_time() - context.confirmer.get_running_time().end > kMaxRunningTimeAge;
  if (2 * absent_count <= keeper_count || are_keepers_down || reaches_most_leaders(context.cluster.get_view()))
    return {};
  return make_error(ErrorCode::kUnavailable, "{} is cut off: it does not reach {} of the {} keepers",
                    context.node.self.name, absent_count, keeper_count);
}

}  // namespace

StatusService::StatusService(CoordinatorContext& context, const BalancerElection& election)
    : context_(context), election_(election), pause_timer_(context.node.runtime.create_timer()) {
  context.node.server.register_handler<GetClusterStatusRequest>(
      [this](const GetClusterStatusRequest& request, const Responder<ClusterStatus>& responder) {
        waiting_responders_.push_back(responder);
        longest_timeout_ = std::max(longest_timeout_, request.timeout.value_or(Duration::max()));
        if (!pause_timer_->is_pending()) start_probe();
      });
  context.node.server.register_handler<CheckConnectivityRequest>(
      [this](CheckConnectivityRequest, const Responder<EmptyReply>& responder) {
        const Result<void> connected = check_connectivity(context_);
        connected ? responder.send_reply({}) : responder.send_error(connected.error());
      });
}

void StatusService::start_probe() {
  if (waiting_responders_.empty()) return;
  const auto node_count = static_cast<int64_t>(context_.cluster.get_view().nodes.size());
  pause_timer_->start(std::max(kMinProbeInterval, node_count * kProbeIntervalPerNode), [this] { start_probe(); });
  const std::function<void(const ClusterStatus&)> send_replies =
      [responders = std::exchange(waiting_responders_, {})](const ClusterStatus& status) {
        for (const Responder<ClusterStatus>& responder : responders) responder.send_reply(status);
      };
  const Duration max_timeout = std::exchange(longest_timeout_, {}) - kWatermarkTimeout - kReplyMargin;
  probe_cluster(context_, max_timeout, [this, send_replies](const ProbeResult& probe) {
    // Mergers read the watermarks from etcd. A second wait for a silent merger would exceed the client's first attempt.
    probe.has_metadata ? add_watermarks(context_, probe.responsive_mergers, compute_status(probe), send_replies)
                       : send_replies(compute_status(probe));
  });
}

ClusterStatus StatusService::compute_status(const ProbeResult& probe) const {
  ClusterStatus status = compute_cluster_status(probe.view);
  status.problems.insert(status.problems.end(), probe.problems.begin(), probe.problems.end());
  status.balancer = election_.get_balancer_name();
  if (status.balancer.empty()) status.problems.emplace_back("no balancer holds the lease; etcd may be unavailable");
  for (const auto& [chronicle, story_count] : context_.stories.get_story_counts()) status.story_count += story_count;
  std::vector<const StoryRecord*> stories;
  for (const auto& [key, entry] : context_.stories.get_records().get_entries()) {
    if (is_active(entry.record) && is_listed(entry.record)) stories.push_back(&entry.record);
  }
  add_story_progress(probe.view, stories, status);
  add_operator_actions(probe.view, status);
  const ZoneAssessment zones = assess_zones(probe.view, context_.options, *context_.node.etcd_member_count);
  if (status.is_healthy()) status.tolerated_failure = get_tolerated_failure(probe.view, zones);
  status.problems.insert(status.problems.end(), zones.problems.begin(), zones.problems.end());
  return status;
}

}  // namespace storylog
