#pragma once

#include <memory>
#include <span>

#include "runtime/linux/event_loop.h"
#include "runtime/linux/send_queue.h"
#include "runtime/linux/tcp_connector.h"

namespace storylog::io {

class TcpConnection final : public Connection {
 public:
  // `receive_buffer` is shared by all connections of the loop.
  TcpConnection(EventLoop& loop, std::span<char> receive_buffer);
  ~TcpConnection() override;

  // Starts as an accepted connection.
  void adopt_socket(FileDescriptor socket);
  // Starts as an outgoing connection. The arguments are those of TcpConnector.
  void connect_to_host(HostResolver resolver, size_t first_index);

  void set_handlers(Handlers handlers) override;
  void write(std::string_view header, SharedBytes body) override;
  size_t get_queued_bytes() const override { return send_queue_.get_size_bytes(); }
  void set_reading_enabled(bool is_enabled) override;
  size_t get_unacknowledged_bytes() const override;
  Duration get_round_trip_time() const override;
  void set_reset_on_close(bool is_enabled) override;
  void raise_priority() override;
  std::string describe_connect_delay() const override { return connector_ ? connector_->describe_delay() : ""; }

 private:
  enum class State { kConnecting, kWritable, kSendBufferFull, kClosed };

  void finish_connecting(Result<FileDescriptor> socket);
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
  MonotonicTime delayed_ack_end_time_;
  FlushTask flush_task_;
  SendQueue send_queue_;
  bool is_reading_enabled_ = true;
  bool has_priority_ = false;
  bool has_sent_bytes_ = false;
  bool has_received_bytes_ = false;
  std::unique_ptr<TcpConnector> connector_;
  Task report_address_failure_;  // Set while an outgoing connection is established.
};

}  // namespace storylog::io
