#include "client/threaded/write_buffer.h"

#include <algorithm>
#include <iterator>

#include "client/write/append_outcome.h"

namespace storylog {
namespace {

constexpr size_t kMaxSubmissionBytes = kMiB;
// Approximates the bookkeeping of one event, so that empty events fill the buffer too.
constexpr size_t kEventOverheadBytes = 256;
// A writer whose submissions are further apart is unlikely to have an event at the next tick.
constexpr Duration kMaxSteadyInterval = 45ms;

}  // namespace

AppendError make_refusal(const NewEvent& event, const Error& error) {
  return {error, std::string(event.operation_id.value_or(""))};
}

FailedEvent make_failed_event(const EventView& event, AppendError error) {
  return {std::move(error), std::string(event.payload), std::string(event.kind), std::string(event.run_id),
          event.timestamp == kUnstamped ? std::nullopt : std::optional(event.timestamp)};
}

WriteBuffer::WriteBuffer(std::shared_ptr<client::ClientLoop> loop, std::string story_path, const WriterOptions& options,
                         bool waits_for_tick)
    : loop_(std::move(loop)),
      id_(loop_->allocate_object_id()),
      story_path_(std::move(story_path)),
      options_(options),
      waits_for_tick_(waits_for_tick) {}

WriteBuffer::~WriteBuffer() { loop_->release_object(id_); }

Result<void> WriteBuffer::add_event(const NewEvent& event, Duration timeout, ResultReceiver& receiver) {
  if (auto usable = loop_->check_process(); !usable) return usable;
  if (auto valid = client::validate_append(event, timeout); !valid) return valid;
  const EventView view = client::make_event_view(event);
  const size_t size_bytes = view.get_record_size() + kEventOverheadBytes;

  const std::lock_guard lock(mutex_);
  if (submissions_.empty() || submissions_.back().is_sealed || submissions_.back().size_bytes >= kMaxSubmissionBytes) {
    if (auto opened = open_submission(); !opened) return opened;
  }
  Submission& submission = submissions_.back();
  submission.appends.push_back({std::move(receiver), timeout});
  append_event_record(submission.records, view);
  submission.size_bytes += size_bytes;
  buffered_bytes_ += size_bytes;
  const bool is_urgent = event.timestamp || submission.records.size() >= client::kMinBulkBatchBytes;
  if (is_urgent && !std::exchange(submission.is_urgent, true)) request_flush();
  return {};
}

void WriteBuffer::add_event(const NewEvent& event, Duration timeout, AppendCallback callback) {
  ResultReceiver receiver = std::move(callback);
  if (auto added = add_event(event, timeout, receiver); !added) {
    std::get<AppendCallback>(receiver)(make_refusal(event, added.error()));
  }
}

FlushResult WriteBuffer::take_failures() {
  if (auto usable = loop_->check_process(); !usable) return WriterError{usable.error()};
  return loop_->get_failure_log().take_failures(id_);
}

void WriteBuffer::request_flush() {
  // If the task is refused, the client is closing, which flushes too.
  if (waits_for_tick_) std::ignore = loop_->post_task([buffer = shared_from_this()] { buffer->flush_events(); });
}

void WriteBuffer::notify_on_capacity(Task task) {
  if (loop_->check_process()) {
    const std::lock_guard lock(mutex_);
    if (!has_capacity()) {
      request_flush();
      return capacity_waiters_.push_back(std::move(task));
    }
  }
  task();
}

void WriteBuffer::notify_when_flushed(Task task) {
  if (loop_->check_process()) {
    const std::lock_guard lock(mutex_);
    if (!submissions_.empty()) {
      request_flush();
      return submissions_.back().flush_waiters.push_back(std::move(task));
    }
  }
  task();
}

Result<void> WriteBuffer::open_submission() {
  submissions_.push_back({shared_from_this()});
  Result<void> posted = loop_->post_task([this, &submission = submissions_.back()] { start_submission(submission); });
  if (!posted) submissions_.pop_back();
  return posted;
}

StoryWriter& WriteBuffer::get_writer() {
  if (writer_ != nullptr) return *writer_;
  const auto on_failure = [&log = loop_->get_failure_log(), id = id_](const EventView& event,
                                                                      const AppendError& error) {
    log.add_failure(id, make_failed_event(event, error));
  };
  const StoryWriterOptions options{
      .is_ordered = options_.is_ordered, .waits_for_tick = waits_for_tick_, .on_failure = on_failure};
  writer_ = &loop_->get_or_create_object<StoryWriter>(id_, story_path_, options);
  return *writer_;
}

void WriteBuffer::start_submission(Submission& submission) {
  // The previous submission was closed by submit_events, or is so large that its flush was posted earlier.
  STORYLOG_CHECK(delayed_submission_ == nullptr);
  submission.write = loop_->begin_write([this] { get_writer().cancel_appends(); }, [this] { flush_events(); });
  const client::TickTime tick_time = get_writer().get_next_tick_time(options_.timeout);
  if (!tick_time) return submit_events(submission, std::nullopt);
  delayed_submission_ = &submission;
  Session& session = loop_->get_session();
  tick_task_ =
      session.schedule_task(session.get_time_until(*tick_time), [this, time = *tick_time] { handle_tick(time); });
}

// For a steady writer, the loop opens the next submission itself, so that its first event needs no wake-up either.
void WriteBuffer::handle_tick(MonotonicTime tick_time) {
  Submission& submission = *std::exchange(delayed_submission_, nullptr);
  submit_events(submission, tick_time);
  if (submission.appends.empty() || tick_time - std::exchange(last_tick_time_, tick_time) > kMaxSteadyInterval) return;
  std::unique_lock lock(mutex_);
  if (&submissions_.back() != &submission) return;
  submissions_.push_back({shared_from_this()});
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
    submission.is_sealed = true;
  }
  if (submission.appends.empty()) {
    loop_->get_session().get_runtime().post_task([this, &submission] { finish_submission(submission); });
    return;
  }
  StoryWriter& writer = get_writer();
  const std::string records = std::move(submission.records);
  auto next_append = submission.appends.begin();
  for (const EventView event : EventRecords(records)) {
    BufferedAppend& append = *next_append++;
    // With only two captures, the callback needs no allocation.
    const auto on_result = [&submission, &append](AppendResult result) {
      submission.buffer->finish_append(submission, append, std::move(result));
    };
    writer.append_valid_event(event, append.timeout, on_result,
                              !std::holds_alternative<AppendCallback>(append.receiver), tick_time);
  }
}

void WriteBuffer::finish_append(Submission& submission, BufferedAppend& append, AppendResult result) {
  if (const auto* callback = std::get_if<AppendCallback>(&append.receiver)) {
    (*callback)(std::move(result));
  } else {
    std::get<1>(append.receiver)->set_value(std::move(result));
  }
  if (++submission.finished_count == submission.appends.size()) finish_submission(submission);
}

void WriteBuffer::finish_submission(Submission& submission) {
  std::list<Submission> finished_submission;  // Destroyed last, since it may hold the last reference to this buffer.
  std::vector<Task> ready_waiters;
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
  for (const Task& waiter : ready_waiters) waiter();
  loop_->end_write(submission.write);
}

}  // namespace storylog
