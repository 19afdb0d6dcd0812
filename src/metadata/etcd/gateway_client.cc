#include "metadata/etcd/gateway_client.h"

#include <algorithm>

#include "core/logging.h"
#include "core/secret_file.h"

namespace storylog::etcd {
namespace {

// A request times out after twice the longest recent latency, within these limits. So an outage is reported quickly,
// and an etcd that is slow but works is still used.
constexpr Duration kMinRequestTimeout = 3s;
constexpr Duration kMaxRequestTimeout = 20s;
constexpr Duration kLatencyLifetime = 30s;
// etcd drops a proposal that it forwarded to a failed leader, and reports that only after several seconds.
constexpr Duration kHedgeDelay = 100ms;  // Per outstanding attempt.
// A member that has just been the fastest to answer is likely to be as slow again, and hedges would add to its load.
constexpr Duration kMaxHedgeDelay = 500ms;
constexpr Duration kReplyLatencyLifetime = 2s;
// A hedged attempt costs etcd a TLS handshake, so unlimited hedging would keep a slow etcd overloaded indefinitely.
// A client may start this many at once, and regains kHedgesPerCheck in every kConnectionCheckInterval.
constexpr size_t kMaxHedgeBurst = 16;
constexpr size_t kHedgesPerCheck = 2;
constexpr Duration kExpensiveHedgeDelay = 5s;
constexpr Duration kRetryDelay = 40ms;  // Once every member has been tried.
// A password check costs a member about 100 ms of CPU time, even if the client has given up. All nodes authenticate
// together after a restart of etcd, so each must wait for the checks of all others instead of repeating its own.
constexpr Duration kAuthenticationTimeout = 60s;
constexpr Duration kAuthenticationHedgeDelay = 10s;
constexpr Duration kAuthenticationRetryDelay = 1s;
// A simple token names a Raft index, and a member does not answer before it has applied that index. So a new etcd never
// rejects the token of its predecessor. A timeout discards a token that has had no successful request for this long.
constexpr Duration kMaxTokenSilence = 10s;
constexpr Duration kConnectionCheckInterval = 1s;
constexpr Duration kMemberProbeInterval = 15s;
constexpr Duration kElectionProbeRetryDelay = 15ms;
constexpr Duration kFailureLogInterval = 10s;
constexpr size_t kMaxActiveRequestCount = 64;
constexpr size_t kMaxQueuedRequestCount = 32768;

}  // namespace

struct GatewayClient::Request final : RetriedCall::Handler, TransferMonitor {
  Request(GatewayClient& client, std::string_view target, SharedBytes body, Callback<json::object> callback)
      : client(client), target(target), body(std::move(body)), callback(std::move(callback)) {}

  bool is_authentication() const { return target == kAuthenticationTarget; }

  bool has_pending_attempt() const {
    return std::ranges::any_of(attempts, [](const auto& attempt) { return attempt != nullptr; });
  }

  Duration get_hedge_delay() const {
    if (is_election_probe) return RetryPolicy::kNever;
    if (is_urgent_probe) return client.silence_timeout_.get_timeout(client.runtime_.get_monotonic_time());
    if (is_expensive) return kExpensiveHedgeDelay;
    if (is_authentication()) return kAuthenticationHedgeDelay;
    const bool is_recent = client.runtime_.get_monotonic_time() < client.last_reply_time_ + kReplyLatencyLifetime;
    return std::clamp(is_recent ? client.last_latency_ * 3 / 2 : 0s, kHedgeDelay, kMaxHedgeDelay);
  }

  void start_call() {
    call.start_call({.timeout = deadline - client.runtime_.get_monotonic_time(),
                     .hedge_delay = get_hedge_delay(),
                     .repeats_pending_attempts = true,
                     .max_base_delay = is_election_probe ? kElectionProbeRetryDelay : kRetryDelay});
  }

  std::vector<NodeEndpoint> list_nodes() override {
    if (client.is_authenticating_ && !is_authentication()) return {};
    if (!first_member.empty() && (attempts.empty() || is_election_probe)) return {{first_member, first_member}};
    return client.members_;
  }

  Duration measure_transfer_duration(const Address& member, MonotonicTime send_time) override {
    MonotonicTime progress_time = send_time;
    for (const auto& attempt : attempts) {
      if (attempt && attempt->get_address() == member)
        progress_time = std::max(progress_time, attempt->poll_progress_time());
    }
    return progress_time - send_time;
  }

  Duration get_round_trip_time(const Address& member) override { return client.round_trip_times_[member]; }

  bool admit_hedge() override {
    if (is_urgent_probe && attempts.size() == 1) return true;
    if (client.recent_hedge_count_ == kMaxHedgeBurst) return false;
    ++client.recent_hedge_count_;
    return true;
  }

  void send_attempt(const NodeEndpoint& member) override {
    if (has_pending_attempt() && !is_authentication() && !is_urgent_probe) {
      for (const Address& address : {last_member, member.address})
        client.runtime_.post_task(
            client.scope_.bind(std::bind_front(&GatewayClient::probe_election, &client, address)));
    }
    last_member = member.address;
    attempt_start_times.push_back(client.runtime_.get_monotonic_time());
    attempts.push_back(client.acquire_connection(member.address));
    attempts.back()->post_request(
        target, client.token_, body,
        std::bind_front(&Request::handle_response, this, member.address, attempts.size() - 1, client.token_));
  }

  void handle_response(const Address& member, size_t attempt_index, const std::string& token,
                       const Result<HttpResponse>& response) {
    std::unique_ptr<HttpConnection> connection = std::move(attempts[attempt_index]);
    const uint64_t generation = connection->get_generation();
    auto& idle_connections = client.idle_connections_[member];
    if (connection->is_open() && idle_connections.size() < kMaxActiveRequestCount) {
      idle_connections.push_back(std::move(connection));
    }

    Result<json::object, GatewayError> reply =
        response ? parse_reply(response->status, response->body) : GatewayError{response.error()};
    if (reply && !is_authentication() && !is_expensive) client.record_latency(attempt_start_times[attempt_index]);
    if (!callback) return client.expired_request_.clear();
    if (reply) {
      const bool has_new_leader = client.observe_term(*reply);
      client.reply_times_[member] = client.runtime_.get_monotonic_time();
      // The members that have reported the election are suspect, unlike a silent previous leader.
      if (has_new_leader) client.health_.clear_suspicion(member);
      if (is_election_probe && !has_new_leader) return finish_request(std::move(*reply));
      if (is_urgent_probe && member == first_member) return finish_request(std::move(*reply));
      if (is_urgent_probe && attempts.front()) {
        client.runtime_.post_task(
            client.scope_.bind(std::bind_front(&GatewayClient::handle_silence, &client, first_member)));
      }
      client.last_endpoint_ = member;
      client.last_success_time_ = client.runtime_.get_monotonic_time();
      call.report_success(member);
      return finish_request(std::move(*reply));
    }
    std::string message = reply.error().error.message;
    client.address_selector_.report_error(generation, message);
    if (!reply.error().is_retryable) {
      if (!is_authentication())
        client.log_failure(fmt::format("etcd member {} rejected a request: {}", member, message));
      return finish_request(reply.error().error);
    }
    if (reply.error().is_misconfiguration) client.log_failure(fmt::format("etcd member {}: {}", member, message));
    if (reply.error().needs_token) {
      if (token == client.token_) client.start_authentication(member);
      if (!client.authentication_failure_.empty()) message = client.authentication_failure_;
    }
    const Duration retry_delay = is_authentication() ? kAuthenticationRetryDelay : kRetryDelay;
    call.report_failure(member, {ErrorCode::kUnavailable, message},
                        is_election_probe || attempts.size() < client.members_.size() ? 0ms : retry_delay);
  }

  void handle_call_failure(const Error& error) override {
    if (client.runtime_.get_monotonic_time() - client.last_success_time_ >= kMaxTokenSilence) client.token_.clear();
    const auto pending_attempt = std::ranges::find_if(attempts, [](const auto& attempt) { return attempt != nullptr; });
    has_timed_out = pending_attempt != attempts.end() && !is_authentication();
    if (pending_attempt != attempts.end())
      client.address_selector_.report_timeout((*pending_attempt)->get_generation());
    const std::string connect_delay =
        !attempts.empty() && attempts.back() ? attempts.back()->describe_connect_delay() : "";
    finish_request(make_error(error.code, "etcd request did not succeed within {}: {}{}", timeout,
                              call.get_last_failure().message, connect_delay));
  }

  void finish_request(Result<json::object> result) {
    GatewayClient& owner = client;
    const Callback<json::object> on_result = std::exchange(callback, nullptr);
    const auto position =
        std::ranges::find(owner.active_requests_, this, [](const Request& request) { return &request; });
    if (has_timed_out && owner.expired_request_.empty()) {
      owner.expired_request_.splice(owner.expired_request_.end(), owner.active_requests_, position);
    } else {
      owner.active_requests_.erase(position);
    }
    owner.start_queued_requests();
    on_result(std::move(result));
  }

  GatewayClient& client;
  std::string_view target;
  SharedBytes body;
  Callback<json::object> callback;
  Duration timeout = is_authentication() ? kAuthenticationTimeout : client.get_request_timeout();
  MonotonicTime deadline = client.runtime_.get_monotonic_time() + timeout;
  Address first_member;                                   // Empty to start with the preferred one.
  std::vector<std::unique_ptr<HttpConnection>> attempts;  // An attempt that has ended is null.
  std::vector<MonotonicTime> attempt_start_times;
  bool has_timed_out = false;
  bool is_expensive = false;
  Address last_member;  // Of the newest attempt.
  bool is_urgent_probe = false;
  bool is_election_probe = false;
  RetriedCall call{client.runtime_, *this, &client.health_, this};
};

GatewayClient::GatewayClient(Runtime& runtime, Network& network, EtcdOptions options)
    : runtime_(runtime),
      address_selector_(runtime, network, options.endpoints.size() == 1),
      options_(std::move(options)),
      silence_timeout_(kHedgeDelay),
      connection_timer_(runtime, kConnectionCheckInterval,
                        [this] {
                          recent_hedge_count_ -= std::min(recent_hedge_count_, kHedgesPerCheck);
                          prepare_idle_connections();
                          expired_request_.remove_if([this](const Request& request) {
                            return runtime_.get_monotonic_time() >= request.deadline + kMaxRequestTimeout / 2;
                          });
                        }),
      probe_timer_(runtime, kMemberProbeInterval, [this] { probe_assigned_member(); }) {
  for (const Address& address : options_.endpoints) members_.push_back({address, address});
  const auto assigned_index = static_cast<int>(runtime.generate_random() % members_.size());
  std::rotate(members_.begin(), members_.begin() + assigned_index, members_.end());
  last_endpoint_ = members_.front().address;
  health_.prefer_node(last_endpoint_);
  prepare_idle_connections();
}

GatewayClient::~GatewayClient() = default;

void GatewayClient::send_request(std::string_view target, SharedBytes body, Callback<json::object> callback) {
  queue_request(target, std::move(body), /*is_expensive=*/false, std::move(callback));
}

void GatewayClient::send_expensive_request(std::string_view target, SharedBytes body, Callback<json::object> callback) {
  queue_request(target, std::move(body), /*is_expensive=*/true, std::move(callback));
}

void GatewayClient::queue_request(std::string_view target, SharedBytes body, bool is_expensive,
                                  Callback<json::object> callback) {
  if (queued_requests_.size() >= kMaxQueuedRequestCount) {
    const Error error = make_error(ErrorCode::kUnavailable, "{} etcd requests are queued", queued_requests_.size());
    return runtime_.post_task(scope_.bind(std::bind_front(std::move(callback), error)));
  }
  Request& request = queued_requests_.emplace_back(*this, target, std::move(body), std::move(callback));
  request.is_expensive = is_expensive;
  if (is_expensive) request.deadline += kMaxRequestTimeout - std::exchange(request.timeout, kMaxRequestTimeout);
  start_queued_requests();
}

Duration GatewayClient::get_request_timeout() const {
  const bool is_recent = runtime_.get_monotonic_time() < latency_time_ + kLatencyLifetime;
  return std::clamp(is_recent ? 2 * longest_latency_ : 0s, kMinRequestTimeout, kMaxRequestTimeout);
}

void GatewayClient::record_latency(MonotonicTime start_time) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  last_latency_ = now - start_time;
  last_reply_time_ = now;
  if (now - start_time < longest_latency_ * 3 / 4 && now < latency_time_ + kLatencyLifetime) return;
  longest_latency_ = now - start_time;
  latency_time_ = now;
}

void GatewayClient::prefer_next_endpoint() {
  const auto last_member = std::ranges::find(members_, last_endpoint_, &NodeEndpoint::address);
  std::rotate(members_.begin(), std::next(last_member), members_.end());
  health_ = {};
  health_.prefer_node(members_.front().name);
}

// A reply makes the member the preferred one. A member without a leader gives none.
void GatewayClient::probe_assigned_member() {
  if (health_.get_preferred_node() == members_.front().name) return;
  queued_requests_
      .emplace_back(*this, kRangeOperation.target, MessageCodec(options_.key_prefix).encode_probe_request(),
                    [](const Result<json::object>& /*reply*/) {})
      .first_member = members_.front().address;
  start_queued_requests();
}

void GatewayClient::add_observer(const std::shared_ptr<MemberObserver>& observer) {
  std::erase_if(observers_, [](const auto& entry) { return entry.expired(); });
  observers_.push_back(observer);
  if (observer->is_urgent && members_.size() > 1 && !observer_timer_)
    observer_timer_.emplace(runtime_, options_.mirror_probe_interval, [this] { probe_used_members(); });
}

void GatewayClient::probe_used_members() {
  std::set<Address> members = {health_.select_node(members_, runtime_.get_monotonic_time()).address};
  bool is_urgent = false;
  for (const auto& entry : observers_) {
    if (const std::shared_ptr observer = entry.lock()) {
      members.insert(observer->member);
      is_urgent |= observer->is_urgent;
    }
  }
  for (const Address& member : members) {
    if (!is_urgent || !probed_members_.insert(member).second) continue;
    // It bypasses the queue, because all active requests may be waiting for the silent member.
    Request& request = active_requests_.emplace_front(
        *this, kRangeOperation.target, MessageCodec(options_.key_prefix).encode_probe_request(),
        [this, member](const Result<json::object>& /*reply*/) { probed_members_.erase(member); });
    request.first_member = member;
    request.is_urgent_probe = true;
    request.start_call();
  }
}

// A member fails a pending linearizable read as soon as it has a new leader, whereas it leaves a write that it has
// forwarded to the previous one unanswered. The repeated read then reveals the term, long before the write's next
// hedge.
void GatewayClient::probe_election(const Address& member) {
  if (!election_probe_members_.insert(member).second) return;
  Request& request = active_requests_.emplace_front(
      *this, kRangeOperation.target, serialize_request(MessageCodec(options_.key_prefix).encode_get_request("")),
      [this, member](const Result<json::object>& /*reply*/) { election_probe_members_.erase(member); });
  request.first_member = member;
  request.is_election_probe = true;
  request.start_call();
}

void GatewayClient::handle_silence(const Address& member) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration timeout = silence_timeout_.get_timeout(now);
  if (now - reply_times_[member] < timeout) return;  // It is busy with other requests.
  STORYLOG_LOG(kInfo, "etcd member {} has not answered within {}", member, timeout);
  silence_timeout_.record_failover(now);
  restart_active_requests(member);
  // A callback may add an observer, or destroy this client and all of its observers.
  for (const auto& entry : std::vector(observers_)) {
    if (const std::shared_ptr observer = entry.lock(); observer && observer->member == member) observer->on_silence();
  }
}

// A request that a member has forwarded to the previous leader is never answered.
bool GatewayClient::observe_term(const json::object& reply) {
  const uint64_t term = decode_raft_term(reply);
  if (term <= raft_term_ || std::exchange(raft_term_, term) == 0) return false;
  runtime_.post_task(scope_.bind([this] { restart_active_requests(); }));
  return true;
}

void GatewayClient::restart_active_requests(const Address& member) {
  for (Request& request : active_requests_) {
    if (request.is_authentication() || request.is_election_probe || (!member.empty() && request.last_member != member))
      continue;
    request.attempts.clear();
    request.attempt_start_times.clear();
    request.start_call();
  }
}

void GatewayClient::start_queued_requests() {
  while (!queued_requests_.empty() && active_requests_.size() < kMaxActiveRequestCount) {
    active_requests_.splice(active_requests_.end(), queued_requests_, queued_requests_.begin());
    active_requests_.back().start_call();
  }
}

// Most callers retry silently, but an operator must act on errors such as the space alarm.
void GatewayClient::log_failure(std::string_view message) {
  if (runtime_.get_monotonic_time() < next_log_time_) return;
  next_log_time_ = runtime_.get_monotonic_time() + kFailureLogInterval;
  STORYLOG_LOG(kWarning, "{}", message);
}

// The password is read each time, so that it can change without a restart.
void GatewayClient::start_authentication(const Address& responsive_member) {
  if (is_authenticating_ || runtime_.get_monotonic_time() < next_authentication_time_) return;
  token_.clear();
  if (options_.user.empty())
    return finish_authentication(Error{ErrorCode::kUnavailable, "set etcd.user and etcd.password_file"});
  const Result<std::string> password = read_secret_file("etcd.password_file", options_.password_file);
  if (!password) return finish_authentication(password.error());
  is_authenticating_ = true;
  // It bypasses the queue, because all active requests may be waiting for it.
  Request& request = active_requests_.emplace_front(
      *this, kAuthenticationTarget, serialize_request({{"name", options_.user}, {"password", *password}}),
      std::bind_front(&GatewayClient::finish_authentication, this));
  request.first_member = responsive_member;
  request.start_call();
}

void GatewayClient::finish_authentication(const Result<json::object>& reply) {
  is_authenticating_ = false;
  // Also after a success, because a member that lags rejects a new token.
  next_authentication_time_ = runtime_.get_monotonic_time() + kAuthenticationRetryDelay;
  const Result<std::string> token = reply ? decode_authentication_reply(*reply) : reply.error();
  if (token) {
    token_ = *token;
    return authentication_failure_.clear();
  }
  authentication_failure_ =
      fmt::format("cannot authenticate as etcd.user={:?}: {}", options_.user, token.error().message);
  log_failure(authentication_failure_);
}

std::unique_ptr<HttpConnection> GatewayClient::acquire_connection(const Address& member) {
  auto& idle_connections = idle_connections_[member];
  while (!idle_connections.empty()) {
    std::unique_ptr<HttpConnection> connection = std::move(idle_connections.back());
    idle_connections.pop_back();
    if (connection->is_open() && connection->get_generation() == address_selector_.get_generation()) return connection;
  }
  return std::make_unique<HttpConnection>(address_selector_, member);
}

// Keeps a connection to every member open, so that a failover does not wait for a TCP handshake.
void GatewayClient::prepare_idle_connections() {
  for (const Address& member : options_.endpoints) {
    std::unique_ptr<HttpConnection> connection = acquire_connection(member);
    if (connection->is_established()) round_trip_times_[member] = connection->get_round_trip_time();
    idle_connections_[member].push_back(std::move(connection));
  }
}

}  // namespace storylog::etcd
