#include "merger/packs/pack_collector.h"

#include "core/coverage.h"
#include "merger/catalog/expiry.h"
#include "merger/catalog/obsolete_entries.h"
#include "merger/packs/pack_plan.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kPageKeyCount = 1000;
constexpr int kPagesPerInterval = 6;  // Per tiers.collect_interval.
constexpr uint64_t kPassesPerFullPass = 64;
// Of each of the two kinds of pending deletions. A later pass finds the other packs again.
constexpr size_t kMaxPendingCount = 16384;
constexpr size_t kDeletionConcurrency = 2;

SegmentFileEntry make_entry(const ListedPack& pack) { return {pack.name.pack_story, pack.name}; }

// Blocks. The pack's own object is the last, so that no verifier finds a summary without it.
Result<void> delete_objects(ObjectStore& store, ListedPack pack) {
  std::stable_partition(pack.objects.begin(), pack.objects.end(),
                        [](const ObjectInfo& object) { return !object.key.ends_with(kPackSuffix); });
  for (const ObjectInfo& object : pack.objects) {
    if (auto deleted = store.delete_object(object.key); !deleted) return deleted;
  }
  return {};
}

}  // namespace

struct PackCollector::Page {
  Packs packs;
  std::string next_start;             // Empty on the last page.
  std::set<StoryId> current_stories;  // Their cached records have been current since the listing.
  Packs expired_packs;
  Packs replaced_packs;
  bool has_failed = false;
};

PackCollector::PackCollector(Tiers& tiers, PackRequester& requester, RollupWriter& rollups,
                             StatisticsWriter& statistics)
    : tiers_(tiers),
      requester_(requester),
      rollups_(rollups),
      statistics_(statistics),
      timer_(tiers.runtime.create_timer()) {
  if (tiers.archive.is_configured()) schedule_pass();
}

void PackCollector::schedule_pass() {
  timer_->start(tiers_.options.collect_interval, [this] { start_pass(); });
}

void PackCollector::start_pass() {
  const std::optional<std::pair<StoryId, StoryId>> stories = tiers_.directory.find_own_story_range();
  if (!stories) return schedule_pass();
  // A paused merger can upload a pack of any range.
  if (pass_count_++ % kPassesPerFullPass == 0) settled_through_.clear();
  unsettled_story_ = {};
  last_story_ = stories->second;
  list_page(make_pack_prefix(stories->first));
}

void PackCollector::list_page(const std::string& start_after) {
  tiers_.archive.run_maintenance_job<std::vector<ObjectInfo>>(
      [start_after](ObjectStore& store) { return store.list_range(kPackPrefix, start_after, kPageKeyCount); },
      [this, start_after](Result<std::vector<ObjectInfo>> objects) {
        if (objects) return review_page(std::move(*objects));
        timer_->start(tiers_.options.collect_interval, [this, start_after] { list_page(start_after); });
      });
}

void PackCollector::review_page(std::vector<ObjectInfo> objects) {
  const auto page = std::make_shared<Page>();
  if (objects.size() == kPageKeyCount) page->next_start = objects.back().key;
  page->packs = group_pack_objects(std::move(objects));
  if (!page->next_start.empty() && page->packs.size() > 1) {
    page->packs.pop_back();  // The page may end between its objects.
    page->next_start = page->packs.back().objects.back().key;
  }
  if (std::erase_if(page->packs, [this](const ListedPack& pack) { return pack.name.pack_story > last_story_; }) > 0)
    page->next_start.clear();
  std::vector<SegmentFileEntry> entries(page->packs.size());
  std::ranges::transform(page->packs, entries.begin(), make_entry);
  apply_expiry(tiers_, entries, [this, page](const Retentions& /*retentions*/) {
    run_concurrent_loop(tiers_.runtime, page->packs.size(), 1, std::bind_front(&PackCollector::review_pack, this, page),
                        [this, page] { finish_page(page); });
  });
}

bool PackCollector::is_settled(const Extent& pack) const {
  const auto settled = settled_through_.find(pack.pack_story);
  return settled != settled_through_.end() && pack.end <= settled->second;
}

// A cached record suffices while it names every pack: whatever replaces one is in a later listing, and is not named.
void PackCollector::review_pack(const PagePointer& page, size_t index, const Task& on_done) {
  const ListedPack& pack = page->packs[index];
  const StoryId story = pack.name.pack_story;
  const auto skip_pack = [this, story, on_done] {
    unsettled_story_ = story;
    on_done();
  };
  if (page->has_failed) return skip_pack();
  const auto on_classified = [=, this, &pack](const CatalogRecordPointer& record, const Result<SegmentState>& state) {
    if (!state) return skip_pack();
    const bool is_final = *state == SegmentState::kLive || is_expired(make_entry(pack), *record);
    if (!is_final && page->current_stories.insert(story).second) {
      return tiers_.catalog.read_record(story, Freshness::kCurrent,
                                        [=, this](const Result<CatalogRecordPointer>& read) {
                                          page->has_failed = !read;
                                          review_pack(page, index, on_done);
                                        });
    }
    if (*state == SegmentState::kLive && !statistics_.review_pack(pack, record)) unsettled_story_ = story;
    record_state(*page, pack, *record, *state);
    if (*state == SegmentState::kLive) rollups_.review_pack(pack, record);
    const ObjectInfo* object = pack.find_object();
    if (*state != SegmentState::kLive || object == nullptr || pack.find_object(kSummarySuffix)) return on_done();
    tiers_.archive.run_maintenance_job<void>([stored = ArchiveObject{pack.name.file, object->key, object->size_bytes}](
                                                 ObjectStore& store) { return restore_file_summary(store, stored); },
                                             [on_done](const Result<void>& /*restored*/) { on_done(); });
  };
  const auto on_read = [=, this, &pack](const Result<CatalogRecordPointer>& record) {
    page->has_failed = !record;
    if (!record) return skip_pack();
    if (is_settled(pack.name) && !is_expired(make_entry(pack), **record))
      return on_classified(*record, SegmentState::kLive);
    classify_entry(tiers_, make_entry(pack), *record, std::bind_front(on_classified, *record));
  };
  // Unlike a mirrored record, a cached one is never older than the last current read.
  const CatalogRecordPointer cached = tiers_.catalog.find_cached_record(story);
  cached ? on_read(cached) : tiers_.catalog.read_record(story, Freshness::kCurrent, on_read);
}

void PackCollector::record_state(Page& page, const ListedPack& pack, const CatalogRecord& record, SegmentState state) {
  const Extent& name = pack.name;
  if (is_expired(make_entry(pack), record)) {
    if (record.is_deleted()) settled_through_.erase(name.pack_story);
    if (expired_files_.size() < kMaxPendingCount && expired_files_.insert(name.file).second)
      page.expired_packs.push_back(pack);
    return;
  }
  if (state == SegmentState::kObsolete && replaced_files_.size() < kMaxPendingCount &&
      replaced_files_.insert(name.file).second)
    page.replaced_packs.push_back(pack);
  if (state != SegmentState::kLive || !name.is_permanent()) unsettled_story_ = name.pack_story;
  // Another pack with the same end may follow.
  if (unsettled_story_ != name.pack_story && !is_settled(name)) settled_through_[name.pack_story] = name.end - 1ns;
}

void PackCollector::finish_page(const PagePointer& page) {
  if (!page->expired_packs.empty()) {
    tiers_.mirror_barrier.wait_until_deletable(
        [this, packs = std::move(page->expired_packs)] { delete_packs(packs, expired_files_); });
  }
  if (!page->replaced_packs.empty()) delay_deletion(std::move(page->replaced_packs));
  StoryId previous_story;
  for (const ListedPack& pack : page->packs) {
    const StoryId story = pack.name.pack_story;
    if (std::exchange(previous_story, story) == story) continue;
    // The owner of an idle story may have restarted before it finished.
    const CatalogRecordPointer record = tiers_.catalog.find_cached_record(story);
    const PackRules rules{.permanent_bytes = tiers_.options.permanent_pack_bytes};
    if (record && !plan_packs(*record, rules, [](const Extent&) { return false; }).empty())
      requester_.request_packs(story, record->merged_through);
  }
  if (page->next_start.empty()) return schedule_pass();
  if (!page->packs.empty()) {
    const Extent& last = page->packs.back().name;
    if (is_settled(last) && !expired_files_.contains(last.file)) {
      STORYLOG_COVER("merger.settled_packs_skipped");
      page->next_start = make_pack_key_bound(last.pack_story, settled_through_.at(last.pack_story));
    }
  }
  timer_->start(tiers_.options.collect_interval / kPagesPerInterval, [this, page] { list_page(page->next_start); });
}

// The proof is repeated after all waits, because the rebuild of a lost manifest may have selected one of the packs.
void PackCollector::delay_deletion(Packs packs) {
  const auto delayed = std::make_shared<Packs>(std::move(packs));
  const auto obsolete = std::make_shared<Packs>();
  const auto check_pack = [this, delayed, obsolete](size_t index, const Task& on_done) {
    check_obsolete(tiers_, {make_entry((*delayed)[index])}, [=, this](const Result<bool>& is_obsolete) {
      if (is_obsolete && *is_obsolete) {
        obsolete->push_back((*delayed)[index]);
      } else {
        replaced_files_.erase((*delayed)[index].name.file);
      }
      on_done();
    });
  };
  const auto check_packs = [=, this] {
    run_concurrent_loop(tiers_.runtime, delayed->size(), 1, check_pack, [this, obsolete] {
      STORYLOG_COVER("merger.replaced_pack_due");
      delete_packs(std::move(*obsolete), replaced_files_);
    });
  };
  tiers_.mirror_barrier.wait_until_deletable([this, check_packs] {
    tiers_.session.schedule_task(tiers_.options.replaced_pack_grace_count * tiers_.options.archive_grace, check_packs);
  });
}

// After a failure, a later pass finds the pack again.
void PackCollector::delete_packs(Packs packs, std::set<SegmentFileId>& pending_files) {
  const auto obsolete = std::make_shared<Packs>(std::move(packs));
  const auto delete_pack = [this, obsolete, &pending_files](size_t index, const Task& on_done) {
    STORYLOG_COVER("merger.pack_deleted");
    const ListedPack& pack = (*obsolete)[index];
    tiers_.archive.run_maintenance_job<void>([pack](ObjectStore& store) { return delete_objects(store, pack); },
                                             [&pending_files, file = pack.name.file, on_done](const Result<void>&) {
                                               pending_files.erase(file);
                                               on_done();
                                             });
  };
  run_concurrent_loop(tiers_.runtime, obsolete->size(), kDeletionConcurrency, delete_pack, [] {});
}

}  // namespace storylog
