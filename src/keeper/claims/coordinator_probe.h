#pragma once

#include <optional>
#include <vector>

#include "client/session.h"

namespace storylog::keeper {

// Asks a coordinator for the mergers once a second while the keeper has a replica with unfinished claims. The lease
// clock needs to know that a coordinator answers, and a new leader needs the mergers even if none does.
class CoordinatorProbe {
 public:
  explicit CoordinatorProbe(Session& session) : session_(session) {}

  // Sends a request if one is due. The probe lapses a few seconds after the last call. `has_client` says that a client
  // has reached this keeper, which counts as an answer if the probe had lapsed.
  void continue_probing(bool has_client);
  bool has_recent_answer() const;
  // Returns the last known mergers in the story's order of preference.
  std::vector<NodeEndpoint> list_mergers(StoryId story) const;

 private:
  Session& session_;
  std::optional<MonotonicTime> request_time_;
  std::optional<MonotonicTime> answer_time_;
  std::vector<NodeStatus> mergers_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
