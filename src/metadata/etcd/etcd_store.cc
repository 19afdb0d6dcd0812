#include "metadata/etcd/etcd_store.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "core/secret_file.h"
#include "metadata/etcd/etcd_watch.h"
#include "metadata/etcd/gateway_client.h"
#include "metadata/etcd/request_guard.h"
#include "metadata/keys.h"

namespace storylog {
namespace {

Result<std::optional<KeyValue>> take_first_entry(Result<etcd::RangePage> page) {
  if (!page) return page.error();
  if (page->listing.entries.empty()) return std::nullopt;
  return std::move(page->listing.entries.front());
}

// Each page of a listing shows a revision between the first page's and `result.revision`, and `changes` has every
// change in that interval.
struct PendingListing {
  std::string prefix;
  KeyListing result;
  std::map<std::string, KeyChange> changes;  // The last one of each key.

  void add_changes(const std::vector<KeyChange>& later_changes) {
    for (const KeyChange& change : later_changes) {
      if (change.key.starts_with(prefix)) changes.insert_or_assign(change.key, change);
    }
    result.revision = later_changes.back().revision;
  }

  KeyListing take_result() {
    std::vector<KeyValue>& entries = result.entries;
    if (changes.empty()) return std::move(result);
    std::erase_if(entries, [this](const KeyValue& entry) { return changes.contains(entry.key); });
    const auto unchanged_count = std::ssize(entries);
    for (auto& [key, change] : changes) {
      if (change.value) entries.push_back({key, std::move(*change.value), change.revision});
    }
    std::ranges::inplace_merge(entries, entries.begin() + unchanged_count, {}, &KeyValue::key);
    return std::move(result);
  }
};

// Returns whether the prefix has keys of every story.
bool may_have_many_keys(std::string_view prefix) {
  return prefix.empty() || prefix == kStoryPrefix || prefix == kStoryPathPrefix;
}

class EtcdStore final : public GuardedStore {
 public:
  EtcdStore(Runtime& runtime, Network& transport, const NetworkDecorator& add_tls, const EtcdOptions& options)
      : runtime_(runtime),
        tls_network_(add_tls ? add_tls(transport) : nullptr),
        network_(tls_network_ ? *tls_network_ : transport),
        codec_(options.key_prefix),
        watch_probe_interval_(options.watch_probe_interval),
        client_(runtime, network_, options) {}

  void get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override {
    send_request(etcd::kRangeOperation, codec_.encode_get_request(key),
                 [this, callback = std::move(callback)](const Result<json::object>& reply) {
                   callback(take_first_entry(reply ? codec_.decode_range_reply(*reply) : reply.error()));
                 });
  }

  void get_keys(const std::vector<std::string>& keys, Callback<KeyLookups> callback) override {
    json::array reads;
    for (const std::string& key : keys)
      reads.emplace_back(json::object{}).as_object()[etcd::kRangeOperation.request_field] =
          codec_.encode_get_request(key);
    const auto on_reply = [this, key_count = keys.size(),
                           callback = std::move(callback)](const Result<json::object>& reply) {
      callback(reply ? codec_.decode_lookups_reply(*reply, key_count) : reply.error());
    };
    if (guard_) return guard_->send_reads(std::move(reads), on_reply);
    json::object request;
    request["success"] = std::move(reads);
    client_.send_request(etcd::kTransactionOperation.target, etcd::serialize_request(request), on_reply);
  }

  void list_keys(const std::string& prefix, Callback<KeyListing> callback) override {
    const auto read_pages = [this, prefix, callback = std::move(callback)](const Result<json::object>& barrier) {
      if (!barrier) return callback(barrier.error());
      const auto listing = std::make_shared<PendingListing>(PendingListing{prefix});
      extend_listing(prefix, prefix, listing, [this, listing, callback](const Result<void>& result) {
        listing_watches_.erase(listing.get());
        callback(result ? Result<KeyListing>(listing->take_result()) : result.error());
      });
    };
    if (guard_) return guard_->send_reads({}, read_pages);
    // An expensive request would report an outage late.
    if (may_have_many_keys(prefix))
      return send_request(etcd::kRangeOperation, codec_.encode_get_request(""), read_pages);
    read_pages(json::object());
  }

  void commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) override {
    send_request(etcd::kTransactionOperation, codec_.encode_transaction_request(transaction),
                 [callback = std::move(callback)](const Result<json::object>& reply) {
                   callback(reply ? etcd::MessageCodec::decode_transaction_reply(*reply) : reply.error());
                 });
  }

  std::unique_ptr<MetadataWatch> watch_keys(const std::string& prefix, Revision revision,
                                            Callback<std::vector<KeyChange>> callback) override {
    callback = [this, on_changes = std::move(callback)](Result<std::vector<KeyChange>> changes) {
      if (guard_ && changes) guard_->observe_revision(changes->back().revision);
      on_changes(std::move(changes));
    };
    return std::make_unique<etcd::EtcdWatch>(runtime_, client_, codec_, prefix, revision, watch_probe_interval_,
                                             std::move(callback));
  }

  void set_guard(MetadataGuard guard) override { guard_.emplace(client_, codec_, std::move(guard)); }

  void get_unguarded_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override {
    client_.send_request(etcd::kRangeOperation.target, etcd::serialize_request(codec_.encode_get_request(key)),
                         [this, callback = std::move(callback)](const Result<json::object>& reply) {
                           callback(take_first_entry(reply ? codec_.decode_range_reply(*reply) : reply.error()));
                         });
  }

  KnownRevisions get_known_revisions() const override { return guard_->get_revisions(); }

 private:
  void send_request(const etcd::Operation& operation, json::object request, Callback<json::object> callback) {
    if (guard_) return guard_->send_request(operation, std::move(request), std::move(callback));
    client_.send_request(operation.target, etcd::serialize_request(request), std::move(callback));
  }

  void read_page(json::object request, bool is_expensive, Callback<etcd::RangePage> callback) {
    const auto on_reply = [this, callback = std::move(callback)](const Result<json::object>& reply) {
      callback(reply ? codec_.decode_range_reply(*reply) : reply.error());
    };
    if (guard_) return guard_->send_page_request(std::move(request), is_expensive, on_reply);
    if (is_expensive)
      return client_.send_expensive_request(etcd::kRangeOperation.target, etcd::serialize_request(request), on_reply);
    client_.send_request(etcd::kRangeOperation.target, etcd::serialize_request(request), on_reply);
  }

  // etcd may compact the first page's revision before a long listing ends, so the listing follows a watch. That has all
  // keys, because only a change shows how far a watch has got.
  void watch_listing(const std::shared_ptr<PendingListing>& listing) {
    std::unique_ptr<MetadataWatch>& watch = listing_watches_[listing.get()];
    if (watch) return;
    watch = watch_keys("", listing->result.revision, [this, listing](const Result<std::vector<KeyChange>>& changes) {
      if (changes) return listing->add_changes(*changes);
      listing_watches_.erase(listing.get());
    });
  }

  // Reads the listing's keys from `first_key` on.
  //
  // etcd visits every key of a requested range, whatever the limit, so requesting the whole remainder each time would
  // take quadratic time. A page covers only `page_prefix`: the common prefix of the last full page, which is shortened
  // by one byte whenever it has no further keys.
  void extend_listing(const std::string& page_prefix, const std::string& first_key,
                      const std::shared_ptr<PendingListing>& listing, Callback<void> callback,
                      int remaining_retry_count = 0) {
    constexpr int kMaxPageRetryCount = 3;  // After the first page, whose failure discards no work.
    const auto on_page = [=, this, callback = std::move(callback)](Result<etcd::RangePage> page) {
      if (!page && remaining_retry_count == 0) return callback(page.error());
      if (!page) return extend_listing(page_prefix, first_key, listing, callback, remaining_retry_count - 1);
      if (!listing->result.revision) listing->result.revision = page->listing.revision;
      std::vector<KeyValue>& entries = page->listing.entries;
      const std::string next_key = entries.empty() ? first_key : entries.back().key + '\0';
      std::string next_prefix = page_prefix.substr(0, page_prefix.size() - 1);
      if (page->has_more && !entries.empty()) {
        const std::string& key = entries.front().key;
        next_prefix.assign(key.begin(), std::ranges::mismatch(key, entries.back().key).in1);
        watch_listing(listing);
      }
      std::ranges::move(entries, std::back_inserter(listing->result.entries));
      if (!page->has_more && page_prefix.size() == listing->prefix.size()) return callback({});
      extend_listing(next_prefix, next_key, listing, callback, kMaxPageRetryCount);
    };
    const bool is_expensive = may_have_many_keys(listing->prefix) || !listing->result.entries.empty();
    read_page(codec_.encode_list_request(page_prefix, first_key, listing->result.revision), is_expensive, on_page);
  }

  Runtime& runtime_;
  const std::unique_ptr<Network> tls_network_;
  Network& network_;
  etcd::MessageCodec codec_;
  const Duration watch_probe_interval_;
  etcd::GatewayClient client_;
  std::optional<etcd::RequestGuard> guard_;
  std::map<const PendingListing*, std::unique_ptr<MetadataWatch>> listing_watches_;
};

}  // namespace

std::vector<Setting> EtcdOptions::list_settings() {
  return {
      {"etcd.endpoints", &endpoints, "HOST:PORT of each etcd member's client listener"},
      {"etcd.tls.ca_file", &tls.ca_file, "CA certificate of etcd. If no etcd.tls.* is set, tls.* applies"},
      {"etcd.tls.certificate_file", &tls.certificate_file, "Certificate that the node presents to etcd"},
      {"etcd.tls.key_file", &tls.key_file, "Private key of that certificate"},
      {"etcd.user", &user, "User for an etcd with authentication. Its role needs readwrite on the key prefix"},
      {"etcd.password_file", &password_file, "File that holds the password of that user"},
      {"etcd.key_prefix", &key_prefix, "Prefix of all keys. Clusters that share etcd need different prefixes"},
  };
}

Result<std::unique_ptr<GuardedStore>> create_etcd_store(Runtime& runtime, Network& transport,
                                                        const EtcdOptions& options) {
  if (options.endpoints.empty()) return make_error(ErrorCode::kInvalidArgument, "etcd.endpoints is empty");
  const Result<NetworkDecorator> add_tls = create_tls_decorator(options.tls, TlsPeer::kEtcd);
  if (!add_tls) return make_error(add_tls.error().code, "settings etcd.tls.*: {}", add_tls.error().message);
  if (options.user.empty() != options.password_file.empty()) {
    return Error{ErrorCode::kInvalidArgument, "etcd.user and etcd.password_file must be set together"};
  }
  if (!options.user.empty()) {
    if (auto password = read_secret_file("etcd.password_file", options.password_file); !password)
      return password.error();
  }
  EtcdOptions store_options = options;
  if (!options.key_prefix.ends_with('/')) store_options.key_prefix += '/';
  return std::make_unique<EtcdStore>(runtime, transport, *add_tls, store_options);
}

}  // namespace storylog
