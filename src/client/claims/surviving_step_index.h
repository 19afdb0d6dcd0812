#pragma once

#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/claims/claim_step.h"
#include "client/read/range_reader.h"
#include "core/time_set.h"

namespace storylog::client {

// Locates the steps that survive inside the lost ranges of one story. Their numbers depend on the stamps of lost steps,
// so only a scan finds them. The searches of a session share that scan, which pauses while none waits for it.
class SurvivingStepIndex {
 public:
  struct StepLocation {
    StepNumber number = 0;
    Timestamp timestamp;
  };

  struct Entry {
    Timestamp min_timestamp;
    StepLocation chain_start;  // No step is missing from it through `newest`.
    StepLocation newest;
    StepNumber next_number = 0;
  };

  struct ScanRequest {
    std::vector<TimeRange> ranges;
    Timestamp open_from;  // No step with a lower stamp is stored after the request.
    Duration timeout;     // For a silent source.
    Callback<void> callback;
  };

  SurvivingStepIndex(Session& session, std::string story_path, Timestamp story_created_at, Timestamp intact_from);

  // All scans follow the losses and acceptances through this time. See AppendRequest::required_intact_from.
  Timestamp get_intact_from() const { return intact_from_; }
  bool is_reusable(Timestamp story_created_at, Timestamp min_intact_from) const;
  void prevent_reuse() { is_outdated_ = true; }

  bool has_scanned(const TimeRange& range) const { return scanned_times_.contains_range(range.start, range.end); }
  // Returns null if no scanned range has a step of the claim.
  const Entry* find_entry(const std::string& claim_id) const;

  // Posts the request's callback once the index has the ranges' steps. Returns an id for cancel_scan.
  uint64_t request_scan(ScanRequest request);
  void cancel_scan(uint64_t request_id);

 private:
  // Serves the requests that were pending at its start.
  struct Scan {
    uint64_t last_request_id = 0;
    std::vector<TimeRange> ranges;  // The remaining ones, in descending order.
    Timestamp open_from;
    Duration timeout{};
    MonotonicTime start_time;
    std::unique_ptr<RangeReader> reader;
  };

  void start_scan();
  void read_next_range();
  void read_next_batch();
  void handle_batch(const EventBatch& batch);
  void add_step(const ClaimStep& step);
  void finish_scan(const Result<void>& result);
  void stop_scan();

  Session& session_;
  const std::string story_path_;
  const Timestamp story_created_at_;
  const Timestamp intact_from_;
  const MonotonicTime creation_time_;
  Duration total_scan_duration_{};
  bool is_outdated_ = false;
  TimeSet scanned_times_;  // No step is stored in them later.
  std::unordered_map<std::string, Entry> entries_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, ScanRequest> requests_;
  std::unique_ptr<Scan> scan_;
  CallbackScope scan_scope_;
};

}  // namespace storylog::client
