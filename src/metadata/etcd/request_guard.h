#pragma once

#include <string_view>

#include "metadata/etcd/gateway_client.h"
#include "metadata/etcd/gateway_messages.h"
#include "metadata/guarded_store.h"

namespace storylog::etcd {

// Enforces a MetadataGuard by nesting each operation in a transaction.
//
// etcd before 3.4.42, 3.5.28 and 3.6.9 can answer a read-only request from an old state after a member's pause. So a
// read passes through the Raft log like a write, although it changes nothing and takes no revision.
class RequestGuard {
 public:
  // The references must outlive the guard.
  RequestGuard(GatewayClient& client, const MessageCodec& codec, MetadataGuard guard)
      : client_(client), codec_(codec), guard_(std::move(guard)) {}

  // `operation` is kRangeOperation or kTransactionOperation. Yields the reply that it would get by itself.
  void send_request(const Operation& operation, json::object request, Callback<json::object> callback);
  // Yields the reply of a transaction of `reads`, which may be empty.
  void send_reads(json::array reads, Callback<json::object> callback) {
    send_operations(std::move(reads), RequestKind(), std::move(callback));
  }
  // Sends a range request that bypasses the Raft log, because it would block the member's writes. The reply is only as
  // new as the latest one that this guard has received before the call.
  void send_page_request(json::object request, bool is_expensive, Callback<json::object> callback);

  void observe_revision(Revision revision);
  void observe_changes(const std::vector<KeyChange>& changes);
  const KnownRevisions& get_revisions() const { return guard_.revisions; }

 private:
  enum class Ordering : uint8_t { kLog, kReadIndex, kExpensiveReadIndex };

  struct RequestKind {
    Ordering ordering = Ordering::kLog;
    bool is_write = false;
    // etcd counts the conditions towards the limit of a nested transaction's operations.
    bool has_spare_condition = true;
  };

  void send_nested(const Operation& operation, json::object request, Ordering ordering,
                   Callback<json::object> callback);
  void send_operations(json::array operations, RequestKind kind, Callback<json::object> callback);
  json::array encode_cluster_conditions() const;
  json::array encode_marker_conditions(bool includes_watched_marker) const;
  json::object encode_rollback_mark() const;
  Result<json::object> unwrap_reply(const Operation& operation, json::object& reply);
  void handle_mismatch(const std::string& sent_value, json::array operations, RequestKind kind,
                       const Callback<json::object>& callback);
  // Runs `operation` if etcd has this cluster and no mark.
  void report_violation(json::object operation, Callback<json::object> callback);

  GatewayClient& client_;
  const MessageCodec& codec_;
  MetadataGuard guard_;
  Revision latest_revision_;                 // Of any reply to this process.
  std::optional<KeyChange> watched_marker_;  // The newest of any node.
};

}  // namespace storylog::etcd
