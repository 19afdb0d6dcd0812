#include "keeper/shards/shard_transfer.h"

#include "client/session.h"
#include "core/coverage.h"
#include "core/logging.h"
#include "keeper/route_refresh.h"

namespace storylog::keeper {
namespace {

constexpr size_t kBaseIdBatchSize = 8192;
constexpr size_t kBaseScannedCountPerHandoff = 524288;  // Shared by the concurrent requests to all successors.
constexpr size_t kCatchUpFactor = 4;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kPrefetchInterval = 20ms;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kMaxDeferralDelay = 1s;

}  // namespace

ShardTransfer::ShardTransfer(PartitionContext& partition, const ShardRecord& source, ShardDescriptor successor,
                             Task on_progress)
    : partition_(partition),
      source_(source.shard.id),
      successor_(successor),
      on_progress_(std::move(on_progress)),
      base_scanned_count_(kBaseScannedCountPerHandoff / source.successors.size()),
      is_successor_created_(source.has_ended()),
      delivered_through_(source.prefetched_ids_through),
      last_committed_end_(partition.state.find_shard(source_)->ids->get_committed_end_sequence()),
      timer_(partition.keeper.node.runtime.create_timer()) {
  refresh_route(partition_.keeper, successor_.partition, scope_);
  timer_->start(0ms, [this] { send_request(); });
}

uint64_t ShardTransfer::collect_ids(const StoryIds& ids, TransferShardRequest& request) {
  if (successor_.partition == partition_.id) return ids.get_committed_end_sequence();
  const IdTable& table = ids.get_table();
  uint64_t sequence = next_sequence_;
  if (sequence < table.get_first_sequence()) {
    sequence = table.get_first_sequence();
    skipped_ids_through_ = ids.get_trim_point();
  }
  // An id batch grows with the ids that arrived since the previous one. A fixed size would never catch up when commits
  // are slow, which is when a shard needs to be split.
  const uint64_t committed_end = ids.get_committed_end_sequence();
  const uint64_t extra_count = kCatchUpFactor * (committed_end - std::exchange(last_committed_end_, committed_end));
  if (!is_successor_created_) return sequence;
  const uint64_t end_sequence = std::min(committed_end, sequence + base_scanned_count_ + extra_count);
  const size_t max_count = std::min(kBaseIdBatchSize + extra_count, kMaxTransferredIdCount);
  const bool is_owner = is_id_owner(successor_);
  const Registration* last_registration = nullptr;
  for (size_t count = 0; sequence < end_sequence && count < max_count; ++sequence) {
    const IdEntry entry = table.get_entry(sequence);
    if (entry.record.timestamp < skipped_ids_through_) continue;
    if (entry.is_registration) {
      // A bound comes from another clock, so it may lie below `delivered_through_` although it is new.
      if (!is_owner) continue;
      const Registration* registration = &ids.get_registration(entry.record);
      if (std::exchange(last_registration, registration) != registration)
        request.registrations.push_back(encode_registration(*registration, {}));
      request.registrations.back().append(view_bytes(entry.record.fingerprint));
      ++count;
    } else if (entry.record.timestamp >= delivered_through_ &&
               ((is_owner && entry.needs_id_record) ||
                successor_.hash_range.contains(get_routing_hash(entry.record.fingerprint)))) {
      append_id_entry(request.ids, entry);
      ++count;
    }
  }
  return sequence;
}

void ShardTransfer::send_request() {
  if (is_request_in_flight_ || is_successor_open_) return;
  const StoredShard& source = *partition_.state.find_shard(source_);
  TransferShardRequest request{.story = source.record.story,
                               .shard = successor_,
                               .deadline = partition_.state.get_clock() + kShardOpenTimeout,
                               .is_first = !is_successor_created_,
                               .is_deferrable = is_prefetching_ && source.record.is_open()};
  Progress progress{.next_sequence = collect_ids(*source.ids, request)};
  request.skipped_ids_through = skipped_ids_through_;
  if (progress.next_sequence == source.ids->get_committed_end_sequence()) {
    progress.prefetched_through = source.record.get_closed_through(partition_.state.get_clock());
    progress.is_successor_open = source.record.has_ended();
    if (progress.is_successor_open) request.inheritance = source.record.get_inheritance();
  }

  timer_->cancel();
  is_request_in_flight_ = true;
  partition_.keeper.session.call_leader(successor_.partition, std::move(request), kRequestTimeout,
                                        scope_.bind([this, progress](const Result<TransferShardReply>& reply) {
                                          is_request_in_flight_ = false;
                                          reply ? handle_success(progress, *reply) : handle_failure(reply.error());
                                        }));
}

void ShardTransfer::stop_prefetching() {
  STORYLOG_CHECK(prefetched_through_.has_value(), "shard={}", successor_.id);
  is_prefetching_ = false;
  timer_->cancel();
}

void ShardTransfer::handle_success(const Progress& progress, const TransferShardReply& reply) {
  STORYLOG_CHECK(progress.next_sequence >= next_sequence_ && !is_successor_open_, "shard={}", successor_.id);
  if (!reply.deferral_cause.empty()) return handle_deferral(reply.deferral_cause);
  deferral_delay_ = {};
  is_successor_created_ = true;
  next_sequence_ = progress.next_sequence;
  prefetched_through_ = progress.prefetched_through;
  is_successor_open_ = progress.is_successor_open;
  is_successor_loading_filters_ = reply.is_loading_filters;
  if (!prefetched_through_ || !partition_.state.find_shard(source_)->record.is_open()) {
    send_request();
  } else if (is_prefetching_) {
    timer_->start(kPrefetchInterval, [this] { send_request(); });
  }
  on_progress_();
}

void ShardTransfer::handle_deferral(const std::string& cause) {
  STORYLOG_COVER("keeper.transfer_deferred");
  prefetched_through_.reset();
  // The source has ended since the request was sent, so its appends wait for the remaining ids.
  if (!is_prefetching_) return send_request();
  if (deferral_delay_ == 0ns)
    STORYLOG_LOG(kInfo, "transfer from shard={} to shard={} waits: {}", source_, successor_.id, cause);
  deferral_delay_ = std::clamp(2 * deferral_delay_, kRetryDelay, kMaxDeferralDelay);
  timer_->start(deferral_delay_, [this] { send_request(); });
}

void ShardTransfer::handle_failure(const Error& error) {
  STORYLOG_COVER("keeper.transfer_retried");
  STORYLOG_LOG(kWarning, "transfer from shard={} to shard={} failed: {}", source_, successor_.id, error);
  prefetched_through_.reset();
  if (error.code == ErrorCode::kNotFound) {
    is_successor_created_ = false;
    delivered_through_ = {};
    next_sequence_ = 0;
  }
  refresh_route(partition_.keeper, successor_.partition, scope_);
  timer_->start(error.code == ErrorCode::kUnavailable ? kRetryDelay : kRequestTimeout, [this] { send_request(); });
}

}  // namespace storylog::keeper
