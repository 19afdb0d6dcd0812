#include "client/admin_operations.h"

#include <algorithm>
#include <set>
#include "client/counted_change.h"

#include "client/loss_operations.h"
#include "schema/keeper_control_messages.h"
#include "schema/merger_messages.h"

namespace storylog {
namespace {

constexpr Duration kWatermarkTimeout = 2s;
constexpr Duration kNodePollInterval = 250ms;
constexpr Duration kStatusPollInterval = 100ms;
constexpr Duration kMinStatusTimeout = 3s;  // For a request near the end of a wait.
constexpr Duration kMaxStatusWait = 24h * 365;
constexpr int kMaxCountAttemptCount = 4;
constexpr size_t kConcurrentDeletionCount = 32;

class StoryDescriber {
 public:
  StoryDescriber(client::TaskId id, Session& session, DescribeStoryReply reply, Callback<StoryDescription> callback)
      : id_(id),
        session_(session),
        layout_(std::move(reply.layout)),
        description_{.summary = std::move(reply.summary),
                     .retained_from = std::max(layout_.story.created_at, layout_.expired_through)},
        callback_(std::move(callback)) {
    for (const PartitionRoute& route : layout_.routes) session_.update_route(route);
  }

  // The mergers are asked first, so that complete_through is the newest watermark.
  void query_merger(size_t merger_index) {
    if (merger_index == layout_.mergers.size()) return query_keepers();
    const auto on_reply = [this, merger_index](const Result<TierWatermarks>& watermarks) {
      if (!watermarks) return query_merger(merger_index + 1);
      description_.merged_through = watermarks->merged_through;
      description_.archived_through = watermarks->archived_through;
      totals_ = watermarks->totals;
      counted_through_ = std::max(watermarks->merged_through, layout_.expired_through);
      query_keepers();
    };
    session_.get_rpc_client().call(
        layout_.mergers[merger_index].address,
        GetWatermarksRequest{.story = layout_.story, .expired_through = layout_.expired_through}, kWatermarkTimeout,
        on_reply);
  }

 private:
  void query_keepers() {
    description_.complete_through = Timestamp::max();
    is_merge_missed_ = false;
    queried_shards_.clear();
    for (const ShardDescriptor& shard : layout_.shards) query_shard(shard, true);
  }

  void query_shard(const ShardDescriptor& shard, bool is_in_layout) {
    if (!queried_shards_.insert(shard.id).second) return;
    ++pending_count_;
    DescribeShardRequest request{shard.partition, shard.id};
    if (totals_) request.counted_from = counted_through_;
    session_.call_leader(shard.partition, request, kWatermarkTimeout,
                         std::bind_front(&StoryDescriber::handle_shard_reply, this, is_in_layout));
  }

  void handle_shard_reply(bool is_in_layout, const Result<DescribeShardReply>& reply) {
    const bool is_known = reply && !reply->rejection;
    if (is_in_layout) {
      // An empty optional compares below every value.
      description_.complete_through = std::min(
          description_.complete_through, is_known ? std::optional(reply->description.closed_through) : std::nullopt);
    }
    if (!is_known) totals_.reset();
    if (totals_) {
      const ShardDescription& shard = reply->description;
      *totals_ += reply->totals;
      is_merge_missed_ |= shard.trimmed_through > counted_through_;
      for (const ShardPredecessor& predecessor : shard.predecessors) {
        if (predecessor.highest_timestamp >= counted_through_) query_shard(predecessor.shard, false);
      }
      for (const ShardDescriptor& successor : shard.end.value_or(ShardEnd()).successors) query_shard(successor, false);
    }
    if (--pending_count_ > 0) return;
    totals_&& is_merge_missed_ && ++attempt_count_ < kMaxCountAttemptCount ? query_merger(0) : report_description();
  }

  void report_description() {
    if (totals_ && !is_merge_missed_) {
      description_.event_count = totals_->event_count;
      description_.stored_bytes = totals_->record_bytes;
    }
    for (const ShardDescriptor& shard : layout_.shards) {
      ShardLocation location{shard.partition.value, shard.hash_range.first, shard.hash_range.last};
      if (const PartitionRoute* route = session_.find_route(shard.partition)) {
        location.leader = route->keepers.front().name;
        for (size_t index = 0; index < route->member_count; ++index)
          location.members.push_back(route->keepers[index].name);
      }
      description_.shards.push_back(std::move(location));
    }
    const auto self = session_.get_scheduler().release_task(id_);
    callback_(std::move(description_));
  }

  client::TaskId id_;
  Session& session_;
  StoryLayout layout_;
  StoryDescription description_;
  Callback<StoryDescription> callback_;
  std::set<ShardId> queried_shards_;
  size_t pending_count_ = 0;
  std::optional<EventTotals> totals_;  // Absent if a node did not answer.
  Timestamp counted_through_;          // By the merger.
  bool is_merge_missed_ = false;       // A keeper has trimmed events that the merger did not count.
  int attempt_count_ = 0;
};

void request_deletion(Session& session, const std::string& path, bool is_detached, Duration timeout,
                      Callback<void> callback) {
  const auto on_deleted = [&session, path, callback = std::move(callback)](const Result<EmptyReply>& reply) {
    session.invalidate_story(path);
    callback(reply ? Result<void>() : reply.error());
  };
  const auto on_described = [&session, path, is_detached, timeout,
                             on_deleted](const Result<DescribeStoryReply>& reply) {
    if (!reply) return on_deleted(reply.error());
    session.call_coordinator(DeleteStoryRequest{path, reply->layout.story.id, is_detached}, timeout, on_deleted);
  };
  session.call_coordinator(DescribeStoryRequest{path}, timeout, on_described);
}

class BulkDeletion {
 public:
  BulkDeletion(client::TaskId id, Session& session, DeletionList list, Duration timeout, Callback<void> callback)
      : id_(id), session_(session), list_(std::move(list)), timeout_(timeout), callback_(std::move(callback)) {}

  void start_deletions() {
    for (; !list_.paths.empty() && pending_count_ < kConcurrentDeletionCount; list_.paths.pop_back()) {
      ++pending_count_;
      request_deletion(session_, list_.paths.back(), list_.is_detached, timeout_,
                       std::bind_front(&BulkDeletion::handle_result, this, list_.is_detached));
    }
    if (pending_count_ > 0) return;
    const auto self = session_.get_scheduler().release_task(id_);
    callback_(result_);
  }

 private:
  void handle_result(bool was_detached, const Result<void>& result) {
    --pending_count_;
    if (!result && result.error().code != ErrorCode::kNotFound) {
      if (result_) result_ = result;
      if (was_detached || result.error().code != ErrorCode::kUnavailable) list_.paths.clear();
      list_.is_detached = true;
    }
    start_deletions();
  }

  client::TaskId id_;
  Session& session_;
  DeletionList list_;
  Duration timeout_;
  Callback<void> callback_;
  size_t pending_count_ = 0;
  Result<void> result_;
};

}  // namespace

void describe_story(Session& session, const std::string& path, Duration timeout, Callback<StoryDescription> callback) {
  const auto on_reply = [&session, path, callback = std::move(callback)](Result<DescribeStoryReply> reply) {
    if (!reply) return callback(reply.error());
    const auto on_described = [&session, path, callback](const Result<StoryDescription>& description) {
      // A keeper that has not answered may hold a lost range.
      if (!description || !description->complete_through) return callback(description);
      list_lost_ranges(session, path, kWatermarkTimeout, [=](const Result<std::vector<LostRange>>& ranges) {
        StoryDescription extended = *description;
        if (ranges) extended.lost_ranges = *ranges;
        callback(std::move(extended));
      });
    };
    session.get_scheduler().create_task<StoryDescriber>(session, std::move(*reply), on_described).query_merger(0);
  };
  session.call_coordinator(DescribeStoryRequest{path}, timeout, on_reply);
}

void delete_story(Session& session, const std::string& path, Duration timeout, Callback<void> callback) {
  request_deletion(session, path, /*is_detached=*/false, timeout, std::move(callback));
}

void delete_stories(Session& session, DeletionList list, Duration timeout, Callback<void> callback) {
  auto& deletion =
      session.get_scheduler().create_task<BulkDeletion>(session, std::move(list), timeout, std::move(callback));
  session.schedule_task(0ms, [&deletion] { deletion.start_deletions(); });
}

void fetch_cluster_status(Session& session, const CallbackScope& scope, Duration wait, Duration timeout,
                          Callback<ClusterStatus> callback) {
  if (wait < 0s) {
    session.schedule_task(0ms, scope.bind([wait, callback = std::move(callback)] {
      callback(make_error(ErrorCode::kInvalidArgument, "wait={} is negative", wait));
    }));
    return;
  }
  wait = std::min(wait, kMaxStatusWait);
  const MonotonicTime deadline = session.get_runtime().get_monotonic_time() + wait;
  const auto on_reply = [&session, &scope, deadline, callback = std::move(callback)](Result<ClusterStatus> status) {
    const Duration remaining = session.get_time_until(deadline);
    if (!status || status->is_healthy() || remaining <= 0s) return callback(std::move(status));
    session.schedule_task(std::min(remaining, kStatusPollInterval), scope.bind([&session, &scope, deadline, callback] {
      fetch_cluster_status(session, scope, std::max(session.get_time_until(deadline), 0ns), kMinStatusTimeout,
                           callback);
    }));
  };
  if (wait > 0s) timeout = std::max(wait, kMinStatusTimeout);
  session.call_coordinator(GetClusterStatusRequest{timeout}, timeout, scope.bind(on_reply));
}

void change_node(Session& session, const ChangeNodeRequest& request, Duration timeout, Callback<void> callback) {
  const MonotonicTime deadline = session.get_runtime().get_monotonic_time() + timeout;
  const auto on_reply = [&session, request, deadline,
                         callback = std::move(callback)](const Result<ChangeNodeReply>& reply) {
    if (!reply) return callback(reply.error());
    if (reply->is_finished) return callback({});
    if (session.get_time_until(deadline) < 2 * kNodePollInterval) {
      return callback(make_error(ErrorCode::kUnavailable,
                                 "node {:?} is still draining; repeat the command to wait longer. A merger that is not "
                                 "live cannot finish its drain: start it, or remove it with --lost",
                                 request.name));
    }
    // No record has this count, so a poll writes nothing until there is something to change.
    const ChangeNodeRequest poll{request.name, request.change, UINT64_MAX};
    session.schedule_task(kNodePollInterval, [&session, poll, deadline, callback] {
      change_node(session, poll, session.get_time_until(deadline), callback);
    });
  };
  send_counted_change(session, request, timeout, on_reply);
}

}  // namespace storylog
