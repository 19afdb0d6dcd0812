#pragma once

#include <algorithm>
#include <string_view>

#include "metadata/etcd/gateway_client.h"
#include "metadata/etcd/gateway_messages.h"
#include "metadata/guarded_store.h"

namespace storylog::etcd {

// Enforces a MetadataGuard by nesting each operation in a transaction. A read stays read-only, and fails if its
// reply is older than a revision that was observed or required before it began.
class RequestGuard {
 public:
  // The references must outlive the guard.
  RequestGuard(GatewayClient& client, const MessageCodec& codec, MetadataGuard guard)
      : client_(client), codec_(codec), guard_(std::move(guard)) {}

  // `operation` is kRangeOperation or kTransactionOperation. Yields the reply that it would get by itself.
  void send_request(const Operation& operation, json::object request, Callback<json::object> callback);
  // Yields the reply of a transaction of `reads`.
  void send_reads(json::array reads, Callback<json::object> callback) {
    send_operations(std::move(reads), min_read_revision_, std::move(callback));
  }

  void observe_revision(Revision revision);
  void require_revision(Revision revision) { min_read_revision_ = std::max(min_read_revision_, revision); }
  const KnownRevisions& get_revisions() const { return guard_.revisions; }

 private:
  void send_operations(json::array operations, Revision min_revision, Callback<json::object> callback);
  json::array encode_conditions(bool is_revision_marker_current) const;
  Result<json::object> unwrap_reply(const Operation& operation, json::object& reply);
  void handle_mismatch(const std::string& sent_value, json::array operations, Revision min_revision,
                       const Callback<json::object>& callback);
  void report_violation(Callback<json::object> callback);

  GatewayClient& client_;
  const MessageCodec& codec_;
  MetadataGuard guard_;
  Revision min_read_revision_;
};

}  // namespace storylog::etcd
