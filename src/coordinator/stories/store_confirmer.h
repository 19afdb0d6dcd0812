#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "coordinator/stories/confirmation.h"
#include "metadata/record_cache.h"
#include "schema/protocol/story.h"

namespace storylog {

// Obtains confirmations from the metadata store, one round at a time for all callers. A round reads the applied running
// time and kLastCreationKey at one revision, and waits until the cache has reached the revision of the latter key.
class StoreConfirmer {
 public:
  // The references must outlive this object.
  StoreConfirmer(Runtime& runtime, MetadataStore& store, const RecordCache<StoryRecord>& cache,
                 std::function<void(const Confirmation&)> on_confirmation)
      : runtime_(runtime), store_(store), cache_(cache), on_confirmation_(std::move(on_confirmation)) {}

  // Causes a round that begins no earlier than this call. `on_done`, if given, runs when it has succeeded or failed.
  void request_round(Task on_done = {});

 private:
  // A round passes through these states in order, but skips kAwaitingCache after a failed read.
  enum class State : uint8_t {
    kIdle,
    kReading,
    kAwaitingCache,
    kThrottled,  // Bounds the rate of reads.
  };

  void change_state(State expected_state, State new_state);
  void start_round();
  void wait_for_cache(const Confirmation& confirmation, Revision revision, MonotonicTime deadline);
  void finish_round();

  Runtime& runtime_;
  MetadataStore& store_;
  const RecordCache<StoryRecord>& cache_;
  const std::function<void(const Confirmation&)> on_confirmation_;
  State state_ = State::kIdle;
  std::vector<Task> round_tasks_;
  std::optional<std::vector<Task>> next_round_tasks_;  // Present if another round is requested.
  std::unique_ptr<Timer> timer_ = runtime_.create_timer();
  CallbackScope scope_;
};

}  // namespace storylog
