#pragma once

#include <list>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "archive_reader/story_reloader.h"
#include "client/read/sources/page_buffer.h"
#include "merger/files/archive_objects.h"
#include "storage/segment/window_decoder.h"

namespace storylog {

// Buffers one story's archived events. Its functions block. Different sources may run fetch_pages concurrently.
//
// Invariant: the steps are in time order, and cover every archived event of the query that was not buffered yet. A part
// that cannot be read stays a step with an error, so the fetch position never passes it.
class ArchiveSource : public PageBuffer {
 public:
  // The archive has all of the story's events below `complete_through`.
  ArchiveSource(ObjectStore& store, VerdictTracker& tracker, ReadUsage& usage, StoryIndex index,
                const ArchivedStory& story, SegmentQuery query, Timestamp complete_through);

  // These require that has_fetched_all() is false.
  Timestamp get_segment_end() const { return steps_.front().extent.end; }
  const Result<void>& get_status() const { return steps_.front().status; }

  // Reads and decodes about `max_bytes` of events, with up to `thread_count` concurrent requests.
  void fetch_pages(size_t max_bytes, size_t thread_count);
  // Moves the fetched events to the buffer, and discards those beyond `max_bytes`.
  void append_pages(size_t max_bytes);
  // Returns whether it has replaced the step that get_status reports as lost, because the cluster has moved its events.
  // Fails if they have expired instead.
  Result<bool> relocate_lost_range(StoryReloader& reloader);
  // Continues with the surviving events of the range that get_status reports as lost, or after it.
  void skip_lost_range();

 private:
  // A manifest or a segment that has not been opened yet, or some of a segment's blocks.
  struct Step {
    Timestamp start;  // None of its events is earlier.
    Extent extent;
    std::optional<BlockRead> blocks;
    RewrittenFilePointer rewritten_file;
    Result<void> status;
    bool has_surviving_events = false;           // The extent is a lost range whose segment has not been tried yet.
    std::shared_ptr<const ReadTargets> targets;  // From the run table of the extent or of a manifest above it.
    std::shared_ptr<WindowDecoder> decoder;      // Once oversized `blocks` have been read.
  };
  using Steps = std::list<Step>;

  // `extents` must cover the query's part of [start, end).
  Steps list_extent_steps(std::span<const Extent> extents, Timestamp start, Timestamp end) const;
  // `ranges` are relative to the extent of `step`.
  Result<std::string> read_ranges(Step& step, std::vector<ByteRange> ranges) const;
  Result<Steps> open_extent(Step& step) const;
  // Sets the step's targets from its extent's `run_table`, if that helps the query.
  void apply_run_table(Step& step, std::string_view run_table) const;
  bool can_use_run_table(const Step& step) const;
  // Removes the steps before the last events that the query selects, except those that may report a loss.
  void skip_to_last_events();
  // Merges the run tables of the steps, so that each reads only the runs that end in it.
  void target_latest_events(size_t thread_count);
  void open_first_extents(size_t step_count);
  // Returns the events from the fetch position on: all of them, unless the blocks are oversized.
  Result<RecordWindow> read_blocks(Step& step) const;
  Error describe_error(const Step& step, const Error& cause) const;

  ObjectStore& store_;
  const StoryId story_;
  const Timestamp complete_through_;
  SegmentQuery query_;  // Its start is the fetch position.
  Steps steps_;
  bool has_fetched_ = false;
  SegmentFileId relocated_file_;                     // Of the last call of relocate_lost_range.
  std::vector<Result<RecordWindow>> fetched_pages_;  // Of the first steps.
};

}  // namespace storylog
