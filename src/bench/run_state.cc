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

RunState::RunState(const Workload& workload, size_t thread_count)
    : workload(workload), story_distribution(workload.story_count, workload.zipf_exponent), progress(thread_count) {
  if (!workload.has_campaign()) return;
  for (uint32_t writer_index = 0; writer_index < workload.count_initial_writers(); ++writer_index) {
    const Duration writer_start = workload.get_campaign_start(writer_index);
    const uint32_t last_index = get_campaign_story_index(writer_index, 1);
    for (uint32_t index = get_campaign_story_index(writer_index, 0); index <= last_index; ++index) {
      Duration& story_start = campaign_starts_by_story.try_emplace(index, writer_start).first->second;
      story_start = std::min(story_start, writer_start);
    }
  }
}

uint32_t RunState::get_initial_story_index(uint32_t writer_index, double fraction) const {
  if (writer_index >= workload.count_initial_writers()) return workload.get_hot_story_index();
  return story_distribution.get_story_index((writer_index + fraction) / workload.count_initial_writers());
}

uint32_t RunState::get_campaign_story_index(uint32_t writer_index, double fraction) const {
  if (writer_index >= workload.writer_count) return workload.get_hot_story_index();
  return workload.get_campaign_story_index(
      story_distribution.get_story_index((writer_index + fraction) / workload.writer_count));
}

}  // namespace storylog::bench
