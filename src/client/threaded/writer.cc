#include "client/threaded/client_thread.h"
#include "client/threaded/event_buffer.h"
#include "client/threaded/process_exit.h"
#include "client/write/append_outcome.h"
#include "storylog/client.h"

namespace storylog {
namespace {

// By its first append, a program has usually set its own handlers.
void install_signal_handlers_once(const ClientThread& thread, EventBuffer& buffer) {
  if (thread.get_options().flush_on_signal && !buffer.has_signal_handlers && client::install_signal_handlers())
    buffer.has_signal_handlers = true;
}

Result<void> wait_for_capacity(ClientThread& thread, EventBuffer& buffer) {
  if (buffer.has_capacity()) return {};
  return thread.wait_for_notification([&](Task task) { buffer.notify_on_capacity(std::move(task)); });
}

}  // namespace

AppendFuture::AppendFuture(std::shared_ptr<ClientThread> thread, std::weak_ptr<EventBuffer> buffer,
                           std::shared_ptr<Completion<AppendResult>> completion)
    : thread_(std::move(thread)), buffer_(std::move(buffer)), completion_(std::move(completion)) {}

void AppendFuture::request_flush() const {
  const client::SignalDeferral deferral;
  if (const auto buffer = buffer_.lock(); buffer && !is_ready()) buffer->request_flush();
}

bool AppendFuture::is_ready() const { return completion_->is_ready() || !thread_->get_loop()->check_process(); }

bool AppendFuture::wait_for(Duration timeout) const {
  if (timeout > 0ms) request_flush();
  for (; !is_ready() && timeout > 0ms; timeout -= ClientThread::kInterruptCheckInterval) {
    if (!completion_->wait_for(std::min(timeout, ClientThread::kInterruptCheckInterval))) thread_->check_interrupt();
  }
  return is_ready();
}

AppendResult AppendFuture::wait_for_result() const {
  if (completion_->is_ready()) return completion_->get_value();
  if (auto allowed = thread_->check_can_block(); !allowed) {
    return AppendError{{ErrorCode::kOutcomeUnknown, allowed.error().message}};
  }
  request_flush();
  return thread_->wait_for_value(*completion_);
}

void AppendFuture::add_callback(AppendCallback callback) const {
  if (is_ready()) return callback(wait_for_result());
  const client::SignalDeferral deferral;
  completion_->add_observer(std::move(callback));
}

Writer::Writer(std::shared_ptr<ClientThread> thread, std::shared_ptr<EventBuffer> buffer)
    : thread_(std::move(thread)), buffer_(std::move(buffer)) {}

Result<AppendFuture, WriterError> Writer::append(const NewEvent& new_event) const {
  const NewEvent event = client::add_call_time(new_event, std::chrono::system_clock::now());
  install_signal_handlers_once(*thread_, *buffer_);
  if (auto ready = wait_for_capacity(*thread_, *buffer_); !ready) return WriterError{ready.error()};
  return append_without_waiting(event);
}

Result<AppendFuture, WriterError> Writer::append_without_waiting(const NewEvent& new_event) const {
  const NewEvent event =
      new_event.occurred_at ? new_event : client::add_call_time(new_event, std::chrono::system_clock::now());
  install_signal_handlers_once(*thread_, *buffer_);
  const client::SignalDeferral deferral;
  auto completion = std::make_shared<Completion<AppendResult>>();
  EventBuffer::ResultReceiver receiver = completion;
  if (auto added = buffer_->add_event(event, receiver); !added) return added.error();
  return AppendFuture(thread_, buffer_, std::move(completion));
}

void Writer::append(const NewEvent& new_event, AppendCallback callback) const {
  const NewEvent event = client::add_call_time(new_event, std::chrono::system_clock::now());
  install_signal_handlers_once(*thread_, *buffer_);
  if (auto ready = wait_for_capacity(*thread_, *buffer_); !ready)
    return callback(client::make_refusal(event, ready.error()));
  const client::SignalDeferral deferral;
  EventBuffer::ResultReceiver receiver = std::move(callback);
  if (auto added = buffer_->add_event(event, receiver); !added)
    std::get<AppendCallback>(receiver)(client::make_refusal(event, added.error()));
}

FlushResult Writer::resend(const std::vector<FailedEvent>& events) const {
  install_signal_handlers_once(*thread_, *buffer_);
  const client::SignalDeferral deferral;
  for (auto failed = events.begin(); failed != events.end(); ++failed) {
    NewEvent event{failed->payload, failed->kind, failed->run_id, std::nullopt, failed->timestamp};
    event.occurred_at = failed->occurred_at;
    if (!failed->error.operation_id.empty()) event.operation_id = failed->error.operation_id;
    const auto completion = std::make_shared<Completion<AppendResult>>();
    const bool may_be_stored = failed->error.code == ErrorCode::kOutcomeUnknown;
    // The time in a generated id must not expire an event that was never stored.
    event.id_horizon = may_be_stored ? failed->id_horizon : failed->id_horizon.value_or(client::kNoIdHorizon);
    if (may_be_stored) buffer_->record_unknown_outcome(failed->error.operation_id, *completion);
    EventBuffer::ResultReceiver receiver = completion;
    const FlushResult added = buffer_->add_event(event, receiver);
    if (added) continue;
    std::vector<FailedEvent> remaining_events = added.error().failed_events;
    const bool has_earlier_failures = !remaining_events.empty();
    remaining_events.insert(remaining_events.end(), failed, events.end());
    if (!has_earlier_failures) {
      remaining_events.front().error = client::make_refusal(event, added.error());
      if (may_be_stored) client::keep_outcome_unknown(remaining_events.front().error);
    }
    return client::make_writer_error(std::move(remaining_events));
  }
  return {};
}

FlushResult Writer::flush() const {
  const Result<void> flushed =
      thread_->wait_for_notification([this](Task task) { notify_when_flushed(std::move(task)); });
  return flushed ? take_failures() : WriterError{flushed.error()};
}

void Writer::notify_when_flushed(std::function<void()> callback) const {
  const client::SignalDeferral deferral;
  buffer_->notify_when_flushed(std::move(callback));
}

FlushResult Writer::take_failures() const {
  const client::SignalDeferral deferral;
  return buffer_->take_failures();
}

Result<void> Writer::check_spool() const {
  const client::SignalDeferral deferral;
  return buffer_->check_open();
}

bool Writer::has_capacity() const { return buffer_->has_capacity(); }

void Writer::notify_on_capacity(std::function<void()> callback) const {
  const client::SignalDeferral deferral;
  buffer_->notify_on_capacity(std::move(callback));
}

}  // namespace storylog
