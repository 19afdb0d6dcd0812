#include "client/write/story_writer.h"

#include <map>
#include <utility>
#include <vector>

#include "client/claims/writer_fence.h"
#include "client/write/append_outcome.h"
#include "client/write/run_sequencer.h"
#include "client/write/shard_map.h"
#include "client/write/shard_sender.h"
#include "core/logging.h"
#include "core/names.h"
#include "schema/tick.h"

#include "core/experiment.h"
namespace storylog {

using client::AppendBatch;
using client::AppendDeadline;
using client::DeliveryState;
using client::HeldEvent;
using client::PendingAppend;
using client::ShardSender;
using client::TickTime;

namespace {

// An event reuses the previous event's deadline, and so can share its request, if that shortens its timeout by at
// most this much. A short timeout loses a larger fraction, or a backlog would be sent in many small requests.
Duration get_deadline_resolution(Duration timeout) {
  return std::max(timeout / 64, std::min<Duration>(timeout / 16, 100ms));
}

constexpr int kMinTicksPerTimeout = 8;
constexpr Duration kFutureTimestampRetryDelay = 100ms;
constexpr Duration kDeletedStoryRetryDelay = 100ms;
constexpr Duration kLayoutWaitInterval = 50ms;
constexpr Duration kLayoutRefreshTimeout = 2s;
constexpr Duration kMaxExpectedHandoffDuration = 1s;

// An unanswered first attempt fixes the id horizon, so it must be valid before any reply has an id_lookback. It lies
// between the expired and the open range.
Duration compute_id_lookback(const StoryLayout& layout, Timestamp now) {
  const Duration window = layout.story.acceptance_window;
  Duration retained_duration = layout.retention.value_or(Duration::max());
  if (layout.expired_through > layout.story.created_at)
    retained_duration = std::min(retained_duration, now - layout.expired_through);
  return window + std::min(kDefaultIdLookback, std::max(retained_duration - window, kMinRetention / 2) / 2);
}

Error make_cancellation_error() { return {ErrorCode::kUnavailable, "the append was cancelled"}; }

}  // namespace

class StoryWriter::Implementation final : ShardSender::Owner {
 public:
  Implementation(Session& session, std::string story_path, StoryWriterOptions options)
      : session_(session),
        runtime_(session.get_runtime()),
        story_path_(std::move(story_path)),
        options_(std::move(options)),
        writer_id_{runtime_.generate_random()} {
    if (options_.claim) fence_.emplace(session_, story_path_, *options_.claim, [this] { schedule_step(); });
  }

  Duration get_timeout() const { return options_.timeout; }
  size_t get_pending_bytes() const { return pending_bytes_; }

  void append_event(const NewEvent& new_event, Duration timeout, AppendCallback&& callback) {
    const NewEvent event = client::add_call_time(new_event, runtime_.get_wall_time());
    const EventView view = client::make_event_view(event);
    const Result<void> valid = client::validate_append(event, timeout);
    if (valid) {
      return append_valid_event(view, client::get_retry_horizon(event), runtime_.get_monotonic_time() + timeout,
                                std::move(callback), false, get_next_tick_time(timeout));
    }
    PendingAppend append{std::string(view.operation_id), std::move(callback)};
    fail_append(append, view, valid.error(), {});
  }

  void append_valid_event(const EventView& view, Timestamp retry_horizon, MonotonicTime deadline,
                          AppendCallback&& callback, bool reports_failure, TickTime tick_time) {
    PendingAppend append{.operation_id = std::string(view.operation_id),
                         .callback = std::move(callback),
                         .size_bytes = static_cast<uint32_t>(view.get_record_size()),
                         .is_keeper_stamped = view.timestamp == kUnstamped,
                         .reports_failure = reports_failure,
                         .retry_horizon = retry_horizon};
    pending_bytes_ += append.size_bytes;
    if (fence_ && !append.is_keeper_stamped)
      return fail_append(append, view, {ErrorCode::kInvalidArgument, "a writer with a claim takes no timestamp"}, {});
    if (fence_ && fence_->has_recoverable_refusal()) {
      postponed_bytes_ += append.size_bytes;
      postponed_events_.push_back(make_held_event(view, std::move(append), {{deadline}}));
      return schedule_step();
    }
    if (shard_map_) return admit_event(view, std::move(append), deadline, tick_time);
    unresolved_events_.push_back(make_held_event(view, std::move(append), {{deadline}}));
    schedule_step();
  }

  TickTime get_next_tick_time(Duration timeout) const {
    if (!options_.waits_for_tick || tick_ <= 0ns || timeout / kMinTicksPerTimeout < tick_) return std::nullopt;
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (get_experiment().aligned == 2) return now + tick_;
    if (const Timestamp time = session_.convert_to_cluster_time(now); get_experiment().aligned == 1) return now + (compute_next_tick(time, tick_) - time);
    return now + compute_send_delay(session_.convert_to_cluster_time(now), tick_);
  }

  // Events that have not reached a sender wait for no tick.
  void flush_events() {
    for (auto& [shard, sender] : senders_) sender.flush_events();
    schedule_step();
  }

  void cancel_appends() {
    is_cancelled_ = true;
    fail_unresolved_events(MonotonicTime::max(), cancellation_error_);
    for (auto& [shard, sender] : std::exchange(senders_, {})) {
      sender.expire_batches(runtime_.get_monotonic_time());
      for (AppendBatch& batch : sender.take_batches()) handle_failure(std::move(batch), cancellation_error_);
    }
    for (HeldEvent& event : take_postponed_events()) fail_event(event, cancellation_error_);
  }

  void resume_appends() {
    STORYLOG_CHECK(pending_bytes_ == 0, "pending_bytes={}", pending_bytes_);
    if (!std::exchange(is_stopped_, false)) return;
    is_cancelled_ = false;
    cancellation_error_ = make_cancellation_error();
  }

 private:
  struct FinishedAppend {
    AppendCallback callback;
    AppendResult result;
    uint32_t size_bytes = 0;
  };

  // Gives an event the parts that depend on the cluster time, which is known once the story is resolved.
  void admit_event(EventView event, PendingAppend&& append, MonotonicTime local_deadline, TickTime tick_time) {
    if (event.operation_id.empty()) {
      append.operation_id = format_generated_id({session_.estimate_cluster_time(), writer_id_, generated_id_count_++});
      event.operation_id = append.operation_id;
      append.has_own_id = true;
    }
    if (local_deadline < deadline_.local_time || local_deadline > deadline_reuse_limit_) {
      const Duration timeout = local_deadline - runtime_.get_monotonic_time();
      deadline_ = {local_deadline, session_.convert_to_cluster_time(local_deadline)};
      deadline_reuse_limit_ = local_deadline + get_deadline_resolution(timeout);
    }
    if (options_.is_ordered && append.is_keeper_stamped) append.run = compute_hash64(event.run_id);
    const ShardDescriptor& shard = find_shard(event.operation_id);
    const DeliveryState delivery{.deadline = deadline_, .story = story_id_};
    if (append.run && !sequencer_.try_dispatch(*append.run, shard.id)) {
      return sequencer_.hold_event(make_held_event(event, std::move(append), delivery));
    }
    if (!append.is_keeper_stamped) tick_time.reset();  // The wait would use up its acceptance window.
    if (get_sender(shard).add_event(event, std::move(append), delivery, tick_time)) schedule_step();
  }

  const ShardDescriptor& find_shard(std::string_view operation_id) const {
    return shard_map_->route_event(operation_id, writer_hash_);
  }

  ShardSender& get_sender(const ShardDescriptor& shard) {
    return senders_.try_emplace(shard.id, session_, static_cast<Owner&>(*this), shard, id_lookback_).first->second;
  }

  void dispatch_event(HeldEvent& event) {
    if (event.delivery.has_expired(runtime_.get_monotonic_time())) {
      return fail_event(event, {ErrorCode::kUnavailable, "the append timed out while it waited to be sent"});
    }
    if (is_cancelled_) return fail_event(event, cancellation_error_);
    // A new story with the same path knows no ids of the deleted one.
    if (std::exchange(event.delivery.story, story_id_) != story_id_ && event.delivery.unanswered_attempt_count > 0) {
      return fail_event(event, make_deletion_error());
    }
    get_sender(find_shard(event.append.operation_id))
        .add_event(event.get_view(), std::move(event.append), event.delivery, std::nullopt);
  }

  std::vector<HeldEvent> take_postponed_events() {
    postponed_bytes_ = 0;
    return std::exchange(postponed_events_, {});
  }

  // The events that follow a refusal get a new renewal, once all earlier events have their outcomes.
  void admit_postponed_events() {
    if (!fence_ || postponed_events_.empty()) return;
    size_t finished_bytes = 0;
    for (const FinishedAppend& append : finished_appends_) finished_bytes += append.size_bytes;
    if (pending_bytes_ > finished_bytes + postponed_bytes_) return;
    fence_->clear_refusal();
    for (HeldEvent& event : take_postponed_events()) {
      admit_event(event.get_view(), std::move(event.append), event.delivery.deadline.local_time, std::nullopt);
    }
  }

  void schedule_step() {
    if (!std::exchange(is_step_scheduled_, true)) runtime_.post_task(scope_.bind([this] { run_step(); }));
  }

  // Does the work that has accumulated in this loop iteration. Only this function destroys senders and calls back.
  void run_step() {
    is_step_scheduled_ = false;
    if (is_stopped_) cancel_appends();
    if (!unresolved_events_.empty()) wait_for_layout();
    admit_postponed_events();
    remove_ended_senders();
    const auto find_shard_id = [this](const HeldEvent& event) { return find_shard(event.append.operation_id).id; };
    for (HeldEvent& event : sequencer_.release_events(find_shard_id)) dispatch_event(event);
    for (auto& [shard, sender] : senders_) sender.send_batches();

    auto deliver_result = scope_.bind([this](FinishedAppend& append) {
      pending_bytes_ -= append.size_bytes;
      append.callback(std::move(append.result));
    });
    for (FinishedAppend& append : std::exchange(finished_appends_, {})) deliver_result(append);
  }

  void wait_for_layout() {
    if (auto valid = validate_story_path(story_path_); !valid && !options_.is_registry) {
      return handle_layout(valid.error());
    }
    if (!layout_timer_) layout_timer_ = runtime_.create_timer();
    if (layout_timer_->is_pending()) return;
    request_layout();
    layout_timer_->start(kLayoutWaitInterval, [this] {
      fail_unresolved_events(runtime_.get_monotonic_time(),
                             make_error(ErrorCode::kUnavailable, "the append timed out while resolving story {:?}: {}",
                                        story_path_, layout_error_message_));
      schedule_step();
    });
  }

  void request_layout() {
    if (std::exchange(is_resolving_, true)) return;
    // The call ends before the oldest event expires, so that the event's error names the coordinator's cause.
    const Duration timeout = session_.get_time_until(unresolved_events_.front().delivery.deadline.local_time) / 2;
    const bool supplies_timestamps =
        std::ranges::any_of(unresolved_events_, [](const HeldEvent& event) { return !event.append.is_keeper_stamped; });
    session_.resolve_story(
        {.path = story_path_, .creates_if_missing = true, .supplies_timestamps = supplies_timestamps},
        std::clamp<Duration>(timeout, 1s, 10s),
        scope_.bind([this](const Result<StoryLayout>& layout) { handle_layout(layout); }));
  }

  void refresh_layout() override {
    if (std::exchange(is_resolving_, true)) return;
    session_.fetch_story_shards({story_path_, true}, {}, kLayoutRefreshTimeout,
                                scope_.bind([this](const Result<StoryLayout>& layout) { handle_layout(layout); }));
  }

  // A successor is expected to be unknown at first. Any other shard may have been removed.
  void handle_unknown_shard() override {
    if (runtime_.get_monotonic_time() >= expected_handoff_end_time_) refresh_layout();
  }

  void replace_shard(ShardId shard, const std::vector<ShardDescriptor>& successors) {
    shard_map_->replace_shard(shard, successors);
    expected_handoff_end_time_ = runtime_.get_monotonic_time() + kMaxExpectedHandoffDuration;
  }

  void handle_layout(const Result<StoryLayout>& layout) {
    is_resolving_ = false;
    schedule_step();
    if (layout && options_.accept_story && !options_.accept_story(layout->story.id)) {
      is_stopped_ = true;
      return;
    }
    if (!layout && !is_retryable(layout.error().code)) {
      fail_deleted_story_events(layout.error());
    } else if (!layout || layout->story.id == story_id_) {
      schedule_deleted_story_retry();
    }
    if (layout) return adopt_layout(*layout);
    layout_error_message_ = layout.error().message;
    if (!is_retryable(layout.error().code)) fail_unresolved_events(MonotonicTime::max(), layout.error());
  }

  void adopt_layout(const StoryLayout& layout) {
    if (fence_ && story_id_ != layout.story.id) fence_->discard_bound();
    story_id_ = layout.story.id;
    id_lookback_ = compute_id_lookback(layout, session_.estimate_cluster_time());
    shard_map_.emplace(layout.shards);
    layout_timer_.reset();
    for (auto& [shard, sender] : senders_) {
      if (!shard_map_->contains_shard(shard)) sender.stop_sending();
    }
    for (HeldEvent& event : std::exchange(unresolved_events_, {})) {
      admit_event(event.get_view(), std::move(event.append), event.delivery.deadline.local_time, std::nullopt);
    }
  }

  void fail_unresolved_events(MonotonicTime max_deadline, const Error& error) {
    for (HeldEvent& event : std::exchange(unresolved_events_, {})) {
      if (event.delivery.deadline.local_time <= max_deadline) {
        fail_event(event, error);
      } else {
        unresolved_events_.push_back(std::move(event));
      }
    }
  }

  // A shard without successors was deleted with its story. While it is still mapped, its events wait for a
  // coordinator to say whether the story was created again.
  bool is_awaiting_new_story(ShardId shard, const ShardSender& sender) const {
    return sender.get_shard_end() && sender.get_shard_end()->successors.empty() && shard_map_->contains_shard(shard);
  }

  Error make_deletion_error() const { return make_error(ErrorCode::kNotFound, "story {:?} was deleted", story_path_); }

  std::list<AppendBatch> take_deleted_story_batches() {
    std::list<AppendBatch> batches;
    for (auto next_sender = senders_.begin(); next_sender != senders_.end();) {
      const auto sender = next_sender++;
      if (!is_awaiting_new_story(sender->first, sender->second)) continue;
      batches.splice(batches.end(), sender->second.take_batches());
      senders_.erase(sender);
    }
    return batches;
  }

  void fail_deleted_story_events(const Error& cause) {
    const bool is_missing = cause.code == ErrorCode::kNotFound || cause.code == ErrorCode::kExpired;
    for (AppendBatch& batch : take_deleted_story_batches())
      handle_failure(std::move(batch), is_missing ? make_deletion_error() : cause);
  }

  // A coordinator that is silent, or that does not know of the deletion yet, cannot say whether a new story exists.
  void schedule_deleted_story_retry() {
    const auto is_awaiting = [this](const auto& entry) { return is_awaiting_new_story(entry.first, entry.second); };
    if (std::ranges::none_of(senders_, is_awaiting) || std::exchange(is_deleted_story_retry_scheduled_, true)) return;
    session_.schedule_task(kDeletedStoryRetryDelay, scope_.bind([this] {
      is_deleted_story_retry_scheduled_ = false;
      std::list<AppendBatch> batches = take_deleted_story_batches();
      reroute_batches(batches);
      schedule_step();
    }));
  }

  void remove_ended_senders() {
    for (auto next_sender = senders_.begin(); next_sender != senders_.end();) {
      const auto current_sender = next_sender++;
      auto& [shard, sender] = *current_sender;
      if (!sender.get_shard_end()) continue;
      if (!is_awaiting_new_story(shard, sender)) {
        replace_shard(shard, sender.get_shard_end()->successors);
        std::list<AppendBatch> batches = sender.take_batches();
        senders_.erase(current_sender);
        reroute_batches(batches);
      } else if (!is_deleted_story_retry_scheduled_) {
        refresh_layout();
      }
    }
  }

  void reroute_batches(std::list<AppendBatch>& batches) {
    std::vector<HeldEvent> ordered_events;
    for (AppendBatch& batch : batches) {
      auto append = batch.appends.begin();
      for (const EventView view : EventRecords(batch.get_records())) {
        HeldEvent event = make_held_event(view, std::move(*append++), batch.delivery);
        event.append.run ? ordered_events.push_back(std::move(event)) : dispatch_event(event);
      }
    }
    for (; !ordered_events.empty(); ordered_events.pop_back()) {
      sequencer_.return_event(std::move(ordered_events.back()));
    }
  }

  AppendRequest create_request(const ShardDescriptor& shard, Timestamp deadline) override {
    AppendRequest request{
        .partition = shard.partition, .shard = shard.id, .writer = writer_id_, .sequence = ++request_count_};
    request.deadline = deadline;
    if (fence_) fence_->restrict_request(request);
    request.waits_for_reopening = options_.waits_for_reopening;
    if (shard.routes_by_writer && !shard.hash_range.contains(0))
      request.id_owner = shard_map_->find_shard(0).get_reference();
    return request;
  }

  Duration get_tick() const override { return tick_; }

  bool prepare_requests() override {
    if (fence_ && !is_stopped_) fence_->refresh_bound();
    return !is_stopped_ && (!fence_ || fence_->can_send());
  }

  std::optional<Error> get_wait_cause() const override {
    if (!fence_ || fence_->can_send()) return std::nullopt;
    const auto& error = fence_->get_last_error();
    return make_error(ErrorCode::kUnavailable, "claim {:?} was not renewed: {}", options_.claim.value().operation_id,
                      error ? error->message : "its leader has not answered");
  }

  void handle_attempt(const DeliveryState& delivery) override {
    if (options_.on_attempt) options_.on_attempt(delivery.get_lowest_stamp());
  }

  void handle_id_owner_end(ShardId id_owner, const ShardEnd& end) override {
    // Without successors, the story was deleted, and the sender's own shard ends too.
    if (!end.successors.empty()) replace_shard(id_owner, end.successors);
  }

  void handle_shard_end() override { schedule_step(); }

  void handle_failure(AppendBatch batch, const Error& error) override {
    auto append = batch.appends.begin();
    for (const EventView event : EventRecords(batch.get_records()))
      fail_append(*append++, event, error, batch.delivery);
  }

  void handle_outcomes(AppendBatch batch, const AppendReply& reply,
                       const std::optional<Error>& timeout_error) override {
    tick_ = reply.tick;
    const bool has_unanswered_attempt = batch.delivery.unanswered_attempt_count > 0;
    const bool has_failure = std::ranges::any_of(reply.outcomes, [](const AppendOutcome& outcome) {
      return outcome.status != AppendStatus::kStored && outcome.status != AppendStatus::kDuplicate;
    });
    if (finished_appends_.empty()) finished_appends_.reserve(batch.appends.size());
    auto append = batch.appends.begin();
    auto record = EventRecords(batch.get_records()).begin();
    for (const AppendOutcome& outcome : reply.outcomes) {
      for (uint32_t index = 0; index < outcome.count; ++index, ++append) {
        const Timestamp timestamp = outcome.timestamp + Duration(index);
        if (outcome.status == AppendStatus::kTimestampTooLate && has_unanswered_attempt) {
          retry_future_event(make_held_event(*record, std::move(*append), batch.delivery));
        } else if (outcome.status == AppendStatus::kConflict && has_unanswered_attempt &&
                   timestamp < batch.delivery.id_horizon) {
          finish_append(*append, *record, client::make_unsettled_conflict_error(timestamp, append->operation_id),
                        batch.delivery);
        } else if (outcome.status == AppendStatus::kOriginalLost) {
          fail_append(*append, *record, client::make_lost_original_error(timestamp, append->operation_id),
                      batch.delivery);
        } else if (outcome.status != AppendStatus::kDeadlinePassed) {
          apply_outcome(*append, *record, outcome.status, timestamp, reply, batch.delivery);
        } else if (has_unanswered_attempt && (*record).timestamp > reply.window_end) {
          // Ends retry_future_event.
          apply_outcome(*append, *record, AppendStatus::kTimestampTooLate, timestamp, reply, batch.delivery);
        } else {
          // The passed deadline excludes the unanswered attempts too.
          const Error& error = fence_ && fence_->get_refusal() ? fence_->get_refusal().value() : timeout_error.value();
          finish_answered_append(*append, *record, AppendError{error, std::move(append->operation_id)}, reply,
                                 batch.delivery);
        }
        if (has_failure) ++record;  // Otherwise no record is needed, which saves a cache miss per event.
      }
    }
  }

  void apply_outcome(PendingAppend& append, const EventView& event, AppendStatus status, Timestamp timestamp,
                     const AppendReply& reply, const DeliveryState& delivery) {
    const bool names_original = status == AppendStatus::kDuplicate || status == AppendStatus::kConflict;
    const bool may_be_keeper_stamp =
        names_original ? timestamp <= reply.cluster_time + kMaxStampLead : status == AppendStatus::kStored;
    if (append.is_keeper_stamped && may_be_keeper_stamp) session_.raise_min_timestamp(timestamp);
    finish_answered_append(append, event,
                           client::make_append_result(status, timestamp, std::move(append.operation_id), reply), reply,
                           delivery);
  }

  // An unanswered attempt stores its event at or above the id horizon. Readers may have seen it there before a loss.
  void finish_answered_append(PendingAppend& append, const EventView& event, AppendResult&& result,
                              const AppendReply& reply, const DeliveryState& delivery) {
    if (!result && delivery.unanswered_attempt_count > 0 &&
        reply.lost_through > std::max(delivery.id_horizon, Timestamp()))
      result = client::make_lost_attempt_error(result.error(), reply.lost_through);
    finish_append(append, event, std::move(result), delivery);
  }

  // The unanswered attempt may be accepted once the window reaches the event's timestamp, so the refusal is not
  // definitive. The event is retried until it is stored, or its timestamp or deadline has passed.
  void retry_future_event(HeldEvent event) {
    session_.schedule_task(kFutureTimestampRetryDelay, scope_.bind([this, event = std::move(event)]() mutable {
      dispatch_event(event);
      schedule_step();
    }));
  }

  void fail_event(HeldEvent& event, const Error& error) {
    fail_append(event.append, event.get_view(), error, event.delivery);
  }

  void fail_append(PendingAppend& append, const EventView& event, const Error& error, const DeliveryState& delivery) {
    finish_append(append, event, make_append_error(error, delivery, std::move(append.operation_id)), delivery);
  }

  // `event` is used only if `result` is an error.
  void finish_append(PendingAppend& append, const EventView& event, AppendResult&& result,
                     const DeliveryState& delivery) {
    if (!result && append.reports_failure) {
      Timestamp horizon = append.retry_horizon;
      if (result.error().code == ErrorCode::kOutcomeUnknown)
        horizon = std::min(horizon, append.is_keeper_stamped ? delivery.get_lowest_stamp() : event.timestamp);
      options_.on_failure(event, result.error(), horizon);
    }
    if (!result && !is_cancelled_ && options_.should_stop && options_.should_stop(result.error().code)) {
      is_stopped_ = true;
      cancellation_error_.message = "the append was cancelled, because another event of its writer failed";
    }
    if (append.run) sequencer_.finish_event(*append.run);
    finished_appends_.push_back({std::move(append.callback), std::move(result), append.size_bytes});
    schedule_step();
  }

  Session& session_;
  Runtime& runtime_;
  const std::string story_path_;
  const StoryWriterOptions options_;
  const WriterId writer_id_;
  const RoutingHash writer_hash_ = compute_writer_hash(writer_id_);
  uint32_t generated_id_count_ = 0;
  uint64_t request_count_ = 0;
  size_t pending_bytes_ = 0;
  AppendDeadline deadline_;  // Of the last admitted event.
  MonotonicTime deadline_reuse_limit_;
  Duration tick_{};  // Of the last acknowledgement.

  StoryId story_id_;
  Duration id_lookback_{};                     // For new senders.
  std::optional<client::ShardMap> shard_map_;  // Absent until the story is resolved.
  MonotonicTime expected_handoff_end_time_ = MonotonicTime::min();
  bool is_resolving_ = false;
  bool is_deleted_story_retry_scheduled_ = false;
  std::string layout_error_message_ = "no coordinator has resolved it; see 'storylog status'";
  std::unique_ptr<Timer> layout_timer_;
  std::vector<HeldEvent> unresolved_events_;

  std::optional<client::WriterFence> fence_;
  std::vector<HeldEvent> postponed_events_;  // Appended during a recoverable refusal of `fence_`.
  size_t postponed_bytes_ = 0;
  client::RunSequencer sequencer_;
  std::map<ShardId, ShardSender> senders_;
  std::vector<FinishedAppend> finished_appends_;
  bool is_step_scheduled_ = false;
  bool is_stopped_ = false;
  bool is_cancelled_ = false;
  Error cancellation_error_ = make_cancellation_error();
  CallbackScope scope_;
};

StoryWriter::StoryWriter(Session& session, std::string story_path, StoryWriterOptions options)
    : implementation_(std::make_unique<Implementation>(session, std::move(story_path), std::move(options))) {}

StoryWriter::~StoryWriter() = default;

void StoryWriter::append_event(const NewEvent& event, AppendCallback callback) {
  implementation_->append_event(event, implementation_->get_timeout(), std::move(callback));
}

void StoryWriter::append_event(const NewEvent& event, Duration timeout, AppendCallback callback) {
  implementation_->append_event(event, timeout, std::move(callback));
}

void StoryWriter::append_valid_event(const EventView& event, Timestamp retry_horizon, MonotonicTime deadline,
                                     AppendCallback callback, bool reports_failure, TickTime tick_time) {
  implementation_->append_valid_event(event, retry_horizon, deadline, std::move(callback), reports_failure, tick_time);
}

TickTime StoryWriter::get_next_tick_time(Duration timeout) const {
  return implementation_->get_next_tick_time(timeout);
}

void StoryWriter::flush_events() { implementation_->flush_events(); }

void StoryWriter::cancel_appends() { implementation_->cancel_appends(); }

void StoryWriter::resume_appends() { implementation_->resume_appends(); }

size_t StoryWriter::get_pending_bytes() const { return implementation_->get_pending_bytes(); }

}  // namespace storylog
