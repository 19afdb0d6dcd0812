#include "runtime/linux/tcp_connection.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <tuple>

namespace storylog::io {
namespace {

constexpr Duration kDelayedAckTimeout = 40ms;

}  // namespace

TcpConnection::TcpConnection(EventLoop& loop, std::span<char> receive_buffer)
    : event_handler_([this](uint32_t events) { handle_events(events); }), loop_(loop), receive_buffer_(receive_buffer) {
  flush_task_.task = [this] { flush_queue(); };
}

TcpConnection::~TcpConnection() {
  if (state_ == State::kWritable) std::ignore = send_queue_.send_bytes(socket_);
  close_socket();
}

void TcpConnection::adopt_socket(FileDescriptor socket) {
  socket_ = std::move(socket);
  state_ = State::kWritable;
  loop_.watch_descriptor(socket_, EPOLLIN, event_handler_);
}

void TcpConnection::connect_to_host(HostResolver resolver, size_t first_index) {
  connector_ = std::make_unique<TcpConnector>(loop_, std::move(resolver), first_index,
                                              std::bind_front(&TcpConnection::finish_connecting, this));
}

void TcpConnection::set_handlers(Handlers handlers) {
  receiver_state_ = handlers.receiver_state;
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
}

void TcpConnection::write(std::string_view header, SharedBytes body) {
  if (state_ == State::kClosed) return;
  send_queue_.append_bytes(header, std::move(body));
  if (state_ == State::kWritable) loop_.schedule_flush(flush_task_);
}

void TcpConnection::finish_connecting(Result<FileDescriptor> socket) {
  if (socket) report_address_failure_ = connector_->make_failure_reporter();
  connector_.reset();
  if (!socket) return report_closure(socket.error().message);
  adopt_socket(std::move(*socket));
  if (!is_reading_enabled_) update_events();
  loop_.schedule_flush(flush_task_);
  if (const auto handlers = handlers_; handlers->on_connected) handlers->on_connected();
}

void TcpConnection::handle_events(uint32_t events) {
  if ((events & EPOLLOUT) != 0) loop_.schedule_flush(flush_task_);
  if ((events & ~EPOLLOUT) != 0) receive_bytes();
}

// Reads once. The socket is level-triggered, so any remainder is read after the other connections had their turn.
void TcpConnection::receive_bytes() {
  delayed_ack_end_time_ = loop_.get_poll_time() + kDelayedAckTimeout;
  prefetch_object(send_queue_);
  prefetch_object(*handlers_);
  prefetch_memory(receiver_state_);
  const ssize_t size_bytes = ::recv(socket_.get(), receive_buffer_.data(), receive_buffer_.size(), 0);
  if (size_bytes < 0 && errno == EAGAIN) return;
  if (size_bytes <= 0) return report_closure(size_bytes == 0 ? "closed by the peer" : describe_errno());
  has_received_bytes_ = true;
  if (size_bytes == std::ssize(receive_buffer_)) loop_.skip_poll_delay();
  if (const auto handlers = handlers_; handlers->on_data) {
    handlers->on_data({receive_buffer_.data(), static_cast<size_t>(size_bytes)});
  }
}

void TcpConnection::flush_queue() {
  if (send_queue_.get_size_bytes() > 0) {
    has_sent_bytes_ = true;
    loop_.count_socket_send();
  }
  if (auto result = send_queue_.send_bytes(socket_); !result) return report_closure(result.error().message);
  // After this long without data to carry an ACK, Linux stops delaying ACKs, which costs a packet per exchange.
  // It does that once for each receive, so a stream that only sends needs no further system call.
  if (loop_.get_poll_time() >= delayed_ack_end_time_) {
    enable_delayed_acks(socket_);
    delayed_ack_end_time_ = MonotonicTime::max();
  }
  set_connected_state(send_queue_.get_size_bytes() == 0 ? State::kWritable : State::kSendBufferFull);
}

void TcpConnection::set_connected_state(State state) {
  if (std::exchange(state_, state) != state) update_events();
}

void TcpConnection::set_reading_enabled(bool is_enabled) {
  const bool is_connected = state_ == State::kWritable || state_ == State::kSendBufferFull;
  if (std::exchange(is_reading_enabled_, is_enabled) != is_enabled && is_connected) update_events();
}

size_t TcpConnection::get_unacknowledged_bytes() const {
  int socket_bytes = 0;
  if (socket_) ::ioctl(socket_.get(), SIOCOUTQ, &socket_bytes);
  return get_queued_bytes() + socket_bytes;
}

// The minimum follows a change of the path only after minutes, and the average includes delayed ACKs.
Duration TcpConnection::get_round_trip_time() const {
  tcp_info info{};
  socklen_t size_bytes = sizeof info;
  if (!socket_ || ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return {};
  const Duration average = std::chrono::microseconds(info.tcpi_rtt);
  return std::clamp<Duration>(std::chrono::microseconds(info.tcpi_min_rtt), average - kDelayedAckTimeout, average);
}

void TcpConnection::set_reset_on_close(bool is_enabled) {
  const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  if (socket_) ::setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

void TcpConnection::raise_priority() {
  if (socket_ && !std::exchange(has_priority_, true)) loop_.add_priority(socket_, event_handler_);
}

void TcpConnection::update_events() {
  uint32_t events = 0;
  if (is_reading_enabled_) events |= EPOLLIN;
  if (state_ == State::kSendBufferFull) events |= EPOLLOUT;
  loop_.change_events(socket_, events, event_handler_);
}

void TcpConnection::close_socket() {
  // The kernel of a paused process accepts connections, so only a reply shows that the address works.
  if (report_address_failure_ && has_sent_bytes_ && !has_received_bytes_) report_address_failure_();
  report_address_failure_ = nullptr;
  if (std::exchange(has_priority_, false)) loop_.remove_priority(socket_);
  if (socket_) loop_.unwatch_descriptor(socket_, event_handler_);
  socket_ = {};
  flush_task_.unlink();
}

void TcpConnection::report_closure(std::string reason) {
  close_socket();
  state_ = State::kClosed;
  send_queue_ = {};
  if (const auto handlers = handlers_; handlers->on_closed) {
    handlers->on_closed({ErrorCode::kUnavailable, std::move(reason)});
  }
}

}  // namespace storylog::io
