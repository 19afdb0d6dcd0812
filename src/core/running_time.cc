#include "core/running_time.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {
namespace {

// Moves at most `max_shift` of the shortest run between two gaps to before them, and joins them once they meet. That
// lowers the age of a timestamp by at most `max_shift`, and raises none.
void shrink_shortest_run(std::vector<TimeGap>& gaps, Duration max_shift) {
  const auto get_preceding_run = [&](size_t index) { return gaps[index].start - gaps[index - 1].end; };
  size_t index = 1;
  for (size_t candidate = 2; candidate < gaps.size(); ++candidate) {
    if (get_preceding_run(candidate) < get_preceding_run(index)) index = candidate;
  }
  const Duration shift = std::min(max_shift, get_preceding_run(index));
  gaps[index - 1] = {gaps[index - 1].start + shift, gaps[index - 1].end + shift};
  if (get_preceding_run(index) > Duration::zero()) return;
  gaps[index].start = gaps[index - 1].start;
  gaps.erase(gaps.begin() + static_cast<ptrdiff_t>(index) - 1);
}

}  // namespace

Timestamp RunningTime::subtract_duration(Duration duration) const {
  Timestamp start = end - duration;
  std::for_each(gaps.rbegin(), gaps.rend(), [&](const TimeGap& gap) {
    if (start < gap.end && start > Timestamp()) start -= gap.end - gap.start;
  });
  return std::max(start, Timestamp());
}

void RunningTime::add_run(Timestamp new_end) {
  STORYLOG_CHECK(new_end > end, "new_end={} end={}", new_end, end);
  // The new run raises every age by as much as the shift can lower it.
  if (gaps.size() > kTargetGapCount) shrink_shortest_run(gaps, new_end - end);
  end = new_end;
}

void RunningTime::add_gap(Timestamp new_end) {
  STORYLOG_CHECK(new_end > end, "new_end={} end={}", new_end, end);
  if (gaps.empty() || gaps.back().end < end) gaps.push_back({end, end});
  end = gaps.back().end = new_end;
}

}  // namespace storylog
