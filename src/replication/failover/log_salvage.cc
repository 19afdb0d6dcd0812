#include "replication/failover/log_salvage.h"

#include "core/coverage.h"
#include "replication/failover/membership.h"

namespace storylog {

LogSalvage::LogSalvage(ReplicaState& state, const CatchUp& catch_up, uint64_t salvage_number,
                       std::vector<LogEntry> uncommitted_entries)
    : state_(state),
      catch_up_(catch_up),
      uncommitted_entries_(std::move(uncommitted_entries)),
      first_source_index_(state.store.get_first_needed_index()),
      first_index_(salvage_number << kSalvageIndexShift),
      next_source_index_(first_source_index_),
      next_index_(first_index_) {
  state_.store.discard_abandoned_salvages(get_active_epoch(state_.key.get_record()), salvage_number - 1);
  read_next_entries();
}

void LogSalvage::read_next_entries() {
  if (auto entries = state_.store.find_cached_entries(Epoch(), next_source_index_, kMaxLogIndex))
    return handle_entries(std::move(*entries));
  state_.store.read_entries(Epoch(), next_source_index_, kMaxLogIndex,
                            scope_.bind(std::bind_front(&LogSalvage::handle_entries, this)));
}

void LogSalvage::handle_entries(const Result<std::vector<LogEntry>>& entries) {
  if (!entries) return finish_copy(entries.error());
  if (state_.store.get_first_needed_index() != first_source_index_)
    return finish_copy(Error{ErrorCode::kUnavailable, "the log was trimmed while it was copied"});
  // As in a candidate's catch-up, the keeper's other partitions need a part of the reserve.
  const DiskReserve& reserve = state_.context.disk_reserve;
  if (reserve.used_bytes > 0 && used_reserve_bytes_ / 3 > reserve.free_bytes) {
    return finish_copy(make_error(ErrorCode::kUnavailable,
                                  "the disk has no room for a copy of the log: {} bytes are free", reserve.free_bytes));
  }
  for (const LogEntry& entry : *entries) {
    if (reserve.used_bytes > 0) used_reserve_bytes_ += entry.content.get_stored_bytes().size();
    copy_entry(entry);
  }
  if (!entries->empty()) {
    state_.schedule_update();
    return state_.context.wal.wait_for_sync(scope_.bind([this] { read_next_entries(); }));
  }
  if (state_.store.needs_repair(next_source_index_) && catch_up_.check_recoverable())
    return finish_copy(make_error(ErrorCode::kUnavailable, "a peer may have entry {}", next_source_index_));
  for (const LogEntry& entry : uncommitted_entries_) {
    if (entry.index == next_source_index_) copy_entry(entry);
  }
  if (next_index_ == first_index_) {
    STORYLOG_COVER("replication.nothing_salvaged");
    copy_entry({.content = {.is_snapshot = true}});
  }
  state_.context.wal.wait_for_sync(scope_.bind([this] { finish_copy(true); }));
}

void LogSalvage::copy_entry(LogEntry entry) {
  // A log that was never trimmed starts from the empty state.
  if (next_index_ == first_index_ && !entry.content.is_snapshot)
    state_.store.add_entry(Epoch(), {.index = next_index_++, .content = {.is_snapshot = true}});
  ++next_source_index_;
  entry.index = next_index_++;
  last_clock_ = entry.clock;
  state_.store.add_entry(Epoch(), entry);
}

void LogSalvage::finish_copy(Result<bool> result) {
  is_finished_ = std::move(result);
  state_.schedule_update();
}

}  // namespace storylog
