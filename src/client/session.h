#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "client/route_table.h"
#include "client/session_call.h"
#include "client/task_scheduler.h"
#include "core/public_fields.h"
#include "rpc/rpc_client.h"
#include "runtime/callback_scope.h"
#include "runtime/request_coalescer.h"
#include "schema/coordinator_messages.h"
#include "schema/protocol/rejection.h"

namespace storylog {

// Keeper stamps are never this far ahead of the cluster time in a reply, but supplied timestamps may be.
constexpr Duration kMaxStampLead = 500ms;
constexpr Duration kIdleConnectionTimeout = 60s;

struct SharedReadState;

// The state that one client's writers and readers share: connections, routes, story layouts and time.
//
// This is the asynchronous core of the client. It runs on the caller's event loop, so servers, the benchmark and
// the simulator use it directly; the public Client runs it on a thread. It outlives its writers and readers.
// An idle session sends nothing, and closes its connections.
class Session {
 public:
  // Requires at least one coordinator. A client learns of others when it resolves a story. A server resolves none, so
  // it passes `discover_coordinators`.
  Session(Runtime& runtime, std::vector<Address> coordinators,
          std::function<std::vector<Address>()> discover_coordinators = {});
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  Runtime& get_runtime() { return runtime_; }
  RpcClient& get_rpc_client() { return rpc_client_; }
  // Has connections of its own, so that the renewal of a lease waits behind no other request or reply.
  RpcClient& get_renewal_rpc_client() { return renewal_rpc_client_; }
  client::TaskScheduler& get_scheduler() { return scheduler_; }
  const std::vector<NodeEndpoint>& get_coordinators();
  const std::vector<Address>& get_configured_coordinators() const { return configured_coordinators_; }
  // A restored cluster has another id than its original. Zero until a story is resolved.
  ClusterId get_cluster_id() const { return routes_.get_cluster(); }
  // Returns whether a connection to a coordinator is open. A slow coordinator accepts one, unlike an unreachable one.
  bool is_connected_to_coordinator();
  NodeHealth& get_node_health() { return node_health_; }
  SharedReadState& get_read_state() { return *read_state_; }

  client::TaskId schedule_task(Duration delay, Task task) { return scheduler_.schedule_task(delay, std::move(task)); }
  void cancel_task(client::TaskId task) { scheduler_.cancel_task(task); }
  // Returns the threads that compress large batches and decompress large pages. The first call starts them.
  WorkerPool& get_compression_pool();
  // Returns zero if `time` has passed.
  Duration get_time_until(MonotonicTime time) { return std::max<Duration>(time - runtime_.get_monotonic_time(), 0ms); }

  // Returns the cached layout of a story, or asks a coordinator. Concurrent calls share one request.
  void resolve_story(const ResolveStoryRequest& request, Duration timeout, Callback<StoryLayout> callback);
  // Always asks a coordinator. The cached layout remains if that fails.
  void fetch_story_layout(const ResolveStoryRequest& request, Duration timeout, Callback<StoryLayout> callback);
  // Like fetch_story_layout, for a caller that needs only the current shards. While no coordinator answers, a keeper
  // supplies them, and the result's other fields are those of the cached layout, or else of `known_layout`.
  void fetch_story_shards(const ResolveStoryRequest& request, StoryLayout known_layout, Duration timeout,
                          Callback<StoryLayout> callback);
  bool has_cached_layout(const std::string& path, StoryId story) const;
  // Returns the cached copy, whose `expired_through` does not decrease if a coordinator with an older cache answers.
  const StoryLayout& cache_layout(const std::string& path, StoryLayout layout);
  // If `story` is set, the layout of another story with this path remains.
  void invalidate_story(const std::string& path, StoryId story = {});
  // Discards every cache of stories, chronicles and claims, because a restore may have undone what they hold.
  void handle_restore();
  uint64_t get_restore_count() const { return restore_count_; }

  // Returns the newest known route, or null. The pointer is valid until control returns to the event loop.
  const PartitionRoute* find_route(PartitionId partition) const { return routes_.find_route(partition); }
  bool has_newer_route(PartitionId partition, Epoch known_epoch) const;
  // Keeps `route` unless a newer one is known.
  void update_route(const PartitionRoute& route) { routes_.update_route(route); }
  // Asks the partition's keepers, and a coordinator if they do not help, for a route above `known_epoch` (or any
  // route, if none is known). Runs `on_done` once there is one, or after `timeout`. Concurrent calls share requests.
  void wait_for_newer_route(PartitionId partition, Epoch known_epoch, Duration timeout, Task on_done) {
    routes_.wait_for_newer_route(partition, known_epoch, timeout, std::move(on_done));
  }
  // Asks for a newer route for a short time, unless another call is asking already.
  void refresh_route(PartitionId partition) { routes_.refresh_route(partition); }
  // See RouteTable.
  std::optional<Address> select_next_keeper(std::optional<size_t>& index) { return routes_.select_next_keeper(index); }

  // Sends an idempotent request to any coordinator, retrying until `timeout`, when it reports kUnavailable.
  // Lookups are hedged, and later calls prefer the coordinator that answered first.
  template <typename Request>
  void call_coordinator(Request request, Duration timeout, Callback<typename Request::Reply> callback) {
    client::start_coordinator_call(*this, coordinator_health_, {rpc_client_, std::move(request), std::move(callback)},
                                   timeout, client::get_coordinator_hedge_delay<Request>(),
                                   client::get_max_reply_delay<Request>());
  }

  // Asks any coordinator. If that one reaches no merger, later calls prefer another.
  void list_mergers(Duration timeout, Callback<ListMergersReply> callback);
  // Makes later calls prefer another coordinator than they do now.
  void avoid_preferred_coordinator();

  // Sends an idempotent request, whose reply has a `rejection` field, to the partition's leader. Follows failovers
  // and retries every rejection except kShardEnded until `timeout`. Its other keepers relay to an unreachable leader.
  template <typename Request>
  void call_leader(PartitionId partition, Request request, Duration timeout,
                   Callback<typename Request::Reply> callback) {
    client::start_leader_call(*this, partition, {rpc_client_, std::move(request), std::move(callback)}, timeout);
  }

  // Valid once a story has been resolved.
  Timestamp estimate_cluster_time() { return convert_to_cluster_time(runtime_.get_monotonic_time()); }
  Timestamp convert_to_cluster_time(MonotonicTime time) const;
  // Takes the time in a reply as a lower bound, since the reply may have been delayed for any length of time.
  void observe_cluster_time(Timestamp cluster_time);
  // Also corrects an estimate that is ahead, given when the reply's request was sent.
  void observe_cluster_time(Timestamp cluster_time, MonotonicTime send_time);

  // The highest keeper stamp or complete_through that this client has seen. Its later appends are stamped above it.
  Timestamp get_min_timestamp() const { return *min_timestamp_; }
  void raise_min_timestamp(Timestamp timestamp);

  // These let two sessions of one client, on different threads, act as one. The first must precede this session's use.
  void share_min_timestamp(const Session& other) { min_timestamp_ = other.min_timestamp_; }
  using ResolutionObserver = std::function<void(const std::string& path, const ResolveStoryReply&)>;
  // `observer` receives each layout that a coordinator supplies.
  void observe_resolutions(ResolutionObserver observer) { resolution_observer_ = std::move(observer); }
  // Returns the cached layouts, by path.
  std::map<std::string, ResolveStoryReply> list_resolutions();
  const StoryLayout& adopt_resolution(const std::string& path, const ResolveStoryReply& reply);

 private:
  // The fields of a ResolveStoryRequest, and its timeout.
  using ResolutionKey = std::tuple<std::string, bool, StoryId, Duration>;

  struct ShardLookup {
    ResolveStoryRequest request;
    StoryLayout known_layout;
    Duration interval;
    Callback<StoryLayout> callback;  // Empty once it has run.
    std::optional<size_t> keeper_index;
  };

  void schedule_shard_lookup(const std::shared_ptr<ShardLookup>& lookup);
  // `first_fresh_number` is that of the first resolution to start after the call began.
  void join_resolution(const ResolveStoryRequest& request, Duration timeout, uint64_t first_fresh_number,
                       Callback<StoryLayout> callback);
  void request_layout(const ResolveStoryRequest& request, Duration timeout, const Callback<StoryLayout>& callback);
  void add_coordinators(const std::vector<Address>& addresses);

  Runtime& runtime_;
  RpcClient rpc_client_;
  RpcClient renewal_rpc_client_;
  client::TaskScheduler scheduler_;
  const std::vector<Address> configured_coordinators_;
  std::vector<NodeEndpoint> coordinators_;          // Their names are their addresses.
  std::vector<NodeEndpoint> aliased_coordinators_;  // The only element of `coordinators_`, and its aliases.
  std::function<std::vector<Address>()> discover_coordinators_;
  NodeHealth coordinator_health_;
  client::RouteTable routes_;
  NodeHealth node_health_;  // Of the keepers and mergers, as reads see them.
  std::unique_ptr<SharedReadState> read_state_;
  std::map<std::string, StoryLayout> layouts_;
  RequestCoalescer<ResolutionKey, StoryLayout> resolutions_;
  std::unique_ptr<WorkerPool> compression_pool_;
  Duration clock_offset_ = Duration::min();  // Estimated cluster time minus monotonic time.
  std::shared_ptr<std::atomic<Timestamp>> min_timestamp_ = std::make_shared<std::atomic<Timestamp>>();
  ResolutionObserver resolution_observer_;
  uint64_t restore_count_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog
