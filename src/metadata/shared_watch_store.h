#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"

namespace storylog {

// Feeds the watch of one prefix from the watch of all keys, so that etcd encodes each of those changes once for this
// process. The watch of the prefix has a stream of its own only until it has caught up with the other one.
//
// Requires at most one watch of each kind at a time, and that the watch of all keys fails or outlives the other.
class SharedWatchStore final : public MetadataStore {
 public:
  // `store` must outlive this object, and this object its watches.
  SharedWatchStore(MetadataStore& store, std::string_view shared_prefix)
      : store_(store), shared_prefix_(shared_prefix) {}

  std::unique_ptr<MetadataWatch> watch_keys(const std::string& prefix, Revision revision,
                                            Callback<std::vector<KeyChange>> callback) override;

  ClusterVersion get_cluster_version() const override { return store_.get_cluster_version(); }
  void get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override {
    store_.get_key(key, std::move(callback));
  }
  void get_keys(const std::vector<std::string>& keys, Callback<KeyLookups> callback) override {
    store_.get_keys(keys, std::move(callback));
  }
  void list_keys(const std::string& prefix, Callback<KeyListing> callback) override {
    store_.list_keys(prefix, std::move(callback));
  }
  void commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) override {
    store_.commit_transaction(std::move(transaction), std::move(callback));
  }

 private:
  struct PrefixWatch;

  void handle_own_changes(Result<std::vector<KeyChange>> changes);
  void share_changes(const Result<std::vector<KeyChange>>& changes);

  MetadataStore& store_;
  const std::string shared_prefix_;
  PrefixWatch* prefix_watch_ = nullptr;
  // The watch of all keys has yet to report every change of the prefix after it. Absent without such a watch.
  std::optional<Revision> shared_revision_;
};

}  // namespace storylog
