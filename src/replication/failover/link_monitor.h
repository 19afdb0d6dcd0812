#pragma once

#include <map>
#include <vector>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace storylog {

// Estimates by how much a keeper's links delay the messages of a working peer. The timeouts of a failover are extended
// by that, because another leader cannot help while all links are long or saturated. On a fast network it is zero.
class LinkMonitor {
 public:
  // Call it for each request on a connection that carries entries.
  void record_request(const ReplyChannel& channel);
  // Call it every FailureDetector::kCheckInterval.
  void poll_connections(MonotonicTime now);
  // Only the nearest of `peers` counts, so that a single distant keeper is replaced as quickly as a silent one.
  void measure_round_trips(RpcClient& client, const std::vector<NodeEndpoint>& peers);

  Duration get_link_delay(MonotonicTime now) const;
  // Returns whether the last poll found that a large request on this connection has advanced.
  bool is_receiving_slowly(const ReplyChannel& channel) const;

 private:
  struct IncomingConnection {
    ReplyChannel channel;
    uint64_t received_bytes = 0;  // At the last poll or request.
    // Since the last request: the polls that have found new bytes, and the state at the first of them.
    int progress_count = 0;
    MonotonicTime start_time;
    uint64_t start_bytes = 0;
    bool is_receiving_slowly = false;
  };

  std::map<const void*, IncomingConnection> connections_;  // By ReplyChannel::get_connection_key.
  Duration round_trip_time_{};
  Duration transfer_delay_{};
  MonotonicTime transfer_delay_end_ = MonotonicTime::min();
};

}  // namespace storylog
