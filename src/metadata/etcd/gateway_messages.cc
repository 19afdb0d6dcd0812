#include "metadata/etcd/gateway_messages.h"

#include "json/base64.h"

namespace storylog::etcd {
namespace {

constexpr size_t kPageKeyCount = 1000;

// The gRPC status codes that a repeated request would get again.
constexpr int kGrpcInvalidArgument = 3;
constexpr int kGrpcResourceExhausted = 8;
constexpr int kGrpcOutOfRange = 11;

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

GatewayError decode_error(const json::object& reply) {
  // Streams nest the status; other replies have it at the top level.
  const bool is_nested = reply.at("error").is_object();
  const json::object& status = is_nested ? reply.at("error").as_object() : reply;
  const json::value& code = status.at(is_nested ? "grpc_code" : "code");
  const std::string_view message = get_text(status, "message");
  // A member that is behind with applying its log uses the status code of an exceeded quota.
  if (message == "etcdserver: too many requests") return {.error = {ErrorCode::kUnavailable, std::string(message)}};
  return {.error = {code == kGrpcInvalidArgument ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
                    std::string(message)},
          .is_retryable = code != kGrpcInvalidArgument && code != kGrpcResourceExhausted && code != kGrpcOutOfRange};
}

}  // namespace

SharedBytes serialize_request(const json::object& request) { return SharedBytes(json::serialize(request)); }

Error make_malformed_reply_error(const std::exception& exception) {
  return make_error(ErrorCode::kUnavailable, "malformed etcd reply: {}", exception.what());
}

Result<json::object, GatewayError> parse_reply(std::string_view body) try {
  json::object reply = std::move(json::parse(body).as_object());
  if (reply.contains("error")) return decode_error(reply);
  return reply;
} catch (const std::exception&) {
  constexpr size_t kMaxQuotedBytes = 200;
  return GatewayError{make_error(ErrorCode::kUnavailable, "unexpected reply: {:?}", body.substr(0, kMaxQuotedBytes))};
}

json::object MessageCodec::encode_get_request(std::string_view key) const { return {{"key", encode_key(key)}}; }

json::object MessageCodec::encode_list_request(std::string_view prefix, std::string_view first_key,
                                               Revision revision) const {
  return {{"key", encode_key(first_key)},
          {"range_end", encode_prefix_end(prefix)},
          {"revision", revision.value},
          {"limit", kPageKeyCount}};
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

Result<std::optional<Revision>> MessageCodec::decode_transaction_reply(const json::object& reply) try {
  const Revision revision = get_header_revision(reply);
  return get_flag(reply, "succeeded") ? std::optional(revision) : std::nullopt;
} catch (const std::exception& exception) {
  return make_malformed_reply_error(exception);
}

Result<std::vector<KeyChange>> MessageCodec::decode_watch_reply(const json::object& reply) const try {
  const json::object& result = reply.at("result").as_object();
  if (const Revision compacted = get_revision(result, "compact_revision")) {
    return make_error(ErrorCode::kUnavailable, "the history before revision={} is compacted", compacted);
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
