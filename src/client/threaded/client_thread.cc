#include "client/threaded/client_thread.h"

#include "client/threaded/process_exit.h"
#include "runtime/linux/background_thread.h"

namespace storylog {

ClientThread::ClientThread(std::vector<Address> coordinators, const NetworkDecorator& decorator, ClientOptions options)
    : options_(std::move(options)), loop_(std::make_shared<client::ClientLoop>(std::move(coordinators), decorator)) {
  Result<std::thread> thread = io::start_background_thread([loop = loop_] { loop->run_until_closed(); });
  if (!thread) throw std::system_error(EAGAIN, std::generic_category(), "cannot start the client's thread");
  thread_ = std::make_unique<std::thread>(std::move(*thread));
  client::register_client(loop_);
}

ClientThread::~ClientThread() {
  if (!loop_->check_process()) {
    // The thread does not exist in a forked child. Its reference keeps the loop, and the parent's sockets, untouched.
    std::ignore = thread_.release();
    return;
  }
  loop_->begin_close(std::nullopt);
  check_can_block() ? thread_->join() : thread_->detach();
}

Result<void> ClientThread::wait_for_notification(const std::function<void(Task)>& subscribe) {
  return wait_for_callback<void>(
      [&](Callback<void> callback) { subscribe([callback = std::move(callback)] { callback({}); }); });
}

Result<void> ClientThread::check_can_block() const {
  if (auto usable = loop_->check_process(); !usable) return usable;
  if (!loop_->is_client_thread()) return {};
  return Error{ErrorCode::kInvalidArgument, "a blocking call is not allowed inside a callback of the same client"};
}

}  // namespace storylog
