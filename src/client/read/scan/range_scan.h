#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/read/plan/expiry_check.h"
#include "client/read/plan/registry_reader.h"
#include "storylog/read.h"

namespace storylog {

// The inputs of a scan.
struct ReadPlan {
  ReadParameters parameters;
  std::vector<StoryLayout> stories;
  std::vector<StoryLayout> registries;     // One for each chronicle that is read as a whole.
  std::vector<std::string> deleted_paths;  // The named stories that the read skips.
};

// Interleaves the stories of a plan into batches. An update visits only the stories that have changed, or whose next
// request it has unblocked.
class RangeScan {
 public:
  // `on_update` must call advance_scan, and may then destroy the scan.
  RangeScan(Session& session, ReadPlan plan, Task on_update);

  void schedule_update() { context_.schedule_update(); }

  // Lets the sources fetch. If `takes_batch` is set, also returns the next batch or the read's error, once there is
  // one.
  std::optional<Result<EventBatch>> advance_scan(bool takes_batch);

 private:
  void add_story(StoryLayout layout, StoryRole role);
  // Has no effect unless the story is open and has a tombstone.
  void apply_tombstone(StoryId story);
  void remove_story(StoryIndex index);
  void advance_registries();
  void start_expiry_checks();
  std::optional<Result<EventBatch>> take_batch();
  void raise_min_timestamp(const EventBatch& batch);
  void mark_waiting_stories();
  void evict_latest_buffers();
  void update_story(StoryIndex index);

  ReadContext context_;
  std::vector<std::unique_ptr<RegistryReader>> registries_;
  std::map<StoryId, ExpiryCheck> expiry_checks_;
  std::map<StoryIndex, StoryReader> stories_;
  std::map<StoryId, StoryIndex> story_indexes_;  // Of `stories_`.
  StoryIndex story_count_ = 0;
  bool has_passed_wait_deadline_ = false;
};

}  // namespace storylog
