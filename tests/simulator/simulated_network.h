#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "simulator/scheduler.h"

namespace storylog {

class SimulatedStream;

struct NetworkFaults {
  DurationRange latency = {50us, 250us};  // One way.
  double delay_probability = 0;           // That a write, and so everything behind it, also takes `delay`.
  DurationRange delay = {1ms, 300ms};
  double split_probability = 0.05;  // That a write arrives in two on_data calls.
  // TCP neither loses nor repeats a write, so these two test more than the contract of Connection requires.
  double loss_probability = 0;
  double duplication_probability = 0;
};

// A slow link between one machine and all others. It does not affect the metadata store.
struct LinkFaults {
  Duration delay{};                    // Each way.
  uint64_t sent_bytes_per_second = 0;  // Zero is unlimited. All connections share one queue.
  Duration receive_delay{};            // Only towards the machine, in addition to `delay`.
  // That a packet towards a listening port of the machine is lost. TCP repeats it after a timeout, which doubles.
  double incoming_loss_probability = 0;
  bool drops_connection_attempts = false;  // Towards the machine. Established connections continue.
  size_t max_write_bytes = SIZE_MAX;       // Each way. A larger write blocks its connection, as a wrong MTU does.
  // Each way; zero is unlimited. As with TCP, the connections get equal shares, and a write arrives in many parts.
  uint64_t bytes_per_second = 0;
};

// The network between all machines. An address is "MACHINE_NAME:PORT"; listen ignores the host that it is given.
// Bytes that cannot pass a cut are retransmitted until it heals.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  NetworkFaults& get_faults() { return faults_; }

  void set_link_faults(const std::string& machine, LinkFaults faults) { links_[machine] = {faults}; }

  // Blocks one direction. Arguments are machine names, or SimulatedMetadata::kMachineName.
  void cut_link(const std::string& source, const std::string& target) { cut_links_.emplace(source, target); }
  void heal_link(const std::string& source, const std::string& target) { cut_links_.erase({source, target}); }
  // Blocks both directions between `machine` and all others, including the metadata store.
  void isolate_machine(const std::string& machine) { isolated_machines_.insert(machine); }
  void reconnect_machine(const std::string& machine) { isolated_machines_.erase(machine); }
  // Drops the packets to the listening ports of `machine`. The connections that it opens to other machines still work.
  void block_incoming_connections(const std::string& machine) { blocked_servers_.insert(machine); }
  // Drops the packets from `machine` to its own address, as a NAT without hairpinning does.
  void block_self_connections(const std::string& machine) { self_blocked_machines_.insert(machine); }
  // Drops the attempts of `source` to connect to `target`. Established connections continue.
  void drop_connection_attempts(const std::string& source, const std::string& target) {
    blocked_attempts_.emplace(source, target);
  }
  void heal_all();
  bool is_reachable(const std::string& source, const std::string& target) const;

  // Closes each connection of `machine` with `probability`. Both ends get on_closed; bytes in flight are lost.
  void reset_connections(const std::string& machine, double probability = 1);
  // Each existing connection of `machine`, with `probability`, delivers nothing for `duration`, while new
  // connections work. A long duration is a black hole.
  void stall_connections(const std::string& machine, Duration duration, double probability = 1);

  // Returns the number of writes so far on connections that `machine` accepted, in its direction.
  uint64_t get_request_count(const std::string& machine) { return request_counts_[machine]; }
  // Returns the machines with which `machine` has a connection.
  std::set<std::string> list_peers(const std::string& machine);

  // The remaining methods are for the other parts of the simulator.
  std::unique_ptr<Network> create_interface(const SimulatedLoop& loop);
  // Closes the listeners and connections of an ended process. Peers are notified only if its machine has power.
  void remove_process(const SimulatedLoop& loop);
  void set_powered(const std::string& machine, bool is_powered);
  Duration draw_latency();

 private:
  friend class SimulatedStream;
  class Interface;
  class Port;

  std::vector<std::shared_ptr<SimulatedStream>> list_streams(const std::string& machine);

  // Returns the time that LinkFaults add to a packet.
  Duration enqueue_packet(const std::string& source, const std::string& target, size_t size_bytes);

  bool is_rate_limited(const std::string& source, const std::string& target) const;
  // Returns the time until a segment has passed both machines' LinkFaults::bytes_per_second.
  Duration transmit_segment(const std::string& source, const std::string& target, size_t size_bytes);
  Duration get_round_trip_time(const std::string& source, const std::string& target) const;

  const LinkFaults& get_link_faults(const std::string& machine) const;
  // Returns how long retransmissions delay a packet towards a listening port of `machine`.
  Duration draw_loss_delay(const std::string& machine, Duration first_timeout);

  struct Link {
    LinkFaults faults;
    Timestamp idle_time;  // When the send queue is empty.
    Timestamp uplink_idle_time;
    Timestamp downlink_idle_time;
  };

  struct Binding {
    const SimulatedLoop* loop = nullptr;
    Network::AcceptHandler on_accept;
  };

  Scheduler& scheduler_;
  NetworkFaults faults_;
  std::map<std::string, Link> links_;
  std::set<std::pair<std::string, std::string>> cut_links_;
  std::set<std::pair<std::string, std::string>> blocked_attempts_;
  std::set<std::string> isolated_machines_;
  std::set<std::string> blocked_servers_;
  std::set<std::string> self_blocked_machines_;
  std::set<std::string> unpowered_machines_;
  std::map<Address, Binding> bindings_;
  std::vector<std::weak_ptr<SimulatedStream>> streams_;
  std::map<std::string, uint64_t> request_counts_;
  uint32_t next_port_ = 32768;
};

}  // namespace storylog
