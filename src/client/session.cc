#include "client/session.h"

#include <algorithm>

#include "client/read/shared_read_state.h"
#include "runtime/post_result.h"
#include "schema/protocol/route_messages.h"

namespace storylog {
namespace {

constexpr size_t kMaxCachedLayoutCount = 65536;
constexpr Duration kShardLookupTimeout = 1s;

}  // namespace

Session::Session(Runtime& runtime, std::vector<Address> coordinators,
                 std::function<std::vector<Address>()> discover_coordinators)
    : runtime_(runtime),
      // The replies to a server's requests must not wait behind the requests of its clients.
      rpc_client_(runtime, /*has_priority=*/discover_coordinators != nullptr, kIdleConnectionTimeout),
      renewal_rpc_client_(runtime, /*has_priority=*/false, kIdleConnectionTimeout),
      scheduler_(runtime),
      configured_coordinators_(coordinators),
      discover_coordinators_(std::move(discover_coordinators)),
      routes_(*this),
      read_state_(std::make_unique<SharedReadState>(runtime.generate_random())) {
  STORYLOG_CHECK(!coordinators.empty());
  // Clients spread over the coordinators, and each keeps its own until that fails.
  const auto first_index = static_cast<int>(runtime.generate_random() % coordinators.size());
  std::rotate(coordinators.begin(), coordinators.begin() + first_index, coordinators.end());
  add_coordinators(coordinators);
  // The configured endpoints define the cluster, which may be deleted and created again while the client runs.
  renewal_rpc_client_.exempt_addresses(coordinators);
  rpc_client_.exempt_addresses(std::move(coordinators));
}

Session::~Session() = default;

WorkerPool& Session::get_compression_pool() {
  constexpr size_t kThreadCount = 4;
  if (!compression_pool_) compression_pool_ = runtime_.create_worker_pool("compression", kThreadCount);
  return *compression_pool_;
}

void Session::resolve_story(const ResolveStoryRequest& request, Duration timeout, Callback<StoryLayout> callback) {
  const auto cached = layouts_.find(request.path);
  if (cached != layouts_.end() && (!request.expected_story || request.expected_story == cached->second.story.id)) {
    return post_result(runtime_, scope_.bind(std::move(callback)), cached->second);
  }
  fetch_story_layout(request, timeout, std::move(callback));
}

void Session::fetch_story_layout(const ResolveStoryRequest& request, Duration timeout, Callback<StoryLayout> callback) {
  join_resolution(request, timeout, resolutions_.get_last_number() + 1, std::move(callback));
}

void Session::fetch_story_shards(const ResolveStoryRequest& request, StoryLayout known_layout, Duration timeout,
                                 Callback<StoryLayout> callback) {
  const Duration interval = std::clamp<Duration>(timeout / 4, 50ms, client::kFallbackLookupInterval);
  const auto lookup =
      std::make_shared<ShardLookup>(ShardLookup{request, std::move(known_layout), interval, std::move(callback)});
  fetch_story_layout(request, timeout, [lookup](Result<StoryLayout> layout) {
    if (lookup->callback) std::exchange(lookup->callback, nullptr)(std::move(layout));
  });
  schedule_shard_lookup(lookup);
}

void Session::schedule_shard_lookup(const std::shared_ptr<ShardLookup>& lookup) {
  const auto on_reply = [this, lookup, restore_count = restore_count_](const Result<GetShardsReply>& reply) {
    const ResolveStoryRequest& request = lookup->request;
    if (!lookup->callback || !reply || restore_count != restore_count_) return;
    StoryLayout& layout =
        has_cached_layout(request.path, reply->story) ? layouts_.at(request.path) : lookup->known_layout;
    if (layout.story.id != reply->story || (request.expected_story && request.expected_story != reply->story)) return;
    layout.shards = reply->shards;
    std::exchange(lookup->callback, nullptr)(layout);
  };
  schedule_task(lookup->interval, [this, lookup, on_reply] {
    if (!lookup->callback) return;
    const auto cached = layouts_.find(lookup->request.path);
    const StoryId known_story = cached != layouts_.end() ? cached->second.story.id : lookup->known_layout.story.id;
    const GetShardsRequest request{lookup->request.path,
                                   lookup->request.expected_story ? lookup->request.expected_story : known_story};
    if (const auto keeper = request.story ? routes_.select_next_keeper(lookup->keeper_index) : std::nullopt)
      rpc_client_.call(*keeper, request, kShardLookupTimeout, on_reply);
    schedule_shard_lookup(lookup);
  });
}

void Session::join_resolution(const ResolveStoryRequest& request, Duration timeout, uint64_t first_fresh_number,
                              Callback<StoryLayout> callback) {
  const ResolutionKey key{request.path, request.creates_if_missing, request.expected_story, timeout};
  const auto pending = resolutions_.get_requests().find(key);
  if (pending == resolutions_.get_requests().end()) {
    return resolutions_.join_request(key, std::bind_front(&Session::request_layout, this, request, timeout),
                                     std::move(callback));
  }
  // The shared request may time out before this call does. If it was sent before this call began, its other errors
  // may be stale too: the story may have been created in between.
  const bool is_fresh = pending->second.number >= first_fresh_number;
  const MonotonicTime deadline = runtime_.get_monotonic_time() + timeout;
  resolutions_.join_request(key, {}, [=, this, callback = std::move(callback)](const Result<StoryLayout>& layout) {
    if (layout || (is_fresh && !is_retryable(layout.error().code))) return callback(layout);
    const Duration remaining_time = get_time_until(deadline);
    if (remaining_time == 0ms) {
      return callback(make_error(ErrorCode::kUnavailable, "resolving story {:?} timed out", request.path));
    }
    // Rounding lets calls that began together share the next request too.
    join_resolution(request, std::chrono::ceil<std::chrono::milliseconds>(remaining_time), first_fresh_number,
                    callback);
  });
}

void Session::request_layout(const ResolveStoryRequest& request, Duration timeout,
                             const Callback<StoryLayout>& callback) {
  const MonotonicTime send_time = runtime_.get_monotonic_time();
  call_coordinator(request, timeout, [=, this](const Result<ResolveStoryReply>& reply) {
    if (!reply) return callback(reply.error());
    observe_cluster_time(reply->cluster_time, send_time);
    if (resolution_observer_) resolution_observer_(request.path, *reply);
    callback(adopt_resolution(request.path, *reply));
  });
}

const StoryLayout& Session::adopt_resolution(const std::string& path, const ResolveStoryReply& reply) {
  if (reply.cluster_time != Timestamp()) observe_cluster_time(reply.cluster_time);
  add_coordinators(reply.coordinators);
  return cache_layout(path, reply.layout);
}

std::map<std::string, ResolveStoryReply> Session::list_resolutions() {
  std::map<std::string, ResolveStoryReply> replies;
  ResolveStoryReply reply;
  for (const NodeEndpoint& coordinator : coordinators_) reply.coordinators.push_back(coordinator.address);
  for (const auto& [path, layout] : layouts_) {
    reply.cluster_time = clock_offset_ == Duration::min() ? Timestamp() : estimate_cluster_time();
    reply.layout = layout;
    for (PartitionRoute& route : reply.layout.routes) {
      if (const PartitionRoute* newest_route = find_route(route.partition)) route = *newest_route;
      route.cluster = get_cluster_id();
    }
    replies[path] = reply;
  }
  return replies;
}

void Session::raise_min_timestamp(Timestamp timestamp) {
  for (Timestamp current = *min_timestamp_; current < timestamp;) {
    if (min_timestamp_->compare_exchange_weak(current, timestamp)) return;
  }
}

void Session::list_mergers(Duration timeout, Callback<ListMergersReply> callback) {
  call_coordinator(
      ListMergersRequest{}, timeout, [this, callback = std::move(callback)](Result<ListMergersReply> reply) {
        // A merger or a coordinator that has just started causes a shorter absence.
        const auto is_absent = [](const NodeStatus& merger) { return !merger.is_live && merger.absent_for >= 1s; };
        if (reply && 2 * std::ranges::count_if(reply->mergers, is_absent) > std::ssize(reply->mergers))
          avoid_preferred_coordinator();
        callback(std::move(reply));
      });
}

void Session::avoid_preferred_coordinator() {
  coordinator_health_.mark_failed(coordinator_health_.get_preferred_node(), runtime_.get_monotonic_time());
}

const std::vector<NodeEndpoint>& Session::get_coordinators() {
  if (discover_coordinators_) add_coordinators(discover_coordinators_());
  if (coordinators_.size() > 1) return coordinators_;
  // One host name may stand for several coordinators, whose own addresses no reply has listed yet.
  aliased_coordinators_ = coordinators_;
  for (const Address& alias : runtime_.get_network().list_aliases(coordinators_.front().address))
    aliased_coordinators_.push_back({alias, alias});
  return aliased_coordinators_;
}

bool Session::is_connected_to_coordinator() {
  return std::ranges::any_of(get_coordinators(),
                             [this](const NodeEndpoint& node) { return rpc_client_.is_connected(node.address); });
}

void Session::add_coordinators(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    if (std::ranges::count(coordinators_, address, &NodeEndpoint::address) == 0)
      coordinators_.push_back({address, address});
  }
}

bool Session::has_cached_layout(const std::string& path, StoryId story) const {
  const auto cached = layouts_.find(path);
  return cached != layouts_.end() && cached->second.story.id == story;
}

const StoryLayout& Session::cache_layout(const std::string& path, StoryLayout layout) {
  if (!layout.routes.empty()) routes_.adopt_cluster(layout.routes.front().cluster);
  for (const PartitionRoute& route : layout.routes) update_route(route);
  if (layouts_.size() >= kMaxCachedLayoutCount) layouts_.clear();
  StoryLayout& cached = layouts_[path];
  if (cached.story.id == layout.story.id)
    layout.expired_through = std::max(layout.expired_through, cached.expired_through);
  return cached = std::move(layout);
}

void Session::invalidate_story(const std::string& path, StoryId story) {
  const auto cached = layouts_.find(path);
  if (cached != layouts_.end() && (!story || cached->second.story.id == story)) layouts_.erase(cached);
}

void Session::handle_restore() {
  ++restore_count_;
  layouts_.clear();
  read_state_->chronicles = {};
  read_state_->claims = {};
}

bool Session::has_newer_route(PartitionId partition, Epoch known_epoch) const {
  const PartitionRoute* route = find_route(partition);
  return route != nullptr && route->epoch > known_epoch;
}

Timestamp Session::convert_to_cluster_time(MonotonicTime time) const {
  return std::max(Timestamp(time.time_since_epoch() + clock_offset_), Timestamp());
}

void Session::observe_cluster_time(Timestamp cluster_time) {
  clock_offset_ =
      std::max(clock_offset_, cluster_time.time_since_epoch() - runtime_.get_monotonic_time().time_since_epoch());
}

void Session::observe_cluster_time(Timestamp cluster_time, MonotonicTime send_time) {
  if (cluster_time == Timestamp()) return;  // The sender's clock was not ready.
  clock_offset_ = std::min(clock_offset_, cluster_time.time_since_epoch() - send_time.time_since_epoch());
  observe_cluster_time(cluster_time);
}

}  // namespace storylog
