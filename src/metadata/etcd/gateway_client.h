#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "json/json.h"
#include "metadata/etcd/etcd_store.h"
#include "metadata/etcd/gateway_messages.h"
#include "metadata/etcd/http_connection.h"
#include "runtime/periodic_timer.h"
#include "runtime/retried_call.h"
#include "runtime/silence_timeout.h"

namespace storylog::etcd {

// Sends requests to the JSON gateways of an etcd cluster. A request that fails or is slow is repeated on the next
// member, without cancelling earlier attempts, and the first reply wins. So a request may execute more than once.
// Each client starts with a random member and returns to it once it answers again, which spreads the load.
// It authenticates whenever a member asks for a token, so a token may expire, and authentication may be enabled or
// disabled, at any time. Destruction is allowed inside a callback.
class GatewayClient {
 public:
  // Depends on one member outside a request.
  struct MemberObserver {
    Address member;
    bool is_urgent = false;  // Makes the client probe each member in use many times a second.
    Task on_silence;         // Runs if the member answers nothing while another one answers such a probe.
  };

  // `network` already provides TLS. `options.key_prefix` ends with '/'.
  GatewayClient(Runtime& runtime, Network& network, EtcdOptions options);
  ~GatewayClient();

  // Calls `callback` within 3 s, or up to 20 s while etcd is slow, apart from slow transfers. `target` must outlive the
  // request.
  void send_request(std::string_view target, SharedBytes body, Callback<json::object> callback);
  // For a request that may keep a member busy for seconds, even after the client has given up. It is hedged late, and
  // has the longest timeout.
  void send_expensive_request(std::string_view target, SharedBytes body, Callback<json::object> callback);

  // Returns the member that answered last.
  const Address& get_last_endpoint() const { return last_endpoint_; }
  AddressSelector& get_address_selector() { return address_selector_; }
  // Returns an empty string unless etcd requires authentication.
  const std::string& get_token() const { return token_; }
  // Makes the member after the one that answered last the assigned one.
  void prefer_next_endpoint();
  void add_observer(const std::shared_ptr<MemberObserver>& observer);

 private:
  struct Request;

  void queue_request(std::string_view target, SharedBytes body, bool is_expensive, Callback<json::object> callback);
  Duration get_request_timeout() const;
  void record_latency(MonotonicTime start_time);
  void start_queued_requests();
  void log_failure(std::string_view message);

  void start_authentication(const Address& responsive_member);
  void finish_authentication(const Result<json::object>& reply);

  std::unique_ptr<HttpConnection> acquire_connection(const Address& member);
  void prepare_idle_connections();
  void probe_assigned_member();
  void probe_used_members();
  void probe_election(const Address& member);
  void handle_silence(const Address& member);
  // Returns whether `reply` reveals an election.
  bool observe_term(const json::object& reply);
  // Restarts the requests that wait for `member`, or all if it is empty.
  void restart_active_requests(const Address& member = {});

  Runtime& runtime_;
  AddressSelector address_selector_;
  const EtcdOptions options_;
  std::vector<NodeEndpoint> members_;  // Their names are their addresses. The first is the assigned member.
  NodeHealth health_;
  Address last_endpoint_;
  std::map<Address, std::vector<std::unique_ptr<HttpConnection>>> idle_connections_;
  std::map<Address, Duration> round_trip_times_;
  std::list<Request> queued_requests_;
  std::list<Request> active_requests_;
  // At most one request whose callback has run. Its attempts stay open, because only a reply tells slow from down.
  std::list<Request> expired_request_;
  Duration longest_latency_{};
  MonotonicTime latency_time_;
  Duration last_latency_{};
  MonotonicTime last_reply_time_;
  size_t recent_hedge_count_ = 0;
  MonotonicTime next_log_time_;
  MonotonicTime last_success_time_;
  std::string token_;
  bool is_authenticating_ = false;
  MonotonicTime next_authentication_time_;
  std::string authentication_failure_;  // Empty if the last authentication succeeded.
  std::vector<std::weak_ptr<MemberObserver>> observers_;
  std::set<Address> probed_members_;          // Those with a pending urgent probe.
  std::set<Address> election_probe_members_;  // Those with a pending election probe.
  std::map<Address, MonotonicTime> reply_times_;
  SilenceTimeout silence_timeout_;
  uint64_t raft_term_ = 0;
  std::optional<PeriodicTimer> observer_timer_;
  PeriodicTimer connection_timer_;
  PeriodicTimer probe_timer_;
  CallbackScope scope_;
};

}  // namespace storylog::etcd
