#include "merger/maintenance/segment_mover.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/files/segment_streaming.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

constexpr size_t kFetchConcurrency = 8;
constexpr int kMaxUpdateCount = 6;

bool is_continuation(const SegmentIndex& previous, const std::optional<EncodedSegment>& segment) {
  return segment && segment->index.story == previous.story && segment->index.start == previous.end;
}

// `segments` is indexed like move.sources.
SegmentFileDraft join_segments(const SegmentMove& move, std::vector<std::optional<EncodedSegment>> segments) {
  SegmentFileDraft draft{.table = move.table};
  size_t capacity_bytes = 0;
  for (const SegmentFileEntry& source : move.sources) capacity_bytes += source.extent.bytes.size_bytes;
  draft.content.reserve(capacity_bytes);
  for (size_t index = 0; index < segments.size(); ++index) {
    if (!segments[index]) continue;
    const std::span<const SegmentFileEntry> sources = std::span(move.sources).subspan(index);
    const bool is_lost = sources.front().extent.is_lost;
    std::vector<EncodedSegment> run;
    run.push_back(std::move(*segments[index]));
    while (index + 1 < segments.size() && is_continuation(run.back().index, segments[index + 1]) &&
           move.sources[index + 1].extent.is_lost == is_lost) {
      run.push_back(std::move(*segments[++index]));
    }
    const EncodedSegment concatenation = run.size() == 1 ? EncodedSegment() : concatenate_segments(run);
    const EncodedSegment& joined = run.size() == 1 ? run.front() : concatenation;
    draft.add_segment(joined, sources.front().extent.file);
    std::vector<Extent> source_extents(run.size());
    std::ranges::transform(sources.first(run.size()), source_extents.begin(), &SegmentFileEntry::extent);
    inherit_source_state(draft.table.entries.back().extent, source_extents);
  }
  draft.finish_content();
  return draft;
}

SegmentFileDraft copy_streamed_segment(const SegmentMove& move, const StreamedSegment& segment) {
  SegmentFileDraft draft{.table = move.table};
  const Extent& source = move.sources.front().extent;
  draft.add_streamed_segment(segment, source.file);
  inherit_source_state(draft.table.entries.front().extent, {&source, 1});
  draft.finish_content();
  return draft;
}

}  // namespace

struct SegmentMover::Operation {
  SegmentMove move;
  Catalog::RecordsCallback callback;
  std::vector<std::optional<EncodedSegment>> segments;
  std::optional<StreamedSegment> streamed_segment;
  std::optional<Error> fetch_error;
};

SegmentMover::SegmentMover(Tiers& tiers)
    : tiers_(tiers), copy_pool_(tiers.runtime.create_worker_pool("segment-copy", 1)) {}

void SegmentMover::move_segments(SegmentMove move, Catalog::RecordsCallback callback) {
  std::ranges::sort(move.sources, {},
                    [](const SegmentFileEntry& source) { return std::pair(source.story, source.extent.start); });
  const auto operation = std::make_shared<Operation>(Operation{std::move(move), std::move(callback)});
  has_publication_failed_ ? probe_catalog(operation) : fetch_sources(operation);
}

// Rewrites the records unchanged. While etcd refuses writes, each move would otherwise leave an unpublished copy.
void SegmentMover::probe_catalog(const std::shared_ptr<Operation>& operation) {
  const auto has_extents = [](StoryId /*story*/, const CatalogRecord& record) { return !record.extents.empty(); };
  const auto on_updated = [this, operation](const CatalogRecords& records) {
    has_publication_failed_ = records.empty();
    if (!has_publication_failed_) return fetch_sources(operation);
    operation->callback({});
  };
  tiers_.catalog.update_records(list_stories(operation->move.sources), has_extents, on_updated);
}

void SegmentMover::fetch_sources(const std::shared_ptr<Operation>& operation) {
  const std::vector<SegmentFileEntry>& sources = operation->move.sources;
  if (sources.size() == 1 && needs_streaming(tiers_.options, sources.front().extent)) return stream_source(operation);
  operation->segments.resize(operation->move.sources.size());
  run_concurrent_loop(tiers_.runtime, operation->segments.size(), kFetchConcurrency,
                      std::bind_front(&SegmentMover::fetch_source, this, operation),
                      [this, operation] { store_copies(operation); });
}

void SegmentMover::fetch_source(const std::shared_ptr<Operation>& operation, size_t index, const Task& on_done) {
  const SegmentFileEntry& source = operation->move.sources[index];
  tiers_.fetcher.fetch_segment(source.story, source.extent,
                               [operation, index, on_done](Result<EncodedSegment> segment) {
                                 if (segment) {
                                   operation->segments[index] = std::move(*segment);
                                 } else {
                                   operation->fetch_error = segment.error();
                                 }
                                 on_done();
                               });
}

void SegmentMover::stream_source(const std::shared_ptr<Operation>& operation) {
  const SegmentFileEntry& source = operation->move.sources.front();
  fetch_streamed_segment(tiers_, source.story, source.extent, [this, operation](Result<StreamedSegment> segment) {
    if (segment) {
      operation->streamed_segment = std::move(*segment);
    } else {
      operation->fetch_error = segment.error();
    }
    store_copies(operation);
  });
}

void SegmentMover::store_copies(const std::shared_ptr<Operation>& operation) {
  if (operation->fetch_error) STORYLOG_LOG(kError, "cannot move a segment: {}", *operation->fetch_error);
  const auto on_stored = [this, operation](const Result<StoredFile>& file) {
    if (file) return publish_copies(file->table, operation->callback);
    STORYLOG_LOG(kWarning, "cannot store moved segments: {}", file.error());
    operation->callback({});
  };
  const auto make_draft = [operation] {
    return operation->streamed_segment ? copy_streamed_segment(operation->move, *operation->streamed_segment)
                                       : join_segments(operation->move, std::move(operation->segments));
  };
  copy_pool_->compute_result(make_draft, [this, on_stored](SegmentFileDraft draft) {
    if (draft.table.entries.empty()) return on_stored(Error{ErrorCode::kUnavailable, "no source is readable"});
    STORYLOG_COVER("merger.move_sources_read");
    tiers_.replicator.store_two_copies(std::move(draft), on_stored);
  });
}

void SegmentMover::publish_copies(const SegmentFileTable& table, const Catalog::RecordsCallback& callback) {
  STORYLOG_COVER("merger.move_stored");
  STORYLOG_CHECK(std::ranges::is_sorted(table.entries, {}, &SegmentFileEntry::story), "file={:016x}", table.file);
  const auto mutation = [entries = table.entries](StoryId story, CatalogRecord& record) {
    bool is_changed = false;
    for (auto entry = std::ranges::lower_bound(entries, story, {}, &SegmentFileEntry::story);
         entry != entries.end() && entry->story == story; ++entry) {
      is_changed |= replace_with_copy(record, *entry);
    }
    return is_changed;
  };
  update_catalog(list_stories(table.entries), mutation, {}, callback, kMaxUpdateCount);
}

// Starting the move over would cost several more requests to an etcd that is already failing, and leave an unused copy.
void SegmentMover::update_catalog(const std::set<StoryId>& stories, const Catalog::Mutation& mutation,
                                  const CatalogRecords& earlier_records, const Catalog::RecordsCallback& callback,
                                  int remaining_count) {
  tiers_.catalog.update_records(stories, mutation, [=, this](CatalogRecords records) {
    std::set<StoryId> omitted_stories = stories;
    std::erase_if(omitted_stories, [&](StoryId story) { return records.contains(story); });
    records.insert(earlier_records.begin(), earlier_records.end());
    if (!omitted_stories.empty() && remaining_count > 1)
      return update_catalog(omitted_stories, mutation, records, callback, remaining_count - 1);
    has_publication_failed_ = records.empty();
    callback(records);
  });
}

}  // namespace storylog
