#include "client/read/range_reader.h"

#include <algorithm>

#include "client/read/plan/read_planner.h"
#include "client/read/scan/payload_reduction.h"
#include "client/read/scan/selecting_scan.h"
#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

constexpr Duration kLossListingTimeout = 1s;
// Lets the first batch, or an error of the first requests, precede the notification of an open start.
constexpr Duration kOpenStartDelay = 250ms;

template <typename Options>
ReadSpecification specify_read(std::vector<std::string> sources, Options& options) {
  return {.sources = std::move(sources),
          .start = options.start,
          .parameters = {.filter = std::move(options.filter),
                         .skips_expired = options.skip_expired,
                         .timeout = options.timeout,
                         .page_bytes = options.page_bytes,
                         .skips_lost = options.skip_lost},
          .fields = std::move(options.fields)};
}

ReadSpecification specify_replay(std::vector<std::string> sources, ReplayOptions options, StoryId pinned_story = {}) {
  ReadSpecification specification = specify_read(std::move(sources), options);
  specification.pinned_story = pinned_story;
  specification.selection = make_selection(options);
  specification.end = options.end;
  specification.wait = options.wait;
  specification.parameters.tier = options.tier;
  return specification;
}

ReadSpecification specify_follow(std::vector<std::string> sources, FollowOptions options) {
  ReadSpecification specification = specify_read(std::move(sources), options);
  specification.cursor = std::move(options.cursor);
  specification.parameters.follow_history = std::make_shared<FollowHistory>();
  return specification;
}

// Moves the lost ranges and skipped stories of a follow's batch to a progress mark directly before its first event.
EventBatch extract_omissions(EventBatch& batch) {
  const Event& first = batch.events.front();
  return {.complete_through = std::min(batch.complete_through, first.timestamp),
          .cursor = encode_cursor({first.timestamp, std::string(first.story), std::string(first.operation_id)},
                                  first.follow_origin),
          .lost_ranges = std::exchange(batch.lost_ranges, {}),
          .skipped_stories = std::exchange(batch.skipped_stories, {})};
}

}  // namespace

// Plans the read at the first read_batch call, then scans.
class RangeReader::Implementation {
 public:
  Implementation(Session& session, ReadSpecification specification)
      : session_(session), specification_(std::move(specification)) {}

  void set_layout(StoryLayout layout) { specification_.pinned_layout = std::move(layout); }
  void limit_batch_size(uint32_t max_bytes) { specification_.parameters.max_batch_bytes = max_bytes; }
  void accept_partial_summaries(SummaryQuery query) { specification_.parameters.summary = std::move(query); }
  void set_unreadable_range_observer(Task observer) {
    specification_.parameters.unreadable_range_observer = std::move(observer);
  }
  void set_loss_time_observer(std::function<void(Timestamp)> observer) {
    specification_.parameters.loss_time_observer = std::move(observer);
  }
  void set_id_expiry_observer(std::function<void(Timestamp)> observer) {
    specification_.parameters.id_expiry_observer = std::move(observer);
  }
  void set_open_start_observer(Task observer) {
    if (specification_.wait) return;
    open_start_observer_ = std::move(observer);
    specification_.parameters.open_start_observer = [this] { report_open_start(); };
  }

  void set_start_cursor_observer(std::function<void(const std::string&)> observer) {
    start_cursor_observer_ = std::move(observer);
  }

  void read_batch(Callback<EventBatch> callback) {
    STORYLOG_CHECK(!callback_, "another read_batch call is pending");
    callback_ = std::move(callback);
    if (final_error_) {
      session_.get_runtime().post_task(scope_.bind([this] { std::exchange(callback_, nullptr)(*final_error_); }));
    } else if (deferred_batch_) {
      session_.get_runtime().post_task(
          scope_.bind([this] { std::exchange(callback_, nullptr)(*std::exchange(deferred_batch_, std::nullopt)); }));
    } else if (scan_) {
      scan_->schedule_update();
    } else {
      plan_read();
    }
  }

 private:
  bool was_restored() const { return restore_count_ != session_.get_restore_count() && !specification_.pinned_story; }

  void plan_read() {
    restore_count_ = session_.get_restore_count();
    planner_ = std::make_unique<ReadPlanner>(session_, specification_, [this](Result<ReadPlan> plan) {
      planner_.reset();
      // The planner may have used cached layouts from before the restore.
      if (was_restored() && (plan || plan.error().code == ErrorCode::kNotFound)) return plan_read();
      specification_.requires_fresh_layouts = false;
      if (!plan) return handle_error(plan.error());
      is_story_replay_ = specification_.wait && plan->registries.empty();
      const Now* const now = specification_.start ? std::get_if<Now>(&*specification_.start) : nullptr;
      if (now != nullptr && now->offset >= 0ns) report_open_start();
      if (!specification_.wait) save_follow_start(plan->parameters);
      scan_ = std::make_unique<SelectingScan>(session_, std::move(*plan), [this] { advance_scan(); });
    });
  }

  void report_open_start() {
    if (open_start_observer_)
      session_.schedule_task(kOpenStartDelay, scope_.bind(std::exchange(open_start_observer_, nullptr)));
  }

  void save_follow_start(const ReadParameters& parameters) {
    if (specification_.start) {
      set_cursor(encode_cursor(parameters.start));
      if (start_cursor_observer_) start_cursor_observer_(encode_cursor(parameters.start));
    }
    specification_.parameters.starts_at_retained_times = parameters.starts_at_retained_times;
    if (has_returned_batch_) return;
    const std::optional<MonotonicTime> start_time = parameters.follow_history->default_start_time;
    origin_ =
        start_time ? FollowOrigin{session_.convert_to_cluster_time(*start_time), Timestamp::max()} : parameters.origin;
  }

  // The batch's events share its origin, so the first one decides whether that is needed.
  void add_origin(EventBatch& batch) {
    const Timestamp first_time = batch.events.empty() ? batch.complete_through : batch.events.front().timestamp;
    if (first_time >= origin_.deleted_through) return;
    origin_.running_time_end =
        std::min(origin_.running_time_end, specification_.parameters.follow_history->running_time_end);
    batch.cursor = encode_cursor(*decode_cursor(batch.cursor), origin_);
    for (Event& event : batch.events) event.follow_origin = origin_;
  }

  void set_cursor(std::string cursor) {
    specification_.start.reset();
    specification_.cursor = std::move(cursor);
  }

  // A restore may lose the scan's stories and undo deletions that it has applied, so a new scan continues the read.
  void discard_scan() {
    scan_.reset();
    specification_.is_after_restore = !specification_.wait;
    if (specification_.wait && has_returned_batch_)
      final_error_ = Error{ErrorCode::kUnavailable, "the cluster was restored during the replay; repeat it"};
    if (callback_ && !deferred_batch_) read_batch(std::exchange(callback_, nullptr));
  }

  void advance_scan() {
    if (was_restored() && !is_story_replay_) return discard_scan();
    std::optional<Result<EventBatch>> result = scan_->advance_scan(callback_ != nullptr && !deferred_batch_);
    if (!result) return;
    Result<EventBatch>& batch = *result;
    if (!batch && was_restored() &&
        (batch.error().code == ErrorCode::kExpired || batch.error().code == ErrorCode::kNotFound))
      return discard_scan();
    if (!batch) return handle_error(batch.error());
    can_restart_ = false;
    has_returned_batch_ = true;
    reduce_payloads(*batch, specification_.fields);
    add_origin(*batch);
    if (!specification_.wait) set_cursor(batch->cursor);
    if (batch->verdict) {
      scan_.reset();
      final_error_ = Error{ErrorCode::kInvalidArgument, "the replay has already returned its verdict"};
    }
    const bool has_omissions = !batch->lost_ranges.empty() || !batch->skipped_stories.empty();
    if (!specification_.wait && has_omissions && !batch->events.empty()) {
      deferred_batch_ = std::move(*batch);
      batch = extract_omissions(*deferred_batch_);
    }
    std::exchange(callback_, nullptr)(std::move(batch));
  }

  void handle_error(const Error& error) {
    scan_.reset();
    if (error.code == ErrorCode::kExpired && std::exchange(can_restart_, false)) {
      // A cached layout may belong to a deleted story whose path now names another one. The other layouts stay
      // cached, because later calls need them while no coordinator answers.
      STORYLOG_COVER("read.restarted_with_fresh_layouts");
      specification_.requires_fresh_layouts = true;
      return plan_read();
    }
    const bool is_replay = specification_.wait && !specification_.pinned_story;
    if (is_replay && !error.lost_ranges.empty() && !specification_.parameters.skips_lost)
      return list_lost_ranges(error);
    fail_read(error);
  }

  // The scan has stopped at the first lost range. A read that selects no event finds the others that are recorded.
  void list_lost_ranges(const Error& error) {
    if (!loss_reader_) {
      ReadSpecification specification = specification_;
      specification.wait = 0ns;
      specification.selection = EventSelection{SelectionMode::kOperationIds};
      specification.parameters.summary.reset();
      specification.parameters.skips_lost = specification.parameters.skips_expired = true;
      specification.parameters.timeout = std::min(specification.parameters.timeout, kLossListingTimeout);
      loss_reader_ = std::make_unique<Implementation>(session_, std::move(specification));
    }
    loss_reader_->read_batch([this, error](const Result<EventBatch>& batch) {
      if (!batch) return fail_read(error);
      if (!batch->verdict) return list_lost_ranges(error);
      LostRangeList ranges;
      for (const auto* source : {&error.lost_ranges, &batch->verdict->lost_ranges}) {
        for (const LostRange& range : *source) ranges.add_range(range);
      }
      fail_read({error.code, error.message, ranges.list_ranges()});
    });
  }

  void fail_read(const Error& error) {
    final_error_ = error;
    std::exchange(callback_, nullptr)(error);
  }

  Session& session_;
  ReadSpecification specification_;
  Callback<EventBatch> callback_;
  Task open_start_observer_;
  std::function<void(const std::string&)> start_cursor_observer_;
  std::unique_ptr<ReadPlanner> planner_;
  std::unique_ptr<SelectingScan> scan_;
  std::unique_ptr<Implementation> loss_reader_;
  std::optional<EventBatch> deferred_batch_;  // Its omissions have been returned.
  FollowOrigin origin_;
  bool can_restart_ = true;
  bool has_returned_batch_ = false;
  bool is_story_replay_ = false;
  uint64_t restore_count_ = 0;  // The session's when the scan began.
  std::optional<Error> final_error_;
  CallbackScope scope_;
};

RangeReader::RangeReader(Session& session, std::vector<std::string> sources, ReplayOptions options)
    : implementation_(
          std::make_unique<Implementation>(session, specify_replay(std::move(sources), std::move(options)))) {}

RangeReader::RangeReader(Session& session, const StoryDescriptor& story, ReplayOptions options)
    : implementation_(
          std::make_unique<Implementation>(session, specify_replay({story.path}, std::move(options), story.id))) {}

RangeReader::RangeReader(Session& session, std::vector<std::string> sources, FollowOptions options)
    : implementation_(
          std::make_unique<Implementation>(session, specify_follow(std::move(sources), std::move(options)))) {}

RangeReader::~RangeReader() = default;

void RangeReader::set_layout(StoryLayout layout) { implementation_->set_layout(std::move(layout)); }

void RangeReader::limit_batch_size(uint32_t max_bytes) { implementation_->limit_batch_size(max_bytes); }

void RangeReader::set_start_cursor_observer(std::function<void(const std::string&)> observer) {
  implementation_->set_start_cursor_observer(std::move(observer));
}

void RangeReader::accept_partial_summaries(SummaryQuery query) {
  implementation_->accept_partial_summaries(std::move(query));
}

void RangeReader::set_unreadable_range_observer(Task observer) {
  implementation_->set_unreadable_range_observer(std::move(observer));
}

void RangeReader::set_loss_time_observer(std::function<void(Timestamp)> observer) {
  implementation_->set_loss_time_observer(std::move(observer));
}

void RangeReader::set_id_expiry_observer(std::function<void(Timestamp)> observer) {
  implementation_->set_id_expiry_observer(std::move(observer));
}

void RangeReader::set_open_start_observer(Task observer) {
  implementation_->set_open_start_observer(std::move(observer));
}

void RangeReader::read_batch(Callback<EventBatch> callback) { implementation_->read_batch(std::move(callback)); }

}  // namespace storylog
