#include "rpc/rpc_client.h"

#include <algorithm>

#include "rpc/client_channel.h"
#include "rpc/relay_messages.h"

namespace storylog {

RpcClient::RpcClient(Runtime& runtime, bool has_priority, std::optional<Duration> idle_timeout)
    : runtime_(runtime),
      has_priority_(has_priority),
      idle_timeout_(idle_timeout),
      idle_timer_(runtime.create_timer()) {}

RpcClient::~RpcClient() = default;

void RpcClient::call_encoded(const Address& address, MethodId method, ClusterVersion version, std::string_view body,
                             SharedBytes attachment, Duration timeout, Callback<EncodedMessage> callback) {
  get_channel(address).start_call(method, version, body, std::move(attachment), timeout, std::move(callback));
}

void RpcClient::call_encoded(const Destination& destination, MethodId method, ClusterVersion version,
                             std::string_view body, SharedBytes attachment, Duration timeout,
                             Callback<EncodedMessage> callback) {
  if (destination.relay.empty())
    return call_encoded(destination.target, method, version, body, std::move(attachment), timeout, std::move(callback));
  const rpc::RelayRequest request{destination.target, method, std::string(body)};
  call_encoded(destination.relay, rpc::RelayRequest::kMethod, version, serialization::encode_message(request),
               std::move(attachment), timeout, std::move(callback));
}

void RpcClient::open_connection(const Address& address) { get_channel(address).schedule_connection(); }

bool RpcClient::is_connected(const Address& address) const {
  const auto channel = channels_.find(address);
  return channel != channels_.end() && channel->second->is_connected();
}

Duration RpcClient::measure_transfer_duration(const Address& address, MonotonicTime send_time) {
  const auto channel = channels_.find(address);
  return channel != channels_.end() ? channel->second->measure_transfer_duration(send_time) : 0ns;
}

Duration RpcClient::get_round_trip_time(const Address& address) {
  const auto channel = channels_.find(address);
  return channel != channels_.end() ? channel->second->get_round_trip_time() : 0ns;
}

rpc::ClientChannel& RpcClient::get_channel(const Address& address) {
  if (last_channel_ != nullptr) {
    prefetch_object(*last_channel_);
    if (last_channel_->get_address() == address) return *last_channel_;
  }
  if (channels_.empty()) schedule_idle_check();
  std::unique_ptr<rpc::ClientChannel>& channel = channels_[address];
  if (!channel) {
    static constexpr ClusterId kAnyCluster;
    const ClusterId& cluster = std::ranges::count(exempt_addresses_, address) > 0 ? kAnyCluster : expected_cluster_;
    channel = std::make_unique<rpc::ClientChannel>(runtime_, address, has_priority_, cluster);
  }
  last_channel_ = channel.get();
  return *channel;
}

void RpcClient::schedule_idle_check() {
  if (idle_timeout_) idle_timer_->start(*idle_timeout_, [this] { close_idle_channels(); });
}

void RpcClient::close_idle_channels() {
  last_channel_ = nullptr;
  std::erase_if(channels_, [](const auto& entry) { return !entry.second->take_used_flag(); });
  if (!channels_.empty()) schedule_idle_check();
}

}  // namespace storylog
