#pragma once

#include <functional>

#include "core/lru_cache.h"
#include "merger/tiers.h"
#include "runtime/request_coalescer.h"

namespace storylog {

// Bounds the age of the cached catalog record for the reads that can be answered without a segment's file, while
// LossMonitor cannot confirm it. A coordinator's mirror suffices, so that they continue without etcd.
class RecordValidator {
 public:
  explicit RecordValidator(Tiers& tiers) : tiers_(tiers) {}

  // Yields whether the record was refreshed in the last kMaxCatalogRecordAge, or by this call. It may do so inline.
  void validate_record(StoryId story, std::function<void(bool)> callback);

 private:
  static constexpr size_t kCachedStoryCount = 100'000;

  struct Attempt {
    MonotonicTime start_time;
    bool has_succeeded = false;
  };

  void start_attempt(StoryId story, const Callback<bool>& callback);

  Tiers& tiers_;
  LruCache<StoryId, Attempt> last_attempts_{kCachedStoryCount};
  RequestCoalescer<StoryId, bool> running_attempts_;
};

}  // namespace storylog
