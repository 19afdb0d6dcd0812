#pragma once

#include <memory>
#include <span>
#include <vector>

#include "runtime/callback_scope.h"
#include "runtime/linux/event_loop.h"
#include "runtime/linux/send_queue.h"
#include "runtime/linux/socket_address.h"

namespace storylog::io {

class TcpConnection final : public Connection {
 public:
  // `receive_buffer` is shared by all connections of the loop.
  TcpConnection(EventLoop& loop, std::span<char> receive_buffer);
  ~TcpConnection() override;

  // Starts as an accepted connection.
  void adopt_socket(FileDescriptor socket);
  // Returns the function that starts an outgoing connection, which tries each resolved address in order.
  // The function does nothing once the connection is destroyed.
  Callback<std::vector<SocketAddress>> make_resolution_callback();

  void set_handlers(Handlers handlers) override;
  void write(std::string_view header, SharedBytes body) override;
  size_t get_queued_bytes() const override { return send_queue_.get_size_bytes(); }
  void set_reading_enabled(bool is_enabled) override;
  void raise_priority() override;

 private:
  enum class State { kConnecting, kWritable, kSendBufferFull, kClosed };

  void connect_to_next_address(int error_number);
  void finish_connecting();
  void handle_events(uint32_t events);
  void receive_bytes();
  void flush_queue();
  void set_connected_state(State state);
  void update_events();
  void close_socket();
  void report_closure(std::string reason);

  EventHandler event_handler_;  // Followed by the members that receiving needs; see kPrefetchedHandlerBytes.
  EventLoop& loop_;
  std::span<char> receive_buffer_;
  State state_ = State::kConnecting;
  FileDescriptor socket_;
  // Shared, so that a running handler outlives a connection that it destroys.
  std::shared_ptr<const Handlers> handlers_;
  MemoryRange receiver_state_;
  MonotonicTime last_receive_time_;
  FlushTask flush_task_;
  SendQueue send_queue_;
  bool is_reading_enabled_ = true;
  bool has_priority_ = false;
  std::vector<SocketAddress> untried_addresses_;
  CallbackScope scope_;
};

}  // namespace storylog::io
