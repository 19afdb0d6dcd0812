#include "coordinator/stories/store_confirmer.h"

#include "core/logging.h"
#include "metadata/keys.h"

namespace storylog {
namespace {

constexpr Duration kCacheTimeout = 1s;
constexpr Duration kPollInterval = 2ms;
constexpr Duration kRoundInterval = 2ms;  // From the end of a round to the next read.

}  // namespace

void StoreConfirmer::request_round(Task on_done) {
  if (!next_round_tasks_) next_round_tasks_.emplace();
  if (on_done) next_round_tasks_->push_back(std::move(on_done));
  if (state_ == State::kIdle) start_round();
}

void StoreConfirmer::change_state(State expected_state, State new_state) {
  STORYLOG_CHECK(state_ == expected_state, "state={}", static_cast<int>(state_));
  state_ = new_state;
}

void StoreConfirmer::start_round() {
  change_state(State::kIdle, State::kReading);
  round_tasks_ = std::exchange(next_round_tasks_, std::nullopt).value();
  const auto on_read = [this, start_time = runtime_.get_monotonic_time()](const Result<KeyLookups>& entries) {
    if (!entries) return finish_round();
    const std::optional<KeyValue>& applied = entries->front();
    const Result<RunningTime> running_time =
        applied ? decode_record<RunningTime>(applied->key, applied->value) : RunningTime();
    change_state(State::kReading, State::kAwaitingCache);
    // The writer's next copy replaces a damaged value.
    wait_for_cache({start_time, running_time ? *running_time : RunningTime()},
                   entries->back().value_or(KeyValue()).revision, runtime_.get_monotonic_time() + kCacheTimeout);
  };
  store_.get_keys({kAppliedRunningTimeKey, std::string(kLastCreationKey)}, scope_.bind(on_read));
}

void StoreConfirmer::wait_for_cache(const Confirmation& confirmation, Revision revision, MonotonicTime deadline) {
  if (cache_.get_revision() >= revision) {
    on_confirmation_(confirmation);
  } else if (runtime_.get_monotonic_time() < deadline) {
    return timer_->start(kPollInterval, [=, this] { wait_for_cache(confirmation, revision, deadline); });
  }
  finish_round();
}

void StoreConfirmer::finish_round() {
  STORYLOG_CHECK(state_ == State::kReading || state_ == State::kAwaitingCache);
  state_ = State::kThrottled;
  timer_->start(kRoundInterval, [this] {
    change_state(State::kThrottled, State::kIdle);
    if (next_round_tasks_) start_round();
  });
  for (const Task& task : std::exchange(round_tasks_, {})) task();
}

}  // namespace storylog
