#include "client/claims/payload_reader.h"

#include <algorithm>

#include "client/read/shared_read_state.h"

namespace storylog::client {

void PayloadReader::add_payload(const std::string& operation_id, Timestamp timestamp,
                                std::optional<std::string> payload) {
  known_payloads_[{operation_id, timestamp}] = std::move(payload);
}

void PayloadReader::start_limit(size_t max_bytes) {
  max_bytes_ = max_bytes;
  assigned_bytes_ = 0;
  assigned_count_ = 0;
}

void PayloadReader::add_status(ClaimStatus& status, const ClaimRecord& record, Timestamp expired_through) {
  if (status.state == ClaimState::kFree) return;
  if (!record.payload_id.empty() && record.taken_at >= expired_through)
    request_payload({record.payload_id, record.taken_at}, {&status, &status.payload});
  if (!record.result_id.empty()) request_payload({record.result_id, record.finished_at}, {&status, &status.result});
}

void PayloadReader::request_payload(const EventKey& key, Destination destination) {
  const ClaimCache& cache = session_.get_read_state().claims;
  if (const auto known = known_payloads_.find(key); known != known_payloads_.end()) {
    assign_payload(destination, known->second);
    cache_payload(key, known->second);
  } else if (const auto* cached = cache.payloads->find({cache.owner, story_path_, key.first, key.second})) {
    assign_payload(destination, *cached);
  } else {
    missing_payloads_.emplace(key, destination);
  }
}

void PayloadReader::assign_payload(Destination destination, const std::optional<std::string>& payload) {
  assigned_bytes_ += payload ? payload->size() : 0;
  if (is_over_limit()) return;
  ++assigned_count_;
  *destination.field = payload;
}

void PayloadReader::cache_payload(const EventKey& key, const std::optional<std::string>& payload) {
  constexpr size_t kEntryBytes = 512;
  const ClaimCache& cache = session_.get_read_state().claims;
  cache.payloads->insert({cache.owner, story_path_, key.first, key.second}, payload,
                         kEntryBytes + (payload ? payload->size() : 0));
}

void PayloadReader::read_payloads(Duration timeout, Task on_done) {
  if (is_over_limit()) missing_payloads_.clear();
  if (missing_payloads_.empty()) return on_done();
  on_done_ = std::move(on_done);
  if (has_failed_read_) return cancel_read();
  std::vector<std::string> operation_ids;
  Timestamp start = Timestamp::max();
  Timestamp end;
  for (const auto& [key, destination] : missing_payloads_) {
    if (operation_ids.empty() || operation_ids.back() != key.first) operation_ids.push_back(key.first);
    start = std::min(start, key.second);
    end = std::max(end, key.second + 1ns);
  }
  reader_ = std::make_unique<ClaimEventReader>(
      session_, story_path_,
      ReplayOptions{.start = start, .end = end, .timeout = timeout, .operation_ids = std::move(operation_ids)},
      std::bind_front(&PayloadReader::handle_event, this), std::bind_front(&PayloadReader::finish_read, this));
}

void PayloadReader::cancel_read() {
  if (on_done_) finish_read(Error{ErrorCode::kUnavailable, "the read was cancelled"});
}

void PayloadReader::handle_event(const Event& event) {
  if (is_over_limit()) return;
  const EventKey key(event.operation_id, event.timestamp);
  const std::optional<ClaimEvent> decoded = decode_claim_event(event);
  if (!decoded) return;
  const auto [first, last] = missing_payloads_.equal_range(key);
  for (auto missing = first; missing != last; ++missing) assign_payload(missing->second, decoded->payload);
  missing_payloads_.erase(first, last);
  cache_payload(key, decoded->payload);
  if (is_over_limit())
    session_.get_runtime().post_task(read_scope_.bind([this] { finish_read(std::vector<LostRange>()); }));
}

void PayloadReader::finish_read(const Result<std::vector<LostRange>>& lost_ranges) {
  for (const auto& [key, destination] : missing_payloads_) {
    const auto contains_event = [time = key.second](const LostRange& range) {
      return range.start <= time && time < range.end;
    };
    // Only a payload can expire before its claim, unless the finish is from a release before 0.5.0.
    const bool is_result = destination.field == &destination.status->result;
    if (is_result || !lost_ranges || std::ranges::any_of(*lost_ranges, contains_event))
      destination.status->complete = false;
  }
  has_failed_read_ = !lost_ranges;
  missing_payloads_.clear();
  reader_.reset();
  read_scope_.cancel_callbacks();
  std::exchange(on_done_, {})();
}

}  // namespace storylog::client
