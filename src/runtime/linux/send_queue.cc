#include "runtime/linux/send_queue.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "core/units.h"

namespace storylog::io {
namespace {

constexpr size_t kMaxCopiedBodyBytes = 2 * kKiB;
constexpr size_t kMaxTailBytes = 64 * kKiB;
constexpr size_t kMaxIdleCapacityBytes = 8 * kKiB;
constexpr size_t kMaxBufferCount = 256;

}  // namespace

void SendQueue::append_bytes(std::string_view header, SharedBytes body) {
  size_bytes_ += header.size() + body.size();
  tail_.append(header);
  if (body.size() > kMaxCopiedBodyBytes) {
    seal_tail();
    chunks_.push_back(std::move(body));
    return;
  }
  tail_.append(body.view());
  if (tail_.size() >= kMaxTailBytes) seal_tail();
}

Result<void> SendQueue::send_bytes(const FileDescriptor& socket) {
  while (size_bytes_ > 0) {
    std::array<iovec, kMaxBufferCount> buffers;
    const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = std::min(chunks_.size() + 1, kMaxBufferCount)};
    size_t offered_bytes = 0;
    for (size_t index = 0; index < message.msg_iovlen; ++index) {
      const std::string_view bytes = index < chunks_.size() ? chunks_[index].view() : tail_;
      buffers[index] = {const_cast<char*>(bytes.data()), bytes.size()};
      offered_bytes += bytes.size();
    }
    const ssize_t sent_bytes = ::sendmsg(socket.get(), &message, MSG_NOSIGNAL);
    if (sent_bytes < 0 && errno == EAGAIN) break;
    if (sent_bytes < 0) return Error{ErrorCode::kUnavailable, describe_errno()};
    remove_prefix(sent_bytes);
    if (static_cast<size_t>(sent_bytes) < offered_bytes) break;
  }
  return {};
}

void SendQueue::seal_tail() {
  if (!tail_.empty()) chunks_.emplace_back(std::exchange(tail_, {}));
}

void SendQueue::remove_prefix(size_t size_bytes) {
  size_bytes_ -= size_bytes;
  while (!chunks_.empty() && size_bytes >= chunks_.front().size()) {
    size_bytes -= chunks_.front().size();
    chunks_.pop_front();
  }
  if (!chunks_.empty()) {
    chunks_.front() = chunks_.front().substr(size_bytes);
    return;
  }
  tail_.erase(0, size_bytes);
  if (tail_.empty() && tail_.capacity() > kMaxIdleCapacityBytes) tail_.shrink_to_fit();
}

}  // namespace storylog::io
