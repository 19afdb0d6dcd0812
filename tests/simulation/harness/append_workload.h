#pragma once

#include <map>
#include <string>

#include "client/claims/claim_call.h"
#include "client/write/story_writer.h"
#include "simulation/harness/client_context.h"

namespace storylog::simulation {

// Appends, retries and contradicts any client's appends, races writers for one id, and claims; records each call in the
// history.
class AppendWorkload {
 public:
  explicit AppendWorkload(ClientContext& client);

  size_t get_pending_count() const { return pending_append_count_ + claims_.size(); }
  // Returns the earliest, over all stories, call time of the latest append that was acknowledged as new.
  Timestamp get_progress_time() const;

 private:
  struct Writer {
    std::unique_ptr<StoryWriter> writer;
    uint64_t ordered_writer = 0;
    Timestamp acknowledged_call_time;
  };

  Writer create_writer(const std::string& story);
  void start_random_call();
  const std::string& draw_story();
  void append_burst(const std::string& story, size_t event_count);
  void append_new_event(const std::string& story);
  // Returns an index into the history's appends, which must not be empty.
  size_t draw_earlier_call();
  void repeat_operation_id();
  // Runs `attempt` with several of the story's racing writers, each after a random delay.
  void start_race(const std::string& story, const std::function<void(Writer&)>& attempt);
  void start_random_race();
  bool may_claim(const std::string& story) const;
  void start_random_claim();
  void start_claim(const std::string& story, const std::string& operation_id);
  std::string draw_payload();
  void send_append(AppendCall request, const std::string& payload, Writer* racing_writer = nullptr);
  void submit_call(size_t call_index, std::optional<Timestamp> id_horizon, Writer& writer);
  void schedule_resend(size_t call_index, Writer& writer);
  void record_result(AppendCall& call, const AppendResult& result);

  ClientContext& client_;
  SeededRandom& random_;
  History& history_;
  std::map<std::string, Writer> writers_;
  std::map<std::string, std::vector<Writer>> racing_writers_;             // By contended story.
  std::map<std::string, ClaimCall> claims_;                               // By owner.
  std::map<std::pair<std::string, uint64_t>, Timestamp> retry_horizons_;  // Of failed events, by id and payload hash.
  size_t pending_append_count_ = 0;
  size_t story_counter_ = 0;
  WorkloadTimer timer_;
};

}  // namespace storylog::simulation
