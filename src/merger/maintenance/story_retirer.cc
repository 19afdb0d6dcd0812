#include "merger/maintenance/story_retirer.h"

#include "core/coverage.h"
#include "core/names.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/expiry.h"
#include "merger/files/pack_key.h"
#include "storage/id_file/id_objects.h"

namespace storylog {
namespace {

constexpr size_t kBatchStoryCount = 10'000;
constexpr size_t kMaxGroupStoryCount = (Transaction::kMaxOperationCount - 1) / 3;  // Each has three keys.
constexpr size_t kRequestConcurrency = 2;
constexpr int kPassesPerDelay = 4;

// Blocks.
Result<bool> has_any_object(ObjectStore& store, StoryId story) {
  for (const std::string& prefix : {make_pack_prefix(story), make_id_object_prefix(story)}) {
    const Result<std::vector<ObjectInfo>> objects = store.list_range(prefix, "", 1);
    if (!objects) return objects.error();
    if (!objects->empty()) return true;
  }
  return false;
}

std::string make_registry_key(const std::string& path) {
  return make_story_key(fmt::format("{}/", get_chronicle_name(path)));
}

Result<StoredRecord<StoryRecord>> find_record(const KeyListing& records, const std::string& key) {
  const auto entry = std::ranges::lower_bound(records.entries, key, {}, &KeyValue::key);
  if (entry == records.entries.end() || entry->key != key) return StoredRecord<StoryRecord>();
  Result<StoryRecord> record = decode_record<StoryRecord>(key, entry->value);
  if (!record) return record.error();
  return StoredRecord<StoryRecord>{std::move(*record), entry->revision};
}

// `record` is that of the story's path. It is absent only if a later story is retired already.
Timestamp get_max_deletion_time(StoryId story, const std::optional<StoryRecord>& record) {
  if (!record) return {};
  if (record->story.id == story) return record->state == StoryState::kDeleted ? record->deleted_at : Timestamp::max();
  return record->state == StoryState::kCreating ? Timestamp::max() : record->story.created_at;
}

template <typename Record>
Callback<StoredRecord<Record>> discard_record(const Callback<void>& callback) {
  return [callback](const Result<StoredRecord<Record>>& stored) { callback(stored ? Result<void>() : stored.error()); };
}

}  // namespace

StoryRetirer::StoryRetirer(Tiers& tiers) : tiers_(tiers), timer_(tiers.runtime.create_timer()) {
  // Mergers that restart daily must have passes too.
  schedule_pass(std::min(get_retirement_delay() / kPassesPerDelay, 10 * tiers.options.collect_interval));
}

Duration StoryRetirer::get_retirement_delay() const {
  constexpr Duration kMaxDelay = std::chrono::years(100);  // The product can overflow.
  const int interval_count = tiers_.options.retirement_interval_count;
  return interval_count * std::min(tiers_.options.collect_interval, kMaxDelay / interval_count);
}

void StoryRetirer::schedule_pass(Duration delay) {
  remaining_ = batch_ = {};
  timer_->start(delay, [this] { start_pass(); });
}

// In this order, the records are no older than the ids.
void StoryRetirer::start_pass() {
  if (!tiers_.directory.is_assigned_to_self(1)) return retire_next_batch();
  tiers_.metadata.list_keys(std::string(kStoryPathPrefix), [this](Result<KeyListing> story_paths) {
    if (!story_paths) return retire_next_batch();
    tiers_.metadata.list_keys(
        std::string(kStoryPrefix),
        [this, paths = std::make_shared<KeyListing>(std::move(*story_paths))](const Result<KeyListing>& records) {
          if (records) select_candidates(*paths, *records);
          retire_next_batch();
        });
  });
}

void StoryRetirer::select_candidates(const KeyListing& story_paths, const KeyListing& records) {
  const Timestamp max_deletion_time = tiers_.clock.get_time() - get_retirement_delay();
  std::multimap<std::string, Candidate> candidates;
  for (const KeyValue& entry : story_paths.entries) {
    const Result<StoryPathRecord> path = decode_record<StoryPathRecord>(entry.key, entry.value);
    if (!path || is_registry_path(path->path)) continue;
    Candidate candidate{parse_story_id_suffix(entry.key), path->path};
    Result<StoredRecord<StoryRecord>> stored = find_record(records, make_story_key(candidate.path));
    if (!stored || get_max_deletion_time(candidate.story, stored->record) > max_deletion_time) continue;
    if (stored->record && stored->record->story.id == candidate.story) {
      const Result<StoredRecord<StoryRecord>> registry = find_record(records, make_registry_key(candidate.path));
      if (!registry || !registry->record) continue;
      candidate.own_record = std::move(*stored);
      candidate.registry = registry->record->story.id;
    }
    const std::string table_key = make_retired_path_key(candidate.path);
    candidates.emplace(table_key, std::move(candidate));
  }
  for (auto& [key, candidate] : candidates) remaining_.push_back(std::move(candidate));
}

void StoryRetirer::retire_next_batch() {
  if (remaining_.empty()) return schedule_pass(get_retirement_delay() / kPassesPerDelay);
  const auto first = remaining_.end() - static_cast<std::ptrdiff_t>(std::min(remaining_.size(), kBatchStoryCount));
  batch_.assign(std::make_move_iterator(first), std::make_move_iterator(remaining_.end()));
  remaining_.erase(first, remaining_.end());
  std::set<StoryId> stories;
  for (const Candidate& candidate : batch_) stories.insert({candidate.story, candidate.registry});
  stories.erase(StoryId());
  // The catalog may not have recorded the deletion of a story without files. The next pass then retires it.
  tiers_.catalog.read_records(stories, Freshness::kCurrent, [this](const CatalogRecords& catalogs) {
    std::set<StoryId> unmarked_stories;
    for (const Candidate& candidate : batch_) {
      const auto catalog = catalogs.find(candidate.story);
      if (catalog != catalogs.end() && !catalog->second->is_deleted()) unmarked_stories.insert(candidate.story);
    }
    apply_deletions(tiers_, unmarked_stories, [=, this] { remove_uncollected_stories(catalogs); });
  });
}

// The collectors find a story's objects through its keys.
void StoryRetirer::remove_uncollected_stories(const CatalogRecords& catalogs) {
  std::erase_if(batch_, [&](const Candidate& candidate) {
    if (!catalogs.contains(candidate.story) || !catalogs.at(candidate.story)->is_deleted()) return true;
    if (!candidate.registry) return false;
    // A restore loses what is not archived.
    const auto registry = catalogs.find(candidate.registry);
    if (registry == catalogs.end()) return true;
    const CatalogRecord& record = *registry->second;
    return (tiers_.archive.is_configured() ? get_archived_through(record) : record.merged_through) <=
           candidate.own_record.record->deleted_at;
  });
  for (Candidate& candidate : batch_) {
    if (candidate.registry) candidate.registry_lost_through = catalogs.at(candidate.registry)->lost_through;
  }
  const auto check_story = [this](size_t index, const Task& on_done) {
    tiers_.archive.run_maintenance_job<bool>(
        [story = batch_[index].story](ObjectStore& store) { return has_any_object(store, story); },
        [=, this](const Result<bool>& has_object) {
          if (!has_object || *has_object) batch_[index].path.clear();
          on_done();
        });
  };
  const auto make_time_key = [](const Candidate& candidate) { return make_registry_key(candidate.path); };
  const auto make_id_key = [](const Candidate& candidate) { return make_retired_id_key(candidate.story); };
  const auto make_path_key = [](const Candidate& candidate) { return make_retired_path_key(candidate.path); };
  const size_t checked_count = tiers_.archive.is_configured() ? batch_.size() : 0;
  run_concurrent_loop(tiers_.runtime, checked_count, kRequestConcurrency, check_story, [=, this] {
    std::erase_if(batch_, [](const Candidate& candidate) { return candidate.path.empty(); });
    run_grouped(make_time_key, &StoryRetirer::record_deletion_time, [=, this] {
      run_grouped(make_id_key, &StoryRetirer::record_ids, [=, this] {
        run_grouped(make_path_key, &StoryRetirer::remove_keys, [this] { retire_next_batch(); });
      });
    });
  });
}

void StoryRetirer::run_grouped(std::string (*make_key)(const Candidate&), GroupStep step, const Task& on_success) {
  std::map<std::string, Candidates> candidates_by_key;
  for (const Candidate& candidate : batch_) candidates_by_key[make_key(candidate)].push_back(candidate);
  const auto groups = std::make_shared<Groups>();
  for (auto& [key, candidates] : candidates_by_key) {
    for (size_t index = 0; index < candidates.size(); ++index) {
      const bool is_full = step == &StoryRetirer::remove_keys && index % kMaxGroupStoryCount == 0;
      if (index == 0 || is_full) groups->emplace_back(key, Candidates());
      groups->back().second.push_back(std::move(candidates[index]));
    }
  }
  // One at a time, because consecutive groups may write the same key.
  run_operations(
      tiers_.runtime, groups->size(), 1,
      [=, this](size_t index, const Callback<void>& on_done) {
        (this->*step)((*groups)[index].first, (*groups)[index].second, on_done);
      },
      [=, this](const Result<void>& result) {
        result ? on_success() : schedule_pass(get_retirement_delay() / kPassesPerDelay);
      });
}

void StoryRetirer::record_deletion_time(const std::string& registry_key, const Candidates& group,
                                        const Callback<void>& on_done) {
  const auto raise_time = [group](std::optional<StoryRecord>& registry, Transaction&) {
    if (!registry) return false;
    const StoryRecord previous = *registry;
    for (const Candidate& candidate : group) {
      if (const auto& record = candidate.own_record.record)
        raise_retirement_bounds(*registry, *record, candidate.registry_lost_through);
    }
    return registry->deleted_at != previous.deleted_at || registry->retirement_bounds != previous.retirement_bounds;
  };
  update_record<StoryRecord>(tiers_.metadata, scope_, registry_key, raise_time, discard_record<StoryRecord>(on_done));
}

void StoryRetirer::record_ids(const std::string& table_key, const Candidates& group, const Callback<void>& on_done) {
  const auto add_ids = [group](std::optional<RetiredIds>& table, Transaction&) {
    if (!table) table.emplace();
    bool is_changed = false;
    for (const Candidate& candidate : group) is_changed |= table->add_story(candidate.story);
    return is_changed;
  };
  update_record<RetiredIds>(tiers_.metadata, scope_, table_key, add_ids, discard_record<RetiredIds>(on_done));
}

void StoryRetirer::remove_keys(const std::string& table_key, const Candidates& group, const Callback<void>& on_done) {
  // A condition fails for good if a path has been used again, so the next pass makes the second attempt.
  const auto replace_keys = [group, has_run = std::make_shared<bool>()](std::optional<RetiredPaths>& table,
                                                                        Transaction& transaction) {
    if (std::exchange(*has_run, true)) return false;
    STORYLOG_COVER("merger.story_retired");
    for (const auto& [story, path, own_record, registry, registry_lost_through] : group) {
      transaction.writes.push_back({make_story_path_key(story), std::nullopt});
      transaction.writes.push_back({make_catalog_key(story), std::nullopt});
      if (!own_record.record) continue;
      transaction.conditions.push_back({make_story_key(path), own_record.revision});
      transaction.writes.push_back({make_story_key(path), std::nullopt});
      if (!table) table.emplace();
      table->put_record(*own_record.record);
    }
    return true;
  };
  update_record<RetiredPaths>(tiers_.metadata, scope_, table_key, replace_keys, discard_record<RetiredPaths>(on_done));
}

}  // namespace storylog
