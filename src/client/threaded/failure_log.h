#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "core/event_record.h"
#include "storylog/client.h"

namespace storylog::client {

// Requires at least one event.
WriterError make_writer_error(std::vector<FailedEvent> events);
FailedEvent make_failed_event(const EventView& event, AppendError error, Timestamp retry_horizon);
// Describes the failure of an event that was never buffered.
AppendError make_refusal(const NewEvent& event, const Error& error);
// Adjusts the error of an event that an earlier attempt may have stored.
void keep_outcome_unknown(AppendError& error);

// Writes a line to standard error, unless that would block.
void print_notice(std::string_view text);

// Keeps the failed events of a client's writers until the application takes them. Thread-safe.
class FailureLog {
 public:
  ~FailureLog() { print_failures(); }

  // Takes the remaining events and reports them on standard error, so that no failure is silent.
  void print_failures();

  void add_failure(uint64_t writer_id, FailedEvent event);
  // Records a loss whose events cannot be listed. take_failures returns it once the writer has no failed events.
  void add_loss(uint64_t writer_id, const Error& error);
  FlushResult take_failures(uint64_t writer_id);
  FlushResult take_all_failures();

 private:
  std::mutex print_mutex_;  // No thread ends the process while another one prints the failures.
  std::mutex mutex_;
  std::atomic<bool> has_failures_ = false;  // Keeps the lock off the path of successful appends.
  std::map<uint64_t, std::vector<FailedEvent>> events_;
  std::map<uint64_t, Error> losses_;
};

}  // namespace storylog::client
