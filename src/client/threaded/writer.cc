#include "client/threaded/client_thread.h"
#include "client/threaded/process_exit.h"
#include "client/threaded/write_buffer.h"
#include "client/write/append_outcome.h"
#include "storylog/client.h"

namespace storylog {
namespace {

// By its first append, a program has usually set its own handlers.
void install_signal_handlers_once(const ClientThread& thread, WriteBuffer& buffer) {
  if (thread.get_options().flush_on_signal && buffer.record_first_use()) client::install_signal_handlers();
}

Result<void> wait_for_capacity(ClientThread& thread, WriteBuffer& buffer) {
  if (buffer.has_capacity()) return {};
  return thread.wait_for_notification([&](Task task) { buffer.notify_on_capacity(std::move(task)); });
}

}  // namespace

AppendFuture::AppendFuture(std::shared_ptr<ClientThread> thread, std::weak_ptr<WriteBuffer> buffer,
                           std::shared_ptr<Completion<AppendResult>> completion)
    : thread_(std::move(thread)), buffer_(std::move(buffer)), completion_(std::move(completion)) {}

void AppendFuture::request_flush() const {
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
  is_ready() ? callback(wait_for_result()) : completion_->add_observer(std::move(callback));
}

Writer::Writer(std::shared_ptr<ClientThread> thread, std::shared_ptr<WriteBuffer> buffer)
    : thread_(std::move(thread)), buffer_(std::move(buffer)) {}

Result<AppendFuture, WriterError> Writer::append(const NewEvent& event) const {
  install_signal_handlers_once(*thread_, *buffer_);
  Result<void> added = wait_for_capacity(*thread_, *buffer_);
  if (auto earlier_result = take_failures(); !earlier_result) return earlier_result.error();
  auto completion = std::make_shared<Completion<AppendResult>>();
  WriteBuffer::ResultReceiver receiver = completion;
  if (added) added = buffer_->add_event(event, buffer_->get_options().timeout, receiver);
  if (!added)
    return client::make_writer_error(
        {make_failed_event(client::make_event_view(event), make_refusal(event, added.error()))});
  return AppendFuture(thread_, buffer_, std::move(completion));
}

void Writer::append(const NewEvent& event, AppendCallback callback) const {
  install_signal_handlers_once(*thread_, *buffer_);
  if (auto ready = wait_for_capacity(*thread_, *buffer_); !ready) return callback(make_refusal(event, ready.error()));
  buffer_->add_event(event, buffer_->get_options().timeout, std::move(callback));
}

FlushResult Writer::flush() const {
  const Result<void> flushed =
      thread_->wait_for_notification([this](Task task) { notify_when_flushed(std::move(task)); });
  return flushed ? take_failures() : WriterError{flushed.error()};
}

void Writer::notify_when_flushed(std::function<void()> callback) const {
  buffer_->notify_when_flushed(std::move(callback));
}

FlushResult Writer::take_failures() const { return buffer_->take_failures(); }

bool Writer::has_capacity() const { return buffer_->has_capacity(); }

void Writer::notify_on_capacity(std::function<void()> callback) const {
  buffer_->notify_on_capacity(std::move(callback));
}

}  // namespace storylog
