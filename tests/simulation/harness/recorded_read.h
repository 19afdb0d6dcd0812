#pragma once

#include <memory>

#include "client/range_reader.h"
#include "simulation/harness/client_context.h"

namespace storylog::simulation {

// Consumes one replay or follow, at times slowly, and records it in the history.
class RecordedRead {
 public:
  // In both forms `options.start` must be a Timestamp or absent. A replay's end must be a Timestamp or Now{}.
  RecordedRead(ClientContext& client, const std::vector<std::string>& sources, const ReplayOptions& options);
  // Resumes from a cursor after a timeout, and at random.
  RecordedRead(ClientContext& client, const std::vector<std::string>& sources, const FollowOptions& options);

  bool is_finished() const { return reader_ == nullptr; }
  bool is_complete() const { return call_.verdict && call_.verdict->complete; }
  const ReadCall& get_call() const { return call_; }

 private:
  RecordedRead(ClientContext& client, const std::vector<std::string>& sources, const std::optional<TimeBound>& start,
               const EventFilter& filter);

  void request_batch();
  void handle_batch(const EventBatch& batch);
  void handle_error(const Error& error);
  void record_event(const Event& event);
  void resume_follow();

  ClientContext& client_;
  ReadCall& call_;
  bool is_follow_ = false;
  FollowOptions follow_options_;
  std::string cursor_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<RangeReader> reader_;
};

}  // namespace storylog::simulation
