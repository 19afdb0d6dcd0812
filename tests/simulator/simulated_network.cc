#include "simulator/simulated_network.h"

#include "core/format.h"
#include "simulator/simulated_stream.h"

namespace storylog {

class SimulatedNetwork::Port final : public Listener {
 public:
  Port(SimulatedNetwork& network, const SimulatedLoop& loop, Address address)
      : network_(network), loop_(loop), address_(std::move(address)) {}

  ~Port() override {
    const auto binding = network_.bindings_.find(address_);
    if (binding != network_.bindings_.end() && binding->second.loop == &loop_) network_.bindings_.erase(binding);
  }

  Address get_address() const override { return address_; }

 private:
  SimulatedNetwork& network_;
  const SimulatedLoop& loop_;
  Address address_;
};

class SimulatedNetwork::Interface final : public Network {
 public:
  Interface(SimulatedNetwork& network, const SimulatedLoop& loop) : network_(network), loop_(loop) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler on_accept) override {
    std::string port = address.substr(address.rfind(':') + 1);
    if (port == "0") port = std::to_string(network_.next_port_++);
    const Address bound_address = loop_.machine_name + ":" + port;
    if (!network_.bindings_.emplace(bound_address, Binding{&loop_, std::move(on_accept)}).second) {
      return make_error(ErrorCode::kUnavailable, "address={} is already in use", bound_address);
    }
    return std::make_unique<Port>(network_, loop_, bound_address);
  }

  std::unique_ptr<Connection> connect(const Address& address) override {
    const auto stream = std::make_shared<SimulatedStream>(network_, loop_, address);
    network_.streams_.push_back(stream);
    return stream->connect();
  }

 private:
  SimulatedNetwork& network_;
  const SimulatedLoop& loop_;
};

void SimulatedNetwork::heal_all() {
  cut_links_.clear();
  blocked_attempts_.clear();
  isolated_machines_.clear();
  blocked_servers_.clear();
  self_blocked_machines_.clear();
}

bool SimulatedNetwork::is_reachable(const std::string& source, const std::string& target) const {
  if (unpowered_machines_.contains(target)) return false;
  if (source == target) return !self_blocked_machines_.contains(source);
  return !isolated_machines_.contains(source) && !isolated_machines_.contains(target) &&
         (cut_links_.empty() || !cut_links_.contains({source, target}));
}

void SimulatedNetwork::reset_connections(const std::string& machine, double probability) {
  for (const auto& stream : list_streams(machine)) {
    if (scheduler_.get_random().draw_bool(probability)) stream->reset();
  }
}

void SimulatedNetwork::stall_connections(const std::string& machine, Duration duration, double probability) {
  for (const auto& stream : list_streams(machine)) {
    if (scheduler_.get_random().draw_bool(probability)) stream->stall(duration);
  }
}

std::set<std::string> SimulatedNetwork::list_peers(const std::string& machine) {
  std::set<std::string> peers;
  for (const auto& stream : list_streams(machine)) peers.insert(stream->get_other_machine(machine));
  return peers;
}

std::unique_ptr<Network> SimulatedNetwork::create_interface(const SimulatedLoop& loop) {
  return std::make_unique<Interface>(*this, loop);
}

void SimulatedNetwork::remove_process(const SimulatedLoop& loop) {
  std::erase_if(bindings_, [&](const auto& binding) { return binding.second.loop == &loop; });
  const bool notify_peer = !unpowered_machines_.contains(loop.machine_name);
  for (const auto& stream : list_streams(loop.machine_name)) stream->close_sockets(loop, notify_peer);
}

void SimulatedNetwork::set_powered(const std::string& machine, bool is_powered) {
  if (is_powered) {
    unpowered_machines_.erase(machine);
  } else {
    unpowered_machines_.insert(machine);
  }
}

Duration SimulatedNetwork::enqueue_packet(const std::string& source, const std::string& target, size_t size_bytes) {
  if (links_.empty() || source == target) return {};
  Link& link = links_[source];
  const Timestamp now = scheduler_.get_time();
  link.idle_time = std::max(link.idle_time, now);
  if (const uint64_t rate = link.faults.sent_bytes_per_second)
    link.idle_time += Duration(size_bytes * std::nano::den / rate);
  return link.idle_time - now + link.faults.delay + links_[target].faults.delay + links_[target].faults.receive_delay;
}

bool SimulatedNetwork::is_rate_limited(const std::string& source, const std::string& target) const {
  return !links_.empty() && source != target &&
         (get_link_faults(source).bytes_per_second > 0 || get_link_faults(target).bytes_per_second > 0);
}

Duration SimulatedNetwork::transmit_segment(const std::string& source, const std::string& target, size_t size_bytes) {
  const Timestamp now = scheduler_.get_time();
  const auto occupy_link = [&](Timestamp& idle_time, uint64_t rate) {
    idle_time = std::max(idle_time, now) + Duration(rate > 0 ? size_bytes * std::nano::den / rate : 0);
    return idle_time - now;
  };
  Link& uplink = links_[source];
  Link& downlink = links_[target];
  return std::max(occupy_link(uplink.uplink_idle_time, uplink.faults.bytes_per_second),
                  occupy_link(downlink.downlink_idle_time, downlink.faults.bytes_per_second));
}

Duration SimulatedNetwork::get_round_trip_time(const std::string& source, const std::string& target) const {
  if (source == target) return {};
  const auto get_delay = [](const LinkFaults& faults) { return 2 * faults.delay + faults.receive_delay; };
  return get_delay(get_link_faults(source)) + get_delay(get_link_faults(target));
}

const LinkFaults& SimulatedNetwork::get_link_faults(const std::string& machine) const {
  static constexpr LinkFaults kNoFaults;
  const auto link = links_.find(machine);
  return link == links_.end() ? kNoFaults : link->second.faults;
}

Duration SimulatedNetwork::draw_loss_delay(const std::string& machine, Duration first_timeout) {
  const double probability = get_link_faults(machine).incoming_loss_probability;
  Duration delay{};
  while (probability > 0 && delay < 10s && scheduler_.get_random().draw_bool(probability))
    delay = 2 * delay + first_timeout;
  return delay;
}

Duration SimulatedNetwork::draw_latency() {
  SeededRandom& random = scheduler_.get_random();
  const Duration latency = random.draw_duration(faults_.latency);
  return random.draw_bool(faults_.delay_probability) ? latency + random.draw_duration(faults_.delay) : latency;
}

std::vector<std::shared_ptr<SimulatedStream>> SimulatedNetwork::list_streams(const std::string& machine) {
  std::erase_if(streams_, [](const auto& stream) { return stream.expired(); });
  std::vector<std::shared_ptr<SimulatedStream>> streams;
  for (const auto& weak_stream : streams_) {
    if (auto stream = weak_stream.lock(); stream->has_machine(machine)) streams.push_back(std::move(stream));
  }
  return streams;
}

}  // namespace storylog
