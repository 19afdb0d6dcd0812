#pragma once

#include <gtest/gtest.h>

#include "client/write/story_writer.h"
#include "schema/catalog.h"
#include "simulation/harness/simulated_cluster.h"
#include "storylog/admin.h"
#include "storylog/read.h"

namespace storylog::simulation {

// A simulated cluster of production nodes, with one story whose acknowledged events the fixture remembers.
class TierCluster : public testing::Test {
 protected:
  static constexpr const char* kStoryPath = "project/campaign";

  TierCluster();

  // Starts the nodes of `scenario_`, and creates the story.
  void start_cluster(const StorySettings& settings = {});

  template <typename T>
  Result<T> wait_for_result(const std::function<void(Callback<T>)>& start_operation) {
    std::optional<Result<T>> result;
    start_operation([&](Result<T> value) { result = std::move(value); });
    simulator_.run_until([&] { return result.has_value(); }, 10min);
    return std::move(result).value();
  }

  void append_events(size_t event_count = 20, size_t payload_bytes = 100, bool is_compressible = true);
  // Returns the event records of a complete replay from the first appended event until now.
  Result<std::string> replay_story(ReplayOptions options = {});
  void expect_all_events(std::optional<Tier> tier = std::nullopt);
  std::optional<ErrorCode> get_replay_error(std::optional<Tier> tier = std::nullopt);

  CatalogRecord get_catalog_record();
  // The keepers can then confirm no cached layout.
  void cut_keepers_from_metadata() {
    for (const Host& host : cluster_->get_hosts()) {
      if (host.role != NodeRole::kKeeper) continue;
      simulator_.get_network().cut_link(host.get_name(), SimulatedMetadata::kMachineName);
      simulator_.get_network().cut_link(host.get_name(), "coordinator-0");
    }
  }
  // Returns once the events are published and the keepers have trimmed them.
  void wait_until_merged();
  // Returns once the events are in the archive and the mergers have removed their files.
  void wait_until_archived();

  std::vector<Host*> list_mergers();
  // Returns the merger that owned the story when it was created.
  Host& find_owner();
  // Returns the mergers that store the story's first extent.
  std::vector<Host*> list_holders();
  size_t count_merged_files();
  size_t count_archive_objects();
  // Kills the process, and applies `damage` to each of its segment files before it restarts.
  static void damage_files(Host& merger, const std::function<void(std::string&)>& damage);

  Simulator simulator_;
  Scenario scenario_{.keeper_count = 3, .coordinator_count = 1, .merger_count = 3, .has_archive = true};
  MergerOptions& options_ = scenario_.node_options.merger;
  WorkloadState workload_;
  std::optional<SimulatedCluster> cluster_;
  Session* session_ = nullptr;
  StoryWriter* writer_ = nullptr;
  StoryLayout layout_;
  std::string expected_records_;
  Timestamp end_;  // Directly after the last appended event.
};

}  // namespace storylog::simulation
