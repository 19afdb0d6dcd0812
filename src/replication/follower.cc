#include "replication/follower.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "replication/failover/membership.h"
#include "replication/log/entry_batch.h"

namespace storylog {

bool Follower::handle_replicate(const ReplicateRequest& request, const SharedBytes& payloads,
                                const Responder<ReplicaStatus>& responder) {
  if (auto stored = store_entries(request, payloads); !stored) {
    responder.send_error(stored.error());
    return false;
  }
  has_normal_peers_ = request.has_normal_peers;
  state_.advance_commit_index(epoch_, std::min(request.commit_index, log_end_));
  state_.context.wal.wait_for_sync(scope_.bind([this, epoch = request.epoch, responder] {
    if (auto current = check_epoch(epoch); !current) return responder.send_error(current.error());
    responder.send_reply(state_.get_status());
  }));
  if (!request.entries.empty())
    state_.context.schedule_sync(request.entries.back().clock, request.slot_interval, SyncPacer::Role::kFollower);
  return true;
}

Result<void> Follower::check_epoch(Epoch epoch) const {
  if (epoch > fenced_epoch_ && epoch >= epoch_ && epoch >= get_active_epoch(state_.key.get_record()).number) return {};
  STORYLOG_COVER("replication.entry_after_fence");
  return make_error(ErrorCode::kUnavailable, "epoch {} of partition {} is fenced", epoch, state_.partition);
}

Result<void> Follower::store_entries(const ReplicateRequest& request, const SharedBytes& payloads) {
  if (auto current = check_epoch(request.epoch); !current) return current;
  const auto entries = decode_entries(request.first_index, request.entries, payloads);
  if (!entries) return entries.error();
  if (request.epoch > epoch_) {
    epoch_ = request.epoch;
    log_end_ = request.base_index;
  }
  if (request.first_index > log_end_ + 1) {
    return make_error(ErrorCode::kUnavailable, "first_index={} leaves a gap after log_end={}", request.first_index,
                      log_end_);
  }
  ClusterClock& clock = state_.context.node.clock;
  const Timestamp clock_limit = clock.get_time() + clock.get_max_offset();
  for (const LogEntry& entry : *entries) {
    if (entry.index <= log_end_) continue;
    // A committed entry closes time ranges permanently, so one from the future must not commit.
    if (entry.clock > clock_limit) {
      STORYLOG_COVER("replication.entry_clock_ahead");
      return make_error(ErrorCode::kUnavailable, "entry clock {} is above this keeper's limit of {}", entry.clock,
                        clock_limit);
    }
    STORYLOG_CHECK(entry.index == log_end_ + 1 && epoch_ == request.epoch, "index={} log_end={}", entry.index,
                   log_end_);
    state_.store.add_entry(epoch_, entry);
    log_end_ = entry.index;
  }
  return {};
}

FenceReply Follower::fence_epoch(const EpochRecord& epoch) {
  fenced_epoch_ = std::max(fenced_epoch_, epoch.number);
  const NodeRecord& self = state_.context.node.self;
  const LogIndex commit_index = std::max(epoch.base_index, state_.store.get_commit_index(epoch.number));
  FenceReply reply{self.name, self.incarnation, self.disk, commit_index, commit_index};
  if (const WalRecord* last_record = state_.store.find_last_uncommitted(epoch.number, commit_index)) {
    reply.log_end = last_record->index;
    reply.last_clock = last_record->clock;
  }
  STORYLOG_CHECK(epoch.number != epoch_ || reply.log_end >= log_end_,
                 "the fence reply's log_end={} omits entries through index={}", reply.log_end, log_end_);
  if (const EpochMember* member = find_member(epoch, self.name))
    reply.is_log_end_damaged = state_.store.may_have_lost_entries(epoch, reply.log_end, member->incarnation);
  return reply;
}

}  // namespace storylog
