#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/logging.h"
#include "metadata/prefix_watcher.h"
#include "metadata/records.h"

namespace storylog {

// A copy of the records with one key prefix. It may lag behind the store, but a key never returns to an older state.
// An undecodable value is logged and ignored.
template <typename Record>
class RecordCache {
 public:
  struct Entry {
    Record record;
    Revision revision;
  };
  using EntryMap = std::map<std::string, Entry, std::less<>>;  // By whole key, prefix included.

  // Runs after each change of the cache, and must not change or destroy it. `previous` is null for a new key, and
  // `current` for a deleted one.
  using ChangeHandler = std::function<void(const Record* previous, const Record* current)>;

  RecordCache(Runtime& runtime, MetadataStore& store, std::string_view prefix, ChangeHandler on_change = {})
      : store_(store),
        prefix_(prefix),
        on_change_(std::move(on_change)),
        watcher_(runtime, store, std::string(prefix),
                 {.on_listing = [this](const KeyListing& listing) { apply_listing(listing); },
                  .on_changes = [this](const std::vector<KeyChange>& changes) { apply_changes(changes); }}) {}

  // Returns false until the first listing has been applied.
  bool is_loaded() const { return is_loaded_; }
  // Every change through it has been applied.
  Revision get_revision() const { return revision_; }
  const EntryMap& get_entries() const { return entries_; }

  // The pointer is valid until the cache changes.
  const Record* find_record(std::string_view key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second.record;
  }

  StoredRecord<Record> get_stored_record(std::string_view key) const {
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) return {};
    return {entry->second.record, entry->second.revision};
  }

  // Returns whether no key is in an older state than in `listing`, which must have the cache's prefix.
  bool is_as_new_as(const KeyListing& listing) const {
    const auto is_outdated = [&](const KeyValue& entry) { return is_newer(entry.key, entry.revision); };
    return revision_ >= listing.revision ||
           (std::ranges::none_of(listing.entries, is_outdated) && list_deleted_keys(listing).empty());
  }

  // Succeeds once the cache has every change that was committed before the call. It lists all keys, so it suits only
  // a prefix with few of them.
  void refresh_records(Callback<void> callback) {
    store_.list_keys(prefix_, scope_.bind([this, callback = std::move(callback)](const Result<KeyListing>& listing) {
      if (!listing) return callback(listing.error());
      apply_listing(*listing);
      callback({});
    }));
  }

  // Takes a record that the caller has read or written, unless the cache is newer, without waiting for the watch.
  void observe_record(const std::string& key, const StoredRecord<Record>& stored) {
    if (stored.record && stored.revision > revision_ && is_newer(key, stored.revision)) {
      put_record(key, *stored.record, stored.revision);
    }
  }

  // Takes the knowledge that `key` was absent at `revision`, unless the cache is newer. Returns whether it removed it.
  bool observe_absence(const std::string& key, Revision revision) {
    if (revision <= revision_ || !entries_.contains(key) || !is_newer(key, revision)) return false;
    absence_revisions_[key] = revision;
    erase_record(key);
    return true;
  }

 private:
  bool is_newer(const std::string& key, Revision revision) const {
    if (const auto entry = entries_.find(key); entry != entries_.end()) return entry->second.revision < revision;
    const auto absence = absence_revisions_.find(key);
    return absence == absence_revisions_.end() || absence->second < revision;
  }

  void drop_passed_absences() {
    std::erase_if(absence_revisions_, [this](const auto& absence) { return absence.second <= revision_; });
  }

  std::vector<std::string> list_deleted_keys(const KeyListing& listing) const {
    std::vector<std::string> deleted_keys;
    for (const auto& [key, entry] : entries_) {
      const bool is_listed = std::ranges::binary_search(listing.entries, key, {}, &KeyValue::key);
      if (!is_listed && entry.revision <= listing.revision) deleted_keys.push_back(key);
    }
    return deleted_keys;
  }

  void apply_listing(const KeyListing& listing) {
    if (listing.revision < revision_) return;
    for (const std::string& key : list_deleted_keys(listing)) erase_record(key);
    for (const KeyValue& entry : listing.entries) {
      if (is_newer(entry.key, entry.revision)) put_value(entry.key, entry.value, entry.revision);
    }
    revision_ = listed_revision_ = listing.revision;
    is_loaded_ = true;
    drop_passed_absences();
  }

  void apply_changes(const std::vector<KeyChange>& changes) {
    for (const KeyChange& change : changes) {
      if (change.revision <= listed_revision_) continue;
      revision_ = change.revision;
      if (!is_newer(change.key, change.revision)) continue;
      change.value ? put_value(change.key, *change.value, change.revision) : erase_record(change.key);
    }
    drop_passed_absences();
  }

  void put_value(const std::string& key, std::string_view value, Revision revision) {
    Result<Record> record = decode_record<Record>(key, value);
    if (!record) return STORYLOG_LOG(kError, "{}", record.error());
    put_record(key, std::move(*record), revision);
  }

  void put_record(const std::string& key, Record record, Revision revision) {
    const auto [entry, is_new] = entries_.try_emplace(key);
    const Entry previous = std::exchange(entry->second, Entry{std::move(record), revision});
    if (on_change_) on_change_(is_new ? nullptr : &previous.record, &entry->second.record);
  }

  void erase_record(const std::string& key) {
    const auto node = entries_.extract(key);
    if (node && on_change_) on_change_(&node.mapped().record, nullptr);
  }

  MetadataStore& store_;
  const std::string prefix_;
  ChangeHandler on_change_;
  EntryMap entries_;
  std::map<std::string, Revision> absence_revisions_;  // From observe_absence, until the watch has reached them.
  Revision revision_;
  Revision listed_revision_;  // The watch may still report changes through it.
  bool is_loaded_ = false;
  PrefixWatcher watcher_;
  CallbackScope scope_;
};

}  // namespace storylog
