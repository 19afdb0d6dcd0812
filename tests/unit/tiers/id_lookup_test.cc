#include "metadata/keys.h"
#include "schema/id_messages.h"
#include "schema/merger_peer_messages.h"
#include "unit/tiers/tier_cluster.h"

namespace storylog::simulation {
namespace {

class IdLookup : public TierCluster {
 protected:
  void create_writers(size_t story_count) {
    for (size_t index = 0; index < story_count; ++index) {
      writers_.emplace_back(*session_, fmt::format("project/story-{}", index), StoryWriterOptions{});
    }
  }

  // Appends one event to each story, and returns the time until the last is acknowledged.
  Duration append_to_stories(const std::string& operation_id, bool expects_duplicate = false) {
    const Timestamp start_time = simulator_.get_time();
    const Timestamp previous_stamp = session_->get_min_timestamp();
    size_t result_count = 0;
    for (StoryWriter& writer : writers_) {
      writer.append_event({.operation_id = operation_id}, 2min, [&](const AppendResult& result) {
        // `duplicate` is also set if a lost attempt of the same call stored the event.
        EXPECT_TRUE(result && (result->timestamp <= previous_stamp) == expects_duplicate &&
                    (result->duplicate || !expects_duplicate));
        ++result_count;
      });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return result_count == writers_.size(); }, 3min));
    return simulator_.get_time() - start_time;
  }

  void write_segments(size_t segment_count) {
    for (size_t index = 0; index < segment_count; ++index) {
      append_to_stories(fmt::format("id-{}", index));
      simulator_.run_for(2 * options_.merge_after);
    }
    simulator_.run_for(2 * scenario_.node_options.keeper.snapshot_interval);
  }

  void restart_nodes(NodeRole role) {
    for (Host& host : cluster_->get_hosts()) {
      if (host.role == role) host.process->kill();
    }
  }

  void set_merger_job_latency(Duration latency) {
    for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().job_latency = {latency / 2, latency};
  }

  IdSearch make_search(const std::string& operation_id) const {
    return {{layout_.story.id}, {{compute_id_fingerprint(operation_id)}}, {{}, end_}, {{}, end_}};
  }

  std::deque<StoryWriter> writers_;
};

TEST_F(IdLookup, AcceptsCallerChosenIdsSoonAfterARestartOfAllNodes) {
  options_.archive_after = 1s;
  start_cluster();
  create_writers(150);
  write_segments(30);
  set_merger_job_latency(10ms);
  for (const NodeRole role : {NodeRole::kKeeper, NodeRole::kMerger, NodeRole::kCoordinator}) restart_nodes(role);
  EXPECT_LT(append_to_stories("new"), 6s);
  append_to_stories("id-7", true);
}

TEST_F(IdLookup, LoadsFiltersAfterARestartAlthoughAMergerIsPaused) {
  start_cluster();
  create_writers(12);
  write_segments(2);
  list_mergers().front()->process->pause();
  restart_nodes(NodeRole::kKeeper);
  EXPECT_LT(append_to_stories("new"), 6s);
  append_to_stories("id-1", true);
}

TEST_F(IdLookup, AnswersRetriedLookupsThatTogetherExceedTheirTimeout) {
  start_cluster();
  std::vector<std::string> ids;
  for (size_t index = 0; index < 1000; ++index) {
    writer_->append_event({.operation_id = ids.emplace_back(std::to_string(index))}, [](const AppendResult&) {});
    simulator_.run_for(20ms);
  }
  append_events();
  wait_until_merged();
  set_merger_job_latency(40ms);
  size_t found_count = 0;
  std::function<void(const std::string&)> find_id = [&](const std::string& id) {
    session_->get_rpc_client().call(layout_.mergers.front().address, ReadIdsRequest{make_search(id)}, 3s,
                                    [&, id](const Result<IdSearchResult>& reply) {
                                      if (reply) found_count += reply->records.size();
                                      if (!reply) session_->schedule_task(500ms, [&, id] { find_id(id); });
                                    });
  };
  std::ranges::for_each(ids, find_id);
  EXPECT_TRUE(simulator_.run_until([&] { return found_count == ids.size(); }, 20s)) << found_count;
}

TEST_F(IdLookup, RefusesReadsWhileTheDiskIsFarBehind) {
  start_cluster();
  const KeyValue entry = simulator_.get_metadata().get_key(make_node_key("merger-0")).value();
  const NodeRecord merger = *deserialize_versioned<NodeRecord>(entry.value);
  const auto count_refusals = [&](Duration duration) {
    const auto refusal_count = std::make_shared<size_t>();
    for (int index = 0; index < 200; ++index) {
      session_->get_rpc_client().call(merger.address, ReadFileRangesRequest{merger.disk}, 1min,
                                      [refusal_count](const Result<EmptyReply>& reply) {
                                        if (!reply && reply.error().code == ErrorCode::kOverloaded) ++*refusal_count;
                                      });
    }
    simulator_.run_for(duration);
    return *refusal_count;
  };
  set_merger_job_latency(100ms);
  EXPECT_EQ(count_refusals(2s), 0);
  EXPECT_EQ(count_refusals(10s), 200);
  EXPECT_EQ(count_refusals(2s), 0);
}

TEST_F(IdLookup, RefusesExcessLookupsAndThenRecovers) {
  start_cluster();
  append_events();
  wait_until_merged();
  const FindIdsRequest request{{make_search("absent")}};
  const auto count_refusals = [&](size_t request_count) {
    size_t reply_count = 0;
    size_t refusal_count = 0;
    for (size_t index = 0; index < request_count; ++index) {
      session_->get_rpc_client().call(layout_.mergers.front().address, request, 5s,
                                      [&](const Result<FindIdsReply>& reply) {
                                        ++reply_count;
                                        if (reply) return;
                                        ++refusal_count;
                                        EXPECT_EQ(reply.error().code, ErrorCode::kOverloaded);
                                      });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return reply_count == request_count; }));
    return refusal_count;
  };
  EXPECT_GT(count_refusals(5000), 0);
  EXPECT_EQ(count_refusals(200), 0);
}

TEST_F(IdLookup, RebuildsAWipedIndexFromASlowMerger) {
  scenario_.has_archive = false;
  scenario_.merger_count = 2;
  start_cluster();
  create_writers(20);
  write_segments(40);
  set_merger_job_latency(250ms);
  Host& merger = *list_mergers().front();
  merger.machine.kill_processes();
  merger.machine.get_disk().wipe();
  const auto count_indexed_stories = [&] {
    std::set<std::string> stories;
    for (const std::string& name : merger.machine.get_disk().list_directory("/data/ids-v2"))
      stories.insert(name.substr(0, name.find('-')));
    return stories.size();
  };
  simulator_.run_for(100s);
  EXPECT_GE(count_indexed_stories(), writers_.size());
  append_to_stories("id-7", true);
}

}  // namespace
}  // namespace storylog::simulation
