#pragma once

#include <memory>

#include "client/read/range_reader.h"
#include "simulation/harness/client_context.h"

namespace storylog::simulation {

// Consumes one replay or follow, at times slowly, and records it in the history.
class RecordedRead {
 public:
  // In both forms `options.start` must be a Timestamp or absent. A replay's end must be a Timestamp or Now{}.
  RecordedRead(ClientContext& client, const std::vector<std::string>& sources, const ReplayOptions& options);
  // Resumes from a cursor after a timeout, and with `resume_probability` after each event and batch.
  RecordedRead(ClientContext& client, const std::vector<std::string>& sources, const FollowOptions& options,
               double resume_probability);

  bool is_finished() const { return reader_ == nullptr; }
  bool is_complete() const { return call_.verdict && call_.verdict->complete; }
  const ReadCall& get_call() const { return call_; }

 private:
  RecordedRead(ClientContext& client, const std::vector<std::string>& sources, const std::optional<TimeBound>& start,
               const EventFilter& filter);

  void request_batch();
  void handle_batch(const EventBatch& batch);
  void handle_error(const Error& error);
  Duration draw_pause();
  void record_event(const Event& event);
  void resume_follow();

  ClientContext& client_;
  ReadCall& call_;
  double resume_probability_ = 0;
  size_t long_pause_count_;  // Remaining pauses during which the unread events can move to another tier.
  FollowOptions follow_options_;
  std::string cursor_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<RangeReader> reader_;
};

}  // namespace storylog::simulation
