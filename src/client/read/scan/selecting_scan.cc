#include "client/read/scan/selecting_scan.h"

#include <set>

#include "client/read/shared_read_state.h"
#include "core/coverage.h"

namespace storylog {

SelectingScan::SelectingScan(Session& session, ReadPlan plan, Task on_update)
    : session_(session), plan_(std::move(plan)), on_update_(std::move(on_update)) {
  ReadParameters& parameters = plan_.parameters;
  // Each story sends up to last_count candidates, so small pages would cost round trips for events that are discarded.
  if (parameters.selection.mode == SelectionMode::kLast && (plan_.stories.size() > 1 || !plan_.registries.empty())) {
    constexpr uint32_t kMinCandidatePageBytes = 4 * kKiB;
    parameters.max_batch_bytes = parameters.get_batch_size_bytes();
    parameters.page_bytes = std::max(parameters.page_bytes, kMinCandidatePageBytes);
  }
  if (parameters.selection.mode == SelectionMode::kLast && !is_empty_filter(parameters.filter) && !parameters.tier) {
    suffix_lengths_ = {1s, 50ms};
    std::erase_if(suffix_lengths_,
                  [&](Duration length) { return parameters.end - length <= parameters.start.timestamp; });
  }
  start_attempt();
}

SelectingScan::~SelectingScan() { session_.get_read_state().budget->selected_bytes -= charged_bytes_; }

Result<void> SelectingScan::charge_budget() {
  const size_t held_bytes = selector_->get_held_bytes();
  if (held_bytes <= charged_bytes_) return {};
  const size_t added_bytes = held_bytes - std::exchange(charged_bytes_, held_bytes);
  const size_t total_bytes = session_.get_read_state().budget->selected_bytes += added_bytes;
  if (total_bytes <= ReadBudget::kCapacityBytes || held_bytes <= ReadAllowance::kBaseBytes) return {};
  return make_error(ErrorCode::kOverloaded,
                    "the concurrent replays with last or latest hold more than {} MiB of events",
                    ReadBudget::kCapacityBytes / kMiB);
}

void SelectingScan::start_attempt() {
  selector_ = std::make_unique<EventSelector>(plan_.parameters.selection, plan_.parameters.get_batch_size_bytes());
  scan_.reset();
  if (suffix_lengths_.empty()) {
    phase_ = Phase::kWholeRange;
    scan_ = std::make_unique<RangeScan>(session_, plan_.parameters.skips_lost ? plan_ : std::move(plan_), on_update_);
    return;
  }
  ReadPlan suffix = plan_;
  suffix.parameters.start = {.timestamp = suffix.parameters.end - suffix_lengths_.back()};
  suffix_lengths_.pop_back();
  phase_ = Phase::kSuffix;
  scan_ = std::make_unique<RangeScan>(session_, std::move(suffix), on_update_);
}

void SelectingScan::schedule_update() {
  scan_ ? scan_->schedule_update() : session_.get_runtime().post_task(scope_.bind(on_update_));
}

std::optional<Result<EventBatch>> SelectingScan::advance_scan(bool takes_batch) {
  if (scan_) {
    std::optional<Result<EventBatch>> batch = scan_->advance_scan(takes_batch);
    if (!batch) return std::nullopt;
    if (const Result<void> handled = handle_batch(std::move(*batch)); !handled) return handled.error();
    if (const Result<void> charged = charge_budget(); !charged) return charged.error();
  }
  if (!takes_batch) return std::nullopt;
  if (std::optional<EventBatch> selected = selector_->take_batch()) return std::move(*selected);
  scan_->schedule_update();
  return std::nullopt;
}

Result<void> SelectingScan::handle_batch(Result<EventBatch> batch) {
  if (!batch) return batch.error();
  if (phase_ == Phase::kSuffix) return handle_suffix_batch(std::move(*batch));
  const std::optional<Verdict>& verdict = batch->verdict;
  if (phase_ == Phase::kPrefix) return verdict ? handle_prefix_verdict(*verdict) : Result<void>();
  if (!verdict) return selector_->add_batch(std::move(*batch));
  scan_.reset();
  const std::vector<LostRange> lost_ranges = verdict->lost_ranges;
  Result<void> added = selector_->add_batch(std::move(*batch));
  if (added && exclude_lost_ranges(lost_ranges)) start_attempt();
  return added;
}

bool SelectingScan::exclude_lost_ranges(const std::vector<LostRange>& lost_ranges) {
  constexpr int kMaxRepetitionCount = 4;
  TimeSet& times = plan_.parameters.unselected_times;
  if (std::ranges::none_of(lost_ranges, [&](const LostRange& range) {
        return selector_->may_depend_on_range(range) && !times.contains_range(range.start, range.end);
      }))
    return false;
  for (const LostRange& range : lost_ranges) times.add_range(range.start, range.end);
  if (++repetition_count_ == kMaxRepetitionCount) times.add_range(Timestamp::min(), Timestamp::max());
  return true;
}

Result<void> SelectingScan::handle_suffix_batch(EventBatch batch) {
  Result<void> added = selector_->add_batch({.events = std::exchange(batch.events, {})});
  if (!added || !batch.verdict) return added;
  const Timestamp start = batch.verdict->start;
  if (exclude_lost_ranges(batch.verdict->lost_ranges) ||
      selector_->get_held_count() < plan_.parameters.selection.last_count || batch.complete_through < start) {
    start_attempt();
    return {};
  }
  STORYLOG_COVER("read.last_events_in_suffix");
  suffix_end_ = std::move(batch);
  ReadPlan prefix = plan_;
  prefix.parameters.end = start;
  prefix.parameters.selection = {.mode = SelectionMode::kOperationIds};
  phase_ = Phase::kPrefix;
  scan_ = std::make_unique<RangeScan>(session_, std::move(prefix), on_update_);
  return {};
}

Result<void> SelectingScan::handle_prefix_verdict(const Verdict& prefix) {
  if (prefix.complete_through < prefix.end) {
    start_attempt();
    return {};
  }
  Verdict& verdict = suffix_end_.verdict.value();
  verdict.start = prefix.start;
  verdict.complete = verdict.complete && prefix.complete;
  std::set<std::string> skipped_stories;
  LostRangeList lost_ranges;
  for (const Verdict* part : {&prefix, &std::as_const(verdict)}) {
    skipped_stories.insert(part->skipped_stories.begin(), part->skipped_stories.end());
    for (const LostRange& range : part->lost_ranges) lost_ranges.add_range(range);
  }
  verdict.skipped_stories.assign(skipped_stories.begin(), skipped_stories.end());
  verdict.lost_ranges = lost_ranges.list_ranges();
  scan_.reset();
  return selector_->add_batch(std::move(suffix_end_));
}

}  // namespace storylog
