#include "merger/catalog/catalog.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "runtime/concurrent_loop.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr size_t kCachedExtentCount = 1'000'000;
constexpr size_t kMirroredExtentCount = kCachedExtentCount / 4;
constexpr size_t kRecordWeight = 4;  // The memory of a cached record without extents, measured in extents.
constexpr size_t kRequestConcurrency = 8;
constexpr int kMaxAttemptCount = 8;

// Returns whether several mergers take turns building, and therefore archiving, the story's newest segments.
bool is_contended(const CatalogRecord& record) {
  constexpr size_t kExaminedCount = 32;
  int builder_change_count = 0;
  DiskId builder;
  for (const Extent& extent : std::span(record.extents).last(std::min(record.extents.size(), kExaminedCount))) {
    if (extent.is_archived() || extent.holders.front() == builder) continue;
    builder = extent.holders.front();
    ++builder_change_count;
  }
  // An owner that leaves and returns accounts for three.
  return builder_change_count > 3;
}

}  // namespace

struct Catalog::Batch {
  Transaction transaction;
  Versions versions;
  size_t size_bytes = 0;

  void add_write(StoryId story, CatalogWrite write) {
    std::ranges::move(write.transaction.conditions, std::back_inserter(transaction.conditions));
    for (Transaction::Write& key_write : write.transaction.writes) {
      if (key_write.value) size_bytes += key_write.value->size();
      transaction.writes.push_back(std::move(key_write));
    }
    versions.emplace(story, std::move(write.version));
  }
};

Catalog::Catalog(Runtime& runtime, MetadataStore& metadata)
    : runtime_(runtime), metadata_(metadata), cache_(kCachedExtentCount), mirrored_versions_(kMirroredExtentCount) {}

CatalogRecordPointer Catalog::find_cached_record(StoryId story) {
  const Version* cached = cache_.find(story);
  return cached != nullptr ? cached->record : nullptr;
}

CatalogRecordPointer Catalog::find_newest_record(StoryId story) {
  const Version* newest = cache_.find(story);
  const Version* mirrored = mirrored_versions_.find(story);
  if (mirrored != nullptr && (newest == nullptr || newest->revision < mirrored->revision)) newest = mirrored;
  return newest != nullptr ? newest->record : nullptr;
}

void Catalog::cache_mirrored_record(StoryId story, CatalogRecordPointer record, Revision revision) {
  for (const Version* cached : {mirrored_versions_.find(story), cache_.find(story)}) {
    if (cached != nullptr && cached->revision >= revision) return;
  }
  const size_t weight = std::min(kRecordWeight + record->extents.size(), kMirroredExtentCount / 2);
  mirrored_versions_.insert(story, {.record = std::move(record), .revision = revision}, weight);
}

void Catalog::read_record(StoryId story, Freshness freshness, const Callback<CatalogRecordPointer>& callback) {
  CatalogRecordPointer cached = freshness == Freshness::kCached ? find_newest_record(story) : nullptr;
  if (cached) return post_result(runtime_, callback, std::move(cached));
  fetch_version(story, [callback](const Result<Version>& version) {
    version ? callback(version->record) : callback(version.error());
  });
}

void Catalog::read_records(const std::set<StoryId>& stories, Freshness freshness, const RecordsCallback& callback) {
  read_versions(stories, freshness, [callback](const Versions& versions) {
    CatalogRecords records;
    for (const auto& [story, version] : versions) records.emplace(story, version.record);
    callback(records);
  });
}

void Catalog::update_records(std::set<StoryId> stories, Mutation mutation, RecordsCallback callback,
                             std::vector<Transaction::Condition> conditions) {
  STORYLOG_CHECK(conditions.empty() || stories.size() == 1, "story_count={}", stories.size());
  updates_.push_back({std::move(stories), std::move(mutation), std::move(callback), std::move(conditions)});
  if (updates_.size() == 1) attempt_update();
}

void Catalog::fetch_version(StoryId story, const Callback<Version>& callback) {
  const Version* cached = cache_.find(story);
  const auto on_read = [this, story, callback](const Result<Version>& version) {
    if (version) cache_version(story, *version);
    callback(version);
  };
  read_catalog_version(runtime_, reads_, story, cached != nullptr ? *cached : Version{}, on_read);
}

void Catalog::read_versions(const std::set<StoryId>& stories, Freshness freshness,
                            const std::function<void(const Versions&)>& callback) {
  struct Reads {
    std::vector<StoryId> stories;
    Versions versions;
    bool is_store_unavailable = false;
  };
  const auto reads = std::make_shared<Reads>(Reads{{stories.begin(), stories.end()}});
  const auto read_story = [this, reads, freshness](size_t index, const Task& on_done) {
    const StoryId story = reads->stories[index];
    const Version* cached = freshness == Freshness::kCached ? cache_.find(story) : nullptr;
    if (cached != nullptr) reads->versions.emplace(story, *cached);
    if (cached != nullptr || reads->is_store_unavailable) return on_done();
    fetch_version(story, [reads, story, on_done](const Result<Version>& version) {
      if (version) reads->versions.emplace(story, *version);
      reads->is_store_unavailable |= !version && version.error().code == ErrorCode::kUnavailable;
      on_done();
    });
  };
  run_concurrent_loop(runtime_, stories.size(), Transaction::kMaxOperationCount, read_story,
                      [reads, callback] { callback(reads->versions); });
}

void Catalog::cache_version(StoryId story, const Version& version) {
  highest_revision_ = std::max(highest_revision_, version.revision);
  // An older state would return once `version` is evicted.
  if (const Version* mirrored = mirrored_versions_.find(story); mirrored && mirrored->revision < version.revision)
    mirrored_versions_.erase(story);
  const Version* cached = cache_.find(story);
  if (cached == nullptr || cached->revision < version.revision) {
    // Even a record that exceeds the capacity is cached, or each use would read all of its chunks.
    cache_.insert(story, version, std::min(kRecordWeight + version.record->extents.size(), kCachedExtentCount / 2));
  }
}

void Catalog::attempt_update() {
  Update& update = updates_.front();
  if (update.attempt_count == kMaxAttemptCount) return finish_update();
  const Freshness freshness = update.attempt_count++ == 0 ? Freshness::kCached : Freshness::kCurrent;
  read_versions(update.remaining_stories, freshness, [this, freshness](const Versions& versions) {
    if (versions.empty()) return finish_update();
    const auto batches = std::make_shared<std::vector<Batch>>(apply_mutation(versions, freshness));
    run_concurrent_loop(
        runtime_, batches->size(), kRequestConcurrency,
        [this, batches](size_t index, const Task& on_done) { commit_batch(std::move((*batches)[index]), on_done); },
        [this] { attempt_update(); });
  });
}

std::vector<Catalog::Batch> Catalog::apply_mutation(const Versions& versions, Freshness freshness) {
  std::vector<Batch> batches;
  Batch shared_batch;
  for (const auto& [story, version] : versions) {
    const bool has_other_writers = is_contended(*version.record);
    if (has_other_writers && freshness == Freshness::kCached) continue;  // The cached version is probably stale.
    CatalogRecord record = *version.record;
    if (!updates_.front().mutation(story, record)) {
      if (freshness == Freshness::kCurrent) complete_story(story, version.record);
      continue;
    }
    check_catalog_edit(*version.record, record);
    CatalogWrite write = make_catalog_write(story, version, std::move(record));
    std::ranges::copy(updates_.front().conditions, std::back_inserter(write.transaction.conditions));
    // A conflict fails the whole transaction, and chunks can fill one.
    const bool needs_own_batch = has_other_writers || write.transaction.writes.size() > 1;
    if (shared_batch.transaction.conditions.size() + write.transaction.conditions.size() >
        Transaction::kMaxOperationCount)
      batches.push_back(std::exchange(shared_batch, {}));
    (needs_own_batch ? batches.emplace_back() : shared_batch).add_write(story, std::move(write));
    if (shared_batch.size_bytes >= Transaction::kMaxSizeBytes / 4) {
      batches.push_back(std::exchange(shared_batch, {}));
    }
  }
  if (!shared_batch.versions.empty()) batches.push_back(std::move(shared_batch));
  return batches;
}

void Catalog::commit_batch(Batch batch, const Task& on_done) {
  auto on_commit = [this, versions = std::move(batch.versions),
                    on_done](const Result<std::optional<Revision>>& result) {
    if (!result || !*result) {
      STORYLOG_COVER("merger.commit_unconfirmed");
      return on_done();
    }
    for (const auto& [story, version] : versions) {
      cache_version(story, {version.record, version.chunks, **result});
      complete_story(story, version.record);
    }
    on_done();
  };
  metadata_.commit_transaction(std::move(batch.transaction), std::move(on_commit));
}

void Catalog::complete_story(StoryId story, const CatalogRecordPointer& record) {
  STORYLOG_CHECK(updates_.front().remaining_stories.erase(story) == 1, "story={} was updated twice", story);
  updates_.front().results.emplace(story, record);
}

void Catalog::finish_update() {
  const Update update = std::move(updates_.front());
  updates_.pop_front();
  if (!updates_.empty()) attempt_update();
  update.callback(update.results);
}

}  // namespace storylog
