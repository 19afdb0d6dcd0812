#include "coordinator/status_service.h"

#include "coordinator/cluster_status.h"
#include "coordinator/story_progress.h"
#include "coordinator/story_record.h"
#include "schema/admin_messages.h"

namespace storylog {
namespace {

constexpr Duration kWatermarkTimeout = 500ms;

struct PendingStatus {
  ClusterStatus status;
  size_t reply_count = 0;
};

ClusterStatus get_cached_status(const CoordinatorContext& context, const BalancerElection& election) {
  ClusterStatus status = compute_cluster_status(context.cluster.get_view());
  status.balancer = election.get_balancer_name();
  if (status.balancer.empty()) status.problems.emplace_back("no balancer holds the lease; etcd may be unavailable");
  for (const auto& [chronicle, story_count] : context.stories.get_story_counts()) status.story_count += story_count;
  std::vector<const StoryRecord*> stories;
  for (const auto& [key, entry] : context.stories.get_records().get_entries()) {
    if (is_active(entry.record) && is_listed(entry.record)) stories.push_back(&entry.record);
  }
  add_story_progress(context.cluster.get_view(), stories, status);
  return status;
}

void send_with_watermarks(CoordinatorContext& context, ClusterStatus status,
                          const Responder<ClusterStatus>& responder) {
  std::vector<Address> mergers;
  for (const NodeStatus& merger : context.cluster.get_mergers()) {
    if (merger.is_live) mergers.push_back(merger.node.address);
  }
  if (mergers.empty() || status.stories.empty()) return responder.send_reply(status);
  const auto pending = std::make_shared<PendingStatus>(PendingStatus{std::move(status)});
  for (StoryProgress& progress : pending->status.stories) {
    const auto on_reply = [pending, &progress, responder](const Result<TierWatermarks>& watermarks) {
      if (watermarks) {
        progress.merged_through = watermarks->merged_through;
        progress.archived_through = watermarks->archived_through;
      }
      if (++pending->reply_count == pending->status.stories.size()) responder.send_reply(pending->status);
    };
    const StoryDescriptor& story = context.stories.find_story(progress.path)->story;
    context.session.get_rpc_client().call(mergers[story.id.value % mergers.size()], GetWatermarksRequest{story},
                                          kWatermarkTimeout, on_reply);
  }
}

}  // namespace

void register_status_handler(CoordinatorContext& context, const BalancerElection& election) {
  context.node.server.register_handler<GetClusterStatusRequest>(
      [&](GetClusterStatusRequest, const Responder<ClusterStatus>& responder) {
        send_with_watermarks(context, get_cached_status(context, election), responder);
      });
}

}  // namespace storylog
