#pragma once

#include <deque>
#include <memory>
#include <string>

#include "simulator/simulated_network.h"

namespace storylog {

// One TCP connection: two sockets and the packets in flight between them.
class SimulatedStream : public std::enable_shared_from_this<SimulatedStream> {
 public:
  SimulatedStream(SimulatedNetwork& network, const SimulatedLoop& client_loop, Address address);

  // Starts the handshake and returns the client's end.
  std::unique_ptr<Connection> connect();

  bool has_machine(const std::string& machine) const {
    return client_.machine == machine || server_.machine == machine;
  }
  const std::string& get_other_machine(const std::string& machine) const {
    return client_.machine == machine ? server_.machine : client_.machine;
  }
  void reset();
  void stall(Duration duration) { stall_end_time_ = scheduler_.get_time() + duration; }
  void close_sockets(const SimulatedLoop& loop, bool notify_peer);

 private:
  class Handle;

  enum class PacketType { kAccept, kConnected, kData, kClose };

  struct Packet {
    PacketType type = PacketType::kData;
    Timestamp arrival_time;
    std::string bytes;
  };

  struct Socket {
    std::string machine;
    const SimulatedLoop* loop = nullptr;  // Null on the server until the handshake finds a listener.
    std::shared_ptr<Connection::Handlers> handlers;
    std::deque<Packet> incoming_packets;
    std::deque<Packet> untransmitted_packets;  // They wait for a slow link, which has the first.
    size_t incoming_bytes = 0;                 // Of both queues.
    bool is_closed = false;
    bool is_delivery_scheduled = false;
  };

  Socket& get_peer(const Socket& socket) { return &socket == &client_ ? server_ : client_; }
  bool is_reachable(const Socket& target);
  void find_listener();
  void write_bytes(Socket& source, std::string bytes);
  void close_socket(Socket& socket, bool notify_peer);
  void send_packet(Socket& target, PacketType type, std::string bytes = {});
  void transmit_next_packet(Socket& target);
  void propagate_packet(Socket& target, Packet packet);
  bool has_deliverable_packet(const Socket& target) const;
  void schedule_delivery(Socket& target, Duration min_delay = {}, const SimulatedLoop* loop = nullptr);
  void deliver_packet(Socket& target);
  void dispatch_packet(Socket& target, const Packet& packet);
  void accept_connection();

  SimulatedNetwork& network_;
  Scheduler& scheduler_;
  Address address_;
  Socket client_;
  Socket server_;
  uint64_t& server_request_count_;
  bool is_established_ = false;
  bool is_reset_ = false;
  Timestamp stall_end_time_;
};

}  // namespace storylog
