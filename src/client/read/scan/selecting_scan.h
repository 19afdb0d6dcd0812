#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/read/scan/event_selector.h"
#include "client/read/scan/range_scan.h"

namespace storylog {

// Applies a plan's selection to its RangeScan, and has the same contract.
//
// Keepers cannot count the events that match a filter, and would send all that they have. A filtered `last` therefore
// tries short suffixes of the range first. If one has enough events, the prefix is read only for its verdict.
//
// A merger may omit an event in favour of a later one that turns out to be lost. The scan is then repeated, with the
// lost range in `unselected_times`.
class SelectingScan {
 public:
  SelectingScan(Session& session, ReadPlan plan, Task on_update);
  ~SelectingScan();

  void schedule_update();
  std::optional<Result<EventBatch>> advance_scan(bool takes_batch);

 private:
  enum class Phase { kSuffix, kPrefix, kWholeRange };

  // Starts with the next suffix, or with the whole range if none remains.
  void start_attempt();
  // Fails with kOverloaded if the selected events of all reads exceed the budget, and this read has many.
  Result<void> charge_budget();
  Result<void> handle_batch(Result<EventBatch> batch);
  // Returns whether the selector's answer may lack events because of `lost_ranges`, and then extends unselected_times.
  bool exclude_lost_ranges(const std::vector<LostRange>& lost_ranges);
  Result<void> handle_suffix_batch(EventBatch batch);
  Result<void> handle_prefix_verdict(const Verdict& prefix);

  Session& session_;
  ReadPlan plan_;  // Until the phase is kWholeRange, unless that scan may be repeated.
  const Task on_update_;
  std::vector<Duration> suffix_lengths_;  // The last is tried next.
  Phase phase_ = Phase::kWholeRange;
  std::unique_ptr<RangeScan> scan_;  // Null once the selector has the verdict.
  std::unique_ptr<EventSelector> selector_;
  EventBatch suffix_end_;  // The batch with the suffix's verdict, without its events.
  size_t charged_bytes_ = 0;
  int repetition_count_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog
