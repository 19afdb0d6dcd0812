#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/read/plan/now_resolver.h"
#include "client/read/scan/range_scan.h"

namespace storylog {

// A replay or a follow as the caller specified it.
struct ReadSpecification {
  std::vector<std::string> sources;
  StoryId pinned_story;  // If set, the only source is this story's path, and its retention is ignored.
  std::optional<StoryLayout> pinned_layout;  // See RangeReader::set_layout.
  std::optional<TimeBound> start;
  std::optional<std::string> cursor;
  TimeBound end = Timestamp::max();
  std::optional<Duration> wait;  // Absent in a follow.
  ReadParameters parameters;     // The planner sets the range, the wait deadline and the selection.
  Result<EventSelection> selection = EventSelection();
  std::vector<std::string> fields;
  bool is_after_restore = false;        // The sources existed before a restore, so a missing one is lost.
  bool requires_fresh_layouts = false;  // The read waits for a coordinator instead of using cached layouts.
};

// Validates a specification, and resolves its names and time bounds.
class ReadPlanner {
 public:
  // Destruction is allowed inside `callback`.
  // `specification` must outlive the planner.
  ReadPlanner(Session& session, const ReadSpecification& specification, Callback<ReadPlan> callback);

 private:
  void start_planning();
  void resolve_next_path();
  void resolve_path(const std::string& path);
  // With skips_lost, waits for up to the read's timeout until `path` is in use again.
  void handle_lost_source(const std::string& path);
  // Treats `path` as lost if a restore has replaced its followed story by the tombstone of an earlier one.
  void check_deleted_source(const std::string& path, Result<StoryLayout> layout);
  void handle_layout(const std::string& path, Result<StoryLayout> layout);
  // Plans a read whose stories are all deleted. It has nothing to wait for, so its range must have ended.
  void plan_empty_read();
  // The registries follow the stories.
  StoryLayout& get_layout(size_t index);
  void refresh_layouts();
  void handle_refresh(size_t index, const Result<GetStoryReply>& reply);
  void cancel_refresh();
  void resolve_now();
  void finish_if_resolved();
  Result<void> set_range(Timestamp now);
  Timestamp get_oldest_retained_time(Timestamp end) const;
  void finish_planning(const Result<void>& result);

  Session& session_;
  const ReadSpecification& specification_;
  Callback<ReadPlan> callback_;
  ReadPlan plan_;
  std::vector<std::string> queued_paths_;
  size_t unresolved_path_count_ = 0;
  size_t next_refresh_index_ = 0;
  size_t refresh_count_ = 0;  // Of pending requests.
  std::unique_ptr<NowResolver> now_resolver_;
  std::optional<Timestamp> now_;  // The epoch if no bound is relative.
  CallbackScope refresh_scope_;
  CallbackScope scope_;
};

Result<void> validate_end_bound(std::string_view name, const TimeBound& end);
Result<void> validate_specification(const ReadSpecification& specification);
Timestamp resolve_bound(const TimeBound& bound, Timestamp now);

// Applies get_source_path. Omits repeated sources, and stories whose whole chronicle is a source.
std::vector<std::string> list_distinct_paths(const std::vector<std::string>& sources);

// Returns the path of the story that `source` names: its own, or that of a chronicle's registry.
std::string get_source_path(const std::string& source);

}  // namespace storylog
