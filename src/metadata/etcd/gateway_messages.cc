#include "metadata/etcd/gateway_messages.h"

#include <algorithm>
#include <array>

#include "json/base64.h"

namespace storylog::etcd {
namespace {

constexpr int kGrpcInvalidArgument = 3;
constexpr int kGrpcPermissionDenied = 7;
constexpr int kGrpcResourceExhausted = 8;
constexpr int kGrpcOutOfRange = 11;
constexpr int kGrpcUnauthenticated = 16;

// The errors that a new token resolves, apart from those with kGrpcUnauthenticated. The last is that of early 3.4.
constexpr std::array<std::string_view, 3> kTokenErrorMessages = {
    "etcdserver: user name is empty", "etcdserver: revision of auth store is old", "auth: revision in header is old"};

// The gateway writes 64-bit integers as strings, and omits fields that are zero, false or empty.
// These accessors throw if a field has another type.

Revision get_revision(const json::object& object, std::string_view name) {
  return {object.contains(name) ? std::stoull(object.at(name).as_string().c_str()) : 0};
}

bool get_flag(const json::object& object, std::string_view name) {
  return object.contains(name) && object.at(name).as_bool();
}

std::string_view get_text(const json::object& object, std::string_view name) {
  return object.contains(name) ? std::string_view(object.at(name).as_string()) : "";
}

std::span<const json::value> get_elements(const json::object& object, std::string_view name) {
  if (!object.contains(name)) return {};
  return object.at(name).as_array();
}

Revision get_header_revision(const json::object& reply) {
  return get_revision(reply.at("header").as_object(), "revision");
}

// Version 1 of the gateway library, in etcd 3.4 and 3.5, writes {"error": TEXT, "code", "message"} in a response and
// {"error": {"grpc_code", "message"}} in a stream. Version 2, in etcd 3.6 and Debian's 3.5, writes {"code", "message"}
// and {"error": {"code", "message"}}.
GatewayError decode_error(const json::object& reply) {
  const json::value* nested_status = reply.if_contains("error");
  const json::object& status =
      nested_status != nullptr && nested_status->is_object() ? nested_status->get_object() : reply;
  const json::value& code = status.at(status.contains("grpc_code") ? "grpc_code" : "code");
  const Error error{ErrorCode::kUnavailable, std::string(get_text(status, "message"))};
  // A member that is behind with applying its log uses the status code of an exceeded quota.
  if (error.message == "etcdserver: too many requests") return {error};
  if (code == kGrpcUnauthenticated || std::ranges::count(kTokenErrorMessages, error.message) > 0) {
    return {.error = error, .needs_token = true};
  }
  if (error.message.ends_with("required revision has been compacted"))
    return {.error = error, .is_retryable = false, .is_compacted = true};
  if (code == kGrpcInvalidArgument) return {{ErrorCode::kInvalidArgument, error.message}, false};
  if (code == kGrpcPermissionDenied) {
    return {{error.code, error.message + "; etcd.user needs a role with readwrite on etcd.key_prefix"}, false};
  }
  return {error, code != kGrpcResourceExhausted && error.message != "etcdserver: authentication is not enabled" &&
                     code != kGrpcOutOfRange};
}

// The body is from etcd's HTTP server or from a proxy, and not from the gateway.
GatewayError describe_unexpected_response(unsigned http_status, std::string_view body) {
  constexpr size_t kMaxQuotedBytes = 200;
  std::string_view advice;
  if (body.starts_with("404 page not found")) advice = "; etcd needs enable-grpc-gateway: true";
  if (body.starts_with("CommonName")) advice = "; with authentication, etcd.tls.certificate_file must have no CN";
  return {.error = make_error(ErrorCode::kUnavailable, "unexpected reply with HTTP status {}: {:?}{}", http_status,
                              body.substr(0, kMaxQuotedBytes), advice),
          .is_misconfiguration = !advice.empty()};
}

}  // namespace

SharedBytes serialize_request(const json::object& request) { return SharedBytes(json::serialize(request)); }

Error make_malformed_reply_error(const std::exception& exception) {
  return make_error(ErrorCode::kUnavailable, "malformed etcd reply: {}", exception.what());
}

Result<json::object, GatewayError> parse_reply(unsigned http_status, std::string_view body) try {
  json::object reply = std::move(json::parse(body).as_object());
  if (http_status != kHttpOk || reply.contains("error")) return decode_error(reply);
  return reply;
} catch (const std::exception&) {
  return describe_unexpected_response(http_status, body);
}

uint64_t decode_raft_term(const json::object& reply) try {
  return get_revision(reply.at("header").as_object(), "raft_term").value;
} catch (const std::exception&) {
  return 0;
}

Result<std::string> decode_authentication_reply(const json::object& reply) try {
  const std::string_view token = reply.at("token").as_string();
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (std::ranges::all_of(token, is_visible)) return std::string(token);
  return Error{ErrorCode::kUnavailable, "malformed etcd reply: the token is not valid in an HTTP header"};
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

json::object MessageCodec::encode_get_request(std::string_view key) const { return {{"key", encode_key(key)}}; }

json::object MessageCodec::encode_list_request(std::string_view prefix, std::string_view first_key, Revision revision,
                                               std::string_view end_key, size_t key_count) const {
  return {
      {"key", encode_key(first_key)},
      {"range_end", !end_key.empty() && end_key.starts_with(prefix) ? encode_key(end_key) : encode_prefix_end(prefix)},
      {"revision", revision.value},
      {"limit", key_count}};
}

json::object MessageCodec::encode_transaction_request(const Transaction& transaction) const {
  json::array comparisons;
  for (const auto& [key, revision] : transaction.conditions) {
    comparisons.push_back(json::object{
        {"key", encode_key(key)}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", revision.value}});
  }
  json::array operations;
  for (const auto& [key, value] : transaction.writes) {
    json::object operation{{"key", encode_key(key)}};
    if (value) operation["value"] = encode_base64(*value);
    operations.push_back(json::object{{value ? "request_put" : "request_delete_range", std::move(operation)}});
  }
  return {{"compare", std::move(comparisons)}, {"success", std::move(operations)}};
}

SharedBytes MessageCodec::encode_probe_request(Revision revision) const {
  return serialize_request({{"key", encode_key("")}, {"serializable", true}, {"revision", revision.value}});
}

SharedBytes MessageCodec::encode_watch_request(std::string_view prefix, Revision first_revision) const {
  const json::object request{
      {"key", encode_key(prefix)}, {"range_end", encode_prefix_end(prefix)}, {"start_revision", first_revision.value}};
  return serialize_request({{"create_request", request}});
}

Result<RangePage> MessageCodec::decode_range_reply(const json::object& reply) const try {
  RangePage page{.listing = {.revision = get_header_revision(reply)}, .has_more = get_flag(reply, "more")};
  for (const json::value& entry : get_elements(reply, "kvs")) {
    page.listing.entries.push_back(decode_entry(entry.as_object()));
  }
  return page;
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

Result<KeyLookups> MessageCodec::decode_lookups_reply(const json::object& reply, size_t key_count) const try {
  KeyLookups entries(key_count);
  for (size_t index = 0; index < key_count; ++index) {
    const json::object& range = reply.at("responses").at(index).at(kRangeOperation.response_field).as_object();
    for (const json::value& entry : get_elements(range, "kvs")) entries[index] = decode_entry(entry.as_object());
  }
  return entries;
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

Result<std::optional<Revision>> MessageCodec::decode_transaction_reply(const json::object& reply) try {
  const Revision revision = get_header_revision(reply);
  return get_flag(reply, "succeeded") ? std::optional(revision) : std::nullopt;
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

Result<std::vector<KeyChange>> MessageCodec::decode_watch_reply(const json::object& reply) const try {
  const json::object& result = reply.at("result").as_object();
  if (const Revision compacted = get_revision(result, "compact_revision")) {
    return make_error(ErrorCode::kExpired, "the history before revision={} is compacted", compacted);
  }
  if (get_flag(result, "canceled")) {
    return make_error(ErrorCode::kUnavailable, "cancelled by the server: {}", get_text(result, "cancel_reason"));
  }
  std::vector<KeyChange> changes;
  for (const json::value& event : get_elements(result, "events")) {
    KeyValue entry = decode_entry(event.at("kv").as_object());
    changes.push_back({.key = std::move(entry.key), .revision = entry.revision});
    if (get_text(event.as_object(), "type") != "DELETE") changes.back().value = std::move(entry.value);
  }
  return changes;
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

std::string MessageCodec::encode_key(std::string_view key) const {
  return encode_base64(std::string(key_prefix_).append(key));
}

// Returns the lowest key above all keys with `prefix`.
std::string MessageCodec::encode_prefix_end(std::string_view prefix) const {
  std::string end = std::string(key_prefix_).append(prefix);
  while (end.back() == '\xff') end.pop_back();  // Stops at the '/' that ends key_prefix_.
  ++end.back();
  return encode_base64(end);
}

KeyValue MessageCodec::decode_entry(const json::object& entry) const {
  return {.key = decode_base64(get_text(entry, "key"))->substr(key_prefix_.size()),
          .value = *decode_base64(get_text(entry, "value")),
          .revision = get_revision(entry, "mod_revision")};
}

}  // namespace storylog::etcd
