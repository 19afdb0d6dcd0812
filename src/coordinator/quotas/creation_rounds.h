#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "metadata/record_cache.h"
#include "schema/protocol/story.h"

namespace storylog {

// Orders the creations of the chronicles that are near their quota `story_count`, across all coordinators.
//
// Every creation writes its chronicle's key of make_last_creation_key. A round reads the revision of that key, and
// waits until the cache has reached it. The cache then has all of the chronicle's stories, for as long as the key is
// unchanged. The round's creations are conditional on that, and fit into one transaction.
class CreationRounds {
 public:
  // Commits at most one transaction, on condition that the key has the revision. Calls `on_finished` after that, later
  // than it returns. After an error, it does neither.
  using Creation = std::function<void(const Result<Revision>& revision, const Task& on_finished)>;

  // The arguments must outlive this object.
  CreationRounds(Runtime& runtime, MetadataStore& store, const RecordCache<StoryRecord>& cache)
      : runtime_(runtime), store_(store), cache_(cache) {}

  void queue_creation(const std::string& chronicle, Creation creation);

 private:
  // Exists while a round is in progress.
  struct Queue {
    std::deque<Creation> creations;
    size_t running_count = 0;
    std::unique_ptr<Timer> timer;
  };

  void start_round(const std::string& chronicle);
  void wait_for_revision(const std::string& chronicle, Revision revision, MonotonicTime deadline);
  void run_creations(const std::string& chronicle, Revision revision);
  void fail_creations(const std::string& chronicle, const Error& error);

  Runtime& runtime_;
  MetadataStore& store_;
  const RecordCache<StoryRecord>& cache_;
  std::map<std::string, Queue> queues_;  // By chronicle.
  CallbackScope scope_;
};

}  // namespace storylog
