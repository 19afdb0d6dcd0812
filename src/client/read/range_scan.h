#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/read/registry_reader.h"
#include "storylog/read.h"

namespace storylog {

// The inputs of a scan.
struct ReadPlan {
  ReadParameters parameters;
  std::vector<StoryLayout> stories;
  std::vector<StoryLayout> registries;  // One for each chronicle that is read as a whole.
};

// Merges the stories of a plan into batches, and derives complete_through, the cursor and the verdict.
class RangeScan {
 public:
  // `on_update` must call advance_scan, and may then destroy the scan.
  RangeScan(Session& session, ReadPlan plan, Task on_update);

  void schedule_update() { context_.schedule_update(); }

  // Lets the sources fetch. If `takes_batch` is set, also returns the next batch or the read's error, once there is
  // one.
  std::optional<Result<EventBatch>> advance_scan(bool takes_batch);

 private:
  struct Progress {
    OrderKey frontier{Timestamp::max()};
    Timestamp final_through = Timestamp::max();
    std::vector<PageBuffer*> buffers;
  };

  void add_story(StoryLayout layout, StoryRole role);
  void check_retention(const StoryLayout& layout, Timestamp start);
  Progress collect_progress();
  std::optional<EventBatch> take_batch(const Progress& progress);
  void advance_cursor(const EventBatch& batch);
  Verdict make_verdict();

  ReadContext context_;
  std::vector<std::unique_ptr<RegistryReader>> registries_;
  std::vector<std::unique_ptr<StoryReader>> stories_;
  Timestamp complete_through_;
  ReadPosition cursor_position_;
};

}  // namespace storylog
