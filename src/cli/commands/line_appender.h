#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <vector>

#include "cli/commands/append_file.h"
#include "cli/commands/append_results.h"

namespace storylog::cli {

// Appends the lines of one input, and decides what follows a line that has timed out or found the spool full.
//
// Invariant for an ordered input with operation ids: no line is stored after a missing one, so repeating the input
// completes it in order. The later lines of a file therefore fail. A pipe may be live, so its failed lines are
// retained, and are sent again before a later one.
class LineAppender {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  // The references must outlive the object and every result.
  LineAppender(const FileAppend& request, const Writer& writer, AppendResultQueue& results, bool is_pipe)
      : request_(request), writer_(writer), results_(results), is_pipe_(is_pipe) {}

  // `idle_time` is when the input was last found empty.
  void append_line(uint64_t line_number, const NewEvent& event, TimePoint idle_time);
  // Retained lines are not sent any more.
  void finish_input();

 private:
  bool retains_lines() const { return is_pipe_ && request_.is_ordered && has_operation_id_; }
  bool has_failed() const { return failure_time_->load() != TimePoint::max(); }
  // Returns the function that records the time of a failure, and calls `store_result`.
  AppendCallback observe_result(AppendCallback store_result) const;
  void append_unretained_event(const NewEvent& event, AppendCallback store_result);
  void append_retained_event(const NewEvent& event, const AppendCallback& store_result, TimePoint idle_time);
  // Returns the failures that keep the writer from taking `event`.
  FlushResult submit_event(const NewEvent& event, const AppendCallback& store_result);
  void retain_events(std::vector<FailedEvent> events);
  void resend_events();

  const FileAppend& request_;
  const Writer& writer_;
  AppendResultQueue& results_;
  const bool is_pipe_;
  bool has_operation_id_ = false;
  // Of the first line that has timed out or found the spool full, since the start or the last resumption.
  const std::shared_ptr<std::atomic<TimePoint>> failure_time_ =
      std::make_shared<std::atomic<TimePoint>>(TimePoint::max());
  std::vector<FailedEvent> retained_events_;
  size_t retained_bytes_ = 0;     // Stays above the limit once it has exceeded that.
  size_t unthrottled_bytes_ = 0;  // How much may still join the resent events without waiting for the writer.
};

}  // namespace storylog::cli
