#include "replication/log/log_relocation.h"

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr LogIndex kMaxScannedCount = 4096;

}  // namespace

bool LogRelocation::may_relocate() const {
  const ReplicationContext& context = state_.context;
  // By default, above the interval between the trims of a log with a steady story that has a long acceptance window.
  const Duration delay = 3 * context.options.max_wal_file_age;
  return !is_reading_ && trim_index_ > 0 && context.get_monotonic_time() - trim_time_ >= delay &&
         context.resource_level == ResourceLevel::kNormal && context.is_available(context.get_node_status());
}

void LogRelocation::relocate_entries() {
  EntryStore& store = state_.store;
  if (std::exchange(trim_index_, store.get_trim_index()) != trim_index_) {
    trim_time_ = state_.context.get_monotonic_time();
    last_file_number_.reset();
  }
  if (!may_relocate()) return;
  if (!last_file_number_) {
    // A copy has no epoch, so a record that stays must tell recovery how far the epoch has committed.
    const LogIndex commit_index = store.get_recorded_commit_index(state_.applied_index);
    const std::optional<uint64_t> file_number = store.find_file_number(trim_index_);
    if (!file_number || commit_index < trim_index_ || store.find_file_number(commit_index) <= file_number) return;
    last_file_number_ = file_number;
    next_index_ = trim_index_;
    end_index_ = commit_index;
    store.rewrite_trim_record();
  }
  const auto needs_relocation = [&](LogIndex index) {
    const std::optional<uint64_t> file_number = store.find_file_number(index);
    return file_number && file_number <= last_file_number_;
  };
  const LogIndex scan_end = std::min(end_index_, next_index_ + kMaxScannedCount);
  while (next_index_ < scan_end && !needs_relocation(next_index_)) ++next_index_;
  LogIndex range_end = next_index_;
  while (range_end < scan_end && needs_relocation(range_end)) ++range_end;
  if (range_end == next_index_) return;
  is_reading_ = true;
  store.read_entries(Epoch(), next_index_, range_end - 1,
                     scope_.bind([this](const Result<std::vector<LogEntry>>& entries) {
                       is_reading_ = false;
                       entries ? rewrite_entries(*entries) : state_.schedule_update();  // Repairs the damaged one.
                     }));
}

void LogRelocation::rewrite_entries(const std::vector<LogEntry>& entries) {
  STORYLOG_COVER("replication.entries_relocated");
  for (const LogEntry& entry : entries) state_.store.rewrite_entry(entry);
}

}  // namespace storylog
