#include "client/threaded/client_thread.h"
#include "client/threaded/process_exit.h"
#include "client/threaded/write_buffer.h"
#include "storylog/client.h"

namespace storylog {
namespace {

// Concurrent calls have no order to keep, and the session's min_timestamp orders consecutive ones.
constexpr WriterOptions kDirectAppendOptions{.is_ordered = false, .max_buffered_bytes = 256 * kMiB};

}  // namespace

Story::Story(std::shared_ptr<ClientThread> thread, std::string path)
    : EventSource(std::move(thread), {std::move(path)}),
      buffer_(std::make_shared<WriteBuffer>(thread_->get_loop(), paths_.front(), kDirectAppendOptions,
                                            /*waits_for_tick=*/false)) {}

AppendResult Story::append(const NewEvent& event, Duration timeout) const {
  return thread_->wait_for_callback<Acknowledgement, AppendError>(
      [&](AppendCallback callback) { append(event, timeout, std::move(callback)); });
}

void Story::append(const NewEvent& event, Duration timeout, AppendCallback callback) const {
  if (buffer_->has_capacity()) return buffer_->add_event(event, timeout, std::move(callback));
  callback(make_refusal(event, make_error(ErrorCode::kOverloaded, "pending appends to story {:?} exceed {} bytes",
                                          paths_.front(), kDirectAppendOptions.max_buffered_bytes)));
}

Writer Story::writer(const WriterOptions& options) const {
  client::install_exit_handler();
  return {thread_,
          std::make_shared<WriteBuffer>(thread_->get_loop(), paths_.front(), options, /*waits_for_tick=*/true)};
}

}  // namespace storylog
