#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/identifiers.h"
#include "runtime/runtime.h"

namespace storylog {

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision;  // Of the transaction that last wrote the key.
};

// The keys with one prefix at one revision, sorted.
struct KeyListing {
  Revision revision;
  std::vector<KeyValue> entries;
};

// One element for each requested key, in the order of the request. It is nullopt if the key is absent.
using KeyLookups = std::vector<std::optional<KeyValue>>;

struct KeyChange {
  std::string key;
  std::optional<std::string> value;  // Absent if the key was deleted.
  Revision revision;
};

// Applies all writes atomically if all conditions hold. A key may be written once.
struct Transaction {
  static constexpr size_t kMaxOperationCount = 125;  // Of conditions, and of writes. A guard adds three.
  static constexpr size_t kMaxSizeBytes = kMiB;      // Of all keys and values.

  struct Condition {
    std::string key;
    Revision revision;  // The key's expected revision; zero requires that the key is absent.
  };
  struct Write {
    std::string key;
    std::optional<std::string> value;  // Absent to delete the key.
  };

  std::vector<Condition> conditions;
  std::vector<Write> writes;
};

// Destruction ends the watch, and is allowed inside its callback.
class MetadataWatch {
 public:
  virtual ~MetadataWatch() = default;
};

// A linearizable key-value store: etcd in production. Keys are relative to the cluster's key prefix.
//
// Belongs to one event loop. Each request's callback runs once, within a few seconds, unless the store is
// destroyed first. A failed read is kUnavailable.
//
// A guarded read costs etcd an entry in its Raft log, like a write; see RequestGuard.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Returns the highest version of the content that may be stored.
  virtual ClusterVersion get_cluster_version() const { return kBaseClusterVersion; }

  virtual void get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) = 0;
  // Reads at most Transaction::kMaxOperationCount keys with one request.
  virtual void get_keys(const std::vector<std::string>& keys, Callback<KeyLookups> callback) = 0;
  virtual void list_keys(const std::string& prefix, Callback<KeyListing> callback) = 0;

  // Yields the revision of the commit, or nullopt if a condition did not hold. Neither nullopt nor an error
  // proves that nothing was written: the store repeats slow requests, and one may commit even after the callback.
  // So every transaction needs a condition that its own writes invalidate, or must be safe to apply again later;
  // read the key to learn the outcome.
  virtual void commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) = 0;

  // Reports every change under `prefix` after `revision`, in order, and never splits a transaction between calls.
  // An error ends the watch: kExpired if the store has compacted the last reported revision, even if the prefix has had
  // no change since, and otherwise kUnavailable.
  [[nodiscard]] virtual std::unique_ptr<MetadataWatch> watch_keys(const std::string& prefix, Revision revision,
                                                                  Callback<std::vector<KeyChange>> callback) = 0;
};

}  // namespace storylog
