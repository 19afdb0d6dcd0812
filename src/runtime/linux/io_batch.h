#pragma once

#include <liburing.h>

#include <array>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "core/logging.h"

namespace storylog::io {

// Gathers the non-blocking receives or sends of one loop iteration into one io_uring system call.
class IoBatch {
 public:
  static constexpr size_t kCapacity = 512;

  struct Operation {
    std::function<void(int)> on_complete;
    msghdr message;
    std::array<iovec, 256> buffers;
    std::array<char, 256 * 1024> received_bytes;
  };

  IoBatch() : operations_(new Operation[kCapacity]) {
    const int status = ::io_uring_queue_init(kCapacity, &ring_, IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL);
    STORYLOG_CHECK(status == 0, "io_uring_queue_init: status={}", status);
  }
  ~IoBatch() { ::io_uring_queue_exit(&ring_); }

  bool is_full() const { return operation_count_ == kCapacity; }

  std::pair<io_uring_sqe*, Operation*> add_operation() {
    return {::io_uring_get_sqe(&ring_), &operations_[operation_count_++]};
  }

  // Required before a socket or buffer of an added operation is released.
  void submit_operations() {
    if (::io_uring_sq_ready(&ring_) > 0) ::io_uring_submit(&ring_);
  }

  void complete_operations() {
    submit_operations();
    for (size_t count = std::exchange(operation_count_, 0); count > 0; --count) {
      io_uring_cqe* completion = nullptr;
      STORYLOG_CHECK(::io_uring_wait_cqe(&ring_, &completion) == 0);
      auto* operation = static_cast<Operation*>(::io_uring_cqe_get_data(completion));
      const int result = completion->res;
      ::io_uring_cqe_seen(&ring_, completion);
      std::exchange(operation->on_complete, {})(result);
    }
  }

 private:
  io_uring ring_{};
  std::unique_ptr<Operation[]> operations_;
  size_t operation_count_ = 0;
};

}  // namespace storylog::io
