#include "rpc/rpc_client.h"

#include "rpc/client_channel.h"

namespace storylog {

RpcClient::RpcClient(Runtime& runtime) : runtime_(runtime) {}

RpcClient::~RpcClient() = default;

void RpcClient::call_encoded(const Address& address, MethodId method, std::string_view body, SharedBytes attachment,
                             Duration timeout, Callback<EncodedMessage> callback) {
  std::unique_ptr<rpc::ClientChannel>& channel = channels_[address];
  if (!channel) channel = std::make_unique<rpc::ClientChannel>(runtime_, address);
  channel->start_call(method, body, std::move(attachment), timeout, std::move(callback));
}

}  // namespace storylog
