#include "client/write/story_writer.h"

#include <map>
#include <utility>

#include "client/claims/writer_fence.h"
#include "client/write/append_outcome.h"
#include "client/write/append_queue.h"
#include "client/write/shard_sender.h"
#include "core/logging.h"
#include "core/names.h"
#include "schema/protocol/tick.h"

namespace storylog {

using client::AppendBatch;
using client::AppendQueue;
using client::PendingAppend;
using client::ShardSender;
using client::TickTime;

namespace {

constexpr int kMinTicksPerTimeout = 8;
constexpr Duration kDeletedStoryRetryDelay = 100ms;
constexpr Duration kLayoutWaitInterval = 50ms;
constexpr Duration kLayoutRefreshTimeout = 2s;
constexpr Duration kMaxExpectedHandoffDuration = 1s;
constexpr MonotonicTime kNever = MonotonicTime::max();

// An unanswered first attempt fixes the id horizon, so it must be valid before any reply has an id_lookback. It lies
// between the expired and the open range.
Duration compute_id_lookback(const StoryLayout& layout, Timestamp now) {
  const Duration window = layout.story.acceptance_window;
  Duration retained_duration = layout.retention.value_or(Duration::max());
  if (layout.expired_through > layout.story.created_at)
    retained_duration = std::min(retained_duration, now - layout.expired_through);
  return window + std::min(kDefaultIdLookback, std::max(retained_duration - window, kMinRetention / 2) / 2);
}

}  // namespace

// Appends, replies and layouts only change state and schedule run_step, which alone sends requests, destroys senders
// and runs callbacks.
class StoryWriter::Implementation final : ShardSender::Owner {
 public:
  Implementation(Session& session, std::string story_path, StoryWriterOptions options)
      : session_(session),
        runtime_(session.get_runtime()),
        story_path_(std::move(story_path)),
        options_(std::move(options)),
        writer_id_(options_.writer_id ? options_.writer_id : WriterId{runtime_.generate_random()}),
        queue_({options_.is_ordered, options_.shares_deadline ? std::optional(options_.timeout) : std::nullopt,
                options_.should_stop, writer_id_}),
        step_timer_(runtime_.create_timer()) {
    if (options_.claim) fence_.emplace(session_, story_path_, *options_.claim, [this] { schedule_step(); });
  }

  Duration get_timeout() const { return options_.timeout; }
  size_t get_pending_bytes() const { return pending_bytes_; }
  bool holds_events() const { return queue_.holds_events(runtime_.get_monotonic_time()); }
  MonotonicTime get_deadline() const { return queue_.get_deadline(); }

  void append_event(const NewEvent& new_event, Duration timeout, AppendCallback&& callback) {
    const NewEvent event = client::add_call_time(new_event, runtime_.get_wall_time());
    const EventView view = client::make_event_view(event);
    if (const Result<void> valid = client::validate_append(event, timeout); !valid) {
      queue_.refuse_event(view, {.callback = std::move(callback), .reports_failure = false}, valid.error());
      return schedule_step();
    }
    append_valid_event(view, client::get_retry_horizon(event), timeout, std::move(callback));
  }

  void append_valid_event(const EventView& event, Timestamp retry_horizon, Duration timeout,
                          AppendCallback&& callback) {
    const MonotonicTime now = runtime_.get_monotonic_time();
    add_event(event, {std::move(callback), retry_horizon, options_.on_failure != nullptr}, now, timeout,
              get_next_tick_time(now, timeout));
  }

  void append_batch(AppendBatch&& batch, Duration timeout, TickTime tick_time) {
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (fence_ && batch.has_supplied_timestamp) {
      return batch.for_each_unrouted_event([&](const EventView& event, PendingAppend& append) {
        add_event(event, std::move(append), now, timeout, tick_time);
      });
    }
    pending_bytes_ += batch.open_records.size();
    queue_.add_batch(std::move(batch), now, timeout, tick_time);
    schedule_routing(now);
  }

  TickTime get_next_tick_time(Duration timeout) const {
    return get_next_tick_time(runtime_.get_monotonic_time(), timeout);
  }

  void flush_events() {
    queue_.flush_events();
    schedule_step();
  }

  void resume_requests() { schedule_step(); }

  void cancel_appends() {
    queue_.cancel_appends();
    schedule_step();
  }

 private:
  TickTime get_next_tick_time(MonotonicTime now, Duration timeout) const {
    if (!options_.waits_for_tick || tick_ <= 0ns || timeout / kMinTicksPerTimeout < tick_) return std::nullopt;
    return now + compute_send_delay(session_.convert_to_cluster_time(now), tick_);
  }

  void add_event(const EventView& event, PendingAppend&& append, MonotonicTime now, Duration timeout,
                 TickTime tick_time) {
    if (fence_ && event.timestamp != kUnstamped) {
      queue_.refuse_event(event, std::move(append),
                          {ErrorCode::kInvalidArgument, "a writer with a claim takes no timestamp"});
      return schedule_step();
    }
    pending_bytes_ += client::get_batched_size(event);
    queue_.add_event(event, std::move(append), now, timeout, tick_time);
    schedule_routing(now);
  }

  // Returns when the unrouted events are due.
  MonotonicTime get_routing_time() const {
    const AppendBatch* batch = queue_.find_first_unrouted();
    if (batch == nullptr) return kNever;
    return queue_.waits_for_tick(*batch) ? batch->tick_time.value() : MonotonicTime::min();
  }

  void schedule_routing(MonotonicTime now) {
    if (is_step_scheduled_) return;
    const MonotonicTime routing_time = get_routing_time();
    if (routing_time <= now || queue_.get_state() != AppendQueue::State::kOpen) return schedule_step();
    if (routing_time < step_time_) start_step_timer(routing_time, now);
  }

  void schedule_step() override {
    if (!std::exchange(is_step_scheduled_, true))
      runtime_.post_task(scope_.bind([this] {
        is_step_scheduled_ = false;
        run_step();
      }));
  }

  void start_step_timer(MonotonicTime step_time, MonotonicTime now) {
    if (std::exchange(step_time_, step_time) == step_time) return;
    if (step_time == kNever) return step_timer_->cancel();
    step_timer_->start(std::max<Duration>(step_time - now, 0ns), [this] {
      step_time_ = kNever;
      run_step();
    });
  }

  void run_step() {
    const MonotonicTime now = runtime_.get_monotonic_time();
    for (auto& [shard, sender] : senders_) sender.check_progress(now);
    remove_ended_senders(now);
    if (now >= layout_check_time_) expire_unresolved_events(now);
    if (!queue_.can_send()) {
      for (auto& [shard, sender] : std::exchange(senders_, {})) sender.expire_batches(now);
    }
    queue_.fail_remaining_events();
    queue_.release_held_batches(now);
    MonotonicTime step_time =
        std::min(shard_map_ ? route_events(now) : wait_for_layout(now), deleted_story_retry_time_);
    for (auto& [shard, sender] : senders_) step_time = std::min(step_time, sender.send_batches(now));
    start_step_timer(step_time, now);
    report_results();
  }

  void report_results() {
    AppendQueue::Results results = queue_.take_results();
    if (results.appends.empty()) return;
    if (options_.on_failure) {
      for (const client::FinishedAppend& append : results.appends) {
        if (!append.failure) continue;
        options_.on_failure(decode_event_record(append.failure->record.data()), append.result.error(),
                            append.failure->retry_horizon);
      }
    }
    if (results.stop_error && options_.on_stop) options_.on_stop(*results.stop_error);
    const CallbackScope::Observer lifetime = scope_.create_observer();
    for (client::FinishedAppend& append : results.appends) {
      if (lifetime.expired()) return;
      pending_bytes_ -= append.size_bytes;
      append.callback(std::move(append.result));
    }
  }

  client::StoryRoute get_route(MonotonicTime now) const {
    return {story_id_, shard_map_.value(), now, session_.convert_to_cluster_time(now)};
  }

  // Returns the time of the next call.
  MonotonicTime route_events(MonotonicTime now) {
    const MonotonicTime routing_time = get_routing_time();
    if (routing_time == kNever) return kNever;
    const std::vector<client::ShardCounts>& shards = queue_.list_shards();
    // The events that follow a refusal get a new renewal, once all earlier events have their outcomes.
    if (fence_ && fence_->has_recoverable_refusal()) {
      if (!shards.empty()) return kNever;
      fence_->clear_refusal();
    }
    // Before their tick, the events can only join a batch that is late.
    if (routing_time > now && std::ranges::none_of(shards, &client::ShardCounts::queued_event_count))
      return routing_time;
    queue_.route_batches(get_route(now));
    create_senders();
    return kNever;
  }

  void create_senders() {
    for (const client::ShardCounts& counts : queue_.list_shards()) {
      if (senders_.contains(counts.shard)) continue;
      const ShardDescriptor* shard = shard_map_->find_descriptor(counts.shard);
      STORYLOG_CHECK(shard != nullptr, "shard={} has events and no sender", counts.shard);
      senders_.try_emplace(counts.shard, session_, static_cast<Owner&>(*this), queue_, window_floor_, *shard,
                           id_lookback_);
    }
  }

  // Returns the time of the next call.
  MonotonicTime wait_for_layout(MonotonicTime now) {
    const AppendBatch* batch = queue_.find_first_unrouted();
    if (batch == nullptr) return layout_check_time_ = kNever;
    if (layout_check_time_ != kNever) return layout_check_time_;
    if (auto valid = validate_story_path(story_path_); !valid && !options_.is_registry) {
      handle_layout(valid.error());
    } else if (!std::exchange(is_resolving_, true)) {
      // The call ends before the oldest event expires, so that the event's error names the coordinator's cause.
      const Duration timeout = (batch->delivery.deadline.local_time - now) / 2;
      session_.resolve_story(
          {.path = story_path_, .creates_if_missing = true, .supplies_timestamps = queue_.has_unrouted_timestamp()},
          std::clamp<Duration>(timeout, 1s, 10s),
          scope_.bind([this](const Result<StoryLayout>& layout) { handle_layout(layout); }));
    }
    return layout_check_time_ = now + kLayoutWaitInterval;
  }

  void expire_unresolved_events(MonotonicTime now) {
    layout_check_time_ = kNever;
    queue_.expire_batches(ShardId(), now,
                          make_error(ErrorCode::kUnavailable, "the append timed out while resolving story {:?}: {}",
                                     story_path_, layout_error_message_));
  }

  void refresh_layout() override {
    if (std::exchange(is_resolving_, true)) return;
    session_.fetch_story_shards({story_path_, true}, {}, kLayoutRefreshTimeout,
                                scope_.bind([this](const Result<StoryLayout>& layout) { handle_layout(layout); }));
  }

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
    if (layout && options_.accept_story && !options_.accept_story(*layout)) return queue_.stop_sending();
    if (!layout && !is_retryable(layout.error().code)) {
      fail_deleted_story_events(layout.error());
      if (!shard_map_) queue_.expire_batches(ShardId(), kNever, layout.error());
    } else if (!layout || layout->story.id == story_id_) {
      schedule_deleted_story_retry();
    }
    if (layout) return adopt_layout(*layout);
    layout_error_message_ = layout.error().message;
  }

  void adopt_layout(const StoryLayout& layout) {
    if (fence_ && story_id_ != layout.story.id) fence_->discard_bound();
    story_id_ = layout.story.id;
    layout_restore_count_ = session_.get_restore_count();
    id_lookback_ = compute_id_lookback(layout, session_.estimate_cluster_time());
    shard_map_.emplace(layout.shards);
    layout_check_time_ = kNever;
    for (auto& [shard, sender] : senders_) {
      if (shard_map_->find_descriptor(shard) == nullptr) sender.stop_sending();
    }
  }

  // A shard without successors was deleted with its story. While it is still mapped, its events wait for a
  // coordinator to say whether the story was created again.
  bool is_awaiting_new_story(ShardId shard, const ShardSender& sender) const {
    const ShardEnd* end = sender.find_shard_end();
    return end != nullptr && end->successors.empty() && shard_map_->find_descriptor(shard) != nullptr;
  }

  Error make_deletion_error() const { return make_error(ErrorCode::kNotFound, "story {:?} was deleted", story_path_); }

  void fail_deleted_story_events(const Error& cause) {
    const bool is_missing = cause.code == ErrorCode::kNotFound || cause.code == ErrorCode::kExpired;
    // The shards of a story that a restore has lost never report their end.
    if (is_missing && layout_restore_count_ != session_.get_restore_count()) {
      for (auto& [shard, sender] : senders_) sender.abandon_shard();
    }
    std::erase_if(senders_, [&](const auto& entry) {
      if (!is_awaiting_new_story(entry.first, entry.second)) return false;
      queue_.expire_batches(entry.first, kNever, is_missing ? make_deletion_error() : cause);
      return true;
    });
  }

  // A coordinator that is silent, or that does not know of the deletion yet, cannot say whether a new story exists.
  void schedule_deleted_story_retry() {
    const auto is_awaiting = [this](const auto& entry) { return is_awaiting_new_story(entry.first, entry.second); };
    if (deleted_story_retry_time_ == kNever && std::ranges::any_of(senders_, is_awaiting))
      deleted_story_retry_time_ = runtime_.get_monotonic_time() + kDeletedStoryRetryDelay;
  }

  void remove_ended_senders(MonotonicTime now) {
    const bool is_retry_due = now >= deleted_story_retry_time_;
    if (is_retry_due) deleted_story_retry_time_ = kNever;
    for (auto next_sender = senders_.begin(); next_sender != senders_.end();) {
      const auto sender = next_sender++;
      const ShardId shard = sender->first;
      const ShardEnd* end = sender->second.find_shard_end();
      if (end == nullptr) continue;
      if (!is_awaiting_new_story(shard, sender->second)) {
        replace_shard(shard, end->successors);
      } else if (!is_retry_due) {
        if (deleted_story_retry_time_ == kNever) refresh_layout();
        continue;
      }
      senders_.erase(sender);
      queue_.reroute_batches(shard, get_route(now), make_deletion_error());
      create_senders();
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
  void set_tick(Duration tick) override { tick_ = tick; }

  bool prepare_requests() override {
    if (fence_) fence_->refresh_bound();
    return !fence_ || fence_->can_send();
  }

  std::optional<Error> get_wait_cause() const override {
    if (!fence_ || fence_->can_send()) return std::nullopt;
    const auto& error = fence_->get_last_error();
    return make_error(ErrorCode::kUnavailable, "claim {:?} was not renewed: {}", options_.claim.value().operation_id,
                      error ? error->message : "its leader has not answered");
  }

  std::optional<Error> get_refusal() const override { return fence_ ? fence_->get_refusal() : std::nullopt; }

  void handle_reached_bound() override {
    if (fence_) fence_->request_refresh();
  }

  bool records_attempts() const override { return options_.accept_attempt != nullptr; }

  bool accept_attempt(const AppendBatch& batch, const client::DeliveryState& delivery) override {
    if (!records_attempts()) return true;
    uint64_t end_index = 0;
    for (const PendingAppend& append : batch.appends) end_index = std::max(end_index, append.index + 1);
    return options_.accept_attempt(delivery.get_lowest_stamp(), end_index);
  }

  void handle_id_owner_end(ShardId id_owner, const ShardEnd& end) override {
    // Without successors, the story was deleted, and the sender's own shard ends too.
    if (!end.successors.empty()) replace_shard(id_owner, end.successors);
  }

  Session& session_;
  Runtime& runtime_;
  const std::string story_path_;
  const StoryWriterOptions options_;
  const WriterId writer_id_;

  AppendQueue queue_;
  client::WindowFloor window_floor_;
  std::map<ShardId, ShardSender> senders_;  // One for each shard of `queue_`, and for those that it has had.
  std::optional<client::WriterFence> fence_;
  size_t pending_bytes_ = 0;
  uint64_t request_count_ = 0;
  Duration tick_{};  // Of the last acknowledgement.

  StoryId story_id_;
  uint64_t layout_restore_count_ = 0;          // The session's when `shard_map_` was set.
  Duration id_lookback_{};                     // For new senders.
  std::optional<client::ShardMap> shard_map_;  // Absent until the story is resolved.
  bool is_resolving_ = false;
  std::string layout_error_message_ = "no coordinator has resolved it; see 'storylog status'";
  MonotonicTime layout_check_time_ = kNever;
  MonotonicTime deleted_story_retry_time_ = kNever;
  MonotonicTime expected_handoff_end_time_ = MonotonicTime::min();

  bool is_step_scheduled_ = false;
  MonotonicTime step_time_ = kNever;  // Of `step_timer_`.
  const std::unique_ptr<Timer> step_timer_;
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

void StoryWriter::append_valid_event(const EventView& event, Timestamp retry_horizon, Duration timeout,
                                     AppendCallback callback) {
  implementation_->append_valid_event(event, retry_horizon, timeout, std::move(callback));
}

void StoryWriter::append_batch(AppendBatch batch, Duration timeout, TickTime tick_time) {
  implementation_->append_batch(std::move(batch), timeout, tick_time);
}

TickTime StoryWriter::get_next_tick_time(Duration timeout) const {
  return implementation_->get_next_tick_time(timeout);
}

void StoryWriter::flush_events() { implementation_->flush_events(); }

void StoryWriter::resume_requests() { implementation_->resume_requests(); }

bool StoryWriter::holds_events() const { return implementation_->holds_events(); }

MonotonicTime StoryWriter::get_deadline() const { return implementation_->get_deadline(); }

void StoryWriter::cancel_appends() { implementation_->cancel_appends(); }

size_t StoryWriter::get_pending_bytes() const { return implementation_->get_pending_bytes(); }

}  // namespace storylog
