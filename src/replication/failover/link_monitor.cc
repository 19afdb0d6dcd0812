#include "replication/failover/link_monitor.h"

#include <algorithm>

namespace storylog {
namespace {

// A pause of either keeper in the middle of a request yields two such polls.
constexpr int kMinProgressCount = 3;
// A twelfth of 20 Mbit/s. A leader whose link gives a connection less is replaced like a silent one.
constexpr double kMinBytesPerSecond = 200'000;
// Covers the queue of a saturated link, and a packet that is retransmitted twice.
constexpr Duration kMaxTransferDelay = 800ms;
constexpr int kTransferDelayFactor = 4;
// Outlasts a failover, whose carry-over repeats the transfers.
constexpr Duration kTransferDelayLifetime = 10s;

}  // namespace

void LinkMonitor::record_request(const ReplyChannel& channel) {
  const void* key = channel.get_connection_key();
  IncomingConnection& connection = connections_[key];
  if (connection.channel.get_connection_key() != key) connection.channel = channel;
  connection.received_bytes = channel.get_received_bytes();
  connection.progress_count = 0;
}

void LinkMonitor::poll_connections(MonotonicTime now) {
  std::erase_if(connections_, [](const auto& entry) { return !entry.second.channel.is_connected(); });
  if (now >= transfer_delay_end_) transfer_delay_ = {};
  for (auto& [key, connection] : connections_) {
    connection.is_receiving_slowly = false;
    const uint64_t received_bytes = connection.channel.get_received_bytes();
    if (std::exchange(connection.received_bytes, received_bytes) == received_bytes) continue;
    if (connection.progress_count++ == 0) {
      connection.start_time = now;
      connection.start_bytes = received_bytes;
    }
    if (connection.progress_count < kMinProgressCount) continue;
    const Duration duration = now - connection.start_time;
    if (static_cast<double>(received_bytes - connection.start_bytes) >=
        kMinBytesPerSecond * std::chrono::duration<double>(duration).count()) {
      transfer_delay_ = std::clamp(kTransferDelayFactor * duration, transfer_delay_, kMaxTransferDelay);
      transfer_delay_end_ = now + kTransferDelayLifetime;
    }
    connection.is_receiving_slowly = now < transfer_delay_end_;
  }
}

void LinkMonitor::measure_round_trips(RpcClient& client, const std::vector<NodeEndpoint>& peers) {
  std::optional<Duration> min_time;
  for (const NodeEndpoint& peer : peers) {
    if (!client.is_connected(peer.address)) continue;
    min_time = std::min(client.get_round_trip_time(peer.address), min_time.value_or(Duration::max()));
    if (min_time == 0ns) break;
  }
  round_trip_time_ = min_time.value_or(round_trip_time_);
}

// A new connection takes a round trip before its request does.
Duration LinkMonitor::get_link_delay(MonotonicTime now) const {
  return 2 * round_trip_time_ + (now < transfer_delay_end_ ? transfer_delay_ : 0ns);
}

bool LinkMonitor::is_receiving_slowly(const ReplyChannel& channel) const {
  const auto connection = connections_.find(channel.get_connection_key());
  return connection != connections_.end() && connection->second.is_receiving_slowly;
}

}  // namespace storylog
