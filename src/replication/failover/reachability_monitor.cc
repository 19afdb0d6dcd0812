#include "replication/failover/reachability_monitor.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

// More than an Ethernet frame holds. The 9 KB of a jumbo frame would delay failovers on links too slow to have those.
constexpr uint64_t kMinPaddingBytes = 1600;
constexpr uint64_t kMaxPaddingBytes = 9216;
constexpr Duration kTestInterval = 250ms;
// After a failure, several peers test at once.
constexpr Duration kFrequentTestInterval = 60ms;
constexpr Duration kFrequentTestsDuration = 500ms;
constexpr size_t kFrequentTesterCount = 3;
// Below TCP's shortest retransmission timeout of 200 ms, so that any lost packet fails a test.
constexpr Duration kMinTestTimeout = 150ms;
constexpr Duration kMaxTestTimeout = 5s;
constexpr int kRoundTripsPerTest = 6;  // TCP, TLS and the echo take three.
constexpr Duration kMaxResultAge = 5s;
constexpr Duration kMinUnreachableDuration = 2s;
constexpr size_t kMaxRunningTestCount = 256;

}  // namespace

bool is_conclusive_failure(const ReplicationContext& context, const TestAddressReply& reply, MonotonicTime send_time,
                           Duration timeout) {
  const Duration round_trip_time = context.get_monotonic_time() - send_time - reply.duration;
  return !reply.is_reachable && !reply.has_stalled && !context.has_stalled_since(send_time) &&
         !context.is_cpu_saturated && kRoundTripsPerTest * round_trip_time <= timeout;
}

ReachabilityMonitor::ReachabilityMonitor(ReplicationContext& context,
                                         std::function<std::vector<NodeEndpoint>()> list_peers)
    : context_(context), list_peers_(std::move(list_peers)) {
  context.node.server.register_handler<TestAddressRequest>(std::bind_front(&ReachabilityMonitor::run_test, this));
  context.node.server.register_handler<EchoRequest>([](EchoRequest request, const Responder<EchoReply>& responder) {
    responder.send_reply({std::move(request.padding)});
  });
}

void ReachabilityMonitor::handle_tick() {
  const MonotonicTime now = context_.get_monotonic_time();
  // The load would follow the leadership.
  history_.forget_results_before(context_.is_cpu_saturated ? MonotonicTime::max() : now - kMaxResultAge);
  if (history_.is_unreachable()) {
    failing_peers_ = fmt::format("{}", fmt::join(history_.list_failing_peers(), " and "));
    if (!context_.is_unreachable) {
      STORYLOG_COVER("replication.keeper_unreachable");
      STORYLOG_LOG(kWarning, "this keeper gives up its leadership: new connections from {} to its address {} fail",
                   failing_peers_, context_.node.self.address);
    }
    unreachable_until_ = now + kMinUnreachableDuration;
    context_.slow_leader_hold_down.record_condition(now);
  }
  context_.is_unreachable = now < unreachable_until_;

  const bool is_frequent = now < frequent_tests_end_ && !context_.is_unreachable;
  if (now < last_request_time_ + (is_frequent ? kFrequentTestInterval : kTestInterval)) return;
  last_request_time_ = now;
  if (context_.is_cpu_saturated || context_.is_stopping) return;
  const std::vector<NodeEndpoint> peers = list_peers_();
  // The same peers repeat the frequent tests, since each needs several failures.
  const size_t count = std::min(is_frequent ? kFrequentTesterCount : 1, peers.size());
  if (!is_frequent) ++next_peer_index_;
  for (size_t index = 0; index < count; ++index) request_test(peers[(next_peer_index_ + index) % peers.size()]);
}

void ReachabilityMonitor::request_test(const NodeEndpoint& peer) {
  const MonotonicTime now = context_.get_monotonic_time();
  const Duration stall_margin = context_.has_stalled_since(now - kMaxResultAge) ? kMinTestTimeout : 0ms;
  const Duration timeout = std::min(
      kMinTestTimeout + stall_margin + kRoundTripsPerTest * std::ranges::min(round_trip_times_), kMaxTestTimeout);
  // A failover then needs no handshake, and can use a peer that has ceased to accept connections.
  context_.replicate_rpc.open_connection(peer.address);
  context_.control_rpc.call(peer.address,
                            TestAddressRequest{context_.node.self.address, timeout, context_.options.mtu_bytes},
                            timeout + 1s, scope_.bind([=, this](const Result<TestAddressReply>& reply) {
                              if (reply) handle_test_reply(peer, *reply, now, timeout);
                            }));
}

void ReachabilityMonitor::handle_test_reply(const NodeEndpoint& peer, const TestAddressReply& reply,
                                            MonotonicTime send_time, Duration timeout) {
  const MonotonicTime now = context_.get_monotonic_time();
  const Duration round_trip_time = std::max<Duration>(now - send_time - reply.duration, 0ns);
  round_trip_times_[reply_count_++ % round_trip_times_.size()] = round_trip_time;
  if (!reply.is_reachable) {
    if (!is_conclusive_failure(context_, reply, send_time, timeout)) return;
    if (std::ranges::count(history_.list_failing_peers(), peer.name) == 0)
      frequent_tests_end_ = now + kFrequentTestsDuration;
  }
  history_.record_result(peer.name, reply.is_reachable, now);
}

void ReachabilityMonitor::run_test(const TestAddressRequest& request, const Responder<TestAddressReply>& responder) {
  if (test_clients_.size() >= kMaxRunningTestCount)
    return responder.send_error(make_error(ErrorCode::kOverloaded, "{} tests are running", test_clients_.size()));
  const auto client = test_clients_.emplace(test_clients_.end(), context_.node.runtime);
  const auto on_reply = [this, client, responder,
                         start_time = context_.get_monotonic_time()](const Result<EchoReply>& reply) {
    responder.send_reply({reply.has_value(), context_.is_cpu_saturated || context_.has_stalled_since(start_time),
                          context_.get_monotonic_time() - start_time});
    test_clients_.erase(client);
  };
  client->call(request.address,
               EchoRequest{std::string(std::clamp(request.mtu_bytes, kMinPaddingBytes, kMaxPaddingBytes), ' ')},
               std::clamp(request.timeout, kMinTestTimeout, kMaxTestTimeout), on_reply);
}

void ReachabilityMonitor::report_problems(Problems& problems) const {
  if (!context_.is_unreachable) return;
  problems.push_back(fmt::format(
      "is hard to reach: new connections from {} to {} fail; check for packet loss, a firewall or an MTU mismatch",
      failing_peers_, context_.node.self.address));
}

}  // namespace storylog
