#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/claims/claim_event_reader.h"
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
};

}  // namespace storylog::client
