#include "rpc/client_channel.h"

#include <algorithm>

#include "core/logging.h"
#include "core/serialization.h"

namespace storylog::rpc {
namespace {

constexpr size_t kMaxQueuedRequestBytes = 2 * kMaxMessageBytes;
constexpr Duration kConnectTimeout = 3s;
constexpr Duration kMinReconnectInterval = 2ms;
constexpr Duration kMaxReconnectInterval = 50ms;
// TCP retransmission backs off exponentially, so after a network partition a new connection recovers sooner.
constexpr Duration kMaxSilenceDuration = 2s;

// Release 0.4.0 and older ones refuse another version with kUnauthenticated.
Error translate_version_refusal(const Error& error) {
  if (error.code != ErrorCode::kUnauthenticated || !error.message.starts_with("received protocol_version="))
    return error;
  return make_error(ErrorCode::kIncompatibleVersion, "the server is too old for this client: {}", error.message);
}

}  // namespace

ClientChannel::ClientChannel(Runtime& runtime, Address address, bool has_priority, const ClusterId& expected_cluster)
    : runtime_(runtime),
      address_(std::move(address)),
      has_priority_(has_priority),
      expected_cluster_(expected_cluster),
      connection_timer_(runtime.create_timer()),
      reconnect_interval_(kMinReconnectInterval),
      deadline_timer_(runtime.create_timer()) {}

void ClientChannel::start_call(MethodId method, ClusterVersion version, std::string_view body, SharedBytes attachment,
                               Duration timeout, Callback<EncodedMessage> callback) {
  was_used_ = true;
  if (auto valid = check_request(version, body.size() + attachment.size()); !valid) {
    runtime_.post_task(scope_.bind([callback = std::move(callback), error = valid.error()] { callback(error); }));
    return;
  }
  const uint64_t call_id = ++last_call_id_;
  const MonotonicTime now = runtime_.get_monotonic_time();
  calls_.emplace_hint(calls_.end(), call_id, PendingCall{now, timeout, std::move(callback)});
  deadlines_.emplace_hint(deadlines_.end(), now + timeout, call_id);
  arm_deadline_timer();
  send_request({.version = version, .method = method, .call_id = call_id}, body, std::move(attachment));
}

Result<void> ClientChannel::check_request(ClusterVersion version, size_t message_size_bytes) const {
  if (auto open = check_version_gate(version, runtime_.get_cluster_version()); !open) return open;
  const size_t queued_bytes = state_ == State::kConnected ? connection_->get_queued_bytes() : unsent_size_bytes_;
  if (queued_bytes >= kMaxQueuedRequestBytes) {
    return make_error(ErrorCode::kUnavailable, "send queue to {} is full with {} bytes", address_, queued_bytes);
  }
  return validate_message_size(message_size_bytes);
}

void ClientChannel::send_request(const FrameHeader& header, std::string_view body, SharedBytes attachment) {
  std::string prefix = encode_frame_prefix(header, body, attachment.view());
  if (state_ == State::kConnected) return write_request(prefix, std::move(attachment));
  unsent_size_bytes_ += prefix.size() + attachment.size();
  unsent_requests_.push_back({header.call_id, std::move(prefix), std::move(attachment)});
  schedule_connection();
}

void ClientChannel::schedule_connection() {
  was_used_ = true;
  if (state_ != State::kIdle) return;
  state_ = State::kConnecting;
  const Duration delay = next_connection_time_ - runtime_.get_monotonic_time();
  if (delay <= 0ns) return open_connection();
  connection_timer_->start(delay, [this] { open_connection(); });
}

void ClientChannel::open_connection() {
  next_connection_time_ = runtime_.get_monotonic_time() + reconnect_interval_;
  reconnect_interval_ = std::min(2 * reconnect_interval_, kMaxReconnectInterval);
  connection_timer_->start(kConnectTimeout, [this] {
    close_connection(make_error(ErrorCode::kUnavailable, "timed out after {}{}", kConnectTimeout,
                                connection_->describe_connect_delay()));
  });
  connection_ = runtime_.get_network().connect(address_);
  connection_->set_handlers({
      .on_connected = [this] { send_unsent_requests(); },
      .on_data = [this](std::string_view bytes) { handle_data(bytes); },
      .on_closed = [this](const Error& error) { close_connection(error); },
      .receiver_state = get_memory_range(*this),
  });
}

void ClientChannel::send_unsent_requests() {
  state_ = State::kConnected;
  if (has_priority_) connection_->raise_priority();
  last_receive_time_ = runtime_.get_monotonic_time();
  connection_timer_->cancel();
  unsent_size_bytes_ = 0;
  for (UnsentRequest& request : std::exchange(unsent_requests_, {})) {
    const bool has_timed_out = !calls_.contains(request.call_id);
    if (!has_timed_out) write_request(request.frame_prefix, std::move(request.attachment));
  }
}

void ClientChannel::write_request(std::string_view frame_prefix, SharedBytes attachment) {
  const ClusterId cluster = runtime_.get_cluster_id() ? runtime_.get_cluster_id() : expected_cluster_;
  const ClusterVersion newest_version = runtime_.get_supported_versions().newest;
  if (sent_expectation_.cluster != cluster || sent_expectation_.newest_version != newest_version) {
    sent_expectation_ = {.cluster = cluster, .newest_version = newest_version};
    if (runtime_.get_cluster_id()) sent_expectation_.recovery = runtime_.get_recovery_id();
    connection_->write(encode_frame_prefix({.method = ExpectClusterRequest::kMethod}, serialize(sent_expectation_), {}),
                       {});
  }
  written_bytes_ += std::ssize(frame_prefix) + static_cast<int64_t>(attachment.size());
  connection_->write(frame_prefix, std::move(attachment));
}

UploadProgress ClientChannel::get_upload_progress() const {
  if (state_ != State::kConnected) return {};
  const size_t pending_bytes = connection_->get_unacknowledged_bytes();
  return {written_bytes_ - static_cast<int64_t>(pending_bytes), pending_bytes};
}

void ClientChannel::close_connection(const Error& cause) {
  // A peer that fails the handshake, refuses plaintext or has an incompatible version has executed no request.
  const bool is_refused = cause.code == ErrorCode::kUnauthenticated || cause.code == ErrorCode::kIncompatibleVersion;
  const Error error =
      state_ == State::kConnected && !is_refused
          ? make_error(ErrorCode::kOutcomeUnknown, "lost the connection to {}: {}", address_, cause.message)
          : make_error(is_refused ? cause.code : ErrorCode::kUnavailable, "cannot connect to {}: {}", address_,
                       cause.message);
  state_ = State::kIdle;
  connection_.reset();
  connection_timer_->cancel();
  decoder_ = {};
  sent_expectation_ = {};
  written_bytes_ = 0;
  silence_start_time_.reset();
  unsent_requests_.clear();
  unsent_size_bytes_ = 0;
  deadlines_.clear();

  const CallbackScope::Observer lifetime = scope_.create_observer();
  for (const auto& [call_id, call] : std::exchange(calls_, {})) {
    call.callback(error);
    if (lifetime.expired()) return;
  }
}

void ClientChannel::handle_data(std::string_view bytes) {
  last_receive_time_ = runtime_.get_monotonic_time();
  silence_start_time_.reset();
  const CallbackScope::Observer lifetime = scope_.create_observer();
  while (!bytes.empty() && !lifetime.expired()) {
    Result<std::optional<Frame>> frame = decoder_.decode_frame(bytes);
    if (!frame) return close_connection(frame.error());
    if (!*frame) return;
    if (auto result = handle_frame(std::move(**frame)); !result) return close_connection(result.error());
  }
}

Result<void> ClientChannel::handle_frame(Frame frame) {
  Result<EncodedMessage> reply = std::move(frame.message);
  if (frame.header.type == FrameType::kError) {
    const Result<ErrorBody> body = deserialize<ErrorBody>(reply->body.view());
    if (!body) return body.error();
    reply = Error{body->code, body->message, body->lost_ranges};
    if (frame.header.call_id == kNoCallId) return translate_version_refusal(reply.error());
  } else if (frame.header.type != FrameType::kReply) {
    return make_error(ErrorCode::kInvalidArgument, "frame has type={}, expected a reply",
                      static_cast<int>(frame.header.type));
  }
  reconnect_interval_ = kMinReconnectInterval;
  if (const auto iterator = calls_.find(frame.header.call_id); iterator != calls_.end()) {
    remove_call(iterator).callback(std::move(reply));
  }
  return {};
}

ClientChannel::PendingCall ClientChannel::remove_call(CallMap::iterator iterator) {
  PendingCall call = std::move(iterator->second);
  deadlines_.erase({call.start_time + call.timeout, iterator->first});
  calls_.erase(iterator);
  STORYLOG_CHECK(deadlines_.size() == calls_.size());
  return call;
}

// A reply leaves the timer running, so steady traffic restarts it once per timeout period, not once per call.
void ClientChannel::arm_deadline_timer() {
  if (deadlines_.empty() || deadlines_.begin()->first >= deadline_timer_expiry_) return;
  deadline_timer_expiry_ = deadlines_.begin()->first;
  deadline_timer_->start(std::max(deadline_timer_expiry_ - runtime_.get_monotonic_time(), 0ns),
                         [this] { expire_calls(); });
}

void ClientChannel::expire_calls() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const CallbackScope::Observer lifetime = scope_.create_observer();
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const PendingCall call = remove_call(calls_.find(deadlines_.begin()->second));
    if (state_ == State::kConnected) {
      if (!silence_start_time_) {
        silence_start_time_ = std::max(call.start_time, last_receive_time_);
        silence_start_progress_ = get_upload_progress();
      }
      call.callback(make_error(ErrorCode::kOutcomeUnknown, "no reply from {} within {}", address_, call.timeout));
    } else {
      call.callback(make_error(ErrorCode::kUnavailable, "cannot connect to {} within {}{}", address_, call.timeout,
                               connection_ ? connection_->describe_connect_delay() : ""));
    }
    if (lifetime.expired()) return;
  }
  deadline_timer_expiry_ = MonotonicTime::max();
  arm_deadline_timer();
  if (!silence_start_time_ || now - *silence_start_time_ < kMaxSilenceDuration) return;
  const UploadProgress progress = get_upload_progress();
  if (!progress.has_advanced_since(std::exchange(silence_start_progress_, progress)))
    return close_connection(make_error(ErrorCode::kUnavailable, "nothing was received for {}", kMaxSilenceDuration));
  silence_start_time_ = now;
}

}  // namespace storylog::rpc
