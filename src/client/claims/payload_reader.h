#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/claims/claim_event_reader.h"
#include "runtime/callback_scope.h"
#include "schema/claim_event.h"

namespace storylog::client {

// Adds their payloads and results to the statuses of one story's claims, from the session's cache or else from the
// events. A status is incomplete if such an event cannot be read, unless it is a take that has expired.
class PayloadReader {
 public:
  PayloadReader(Session& session, std::string story_path) : session_(session), story_path_(std::move(story_path)) {}

  // Saves the read of an event that the caller has.
  void add_payload(const std::string& operation_id, Timestamp timestamp, std::optional<std::string> payload);
  void discard_known_payloads() { known_payloads_.clear(); }
  // Limits the bytes that the following statuses get. Beyond `max_bytes`, read_payloads ends early, and the caller
  // must discard those statuses.
  void start_limit(size_t max_bytes);
  bool is_over_limit() const { return assigned_bytes_ > max_bytes_; }
  size_t get_assigned_bytes() const { return assigned_bytes_; }
  size_t get_assigned_count() const { return assigned_count_; }  // Of the payloads and results within the limit.
  // `status` is that of `record`, and stays valid until read_payloads has ended. The events before `expired_through`
  // are not read.
  void add_status(ClaimStatus& status, const ClaimRecord& record, Timestamp expired_through);
  // Never fails. `on_done` may run inside the call, and may destroy this object. After a failed read, later calls
  // do not read, so that an outage costs a listing in parts only one `timeout`.
  void read_payloads(Duration timeout, Task on_done);
  // Ends a pending read_payloads call as if its read had failed.
  void cancel_read();

 private:
  using EventKey = std::pair<std::string, Timestamp>;

  struct Destination {
    ClaimStatus* status;
    std::optional<std::string>* field;
  };

  void request_payload(const EventKey& key, Destination destination);
  void assign_payload(Destination destination, const std::optional<std::string>& payload);
  void cache_payload(const EventKey& key, const std::optional<std::string>& payload);
  void handle_event(const Event& event);
  void finish_read(const Result<std::vector<LostRange>>& lost_ranges);

  Session& session_;
  const std::string story_path_;
  std::map<EventKey, std::optional<std::string>> known_payloads_;
  std::multimap<EventKey, Destination> missing_payloads_;
  std::unique_ptr<ClaimEventReader> reader_;
  Task on_done_;
  bool has_failed_read_ = false;
  size_t max_bytes_ = SIZE_MAX;
  size_t assigned_bytes_ = 0;
  size_t assigned_count_ = 0;
  CallbackScope read_scope_;
};

}  // namespace storylog::client
