#include "access/token_verifier.h"

#include "metadata/keys.h"
#include "runtime/post_result.h"
#include "tls/token_secret.h"

namespace storylog {
namespace {

constexpr Duration kRefreshInterval = 1s;
// Leaves most of the node's etcd connections to failovers, however many unknown tokens arrive.
constexpr size_t kMaxActiveLookupCount = 16;
constexpr size_t kMaxLookupCount = 4096;
constexpr size_t kMaxIdleLookupCount = 32;  // In each kRefreshInterval.

}  // namespace

TokenVerifier::TokenVerifier(Runtime& runtime, MetadataStore& metadata)
    : runtime_(runtime),
      metadata_(metadata),
      lookups_(kMaxActiveLookupCount),
      refresh_timer_(runtime, kRefreshInterval, [this] { refresh_cache(); }) {}

std::shared_ptr<const TokenRights> TokenVerifier::find_cached_rights(std::string_view token) const {
  const auto cached = is_token(token) ? cache_.find(compute_token_digest(token)) : cache_.end();
  return cached == cache_.end() ? nullptr : cached->second.rights;
}

void TokenVerifier::verify_token(std::string_view token, RightsCallback callback) {
  const auto fail_call = [&](Error error) {
    post_result(runtime_, scope_.bind(std::move(callback)), std::move(error));
  };
  if (!is_token(token)) return fail_call({ErrorCode::kUnauthenticated, "the token is malformed"});
  if (lookups_.get_requests().size() >= kMaxLookupCount)
    return fail_call(make_error(ErrorCode::kUnavailable, "{} tokens wait for verification", kMaxLookupCount));
  join_lookup(compute_token_digest(token), std::move(callback));
}

void TokenVerifier::mark_revoked(const std::vector<std::string>& token_ids) {
  announced_ids_.insert(token_ids.begin(), token_ids.end());
  for (const auto& [digest, cached] : cache_) {
    if (announced_ids_.contains(get_token_id(digest))) cached.rights->mark_revoked();
  }
}

void TokenVerifier::record_use(const TokenRights& rights) {
  if (clock_ == nullptr || !rights.check_validity()) return;
  const Timestamp now = clock_->get_time();
  const TokenDescription& token = rights.get_token();
  if (token.expires_at && now >= *token.expires_at) return apply_expiries();
  last_use_times_[token.id] = now;
}

ListTokenUsesReply TokenVerifier::list_uses(Timestamp since) const {
  if (clock_ == nullptr) return {};
  ListTokenUsesReply reply{.time = clock_->get_time()};
  for (const auto& [id, time] : last_use_times_) {
    if (time >= since) reply.last_use_times.emplace(id, time);
  }
  return reply;
}

void TokenVerifier::join_lookup(const std::string& digest, RightsCallback callback) {
  const auto read_token = [this, digest](const RightsCallback& on_verified) {
    const auto on_read = [=, this, revision = revocation_revision_](const Result<StoredRecord<TokenRecord>>& stored) {
      on_verified(update_cache(digest, revision, stored));
    };
    read_record<TokenRecord>(metadata_, make_token_key(get_token_id(digest)), scope_.bind(on_read));
  };
  lookups_.join_request(digest, read_token, std::move(callback));
}

Result<std::shared_ptr<const TokenRights>> TokenVerifier::update_cache(
    const std::string& digest, Revision revocation_revision, const Result<StoredRecord<TokenRecord>>& stored) {
  if (!stored) return make_error(ErrorCode::kUnavailable, "cannot verify the token: {}", stored.error().message);
  const std::optional<TokenRecord>& record = stored->record;
  if (!record || record->digest != digest) {
    if (const auto cached = cache_.extract(digest)) cached.mapped().rights->mark_revoked();
    return make_error(ErrorCode::kUnauthenticated, "this cluster has no token with id {}", get_token_id(digest));
  }
  if (record->description.expires_at && clock_ == nullptr)
    return Error{ErrorCode::kUnavailable, "cannot verify the token's expiry until the node's clock is synchronized"};
  if (!revocation_watcher_) watch_revocations();
  CachedToken& cached = cache_[digest];
  if (!cached.rights) cached.rights = std::make_shared<TokenRights>(record->description);
  if (record->description.revoked_at || announced_ids_.contains(get_token_id(digest))) cached.rights->mark_revoked();
  cached.revocation_revision = revocation_revision;
  return cached.rights;
}

void TokenVerifier::watch_revocations() {
  const auto on_listing = [this](const KeyListing& listing) {
    for (const KeyValue& entry : listing.entries) apply_revocation(entry.value, entry.revision);
  };
  const auto on_changes = [this](const std::vector<KeyChange>& changes) {
    for (const KeyChange& change : changes) apply_revocation(change.value.value_or(""), change.revision);
  };
  revocation_watcher_.emplace(runtime_, metadata_, std::string(kLastRevocationKey),
                              PrefixWatcher::Handlers{on_listing, on_changes});
}

void TokenVerifier::apply_revocation(const std::string& value, Revision revision) {
  revocation_revision_ = revision;
  const Result<TokenRecord> record = deserialize_versioned<TokenRecord>(value);
  if (const auto cached = record ? cache_.find(record->digest) : cache_.end(); cached != cache_.end())
    cached->second.rights->mark_revoked();
}

void TokenVerifier::apply_expiries() {
  if (clock_ == nullptr) return;
  const Timestamp now = clock_->get_time();
  for (const auto& [digest, cached] : cache_) cached.rights->apply_expiry(now);
}

void TokenVerifier::refresh_cache() {
  apply_expiries();  // It ends the streams that send no request.
  // A watch may have missed an earlier revocation. An idle token stays cached meanwhile, since the store may fail.
  const std::string last_idle_digest = std::exchange(last_idle_digest_, {});
  size_t idle_lookup_count = 0;
  for (auto entry = cache_.begin(); entry != cache_.end();) {
    const auto& [digest, cached] = *entry++;
    if (cached.revocation_revision == revocation_revision_) continue;
    if (cached.rights.use_count() > 1) {
      join_lookup(digest, {});
    } else if (!cached.rights->check_validity()) {
      cache_.erase(std::prev(entry));
    } else if (digest > last_idle_digest && idle_lookup_count < kMaxIdleLookupCount) {
      join_lookup(digest, {});
      if (++idle_lookup_count == kMaxIdleLookupCount) last_idle_digest_ = digest;
    }
  }
}

}  // namespace storylog
