#pragma once

#include "schema/protocol/admin_messages.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {

// Three keepers and three coordinators, whose links a test cuts.
class OutdatedCacheTest : public ClusterFixture {
 protected:
  static constexpr const char* kStory = "lab/sweep";

  void SetUp() override {
    start_cluster(3, 3);
    for (simulation::Host& host : cluster_->get_hosts()) {
      if (host.role == NodeRole::kCoordinator) coordinator_names_.push_back(host.get_name());
    }
  }

  void cut_link(const std::string& first, const std::string& second) {
    simulator_.get_network().cut_link(first, second);
    simulator_.get_network().cut_link(second, first);
  }

  void heal_link(const std::string& first, const std::string& second) {
    simulator_.get_network().heal_link(first, second);
    simulator_.get_network().heal_link(second, first);
  }

  // Lets the following calls of the fixture come from a new client, which reaches only one coordinator.
  void use_coordinator(size_t index) {
    const std::string name = fmt::format("client-of-{}-{}", index, ++client_count_);
    SimulatedProcess& process = simulator_.start_process(name);
    session_ = &process.emplace<Session>(process, std::vector<Address>{coordinator_names_.at(index) + ":7400"});
    for (const std::string& coordinator : coordinator_names_) {
      if (coordinator != coordinator_names_.at(index)) cut_link(name, coordinator);
    }
  }

  void create_story_with_event(Duration retention) {
    ASSERT_THAT(call_coordinator(CreateStoryRequest{kStory, {.retention = retention}}), Succeeds());
    ASSERT_THAT(append_event(kStory, "first"), Succeeds());
    simulator_.run_for(1s);
  }

  void cut_off_first_coordinator(bool includes_peers) {
    cut_link(coordinator_names_[0], SimulatedMetadata::kMachineName);
    for (size_t index = 1; includes_peers && index < coordinator_names_.size(); ++index)
      cut_link(coordinator_names_[0], coordinator_names_[index]);
    simulator_.run_for(10s);
    use_coordinator(1);
  }

  // It still reaches the metadata store and the clients.
  void cut_first_coordinator_from_nodes() {
    for (simulation::Host& host : cluster_->get_hosts()) {
      if (host.get_name() != coordinator_names_[0]) cut_link(coordinator_names_[0], host.get_name());
    }
  }

  std::vector<std::string> coordinator_names_;
  size_t client_count_ = 0;
};

}  // namespace storylog
