#pragma once

#include <string_view>

#include "metadata/etcd/gateway_client.h"
#include "metadata/etcd/gateway_messages.h"
#include "metadata/guarded_store.h"

namespace storylog::etcd {

// Enforces a MetadataGuard by nesting each operation in a transaction. A read stays read-only.
class RequestGuard {
 public:
  // The references must outlive the guard.
  RequestGuard(GatewayClient& client, const MessageCodec& codec, MetadataGuard guard)
      : client_(client), codec_(codec), guard_(std::move(guard)) {}

  // `operation` is kRangeOperation or kTransactionOperation. Yields the reply that it would get by itself.
  void send_request(const Operation& operation, json::object request, Callback<json::object> callback);
  // Yields the reply of a transaction of `operations`.
  void send_operations(json::array operations, Callback<json::object> callback);

  void observe_revision(Revision revision);
  const KnownRevisions& get_revisions() const { return guard_.revisions; }

 private:
  json::array encode_conditions(bool is_revision_marker_current) const;
  Result<json::object> unwrap_reply(const Operation& operation, json::object& reply);
  void handle_mismatch(const std::string& sent_value, json::array operations, const Callback<json::object>& callback);
  void report_violation(Callback<json::object> callback);

  GatewayClient& client_;
  const MessageCodec& codec_;
  MetadataGuard guard_;
};

}  // namespace storylog::etcd
