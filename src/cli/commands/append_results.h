#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "cli/output.h"
#include "storylog/event.h"

namespace storylog::cli {

// An error also names `line_number`, if it is set. With `has_spool`, kOutcomeUnknown means that the event is spooled.
ExitStatus write_append_result(const AppendResult& result, std::optional<uint64_t> line_number, bool has_spool,
                               Output& output);

// Restores the input order of append results, which complete in any order. Thread-safe.
class AppendResultQueue {
 public:
  // Returns the function that stores the result of the next line. Blocks while the queue is full and no signal is
  // pending.
  AppendCallback reserve_result(uint64_t line_number);
  // Makes kOutcomeUnknown an error for the last reserved line even with a spool. Must precede that line's result.
  void mark_last_line_unspooled();
  void finish_input();

  // Writes the results as they become available, until the input is finished and all are written.
  // Returns the highest of their exit statuses.
  ExitStatus write_results(bool has_spool, Output& output);

 private:
  struct Entry {
    uint64_t line_number = 0;
    std::optional<AppendResult> result;
    bool may_be_spooled = true;
  };

  // Blocks until there are any. Returns none at the end.
  std::vector<Entry> take_ready_entries();

  std::mutex mutex_;
  std::condition_variable has_result_;
  std::condition_variable has_capacity_;
  std::deque<Entry> entries_;
  bool is_input_finished_ = false;
};

}  // namespace storylog::cli
