#include "merger/catalog/manifest_writer.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/manifest_summary.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

// An object takes no further story once it has this many manifests, each with at most 2 MiB.
constexpr size_t kObjectManifestCount = 64;
constexpr size_t kSummaryConcurrency = 4;

}  // namespace

ManifestWriter::ManifestWriter(Tiers& tiers)
    : tiers_(tiers), timer_(tiers.runtime, 5s, [this] { write_manifests(); }) {}

void ManifestWriter::schedule_manifests(const CatalogRecords& records) {
  for (const auto& [story, record] : records) {
    due_manifests_.erase(story);
    if (busy_stories_.contains(story)) continue;
    std::vector<Manifest> manifests = plan_manifests(story, *record);
    if (!manifests.empty()) due_manifests_.emplace(story, std::move(manifests));
  }
}

void ManifestWriter::write_manifests() {
  if (is_writing_ || due_manifests_.empty() || !tiers_.archive.get_status()) return;
  is_writing_ = true;
  ManifestsByStory manifests_by_story;
  const auto manifests = std::make_shared<std::vector<std::pair<Manifest, ManifestSummary>>>();
  while (!due_manifests_.empty() && manifests->size() < kObjectManifestCount) {
    const auto story = manifests_by_story.insert(due_manifests_.extract(due_manifests_.begin())).position;
    busy_stories_.insert(story->first);
    for (const Manifest& manifest : story->second) manifests->emplace_back(manifest, ManifestSummary());
  }
  const auto load_summary = [this, manifests](size_t index, const Task& on_done) {
    summarize_manifest(tiers_, (*manifests)[index].first, [manifests, index, on_done](ManifestSummary summary) {
      (*manifests)[index].second = std::move(summary);
      on_done();
    });
  };
  const auto make_draft = [manifests] {
    SegmentFileDraft draft;
    for (auto& [manifest, summary] : *manifests)
      add_summarized_manifest(draft, std::move(manifest), std::move(summary));
    draft.finish_content();
    return draft;
  };
  run_concurrent_loop(tiers_.runtime, manifests->size(), kSummaryConcurrency, load_summary, [=, this] {
    tiers_.run_tables.get_worker_pool().compute_result(
        make_draft, std::bind_front(&ManifestWriter::store_manifests, this, manifests_by_story));
  });
}

void ManifestWriter::release_stories(const ManifestsByStory& manifests) {
  for (const auto& [story, story_manifests] : manifests) busy_stories_.erase(story);
}

void ManifestWriter::store_manifests(const ManifestsByStory& manifests, SegmentFileDraft draft) {
  const auto on_stored = [this, manifests](const Result<StoredFile>& file) {
    is_writing_ = false;
    if (file && due_manifests_.size() >= kObjectManifestCount) write_manifests();
    const auto on_durable = [this, manifests, file](const Result<void>& durable) {
      durable ? publish_manifests(manifests, file->table) : release_stories(manifests);
    };
    file ? tiers_.upload_waiter.wait_until_durable(file->table.file, file->sole_holder, on_durable)
         : on_durable(file.error());
  };
  tiers_.replicator.archive_file(std::move(draft), on_stored);
}

void ManifestWriter::publish_manifests(const ManifestsByStory& manifests, const SegmentFileTable& table) {
  STORYLOG_COVER("merger.manifest_stored");
  const auto mutation = [manifests, entries = table.entries](StoryId story, CatalogRecord& record) {
    // The table lists the manifests in the order of `manifests`.
    auto entry = std::ranges::lower_bound(entries, story, {}, &SegmentFileEntry::story);
    bool is_changed = false;
    for (const Manifest& manifest : manifests.at(story)) {
      if (entry != entries.end() && entry->extent.level == 0) ++entry;  // Its joined copy.
      STORYLOG_CHECK(entry != entries.end() && entry->story == story && entry->extent.is_archived());
      is_changed |= replace_with_manifest(record, manifest, (entry++)->extent);
    }
    return is_changed;
  };
  tiers_.catalog.update_records(list_stories(table.entries), mutation,
                                [this, manifests](const CatalogRecords& records) {
                                  release_stories(manifests);
                                  schedule_manifests(records);
                                });
}

}  // namespace storylog
