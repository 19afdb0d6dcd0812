#include "bench/run_state.h"

#include <algorithm>

namespace storylog::bench {

void AppendProgress::add_finished_thread(const Measurements& measurements) {
  const std::lock_guard lock(mutex_);
  for (const auto& [story_index, story] : measurements.stories) {
    Timestamp& highest = highest_timestamps_[story_index];
    highest = std::max(highest, story.appends.has_failures ? Timestamp::max() : story.appends.highest_timestamp);
  }
  --unfinished_thread_count_;
}

std::optional<Timestamp> AppendProgress::get_highest_timestamp(uint32_t story_index) {
  const std::lock_guard lock(mutex_);
  if (unfinished_thread_count_ > 0) return std::nullopt;
  return highest_timestamps_[story_index];
}

}  // namespace storylog::bench
