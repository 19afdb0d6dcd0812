// Typed access to the metadata store. A record is a struct that serialize_versioned encodes.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "core/serialization.h"
#include "metadata/metadata_store.h"
#include "runtime/callback_scope.h"

namespace storylog {

// The state of one key.
template <typename Record>
struct StoredRecord {
  std::optional<Record> record;  // Absent if the key is.
  Revision revision;             // Zero if the key is absent, so that it always serves as a transaction's condition.
};

// Changes `record` in place, or resets it to delete the key, and may add conditions and writes on other keys to
// `transaction`. Returns false, leaving `record` unchanged, if nothing must be written.
template <typename Record>
using RecordMutation = std::function<bool(std::optional<Record>& record, Transaction& transaction)>;

// Returns kDataLoss if `value` is not an encoded Record.
template <typename Record>
Result<Record> decode_record(std::string_view key, std::string_view value) {
  Result<Record> record = deserialize_versioned<Record>(value);
  if (!record) return make_error(ErrorCode::kDataLoss, "metadata key {:?}: {}", key, record.error().message);
  return record;
}

// A linearizable read.
template <typename Record>
void read_record(MetadataStore& store, const std::string& key, Callback<StoredRecord<Record>> callback) {
  store.get_key(key, [callback = std::move(callback)](Result<std::optional<KeyValue>> result) {
    if (!result) return callback(result.error());
    const std::optional<KeyValue>& entry = *result;
    if (!entry) return callback(StoredRecord<Record>{});
    Result<Record> record = decode_record<Record>(entry->key, entry->value);
    if (!record) return callback(record.error());
    callback(StoredRecord<Record>{std::move(*record), entry->revision});
  });
}

// A linearizable read of all records with `prefix`, in the order of their keys.
template <typename Record>
void list_records(MetadataStore& store, const std::string& prefix, Callback<std::vector<Record>> callback) {
  store.list_keys(prefix, [callback = std::move(callback)](const Result<KeyListing>& listing) {
    if (!listing) return callback(listing.error());
    std::vector<Record> records;
    for (const KeyValue& entry : listing->entries) {
      Result<Record> record = decode_record<Record>(entry.key, entry.value);
      if (!record) return callback(record.error());
      records.push_back(std::move(*record));
    }
    callback(std::move(records));
  });
}

namespace records {

template <typename Record>
struct Update {
  static constexpr int kMaxAttemptCount = 16;

  MetadataStore& store;
  const CallbackScope& scope;
  std::string key;
  RecordMutation<Record> mutation;
  Callback<StoredRecord<Record>> callback;
  int attempt_count = 0;

  void read_and_apply() {
    read_record<Record>(store, key, scope.bind([self = *this](Result<StoredRecord<Record>> stored) mutable {
      stored ? self.apply_mutation(std::move(*stored), true) : self.callback(stored.error());
    }));
  }

  void apply_mutation(StoredRecord<Record> stored, bool is_current) {
    Transaction transaction;
    if (!mutation(stored.record, transaction)) return is_current ? callback(std::move(stored)) : read_and_apply();
    if (++attempt_count > kMaxAttemptCount) {
      return callback(make_error(ErrorCode::kUnavailable, "the update of metadata key {:?} failed {} times", key,
                                 kMaxAttemptCount));
    }
    transaction.conditions.push_back({key, stored.revision});
    transaction.writes.push_back({key, std::nullopt});
    if (stored.record) {
      Result<std::string> value = serialize_versioned(*stored.record, store.get_cluster_version());
      if (!value) return is_current ? callback(value.error()) : read_and_apply();
      transaction.writes.back().value = std::move(*value);
    }
    store.commit_transaction(
        std::move(transaction),
        scope.bind([self = *this, stored = std::move(stored)](Result<std::optional<Revision>> revision) mutable {
          if (!revision || !*revision) return self.read_and_apply();
          stored.revision = stored.record ? **revision : Revision{};
          self.callback(std::move(stored));
        }));
  }
};

}  // namespace records

// Reads `key`, applies `mutation` and writes the result by compare-and-swap; repeats that, a bounded number of times,
// until a write is confirmed or `mutation` returns false. Yields the resulting state of the key.
//
// An unconfirmed write may have committed, so `mutation` must recognize its own effect and then return false; after
// an error, the write may still commit. Neither function runs once `scope` is destroyed or cancelled.
template <typename Record>
void update_record(MetadataStore& store, const CallbackScope& scope, std::string key, RecordMutation<Record> mutation,
                   Callback<StoredRecord<Record>> callback) {
  records::Update<Record>{store, scope, std::move(key), std::move(mutation), std::move(callback)}.read_and_apply();
}

// Like update_record, but saves the first read if `expected`, which may be stale, is the state of the key.
template <typename Record>
void update_record(MetadataStore& store, const CallbackScope& scope, std::string key, StoredRecord<Record> expected,
                   RecordMutation<Record> mutation, Callback<StoredRecord<Record>> callback) {
  records::Update<Record>{store, scope, std::move(key), std::move(mutation), std::move(callback)}.apply_mutation(
      std::move(expected), false);
}

}  // namespace storylog
