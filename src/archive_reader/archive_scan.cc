#include "archive_reader/archive_scan.h"

#include <future>

#include "client/read/scan/event_interleaving.h"
#include "client/read/scan/payload_reduction.h"
#include "core/logging.h"

namespace storylog {
namespace {

constexpr size_t kThreadCount = 16;
constexpr uint32_t kPageBytes = 16 * kMiB;

}  // namespace

ArchiveScan::ArchiveScan(ObjectStore& store, Timestamp start, Timestamp end, size_t max_buffered_bytes,
                         const EventSelection& selection, bool skips_lost)
    : store_(store),
      end_(end),
      skips_lost_(skips_lost),
      selector_(selection, kPageBytes),
      tracker_({start}, end, /*is_follow=*/false),
      usage_{.page_bytes = kPageBytes, .max_buffered_bytes = max_buffered_bytes} {}

void ArchiveScan::add_story(const ArchivedStory& story, Timestamp start, const EventFilter& filter,
                            Timestamp complete_through) {
  if (skips_lost_ && selector_.get_selection().mode != SelectionMode::kAll)
    queries_.push_back({story, start, filter, complete_through});
  if (start >= end_) {
    // An empty range has no events, but its verdict still states a time below which the story is final.
    if (complete_through >= end_) return;
    VerdictTracker::Source remainder(tracker_, story.record.story.path, /*is_registry=*/false, {complete_through},
                                     end_);
    remainder.record_progress({complete_through}, complete_through);
    return remainder.mark_remainder_unreadable();
  }
  const StoryIndex index = ++story_count_;
  const SegmentQuery query{{start}, end_, filter, selector_.get_selection()};
  remove_if_exhausted(
      sources_.try_emplace(index, store_, tracker_, usage_, index, story, query, complete_through).first->second);
}

Result<EventBatch> ArchiveScan::read_batch() {
  while (true) {
    if (std::optional<EventBatch> selected = selector_.take_batch()) {
      reduce_payloads(*selected, fields_);
      return std::move(*selected);
    }
    Result<EventBatch> batch = repetition_ ? repetition_->read_batch() : read_unselected_batch();
    if (!batch) return batch;
    const Verdict verdict = batch->verdict.value_or(Verdict());
    if (auto added = selector_.add_batch(std::move(*batch)); !added) return added.error();
    const auto affects_selection = std::bind_front(&EventSelector::may_depend_on_range, &selector_);
    if (!repetition_ && std::ranges::any_of(verdict.lost_ranges, affects_selection)) start_repetition(verdict);
  }
}

void ArchiveScan::start_repetition(const Verdict& verdict) {
  selector_ = EventSelector(selector_.get_selection(), kPageBytes);
  repetition_ =
      std::make_unique<ArchiveScan>(store_, verdict.start, end_, usage_.max_buffered_bytes, EventSelection(), true);
  repetition_->set_reloader(reloader_);
  for (const std::string& path : verdict.skipped_stories) repetition_->add_skipped_story(path);
  for (const LostRange& range : verdict.lost_ranges) repetition_->add_lost_range(range);
  for (const StoryQuery& query : queries_)
    repetition_->add_story(query.story, query.start, query.filter, query.complete_through);
}

Result<EventBatch> ArchiveScan::read_unselected_batch() {
  while (true) {
    OrderKey frontier = tracker_.get_frontier();
    const std::vector<PageBuffer*> buffers = select_buffers(tracker_, kPageBytes, frontier);
    EventBatch batch;
    interleave_events(buffers, frontier, kPageBytes, batch);
    for (const PageBuffer* buffer : buffers) remove_if_exhausted(*buffer);
    const Result<bool> has_news = tracker_.finish_batch(batch);
    if (!has_news) return has_news.error();
    if (batch.verdict) batch.verdict->closes_at.reset();
    if (*has_news) return batch;

    const std::vector<ArchiveSource*> sources = select_sources();
    // The source at the frontier has an empty buffer, since all of its events were below the frontier.
    STORYLOG_CHECK(!sources.empty());
    const Result<void>& status = sources.front()->get_status();
    if (status) {
      fetch_pages(sources);
      continue;
    }
    if (status.error().lost_ranges.empty()) return status.error();
    const Result<bool> is_relocated = reloader_ ? sources.front()->relocate_lost_range(*reloader_) : false;
    if (!is_relocated) return is_relocated.error();
    if (*is_relocated) {
      remove_if_exhausted(*sources.front());
      continue;
    }
    if (!skips_lost_) return status.error();
    add_lost_range(status.error().lost_ranges.front());
    sources.front()->skip_lost_range();
    remove_if_exhausted(*sources.front());
  }
}

std::vector<ArchiveSource*> ArchiveScan::select_sources() {
  std::vector<ArchiveSource*> sources;
  for (VerdictTracker::Source& progress : tracker_.get_unfinished_sources()) {
    auto& source = static_cast<ArchiveSource&>(progress);
    // Events of the far future would take the budget from the stories that are being merged.
    const bool is_far = !sources.empty() && source.get_fetch_position().timestamp > sources.front()->get_segment_end();
    if (is_far || sources.size() == kThreadCount) break;
    if (source.should_fetch()) sources.push_back(&source);
  }
  return sources;
}

void ArchiveScan::fetch_pages(const std::vector<ArchiveSource*>& sources) {
  const size_t free_bytes = usage_.max_buffered_bytes - std::min(usage_.buffered_bytes, usage_.max_buffered_bytes);
  std::vector<std::pair<size_t, std::future<void>>> fetches;
  for (ArchiveSource* source : sources) {
    // What a page omits is decoded again, so a busy story among many low-rate ones may use a part of the free budget.
    const size_t max_bytes = std::max<size_t>(source->get_page_size_bytes(), free_bytes / (2 * kThreadCount));
    fetches.emplace_back(max_bytes, std::async(std::launch::async, &ArchiveSource::fetch_pages, source, max_bytes,
                                               kThreadCount / sources.size()));
  }
  for (size_t index = 0; index < sources.size(); ++index) {
    fetches[index].second.get();
    sources[index]->append_pages(fetches[index].first);
    remove_if_exhausted(*sources[index]);
  }
}

void ArchiveScan::remove_if_exhausted(const PageBuffer& source) {
  if (source.is_empty() && source.has_fetched_all()) sources_.erase(source.get_story_index());
}

}  // namespace storylog
