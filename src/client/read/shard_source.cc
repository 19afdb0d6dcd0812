#include "client/read/shard_source.h"

#include <algorithm>
#include <limits>

#include "core/coverage.h"
#include "core/names.h"

namespace storylog {
namespace {

constexpr Duration kHedgeDelay = 100ms;
// A session with fewer sources in a partition polls each, which takes one request per event instead of three.
constexpr size_t kMinWatchedSourceCount = 8;
// Twice the time within which a failover is expected to finish.
constexpr Duration kBarrierTimeout = 1s;
constexpr Duration kExpectedRecoveryDuration = 500ms;

}  // namespace

ShardSource::ShardSource(ReadContext& context, const StorySelection& story, Observer& observer,
                         const ShardDescriptor& shard, StoryPosition position, Timestamp handoff_time)
    : PageSource(context, story, std::move(position), context.get_parameters().end),
      observer_(observer),
      shard_(shard),
      partition_reads_(context.get_session().get_read_state().partitions[shard.partition]),
      is_caught_up_(handoff_time != Timestamp()),
      open_duration_(story.layout.story.get_open_duration()) {
  buffer_.set_floor(handoff_time);
  if (context.is_follow()) prefer_live_replica();
  ++partition_reads_.source_count;
}

ShardSource::~ShardSource() {
  leave_watch();
  --partition_reads_.source_count;
}

void ShardSource::prefer_live_replica() {
  // The leader is the busiest replica, and its earlier commits matter little to a paced follow.
  context_.get_pacer().was_paced() ? call_.prefer_follower() : call_.prefer_leader();
}

void ShardSource::choose_replica(Timestamp page_start, Timestamp closed_through) {
  const Timestamp page_end = buffer_.get_fetch_position().timestamp;
  if (page_end >= closed_through) return prefer_live_replica();
  // A follow catches up only as fast as its slowest shard, so each must send well above the rate of its appends.
  const Duration latency = context_.get_session().get_runtime().get_monotonic_time() - attempt_time_;
  if (2 * latency > page_end - page_start) call_.prefer_next_member();
}

// While large pages keep arriving, the client's own network or CPU causes the delay, and a second copy would add to it.
bool ShardSource::admit_hedge() {
  if (is_decoding_) return false;
  const MonotonicTime now = context_.get_session().get_runtime().get_monotonic_time();
  return is_caught_up_ || now >= context_.get_usage().last_large_page_time + kHedgeDelay / 2;
}

void ShardSource::skip_to(Timestamp timestamp) {
  if (buffer_.get_fetch_position().timestamp < timestamp) handle_position_change();
  buffer_.skip_to(timestamp);
}

void ShardSource::handle_position_change() {
  end_request();
  leave_watch();
  is_caught_up_ = false;
}

void ShardSource::request_page() {
  if (phase_ != Phase::kAbandoned && buffer_.evict_if_over_budget()) handle_position_change();
  if (buffer_.has_fetched_all()) return leave_watch();
  if (has_failed_ || phase_ == Phase::kBarrier || !buffer_.should_fetch()) return;
  if (phase_ == Phase::kFinal && is_caught_up_) return wait_for_close();
  if (call_.is_active() || !acquire_request_slot()) return;
  const Duration timeout = context_.get_parameters().timeout;
  wait_through_ = {};
  max_wait_ = {};
  call_.start_call(kHedgeDelay, phase_ == Phase::kLeaderless ? std::min(timeout, kBarrierTimeout) : timeout);
}

void ShardSource::wait_for_close() {
  const Duration remaining_wait = context_.get_remaining_wait(open_duration_);
  if (remaining_wait == 0ns) return start_barrier();
  if (watch_ == nullptr && should_join_watch()) join_watch();
  if (watch_ != nullptr) {
    const Timestamp wait_through = context_.choose_wait_through(buffer_.get_final_through());
    return watch_->set_wake_clock(subscription_, wait_through + open_duration_);
  }

  const Timestamp wait_through = choose_wait_through();
  if (call_.is_active() && wait_through_ <= wait_through) return;
  wait_through_ = wait_through;
  max_wait_ = std::min(remaining_wait, kLongPollDuration);
  call_.start_call(kLongPollHedgeDelay, context_.get_parameters().timeout + max_wait_);
}

Timestamp ShardSource::choose_wait_through() {
  const Timestamp final_through = buffer_.get_final_through();
  const FollowPacer& pacer = context_.get_pacer();
  // Another shard's next event needs this shard's progress, and replacing an idle request then costs a second one.
  if (context_.get_usage().source_count > 1 && pacer.is_busy(final_through))
    return pacer.get_min_page_end(final_through);
  const Timestamp wait_through = context_.choose_wait_through(final_through);
  if (call_.is_active() || wait_through < compute_idle_progress_time(final_through)) return wait_through;
  Timestamp& progress_time = partition_reads_.progress_time;
  if (partition_reads_.source_count == 1 || progress_time <= final_through) progress_time = wait_through;
  return std::min(wait_through, progress_time);
}

bool ShardSource::should_join_watch() const {
  return idle_index_ && partition_reads_.source_count >= kMinWatchedSourceCount &&
         (was_last_page_empty_ || !context_.is_follow());
}

void ShardSource::join_watch() {
  Session& session = context_.get_session();
  call_.cancel_call();
  watch_ = &session.get_read_state().watches.try_emplace(shard_.partition, session, shard_.partition).first->second;
  subscription_ =
      watch_->add_shard({this, &context_, story_.index, shard_.id,
                         std::string(get_chronicle_name(story_.layout.story.path)), *idle_index_, open_duration_});
}

void ShardSource::leave_watch() {
  if (watch_ != nullptr) watch_->remove_shard(subscription_);
  handle_shard_change();
}

void ShardSource::handle_shard_change() {
  watch_ = nullptr;
  idle_index_.reset();
}

void ShardSource::handle_idle_progress(Timestamp closed_through) {
  was_last_page_empty_ = true;
  buffer_.record_progress({std::min(closed_through, buffer_.get_end())}, closed_through);
}

void ShardSource::start_barrier() {
  call_.cancel_call();
  leave_watch();
  const ReadParameters& parameters = context_.get_parameters();
  const BarrierIndexes& known_indexes = parameters.barrier_indexes;
  if (known_indexes.contains(shard_.partition))
    return finish_barrier(Phase::kProvisional, known_indexes.at(shard_.partition));

  // A read up to "now" must show every acknowledged event, so it cannot do without the leader.
  const bool requires_leader = !known_indexes.empty();
  const auto on_reply = [this, requires_leader](const Result<ResolveNowReply>& reply) {
    if (!reply) return requires_leader ? handle_call_failure(reply.error()) : finish_barrier(Phase::kLeaderless, 0);
    // A rejection means that the shard has ended, so only a replica that knows of the end has all its events.
    finish_barrier(Phase::kProvisional, reply->rejection ? std::numeric_limits<LogIndex>::max() : reply->index);
  };
  phase_ = Phase::kBarrier;
  context_.get_session().call_leader(
      shard_.partition, ResolveNowRequest{shard_.partition, shard_.id},
      requires_leader ? parameters.timeout : std::min(parameters.timeout, kBarrierTimeout), scope_.bind(on_reply));
}

void ShardSource::finish_barrier(Phase next_phase, LogIndex barrier_index) {
  phase_ = next_phase;
  barrier_index_ = barrier_index;
  schedule_update();
}

void ShardSource::send_attempt(const NodeEndpoint& node) {
  attempt_time_ = context_.get_session().get_runtime().get_monotonic_time();
  is_decoding_ = false;
  ReadShardRequest request{.partition = shard_.partition,
                           .shard = shard_.id,
                           .position = buffer_.get_fetch_position(),
                           .end = context_.get_parameters().end,
                           .filter = story_.filter,
                           .max_bytes = buffer_.get_page_size_bytes(),
                           .includes_provisional = includes_provisional(),
                           .wait_through = wait_through_,
                           .max_wait = max_wait_,
                           .includes_lost_range = story_.skips_lost,
                           .min_page_end = context_.get_pacer().get_min_page_end(buffer_.get_final_through())};
  request.selection = story_.selection;
  const DictionaryList listed_dictionaries = dictionary_cache_.prepare_request(request);
  context_.get_session().get_rpc_client().call(
      node.address, request, max_wait_ + HedgedCall::kAttemptTimeout,
      call_.get_scope().bind([this, node_name = node.name, request, listed_dictionaries](Result<ReadShardReply> reply,
                                                                                         SharedBytes attachment) {
        if (reply && reply->rejection && reply->rejection->reason == RejectionReason::kShardNotOpen) {
          // A successor is expected to be unknown at first. Any other shard may have been removed.
          if (!std::exchange(is_reported_unknown_, true) && buffer_.get_floor() == Timestamp()) story_.refresh_layout();
        }
        if (!call_.check_reply(shard_.partition, node_name, reply)) return;
        const DictionaryList dictionaries = dictionary_cache_.accept_reply(*reply, listed_dictionaries);
        if (!is_large_page(*reply, attachment))
          return handle_reply(node_name, *reply, decode_page(request, *reply, std::move(attachment), dictionaries));
        decode_in_background(node_name, request, std::move(*reply), std::move(attachment), dictionaries);
      }));
}

void ShardSource::decode_in_background(const std::string& node_name, const ReadShardRequest& request,
                                       ReadShardReply reply, SharedBytes attachment,
                                       const DictionaryList& dictionaries) {
  Session& session = context_.get_session();
  context_.get_usage().last_large_page_time = session.get_runtime().get_monotonic_time();
  is_decoding_ = true;
  decode_large_page(session, request, std::move(reply), std::move(attachment), dictionaries,
                    call_.get_scope().bind(std::bind_front(&ShardSource::handle_reply, this, node_name)));
}

void ShardSource::handle_reply(const std::string& node_name, const ReadShardReply& reply, Result<SharedBytes> records) {
  is_decoding_ = false;
  if (!records) return call_.report_failure(node_name, records.error());
  is_reported_unknown_ = false;
  if (buffer_.get_fetch_position().timestamp < reply.trimmed_through) {
    call_.report_success(node_name);
    end_request();
    // The mergers serve a deleted story until they collect it.
    if (reply.shard_end && reply.shard_end->successors.empty()) observer_.handle_shard_end(*reply.shard_end);
    return observer_.handle_trim(reply.trimmed_through);
  }
  if (story_.skips_lost) {
    context_.report_lost_range(story_.layout.story.path, reply.lost_range);
  } else if (const Timestamp position = buffer_.get_fetch_position().timestamp;
             reply.lost_range.contains(position) && position < context_.get_parameters().end) {
    call_.report_success(node_name);
    end_request();
    has_failed_ = true;
    return observer_.handle_lost_range(reply.lost_range);
  }
  if (is_overdue(reply)) call_.report_lag(node_name);
  if (includes_provisional()) {
    if (is_behind_barrier(reply)) {
      STORYLOG_COVER("read.replica_behind_barrier");
      return call_.report_failure(node_name, {ErrorCode::kUnavailable, "the replica lags behind its leader"});
    }
  } else if (reply.next_position <= buffer_.get_fetch_position() &&
             reply.closed_through <= buffer_.get_closed_through()) {
    return handle_stall(node_name);
  }

  was_last_page_empty_ = records->empty();
  const Timestamp page_start = buffer_.get_fetch_position().timestamp;
  if (reply.record_locations.empty()) {
    const Result<void> appended = buffer_.append_page(std::move(*records), reply.next_position, reply.closed_through);
    if (!appended) return call_.report_failure(node_name, appended.error());
  } else {
    buffer_.allow_large_pages();
    buffer_.append_valid_page(std::move(*records), load_array<RecordLocation>(reply.record_locations),
                              reply.next_position, reply.closed_through);
  }
  call_.report_success(node_name);
  accept_page(reply);
  if (context_.is_follow()) choose_replica(page_start, reply.closed_through);
  if (context_.is_follow() && !is_caught_up_ && shard_.routes_by_writer) buffer_.reserve_prefetch_budget();
  is_caught_up_ ? end_request() : prefetch_next_page();
}

void ShardSource::handle_stall(const std::string& node_name) {
  if (!is_caught_up_) {
    is_caught_up_ = true;
    return end_request();
  }
  STORYLOG_COVER("read.replica_stalled");
  wait_through_ = buffer_.get_final_through() + 1ns;
  call_.report_stall(node_name);
}

void ShardSource::accept_page(const ReadShardReply& reply) {
  const StoryPosition closed_position{reply.closed_through, {}};
  is_caught_up_ = buffer_.get_fetch_position() >= closed_position;
  const bool is_idle = is_caught_up_ && reply.closed_through == buffer_.get_closed_through() &&
                       reply.highest_timestamp < buffer_.get_fetch_position().timestamp;
  open_duration_ = reply.open_duration;
  if (context_.is_follow() && !reply.shard_end)
    context_.get_pacer().record_page(reply.closed_through, reply.page_interval, !was_last_page_empty_);
  idle_index_ = is_idle ? std::optional(reply.applied_index) : std::nullopt;
  if (includes_provisional() && buffer_.get_fetch_position() > closed_position && buffer_.freeze_progress()) {
    estimate_closing_time(reply.close_delay, phase_ == Phase::kLeaderless || is_overdue(reply));
  }
  for (const ShardPredecessor& predecessor : reply.predecessors) observer_.handle_predecessor(predecessor.shard);
  if (reply.shard_end) observer_.handle_shard_end(*reply.shard_end);
}

bool ShardSource::is_behind_barrier(const ReadShardReply& reply) const {
  return reply.closed_through < buffer_.get_closed_through() ||
         context_.get_tracker().is_replica_behind(reply.closed_through) ||
         (!reply.shard_end && reply.applied_index < barrier_index_);
}

bool ShardSource::is_overdue(const ReadShardReply& reply) const {
  return reply.closed_through < reply.cluster_time - reply.open_duration - kMaxReplicaLag;
}

void ShardSource::estimate_closing_time(Duration close_delay, bool is_leader_overdue) {
  Session& session = context_.get_session();
  const Duration delay = open_duration_ + close_delay;
  const Timestamp due_time = std::min(context_.get_parameters().end, Timestamp::max() - delay) + delay;
  const Duration min_delay = is_leader_overdue ? kExpectedRecoveryDuration : close_delay;
  context_.get_tracker().raise_closing_time(std::max(due_time, session.estimate_cluster_time() + min_delay));

  const PartitionRoute* route = session.find_route(shard_.partition);
  if (is_leader_overdue && route != nullptr && !route->keepers.empty()) {
    STORYLOG_COVER("read.keeper_overdue");
    context_.get_tracker().add_overdue_keeper(route->keepers.front().name);
  }
}

void ShardSource::handle_call_delay() {
  context_.get_session().refresh_route(shard_.partition);
  if (is_reported_unknown_) story_.refresh_layout();
}

void ShardSource::handle_call_failure(const Error& error) {
  end_request();
  if (phase_ == Phase::kLeaderless && is_caught_up_ && error.code == ErrorCode::kUnavailable) {
    STORYLOG_COVER("read.open_range_unreachable");
    phase_ = Phase::kAbandoned;
    buffer_.abandon_remainder();
    return estimate_closing_time(0ns, true);
  }
  context_.fail_read(make_error(error.code, "cannot read story {} from partition={}: {}", story_.layout.story.path,
                                shard_.partition, error.message));
}

}  // namespace storylog
