#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "metadata/batching_store.h"
#include "metadata/record_cache.h"
#include "metadata/retired_stories.h"
#include "schema/protocol/story.h"
#include "schema/quota_messages.h"

namespace storylog {

// The cached StoryRecords and their indexes. Returned pointers and references are valid until the cache changes.
class StoryCache {
 public:
  using KeyedEntry = RecordCache<StoryRecord>::EntryMap::value_type;

  StoryCache(Runtime& runtime, MetadataStore& store);

  // Runs update_record, and yields the cached record, or null. It is no older than the result of the update.
  // For a retired story, both `mutation` and `callback` get the substitute of RetiredPaths::find_record, which only a
  // new story can replace.
  void update_story(const CallbackScope& scope, const std::string& path, RecordMutation<StoryRecord> mutation,
                    Callback<const StoryRecord*> callback);

  // Takes a record that another coordinator has read or written at `revision`, unless the cache is newer.
  void observe_story(const StoryRecord& record, Revision revision);

  // Removes the record of `key`, which another coordinator lacks at `revision`, unless the cache is newer.
  void observe_retirement(const std::string& key, Revision revision);
  // Returns whether observe_retirement has removed the story's record.
  bool has_observed_retirement(StoryId story) const { return observed_retirements_.contains(story); }
  // Returns false only if every story that was deleted after `revision` still has its record.
  bool has_retirement_after(Revision revision) const;

  bool is_loaded() const { return records_.is_loaded() && retired_paths_.is_loaded(); }
  // Returns false only if the absence of `path` from the cache is not due to a retirement.
  bool may_be_retired(std::string_view path) const;

  const RecordCache<StoryRecord>& get_records() const { return records_; }
  // Returns the entries that have changed after `revision`, in no order, or nothing if there are more than `max_count`.
  // Its cost does not depend on the number of other stories.
  std::optional<std::vector<const KeyedEntry*>> list_changed_entries(Revision revision, size_t max_count) const;
  const StoryRecord* find_story(std::string_view path) const;
  // Finds only the newest story of each path.
  const StoryRecord* find_story(StoryId story) const;

  // Includes the stories that have a `pending_retention`.
  const std::set<StoryId>& get_unsettled_stories() const { return unsettled_stories_; }
  // Returns the active stories that have more than one shard.
  const std::set<StoryId>& get_split_stories() const { return split_stories_; }
  // Counts each chronicle's stories, except for the registry and deleted stories. No count is zero.
  const std::map<std::string, uint64_t>& get_story_counts() const { return story_counts_; }
  uint64_t get_story_count(const std::string& chronicle) const;

  // Records what the catalog holds of a story, which need not be cached yet.
  void set_story_totals(StoryId story, const EventTotals& totals);
  // These two cover the stories that get_story_counts counts.
  EventTotals get_chronicle_totals(const std::string& chronicle) const;
  std::vector<StoryUsage> list_largest_stories(size_t max_count) const;

 private:
  struct IndexedRecord {
    const StoryRecord* record = nullptr;
    Revision revision;
  };

  bool apply_mutation(const std::string& path, const RecordMutation<StoryRecord>& mutation,
                      std::optional<StoryRecord>& record, Transaction& transaction) const;
  void add_to_indexes(const StoryRecord& record);
  void remove_from_indexes(const StoryRecord& record);

  BatchingStore store_;
  std::unordered_map<StoryId, IndexedRecord> records_by_id_;
  std::map<std::pair<Revision, StoryId>, const KeyedEntry*> entries_by_revision_;
  std::set<StoryId> unsettled_stories_;
  std::set<StoryId> split_stories_;
  std::set<std::string> retiring_registry_keys_;  // Of the chronicles with retired stories.
  std::set<StoryId> observed_retirements_;
  std::map<std::string, uint64_t> story_counts_;
  std::unordered_map<StoryId, EventTotals> story_totals_;
  std::map<std::string, EventTotals> chronicle_totals_;
  RecordCache<StoryRecord> records_;
  RecordCache<RetiredPaths> retired_paths_;  // It may lag, so it only prepares conditional writes.
};

}  // namespace storylog
