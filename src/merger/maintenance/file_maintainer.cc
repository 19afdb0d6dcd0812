#include "merger/maintenance/file_maintainer.h"

#include <bit>

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/files/segment_streaming.h"
#include "runtime/concurrent_loop.h"
#include "schema/mirror_messages.h"

namespace storylog {
namespace {

constexpr size_t kMaxRunningBatchCount = 2;  // One writes while the other reads.
constexpr Duration kRetryDelay = 2s;         // After a move that left some of a file's segments behind.

// A segment whose record could not be read counts as pending.
SegmentState get_state(const SegmentFileEntry& entry, const CatalogRecords& records) {
  const auto record = records.find(entry.story);
  if (record == records.end()) return SegmentState::kPending;
  return classify_segment(entry, *record->second, record->second->extents);
}

// Returns the merged segment that the pending `copy` would replace, if there is one.
std::optional<SegmentFileEntry> find_source(const SegmentFileEntry& copy, const CatalogRecords& records) {
  if (!records.contains(copy.story)) return std::nullopt;
  const CatalogRecord& record = *records.at(copy.story);
  const std::span<const Extent> extents = find_extents_from(record.extents, get_lookup_timestamp(copy, record));
  if (extents.empty() || extents.front().file != copy.source_file || extents.front().is_archived()) return std::nullopt;
  return SegmentFileEntry{copy.story, extents.front()};
}

// A file is deleted only when all of its segments have expired, so stories share one only if their retention is
// within a factor of two, or below an hour.
int get_retention_class(const Retentions& retentions, StoryId story) {
  const Duration retention = retentions.contains(story) ? retentions.at(story) : Duration::max();
  return static_cast<int>(std::bit_width(static_cast<uint64_t>(retention / 1h)));
}

// Removes the sources that cannot be replaced in one update with the first source of their story.
void limit_sources(std::vector<SegmentFileEntry>& sources, const CatalogRecords& records) {
  std::map<StoryId, Timestamp> limits;
  for (const SegmentFileEntry& source : sources) {
    Timestamp& limit = limits.try_emplace(source.story, Timestamp::max()).first->second;
    limit = std::min(limit, get_edit_limit(*records.at(source.story), source.extent.start));
  }
  std::erase_if(sources, [&](const SegmentFileEntry& source) { return source.extent.end > limits.at(source.story); });
}

}  // namespace

FileMaintainer::FileMaintainer(Tiers& tiers, const MaintenancePolicy& policy, SegmentMover& mover)
    : tiers_(tiers), policy_(policy), mover_(mover), timer_(tiers.runtime, 200ms, [this] { start_batches(); }) {}

void FileMaintainer::start_batches() {
  while (running_batch_count_ < kMaxRunningBatchCount) {
    const MaintenanceBatch batch = policy_.select_batch();
    if (batch.files.empty()) return;
    ++running_batch_count_;
    for (LocalFile* file : find_files(batch)) {
      file->retry_at = MonotonicTime::max();
      file->is_review_due = false;
    }
    apply_expiry(tiers_, list_entries(batch), std::bind_front(&FileMaintainer::review_batch, this, batch));
  }
}

// Cached records suffice for segments that they show as live, because publishing a move verifies that.
// A repeated move needs current records, or each retry during an outage of etcd would leave another unpublished copy.
void FileMaintainer::review_batch(const MaintenanceBatch& batch, const Retentions& retentions) {
  tiers_.catalog.read_records(list_stories(list_entries(batch)), Freshness::kCached, [=, this](CatalogRecords cached) {
    std::set<StoryId> uncertain_stories;
    for (const LocalFile* file : find_files(batch)) {
      for (const SegmentFileEntry& entry : file->table.entries) {
        if (file->was_move_attempted || file->is_overdue) cached.erase(entry.story);
        // The other copy of a degraded file is usually missing because it was discarded.
        if (file->is_degraded || get_state(entry, cached) != SegmentState::kLive) uncertain_stories.insert(entry.story);
      }
    }
    tiers_.catalog.read_records(uncertain_stories, Freshness::kCurrent, [=, this](CatalogRecords records) {
      remove_obsolete_segments(batch, records);
      records.insert(cached.begin(), cached.end());
      run_moves(batch, batch.moves_segments ? plan_moves(batch, records, retentions) : std::vector<SegmentMove>());
    });
  });
}

void FileMaintainer::run_moves(const MaintenanceBatch& batch, const std::vector<SegmentMove>& moves) {
  const auto run_move = [=, this](size_t index, const Task& on_done) {
    mover_.move_segments(moves[index], [=, this](const CatalogRecords& current_records) {
      remove_obsolete_segments(batch, current_records);
      on_done();
    });
  };
  run_concurrent_loop(tiers_.runtime, moves.size(), 1, run_move, [this, batch] { finish_batch(batch); });
}

std::vector<SegmentMove> FileMaintainer::plan_moves(const MaintenanceBatch& batch, const CatalogRecords& records,
                                                    const Retentions& retentions) {
  SegmentFileTable table{.merged_at = tiers_.clock.get_time()};
  std::map<int, std::vector<SegmentFileEntry>> sources_by_retention;
  std::set<std::pair<StoryId, Timestamp>> planned_starts;
  std::map<StoryId, const StoryDescriptor*> descriptors;
  std::map<StoryId, Timestamp> id_expiries;
  for (const LocalFile* file : find_files(batch)) {
    merge_id_expiries(file->table, id_expiries);
    for (const StoryDescriptor& story : file->table.stories) descriptors[story.id] = &story;
    table.merged_at = std::min(table.merged_at, file->table.merged_at);
    table.compaction_count = std::max(table.compaction_count, file->table.compaction_count + 1);
    for (const SegmentFileEntry& entry : file->table.entries) {
      const bool is_live = get_state(entry, records) == SegmentState::kLive;
      if (!is_live && !policy_.needs_repair(*file)) continue;
      // An unpublished copy would block a drain until its source moves.
      const std::optional<SegmentFileEntry> source = is_live ? entry : find_source(entry, records);
      if (source && planned_starts.emplace(source->story, source->extent.start).second)
        sources_by_retention[get_retention_class(retentions, entry.story)].push_back(*source);
    }
  }
  std::vector<SegmentMove> moves;
  moves.reserve(sources_by_retention.size());
  for (auto& [retention_class, sources] : sources_by_retention) {
    limit_sources(sources, records);
    table.stories.clear();
    table.id_expiries.clear();
    for (const StoryId story : list_stories(sources)) {
      if (descriptors.contains(story)) table.stories.push_back(*descriptors.at(story));
      if (id_expiries.contains(story)) table.id_expiries.push_back({story, id_expiries.at(story)});
    }
    // A streamed segment is moved alone.
    std::erase_if(sources, [&](const SegmentFileEntry& source) {
      const bool is_streamed = needs_streaming(tiers_.options, source.extent);
      if (is_streamed) moves.push_back({{source}, table});
      return is_streamed;
    });
    if (!sources.empty()) moves.push_back({std::move(sources), table});
  }
  return moves;
}

void FileMaintainer::remove_obsolete_segments(const MaintenanceBatch& batch, const CatalogRecords& current_records) {
  std::vector<SegmentFileId> obsolete_files;
  for (LocalFile* file : find_files(batch)) {
    file->has_deleted_story |= std::ranges::any_of(file->table.entries, [&](const SegmentFileEntry& entry) {
      return current_records.contains(entry.story) && current_records.at(entry.story)->is_deleted();
    });
    std::erase_if(file->table.entries,
                  [&](const auto& entry) { return get_state(entry, current_records) == SegmentState::kObsolete; });
    if (file->table.entries.empty()) obsolete_files.push_back(file->table.file);
  }
  if (!obsolete_files.empty()) discard_files(obsolete_files);
}

// After a failure, a later review finds the files again.
void FileMaintainer::discard_files(const std::vector<SegmentFileId>& files) {
  const auto on_protected = [this, files](const Result<EmptyReply>& reply) {
    if (!reply) return;
    for (const LocalFile* file : find_files({files})) {
      STORYLOG_COVER("merger.file_discarded");
      tiers_.replicator.discard_file(file->table.file, file->table.holders);
    }
  };
  tiers_.session.call_coordinator(ProtectRevisionRequest{tiers_.catalog.get_highest_revision()}, kMergerCallTimeout,
                                  on_protected);
}

void FileMaintainer::finish_batch(const MaintenanceBatch& batch) {
  for (LocalFile* file : find_files(batch)) {
    file->was_move_attempted |= batch.moves_segments;
    file->reviewed_at = tiers_.get_monotonic_time();
    const bool needs_delay = batch.moves_segments || file->table.entries.empty();
    file->retry_at = file->reviewed_at + (needs_delay ? kRetryDelay : 0s);
  }
  STORYLOG_CHECK(running_batch_count_ > 0);
  --running_batch_count_;
  tiers_.runtime.post_task([this] { start_batches(); });
}

std::vector<LocalFile*> FileMaintainer::find_files(const MaintenanceBatch& batch) {
  std::vector<LocalFile*> files;
  for (const SegmentFileId id : batch.files) {
    if (LocalFile* file = tiers_.local_files.find_file(id)) files.push_back(file);
  }
  return files;
}

std::vector<SegmentFileEntry> FileMaintainer::list_entries(const MaintenanceBatch& batch) {
  std::vector<SegmentFileEntry> entries;
  for (const LocalFile* file : find_files(batch)) {
    entries.insert(entries.end(), file->table.entries.begin(), file->table.entries.end());
  }
  return entries;
}

}  // namespace storylog
