#include "rpc/rpc_server.h"

#include "rpc/server_connection.h"

namespace storylog {

void ReplyChannel::send_error(const Error& error) const {
  const auto connection = connection_.lock();
  if (connection && call_id_ != rpc::kNoCallId) connection->send_error(call_id_, error);
}

void ReplyChannel::send_encoded(std::string_view body, SharedBytes attachment) const {
  const auto connection = connection_.lock();
  if (connection && call_id_ != rpc::kNoCallId) connection->send_reply(call_id_, body, std::move(attachment));
}

bool ReplyChannel::is_connected() const {
  const auto connection = connection_.lock();
  return connection && connection->is_open();
}

size_t ReplyChannel::get_queued_bytes() const {
  const auto connection = connection_.lock();
  return connection ? connection->get_queued_bytes() : 0;
}

Result<Address> RpcServer::listen(const Address& address) {
  auto listener = runtime_.get_network().listen(
      address, [this](std::unique_ptr<Connection> connection) { accept_connection(std::move(connection)); });
  if (!listener) return listener.error();
  listener_ = std::move(*listener);
  return listener_->get_address();
}

void RpcServer::register_encoded_handler(MethodId method, EncodedHandler handler) {
  handlers_[method] = std::move(handler);
}

void RpcServer::accept_connection(std::unique_ptr<Connection> connection) {
  const uint64_t connection_id = ++last_connection_id_;
  ServerConnection::Handlers handlers{
      .on_request =
          [this](ServerConnection& source, rpc::Frame&& frame) {
            dispatch_request(frame.header.method, std::move(frame.message),
                             ReplyChannel(source.weak_from_this(), frame.header.call_id));
          },
      .on_closed = [this, connection_id] { connections_.erase(connection_id); },
  };
  connections_[connection_id] =
      std::make_shared<ServerConnection>(runtime_, std::move(connection), std::move(handlers));
}

void RpcServer::dispatch_request(MethodId method, EncodedMessage&& message, ReplyChannel&& channel) {
  const auto handler = handlers_.find(method);
  if (handler == handlers_.end()) {
    return channel.send_error(make_error(ErrorCode::kUnavailable,
                                         "node at {} does not serve method={}: it is starting, or has another role",
                                         listener_->get_address(), method));
  }
  handler->second(std::move(message), std::move(channel));
}

}  // namespace storylog
