#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "fault/history/coverage.h"
#include "fault/history/history_file.h"
#include "fault/recorder/sampling.h"

namespace storylog::fault {

// The history that one process's clients write, and what the workloads need to know about it. Thread-safe.
class Recording {
 public:
  explicit Recording(const std::string& output_path) : writer_(output_path) {}

  int64_t get_id() const { return id_; }
  // Later calls return higher ids.
  ContentId allocate_content_id(bool has_supplied_timestamp, int64_t run_index);

  void add_record(AppendRecord append);
  void add_record(ReadRecord read);
  void finish_file();

  int64_t get_append_count() const;
  // Returns the stories to which an append may have added an event.
  std::set<std::string> list_written_stories() const;
  // Removes and returns a recent append that failed.
  std::optional<AppendRecord> take_failed_append();
  std::vector<std::string_view> list_missing_cases() const;

  // Calls that would repeat events that reads returned, including those of other recorders.
  Sample<AppendRecord>& get_stored_retries() { return stored_retries_; }

 private:
  const int64_t id_ = 1 + draw_below(kMaxRecorderId);
  std::atomic<int64_t> next_call_index_ = 0;
  Sample<AppendRecord> stored_retries_;

  mutable std::mutex mutex_;
  HistoryWriter writer_;
  Coverage coverage_;
  int64_t append_count_ = 0;
  std::set<std::string> written_stories_;
  std::deque<AppendRecord> failed_appends_;
};

}  // namespace storylog::fault
