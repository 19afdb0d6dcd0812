#pragma once

#include <deque>
#include <optional>
#include <string>

#include "http/protocol/response_writer.h"
#include "storylog/event.h"

namespace storylog::http {

// Sends one line per event, in input order. It holds the lines back, so that the status can cover all of them, until
// an event is stored and either they exceed kMaxBufferedBytes or start_streaming is called.
class AppendResponse {
 public:
  static constexpr size_t kMaxBufferedBytes = 16 * kMiB;

  // Stays valid until its result is stored.
  struct Entry {
    std::optional<uint64_t> line_number;  // Absent if the body is a single JSON event.
    std::optional<AppendResult> result;
  };

  // Log shippers read only the status, and take 207 for success. They drop a batch that gets 400 or 409. With
  // `is_raw`, the request therefore gets none of these if an event has failed that a retry may store.
  AppendResponse(ResponseWriter& response, bool is_raw) : response_(response), is_raw_(is_raw) {}

  Entry& add_entry(std::optional<uint64_t> line_number) { return entries_.emplace_back(Entry{line_number}); }
  size_t get_pending_count() const { return entries_.size(); }

  // Encodes the results that no pending entry precedes.
  void write_ready_results();
  void start_streaming() { is_streaming_ = true; }
  // Lets a stream start before an event is stored, with the status of kOutcomeUnknown.
  void allow_unknown_status() { allows_unknown_status_ = true; }
  bool has_failure() const { return error_code_.has_value(); }
  // Estimates the memory of the entries and of the lines that are held back.
  size_t get_buffer_bytes() const { return entries_.size() * 2 * sizeof(Entry) + lines_.capacity(); }
  // Returns whether the buffer is full of errors alone. The caller then ignores the rest of the body.
  bool has_too_many_errors() const { return !has_success_ && error_bytes_ > kMaxBufferedBytes; }
  // Requires that no entry is pending.
  void finish_response();

 private:
  void encode_result(const Entry& entry);
  bool needs_retry() const { return is_raw_ && retry_code_; }

  ResponseWriter& response_;
  const bool is_raw_;
  std::optional<ErrorCode> retry_code_;  // Of the first failure whose cause is not in the event.
  bool has_sent_multi_status_ = false;
  std::deque<Entry> entries_;
  std::string lines_;
  bool is_streaming_ = false;
  bool allows_unknown_status_ = false;
  bool has_sent_ok_status_ = false;
  uint64_t result_count_ = 0;
  size_t error_bytes_ = 0;
  bool has_success_ = false;
  std::optional<ErrorCode> error_code_;  // kOutcomeUnknown if any result has it, or else that of the first failure.
};

}  // namespace storylog::http
