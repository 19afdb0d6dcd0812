#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "client/session.h"
#include "rpc/rpc_server.h"

namespace storylog::keeper {

// Asks a coordinator for the mergers while the keeper has a replica with unfinished claims. The lease clock needs to
// know that a coordinator answers, and a new leader needs the mergers even if none does. A leader that
// reaches no coordinator itself asks through its followers.
class CoordinatorProbe {
 public:
  struct Period {
    MonotonicTime start;
    MonotonicTime end;
  };

  explicit CoordinatorProbe(Session& session) : session_(session) {}

  // Sends a request if one is due: about every 100 ms for a leader, whose lease clock waits for it, and otherwise twice
  // a second.
  void continue_probing(bool is_leader);
  // Asks the other keepers of `route` too, if this keeper's own requests have no recent answer.
  void probe_through_peers(const PartitionRoute& route, std::string_view own_name);
  // Serves ProbeCoordinatorRequest.
  void handle_request(const Responder<ListMergersReply>& responder);
  // Runs `callback` when the next request ends, even one that was sent before this call.
  void wait_for_reply(Task callback) { observers_.push_back(std::move(callback)); }
  // Runs `callback` once a request that is sent after this call has been answered or has failed.
  void confirm_availability(Task callback);
  // Returns the latest period in which the coordinators were never silent for a second. It ends when the last answered
  // request was sent. If that is too long ago for any answer to continue it, returns an empty period at the current
  // time.
  Period get_available_period() const;
  // Returns the last known mergers in the story's order of preference.
  std::vector<NodeEndpoint> list_mergers(StoryId story) const;

 private:
  void send_request(Task callback);
  void record_answer(MonotonicTime request_time, ListMergersReply reply);
  // Runs the observers, and the waiters that precede `request_time`.
  void run_callbacks(MonotonicTime request_time);
  void start_confirmation();

  Session& session_;
  std::optional<MonotonicTime> request_time_;
  std::optional<MonotonicTime> answered_request_time_;  // Of this keeper's own requests.
  std::optional<Period> available_period_;
  std::vector<NodeStatus> mergers_;
  bool is_confirming_ = false;
  std::deque<std::pair<MonotonicTime, Task>> waiters_;  // For a request that is sent at that time or later.
  std::vector<Task> observers_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
