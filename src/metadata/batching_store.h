#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/callback_scope.h"

namespace storylog {

// Commits concurrent transactions that do not conflict as one, since a transaction costs etcd and the mirrors much more
// than a key does. If a condition of such a batch fails, one read finds the transactions that it concerns, and the
// others join the next batch. Concurrent reads share a request too, which has all keys of each.
//
// The number of pending requests is bounded, so a slower store gets larger batches instead of more requests.
class BatchingStore final : public MetadataStore {
 public:
  // `store` must outlive this object.
  BatchingStore(Runtime& runtime, MetadataStore& store) : runtime_(runtime), store_(store) {}

  void commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) override;
  ClusterVersion get_cluster_version() const override { return store_.get_cluster_version(); }
  void get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override;
  void get_keys(const std::vector<std::string>& keys, Callback<KeyLookups> callback) override;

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
    MonotonicTime queue_time;
  };
  struct Read {
    std::vector<std::string> keys;
    Callback<KeyLookups> callback;
    MonotonicTime queue_time;
  };

  void send_queued_requests();
  // Takes the longest prefix of the queue that can be one transaction.
  std::vector<Request> take_batch();
  void send_batch(std::vector<Request> batch);
  // Reports the transactions whose conditions do not hold, and queues the others again.
  void resolve_conflicts(std::vector<Request> batch);
  void finish_batch(std::vector<Request> batch, const Result<std::optional<Revision>>& result);

  void send_queued_reads();
  void finish_reads(std::vector<Read> reads, Result<KeyLookups> entries);

  Runtime& runtime_;
  MetadataStore& store_;
  std::deque<Request> queued_requests_;
  size_t pending_batch_count_ = 0;
  std::unique_ptr<Timer> batch_timer_ = runtime_.create_timer();
  std::deque<Read> queued_reads_;
  size_t pending_read_batch_count_ = 0;
  std::unique_ptr<Timer> read_timer_ = runtime_.create_timer();
  CallbackScope scope_;
};

}  // namespace storylog
