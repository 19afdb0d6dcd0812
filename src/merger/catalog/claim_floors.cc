#include "merger/catalog/claim_floors.h"

#include <set>

#include "runtime/concurrent_loop.h"
#include "schema/claim_retention_messages.h"

namespace storylog {
namespace {

constexpr size_t kMaxRequestCount = 32;
constexpr Duration kTimeout = 1s;

struct FloorQuery {
  Session& session;
  std::vector<std::pair<StoryId, Timestamp>> deletable_times;
  StoryTimes limited_times;
  std::set<PartitionId> failed_partitions;
  bool have_coordinators_failed = false;
};
using QueryPointer = std::shared_ptr<FloorQuery>;

void request_floor(const QueryPointer& query, const StoryLayout& layout, Timestamp deletable_through,
                   const Task& on_done) {
  const auto owner =
      std::ranges::find_if(layout.shards, [](const ShardDescriptor& shard) { return shard.hash_range.contains(0); });
  if (owner == layout.shards.end() || query->failed_partitions.contains(owner->partition)) return on_done();
  for (const PartitionRoute& route : layout.routes) query->session.update_route(route);
  const GetClaimFloorRequest request{owner->partition, owner->id, deletable_through};
  query->session.call_leader(request.partition, request, kTimeout,
                             [=, story = layout.story.id](const Result<GetClaimFloorReply>& reply) {
                               if (!reply) query->failed_partitions.insert(request.partition);
                               if (reply && !reply->rejection)
                                 query->limited_times.emplace(story, std::min(deletable_through, reply->claim_floor));
                               on_done();
                             });
}

void request_layout(const QueryPointer& query, size_t index, const Task& on_done) {
  if (query->have_coordinators_failed) return on_done();
  const GetStoryRequest request{query->deletable_times[index].first};
  query->session.call_coordinator(request, kTimeout, [=](const Result<GetStoryReply>& reply) {
    if (!reply && is_retryable(reply.error().code)) query->have_coordinators_failed = true;
    if (!reply || !reply->layout) return on_done();
    request_floor(query, *reply->layout, query->deletable_times[index].second, on_done);
  });
}

}  // namespace

void limit_to_claim_floors(Session& session, const StoryTimes& deletable_times,
                           const std::function<void(const StoryTimes&)>& callback) {
  const auto query =
      std::make_shared<FloorQuery>(FloorQuery{session, {deletable_times.begin(), deletable_times.end()}});
  run_concurrent_loop(session.get_runtime(), deletable_times.size(), kMaxRequestCount,
                      std::bind_front(request_layout, query), [=] { callback(query->limited_times); });
}

}  // namespace storylog
