#include "simulator/simulated_stream.h"

#include <algorithm>

#include "core/format.h"

namespace storylog {
namespace {

constexpr size_t kSocketBufferBytes = 256 * kKiB;
constexpr size_t kSegmentBytes = 4 * kKiB;
constexpr DurationRange kRetransmissionDelay = {5ms, 50ms};
// Linux's first retransmission timeouts.
constexpr Duration kHandshakeTimeout = 1s;
constexpr Duration kDataTimeout = 200ms;

}  // namespace

class SimulatedStream::Handle final : public Connection {
 public:
  Handle(std::shared_ptr<SimulatedStream> stream, Socket& socket) : stream_(std::move(stream)), socket_(socket) {}
  ~Handle() override { stream_->close_socket(socket_, true); }

  void set_handlers(Handlers handlers) override { socket_.handlers = std::make_shared<Handlers>(std::move(handlers)); }

  void write(std::string_view header, SharedBytes body) override {
    std::string bytes;
    bytes.reserve(header.size() + body.size());
    bytes.append(header).append(body.view());
    stream_->write_bytes(socket_, std::move(bytes));
  }

  size_t get_queued_bytes() const override {
    const size_t undelivered_bytes = stream_->get_peer(socket_).incoming_bytes;
    return undelivered_bytes - std::min(undelivered_bytes, stream_->is_established_ ? kSocketBufferBytes : 0);
  }

  size_t get_unacknowledged_bytes() const override { return stream_->get_peer(socket_).incoming_bytes; }

  Duration get_round_trip_time() const override {
    if (!stream_->is_established_) return {};
    return stream_->network_.get_round_trip_time(stream_->client_.machine, stream_->server_.machine);
  }

 private:
  std::shared_ptr<SimulatedStream> stream_;
  Socket& socket_;
};

SimulatedStream::SimulatedStream(SimulatedNetwork& network, const SimulatedLoop& client_loop, Address address)
    : network_(network),
      scheduler_(network.scheduler_),
      address_(std::move(address)),
      client_{.machine = client_loop.machine_name, .loop = &client_loop},
      server_{.machine = address_.substr(0, address_.rfind(':'))},
      server_request_count_(network.request_counts_[server_.machine]) {}

std::unique_ptr<Connection> SimulatedStream::connect() {
  const Duration latency = network_.draw_latency() + network_.draw_loss_delay(server_.machine, kHandshakeTimeout);
  scheduler_.schedule_task(latency, [self = shared_from_this()] { self->find_listener(); });
  return std::make_unique<Handle>(shared_from_this(), client_);
}

void SimulatedStream::reset() {
  is_reset_ = true;
  for (Socket* socket : {&client_, &server_}) {
    socket->incoming_packets.clear();
    socket->untransmitted_packets.clear();
    socket->incoming_bytes = 0;
    propagate_packet(*socket, {PacketType::kClose});
  }
}

void SimulatedStream::close_sockets(const SimulatedLoop& loop, bool notify_peer) {
  for (Socket* socket : {&client_, &server_}) {
    if (socket->loop == &loop) close_socket(*socket, notify_peer);
  }
}

bool SimulatedStream::is_reachable(const Socket& target) {
  if (&target == &server_ && network_.blocked_servers_.contains(target.machine)) return false;
  return network_.is_reachable(get_peer(target).machine, target.machine);
}

// The kernel completes the handshake, even for a paused process.
void SimulatedStream::find_listener() {
  if (client_.is_closed || !client_.loop->is_alive || is_reset_) return;
  if (!is_reachable(server_) || network_.get_link_faults(server_.machine).drops_connection_attempts ||
      network_.blocked_attempts_.contains({client_.machine, server_.machine})) {
    return scheduler_.schedule_task(scheduler_.get_random().draw_duration(kRetransmissionDelay),
                                    [self = shared_from_this()] { self->find_listener(); });
  }
  const auto binding = network_.bindings_.find(address_);
  if (binding == network_.bindings_.end()) return close_socket(server_, true);
  server_.loop = binding->second.loop;
  server_.incoming_packets.push_front({PacketType::kAccept, scheduler_.get_time()});
  schedule_delivery(server_);
  send_packet(client_, PacketType::kConnected);
}

void SimulatedStream::write_bytes(Socket& source, std::string bytes) {
  SeededRandom& random = scheduler_.get_random();
  const NetworkFaults& faults = network_.get_faults();
  if (source.is_closed || is_reset_ || bytes.empty() || random.draw_bool(faults.loss_probability)) return;
  Socket& target = get_peer(source);
  if (&target == &server_) ++server_request_count_;
  if (random.draw_bool(faults.duplication_probability)) send_packet(target, PacketType::kData, bytes);
  if (bytes.size() > 1 && random.draw_bool(faults.split_probability)) {
    const size_t prefix_bytes = random.draw_integer(1, bytes.size() - 1);
    send_packet(target, PacketType::kData, bytes.substr(0, prefix_bytes));
    bytes.erase(0, prefix_bytes);
  }
  send_packet(target, PacketType::kData, std::move(bytes));
}

void SimulatedStream::close_socket(Socket& socket, bool notify_peer) {
  if (std::exchange(socket.is_closed, true)) return;
  socket.is_delivery_scheduled = false;  // A delivery that waits for a paused process is discarded with it.
  if (notify_peer) send_packet(get_peer(socket), PacketType::kClose);
  socket.handlers.reset();
}

void SimulatedStream::send_packet(Socket& target, PacketType type, std::string bytes) {
  target.incoming_bytes += bytes.size();
  const bool is_idle = target.untransmitted_packets.empty();
  if (is_idle && (bytes.empty() || !network_.is_rate_limited(get_peer(target).machine, target.machine)))
    return propagate_packet(target, {type, {}, std::move(bytes)});
  for (size_t offset = 0; offset == 0 || offset < bytes.size(); offset += kSegmentBytes)
    target.untransmitted_packets.push_back({type, {}, bytes.substr(offset, kSegmentBytes)});
  if (is_idle) transmit_next_packet(target);
}

void SimulatedStream::transmit_next_packet(Socket& target) {
  const Duration delay = network_.transmit_segment(get_peer(target).machine, target.machine,
                                                   target.untransmitted_packets.front().bytes.size());
  scheduler_.schedule_task(delay, [this, self = shared_from_this(), &target] {
    if (is_reset_) return;
    propagate_packet(target, std::move(target.untransmitted_packets.front()));
    target.untransmitted_packets.pop_front();
    if (!target.untransmitted_packets.empty() && !target.is_closed) transmit_next_packet(target);
  });
}

void SimulatedStream::propagate_packet(Socket& target, Packet packet) {
  Duration latency =
      network_.draw_latency() + network_.enqueue_packet(get_peer(target).machine, target.machine, packet.bytes.size());
  if (&target == &server_) latency += network_.draw_loss_delay(target.machine, kDataTimeout);
  packet.arrival_time = scheduler_.get_time() + latency;
  target.incoming_packets.push_back(std::move(packet));
  schedule_delivery(target);
}

bool SimulatedStream::has_deliverable_packet(const Socket& target) const {
  if (target.loop == nullptr || target.incoming_packets.empty() || (client_.is_closed && server_.is_closed))
    return false;
  // The client's bytes wait for the handshake. If the client closes first, they are discarded on delivery.
  return is_established_ || client_.is_closed || target.incoming_packets.front().type != PacketType::kData;
}

void SimulatedStream::schedule_delivery(Socket& target, Duration min_delay, const SimulatedLoop* loop) {
  if (target.is_delivery_scheduled || !has_deliverable_packet(target)) return;
  target.is_delivery_scheduled = true;
  const Timestamp delivery_time = std::max(target.incoming_packets.front().arrival_time, stall_end_time_);
  scheduler_.schedule_task(
      std::max(min_delay, delivery_time - scheduler_.get_time()),
      [self = shared_from_this(), &target] { self->deliver_packet(target); }, loop);
}

void SimulatedStream::deliver_packet(Socket& target) {
  target.is_delivery_scheduled = false;
  if (!has_deliverable_packet(target)) return;
  const bool is_too_large = target.incoming_packets.front().bytes.size() >
                            std::min(network_.get_link_faults(client_.machine).max_write_bytes,
                                     network_.get_link_faults(server_.machine).max_write_bytes);
  if (scheduler_.get_time() < stall_end_time_ || !is_reachable(target) || is_too_large) {
    return schedule_delivery(target, scheduler_.get_random().draw_duration(kRetransmissionDelay));
  }
  if (!target.is_closed && target.loop->is_paused) return schedule_delivery(target, {}, target.loop);

  const Packet packet = std::move(target.incoming_packets.front());
  target.incoming_packets.pop_front();
  target.incoming_bytes -= packet.bytes.size();
  if (packet.type == PacketType::kConnected && !target.is_closed) {
    is_established_ = true;
    schedule_delivery(server_, network_.draw_latency());
  }
  // Scheduled before the dispatch, so that packets that have arrived precede the tasks that the handler posts.
  schedule_delivery(target);
  if (!target.is_closed && target.loop->is_alive) {
    dispatch_packet(target, packet);
  } else if (packet.type == PacketType::kData) {
    send_packet(get_peer(target), PacketType::kClose);
  }
}

void SimulatedStream::dispatch_packet(Socket& target, const Packet& packet) {
  scheduler_.set_current_loop(target.loop);
  if (packet.type == PacketType::kAccept) return accept_connection();
  const std::shared_ptr<Connection::Handlers> handlers = target.handlers;
  if (packet.type == PacketType::kClose) close_socket(target, false);
  if (!handlers) return;
  if (packet.type == PacketType::kConnected && handlers->on_connected) handlers->on_connected();
  if (packet.type == PacketType::kData && is_established_ && handlers->on_data) handlers->on_data(packet.bytes);
  if (packet.type == PacketType::kClose && handlers->on_closed) {
    handlers->on_closed(make_error(ErrorCode::kUnavailable, "connection to address={} was {}", address_,
                                   is_established_ ? "closed" : "refused"));
  }
}

void SimulatedStream::accept_connection() {
  const auto binding = network_.bindings_.find(address_);
  if (binding == network_.bindings_.end() || binding->second.loop != server_.loop) return close_socket(server_, true);
  const Network::AcceptHandler on_accept = binding->second.on_accept;  // The handler may destroy its listener.
  on_accept(std::make_unique<Handle>(shared_from_this(), server_));
}

}  // namespace storylog
