#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "metadata/prefix_watcher.h"
#include "metadata/records.h"
#include "rpc/token_rights.h"
#include "runtime/cluster_clock.h"
#include "runtime/periodic_timer.h"
#include "runtime/request_coalescer.h"
#include "schema/token_messages.h"

namespace storylog {

// Finds the rights of tokens in the metadata store, and caches them. It watches the one key that every
// revocation writes, and after a change it reads the cached tokens again. While the store is unreachable, cached
// tokens stay valid, unless they expire or mark_revoked is called.
class TokenVerifier {
 public:
  using RightsCallback = Callback<std::shared_ptr<const TokenRights>>;

  TokenVerifier(Runtime& runtime, MetadataStore& metadata);

  // `clock` is synchronized. Before this call, no use is recorded, and a token that can expire is kUnavailable.
  void set_clock(ClusterClock& clock) { clock_ = &clock; }

  // Returns null unless the token is cached. The rights reflect past and future revocations and expiries.
  std::shared_ptr<const TokenRights> find_cached_rights(std::string_view token) const;
  // Reads the rights from the store. Yields kUnauthenticated for an unknown token, and kUnavailable without an answer.
  void verify_token(std::string_view token, RightsCallback callback);
  void mark_revoked(const std::vector<std::string>& token_ids);

  // Call it for each request. It applies an expiry that is due, and otherwise the use of a valid token is recorded.
  void record_use(const TokenRights& rights);
  ListTokenUsesReply list_uses(Timestamp since) const;

 private:
  struct CachedToken {
    std::shared_ptr<TokenRights> rights;
    Revision revocation_revision;  // The record was read after this revocation.
  };

  void join_lookup(const std::string& digest, RightsCallback callback);
  Result<std::shared_ptr<const TokenRights>> update_cache(const std::string& digest, Revision revocation_revision,
                                                          const Result<StoredRecord<TokenRecord>>& stored);
  void watch_revocations();
  void apply_revocation(const std::string& value, Revision revision);
  void refresh_cache();
  void apply_expiries();

  Runtime& runtime_;
  MetadataStore& metadata_;
  ClusterClock* clock_ = nullptr;
  std::unordered_map<std::string, Timestamp> last_use_times_;  // By id.
  std::map<std::string, CachedToken> cache_;                   // By digest. Holds only tokens that exist.
  RequestCoalescer<std::string, std::shared_ptr<const TokenRights>> lookups_;  // By digest.
  std::set<std::string> announced_ids_;  // They also apply to a lookup that was answered before the revocation.
  Revision revocation_revision_;
  std::string last_idle_digest_;                     // The next refresh continues after it.
  std::optional<PrefixWatcher> revocation_watcher_;  // Starts with the first cached token.
  PeriodicTimer refresh_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
