#pragma once

#include <map>
#include <memory>

#include "archive_reader/archive_source.h"
#include "client/read/scan/event_selector.h"

namespace storylog {

// Interleaves the range [start, end) of archived stories into the global order. Blocks. Not thread-safe.
class ArchiveScan {
 public:
  static constexpr size_t kDefaultBufferedBytes = 256 * kMiB;

  // Decoded events take about `max_buffered_bytes`, and up to twice that with the batches and the reads in progress.
  ArchiveScan(ObjectStore& store, Timestamp start, Timestamp end, size_t max_buffered_bytes = kDefaultBufferedBytes,
              const EventSelection& selection = {}, bool skips_lost = false);

  // Adds the events from `start` on. The archive has all of them below `complete_through`.
  void add_story(const ArchivedStory& story, Timestamp start, const EventFilter& filter, Timestamp complete_through);
  // Without it, every missing object is lost.
  void set_reloader(std::shared_ptr<StoryReloader> reloader) { reloader_ = std::move(reloader); }
  // See ReplayOptions::fields.
  void set_fields(std::vector<std::string> fields) { fields_ = std::move(fields); }
  void add_skipped_story(const std::string& story_path) { tracker_.add_skipped_story(story_path); }
  void add_lost_range(const LostRange& range) { tracker_.add_lost_range(range); }

  // The last batch has the verdict. An error follows the events before the unreadable range.
  Result<EventBatch> read_batch();

 private:
  struct StoryQuery {
    ArchivedStory story;
    Timestamp start;
    EventFilter filter;
    Timestamp complete_through;
  };

  // A source may have omitted an event in favour of a later one that is lost, so this reads all events.
  void start_repetition(const Verdict& verdict);
  Result<EventBatch> read_unselected_batch();
  // Returns the source that the interleaving waits for, and those that it will need soon.
  std::vector<ArchiveSource*> select_sources();
  void fetch_pages(const std::vector<ArchiveSource*>& sources);
  void remove_if_exhausted(const PageBuffer& source);

  ObjectStore& store_;
  const Timestamp end_;
  const bool skips_lost_;
  std::shared_ptr<StoryReloader> reloader_;
  std::vector<std::string> fields_;
  EventSelector selector_;
  VerdictTracker tracker_;
  ReadUsage usage_;
  StoryIndex story_count_ = 0;
  std::map<StoryIndex, ArchiveSource> sources_;
  std::vector<StoryQuery> queries_;
  std::unique_ptr<ArchiveScan> repetition_;  // Replaces the sources.
};

}  // namespace storylog
