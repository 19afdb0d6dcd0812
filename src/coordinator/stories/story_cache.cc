#include "coordinator/stories/story_cache.h"

#include "coordinator/stories/story_record.h"
#include "core/logging.h"
#include "core/names.h"
#include "metadata/keys.h"
#include "schema/shard_coverage.h"

namespace storylog {
namespace {

bool has_valid_shards(const StoryRecord& record) {
  const auto keeps_coverage = [](const HandoffIntent& handoff) {
    return !handoff.sources.empty() && covers_hash_range(handoff.successors, {handoff.sources.front().hash_range.first,
                                                                              handoff.sources.back().hash_range.last});
  };
  return record.state == StoryState::kDeleted ||
         (covers_hash_range(record.shards, HashRange{}) && std::ranges::all_of(record.handoffs, keeps_coverage));
}

// Checks the invariants of StoryOperation. A stored record that already violates them is not this change's fault.
void check_transition(const StoryRecord& previous, const StoryRecord& next) {
  STORYLOG_CHECK(has_valid_shards(next) || !has_valid_shards(previous), "story={:?}", next.story.path);
  if (next.story.id != previous.story.id) {
    STORYLOG_CHECK(previous.state == StoryState::kDeleted && next.expired_through >= previous.deleted_at, "story={:?}",
                   next.story.path);
  } else {
    STORYLOG_CHECK(next.state >= previous.state && next.expired_through >= previous.expired_through, "story={:?}",
                   next.story.path);
  }
}

// Returns whether the change is one that CreationBarrier waits for.
bool needs_barrier(const StoryRecord& previous, const StoryRecord& next) {
  const bool advances_deletion = next.state != previous.state && next.state >= StoryState::kDeleting;
  return next.story.id != previous.story.id || advances_deletion || next.retention != previous.retention ||
         next.is_retention_suspended != previous.is_retention_suspended;
}

template <typename Map>
typename Map::mapped_type get_value_or_zero(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? typename Map::mapped_type() : entry->second;
}

}  // namespace

StoryCache::StoryCache(Runtime& runtime, MetadataStore& store)
    : store_(runtime, store),
      records_(runtime, store, kStoryPrefix,
               [this](const StoryRecord* previous, const StoryRecord* current) {
                 if (previous != nullptr) remove_from_indexes(*previous);
                 if (current != nullptr) add_to_indexes(*current);
               }),
      retired_paths_(runtime, store, kRetiredPathPrefix) {}

bool StoryCache::apply_mutation(const std::string& path, const RecordMutation<StoryRecord>& mutation,
                                std::optional<StoryRecord>& record, Transaction& transaction) const {
  const bool is_absent = !record;
  if (is_absent) {
    // A story of this path may be created, deleted and retired while the transaction is delayed.
    const std::string table_key = make_retired_path_key(path);
    const auto table = retired_paths_.get_entries().find(table_key);
    const bool has_table = table != retired_paths_.get_entries().end();
    transaction.conditions.push_back({table_key, has_table ? table->second.revision : Revision()});
    if (has_table) record = table->second.record.find_record(path);
  }
  const StoryRecord previous = record.value_or(StoryRecord{.state = StoryState::kDeleted});
  if (!mutation(record, transaction) || (is_absent && !record->story.id)) {
    if (is_absent) record.reset();
    return false;
  }
  check_transition(previous, *record);
  if (needs_barrier(previous, *record)) transaction.writes.push_back({std::string(kLastCreationKey), ""});
  return true;
}

void StoryCache::update_story(const CallbackScope& scope, const std::string& path, RecordMutation<StoryRecord> mutation,
                              Callback<const StoryRecord*> callback) {
  const std::string key = make_story_key(path);
  auto checked_mutation = [this, path, mutation = std::move(mutation)](std::optional<StoryRecord>& record,
                                                                       Transaction& transaction) {
    return apply_mutation(path, mutation, record, transaction);
  };
  auto on_updated = [this, &scope, path, key,
                     callback = std::move(callback)](const Result<StoredRecord<StoryRecord>>& stored) {
    if (!stored) return callback(stored.error());
    records_.observe_record(key, *stored);
    if (const StoryRecord* record = records_.find_record(key)) return callback(record);
    read_retired_record(store_, path, scope.bind([callback](const Result<std::optional<StoryRecord>>& retired) {
      if (!retired) return callback(retired.error());
      callback(*retired ? &**retired : nullptr);
    }));
  };
  update_record<StoryRecord>(store_, scope, key, records_.get_stored_record(key), std::move(checked_mutation),
                             std::move(on_updated));
}

bool StoryCache::may_be_retired(std::string_view path) const {
  const StoryRecord* registry = find_story(fmt::format("{}/", get_chronicle_name(path)));
  return registry != nullptr && get_retired_through(*registry) != Timestamp();
}

void StoryCache::observe_story(const StoryRecord& record, Revision revision) {
  records_.observe_record(make_story_key(record.story.path), {record, revision});
}

void StoryCache::observe_retirement(const std::string& key, Revision revision) {
  const StoryRecord* record = records_.find_record(key);
  if (record == nullptr) return;
  const StoryId story = record->story.id;
  if (records_.observe_absence(key, revision)) observed_retirements_.insert(story);
}

// The bound in the registry's record rises above a story's deletion time before that story is retired.
bool StoryCache::has_retirement_after(Revision revision) const {
  return std::ranges::any_of(retiring_registry_keys_, [&](const std::string& key) {
    return records_.get_entries().at(key).revision > revision;
  });
}

const StoryRecord* StoryCache::find_story(std::string_view path) const {
  return records_.find_record(make_story_key(path));
}

const StoryRecord* StoryCache::find_story(StoryId story) const {
  const auto entry = records_by_id_.find(story);
  return entry == records_by_id_.end() ? nullptr : entry->second.record;
}

std::optional<std::vector<const StoryCache::KeyedEntry*>> StoryCache::list_changed_entries(Revision revision,
                                                                                           size_t max_count) const {
  std::vector<const KeyedEntry*> entries;
  for (auto next = entries_by_revision_.rbegin(); next != entries_by_revision_.rend(); ++next) {
    if (next->first.first <= revision) break;
    if (entries.size() == max_count) return std::nullopt;
    entries.push_back(next->second);
  }
  return entries;
}

uint64_t StoryCache::get_story_count(const std::string& chronicle) const {
  return get_value_or_zero(story_counts_, chronicle);
}

void StoryCache::set_story_totals(StoryId story, const EventTotals& totals) {
  const EventTotals previous = std::exchange(story_totals_[story], totals);
  if (totals.record_bytes == 0 && totals.event_count == 0) story_totals_.erase(story);
  const StoryRecord* record = find_story(story);
  if (record == nullptr || !is_listed(*record)) return;
  (chronicle_totals_[std::string(get_chronicle_name(record->story.path))] -= previous) += totals;
}

EventTotals StoryCache::get_chronicle_totals(const std::string& chronicle) const {
  return get_value_or_zero(chronicle_totals_, chronicle);
}

std::vector<StoryUsage> StoryCache::list_largest_stories(size_t max_count) const {
  std::vector<std::pair<uint64_t, StoryId>> sizes;
  for (const auto& [story, indexed] : records_by_id_) {
    if (is_listed(*indexed.record)) sizes.emplace_back(get_value_or_zero(story_totals_, story).record_bytes, story);
  }
  std::vector<StoryUsage> stories;
  for (std::ranges::make_heap(sizes); !sizes.empty() && stories.size() < max_count; sizes.pop_back()) {
    std::ranges::pop_heap(sizes);
    const StoryId story = sizes.back().second;
    stories.push_back({find_story(story)->story.path, get_value_or_zero(story_totals_, story)});
  }
  return stories;
}

void StoryCache::add_to_indexes(const StoryRecord& record) {
  IndexedRecord& indexed = records_by_id_[record.story.id];
  entries_by_revision_.erase({indexed.revision, record.story.id});
  indexed = {&record};
  const auto entry = records_.get_entries().find(make_story_key(record.story.path));
  if (entry != records_.get_entries().end() && &entry->second.record == &record) {
    indexed.revision = entry->second.revision;
    entries_by_revision_[{indexed.revision, record.story.id}] = &*entry;
  }
  if (is_registry_path(record.story.path) && get_retired_through(record) != Timestamp())
    retiring_registry_keys_.insert(make_story_key(record.story.path));
  if (!is_settled(record) || record.pending_retention) unsettled_stories_.insert(record.story.id);
  if (is_active(record) && record.shards.size() > 1) split_stories_.insert(record.story.id);
  if (!is_listed(record)) return;
  const std::string chronicle(get_chronicle_name(record.story.path));
  ++story_counts_[chronicle];
  chronicle_totals_[chronicle] += get_value_or_zero(story_totals_, record.story.id);
}

void StoryCache::remove_from_indexes(const StoryRecord& record) {
  if (const auto indexed = records_by_id_.extract(record.story.id))
    entries_by_revision_.erase({indexed.mapped().revision, record.story.id});
  if (is_registry_path(record.story.path)) retiring_registry_keys_.erase(make_story_key(record.story.path));
  unsettled_stories_.erase(record.story.id);
  split_stories_.erase(record.story.id);
  if (!is_listed(record)) return;
  const std::string chronicle(get_chronicle_name(record.story.path));
  chronicle_totals_[chronicle] -= get_value_or_zero(story_totals_, record.story.id);
  if (--story_counts_[chronicle] > 0) return;
  story_counts_.erase(chronicle);
  chronicle_totals_.erase(chronicle);
}

}  // namespace storylog
