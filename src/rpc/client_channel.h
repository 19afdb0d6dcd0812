#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "rpc/frame.h"
#include "rpc/upload_tracker.h"
#include "runtime/callback_scope.h"
#include "runtime/runtime.h"

namespace storylog::rpc {

// The calls of one RpcClient to one address, and the connection that carries them. Implements the contract of
// RpcClient, including destruction inside a callback.
class ClientChannel {
 public:
  // `expected_cluster` outlives the channel, and may change between requests. Zero accepts any server.
  ClientChannel(Runtime& runtime, Address address, bool has_priority, const ClusterId& expected_cluster);
  ClientChannel(const ClientChannel&) = delete;
  ClientChannel& operator=(const ClientChannel&) = delete;

  const Address& get_address() const { return address_; }
  bool is_connected() const { return state_ == State::kConnected; }
  // See TransferMonitor.
  Duration measure_transfer_duration(MonotonicTime send_time);
  Duration get_round_trip_time();

  void start_call(MethodId method, ClusterVersion version, std::string_view body, SharedBytes attachment,
                  Duration timeout, Callback<EncodedMessage> callback);
  // Does nothing if the channel is connecting or connected.
  void schedule_connection();

  // Returns whether the channel was asked to connect, or had a pending call, since the previous call of this method.
  bool take_used_flag() { return std::exchange(was_used_, !calls_.empty()); }

 private:
  enum class State { kIdle, kConnecting, kConnected };

  struct PendingCall {
    MonotonicTime send_time;
    MonotonicTime upload_time;  // The last progress of a slow upload up to the request's end, or else `send_time`.
    MonotonicTime check_time;   // Its key in `deadlines_`.
    int64_t end_offset = 0;     // Of the request; see UploadTracker.
    Duration timeout;
    Callback<EncodedMessage> callback;
  };
  using CallMap = std::map<uint64_t, PendingCall>;

  struct UnsentRequest {
    uint64_t call_id;
    std::string frame_prefix;
    SharedBytes attachment;
  };

  Result<void> check_request(ClusterVersion version, size_t message_size_bytes) const;
  void send_request(const FrameHeader& header, std::string_view body, SharedBytes attachment);

  void open_connection();
  void send_unsent_requests();
  // Returns the offset of the request's end.
  int64_t write_request(std::string_view frame_prefix, SharedBytes attachment);
  // Sends the token, unless the connection already has its current version.
  void present_token();
  // Returns kUnavailable, which callers retry, if the token has changed since the refused call was sent.
  Error translate_token_refusal(uint64_t call_id, const Error& error);
  void close_connection(const Error& cause);

  void handle_data(std::string_view bytes);
  Result<void> handle_frame(Frame frame);

  void schedule_upload_sample();
  void sample_upload();
  void send_ping();
  // Returns for how long the server is known to have left a request unanswered, or the connection to have stalled.
  Duration compute_silence(MonotonicTime upload_time, MonotonicTime progress_time) const;

  PendingCall remove_call(CallMap::iterator iterator);
  void arm_deadline_timer();
  bool try_postpone_timeout(CallMap::iterator iterator);
  void expire_calls();

  Runtime& runtime_;
  const Address address_;
  const bool has_priority_;
  const ClusterId& expected_cluster_;
  ExpectClusterRequest sent_expectation_;     // The connection's last one, or else what a server assumes.
  TokenSource* const token_source_;           // Null if the process presents no token.
  uint64_t sent_token_version_ = 0;           // Zero until the connection has a token.
  uint64_t first_token_call_id_ = kNoCallId;  // Earlier calls may have been sent with another token.

  State state_ = State::kIdle;
  bool was_used_ = false;
  std::unique_ptr<Connection> connection_;
  FrameDecoder decoder_;
  std::unique_ptr<Timer> connection_timer_;  // The delay before connecting, then the connect timeout.
  MonotonicTime next_connection_time_;
  Duration reconnect_interval_;
  MonotonicTime last_receive_time_;  // Or else the time of the connection's establishment.
  bool has_received_bytes_ = false;
  std::optional<MonotonicTime> silence_start_time_;  // Set while calls time out and nothing is received.

  UploadTracker upload_;
  std::unique_ptr<Timer> upload_timer_;                 // Created by the first large upload.
  MonotonicTime upload_time_ = MonotonicTime::min();    // The last progress of a slow upload.
  MonotonicTime download_time_ = MonotonicTime::min();  // The end of the last frame that arrived slowly.
  MonotonicTime frame_start_time_;
  // The send time of the newest answered request. All replies that the server had sent when it got that have arrived.
  MonotonicTime answered_time_ = MonotonicTime::min();
  uint64_t ping_id_ = kNoCallId;  // Of the unanswered ping.
  MonotonicTime ping_time_;
  Duration round_trip_time_{};
  MonotonicTime round_trip_expiry_ = MonotonicTime::min();

  // Requests are held here, not in the connection, until it is established, so that a timeout can withdraw them.
  std::vector<UnsentRequest> unsent_requests_;
  size_t unsent_size_bytes_ = 0;

  uint64_t last_call_id_ = kNoCallId;
  CallMap calls_;
  std::set<std::pair<MonotonicTime, uint64_t>> deadlines_;  // The check time and id of each call.
  std::unique_ptr<Timer> deadline_timer_;
  MonotonicTime deadline_timer_expiry_ = MonotonicTime::max();

  CallbackScope scope_;
};

}  // namespace storylog::rpc
