#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <memory>

#include "bench/activity.h"
#include "bench/log_client.h"
#include "bench/stream_verifier.h"

namespace storylog::bench {

// Follows one story for the whole run. It verifies the stream, records its history, and measures time-to-final and
// freezes. Failing to read to the end is a violation, because the story then remains unverified.
//
// It polls for a missing story from the time at which the first append can be due, and then reads it from its start.
class StoryFollower final : public Activity {
 public:
  StoryFollower(ThreadContext& context, std::shared_ptr<LogClient> client, uint32_t story_index, bool is_filtered);

  void prepare_run(Callback<void> callback) override;
  void start_run() override;
  bool is_finished() override;
  void finish_run() override;

 private:
  enum class State : uint8_t { kAwaitingCreation, kFollowing, kNeverCreated };

  void create_source(std::optional<TimeBound> start);
  void poll_missing_story();
  void read_next_batch();
  Result<void> record_batch(const EventBatch& batch);
  void record_event(const Event& event, const PayloadHeader& header, Duration now);
  FollowerMeasurements& get_follower_group(IntervalMeasurements& entry) const;
  void record_freeze(Duration now);

  ThreadContext& context_;
  const std::shared_ptr<LogClient> client_;
  const uint32_t story_index_;
  const std::string path_;
  StoryMeasurements& story_;
  const std::unique_ptr<Timer> poll_timer_;
  State state_ = State::kFollowing;
  std::unique_ptr<EventSource> source_;
  StreamVerifier verifier_;
  ReadHistory history_;
  boost::unordered_flat_map<uint32_t, uint64_t> last_sequences_by_writer_;
  Duration last_advance_time_{};
  Result<void> status_;
};

}  // namespace storylog::bench
