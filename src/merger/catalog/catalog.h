#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "core/lru_cache.h"
#include "merger/catalog/catalog_storage.h"
#include "metadata/batching_store.h"

namespace storylog {

using CatalogRecords = std::map<StoryId, CatalogRecordPointer>;

enum class Freshness {
  kCached,   // Any earlier state of the record will do.
  kCurrent,  // The state at some time during the call.
};

// Reads, caches and updates catalog records. A story without a key has a default-constructed record.
//
// Invariants, which each update checks and its compare-and-swap preserves between mergers:
// - The extents cover [expired_through, merged_through) without a gap or an overlap, so each published timestamp is in
//   exactly one segment, whichever merger built it.
// - No watermark decreases. Keepers have trimmed below merged_through, and files are deleted below expired_through.
class Catalog {
 public:
  // Returns whether it changed the record. It runs again after a conflict or an unconfirmed commit, so it must
  // return false for a record that already has its effect.
  using Mutation = std::function<bool(StoryId, CatalogRecord&)>;
  // Omits the stories for which the operation failed.
  using RecordsCallback = std::function<void(const CatalogRecords&)>;

  Catalog(Runtime& runtime, MetadataStore& metadata);

  // Returns null if the record is not cached.
  CatalogRecordPointer find_cached_record(StoryId story);
  // Like find_cached_record, and includes the mirrored records. It is what read_record yields for kCached.
  CatalogRecordPointer find_newest_record(StoryId story);
  // Takes the state that a mirror has at `revision`. No update is based on it.
  void cache_mirrored_record(StoryId story, CatalogRecordPointer record, Revision revision);
  // Returns the revision of the newest state that any callback has received from the store.
  Revision get_highest_revision() const { return highest_revision_; }
  void read_record(StoryId story, Freshness freshness, const Callback<CatalogRecordPointer>& callback);
  void read_records(const std::set<StoryId>& stories, Freshness freshness, const RecordsCallback& callback);

  // Updates each record atomically, many to a transaction, and yields their current states. The update of an
  // omitted story may still commit later. Each transaction also requires `conditions`, which need a single story.
  void update_records(std::set<StoryId> stories, Mutation mutation, RecordsCallback callback,
                      std::vector<Transaction::Condition> conditions = {});

 private:
  using Version = CatalogVersion;
  using Versions = std::map<StoryId, Version>;
  struct Update {
    std::set<StoryId> remaining_stories;
    Mutation mutation;
    RecordsCallback callback;
    std::vector<Transaction::Condition> conditions;
    CatalogRecords results;
    int attempt_count = 0;
  };
  struct Batch;

  // Joins no pending read, which could miss a commit that preceded the call.
  void fetch_version(StoryId story, const Callback<Version>& callback);
  void read_versions(const std::set<StoryId>& stories, Freshness freshness,
                     const std::function<void(const Versions&)>& callback);
  void cache_version(StoryId story, const Version& version);

  // These work on the first of `updates_`.
  void attempt_update();
  std::vector<Batch> apply_mutation(const Versions& versions, Freshness freshness);
  void commit_batch(Batch batch, const Task& on_done);
  void complete_story(StoryId story, const CatalogRecordPointer& record);
  void finish_update();

  Runtime& runtime_;
  MetadataStore& metadata_;
  BatchingStore reads_{runtime_, metadata_};  // A request costs etcd far more than a key in it.
  LruCache<StoryId, Version> cache_;
  LruCache<StoryId, Version> mirrored_versions_;  // Their revisions are those of the mirror.
  Revision highest_revision_;
  // They run one at a time, so that a merger does not conflict with itself. Each component has at most one queued.
  std::deque<Update> updates_;
};

}  // namespace storylog
