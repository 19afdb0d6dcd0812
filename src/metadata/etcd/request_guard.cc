#include "metadata/etcd/request_guard.h"

#include <algorithm>

#include "json/base64.h"

namespace storylog::etcd {
namespace {

json::object encode_put(const std::string& encoded_key, std::string_view value) {
  return {{"request_put", json::object{{"key", encoded_key}, {"value", encode_base64(value)}}}};
}

json::object encode_revision_condition(const std::string& encoded_key, const char* relation, int64_t revision) {
  return {{"key", encoded_key}, {"target", "MOD"}, {"result", relation}, {"mod_revision", revision}};
}

}  // namespace

void RequestGuard::send_request(const Operation& operation, json::object request, Callback<json::object> callback) {
  send_nested(operation, std::move(request), Ordering::kLog, std::move(callback));
}

void RequestGuard::send_page_request(json::object request, bool is_expensive, Callback<json::object> callback) {
  send_nested(kRangeOperation, std::move(request), is_expensive ? Ordering::kExpensiveReadIndex : Ordering::kReadIndex,
              std::move(callback));
}

void RequestGuard::send_nested(const Operation& operation, json::object request, Ordering ordering,
                               Callback<json::object> callback) {
  const auto is_full = [](const json::key_value_pair& field) {
    return field.value().is_array() && field.value().get_array().size() >= Transaction::kMaxOperationCount;
  };
  const RequestKind kind{ordering, operation.is_write, std::ranges::none_of(request, is_full)};
  json::array operations;
  operations.emplace_back(json::object{}).as_object()[operation.request_field] = std::move(request);
  if (operation.is_write) operations.push_back(encode_put(codec_.encode_key(guard_.revision_marker_key), ""));
  send_operations(std::move(operations), kind,
                  [this, operation, callback = std::move(callback)](Result<json::object> reply) {
                    callback(reply ? unwrap_reply(operation, *reply) : reply.error());
                  });
}

void RequestGuard::send_operations(json::array operations, RequestKind kind, Callback<json::object> callback) {
  const bool is_logged = kind.ordering == Ordering::kLog;
  json::array conditions = encode_cluster_conditions();
  for (json::value& condition : encode_marker_conditions(is_logged && kind.has_spare_condition))
    conditions.push_back(std::move(condition));
  const auto request = std::make_shared<json::object>();
  (*request)["compare"] = std::move(conditions);
  (*request)["success"] = std::move(operations);
  // The key never exists. Unlike a put, a deletion is also allowed while etcd has its space alarm.
  if (is_logged)
    (*request)["failure"].emplace_array().push_back(
        json::object{{"request_delete_range", codec_.encode_get_request("")}});
  const Revision min_revision =
      is_logged ? Revision{guard_.revisions.observed.value + (kind.is_write ? 1 : 0)} : latest_revision_;
  const auto on_reply = [this, request, kind, min_revision, sent_value = guard_.cluster_value,
                         callback = std::move(callback)](Result<json::object> reply) {
    const Result<std::optional<Revision>> revision =
        reply ? MessageCodec::decode_transaction_reply(*reply) : reply.error();
    if (!revision) return callback(revision.error());
    if (!*revision) return handle_mismatch(sent_value, request->at("success").as_array(), kind, callback);
    // Other nodes' writes will soon conceal this evidence, so the mark does not depend on it.
    if (**revision < min_revision && kind.ordering == Ordering::kLog)
      return report_violation(encode_rollback_mark(), callback);
    if (**revision < min_revision) {
      const Error error =
          make_error(ErrorCode::kUnavailable, "etcd at {} answered from revision={}, before revision={}",
                     client_.get_last_endpoint(), **revision, min_revision);
      client_.prefer_next_endpoint();
      return callback(error);
    }
    observe_revision(**revision);
    callback(std::move(reply));
  };
  if (kind.ordering == Ordering::kExpensiveReadIndex)
    return client_.send_expensive_request(kTransactionOperation.target, serialize_request(*request), on_reply);
  client_.send_request(kTransactionOperation.target, serialize_request(*request), on_reply);
}

// A finalized upgrade changes the cluster's record, which must fail no request.
void RequestGuard::handle_mismatch(const std::string& sent_value, json::array operations, RequestKind kind,
                                   const Callback<json::object>& callback) {
  const auto on_read = [=, this, operations = std::move(operations)](const Result<json::object>& reply) {
    const Result<RangePage> page = reply ? codec_.decode_range_reply(*reply) : reply.error();
    if (!page) return callback(page.error());
    const std::vector<KeyValue>& entries = page->listing.entries;
    if (entries.empty() || entries.front().value == sent_value || !guard_.adopt_cluster_value(entries.front().value)) {
      // The transaction repeats the check, because it may reach a member of another, intact etcd cluster.
      json::object check{{"compare", encode_marker_conditions(true)}};
      check["failure"].emplace_array().push_back(encode_rollback_mark());
      return report_violation({{kTransactionOperation.request_field, std::move(check)}}, callback);
    }
    guard_.cluster_value = entries.front().value;
    send_operations(operations, kind, callback);
  };
  client_.send_request(kRangeOperation.target, serialize_request(codec_.encode_get_request(guard_.cluster_key)),
                       on_read);
}

void RequestGuard::observe_revision(Revision revision) {
  guard_.revisions.observed = std::max(guard_.revisions.observed, revision);
  latest_revision_ = std::max(latest_revision_, revision);
}

void RequestGuard::observe_changes(const std::vector<KeyChange>& changes) {
  for (const KeyChange& change : changes) {
    const bool is_newest = !watched_marker_ || change.revision > watched_marker_->revision;
    if (is_newest && change.value && change.key.starts_with(kRevisionMarkerPrefix)) watched_marker_ = change;
  }
  observe_revision(changes.back().revision);
}

json::array RequestGuard::encode_cluster_conditions() const {
  const json::object cluster_condition{{"key", codec_.encode_key(guard_.cluster_key)},
                                       {"target", "VALUE"},
                                       {"result", "EQUAL"},
                                       {"value", encode_base64(guard_.cluster_value)}};
  return {cluster_condition, encode_revision_condition(codec_.encode_key(guard_.rollback_key), "EQUAL", 0)};
}

json::array RequestGuard::encode_marker_conditions(bool includes_watched_marker) const {
  json::array conditions;
  const auto require_revision = [&](const std::string& key, Revision revision) {
    conditions.push_back(
        encode_revision_condition(codec_.encode_key(key), "GREATER", static_cast<int64_t>(revision.value) - 1));
  };
  require_revision(guard_.revision_marker_key, guard_.revisions.written);
  if (includes_watched_marker && watched_marker_) require_revision(watched_marker_->key, watched_marker_->revision);
  return conditions;
}

json::object RequestGuard::encode_rollback_mark() const {
  return encode_put(codec_.encode_key(guard_.rollback_key), guard_.revision_marker_key);
}

Result<json::object> RequestGuard::unwrap_reply(const Operation& operation, json::object& reply) try {
  const Revision revision = MessageCodec::decode_transaction_reply(reply)->value();
  if (operation.is_write) guard_.revisions.written = std::max(guard_.revisions.written, revision);
  json::value& response = reply.at("responses").as_array().at(0);
  json::object nested_reply = std::move(response.as_object().at(operation.response_field).as_object());
  nested_reply["header"] = reply.at("header");  // A nested transaction has an empty one.
  return nested_reply;
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

void RequestGuard::report_violation(json::object operation, Callback<json::object> callback) {
  json::array operations;
  operations.push_back(std::move(operation));
  const Error error = make_error(ErrorCode::kUnavailable,
                                 "refusing etcd at {}: it is empty, rolled back or another cluster's; this node last "
                                 "wrote revision={} and saw revision={}; see docs/operator/runbook.md#recover-etcd",
                                 client_.get_last_endpoint(), guard_.revisions.written, guard_.revisions.observed);
  client_.send_request(
      kTransactionOperation.target,
      serialize_request({{"compare", encode_cluster_conditions()}, {"success", std::move(operations)}}),
      [this, error, callback = std::move(callback)](const Result<json::object>&) {
        client_.prefer_next_endpoint();
        guard_.on_violation(error);
        callback(error);
      });
}

}  // namespace storylog::etcd
