#pragma once

#include <functional>
#include <set>

#include "core/units.h"
#include "runtime/runtime.h"

namespace storylog {

// Numbers the stories of one read from 1. Zero stands for a registry, which every update visits.
using StoryIndex = uint64_t;

// The resources that the sources of a read hold.
struct ReadUsage {
  static constexpr size_t kMaxRequestCount = 128;

  uint32_t page_bytes = 0;
  size_t max_buffered_bytes = 64 * kMiB;
  // Raises `max_buffered_bytes` if it can: to the default for a read, or to its argument if that is higher.
  std::function<void(size_t)> request_memory = [](size_t /*min_bytes*/) {};
  size_t max_request_count = kMaxRequestCount;
  bool is_suspended = false;          // No source may send a request.
  bool evicts_usable_events = false;  // For one update after `max_buffered_bytes` has fallen.
  size_t buffered_bytes = 0;
  size_t source_count = 0;
  size_t last_page_bytes = 0;  // The sum over the sources.
  MonotonicTime last_large_page_time;
  size_t request_count = 0;
  std::set<std::pair<Timestamp, StoryIndex>> deferred_stories;

  bool has_spare_memory() const { return buffered_bytes < max_buffered_bytes / 2; }
  bool has_request_slot() const { return !is_suspended && request_count < max_request_count; }
  // The story's next request waits for a request slot, and for spare memory or the frontier to reach `fetch_time`.
  void defer_story(StoryIndex story, Timestamp fetch_time) { deferred_stories.emplace(fetch_time, story); }
};

}  // namespace storylog
