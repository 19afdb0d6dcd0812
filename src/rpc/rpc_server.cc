#include "rpc/rpc_server.h"

#include "core/names.h"
#include "rpc/server_connection.h"

namespace storylog {

std::shared_ptr<ServerConnection> ReplyChannel::start_reply(size_t size_bytes) const {
  auto connection = connection_.lock();
  if (!connection || call_id_ == rpc::kNoCallId) return nullptr;
  if (statistics_ != nullptr) {
    statistics_->reply_bytes += size_bytes;
    statistics_->reply_latency.add_sample(connection->get_monotonic_time() - dispatch_time_);
  }
  return connection;
}

void ReplyChannel::send_error(const Error& error) const {
  if (error_observer_) (*error_observer_)(error);
  if (const auto connection = start_reply(error.message.size()))
    connection->send_error({.version = frame_version_, .call_id = call_id_}, error);
}

void ReplyChannel::send_encoded(ClusterVersion version, std::string_view body, SharedBytes attachment) const {
  if (version > kBaseClusterVersion) {
    if (auto open = check_version_gate(version, get_permitted_version()); !open) {
      return send_error(make_error(ErrorCode::kOutcomeUnknown, "cannot send the reply: {}", open.error().message));
    }
  }
  if (const auto connection = start_reply(body.size() + attachment.size()))
    connection->send_reply({.version = frame_version_, .call_id = call_id_}, body, std::move(attachment));
}

bool ReplyChannel::is_connected() const {
  const auto connection = connection_.lock();
  return connection && connection->is_open();
}

size_t ReplyChannel::get_queued_bytes() const {
  const auto connection = connection_.lock();
  return connection ? connection->get_queued_bytes() : 0;
}

uint64_t ReplyChannel::get_received_bytes() const {
  const auto connection = connection_.lock();
  return connection ? connection->get_received_bytes() : 0;
}

ClusterVersion ReplyChannel::get_permitted_version() const {
  const auto connection = connection_.lock();
  return connection ? std::min(connection->get_permitted_version(), max_reply_version_) : kBaseClusterVersion;
}

void ReplyChannel::raise_connection_priority() const {
  if (const auto connection = connection_.lock()) connection->raise_priority();
}

void ReplyChannel::set_close_handler(Task on_closed) const {
  if (const auto connection = connection_.lock()) connection->set_close_observer(std::move(on_closed));
}

bool ReplyChannel::has_right(Right right, std::string_view path) const {
  return !rights_ || rights_->has_right(right, get_chronicle_name(path));
}

bool ReplyChannel::require_right(Right right, std::string_view path) const {
  if (has_right(right, path)) return true;
  send_error(rights_->check_right(right, get_chronicle_name(path)).error());
  return false;
}

Result<Address> RpcServer::listen(const Address& address) {
  auto listener = runtime_.get_network().listen(
      address, [this](std::unique_ptr<Connection> connection) { accept_connection(std::move(connection)); });
  if (!listener) return listener.error();
  listener_ = std::move(*listener);
  return listener_->get_address();
}

void RpcServer::register_encoded_handler(MethodId method, const std::type_info& request_type, EncodedHandler handler) {
  methods_[method].handler = std::move(handler);
  methods_[method].statistics = {&request_type};
}

std::vector<MethodStatistics> RpcServer::list_statistics() const {
  std::vector<MethodStatistics> statistics;
  for (const auto& [method_id, method] : methods_) {
    if (method.statistics.request_count > 0) statistics.push_back(method.statistics);
  }
  return statistics;
}

std::map<ClusterVersion, uint64_t> RpcServer::count_client_connections() const {
  std::map<ClusterVersion, uint64_t> counts;
  for (const auto& [connection_id, connection] : connections_) {
    if (connection->is_client()) ++counts[connection->get_peer_version()];
  }
  return counts;
}

void RpcServer::accept_connection(std::unique_ptr<Connection> connection) {
  const uint64_t connection_id = ++last_connection_id_;
  ServerConnection::Handlers handlers{
      .on_request = [this](IncomingRequest&& request) { dispatch_request(std::move(request)); },
      .on_untrusted_request = create_guard_ ? create_guard_() : nullptr,
      .on_closed = [this, connection_id] { connections_.erase(connection_id); },
  };
  connections_[connection_id] =
      std::make_shared<ServerConnection>(runtime_, std::move(connection), std::move(handlers));
}

void RpcServer::authorize_request(IncomingRequest&& request) {
  if (request.channel.get_rights() == nullptr) return dispatch_request(std::move(request));
  if (authorizer_) return authorizer_(std::move(request));
  request.channel.send_error({ErrorCode::kUnauthenticated, "the node has no access control, and accepts no token"});
}

void RpcServer::dispatch_request(IncomingRequest&& request) {
  auto& [method, message, channel] = request;
  const auto found = methods_.find(method);
  if (found == methods_.end() || !found->second.handler) {
    return channel.send_error(make_error(ErrorCode::kUnavailable,
                                         "node at {} does not serve method={}: it is starting, or has another role",
                                         listener_->get_address(), method));
  }
  auto& [handler, statistics, observer] = found->second;
  ++statistics.request_count;
  statistics.request_bytes += message.body.size() + message.attachment.size();
  channel.statistics_ = &statistics;
  channel.dispatch_time_ = runtime_.get_monotonic_time();
  if (observer) observer(message.body.view(), channel);
  handler(std::move(message), std::move(channel));
}

}  // namespace storylog
