#include "metadata/etcd/etcd_store.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <numeric>

#include "core/secret_file.h"
#include "core/units.h"
#include "metadata/etcd/etcd_watch.h"
#include "metadata/etcd/gateway_client.h"
#include "metadata/etcd/request_guard.h"
#include "metadata/keys.h"
#include "metadata/retired_stories.h"

namespace storylog {
namespace {

constexpr size_t kMinPageKeyCount = 100;
constexpr int kMaxPageRetryCount = 3;  // After the first page, whose failure discards no work.

Result<std::optional<KeyValue>> take_first_entry(Result<etcd::RangePage> page) {
  if (!page) return page.error();
  if (page->listing.entries.empty()) return std::nullopt;
  return std::move(page->listing.entries.front());
}

// Consecutive keys of a listing, whose pages are read one after another.
struct ListingPart {
  std::string end_key;  // Empty in the last part.
  std::vector<KeyValue> entries;
  size_t page_key_count = etcd::kMaxPageKeyCount;

  // A page is in memory several times until it is decoded, so one of large values gets fewer keys.
  void add_page(std::vector<KeyValue> page) {
    constexpr size_t kPageValueBytes = kMiB;
    size_t value_bytes = 1;
    for (const KeyValue& entry : page) value_bytes += entry.value.size();
    if (!page.empty())
      page_key_count =
          std::clamp(kPageValueBytes * page.size() / value_bytes, kMinPageKeyCount, etcd::kMaxPageKeyCount);
    std::ranges::move(page, std::back_inserter(entries));
  }
};

// Each page of a listing shows a revision between the first page's and `result.revision`, and `changes` has every
// change in that interval.
struct PendingListing {
  std::string prefix;
  Callback<KeyListing> callback;  // Empty once it has run.
  std::vector<ListingPart> parts = {{}};
  size_t finished_part_count = 0;
  Revision first_revision;
  std::vector<Callback<KeyListing>> story_callbacks;  // Of the listings of kStoryPrefix that this one answers too.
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
    entries = std::move(parts.front().entries);
    entries.reserve(std::transform_reduce(parts.begin() + 1, parts.end(), entries.size(), std::plus(),
                                          [](const ListingPart& part) { return part.entries.size(); }));
    for (size_t index = 1; index < parts.size(); ++index) {
      std::vector<KeyValue> part_entries = std::move(parts[index].entries);
      std::ranges::move(part_entries, std::back_inserter(entries));
    }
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

KeyListing select_stories(const KeyListing& listing) {
  const auto first = std::ranges::lower_bound(listing.entries, kStoryPrefix, {}, &KeyValue::key);
  const auto is_story = [](const KeyValue& entry) { return entry.key.starts_with(kStoryPrefix); };
  return {listing.revision, {first, std::partition_point(first, listing.entries.end(), is_story)}};
}

// Returns whether the prefix has keys of every story.
bool may_have_many_keys(std::string_view prefix) {
  return prefix.empty() || prefix == kStoryPrefix || prefix == kStoryPathPrefix || prefix == "catalog/";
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
      const auto listing = std::make_shared<PendingListing>(PendingListing{prefix, callback});
      if (prefix == kRetiredPathPrefix) listing->parts.front().page_key_count = kMinPageKeyCount;
      extend_listing(listing, 0, prefix, prefix, 0);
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
      if (guard_ && changes) guard_->observe_changes(*changes);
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

  // Reads the keys of the listing's part from `first_key` on.
  //
  // etcd visits every key of a requested range, whatever the limit, so requesting the whole remainder each time would
  // take quadratic time. A page covers only `page_prefix`: the common prefix of the last full page, which is shortened
  // by one byte whenever it has no further keys.
  void extend_listing(const std::shared_ptr<PendingListing>& listing, size_t part_index, const std::string& page_prefix,
                      const std::string& first_key, int remaining_retry_count = kMaxPageRetryCount) {
    const auto on_page = [=, this](Result<etcd::RangePage> page) {
      if (!listing->callback) return;
      if (!page && remaining_retry_count == 0) return finish_listing(*listing, page.error());
      if (!page) return extend_listing(listing, part_index, page_prefix, first_key, remaining_retry_count - 1);
      const bool is_first_page = !listing->result.revision;
      if (is_first_page) listing->first_revision = listing->result.revision = page->listing.revision;
      if (page->has_more && join_divided_listing(*listing)) return;
      std::vector<KeyValue>& entries = page->listing.entries;
      const std::string next_key = entries.empty() ? first_key : entries.back().key + '\0';
      std::string next_prefix = page_prefix.substr(0, page_prefix.size() - 1);
      if (page->has_more && !entries.empty()) {
        const std::string& key = entries.front().key;
        next_prefix.assign(key.begin(), std::ranges::mismatch(key, entries.back().key).in1);
        watch_listing(listing);
        if (is_first_page) divide_listing(listing, next_key);
      }
      ListingPart& part = listing->parts[part_index];
      part.add_page(std::move(entries));
      const bool reaches_end =
          part.end_key.empty() ? page_prefix.size() == listing->prefix.size() : part.end_key.starts_with(page_prefix);
      if (page->has_more || !reaches_end) return extend_listing(listing, part_index, next_prefix, next_key);
      if (++listing->finished_part_count == listing->parts.size()) finish_listing(*listing, listing->take_result());
    };
    const bool is_expensive = may_have_many_keys(listing->prefix) || listing->result.revision;
    const ListingPart& part = listing->parts[part_index];
    read_page(
        codec_.encode_list_request(page_prefix, first_key, listing->result.revision, part.end_key, part.page_key_count),
        is_expensive, on_page);
  }

  // etcd encodes a page on one core, so a starting node reads the three keys of all stories concurrently. Nothing waits
  // for the later, periodic listings.
  void divide_listing(const std::shared_ptr<PendingListing>& listing, const std::string& next_key) {
    constexpr Duration kStartDuration = 10min;
    if (!listing->prefix.empty() || runtime_.get_monotonic_time() > start_time_ + kStartDuration) return;
    for (const std::string_view boundary : {kStoryPrefix, kStoryPathPrefix}) {
      if (boundary <= next_key) continue;
      listing->parts.back().end_key = boundary;
      listing->parts.emplace_back();
    }
    divided_listing_ = listing;
    for (size_t index = 1; index < listing->parts.size(); ++index) {
      const std::string& first_key = listing->parts[index - 1].end_key;
      extend_listing(listing, index, first_key, first_key);
    }
  }

  // A starting coordinator would otherwise read the stories' records twice: for its cache, and for its mirror.
  bool join_divided_listing(PendingListing& listing) {
    const std::shared_ptr<PendingListing> divided = divided_listing_.lock();
    if (listing.prefix != kStoryPrefix || !divided || !divided->callback ||
        divided->result.revision < listing.first_revision)
      return false;
    divided->story_callbacks.push_back(std::exchange(listing.callback, nullptr));
    listing_watches_.erase(&listing);
    return true;
  }

  void finish_listing(PendingListing& listing, Result<KeyListing> result) {
    listing_watches_.erase(&listing);
    const Callback<KeyListing> callback = std::exchange(listing.callback, nullptr);
    for (Callback<KeyListing>& story_callback : listing.story_callbacks) {
      const auto stories =
          std::make_shared<Result<KeyListing>>(result ? Result<KeyListing>(select_stories(*result)) : result.error());
      runtime_.post_task(
          scope_.bind([stories, on_listed = std::move(story_callback)] { on_listed(std::move(*stories)); }));
    }
    callback(std::move(result));
  }

  Runtime& runtime_;
  const MonotonicTime start_time_ = runtime_.get_monotonic_time();
  const std::unique_ptr<Network> tls_network_;
  Network& network_;
  etcd::MessageCodec codec_;
  const Duration watch_probe_interval_;
  etcd::GatewayClient client_;
  std::optional<etcd::RequestGuard> guard_;
  std::map<const PendingListing*, std::unique_ptr<MetadataWatch>> listing_watches_;
  std::weak_ptr<PendingListing> divided_listing_;
  CallbackScope scope_;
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
