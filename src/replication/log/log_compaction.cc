#include "replication/log/log_compaction.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "core/resource_share.h"

namespace storylog {
namespace {

constexpr uint64_t kMinRunBytes = 64 * kKiB;
constexpr uint64_t kMaxRunBytes = 16 * kMiB;
constexpr LogIndex kMaxRunEntryCount = 16'384;
// A smaller run is written again together with the next entries, which bounds the number of files.
constexpr uint64_t kMaxExtendedRunBytes = kMiB;
constexpr size_t kRunChecksPerCall = 8;
constexpr Duration kStepInterval = 2ms;  // Between two reads of about 1 MiB.

}  // namespace

void LogCompaction::run_maintenance() {
  if (job_) return;
  if (std::exchange(trim_index_, state_.store.get_trim_index()) != trim_index_)
    trim_time_ = state_.context.get_monotonic_time();
  while (!runs_.empty() && runs_.front().end_index <= trim_index_) runs_.pop_front();
  schedule_outdated_runs();
  if (state_.context.get_monotonic_time() >= next_job_time_ &&
      state_.context.is_available(state_.context.get_node_status()))
    start_next_job();
}

// The delay lets a trim delete the run first, which costs nothing.
void LogCompaction::schedule_outdated_runs() {
  const MonotonicTime due_time = state_.context.get_monotonic_time() + get_max_age();
  for (size_t count = std::min(runs_.size(), kRunChecksPerCall); count > 0; --count) {
    Run& run = runs_[checked_run_count_++ % runs_.size()];
    if (run.due_time > due_time && state_machine_.needs_compaction(run.retained)) run.due_time = due_time;
  }
}

void LogCompaction::start_next_job() {
  EntryStore& store = state_.store;
  const MonotonicTime now = state_.context.get_monotonic_time();
  next_job_time_ = now + state_.context.options.max_wal_file_age / 10;
  // The trim record keeps a shared file too. The first run's file takes it over.
  if (!runs_.empty() && now - trim_time_ >= get_max_age() && store.has_trim_record_in_shared_file())
    runs_.front().due_time = now;
  const auto due_run = std::ranges::find_if(runs_, [now](const Run& run) { return run.due_time <= now; });
  if (due_run != runs_.end()) {
    STORYLOG_COVER("replication.run_compacted_again");
    return start_job(due_run->first_index, due_run->end_index, due_run->end_index);
  }

  const LogIndex next_index = runs_.empty() ? trim_index_ : runs_.back().end_index;
  const LogIndex max_end_index =
      std::min(store.get_recorded_commit_index(state_.applied_index), store.find_first_missing());
  const std::optional<Timestamp> clock = store.find_clock(next_index);
  if (next_index >= max_end_index || !clock || *clock > state_.applied_clock - get_max_age()) return;
  const bool extends_last_run = !runs_.empty() &&
                                runs_.back().size_bytes < std::min(kMaxExtendedRunBytes, get_max_run_bytes() / 2) &&
                                next_index - runs_.back().first_index < kMaxRunEntryCount / 2;
  // At least one new entry guarantees progress.
  start_job(extends_last_run ? runs_.back().first_index : next_index, next_index + 1, max_end_index);
}

void LogCompaction::start_job(LogIndex first_index, LogIndex required_end_index, LogIndex max_end_index) {
  first_index = std::max(first_index, trim_index_);
  STORYLOG_CHECK(first_index < required_end_index && required_end_index <= max_end_index);
  job_ = {.run = {first_index, first_index}, .required_end_index = required_end_index, .max_end_index = max_end_index};
  read_next_entries();
}

void LogCompaction::read_next_entries() {
  state_.store.read_entries(Epoch(), job_->run.end_index, job_->max_end_index - 1,
                            scope_.bind(std::bind_front(&LogCompaction::compact_entries, this)));
}

void LogCompaction::compact_entries(const Result<std::vector<LogEntry>>& entries) {
  Run& run = job_->run;
  // After a skip to a snapshot, the state machine no longer describes these entries.
  if (!entries || entries->empty() || state_.store.get_trim_index() > run.end_index) return abandon_job();
  for (const LogEntry& entry : *entries) {
    if (run.end_index >= job_->required_end_index &&
        (is_job_full() || entry.clock > state_.applied_clock - get_min_age()))
      return write_file();
    const uint64_t previous_retained_bytes = run.retained.size_bytes;
    EntryContent content = state_machine_.compact_entry(entry, run.retained);
    job_->input_bytes += entry.content.get_stored_bytes().size();
    if (state_.store.is_compacted_copy(entry.index))
      job_->moved_bytes += run.retained.size_bytes - previous_retained_bytes;
    run.size_bytes += kWalRecordHeaderBytes + content.get_stored_bytes().size();
    // An unchanged payload is part of a larger buffer, and an uncompressed one is not needed.
    SharedBytes& stored_bytes = content.is_compressed() ? content.compressed_payload : content.payload;
    stored_bytes = SharedBytes(std::string(stored_bytes.view()));
    if (content.is_compressed()) content.payload = {};
    job_->entries.push_back({run.end_index++, entry.clock, std::move(content)});
  }
  if (should_postpone_job()) return abandon_job();
  if (run.end_index == job_->max_end_index) return write_file();
  step_timer_->start(kStepInterval, [this] { read_next_entries(); });
}

// The file exists before any other is erased, so it must be a small part of the disk reserve.
uint64_t LogCompaction::get_max_run_bytes() const {
  return std::clamp(state_.context.disk_reserve.free_bytes / 8, kMinRunBytes, kMaxRunBytes);
}

bool LogCompaction::is_job_full() const {
  return job_->entries.size() >= kMaxRunEntryCount || job_->run.size_bytes >= get_max_run_bytes();
}

// While the mergers lag, a compaction would only copy their backlog. So would one of mostly open events, which is
// worthwhile only if the disk has room for both copies.
bool LogCompaction::should_postpone_job() const {
  const RetainedEvents& retained = job_->run.retained;
  const bool has_disk_space =
      state_.context.resource_level == ResourceLevel::kNormal || state_.context.has_spare_disk_space;
  const uint64_t copied_bytes =
      has_disk_space ? retained.overdue_bytes : compute_free_amount(retained.size_bytes, job_->moved_bytes);
  return job_->run.end_index > job_->required_end_index && copied_bytes > job_->input_bytes / 2 &&
         copied_bytes > kMinRunBytes;
}

void LogCompaction::write_file() {
  if (should_postpone_job()) return abandon_job();
  state_.store.replace_entries(std::move(job_->entries), scope_.bind([this](const Result<void>& replaced) {
    if (replaced) return finish_job();
    STORYLOG_LOG(kWarning, "cannot compact the log of partition={}: {}", state_.partition, replaced.error());
    abandon_job();
  }));
}

void LogCompaction::finish_job() {
  STORYLOG_COVER("replication.log_compacted");
  Run run = std::move(std::exchange(job_, std::nullopt)->run);
  const auto replaced = std::ranges::upper_bound(runs_, run.first_index, {}, &Run::end_index);
  if (replaced == runs_.end()) {
    runs_.push_back(std::move(run));
  } else {
    STORYLOG_CHECK(replaced->end_index == run.end_index || replaced + 1 == runs_.end());
    *replaced = std::move(run);
  }
  next_job_time_ = {};
}

void LogCompaction::abandon_job() {
  job_.reset();
  next_job_time_ = state_.context.get_monotonic_time() + state_.context.options.max_wal_file_age / 3;
  state_.schedule_update();  // Repairs an entry that was unreadable.
}

}  // namespace storylog
