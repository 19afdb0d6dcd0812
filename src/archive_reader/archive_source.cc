#include "archive_reader/archive_source.h"

#include <future>

#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/segment_locator.h"
#include "merger/files/file_summary.h"

namespace storylog {
namespace {

// The first of several tasks runs on the thread that waits for them.
std::launch choose_launch_policy(size_t task_index) {
  return task_index == 0 ? std::launch::deferred : std::launch::async;
}

}  // namespace

ArchiveSource::ArchiveSource(ObjectStore& store, VerdictTracker& tracker, ReadUsage& usage, StoryIndex index,
                             const ArchivedStory& story, SegmentQuery query, Timestamp complete_through)
    : PageBuffer(tracker, usage, story.record.story.path, index, query.start, query.end),
      store_(store),
      story_(story.record.story.id),
      complete_through_(complete_through),
      query_(std::move(query)),
      steps_(list_extent_steps(story.catalog.extents, query_.start.timestamp,
                               std::min(story.catalog.merged_through, complete_through))) {
  append_pages(0);
}

ArchiveSource::Steps ArchiveSource::list_extent_steps(std::span<const Extent> extents, Timestamp start,
                                                      Timestamp end) const {
  Steps steps;
  start = std::max(start, query_.start.timestamp);
  end = std::min(end, query_.end);
  const auto add_lost_step = [&](const Extent& extent) {
    const Error cause{ErrorCode::kDataLoss, "its events are lost"};
    steps.push_back({.start = start, .extent = extent, .has_surviving_events = static_cast<bool>(extent.file)});
    steps.back().status = describe_error(steps.back(), cause);
  };
  for (const Extent& extent : find_extents_from(extents, start)) {
    if (start >= end || extent.start > start) break;
    if (extent.is_lost && extent.level == 0) {
      add_lost_step(extent);
    } else if (extent.empty_through < std::min(extent.end, end)) {
      steps.push_back({.start = extent.empty_through, .extent = extent});
    }
    start = extent.end;
  }
  if (start < end) add_lost_step(make_lost_extent(start, end));
  return steps;
}

Result<std::string> ArchiveSource::read_ranges(Step& step, std::vector<ByteRange> ranges) const {
  return read_archived_ranges(store_, step.extent, convert_to_file_ranges(step.extent, std::move(ranges)),
                              step.rewritten_file);
}

Result<ArchiveSource::Steps> ArchiveSource::open_extent(Step& step) const {
  const Extent& extent = step.extent;
  const ByteRange range = extent.level > 0 ? ByteRange{0, extent.bytes.size_bytes} : get_index_range(extent);
  Result<std::string> bytes = read_ranges(step, {range});
  if (extent.level > 0) {
    const auto decode_bytes = [&] { return bytes ? decode_manifest(story_, *bytes) : bytes.error(); };
    Result<Manifest> manifest = decode_bytes();
    if (!manifest && manifest.error().code == ErrorCode::kDataLoss) {
      bytes = read_summarized_manifest(store_, extent);
      manifest = decode_bytes();
    }
    if (!manifest) return manifest.error();
    if (can_use_run_table(step)) apply_run_table(step, manifest->run_table);
    Steps steps = list_extent_steps(manifest->extents, extent.start, extent.end);
    for (Step& part : steps) part.targets = step.targets;
    std::erase_if(steps, [](const Step& part) {
      return part.status && part.targets && std::ranges::none_of(part.targets->runs.spans, [&](const RunSpan& span) {
               return span.start < part.extent.end && part.extent.start < span.end;
             });
    });
    return steps;
  }
  if (!bytes) return bytes.error();
  const Result<SegmentIndex> index = decode_segment_index(*bytes, story_, extent);
  if (!index) return index.error();
  if (const ByteRange table = index->run_table; table.size_bytes > 0 && can_use_run_table(step)) {
    bytes = read_ranges(step, {table});
    if (bytes) apply_run_table(step, *bytes);
  }
  Steps steps;
  Timestamp start = step.start;
  for (BlockRead& blocks : plan_block_reads(*index, {query_.start, query_.end, query_.filter, {}, step.targets})) {
    const Timestamp blocks_start = std::exchange(start, blocks.end);
    if (blocks.ranges.empty()) continue;
    steps.push_back({blocks_start, extent, std::move(blocks), step.rewritten_file});
    steps.back().targets = step.targets;
  }
  return steps;
}

bool ArchiveSource::can_use_run_table(const Step& step) const {
  if (query_.selection.mode != SelectionMode::kLatest) return !query_.filter.run_ids.empty();
  return !step.targets && step.extent.end <= std::min(query_.end, complete_through_);
}

void ArchiveSource::apply_run_table(Step& step, std::string_view run_table) const {
  Result<RunTable> runs = decode_run_table(run_table, query_.filter);
  if (!runs) return;
  const bool selects_latest = query_.selection.mode == SelectionMode::kLatest;
  step.targets = std::make_shared<ReadTargets>(selects_latest ? make_latest_targets(std::move(*runs))
                                                              : ReadTargets{.runs = std::move(*runs)});
}

void ArchiveSource::target_latest_events(size_t thread_count) {
  RunTable runs;
  std::vector<Step*> listed_steps;
  for (auto step = steps_.begin(); step != steps_.end();) {
    std::vector<std::pair<Step*, std::future<Result<Steps>>>> openings;
    for (; step != steps_.end() && openings.size() < thread_count; ++step) {
      if (!step->status || !can_use_run_table(*step)) continue;
      openings.emplace_back(
          &*step, std::async(choose_launch_policy(openings.size()), [this, step] { return open_extent(*step); }));
    }
    for (auto& [opened, opening] : openings) {
      opening.wait();
      if (!opened->targets) continue;
      runs.merge_table(std::exchange(opened->targets, nullptr)->runs);
      listed_steps.push_back(opened);
    }
    Result<RunTable> compacted = decode_run_table(encode_run_table(runs));  // Frees the text of the merged tables.
    if (!compacted) return;  // With too many runs, each step reads all of its blocks.
    runs = std::move(*compacted);
  }
  const auto targets = std::make_shared<const ReadTargets>(make_latest_targets(std::move(runs)));
  for (Step* step : listed_steps) step->targets = targets;
}

void ArchiveSource::skip_to_last_events() {
  auto first_counted = steps_.end();
  for (uint64_t event_count = 0; event_count < query_.selection.last_count && first_counted != steps_.begin();) {
    const auto step = std::prev(first_counted);
    if (step->status && step->blocks) {
      if (const Result<RecordWindow> window = read_blocks(*step))
        event_count += *count_event_records(window->records.view_records());
    } else if (Result<Steps> parts = step->status ? open_extent(*step) : step->status.error()) {
      steps_.splice(steps_.erase(step), *parts);
      continue;
    }
    first_counted = step;
  }
  for (auto step = steps_.begin(); step != first_counted;) {
    const bool may_report_loss = !step->status || (step->extent.level > 0 && !step->extent.excludes_loss);
    step = may_report_loss ? std::next(step) : steps_.erase(step);
  }
}

void ArchiveSource::open_first_extents(size_t step_count) {
  std::vector<std::pair<Steps::iterator, std::future<Result<Steps>>>> openings;
  for (auto step = steps_.begin(); step != steps_.end() && step->status && step_count-- > 0; ++step) {
    if (step->blocks) continue;
    openings.emplace_back(
        step, std::async(choose_launch_policy(openings.size()), [this, step] { return open_extent(*step); }));
  }
  for (auto& [step, opening] : openings) {
    if (Result<Steps> parts = opening.get()) {
      steps_.splice(steps_.erase(step), *parts);
    } else {
      step->status = describe_error(*step, parts.error());
    }
  }
}

Result<RecordWindow> ArchiveSource::read_blocks(Step& step) const {
  const BlockRead& blocks = step.blocks.value();
  SegmentQuery query = query_;
  query.targets = step.targets;
  if (!blocks.is_oversized()) {
    const Result<std::string> bytes = read_ranges(step, blocks.ranges);
    Result<RecordBuffer> records = bytes ? decode_to_buffer(blocks, *bytes, query) : bytes.error();
    if (!records) return records.error();
    return RecordWindow{std::move(*records)};
  }
  if (!step.decoder) step.decoder = std::make_shared<WindowDecoder>(blocks, query);
  step.decoder->start_window(query.start);
  while (const BlockRead* part = step.decoder->get_next_part()) {
    const Result<std::string> bytes = read_ranges(step, part->ranges);
    if (auto added = bytes ? step.decoder->add_part(*bytes) : bytes.error(); !added) return added.error();
  }
  return step.decoder->take_window();
}

void ArchiveSource::fetch_pages(size_t max_bytes, size_t thread_count) {
  if (!std::exchange(has_fetched_, true)) {
    if (query_.selection.mode == SelectionMode::kLast) skip_to_last_events();
    if (query_.selection.mode == SelectionMode::kLatest) target_latest_events(thread_count);
  }
  open_first_extents(thread_count);
  std::vector<std::future<Result<RecordWindow>>> reads;
  size_t size_bytes = 0;
  for (Step& step : steps_) {
    if (!step.blocks || !step.status || reads.size() == thread_count) break;
    size_bytes += step.blocks->record_bytes;
    if (size_bytes > max_bytes && !reads.empty()) break;
    reads.push_back(std::async(choose_launch_policy(reads.size()), [this, &step] { return read_blocks(step); }));
  }
  for (auto& read : reads) fetched_pages_.push_back(read.get());
}

void ArchiveSource::append_pages(size_t max_bytes) {
  for (Result<RecordWindow>& page : std::exchange(fetched_pages_, {})) {
    Step& step = steps_.front();
    if (page && page->records.get_size_bytes() > 0) {
      auto& [buffer, next_position] = *page;
      // The copy lets the rest of the page be freed.
      const bool is_partial = buffer.get_size_bytes() > max_bytes;
      SharedBytes records = buffer.take_records(max_bytes);
      if (is_partial) records = SharedBytes(std::string(records.view()));
      if (buffer.get_size_bytes() > 0) next_position = get_position_before(buffer.get_first_event());
      step.status = append_page(std::move(records), next_position.value_or(StoryPosition{step.blocks.value().end}),
                                complete_through_);
      if (next_position) break;
    }
    if (!page) step.status = describe_error(step, page.error());
    if (!step.status) break;
    steps_.pop_front();
  }
  record_progress({steps_.empty() ? complete_through_ : steps_.front().start}, complete_through_);
  if (steps_.empty() && !has_fetched_all()) mark_remainder_unreadable();
  query_.start = get_fetch_position();
}

Result<bool> ArchiveSource::relocate_lost_range(StoryReloader& reloader) {
  const Extent missing = steps_.front().extent;
  if (!missing.file || missing.is_lost || std::exchange(relocated_file_, missing.file) == missing.file) return false;
  const Result<const ArchivedStory*> story = reloader.reload_story(story_);
  if (!story || *story == nullptr) return story ? Result<bool>(false) : story.error();
  const CatalogRecord& catalog = (*story)->catalog;
  if ((*story)->record.state >= StoryState::kDeleting || catalog.expired_through > query_.start.timestamp) {
    return make_error(ErrorCode::kExpired,
                      "the events of story {} from {} on expired or were deleted during the replay", get_story_path(),
                      query_.start.timestamp);
  }
  const Timestamp end = std::min(complete_through_, query_.end);
  const auto is_needed_gap = [&](const Extent& extent) {
    return (*story)->is_unproven_gap(extent) && extent.start < end && extent.end > query_.start.timestamp;
  };
  if (catalog.merged_through < end || std::ranges::any_of(catalog.extents, is_needed_gap)) {
    return make_error(ErrorCode::kUnavailable, "the cluster is archiving the events of story {} from {} on again",
                      get_story_path(), query_.start.timestamp);
  }
  steps_ = list_extent_steps(catalog.extents, query_.start.timestamp, end);
  has_fetched_ = false;
  append_pages(0);
  return true;
}

void ArchiveSource::skip_lost_range() {
  if (std::exchange(steps_.front().has_surviving_events, false)) {
    steps_.front().status = {};
  } else {
    steps_.pop_front();
  }
  append_pages(0);
}

Error ArchiveSource::describe_error(const Step& step, const Error& cause) const {
  const LostRange range{get_story_path(), step.blocks ? step.start : step.extent.start,
                        step.blocks ? step.blocks->end : step.extent.end};
  Error error =
      add_error_context(cause, fmt::format("cannot read story {} in [{}, {})", range.story, range.start, range.end));
  if (error.code == ErrorCode::kDataLoss) error.lost_ranges = {range};
  return error;
}

}  // namespace storylog
