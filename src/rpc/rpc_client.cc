#include "rpc/rpc_client.h"

#include "rpc/client_channel.h"

namespace storylog {

RpcClient::RpcClient(Runtime& runtime, bool has_priority) : runtime_(runtime), has_priority_(has_priority) {}

RpcClient::~RpcClient() = default;

void RpcClient::call_encoded(const Address& address, MethodId method, std::string_view body, SharedBytes attachment,
                             Duration timeout, Callback<EncodedMessage> callback) {
  get_channel(address).start_call(method, body, std::move(attachment), timeout, std::move(callback));
}

void RpcClient::open_connection(const Address& address) { get_channel(address).schedule_connection(); }

rpc::ClientChannel& RpcClient::get_channel(const Address& address) {
  if (last_channel_ != nullptr) {
    prefetch_object(*last_channel_);
    if (last_channel_->get_address() == address) return *last_channel_;
  }
  std::unique_ptr<rpc::ClientChannel>& channel = channels_[address];
  if (!channel) channel = std::make_unique<rpc::ClientChannel>(runtime_, address, has_priority_);
  last_channel_ = channel.get();
  return *channel;
}

}  // namespace storylog
