#include "client/read/sources/shard_source.h"

#include <algorithm>
#include <limits>

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr Duration kHedgeDelay = 100ms;
// Twice the time within which a failover is expected to finish.
constexpr Duration kBarrierTimeout = 1s;
constexpr Duration kExpectedRecoveryDuration = 500ms;

PartitionFeed& get_feed(Session& session, PartitionId partition) {
  return session.get_read_state().feeds.try_emplace(partition, session, partition).first->second;
}

}  // namespace

ShardSource::ShardSource(ReadContext& context, const StorySelection& story, IdFloorCheck& id_floor_check,
                         Observer& observer, const ShardDescriptor& shard, StoryPosition position,
                         Timestamp handoff_time)
    : PageSource(context, story, id_floor_check, std::move(position), context.get_parameters().end),
      observer_(observer),
      shard_(shard),
      feed_(get_feed(context.get_session(), shard.partition)),
      is_caught_up_(handoff_time != Timestamp()),
      open_duration_(story.layout.story.get_open_duration()) {
  buffer_.set_floor(handoff_time);
  const SelectionMode mode = story.selection.mode;
  if (context.is_follow() || mode == SelectionMode::kLast || mode == SelectionMode::kOperationIds)
    call_.prefer_leader();
}

ShardSource::~ShardSource() { end_subscription(); }

void ShardSource::choose_replica(Timestamp page_start, Timestamp closed_through) {
  const Timestamp page_end = buffer_.get_fetch_position().timestamp;
  if (page_end >= closed_through) return call_.prefer_leader();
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
  next_request_.reset();
  end_request();
  end_subscription();
  is_caught_up_ = false;
}

void ShardSource::request_page() {
  if (phase_ != Phase::kAbandoned && evict_buffer()) handle_position_change();
  if (buffer_.has_fetched_all()) return end_subscription();
  if (has_failed_ || phase_ == Phase::kBarrier || !buffer_.should_fetch()) return;
  if (phase_ == Phase::kFinal && is_caught_up_) {
    if (context_.get_remaining_wait(open_duration_) == 0ns) return start_barrier();
    if (can_subscribe_ && subscription_id_ == 0)
      subscription_id_ = feed_.add_subscription(*this, context_, story_.filter, open_duration_);
  }
  if (subscription_id_ != 0 || call_.is_active() || !acquire_request_slot()) return;
  const Duration timeout = context_.get_parameters().timeout;
  call_.start_call(kHedgeDelay, can_skip_remainder() ? std::min(timeout, kBarrierTimeout) : timeout);
}

void ShardSource::end_subscription() {
  pushed_pages_.discard_pages();
  if (subscription_id_ == 0) return;
  id_floor_check_.record_shard_progress(shard_.id, buffer_.get_final_through());
  feed_.remove_subscription(std::exchange(subscription_id_, 0));
}

ShardSubscription ShardSource::describe_subscription() const {
  return {.shard = shard_.id,
          .position = buffer_.get_fetch_position(),
          .dictionary_hashes = dictionary_cache_.list_hashes()};
}

void ShardSource::handle_release() {
  pushed_pages_.discard_pages();
  subscription_id_ = 0;
  can_subscribe_ = false;
  schedule_update();
}

void ShardSource::handle_page(FeedPage page, SharedBytes attachment) {
  id_floor_check_.record_floor(page.ids_expired_through);
  if (const auto& observer = context_.get_parameters().id_expiry_observer) observer(page.ids_expired_through);
  DictionaryList dictionaries =
      dictionary_cache_.add_dictionaries(dictionary_cache_.get_dictionaries(), std::exchange(page.dictionaries, {}));
  pushed_pages_.add_page(std::move(page), std::move(attachment), std::move(dictionaries), buffer_.get_fetch_position(),
                         story_.filter);
}

bool ShardSource::defer_progress(Timestamp closed_through) {
  return pushed_pages_.extend_last_page(std::min(closed_through, buffer_.get_end()));
}

void ShardSource::handle_decoded_page(const ReadShardReply& reply, Result<SharedBytes> records) {
  if (!records || !buffer_page(reply, std::move(*records)) || !buffer_.should_fetch()) {
    STORYLOG_COVER("read.subscription_ended");
    return handle_position_change();
  }
  schedule_update();
}

void ShardSource::start_barrier() {
  call_.cancel_call();
  release_request_slot();
  end_subscription();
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
  std::shared_ptr<PageRequest> page = std::move(next_request_);
  if (!page || page->node != node || page->request.position != buffer_.get_fetch_position() || includes_provisional())
    page = send_request(node, buffer_.get_fetch_position());
  page->on_reply = call_.get_scope().bind(std::bind_front(&ShardSource::decode_reply, this));
  if (page->reply) context_.get_session().get_runtime().post_task([page] { page->on_reply(*page); });
}

std::shared_ptr<ShardSource::PageRequest> ShardSource::send_request(const NodeEndpoint& node,
                                                                    const StoryPosition& position) {
  ReadShardRequest request{.partition = shard_.partition,
                           .shard = shard_.id,
                           .position = position,
                           .end = context_.get_parameters().end,
                           .filter = story_.filter,
                           .max_bytes = buffer_.get_page_size_bytes(),
                           .includes_provisional = includes_provisional(),
                           .includes_lost_range = story_.skips_lost,
                           .dictionary_hashes = dictionary_cache_.list_hashes(),
                           .selection = story_.selection};
  auto page =
      std::make_shared<PageRequest>(PageRequest{node, std::move(request), dictionary_cache_.get_dictionaries()});
  context_.get_session().get_rpc_client().call(node.address, page->request, HedgedCall::kAttemptTimeout,
                                               [page](Result<ReadShardReply> reply, SharedBytes attachment) {
                                                 page->reply = std::move(reply);
                                                 page->attachment = std::move(attachment);
                                                 if (page->on_reply) page->on_reply(*page);
                                               });
  return page;
}

void ShardSource::decode_reply(PageRequest& page) {
  Result<ReadShardReply>& reply = page.reply.value();
  if (reply && reply->rejection && reply->rejection->reason == RejectionReason::kShardNotOpen) {
    // A successor is expected to be unknown at first. Any other shard may have been removed.
    if (!std::exchange(is_reported_unknown_, true) && buffer_.get_floor() == Timestamp()) story_.refresh_layout();
  }
  if (reply)
    context_.get_allowance().record_reply(reply->rejection && reply->rejection->reason == RejectionReason::kOverloaded);
  if (!call_.check_reply(shard_.partition, page.node.name, reply)) return;
  Session& session = context_.get_session();
  session.get_read_state().last_page_times[shard_.partition] = session.get_runtime().get_monotonic_time();
  const DictionaryList dictionaries =
      dictionary_cache_.add_dictionaries(page.dictionaries, std::exchange(reply->dictionaries, {}));
  if (!is_large_page(*reply, page.attachment))
    return handle_reply(page.node.name, *reply,
                        decode_page(page.request, *reply, std::move(page.attachment), dictionaries));

  context_.get_usage().last_large_page_time = session.get_runtime().get_monotonic_time();
  is_decoding_ = true;
  // A follow may change replicas after each page.
  if (!context_.is_follow() && phase_ == Phase::kFinal && context_.get_usage().has_spare_memory() &&
      reply->next_position.timestamp < std::min(reply->closed_through, page.request.end))
    next_request_ = send_request(page.node, reply->next_position);
  decode_large_page(session, page.request, std::move(*reply), std::move(page.attachment), dictionaries,
                    call_.get_scope().bind(std::bind_front(&ShardSource::handle_reply, this, page.node.name)));
}

void ShardSource::handle_reply(const std::string& node_name, const ReadShardReply& reply, Result<SharedBytes> records) {
  is_decoding_ = false;
  if (!records) return call_.report_failure(node_name, records.error());
  is_reported_unknown_ = false;
  id_floor_check_.record_shard_reply(shard_.id, reply);
  if (buffer_.get_fetch_position().timestamp < reply.trimmed_through) {
    call_.report_success(node_name);
    end_request();
    // The mergers serve a deleted story until they collect it.
    if (reply.shard_end && reply.shard_end->successors.empty()) observer_.handle_shard_end(*reply.shard_end);
    return observer_.handle_trim(reply.trimmed_through);
  }
  if (const auto& observer = context_.get_parameters().id_expiry_observer) observer(reply.ids_expired_through);
  if (story_.skips_lost) {
    if (const auto& observer = context_.get_parameters().loss_time_observer) observer(reply.last_loss_at);
    context_.report_lost_range(story_.layout.story.path, reply.lost_range);
  } else if (const Timestamp position = buffer_.get_fetch_position().timestamp;
             reply.lost_range.contains(position) && position < context_.get_parameters().end) {
    call_.report_success(node_name);
    end_request();
    has_failed_ = true;
    return observer_.handle_lost_range(reply.lost_range);
  }
  if (is_overdue(reply)) call_.report_lag(node_name);
  if (includes_provisional() && is_behind_barrier(reply)) {
    STORYLOG_COVER("read.replica_behind_barrier");
    return call_.report_failure(node_name, {ErrorCode::kUnavailable, "the replica lags behind its leader"});
  }

  const Timestamp page_start = buffer_.get_fetch_position().timestamp;
  if (const Result<void> buffered = buffer_page(reply, std::move(*records)); !buffered)
    return call_.report_failure(node_name, buffered.error());
  call_.report_success(node_name);
  accept_page(reply);
  if (context_.is_follow()) choose_replica(page_start, reply.closed_through);
  if (context_.is_follow() && !is_caught_up_ && shard_.routes_by_writer) buffer_.reserve_prefetch_budget();
  is_caught_up_ ? end_request() : prefetch_next_page();
}

Result<void> ShardSource::buffer_page(const ReadShardReply& reply, SharedBytes records) {
  const bool has_records = !records.empty();
  if (reply.record_locations.empty()) {
    if (auto valid = buffer_.append_page(std::move(records), reply.next_position, reply.closed_through); !valid)
      return valid;
  } else {
    buffer_.allow_large_pages();
    buffer_.append_valid_page(std::move(records), load_array<RecordLocation>(reply.record_locations),
                              reply.next_position, reply.closed_through);
  }
  if (has_records) check_id_floor();
  return {};
}

void ShardSource::accept_page(const ReadShardReply& reply) {
  const StoryPosition closed_position{reply.closed_through, {}};
  is_caught_up_ = buffer_.get_fetch_position() >= closed_position;
  can_subscribe_ = true;
  open_duration_ = reply.open_duration;
  // The next replica must have the events in favour of which this one has omitted earlier ones.
  if (includes_provisional() && story_.selection.mode == SelectionMode::kLast)
    barrier_index_ = std::max(barrier_index_, reply.applied_index);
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

bool ShardSource::can_skip_remainder() const {
  // The earlier pages may have omitted events because the remainder has later ones.
  const SelectionMode mode = story_.selection.mode;
  if (mode == SelectionMode::kLast || mode == SelectionMode::kLatest) return false;
  // The last page may be from a replica that lacks final events which another one has reported.
  return phase_ == Phase::kLeaderless && is_caught_up_ &&
         buffer_.get_fetch_position().timestamp >= buffer_.get_closed_through();
}

void ShardSource::handle_call_failure(const Error& error) {
  end_request();
  // The replicas are busy with the session's other requests, so the update sends this one again.
  Session& session = context_.get_session();
  if (error.code == ErrorCode::kUnavailable && call_.get_last_failure().code == ErrorCode::kOverloaded &&
      session.get_time_until(session.get_read_state().last_page_times[shard_.partition] +
                             context_.get_parameters().timeout) > 0ns)
    return;
  if (can_skip_remainder() && error.code == ErrorCode::kUnavailable) {
    STORYLOG_COVER("read.open_range_unreachable");
    phase_ = Phase::kAbandoned;
    buffer_.mark_remainder_unreadable();
    return estimate_closing_time(0ns, true);
  }
  context_.fail_read(make_error(error.code, "cannot read story {} from partition={}: {}", story_.layout.story.path,
                                shard_.partition, error.message));
}

}  // namespace storylog
