// The JSON forms of etcd's v3 requests and replies.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "json/json.h"
#include "metadata/metadata_store.h"

namespace storylog::etcd {

constexpr std::string_view kAuthenticationTarget = "/v3/auth/authenticate";
constexpr unsigned kHttpOk = 200;

struct GatewayError {
  Error error;
  bool is_retryable = true;
  bool needs_token = false;  // The request had no authentication token, or one that the member no longer accepts.
  bool is_misconfiguration = false;  // Another member may answer, but an operator must correct this one or the node.
  bool is_compacted = false;         // The request names a compacted revision.
};

// The names of an operation: as a request of its own, and nested in a transaction.
struct Operation {
  std::string_view target;
  std::string_view request_field;
  std::string_view response_field;
  bool is_write = false;
};

constexpr Operation kRangeOperation{"/v3/kv/range", "request_range", "response_range", false};
constexpr Operation kTransactionOperation{"/v3/kv/txn", "request_txn", "response_txn", true};

SharedBytes serialize_request(const json::object& request);

Error make_malformed_reply_error(const std::exception& exception);

// Parses a response, or one line of a stream. Any status but 200 is an error, whatever the body contains. A stream has
// sent its status before it fails, so a line with the field "error" is an error too.
Result<json::object, GatewayError> parse_reply(unsigned http_status, std::string_view body);

// Returns zero if the reply has no valid term.
uint64_t decode_raft_term(const json::object& reply);
Result<std::string> decode_authentication_reply(const json::object& reply);

constexpr size_t kMaxPageKeyCount = 1000;

struct RangePage {
  KeyListing listing;  // Its revision is the store's current one, even if the request named another.
  bool has_more = false;
};

// Adds the cluster's key prefix to the keys of requests, and removes it from the keys of replies.
class MessageCodec {
 public:
  // `key_prefix` ends with '/'.
  explicit MessageCodec(std::string key_prefix) : key_prefix_(std::move(key_prefix)) {}

  json::object encode_get_request(std::string_view key) const;
  // Requests one page of the keys with `prefix`, from `first_key` on. A zero `revision` means the current one.
  // An `end_key` that has `prefix` excludes itself and all later keys.
  json::object encode_list_request(std::string_view prefix, std::string_view first_key, Revision revision,
                                   std::string_view end_key = {}, size_t key_count = kMaxPageKeyCount) const;
  json::object encode_transaction_request(const Transaction& transaction) const;
  // A range request that tests a member. A status request would need the root role since etcd 3.5. It fails if a
  // nonzero `revision` is compacted.
  SharedBytes encode_probe_request(Revision revision = {}) const;
  SharedBytes encode_watch_request(std::string_view prefix, Revision first_revision) const;

  Result<RangePage> decode_range_reply(const json::object& reply) const;
  // `reply` is that of a transaction of `key_count` get requests.
  Result<KeyLookups> decode_lookups_reply(const json::object& reply, size_t key_count) const;
  static Result<std::optional<Revision>> decode_transaction_reply(const json::object& reply);
  // Returns an error if the reply ends the watch.
  Result<std::vector<KeyChange>> decode_watch_reply(const json::object& reply) const;

  std::string encode_key(std::string_view key) const;

 private:
  std::string encode_prefix_end(std::string_view prefix) const;
  KeyValue decode_entry(const json::object& entry) const;

  std::string key_prefix_;
};

}  // namespace storylog::etcd
