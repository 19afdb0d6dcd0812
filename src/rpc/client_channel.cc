#include "rpc/client_channel.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "core/serialization.h"
#include "rpc/token_source.h"

namespace storylog::rpc {
namespace {

constexpr size_t kMaxQueuedRequestBytes = 2 * kMaxMessageBytes;
constexpr Duration kConnectTimeout = 3s;
constexpr Duration kMinReconnectInterval = 2ms;
constexpr Duration kMaxReconnectInterval = 50ms;
// TCP retransmission backs off exponentially, so after a network partition a new connection recovers sooner.
constexpr Duration kMaxSilenceDuration = 2s;
// The acknowledgements of a slow upload come in bursts, and pause for each retransmission.
constexpr Duration kMaxUploadGap = 1s;
constexpr Duration kMinSlowFrameDuration = 5ms;
constexpr Duration kMinCheckInterval = 10ms;
constexpr Duration kMinRoundTripTime = 10ms;
constexpr Duration kMaxRoundTripTime = 1s;
constexpr Duration kRoundTripLifetime = 250ms;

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
      token_source_(runtime.get_network().get_token_source()),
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
  calls_.emplace_hint(calls_.end(), call_id, PendingCall{now, now, now + timeout, 0, timeout, std::move(callback)});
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
  if (state_ == State::kConnected) {
    calls_.rbegin()->second.end_offset = write_request(prefix, std::move(attachment));
    return;
  }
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
  present_token();
  unsent_size_bytes_ = 0;
  for (UnsentRequest& request : std::exchange(unsent_requests_, {})) {
    const auto call = calls_.find(request.call_id);
    if (call == calls_.end()) continue;  // It has timed out.
    call->second.end_offset = write_request(request.frame_prefix, std::move(request.attachment));
    // The handshake of a long link takes round trips of its own.
    call->second.upload_time = std::min(last_receive_time_, call->second.send_time + 2 * get_round_trip_time());
  }
}

int64_t ClientChannel::write_request(std::string_view frame_prefix, SharedBytes attachment) {
  present_token();
  const ClusterId cluster = runtime_.get_cluster_id() ? runtime_.get_cluster_id() : expected_cluster_;
  const ClusterVersion newest_version = runtime_.get_supported_versions().newest;
  if (sent_expectation_.cluster != cluster || sent_expectation_.newest_version != newest_version) {
    sent_expectation_ = {.cluster = cluster, .newest_version = newest_version};
    if (runtime_.get_cluster_id()) sent_expectation_.recovery = runtime_.get_recovery_id();
    connection_->write(encode_frame_prefix({.method = ExpectClusterRequest::kMethod}, serialize(sent_expectation_), {}),
                       {});
  }
  const int64_t end_offset = upload_.record_write(frame_prefix.size() + attachment.size());
  connection_->write(frame_prefix, std::move(attachment));
  schedule_upload_sample();
  return end_offset;
}

void ClientChannel::present_token() {
  if (token_source_ == nullptr || token_source_->get_version() == sent_token_version_) return;
  if (std::exchange(sent_token_version_, token_source_->get_version()) != 0) first_token_call_id_ = last_call_id_;
  connection_->write(token_source_->encode_notice(), {});
}

Error ClientChannel::translate_token_refusal(uint64_t call_id, const Error& error) {
  if (error.code != ErrorCode::kUnauthenticated || token_source_ == nullptr) return error;
  const auto has_token_changed = [&] {
    return call_id < first_token_call_id_ || token_source_->get_version() != sent_token_version_;
  };
  if (!has_token_changed()) token_source_->reload_token();
  if (!has_token_changed()) return error;
  return make_error(ErrorCode::kUnavailable, "the request was sent before the token was replaced: {}", error.message);
}

void ClientChannel::schedule_upload_sample() {
  if (!upload_.needs_samples()) return;
  if (!upload_timer_) upload_timer_ = runtime_.create_timer();
  if (upload_timer_->is_pending()) return;
  upload_.start_interval();
  upload_timer_->start(UploadTracker::kSampleInterval, [this] { sample_upload(); });
}

void ClientChannel::sample_upload() {
  if (!upload_.needs_samples()) return;
  if (const std::optional<int64_t> offset = upload_.add_sample(connection_->get_unacknowledged_bytes())) {
    upload_time_ = runtime_.get_monotonic_time();
    for (auto call = calls_.rbegin(); call != calls_.rend() && call->second.end_offset > *offset; ++call)
      call->second.upload_time = upload_time_;
  }
  if (!calls_.empty()) schedule_upload_sample();
}

void ClientChannel::send_ping() {
  if (ping_id_ != kNoCallId || state_ != State::kConnected) return;
  ping_id_ = ++last_call_id_;
  ping_time_ = runtime_.get_monotonic_time();
  write_request(encode_frame_prefix({.method = kPingMethod, .call_id = ping_id_}, {}, {}), {});
}

Duration ClientChannel::compute_silence(MonotonicTime upload_time, MonotonicTime progress_time) const {
  return std::max(std::max(answered_time_, upload_time) - upload_time, runtime_.get_monotonic_time() - progress_time);
}

// Unlike a timeout, it ignores small replies. They would delay each hedge until the server had stopped sending them.
Duration ClientChannel::measure_transfer_duration(MonotonicTime send_time) {
  MonotonicTime upload_time = send_time;
  if (upload_time_ > send_time) {
    const auto call =
        std::ranges::find_if(calls_, [&](const auto& entry) { return entry.second.send_time >= send_time; });
    upload_time = call != calls_.end() ? call->second.upload_time : upload_time_;
  }
  const MonotonicTime download_time = decoder_.has_partial_frame() ? last_receive_time_ : download_time_;
  if (download_time > upload_time) send_ping();
  return runtime_.get_monotonic_time() - send_time - compute_silence(upload_time, std::max(upload_time, download_time));
}

Duration ClientChannel::get_round_trip_time() {
  if (state_ != State::kConnected) return {};
  if (const MonotonicTime now = runtime_.get_monotonic_time(); now >= round_trip_expiry_) {
    round_trip_expiry_ = now + kRoundTripLifetime;
    round_trip_time_ = std::min(connection_->get_round_trip_time(), kMaxRoundTripTime);
  }
  return round_trip_time_ >= kMinRoundTripTime ? round_trip_time_ : 0ns;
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
  if (decoder_.has_partial_frame()) download_time_ = last_receive_time_;
  decoder_ = {};
  sent_expectation_ = {};
  sent_token_version_ = 0;
  has_received_bytes_ = false;
  upload_ = {};
  upload_timer_.reset();
  ping_id_ = kNoCallId;
  round_trip_expiry_ = MonotonicTime::min();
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
  has_received_bytes_ = true;
  silence_start_time_.reset();
  const CallbackScope::Observer lifetime = scope_.create_observer();
  while (!bytes.empty() && !lifetime.expired()) {
    if (!decoder_.has_partial_frame()) frame_start_time_ = last_receive_time_;
    Result<std::optional<Frame>> frame = decoder_.decode_frame(bytes);
    if (!frame) return close_connection(frame.error());
    if (!*frame) return;
    if (last_receive_time_ - frame_start_time_ >= kMinSlowFrameDuration) download_time_ = last_receive_time_;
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
    reply = translate_token_refusal(frame.header.call_id, reply.error());
  } else if (frame.header.type != FrameType::kReply) {
    return make_error(ErrorCode::kInvalidArgument, "frame has type={}, expected a reply",
                      static_cast<int>(frame.header.type));
  }
  reconnect_interval_ = kMinReconnectInterval;
  if (ping_id_ != kNoCallId && frame.header.call_id >= ping_id_) {
    ping_id_ = kNoCallId;
    answered_time_ = std::max(answered_time_, ping_time_);
  }
  if (const auto iterator = calls_.find(frame.header.call_id); iterator != calls_.end()) {
    answered_time_ = std::max(answered_time_, iterator->second.send_time);
    upload_.record_delivery(iterator->second.end_offset);
    remove_call(iterator).callback(std::move(reply));
  }
  return {};
}

ClientChannel::PendingCall ClientChannel::remove_call(CallMap::iterator iterator) {
  PendingCall call = std::move(iterator->second);
  deadlines_.erase({call.check_time, iterator->first});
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

// A reply may be queued behind the bytes that are arriving. The reply to a ping shows that it was not.
bool ClientChannel::try_postpone_timeout(CallMap::iterator iterator) {
  if (state_ != State::kConnected) return false;
  auto& [call_id, call] = *iterator;
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration overdue_time = now - (call.upload_time + call.timeout);
  Duration delay = -overdue_time;
  if (overdue_time >= 0ns) {
    const MonotonicTime progress_time = has_received_bytes_ ? last_receive_time_ : MonotonicTime::min();
    delay = call.timeout -
            compute_silence(call.upload_time, std::max(call.upload_time, progress_time) + get_round_trip_time());
    if (!upload_.is_delivered(call.end_offset) && upload_time_ + kMaxUploadGap > now)
      delay = std::max(delay, upload_time_ + kMaxUploadGap - now);
    if (delay <= 0ns) return false;
    if (progress_time > call.upload_time) send_ping();
    delay = std::min(delay, std::max(kMinCheckInterval, overdue_time / 8));
  }
  STORYLOG_COVER("rpc.timeout_postponed");
  deadlines_.erase({std::exchange(call.check_time, now + delay), call_id});
  deadlines_.emplace(call.check_time, call_id);
  return true;
}

void ClientChannel::expire_calls() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const CallbackScope::Observer lifetime = scope_.create_observer();
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const auto iterator = calls_.find(deadlines_.begin()->second);
    if (try_postpone_timeout(iterator)) continue;
    const PendingCall call = remove_call(iterator);
    if (state_ == State::kConnected) {
      if (!silence_start_time_) silence_start_time_ = std::max(call.upload_time, last_receive_time_);
      call.callback(make_error(ErrorCode::kOutcomeUnknown, "no reply from {} within {}", address_, call.timeout));
    } else {
      call.callback(make_error(ErrorCode::kUnavailable, "cannot connect to {} within {}{}", address_, call.timeout,
                               connection_ ? connection_->describe_connect_delay() : ""));
    }
    if (lifetime.expired()) return;
  }
  deadline_timer_expiry_ = MonotonicTime::max();
  arm_deadline_timer();
  if (silence_start_time_ && now - std::max(*silence_start_time_, upload_time_) >= kMaxSilenceDuration)
    close_connection(make_error(ErrorCode::kUnavailable, "nothing was received for {}", kMaxSilenceDuration));
}

}  // namespace storylog::rpc
