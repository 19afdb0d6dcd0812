#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/callback_scope.h"

namespace storylog {

// Commits concurrent transactions that do not conflict as one, since a transaction costs etcd and the mirrors much more
// than a key does. If a condition of such a batch fails, each transaction is repeated alone.
//
// A transaction waits only while an earlier one is pending, and then for a bounded time.
class BatchingStore final : public MetadataStore {
 public:
  // `store` must outlive this object.
  BatchingStore(Runtime& runtime, MetadataStore& store) : store_(store), timer_(runtime.create_timer()) {}

  void commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) override;

  void get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override {
    store_.get_key(key, std::move(callback));
  }
  void list_keys(const std::string& prefix, Callback<KeyListing> callback) override {
    store_.list_keys(prefix, std::move(callback));
  }
  std::unique_ptr<MetadataWatch> watch_keys(const std::string& prefix, Revision revision,
                                            Callback<std::vector<KeyChange>> callback) override {
    return store_.watch_keys(prefix, revision, std::move(callback));
  }

 private:
  struct Request {
    Transaction transaction;
    Callback<std::optional<Revision>> callback;
  };

  void send_queued_requests();
  // Takes the longest prefix of the queue that can be one transaction.
  std::vector<Request> take_batch();
  void send_batch(std::vector<Request> batch);

  MetadataStore& store_;
  std::deque<Request> queued_requests_;
  size_t pending_batch_count_ = 0;
  std::unique_ptr<Timer> timer_;
  CallbackScope scope_;
};

}  // namespace storylog
