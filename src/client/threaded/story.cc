#include "client/threaded/client_thread.h"
#include "client/threaded/process_exit.h"
#include "client/threaded/write_buffer.h"
#include "client/write/append_outcome.h"
#include "storylog/client.h"

namespace storylog {
namespace {

// Concurrent calls have no order to keep, and the session's min_timestamp orders consecutive ones. A call that
// waited for capacity would have to keep its event in memory too, so only the timeouts bound the pending events.
WriterOptions make_direct_append_options() { return {.is_ordered = false, .max_buffered_bytes = SIZE_MAX}; }

}  // namespace

Story::Story(std::shared_ptr<ClientThread> thread, std::string path)
    : EventSource(std::move(thread), {std::move(path)}),
      buffer_(std::make_shared<WriteBuffer>(thread_->get_loop(), paths_.front(), make_direct_append_options(),
                                            /*waits_for_tick=*/false)) {}

AppendResult Story::append(const NewEvent& event, Duration timeout) const {
  return thread_->wait_for_callback<Acknowledgement, AppendError>(
      [&](AppendCallback callback) { append(event, timeout, std::move(callback)); });
}

void Story::append(const NewEvent& new_event, Duration timeout, AppendCallback callback) const {
  const NewEvent event = client::add_call_time(new_event, std::chrono::system_clock::now());
  client::install_exit_handler(client::AppendSource::kStory);
  const client::SignalDeferral deferral;
  buffer_->add_direct_event(event, timeout, std::move(callback));
}

Writer Story::writer(const WriterOptions& options) const {
  client::install_exit_handler(client::AppendSource::kWriter);
  const std::string directory = client::select_spool_directory(options.spool_directory);
  if (!directory.empty() && thread_->get_loop()->check_process())
    return {thread_, thread_->get_spools().open_spool(thread_->get_loop(), paths_.front(), directory, options)};
  return {thread_,
          std::make_shared<WriteBuffer>(thread_->get_loop(), paths_.front(), options, /*waits_for_tick=*/true)};
}

}  // namespace storylog
