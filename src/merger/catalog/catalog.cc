#include "merger/catalog/catalog.h"

#include "core/coverage.h"
#include "merger/concurrent_loop.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kCachedExtentCount = 1'000'000;
constexpr size_t kRecordWeight = 4;  // The memory of a cached record without extents, measured in extents.
constexpr size_t kRequestConcurrency = 8;
constexpr int kMaxAttemptCount = 8;

// Returns whether several mergers take turns building, and therefore archiving, the story's segments.
bool is_contended(const CatalogRecord& record) {
  int builder_change_count = 0;
  DiskId builder;
  for (const Extent& extent : record.extents) {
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
  CatalogRecords records;
  size_t size_bytes = 0;
};

std::string make_catalog_key(StoryId story) { return fmt::format("catalog/{:016x}", story); }

Catalog::Catalog(MetadataStore& metadata) : metadata_(metadata), cache_(kCachedExtentCount) {}

void Catalog::read_record(StoryId story, Freshness freshness, const Callback<CatalogRecordPointer>& callback) {
  read_version(story, freshness, [callback](const Result<Version>& version) {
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

void Catalog::update_records(std::set<StoryId> stories, Mutation mutation, RecordsCallback callback) {
  updates_.push_back({std::move(stories), std::move(mutation), std::move(callback)});
  if (updates_.size() == 1) attempt_update();
}

void Catalog::read_version(StoryId story, Freshness freshness, const Callback<Version>& callback) {
  if (const Version* cached = cache_.find(story); cached != nullptr && freshness == Freshness::kCached) {
    return callback(*cached);
  }
  metadata_.get_key(make_catalog_key(story), [this, story, callback](const Result<std::optional<KeyValue>>& result) {
    if (!result) return callback(result.error());
    const std::optional<KeyValue>& entry = *result;
    Result<CatalogRecord> record = entry ? unseal_record<CatalogRecord>(entry->value) : CatalogRecord{};
    if (!record) return callback(record.error());
    const Version version{std::make_shared<CatalogRecord>(std::move(*record)), entry ? entry->revision : Revision{}};
    cache_version(story, version);
    callback(version);
  });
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
    if (reads->is_store_unavailable) return on_done();
    read_version(reads->stories[index], freshness, [reads, index, on_done](const Result<Version>& version) {
      if (version) reads->versions.emplace(reads->stories[index], *version);
      reads->is_store_unavailable |= !version && version.error().code == ErrorCode::kUnavailable;
      on_done();
    });
  };
  run_concurrent_loop(stories.size(), kRequestConcurrency, read_story,
                      [reads, callback] { callback(reads->versions); });
}

void Catalog::cache_version(StoryId story, const Version& version) {
  const Version* cached = cache_.find(story);
  if (cached == nullptr || cached->revision < version.revision) {
    cache_.insert(story, version, kRecordWeight + version.record->extents.size());
  }
}

void Catalog::attempt_update() {
  Update& update = updates_.front();
  if (update.remaining_stories.empty() || update.attempt_count == kMaxAttemptCount) return finish_update();
  const Freshness freshness = update.attempt_count++ == 0 ? Freshness::kCached : Freshness::kCurrent;
  read_versions(update.remaining_stories, freshness, [this, freshness](const Versions& versions) {
    if (versions.empty()) return finish_update();
    const auto batches = std::make_shared<std::vector<Batch>>(apply_mutation(versions, freshness));
    run_concurrent_loop(
        batches->size(), kRequestConcurrency,
        [this, batches](size_t index, const Task& on_done) { commit_batch(std::move((*batches)[index]), on_done); },
        [this] { attempt_update(); });
  });
}

std::vector<Catalog::Batch> Catalog::apply_mutation(const Versions& versions, Freshness freshness) {
  std::vector<Batch> batches;
  Batch shared_batch;
  for (const auto& [story, version] : versions) {
    auto record = std::make_shared<CatalogRecord>(*version.record);
    if (!updates_.front().mutation(story, *record)) {
      if (freshness == Freshness::kCurrent) complete_story(story, version.record);
      continue;
    }
    // A conflict fails the whole transaction, so a contended record gets its own.
    Batch& batch = is_contended(*record) ? batches.emplace_back() : shared_batch;
    std::string value = seal_record(*record);
    batch.size_bytes += value.size();
    batch.transaction.conditions.push_back({make_catalog_key(story), version.revision});
    batch.transaction.writes.push_back({make_catalog_key(story), std::move(value)});
    batch.records.emplace(story, std::move(record));
    if (shared_batch.records.size() == Transaction::kMaxOperationCount ||
        shared_batch.size_bytes >= Transaction::kMaxSizeBytes / 4) {
      batches.push_back(std::exchange(shared_batch, {}));
    }
  }
  if (!shared_batch.records.empty()) batches.push_back(std::move(shared_batch));
  return batches;
}

void Catalog::commit_batch(Batch batch, const Task& on_done) {
  auto on_commit = [this, records = std::move(batch.records), on_done](const Result<std::optional<Revision>>& result) {
    if (!result || !*result) {
      STORYLOG_COVER("merger.commit_unconfirmed");
      return on_done();
    }
    for (const auto& [story, record] : records) {
      cache_version(story, {record, **result});
      complete_story(story, record);
    }
    on_done();
  };
  metadata_.commit_transaction(std::move(batch.transaction), std::move(on_commit));
}

void Catalog::complete_story(StoryId story, const CatalogRecordPointer& record) {
  updates_.front().remaining_stories.erase(story);
  updates_.front().results.emplace(story, record);
}

void Catalog::finish_update() {
  const Update update = std::move(updates_.front());
  updates_.pop_front();
  if (!updates_.empty()) attempt_update();
  update.callback(update.results);
}

}  // namespace storylog
