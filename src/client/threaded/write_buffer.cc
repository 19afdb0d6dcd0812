#include "client/threaded/write_buffer.h"

#include <algorithm>
#include <iterator>

#include "client/write/append_outcome.h"

namespace storylog {
namespace {

// Approximates the bookkeeping of one event, so that empty events fill the buffer too.
constexpr size_t kEventOverheadBytes = 256;
// A writer whose submissions are further apart is unlikely to have an event at the next tick.
constexpr Duration kMaxSteadyInterval = 45ms;
// Waking the loop costs the application more than an event. A writer that sends large batches, or would wait for a
// reply anyway, therefore hands over its events only this often. See journal/writer-queue.md.
constexpr Duration kBusyHandOverDelay = 500us;
constexpr size_t kMinBusySubmissionCount = 4;
// Above a failover, so that only an outage causes a notice.
constexpr Duration kWaitNoticeDelay = 750ms;
// Further concurrent events share the last one, and so its requests.
constexpr size_t kMaxIsolatedBufferCount = 32;

}  // namespace

WriteBuffer::WriteBuffer(std::shared_ptr<client::ClientLoop> loop, std::string story_path, WriterOptions options,
                         bool waits_for_tick)
    : loop_(std::move(loop)),
      id_(loop_->allocate_object_id()),
      story_path_(std::move(story_path)),
      options_(std::move(options)),
      waits_for_tick_(waits_for_tick) {}

WriteBuffer::~WriteBuffer() { loop_->release_object(id_); }

FlushResult WriteBuffer::add_event(const NewEvent& event, ResultReceiver& receiver) {
  return buffer_event(event, options_.timeout, receiver);
}

FlushResult WriteBuffer::buffer_event(const NewEvent& event, Duration timeout, ResultReceiver& receiver) {
  if (auto usable = loop_->check_process(); !usable) return WriterError{usable.error()};
  const Result<void> valid = client::validate_append(event, timeout);
  const EventView view = client::make_event_view(event);
  const size_t size_bytes = client::get_batched_size(view);

  const std::lock_guard lock(mutex_);
  if (!std::holds_alternative<AppendCallback>(receiver)) {
    const std::optional<Error> stop_error = std::exchange(stop_error_, std::nullopt);
    if (auto earlier_result = loop_->get_failure_log().take_failures(id_); !earlier_result) return earlier_result;
    if (stop_error) return WriterError{*stop_error};
  }
  if (!valid) return WriterError{valid.error()};
  if (stop_error_) return WriterError{*stop_error_};
  const auto accepts_event = [&](const Submission& last) {
    return last.state != Submission::State::kSealed && last.timeout == timeout && last.batch.can_add_bytes(size_bytes);
  };
  if (submissions_.empty() || !accepts_event(submissions_.back())) {
    if (auto opened = open_submission(timeout); !opened) return WriterError{opened.error()};
  }
  Submission& submission = submissions_.back();
  // With only two captures, the callback needs no allocation.
  const auto on_result = [&submission, index = submission.receivers.size()](AppendResult result) {
    submission.buffer->finish_append(submission, index, std::move(result));
  };
  submission.batch.add_event(view, {.callback = on_result,
                                    .retry_horizon = client::get_retry_horizon(event),
                                    .reports_failure = !std::holds_alternative<AppendCallback>(receiver)});
  has_callback_event_ |= std::holds_alternative<AppendCallback>(receiver);
  submission.receivers.push_back(std::move(receiver));
  submission.size_bytes += size_bytes + kEventOverheadBytes;
  buffered_bytes_ += size_bytes + kEventOverheadBytes;
  const bool is_urgent = event.timestamp || submission.batch.open_records.size() >= client::kMinBulkBatchBytes;
  if (is_urgent && std::exchange(submission.state, Submission::State::kUrgent) == Submission::State::kOpen)
    request_flush();
  return {};
}

void WriteBuffer::add_direct_event(const NewEvent& event, Duration timeout, AppendCallback callback) {
  ResultReceiver receiver = std::move(callback);
  const FlushResult added =
      event.operation_id ? buffer_isolated_event(event, timeout, receiver) : buffer_event(event, timeout, receiver);
  if (!added) std::get<AppendCallback>(receiver)(client::make_refusal(event, added.error()));
}

FlushResult WriteBuffer::buffer_isolated_event(const NewEvent& event, Duration timeout, ResultReceiver& receiver) {
  if (auto usable = loop_->check_process(); !usable) return WriterError{usable.error()};
  const std::lock_guard lock(isolation_mutex_);
  std::erase_if(isolated_buffers_, [](const auto& buffer) { return buffer->has_timed_out_.load(); });
  const auto idle =
      std::ranges::find_if(isolated_buffers_, [](const auto& buffer) { return buffer->buffered_bytes_ == 0; });
  if (idle != isolated_buffers_.end()) return (*idle)->buffer_event(event, timeout, receiver);
  if (isolated_buffers_.size() < kMaxIsolatedBufferCount)
    isolated_buffers_.push_back(std::make_shared<WriteBuffer>(loop_, story_path_, options_, waits_for_tick_));
  return isolated_buffers_.back()->buffer_event(event, timeout, receiver);
}

void WriteBuffer::record_unknown_outcome(const std::string& operation_id, Completion<AppendResult>& completion) {
  if (!loop_->check_process()) return;
  completion.add_observer([buffer = shared_from_this(), operation_id](const AppendResult& result) {
    const std::lock_guard lock(buffer->unknown_id_mutex_);
    if (result) buffer->unknown_ids_.erase(operation_id);
  });
  const std::lock_guard lock(unknown_id_mutex_);
  unknown_ids_.insert(operation_id);
}

void WriteBuffer::log_failure(FailedEvent failure) {
  std::unique_lock lock(unknown_id_mutex_);
  if (unknown_ids_.erase(failure.error.operation_id) > 0) client::keep_outcome_unknown(failure.error);
  lock.unlock();
  loop_->get_failure_log().add_failure(id_, std::move(failure));
}

FlushResult WriteBuffer::take_failures() {
  if (auto usable = loop_->check_process(); !usable) return WriterError{usable.error()};
  const std::lock_guard lock(mutex_);  // Excludes handle_stop.
  stop_error_.reset();
  return loop_->get_failure_log().take_failures(id_);
}

void WriteBuffer::request_flush() {
  // If the task is refused, the client is closing, which flushes too.
  if (waits_for_tick_) std::ignore = loop_->post_task([buffer = shared_from_this()] { buffer->flush_events(); });
}

void WriteBuffer::post_wait() {
  std::ignore = loop_->post_task([buffer = shared_from_this()] { buffer->begin_wait(); });
}

// A caller is blocked until events have results.
void WriteBuffer::begin_wait() {
  flush_events();
  if (waits_for_tick_ && !is_wait_checked_) check_wait(UINT64_MAX);
}

void WriteBuffer::check_wait(uint64_t previous_finished_count) {
  Session& session = loop_->get_session();
  is_wait_checked_ = false;
  if (writer_ == nullptr || writer_->get_pending_bytes() == 0) return;
  if (finished_count_ != previous_finished_count) {
    is_wait_checked_ = true;
    session.schedule_task(kWaitNoticeDelay, [weak_buffer = weak_from_this(), count = finished_count_] {
      if (const auto buffer = weak_buffer.lock()) buffer->check_wait(count);
    });
  } else if (std::exchange(reported_finished_count_, finished_count_) != finished_count_) {
    size_t event_count = 0;
    const std::lock_guard lock(mutex_);
    for (const Submission& submission : submissions_)
      event_count += submission.receivers.size() - submission.finished_count;
    const Duration timeout = options_.is_ordered ? session.get_time_until(writer_->get_deadline()) : options_.timeout;
    client::print_notice(
        fmt::format("waiting up to {} s for the cluster to acknowledge {} events of story {:?}; with a spool "
                    "(STORYLOG_SPOOL_DIRECTORY), a writer does not wait for an outage to end",
                    std::chrono::ceil<std::chrono::seconds>(timeout).count(), event_count, story_path_));
  }
}

void WriteBuffer::notify_on_capacity(Task task) {
  if (loop_->check_process()) {
    const std::lock_guard lock(mutex_);
    if (!has_capacity()) {
      post_wait();
      return capacity_waiters_.push_back(std::move(task));
    }
  }
  task();
}

void WriteBuffer::notify_when_flushed(Task task) {
  if (loop_->check_process()) {
    const std::lock_guard lock(mutex_);
    if (!submissions_.empty()) {
      post_wait();
      return submissions_.back().flush_waiters.push_back(std::move(task));
    }
  }
  task();
}

Result<void> WriteBuffer::open_submission(Duration timeout) {
  const Submission* previous = submissions_.empty() ? nullptr : &submissions_.back();
  submissions_.push_back({shared_from_this(), timeout});
  if (previous != nullptr) {
    submissions_.back().receivers.reserve(previous->receivers.size());
    submissions_.back().batch.appends.reserve(previous->receivers.size());
    submissions_.back().batch.open_records.reserve(std::min(previous->size_bytes, client::kMaxBatchBytes));
  }
  Result<void> posted = loop_->post_task([this, &submission = submissions_.back()] { start_submission(submission); });
  if (!posted) submissions_.pop_back();
  return posted;
}

StoryWriter& WriteBuffer::get_writer() {
  if (writer_ != nullptr) return *writer_;
  const auto on_failure = [this](const EventView& event, const AppendError& error, Timestamp retry_horizon) {
    FailedEvent failure = client::make_failed_event(event, error, retry_horizon);
    if (options_.is_ordered && is_retryable(error.code)) return stopped_events_.push_back(std::move(failure));
    log_failure(std::move(failure));
  };
  const StoryWriterOptions options{.is_ordered = options_.is_ordered,
                                   .timeout = options_.timeout,
                                   .waits_for_tick = waits_for_tick_,
                                   .shares_deadline = options_.is_ordered,
                                   .on_failure = on_failure,
                                   .on_stop = [this](const Error& error) { handle_stop(error); },
                                   .claim = options_.claim};
  writer_ = &loop_->get_or_create_object<StoryWriter>(id_, story_path_, options);
  return *writer_;
}

void WriteBuffer::start_submission(Submission& submission) {
  // The previous submission still waits for its tick only if it is full, or handle_stop has sealed it.
  if (delayed_submission_ != nullptr) flush_events();
  submission.write = loop_->begin_write([this] { get_writer().cancel_appends(); }, [this] { begin_wait(); });
  const client::TickTime tick_time = get_writer().get_next_tick_time(options_.timeout);
  Session& session = loop_->get_session();
  const bool is_due = !tick_time || session.get_time_until(*tick_time) == 0ns;
  if (waits_for_tick_ && pending_submission_count_ > 0 &&
      (was_last_batch_large_ || (is_due && pending_submission_count_ >= kMinBusySubmissionCount))) {
    return delay_busy_submission(submission, tick_time);
  }
  if (is_due) return submit_events(submission, tick_time);
  delayed_submission_ = &submission;
  tick_task_ =
      session.schedule_task(session.get_time_until(*tick_time), [this, time = *tick_time] { handle_tick(time); });
}

void WriteBuffer::delay_busy_submission(Submission& submission, client::TickTime tick_time) {
  {
    const std::lock_guard lock(mutex_);
    if (submission.state == Submission::State::kOpen) submission.state = Submission::State::kUrgent;
  }
  delayed_submission_ = &submission;
  tick_task_ = loop_->get_session().schedule_task(kBusyHandOverDelay, [this, tick_time] {
    submit_events(*std::exchange(delayed_submission_, nullptr), tick_time);
  });
}

// For a steady writer, the loop opens the next submission itself, so that its first event needs no wake-up either.
void WriteBuffer::handle_tick(MonotonicTime tick_time) {
  Submission& submission = *std::exchange(delayed_submission_, nullptr);
  submit_events(submission, tick_time);
  if (submission.receivers.empty() || tick_time - std::exchange(last_tick_time_, tick_time) > kMaxSteadyInterval)
    return;
  std::unique_lock lock(mutex_);
  if (&submissions_.back() != &submission) return;
  submissions_.push_back({shared_from_this(), options_.timeout});
  Submission& next_submission = submissions_.back();
  lock.unlock();
  start_submission(next_submission);
}

void WriteBuffer::flush_events() {
  loop_->get_session().cancel_task(tick_task_);
  if (delayed_submission_ != nullptr) submit_events(*std::exchange(delayed_submission_, nullptr), std::nullopt);
  get_writer().flush_events();
}

void WriteBuffer::submit_events(Submission& submission, client::TickTime tick_time) {
  {
    const std::lock_guard lock(mutex_);
    submission.state = Submission::State::kSealed;
  }
  ++pending_submission_count_;
  was_last_batch_large_ = submission.batch.open_records.size() >= client::kMinBulkBatchBytes;
  if (submission.error || submission.receivers.empty())
    return loop_->get_session().get_runtime().post_task([this, &submission] { fail_submission(submission); });
  get_writer().append_batch(std::exchange(submission.batch, {}), submission.timeout, tick_time);
}

// Reports the events, if any, that handle_stop has failed.
void WriteBuffer::fail_submission(Submission& submission) {
  auto receiver = submission.receivers.begin();
  submission.batch.for_each_unrouted_event([&](const EventView& event, const client::PendingAppend&) {
    deliver_result(*receiver++, AppendError{submission.error.value(), std::string(event.operation_id)});
  });
  finish_submission(submission);
}

// Logs the events that the stop has failed, and with them all that the StoryWriter has not received.
void WriteBuffer::handle_stop(const Error& error) {
  if (!options_.is_ordered) return;
  const std::lock_guard lock(mutex_);
  if (has_callback_event_) stop_error_ = error;
  for (FailedEvent& failure : std::exchange(stopped_events_, {})) log_failure(std::move(failure));
  for (Submission& submission : submissions_) {
    if (submission.state == Submission::State::kSealed) continue;
    submission.state = Submission::State::kSealed;
    submission.error = error;
    submission.batch.for_each_unrouted_event([&](const EventView& event, const client::PendingAppend& append) {
      if (append.reports_failure)
        log_failure(client::make_failed_event(event, {error, std::string(event.operation_id)}, append.retry_horizon));
    });
  }
}

void WriteBuffer::finish_append(Submission& submission, size_t index, AppendResult&& result) {
  ++finished_count_;
  if (!result && is_retryable(result.error().code)) has_timed_out_ = true;
  deliver_result(submission.receivers[index], std::move(result));
  if (++submission.finished_count == submission.receivers.size()) finish_submission(submission);
}

void WriteBuffer::finish_submission(Submission& submission) {
  std::list<Submission> finished_submission;  // Destroyed last, since it may hold the last reference to this buffer.
  std::vector<Task> ready_waiters;
  --pending_submission_count_;
  {
    const std::lock_guard lock(mutex_);
    const auto position =
        std::ranges::find(submissions_, &submission, [](const Submission& candidate) { return &candidate; });
    auto& flush_waiters = position == submissions_.begin() ? ready_waiters : std::prev(position)->flush_waiters;
    std::ranges::move(submission.flush_waiters, std::back_inserter(flush_waiters));
    finished_submission.splice(finished_submission.end(), submissions_, position);
    buffered_bytes_ -= submission.size_bytes;
    if (has_capacity()) std::ranges::move(std::exchange(capacity_waiters_, {}), std::back_inserter(ready_waiters));
  }
  for (Task& waiter : ready_waiters) waiter();
  loop_->end_write(submission.write);
}

}  // namespace storylog
