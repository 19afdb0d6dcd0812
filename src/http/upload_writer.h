#pragma once

#include <memory>
#include <string>
#include <vector>

#include "http/writer_pool.h"
#include "runtime/callback_scope.h"

namespace storylog::http {

// Appends the events of one upload whose first event has an operation id. Its client may repeat the upload, so no event
// may be stored after an earlier one that has timed out. Such events are therefore sent again before the next one.
// Not thread-safe.
class UploadWriter {
 public:
  static constexpr size_t kMaxRetainedBytes = 16 * kMiB;

  UploadWriter(WriterPool& pool, const std::string& story_path, Duration timeout);
  UploadWriter(const UploadWriter&) = delete;
  UploadWriter& operator=(const UploadWriter&) = delete;

  // Requires !is_full(). An event that may be sent again fails with kOutcomeUnknown.
  void append_event(const NewEvent& event, AppendCallback callback);
  // Declares that no event follows.
  void finish_input() { is_input_finished_ = true; }

  // Returns whether too many events have timed out. It then stays true.
  bool is_full() const { return failed_bytes_ > kMaxRetainedBytes; }
  size_t get_retained_bytes() const { return failed_bytes_ + resent_bytes_; }

 private:
  struct FailedEvent {
    std::string record;
    Timestamp retry_horizon;
  };

  bool will_resend(ErrorCode code) const;
  void retain_event(const EventView& event, const AppendError& error, Timestamp retry_horizon);
  void resend_events();

  const Duration timeout_;
  std::vector<FailedEvent> failed_events_;
  size_t failed_bytes_ = 0;
  size_t resent_bytes_ = 0;  // Of the resent events without a result.
  bool is_input_finished_ = false;
  std::shared_ptr<StoryWriter> writer_;
  CallbackScope scope_;  // The writer can return to its pool before it has reported an invalid event.
};

}  // namespace storylog::http
