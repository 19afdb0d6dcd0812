#pragma once

#include <memory>
#include <vector>

#include "metadata/record_cache.h"
#include "schema/protocol/story.h"

namespace storylog {

// Proves that a story which the cache lacks does not exist, with one read of etcd for all concurrent callers. Readers
// that poll for thousands of future stories would otherwise saturate etcd, and so delay the creation of those stories.
//
// Every transaction that creates or deletes a story, or changes its retention, also writes kLastCreationKey. A cache
// that has reached the revision of that key therefore has every story, and all of those changes.
class CreationBarrier {
 public:
  static constexpr Duration kCacheTimeout = 1s;

  // The arguments must outlive the barrier. `small_round_timeout` replaces kCacheTimeout if the callers are so few that
  // one request could read all their stories.
  CreationBarrier(Runtime& runtime, MetadataStore& store, const RecordCache<StoryRecord>& cache,
                  Duration small_round_timeout = kCacheTimeout)
      : runtime_(runtime),
        store_(store),
        cache_(cache),
        small_round_timeout_(small_round_timeout),
        timer_(runtime.create_timer()) {}

  // Yields true once the cache has every story that was created before this call, and false if it lags for too long.
  void wait_for_creations(Callback<bool> callback);

 private:
  void start_round();
  void wait_for_revision(Revision revision, MonotonicTime deadline);
  void finish_round(const Result<bool>& result);

  Runtime& runtime_;
  MetadataStore& store_;
  const RecordCache<StoryRecord>& cache_;
  const Duration small_round_timeout_;
  std::vector<Callback<bool>> round_callbacks_;
  std::vector<Callback<bool>> next_callbacks_;  // Their calls began after the read of the current round.
  std::unique_ptr<Timer> timer_;
  CallbackScope scope_;
};

}  // namespace storylog
