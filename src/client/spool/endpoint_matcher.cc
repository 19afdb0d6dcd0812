#include "client/spool/endpoint_matcher.h"

#include <algorithm>

namespace storylog::client {
namespace {

constexpr Duration kCoordinatorTimeout = 5s;
constexpr Duration kProbeTimeout = 2s;

// Returns whether the node of `reply`, or a node that answers it, advertises `address`.
bool knows_address(const GetTimeReply& reply, const Address& address) {
  return std::ranges::count(reply.known_sources, address, &TimeSourceAddress::address) > 0;
}

// The rehearsal of a restore has the original's cluster id, but none of its addresses.
bool share_cluster(const GetTimeReply& left, const GetTimeReply& right) {
  const auto is_shared = [&](const TimeSourceAddress& source) { return knows_address(right, source.address); };
  return left.cluster == right.cluster && std::ranges::any_of(left.known_sources, is_shared);
}

}  // namespace

void EndpointMatcher::match_addresses(const std::vector<Address>& addresses, Callback<bool> callback) {
  const auto on_reply = [=, this, callback = std::move(callback)](const Result<GetTimeReply>& reply) {
    if (!reply) return callback(reply.error());
    if (std::ranges::any_of(addresses, std::bind_front(knows_address, *reply))) return callback(true);
    probe_addresses(addresses, *reply, callback);
  };
  session_.call_coordinator(GetTimeRequest{}, kCoordinatorTimeout, scope_.bind(on_reply));
}

void EndpointMatcher::probe_addresses(const std::vector<Address>& addresses, const GetTimeReply& own_reply,
                                      const Callback<bool>& callback) {
  if (addresses.empty()) return callback(false);
  if (!rpc_client_) rpc_client_ = std::make_unique<RpcClient>(session_.get_runtime());
  const auto pending_count = std::make_shared<size_t>(addresses.size());
  const auto on_reply = [=](const Result<GetTimeReply>& reply) {
    if (*pending_count == 0) return;
    const bool is_match = reply && share_cluster(*reply, own_reply);
    *pending_count = is_match ? 0 : *pending_count - 1;
    if (*pending_count == 0) callback(is_match);
  };
  for (const Address& address : addresses)
    rpc_client_->call(address, GetTimeRequest{}, kProbeTimeout, scope_.bind(on_reply));
}

}  // namespace storylog::client
