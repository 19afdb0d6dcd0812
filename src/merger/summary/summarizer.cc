#include "merger/summary/summarizer.h"

#include "core/coverage.h"
#include "merger/summary/summary_planner.h"
#include "runtime/concurrent_loop.h"
#include "summary/block_events.h"
#include "summary/event_aggregator.h"
#include "summary/partial_summary.h"

namespace storylog {
namespace {

// The cost of a slice, in units of merger.read_slice_bytes, and that of a page in slices.
constexpr uint64_t kSliceSizeFactor = 96;
constexpr uint64_t kMaxSlicesPerPage = 4;
// Each aggregator repeats the groups, so a page takes another one only for this much work.
constexpr uint64_t kMinCostPerAggregator = 4 * kMiB;
constexpr size_t kIndexConcurrency = 64;
constexpr size_t kMaxFetchedPartCount = 64;
constexpr size_t kMaxFetchedBytes = 8 * kMiB;
// A page takes no further part after this time, or once its tables have this size.
constexpr Duration kMaxPageDuration = 1s;
constexpr size_t kMaxTableBytes = 32 * kMiB;
// If some row groups add more than this to a table, their events are cheaper to send than their summary.
constexpr size_t kMaxBlockJobBytes = 32 * kMiB;
// A table's vectors have spare capacity, and it is encoded at the end.
constexpr size_t kTableSizeFactor = 2;
constexpr size_t kMaxPartialSummaryBytes = kMaxMessageBytes - 4 * kMiB;

using AggregatorPointer = std::shared_ptr<EventAggregator>;

// The input of one job: statistics, or some row groups of a segment.
struct Part {
  size_t source_index = 0;
  Timestamp start;  // The earlier parts have all earlier events.
  BlockRead blocks;
  uint64_t size_bytes = 0;  // To fetch.
  std::optional<Result<SharedBytes>> bytes;
};

// Lets a table grow by up to `max_bytes`, while `memory` can.
SummaryTable::MemoryGuard create_memory_guard(MemoryReservationPointer memory, size_t max_bytes = SIZE_MAX) {
  return [memory = std::move(memory), max_bytes](size_t added_bytes) mutable {
    if (added_bytes > max_bytes || !memory->try_grow(kTableSizeFactor * added_bytes))
      throw MemoryLimitError("the summary has too many groups for the merger's memory");
    max_bytes -= added_bytes;
  };
}

template <typename Function>
std::invoke_result_t<Function> catch_memory_error(const Function& run_job) {
  try {
    return run_job();
  } catch (const MemoryLimitError& error) {
    return Error{ErrorCode::kOverloaded, error.what()};
  }
}

Result<std::string> join_tables(const std::vector<AggregatorPointer>& aggregators,
                                const MemoryReservationPointer& memory) {
  SummaryTable& table = aggregators.front()->get_table();
  table.set_memory_guard(create_memory_guard(memory));
  for (size_t index = 1; index < aggregators.size(); ++index) {
    const Result<void> added = add_summary_table(table, encode_summary_table(aggregators[index]->get_table()));
    if (!added) return added.error();
  }
  std::string record = make_partial_summary(table);
  if (record.size() <= kMaxPartialSummaryBytes) return record;
  return make_error(ErrorCode::kUnavailable, "the partial summary has {} bytes", record.size());
}

}  // namespace

// Fetches parts concurrently, and gives them to the aggregators in time order, so those always hold a prefix.
class Summarizer::PageBuilder : public std::enable_shared_from_this<PageBuilder> {
 public:
  PageBuilder(Summarizer& owner, JobOwner job_owner, ReadTierRequest request, CatalogRecordPointer record,
              SummaryPlan plan, Callback<TierPage> callback)
      : owner_(owner),
        tiers_(owner.tiers_),
        job_owner_(std::move(job_owner)),
        request_(std::move(request)),
        record_(std::move(record)),
        callback_(std::move(callback)),
        sources_(std::move(plan.sources)),
        end_(plan.end),
        query_(std::make_shared<SegmentQuery>(SegmentQuery{request_.position, end_, request_.filter})) {}

  void start_page() {
    select_sources();
    indexes_.resize(sources_.size());
    const auto self = shared_from_this();
    const auto load_index = [self](size_t index, const Task& on_done) { self->load_index(index, on_done); };
    run_concurrent_loop(tiers_.runtime, sources_.size(), kIndexConcurrency, load_index, [self] {
      self->list_parts();
      self->deadline_ = self->tiers_.get_monotonic_time() + kMaxPageDuration;
      self->advance_page();
    });
  }

 private:
  Timestamp get_start(const SummarySource& source) const {
    return std::max(source.extent.start, request_.position.timestamp);
  }

  // If several mergers should share the work, keeps only the first source and lists the others as slices.
  void select_sources() {
    const uint64_t slice_cost = kSliceSizeFactor * tiers_.options.read_slice_bytes;
    SliceList slices(slice_cost);
    for (const SummarySource& source : sources_)
      slices.add_part(source.extent, std::min(source.extent.end, end_), source.estimate_cost());
    if (request_.accepts_slices && slices.is_worth_splitting()) slices_ = std::move(slices);
    uint64_t cost = 0;
    size_t count = 0;
    while (count < sources_.size() && (count == 0 || (!slices_ && cost < kMaxSlicesPerPage * slice_cost)))
      cost += sources_[count++].estimate_cost();
    if (count < sources_.size()) end_ = get_start(sources_[count]);
    sources_.resize(count);
    max_aggregator_count_ = std::clamp<size_t>(cost / kMinCostPerAggregator, 1, owner_.thread_count_);
  }

  void load_index(size_t source_index, const Task& on_done) {
    const SummarySource& source = sources_[source_index];
    if (source.statistics || (indexes_[source_index] = owner_.segments_.find_index(source.extent))) return on_done();
    owner_.segments_.load_index(
        request_.story, source.extent,
        [self = shared_from_this(), source_index, on_done](const Result<SegmentCache::IndexPointer>& index) {
          if (index) self->indexes_[source_index] = *index;
          on_done();
        });
  }

  void list_parts() {
    for (size_t source_index = 0; source_index < sources_.size(); ++source_index) {
      const SummarySource& source = sources_[source_index];
      Timestamp start = get_start(source);
      if (source.statistics) {
        parts_.push_back({source_index, start, {}, count_bytes(source.sections)});
        continue;
      }
      if (!indexes_[source_index]) return end_page_at(start);
      for (BlockRead& read : plan_block_reads(*indexes_[source_index], *query_)) {
        // The other mergers should start on the slices soon.
        if (read.is_oversized() || (slices_ && !parts_.empty())) return end_page_at(start);
        const Timestamp read_end = read.end;
        const uint64_t size_bytes = count_bytes(read.ranges);
        if (size_bytes > 0) parts_.push_back({source_index, start, std::move(read), size_bytes});
        start = read_end;
      }
    }
  }

  static uint64_t count_bytes(const std::vector<ByteRange>& ranges) {
    uint64_t size_bytes = 0;
    for (const ByteRange& range : ranges) size_bytes += range.size_bytes;
    return size_bytes;
  }

  void end_page_at(Timestamp end) { end_ = std::min(end_, end); }
  bool needs_part(size_t index) const { return index < parts_.size() && parts_[index].start < end_ && !error_; }

  bool is_full() const {
    const size_t size_bytes = memory_->get_size_bytes();
    return size_bytes > kTableSizeFactor * kMaxTableBytes || tiers_.get_monotonic_time() >= deadline_ ||
           (size_bytes > MemoryBudget::kMaxSmallReservationBytes && tiers_.memory.is_half_used());
  }

  // Decides whether the part's job runs, once it has waited for a thread.
  bool confirm_part(size_t index) {
    if (index >= started_part_count_ && ((index > 0 && is_full()) || job_owner_.is_cancelled()))
      end_page_at(parts_[index].start);
    if (!needs_part(index)) return false;
    started_part_count_ = std::max(started_part_count_, index + 1);
    return true;
  }

  void advance_page() {
    if (!callback_) return;
    while (needs_part(next_part_index_) && parts_[next_part_index_].bytes) {
      const Part& part = parts_[next_part_index_];
      if (!*part.bytes || (is_full() && next_part_index_ > 0)) {
        end_page_at(part.start);
      } else if (running_job_count_ < max_aggregator_count_) {
        start_job(next_part_index_++);
      } else {
        break;
      }
    }
    while (needs_part(next_fetch_index_) && fetched_bytes_ < kMaxFetchedBytes &&
           next_fetch_index_ - next_part_index_ < kMaxFetchedPartCount)
      fetch_part(next_fetch_index_++);
    if (running_job_count_ == 0 && !needs_part(next_part_index_)) finish_page();
  }

  void fetch_part(size_t part_index) {
    const Part& part = parts_[part_index];
    const SummarySource& source = sources_[part.source_index];
    fetched_bytes_ += part.size_bytes;
    const Callback<SharedBytes> on_fetched = [self = shared_from_this(), part_index](Result<SharedBytes> bytes) {
      self->parts_[part_index].bytes = std::move(bytes);
      self->advance_page();
    };
    if (source.statistics)
      return owner_.statistics_.read_sections(source.extent, source.statistics, source.sections, on_fetched);
    if (std::optional<std::string> bytes = owner_.segments_.get_blocks().find_blocks(source.extent, part.blocks))
      return post_result(tiers_.runtime, on_fetched, SharedBytes(std::move(*bytes)));
    const auto verify_blocks = [read = part.blocks](std::string bytes) -> Result<SharedBytes> {
      if (auto valid = verify_block_read(read, bytes); !valid) return valid.error();
      return SharedBytes(std::move(bytes));
    };
    tiers_.fetcher.fetch_ranges<SharedBytes>(source.extent, part.blocks.ranges, verify_blocks, on_fetched,
                                             DecodeThread::kEventLoop);
  }

  void start_job(size_t part_index) {
    Part& part = parts_[part_index];
    if (idle_aggregators_.empty())
      idle_aggregators_.push_back(std::make_shared<EventAggregator>(SummaryTable(*request_.summary)));
    const AggregatorPointer aggregator = std::move(idle_aggregators_.back());
    idle_aggregators_.pop_back();
    const SummarySource& source = sources_[part.source_index];
    if (source.statistics) STORYLOG_COVER("merger.statistics_read");
    aggregator->get_table().set_memory_guard(
        create_memory_guard(memory_, source.statistics ? SIZE_MAX : kMaxBlockJobBytes));
    auto add_part = [aggregator, query = query_, sections = source.sections, read = std::move(part.blocks),
                     bytes = std::exchange(**part.bytes, {})] {
      SummaryTable& table = aggregator->get_table();
      if (read.blocks.empty()) return add_sections(table, sections, bytes.view(), query->filter);
      return visit_block_events(read, bytes.view(), *query, !table.get_query().fields.empty(),
                                [&](const EventView& event, uint32_t rank) { aggregator->add_event(event, rank); });
    };
    ++running_job_count_;
    fetched_bytes_ -= part.size_bytes;
    const auto self = shared_from_this();
    const auto on_added = [self, aggregator, &part, &source](const Result<void>& added) {
      --self->running_job_count_;
      self->owner_.last_progress_time_ = self->tiers_.get_monotonic_time();
      self->idle_aggregators_.push_back(aggregator);
      // A job that was not confirmed is kUnavailable, and has added nothing.
      if (!added && added.error().code != ErrorCode::kUnavailable) self->handle_failure(part, source, added.error());
      self->advance_page();
    };
    owner_.jobs_.compute_result<void>(
        {request_.story, [self, part_index] { return !self->confirm_part(part_index); }},
        [add_part = std::move(add_part)] { return catch_memory_error(add_part); }, on_added);
  }

  void handle_failure(const Part& part, const SummarySource& source, const Error& error) {
    error_ = error;
    end_page_at(part.start);
    if (source.statistics) owner_.statistics_.report_failure(source.extent, error);
  }

  void finish_page() {
    const Callback<TierPage> callback = std::exchange(callback_, {});
    std::vector<AggregatorPointer> aggregators = std::exchange(idle_aggregators_, {});
    MemoryReservationPointer memory = std::move(memory_);
    if (end_ <= request_.position.timestamp || (error_ && error_->code != ErrorCode::kOverloaded))
      return callback(error_.value_or(Error{ErrorCode::kUnavailable, "the page needs a scan"}));
    if (error_) {
      STORYLOG_COVER("merger.summary_page_shortened");
      // The tables have a part of what lies beyond `end_`.
      ReadTierRequest prefix = request_;
      prefix.end = end_;
      prefix.accepts_slices = false;
      return owner_.summarize_page(job_owner_, prefix, record_, callback);
    }
    if (slices_) slices_->remove_slices_through(end_);
    TierPage page{.next_position = {end_}, .record = record_, .slices = std::move(slices_)};
    if (aggregators.empty()) return callback(std::move(page));
    // It frees memory, so it does not wait for its turn.
    owner_.pool_->compute_result(
        [aggregators = std::move(aggregators), memory = std::move(memory)] {
          return catch_memory_error([&] { return join_tables(aggregators, memory); });
        },
        [callback, page = std::move(page)](Result<std::string> record) mutable {
          if (!record) return callback(record.error());
          page.records = SharedBytes(std::move(*record));
          callback(std::move(page));
        });
  }

  Summarizer& owner_;
  Tiers& tiers_;
  const JobOwner job_owner_;
  const ReadTierRequest request_;
  const CatalogRecordPointer record_;
  Callback<TierPage> callback_;  // Empty once the page has all of its parts.
  std::vector<SummarySource> sources_;
  Timestamp end_;  // Of the page. It only moves to the start of a part or source that no job has had, or whose job has
                   // failed.
  const std::shared_ptr<const SegmentQuery> query_;
  std::optional<SliceList> slices_;
  std::vector<SegmentCache::IndexPointer> indexes_;  // Indexed like `sources_`. Null for a scan if it is unreadable.
  std::vector<Part> parts_;
  size_t next_fetch_index_ = 0;
  size_t next_part_index_ = 0;  // The first one that no job has had.
  uint64_t fetched_bytes_ = 0;  // Of the parts between those two.
  std::vector<AggregatorPointer> idle_aggregators_;
  size_t max_aggregator_count_ = 1;
  size_t running_job_count_ = 0;
  size_t started_part_count_ = 0;  // No job of a later part has started.
  MemoryReservationPointer memory_ = std::make_shared<MemoryReservation>(tiers_.memory);  // Of the tables.
  MonotonicTime deadline_;
  std::optional<Error> error_;  // Of a job, which may have left anything in its table.
};

Summarizer::Summarizer(Tiers& tiers, SegmentCache& segments)
    : tiers_(tiers),
      segments_(segments),
      thread_count_(2 * tiers.options.thread_count),
      pool_(tiers.runtime.create_worker_pool("summary", thread_count_)) {
  pool_->lower_priority();
}

void Summarizer::summarize_page(const JobOwner& owner, const ReadTierRequest& request,
                                const CatalogRecordPointer& record, Callback<TierPage> callback) {
  plan_summary(tiers_, statistics_, request, *record, [=, this](SummaryPlan plan) {
    std::make_shared<PageBuilder>(*this, owner, request, record, std::move(plan), callback)->start_page();
  });
}

}  // namespace storylog
