#include "client/read/summary_reader.h"

#include <set>

#include "client/read/plan/read_planner.h"
#include "client/read/scan/lost_range_list.h"
#include "client/read/shared_read_state.h"
#include "core/coverage.h"
#include "core/serialization.h"
#include "summary/event_aggregator.h"
#include "summary/partial_summary.h"
#include "summary/summary_rows.h"

namespace storylog {

// The events that a replay has returned so far.
struct SummaryDraft {
  explicit SummaryDraft(const SummaryOptions& options) : aggregator(*create_summary_table(options)) {}

  const SummaryTable& get_table() const { return aggregator.get_table(); }

  Result<void> add_events(const std::vector<Event>& events) {
    for (const Event& event : events) {
      if (event.provisional) break;
      aggregator.get_table().select_story(event.story);
      if (is_partial_summary(event)) {
        STORYLOG_COVER("read.partial_summary_added");
        if (auto added = add_summary_table(aggregator.get_table(), event.payload); !added) return added;
        is_cacheable = is_cacheable && has_all_values(get_table(), event.payload);
        continue;
      }
      rank = std::exchange(previous_timestamp, event.timestamp) == event.timestamp ? rank + 1 : 0;
      aggregator.add_event({event.timestamp, event.operation_id, event.kind, event.run_id, event.payload}, rank);
    }
    return {};
  }

  EventAggregator aggregator;
  Timestamp previous_timestamp;
  uint32_t rank = 0;  // Of the previous event.
  bool is_cacheable = true;
};

// All matching events of [start, end).
struct CachedSummary {
  std::shared_ptr<const SummaryDraft> draft;
  Timestamp start;
  Timestamp end;
  uint64_t restore_count = 0;
};

namespace {

constexpr size_t kMaxGroupCount = 1'000'000;
constexpr size_t kMaxTableBytes = 256 * kMiB;
constexpr size_t kMaxEventLoopGroupCount = 1000;
// In bytes of payloads that take as long to aggregate.
constexpr size_t kEventCost = 128;
constexpr size_t kMaxEventLoopCost = 64 * kKiB;
constexpr int kMaxPassCount = 5;

struct CacheKey {
  std::vector<std::string> paths;
  SummaryQuery query;
  bool groups_by_story = false;
  EventFilter filter;
  std::optional<Timestamp> start;
  uint64_t session_id = 0;

  STORYLOG_FIELDS((1, paths), (2, query), (3, groups_by_story), (4, filter), (5, start), (6, session_id))
};

std::string make_cache_key(const std::vector<std::string>& sources, const SummaryOptions& options,
                           const SummaryQuery& query, uint64_t session_id) {
  const Timestamp* start = options.start ? std::get_if<Timestamp>(&*options.start) : nullptr;
  if (options.tier || (options.start && start == nullptr)) return {};
  return serialize(CacheKey{sources, query, std::ranges::count(options.group_by, "story") > 0, options.filter,
                            start != nullptr ? std::optional(*start) : std::nullopt, session_id});
}

// The names in a row take at most its group's part of the table.
size_t estimate_row_bytes(const SummaryTable& table, const SummaryOptions& options) {
  const size_t group_count = table.get_group_count();
  const size_t name_bytes = table.estimate_memory_bytes() / std::max<size_t>(group_count, 1);
  return std::min<uint64_t>(group_count, options.limit.value_or(group_count)) *
         (sizeof(SummaryRow) + name_bytes + options.fields.size() * sizeof(FieldSummary));
}

bool has_omissions(const Verdict& verdict) { return !verdict.skipped_stories.empty() || !verdict.lost_ranges.empty(); }

// `prefix` is the verdict of a range that ends at the complete_through of `whole`.
Verdict join_verdicts(Verdict whole, const Verdict& prefix) {
  std::set<std::string> skipped_stories;
  LostRangeList lost_ranges;
  for (const Verdict* part : {&prefix, &std::as_const(whole)}) {
    skipped_stories.insert(part->skipped_stories.begin(), part->skipped_stories.end());
    for (const LostRange& range : part->lost_ranges) lost_ranges.add_range(range);
  }
  whole.start = prefix.start;
  whole.complete_through = prefix.complete_through;
  whole.skipped_stories.assign(skipped_stories.begin(), skipped_stories.end());
  whole.lost_ranges = lost_ranges.list_ranges();
  return whole;
}

}  // namespace

SummaryReader::SummaryReader(Session& session, std::vector<std::string> sources, SummaryOptions options,
                             Callback<Summary> callback, SharedSummaryCache shared_cache)
    : session_(session),
      sources_(std::move(sources)),
      options_(std::move(options)),
      callback_(std::move(callback)),
      restore_count_(session.get_restore_count()),
      cache_(shared_cache.entries != nullptr ? *shared_cache.entries : session.get_read_state().summaries),
      session_id_(shared_cache.session_id),
      can_restart_after_expiry_(!options_.start || options_.skip_expired) {
  session_.get_runtime().post_task(scope_.bind([this] { start_summary(); }));
}

SummaryReader::~SummaryReader() { session_.get_read_state().budget->selected_bytes -= charged_bytes_; }

void SummaryReader::start_summary() {
  const Result<SummaryTable> table = create_summary_table(options_);
  if (!table) return finish_summary(table.error());
  if (auto valid = validate_end_bound("silent_since", options_.silent_since.value_or(Now())); !valid)
    return finish_summary(valid.error());
  cache_key_ = make_cache_key(sources_, options_, table->get_query(), session_id_);
  const auto* cached = cache_.find(cache_key_);
  const Timestamp* end = std::get_if<Timestamp>(&options_.end);
  if (cached == nullptr || (end != nullptr && *end < (*cached)->end)) return start_pass(options_.end);
  cached_ = *cached;
  start_cached_pass();
}

std::unique_ptr<RangeReader> SummaryReader::create_reader(std::optional<TimeBound> start, TimeBound end,
                                                          bool selects_events) const {
  ReplayOptions replay{.start = start,
                       .end = end,
                       .filter = options_.filter,
                       .wait = options_.wait,
                       .tier = options_.tier,
                       .skip_expired = options_.skip_expired,
                       .timeout = options_.timeout,
                       .skip_lost = options_.skip_lost};
  if (!selects_events) replay.operation_ids.emplace();
  auto reader = std::make_unique<RangeReader>(session_, sources_, std::move(replay));
  if (selects_events) reader->accept_partial_summaries(create_summary_table(options_)->get_query());
  return reader;
}

void SummaryReader::cancel_pass() {
  scope_.cancel_callbacks();
  reader_.reset();
  confirmation_reader_.reset();
  is_job_running_ = false;
  next_batch_.reset();
}

void SummaryReader::start_pass(TimeBound end) {
  if (++pass_count_ > kMaxPassCount)
    return finish_summary(
        make_error(ErrorCode::kUnavailable, "the summary has no stable verdict after {} replays", kMaxPassCount));
  cancel_pass();
  cached_.reset();
  draft_ = std::make_shared<SummaryDraft>(options_);
  reader_ = create_reader(options_.start, end, /*selects_events=*/true);
  read_events();
}

void SummaryReader::start_cached_pass() {
  confirmation_reader_ = create_reader(options_.start, cached_->end, /*selects_events=*/false);
  reader_ = create_reader(cached_->end, options_.end, /*selects_events=*/true);
  confirm_cached_range();
  read_events();
}

void SummaryReader::confirm_cached_range() {
  confirmation_reader_->read_batch([this](const Result<EventBatch>& batch) {
    if (!batch) {
      // Unlike a confirmation, a whole pass works while no merger can refresh its catalog record.
      cache_.erase(cache_key_);
      return start_pass(options_.end);
    }
    const std::optional<Verdict>& verdict = batch->verdict;
    if (!verdict) return confirm_cached_range();
    if (!verdict->complete || has_omissions(*verdict) || verdict->start != cached_->start) {
      STORYLOG_COVER("read.cached_summary_outdated");
      cache_.erase(cache_key_);
      return start_pass(options_.end);
    }
    confirmation_reader_.reset();
    finish_cached_pass();
  });
}

void SummaryReader::read_events() {
  reader_->read_batch([this](Result<EventBatch> batch) {
    if (!is_job_running_) return add_batch(std::move(batch));
    next_batch_ = std::move(batch);
  });
}

void SummaryReader::add_batch(Result<EventBatch> batch) {
  if (!batch) return handle_error(batch.error());
  if (!batch->verdict) read_events();
  if (batch->events.empty()) return finish_batch(batch->verdict, {});
  if (!draft_) {
    if (auto charged = charge_budget(cached_->draft->get_table().estimate_memory_bytes()); !charged)
      return finish_summary(charged.error());
    draft_ = std::make_shared<SummaryDraft>(*cached_->draft);
  }
  size_t cost = 0;
  for (const Event& event : batch->events) cost += kEventCost + event.payload.size();
  if (cost <= kMaxEventLoopCost) return finish_batch(batch->verdict, draft_->add_events(batch->events));
  is_job_running_ = true;
  const auto on_added = scope_.bind(std::bind_front(&SummaryReader::finish_batch, this, batch->verdict));
  session_.get_compression_pool().compute_result(
      [draft = draft_, batch = std::move(*batch)] { return draft->add_events(batch.events); }, on_added);
}

void SummaryReader::finish_batch(std::optional<Verdict> verdict, const Result<void>& added) {
  is_job_running_ = false;
  if (const Result<void> valid = added ? charge_draft() : added; !valid) return finish_summary(valid.error());
  if (next_batch_) return add_batch(std::exchange(next_batch_, std::nullopt).value());
  if (!verdict) return;
  if (!cached_) return finish_pass(std::move(*verdict));
  suffix_verdict_ = std::move(verdict);
  finish_cached_pass();
}

Result<void> SummaryReader::charge_draft() {
  if (!draft_) return {};
  const SummaryTable& table = draft_->get_table();
  const size_t size_bytes = table.estimate_memory_bytes();
  if (table.get_group_count() > kMaxGroupCount || size_bytes > kMaxTableBytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the summary exceeds {} groups or {} MiB; use a longer bucket, a shorter range, a filter, or fewer "
        "fields",
        kMaxGroupCount, kMaxTableBytes / kMiB);
  }
  return charge_budget(size_bytes);
}

Result<void> SummaryReader::charge_budget(size_t size_bytes) {
  if (size_bytes <= charged_bytes_) return {};
  const size_t added_bytes = size_bytes - std::exchange(charged_bytes_, size_bytes);
  const size_t total_bytes = session_.get_read_state().budget->selected_bytes += added_bytes;
  if (total_bytes <= ReadBudget::kCapacityBytes || size_bytes <= ReadAllowance::kBaseBytes) return {};
  // The table and the rows of one valid summary can exceed the capacity.
  if (total_bytes - size_bytes <= ReadBudget::kCapacityBytes - kMaxTableBytes) return {};
  return make_error(ErrorCode::kOverloaded, "the concurrent summaries and selective replays hold more than {} MiB",
                    ReadBudget::kCapacityBytes / kMiB);
}

void SummaryReader::handle_error(const Error& error) {
  // The error of a cached pass may concern only how it has divided the range.
  if (cached_ && !is_retryable(error.code)) return start_pass(options_.end);
  if (error.code != ErrorCode::kExpired || !std::exchange(can_restart_after_expiry_, false))
    return finish_summary(error);
  incomplete_verdict_.reset();
  start_pass(options_.end);
}

void SummaryReader::finish_cached_pass() {
  if (confirmation_reader_ || !suffix_verdict_) return;
  Verdict verdict = std::move(*suffix_verdict_);
  if (has_omissions(verdict) || verdict.complete_through < cached_->end ||
      cached_->restore_count != session_.get_restore_count())
    return start_pass(options_.end);
  STORYLOG_COVER("read.cached_summary_continued");
  verdict.start = cached_->start;
  finish_pass(std::move(verdict));
}

void SummaryReader::finish_pass(Verdict verdict) {
  if (incomplete_verdict_) verdict = join_verdicts(*incomplete_verdict_, verdict);
  if (!draft_ || draft_->get_table().get_last_timestamp() < verdict.complete_through) return build_rows(verdict);
  // One story's partial summary extends beyond the time through which another story is complete.
  STORYLOG_COVER("read.summary_repeated_below_complete_through");
  if (verdict.complete_through <= verdict.start) {
    draft_ = std::make_shared<SummaryDraft>(options_);
    return build_rows(verdict);
  }
  if (options_.start) options_.start = verdict.start;
  incomplete_verdict_ = verdict;
  start_pass(verdict.complete_through);
}

void SummaryReader::build_rows(const Verdict& verdict) {
  const std::shared_ptr<const SummaryDraft> draft = draft_ ? draft_ : cached_->draft;
  if (!cache_key_.empty() && draft->is_cacheable && !has_omissions(verdict) &&
      verdict.start < verdict.complete_through && restore_count_ == session_.get_restore_count()) {
    const CachedSummary entry{draft, verdict.start, verdict.complete_through, restore_count_};
    cache_.insert(cache_key_, std::make_shared<const CachedSummary>(entry),
                  cache_key_.size() + draft->get_table().estimate_memory_bytes());
  }
  if (auto charged = charge_budget(charged_bytes_ + estimate_row_bytes(draft->get_table(), options_)); !charged)
    return finish_summary(charged.error());
  std::optional<Timestamp> silent_since;
  if (options_.silent_since) {
    const Now* end = std::get_if<Now>(&options_.end);
    silent_since = resolve_bound(*options_.silent_since,
                                 end != nullptr ? verdict.end - end->offset : session_.estimate_cluster_time());
  }
  auto build_summary = [draft, options = options_, silent_since, verdict] {
    Summary summary = build_summary_rows(draft->get_table(), options, silent_since);
    summary.verdict = verdict;
    return summary;
  };
  if (draft->get_table().get_group_count() <= kMaxEventLoopGroupCount) return finish_summary(build_summary());
  session_.get_compression_pool().compute_result(std::move(build_summary),
                                                 scope_.bind(std::bind_front(&SummaryReader::finish_summary, this)));
}

void SummaryReader::finish_summary(Result<Summary> summary) {
  cancel_pass();
  cached_.reset();
  std::exchange(callback_, nullptr)(std::move(summary));
}

}  // namespace storylog
