#pragma once

#include <gtest/gtest.h>

#include "simulation/harness/simulated_cluster.h"

namespace storylog::simulation {

// Follows one story and records the longest interval without an advance of complete_through.
class FreezeMeter {
 public:
  FreezeMeter(Simulator& simulator, Session& session, const std::string& story)
      : simulator_(simulator),
        reader_(session, {story}, FollowOptions{.start = Now{}}),
        advance_time_(simulator.get_time()) {
    request_batch();
  }

  Duration get_longest_freeze() const { return std::max(longest_freeze_, simulator_.get_time() - advance_time_); }

 private:
  void request_batch() {
    reader_.read_batch([this](const Result<EventBatch>& batch) {
      ASSERT_TRUE(batch) << batch.error().message;
      if (batch->complete_through > std::exchange(complete_through_, batch->complete_through)) {
        longest_freeze_ = get_longest_freeze();
        advance_time_ = simulator_.get_time();
      }
      request_batch();
    });
  }

  Simulator& simulator_;
  RangeReader reader_;
  Timestamp advance_time_;
  Timestamp complete_through_;
  Duration longest_freeze_{};
};

}  // namespace storylog::simulation
