#include "merger/ids/id_object_collector.h"

#include "core/coverage.h"
#include "merger/catalog/expiry.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kPageKeyCount = 1000;
constexpr int kIntervalsBetweenPasses = 10;  // Of tiers.collect_interval.
constexpr size_t kDeletionConcurrency = 2;

// An upload in progress has a range that no complete file covers, so it is not obsolete.
std::vector<std::string> list_obsolete_keys(const std::vector<ArchivedIdFile>& files, const CatalogRecord& record) {
  std::map<IdSlice, std::vector<IdFilePointer>> covering_files;
  std::vector<std::string> keys;
  for (const ArchivedIdFile& file : files) {
    const IdSlice slice = file.id_file->slice;
    const auto [entry, is_new] = covering_files.try_emplace(slice);
    if (is_new) entry->second = select_covering_files(files, slice, record.expired_through);
    const std::vector<IdFilePointer>& covering = entry->second;
    const Timestamp covered_through = covering.empty() ? record.expired_through : covering.back()->range.end;
    if (slice.bit_count < record.id_slice_bits ||
        (file.id_file->range.end <= covered_through && std::ranges::count(covering, file.id_file) == 0))
      keys.insert(keys.end(), file.keys.begin(), file.keys.end());
  }
  return keys;
}

}  // namespace

IdObjectCollector::IdObjectCollector(Tiers& tiers) : tiers_(tiers), timer_(tiers.runtime.create_timer()) {
  if (tiers.archive.is_configured()) schedule_page("");
}

// Blocks. It lists on until it has reached the end of a story.
Result<IdObjectCollector::Page> IdObjectCollector::read_page(const std::string& start_after, ObjectStore& store) {
  const auto get_directory = [](const ObjectInfo& object) { return object.key.substr(0, object.key.rfind('/') + 1); };
  std::vector<ObjectInfo> objects;
  Page page;
  while (page.next_start.empty()) {
    const auto listed =
        store.list_range(kIdObjectPrefix, objects.empty() ? start_after : objects.back().key, kPageKeyCount);
    if (!listed) return listed.error();
    objects.insert(objects.end(), listed->begin(), listed->end());
    if (listed->size() < kPageKeyCount) break;
    const std::string last_directory = get_directory(objects.back());
    if (get_directory(objects.front()) == last_directory) continue;
    while (get_directory(objects.back()) == last_directory) objects.pop_back();
    page.next_start = objects.back().key;
  }
  for (ArchivedIdFile& file : group_id_objects(objects)) {
    const StoryId story = file.id_file->slice.story;
    page.stories[story].push_back(std::move(file));
  }
  return page;
}

void IdObjectCollector::schedule_page(const std::string& start_after) {
  const int interval_count = start_after.empty() ? kIntervalsBetweenPasses : 1;
  timer_->start(interval_count * tiers_.options.collect_interval, [this, start_after] { list_page(start_after); });
}

void IdObjectCollector::list_page(const std::string& start_after) {
  const std::optional<std::pair<StoryId, StoryId>> stories = tiers_.directory.find_own_story_range();
  if (!stories) return schedule_page("");
  const auto on_listed = [this, start_after, last_story = stories->second](Result<Page> page) {
    if (!page) return schedule_page(start_after);
    if (std::erase_if(page->stories, [&](const auto& entry) { return entry.first > last_story; }) > 0)
      page->next_start.clear();
    review_page(*page);
  };
  tiers_.archive.run_maintenance_job<Page>(
      std::bind_front(read_page, std::max(start_after, make_id_object_prefix(stories->first))), on_listed);
}

void IdObjectCollector::review_page(const Page& page) {
  std::vector<SegmentFileEntry> entries;
  std::set<StoryId> divided_stories;  // Their cached records may have too few slice bits.
  for (const auto& [story, files] : page.stories) {
    for (const ArchivedIdFile& file : files) entries.push_back({story, {.end = file.id_file->range.end}});
    if (files.front().id_file->slice.bit_count != files.back().id_file->slice.bit_count) divided_stories.insert(story);
  }
  if (entries.empty()) return schedule_page(page.next_start);
  apply_expiry(tiers_, entries, [=, this, stories = list_stories(entries)](const Retentions& /*retentions*/) {
    tiers_.catalog.read_records(divided_stories, Freshness::kCurrent, [=, this](const CatalogRecords& /*records*/) {
      tiers_.catalog.read_records(stories, Freshness::kCached,
                                  std::bind_front(&IdObjectCollector::delete_obsolete_files, this, page));
    });
  });
}

// After a failure, a later pass finds the object again.
void IdObjectCollector::delete_obsolete_files(const Page& page, const CatalogRecords& records) {
  std::vector<std::string> keys;
  for (const auto& [story, record] : records)
    std::ranges::move(list_obsolete_keys(page.stories.at(story), *record), std::back_inserter(keys));
  const size_t key_count = keys.size();
  auto delete_object = [this, keys = std::move(keys)](size_t index, const Callback<void>& on_done) {
    STORYLOG_COVER("ids.id_object_deleted");
    tiers_.archive.run_maintenance_job<void>(
        [key = keys[index]](ObjectStore& store) { return store.delete_object(key); }, on_done);
  };
  run_operations(tiers_.runtime, key_count, kDeletionConcurrency, std::move(delete_object),
                 [this, next_start = page.next_start](const Result<void>& /*deleted*/) { schedule_page(next_start); });
}

}  // namespace storylog
