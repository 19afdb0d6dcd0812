#pragma once

#include <map>
#include <set>
#include <string>

#include "metadata/prefix_watcher.h"
#include "rpc/rpc_client.h"
#include "runtime/callback_scope.h"
#include "runtime/periodic_timer.h"

namespace storylog {

// Tells every node of all revocations directly, until it answers. A node that is cut off from the metadata store keeps
// its cached tokens, because it cannot tell that from an outage of the store. Each coordinator runs an announcer, which
// takes its state from the store, so a revocation reaches every node that any coordinator reaches.
class RevocationAnnouncer {
 public:
  RevocationAnnouncer(Runtime& runtime, MetadataStore& metadata);

  // Reads the tokens and nodes without waiting for the watch, and then calls `callback`.
  void refresh_state(Callback<void> callback);

 private:
  void read_nodes(Callback<void> callback);
  void send_announcements();

  Runtime& runtime_;
  MetadataStore& metadata_;
  RpcClient client_;
  std::set<std::string> revoked_ids_;           // It only grows, so its size is its version.
  std::map<Address, size_t> confirmed_counts_;  // For each node, the size of revoked_ids_ that it has confirmed.
  bool is_outdated_ = false;
  bool is_refreshing_ = false;
  MonotonicTime refresh_time_;
  PrefixWatcher revocation_watcher_;
  PeriodicTimer send_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
