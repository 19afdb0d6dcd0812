#pragma once

#include <gmock/gmock.h>

#include "merger/files/file_summary.h"
#include "schema/protocol/admin_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {

// A TierCluster whose tests inspect and damage the archive.
class ArchiveCluster : public TierCluster {
 protected:
  // The chronicle's registry is archived first.
  void start_and_archive_events(const StorySettings& settings = {}) {
    start_cluster(settings);
    simulator_.run_for(10s);
    append_events();
    wait_until_archived();
  }

  std::string get_object_key() { return make_archive_key(get_catalog_record().extents.at(0)); }

  void erase_objects(std::string_view prefix) {
    std::erase_if(objects_, [&](const auto& object) { return object.first.starts_with(prefix); });
  }

  // Their summaries remain.
  void erase_packs() {
    std::erase_if(objects_, [&](const auto& object) { return object.first.ends_with(".pack"); });
  }

  void remove_id_files() {
    for (Host* merger : list_mergers()) {
      SimulatedDisk& disk = merger->machine.get_disk();
      for (const std::string& name : disk.list_directory("/data/ids-v2"))
        disk.relink_file("/data/ids-v2/" + name, "", nullptr);
    }
  }

  void restart_nodes() {
    for (Host& host : cluster_->get_hosts()) host.process->kill();
    simulator_.run_for(5s);
  }

  std::vector<std::string> fetch_problems() {
    return wait_for_result<ClusterStatus>(
               [&](auto callback) { session_->call_coordinator(GetClusterStatusRequest{}, 10s, callback); })
        ->problems;
  }

  template <typename Matcher>
  void wait_for_problems(const Matcher& matcher) {
    for (int attempt = 0; attempt < 90 && !testing::Value(fetch_problems(), matcher); ++attempt) simulator_.run_for(1s);
    ASSERT_THAT(fetch_problems(), matcher);
  }

  // The events travel in one request.
  std::vector<AppendResult> append_ids(const std::vector<std::string>& operation_ids) {
    std::map<size_t, AppendResult> results;
    for (size_t index = 0; index < operation_ids.size(); ++index) {
      writer_->append_event({.operation_id = operation_ids[index]},
                            [&, index](const AppendResult& result) { results.emplace(index, result); });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return results.size() == operation_ids.size(); }));
    std::vector<AppendResult> ordered_results;
    ordered_results.reserve(results.size());
    for (const auto& [index, result] : results) ordered_results.push_back(result);
    return ordered_results;
  }

  SimulatedObjectStore& store_ = simulator_.get_object_store();
  std::map<std::string, std::string>& objects_ = store_.get_objects();
};

}  // namespace storylog::simulation
