#include "client/threaded/client_thread.h"
#include "client/threaded/process_exit.h"
#include "client/threaded/write_buffer.h"
#include "client/write/claim.h"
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

ClaimResult Story::claim(std::string operation_id, std::string owner, Duration timeout) const {
  return thread_->wait_for_callback<Claim, AppendError>(
      [&](const ClaimCallback& callback) { claim(std::move(operation_id), std::move(owner), timeout, callback); });
}

void Story::claim(std::string operation_id, std::string owner, Duration timeout, const ClaimCallback& callback) const {
  client::ClientLoop& loop = *thread_->get_loop();
  const ClaimRequest request{paths_.front(), std::move(operation_id), std::move(owner), timeout};
  const Result<void> posted = loop.post_task([&loop, request, callback] {
    const uint64_t id = loop.allocate_object_id();
    const auto write = loop.begin_write([&loop, id] { loop.get_object<ClaimOperation>(id).cancel_claim(); });
    loop.get_or_create_object<ClaimOperation>(id, request, [&loop, id, write, callback](ClaimResult result) {
      callback(std::move(result));
      loop.release_object(id);
      loop.end_write(write);
    });
  });
  if (!posted) callback(AppendError{posted.error(), request.operation_id});
}

Writer Story::writer(const WriterOptions& options) const {
  client::install_exit_handler();
  return {thread_,
          std::make_shared<WriteBuffer>(thread_->get_loop(), paths_.front(), options, /*waits_for_tick=*/true)};
}

}  // namespace storylog
