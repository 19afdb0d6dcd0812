#include "access/revocation_announcer.h"

#include "metadata/keys.h"
#include "metadata/records.h"
#include "schema/token_messages.h"
#include "schema/topology.h"

namespace storylog {
namespace {

constexpr Duration kSendInterval = 1s;
// While a node does not answer, the nodes are read again at this interval, since it may have been removed.
constexpr Duration kRefreshInterval = 1min;

}  // namespace

RevocationAnnouncer::RevocationAnnouncer(Runtime& runtime, MetadataStore& metadata)
    : runtime_(runtime),
      metadata_(metadata),
      client_(runtime, false, 2 * kSendInterval),
      revocation_watcher_(runtime, metadata, std::string(kLastRevocationKey),
                          {[this](const KeyListing&) { is_outdated_ = true; },
                           [this](const std::vector<KeyChange>&) { is_outdated_ = true; }}),
      send_timer_(runtime, kSendInterval, [this] { send_announcements(); }) {}

void RevocationAnnouncer::refresh_state(Callback<void> callback) {
  const auto on_tokens = [this, callback = std::move(callback)](const Result<std::vector<TokenRecord>>& tokens) {
    if (!tokens) return callback(tokens.error());
    for (const TokenRecord& token : *tokens) {
      if (token.description.revoked_at) revoked_ids_.insert(token.description.id);
    }
    revoked_ids_.empty() ? callback({}) : read_nodes(callback);
  };
  list_records<TokenRecord>(metadata_, std::string(kTokenPrefix), scope_.bind(on_tokens));
}

void RevocationAnnouncer::read_nodes(Callback<void> callback) {
  const auto on_nodes = [this, callback = std::move(callback)](const Result<std::vector<NodeRecord>>& nodes) {
    if (!nodes) return callback(nodes.error());
    std::map<Address, size_t> counts;
    for (const NodeRecord& node : *nodes) counts[node.address] = confirmed_counts_[node.address];
    confirmed_counts_ = std::move(counts);
    refresh_time_ = runtime_.get_monotonic_time();
    callback({});
  };
  list_records<NodeRecord>(metadata_, std::string(kNodePrefix), scope_.bind(on_nodes));
}

void RevocationAnnouncer::send_announcements() {
  std::optional<AnnounceRevocationRequest> request;
  for (const auto& [address, confirmed_count] : confirmed_counts_) {
    if (confirmed_count == revoked_ids_.size()) continue;
    if (!request) request = AnnounceRevocationRequest{{revoked_ids_.begin(), revoked_ids_.end()}};
    const auto on_reply = [this, address = address, count = revoked_ids_.size()](const Result<EmptyReply>& reply) {
      const auto node = confirmed_counts_.find(address);
      if (reply && node != confirmed_counts_.end()) node->second = std::max(node->second, count);
    };
    client_.call(address, *request, kSendInterval, scope_.bind(on_reply));
  }
  if (request && runtime_.get_monotonic_time() > refresh_time_ + kRefreshInterval) is_outdated_ = true;
  if (is_refreshing_ || !std::exchange(is_outdated_, false)) return;
  is_refreshing_ = true;
  refresh_state([this](const Result<void>& result) {
    is_refreshing_ = false;
    if (!result) is_outdated_ = true;
  });
}

}  // namespace storylog
