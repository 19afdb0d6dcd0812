#pragma once

#include "simulation/harness/client_context.h"

namespace storylog::simulation {

// Reshards stories, drains nodes and cancels that, and deletes, re-creates or expires a story, as far as the scenario
// enables each.
class AdminWorkload {
 public:
  explicit AdminWorkload(ClientContext& client);

 private:
  void start_random_operation();
  void reshard_story(const std::string& story, std::initializer_list<std::optional<uint32_t>> shard_counts);
  void change_random_node();
  void delete_temporary_story();
  void create_temporary_story();
  void change_retention(Duration retention);

  ClientContext& client_;
  WorkloadTimer timer_;
  std::optional<WorkloadTimer> contended_story_timer_;
};

}  // namespace storylog::simulation
