// Production nodes with default settings in three zones, which lose one under load.
#include <gtest/gtest-spi.h>

#include <list>

#include "client/read/range_reader.h"
#include "client/write/story_writer.h"
#include "keeper/ids/merger_caller.h"
#include "merger/catalog/catalog_storage.h"
#include "metadata/keys.h"
#include "node/node.h"
#include "runtime/periodic_timer.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

using simulation::Host;

// A client that appends an event with a chosen id every 20 ms, and another that follows the story.
class FinalityMeter {
 public:
  FinalityMeter(Simulator& simulator, const std::vector<Address>& coordinators, const std::string& story, int index)
      : simulator_(simulator),
        process_(simulator.start_process(fmt::format("writer-{}", index))),
        writer_session_(process_, coordinators),
        reader_session_(simulator.start_process(fmt::format("reader-{}", index)), coordinators),
        writer_(writer_session_, story, {}),
        reader_(reader_session_, {story}, FollowOptions{.start = Now{}}) {
    request_batch();
  }

  void start_appends() {
    timer_.emplace(process_, 20ms, [this] {
      const std::string id = fmt::format("{:016x}", process_.generate_random());
      pending_events_[id] = simulator_.get_time();
      operation_ids_.push_back(id);
      writer_.append_event({.payload = "payload", .operation_id = id},
                           [](const AppendResult& result) { EXPECT_TRUE(result) << result.error().message; });
    });
  }
  void stop_appends() { timer_.reset(); }

  const std::vector<std::string>& get_operation_ids() const { return operation_ids_; }
  Duration get_longest_delay() const {
    Duration delay = longest_delay_;
    for (const auto& [id, append_time] : pending_events_) delay = std::max(delay, simulator_.get_time() - append_time);
    return delay;
  }

 private:
  void request_batch() {
    reader_.read_batch([this](const Result<EventBatch>& batch) {
      ASSERT_TRUE(batch) << batch.error().message;
      for (const Event& event : batch->events) {
        const auto pending = pending_events_.extract(std::string(event.operation_id));
        ASSERT_TRUE(pending) << event.operation_id;
        longest_delay_ = std::max(longest_delay_, simulator_.get_time() - pending.mapped());
      }
      request_batch();
    });
  }

  Simulator& simulator_;
  SimulatedProcess& process_;
  Session writer_session_;
  Session reader_session_;
  StoryWriter writer_;
  RangeReader reader_;
  std::optional<PeriodicTimer> timer_;
  std::map<std::string, Timestamp> pending_events_;
  std::vector<std::string> operation_ids_;
  Duration longest_delay_{};
};

class ZoneTest : public ClusterFixture {
 protected:
  static constexpr int kStoryCount = 9;

  void start_zones(size_t zone_count, size_t coordinator_count = 3) {
    scenario_.zone_count = zone_count;
    scenario_.merger_count = 6;
    scenario_.has_archive = true;
    start_cluster(6, coordinator_count);
    ASSERT_TRUE(wait_for_tolerance(zone_count > 0 ? "zone" : "machine"));
  }

  bool wait_for_tolerance(std::string_view expected) {
    return wait_until([&] { return call_coordinator(GetClusterStatusRequest{})->tolerated_failure == expected; }, 90s);
  }

  static std::string get_story(int index) { return fmt::format("lab/{}", index); }

  // Runs until the stories have merged events, so that new ids need the id index.
  void start_load() {
    for (int index = 0; index < kStoryCount; ++index) {
      ASSERT_THAT(append_event(get_story(index), "first"), Succeeds());
      simulator_.run_for(100ms);
      meters_.emplace_back(simulator_, cluster_->get_coordinators(), get_story(index), index);
    }
    simulator_.run_for(500ms);
    for (FinalityMeter& meter : meters_) meter.start_appends();
    simulator_.run_for(12s);
  }

  Duration get_longest_delay() const {
    Duration delay{};
    for (const FinalityMeter& meter : meters_) delay = std::max(delay, meter.get_longest_delay());
    return delay;
  }

  void expect_every_event() {
    for (FinalityMeter& meter : meters_) meter.stop_appends();
    simulator_.run_for(1s);
    int index = 0;
    for (const FinalityMeter& meter : meters_) {
      std::vector<std::string> expected = meter.get_operation_ids();
      expected.insert(expected.begin(), "first");
      expect_operation_ids(get_story(index++), expected);
    }
  }

  std::vector<Host*> list_hosts(const std::string& zone) {
    std::vector<Host*> hosts;
    for (Host& host : cluster_->get_hosts()) {
      if (host.zone == zone) hosts.push_back(&host);
    }
    return hosts;
  }

  void destroy_zone(const std::string& zone, Duration outage) {
    for (Host* host : list_hosts(zone)) {
      host->machine.cut_power();
      host->machine.get_disk().wipe();
      host->restart_time = simulator_.get_time() + outage;
    }
  }

  // Clients still reach the zone.
  void cut_off_zone(const std::string& zone, bool reaches_etcd) {
    std::vector<std::string> remote_names;
    if (!reaches_etcd) remote_names.emplace_back(SimulatedMetadata::kMachineName);
    for (const Host& host : cluster_->get_hosts()) {
      if (host.zone != zone) remote_names.push_back(host.get_name());
    }
    for (const Host* host : list_hosts(zone)) {
      for (const std::string& name : remote_names) {
        simulator_.get_network().cut_link(host->get_name(), name);
        simulator_.get_network().cut_link(name, host->get_name());
      }
    }
  }

  // Above the longest measured election with the documented timeout, which follows a cut in one direction.
  void elect_etcd_leader() {
    simulator_.get_metadata().get_faults().is_stalled = true;
    simulator_.run_for(600ms);
    simulator_.get_metadata().get_faults().is_stalled = false;
  }

  void expect_members_in_distinct_zones() {
    for (const KeyValue& entry : simulator_.get_metadata().list_keys(std::string(kPartitionPrefix)).entries) {
      const Result<PartitionRecord> partition = deserialize_versioned<PartitionRecord>(entry.value);
      std::set<std::string> zones;
      for (const EpochMember& member : partition->epochs.back().members)
        EXPECT_TRUE(zones.insert(cluster_->get_host(member.node.name).zone).second) << entry.key;
    }
  }

  std::list<FinalityMeter> meters_;
};

class ZoneLossTest : public ZoneTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    start_zones(3);
    start_load();
  }

  void expect_short_delays() {
    simulator_.run_for(12s);
    EXPECT_LT(get_longest_delay() / 1ms, 1000);
    RecordProperty("longest_delay_ms", std::to_string(get_longest_delay() / 1ms));
    expect_members_in_distinct_zones();
    expect_every_event();
  }
};

TEST_P(ZoneLossTest, EventsBecomeFinalWithinASecondOfALossOfDisksAndEtcdsLeader) {
  destroy_zone(GetParam(), 20s);
  elect_etcd_leader();
  expect_short_delays();
  EXPECT_EQ(call_coordinator(GetClusterStatusRequest{})->tolerated_failure, "none");
  EXPECT_TRUE(wait_for_tolerance("zone"));
}

TEST_P(ZoneLossTest, EventsBecomeFinalWithinASecondOfAPause) {
  for (Host* host : list_hosts(GetParam())) host->process->pause();
  elect_etcd_leader();
  expect_short_delays();
}

TEST_P(ZoneLossTest, EventsBecomeFinalWithinASecondIfOnlyClientsReachTheZone) {
  cut_off_zone(GetParam(), false);
  elect_etcd_leader();
  expect_short_delays();
}

// Its two keepers could form an epoch by themselves, whose events would be lost with the zone.
TEST_P(ZoneLossTest, ZoneThatReachesOnlyClientsAndEtcdAcknowledgesNothing) {
  cut_off_zone(GetParam(), true);
  simulator_.run_for(8s);
  expect_members_in_distinct_zones();
  destroy_zone(GetParam(), 1000h);
  expect_short_delays();
}

INSTANTIATE_TEST_SUITE_P(Zones, ZoneLossTest, testing::Values("zone-0", "zone-1", "zone-2"));

class OutboundCutTest : public ZoneTest, public testing::WithParamInterface<std::string> {};

TEST_P(OutboundCutTest, MergingAndRetriesContinueWhileAZoneCanOpenNoConnection) {
  start_zones(3);
  for (int index = 0; index < kStoryCount; ++index) ASSERT_THAT(append_event(get_story(index), "first"), Succeeds());
  simulator_.run_for(12s);
  for (const Host* host : list_hosts(GetParam())) {
    simulator_.get_network().cut_link(host->get_name(), SimulatedMetadata::kMachineName);
    for (const Host& other : cluster_->get_hosts()) {
      if (other.zone != GetParam())
        simulator_.get_network().drop_connection_attempts(host->get_name(), other.get_name());
    }
    simulator_.get_network().reset_connections(host->get_name());
  }
  simulator_.run_for(3s);
  std::vector<Timestamp> timestamps;
  for (int round = 0; round < 10; ++round, simulator_.run_for(3s)) {
    for (int index = 0; index < kStoryCount; ++index) {
      const Timestamp start_time = simulator_.get_time();
      ASSERT_THAT(append_event(get_story(index), "first"), Succeeds());
      EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 2000);
      const Result<Timestamp> timestamp = append_event(get_story(index), fmt::format("new-{}", round));
      ASSERT_THAT(timestamp, Succeeds());
      if (round == 0) timestamps.push_back(*timestamp);
    }
  }
  for (int index = 0; index < kStoryCount; ++index) {
    const StoryId story = read_story_record(get_story(index)).story.id;
    const KeyListing listing = simulator_.get_metadata().list_keys(make_catalog_key(story));
    EXPECT_GT(decode_catalog_listing(story, listing)->record->merged_through, timestamps[index]) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Zones, OutboundCutTest, testing::Values("zone-0", "zone-1", "zone-2"));

// Clients that have no pending request when the zone fails, and so learn of it only through their next one.
class OccasionalClientTest : public ZoneTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_zones(3);
    for (int index = 0; index < kStoryCount; ++index) {
      ASSERT_THAT(append_event(get_story(index), "first"), Succeeds());
      if (index % 3 != 0) continue;
      ASSERT_THAT(call_coordinator(ReshardStoryRequest{get_story(index), 6}), Succeeds());
    }
    for (int index = 0; index < kClientCount; ++index) {
      idle_sessions_.push_back(&start_session());
      start_append(*idle_sessions_.back(), get_story(index % kStoryCount), "before");
    }
    simulator_.run_for(12s + GetParam() * 130ms);
    delays_.clear();
  }

  std::string get_zone() const { return fmt::format("zone-{}", GetParam() % 3); }

  Session& start_session() {
    SimulatedProcess& process = simulator_.start_process(fmt::format("occasional-{}", ++session_count_));
    return process.emplace<Session>(process, cluster_->get_coordinators());
  }

  // Measures the time until the same client has replayed the event in a complete range.
  void start_append(Session& session, const std::string& story, const std::string& kind) {
    const auto delay = delays_.emplace(kind, kTimeout);
    const Timestamp start_time = simulator_.get_time();
    const std::string id = fmt::format("{:016x}", session.get_runtime().generate_random());
    const auto on_appended = [=, this, &session](const AppendResult& result) {
      ASSERT_TRUE(result) << result.error().message;
      const ReplayOptions options{.start = result->timestamp, .end = result->timestamp + 1ns};
      read_until_complete(readers_.emplace_back(session, std::vector{story}, options),
                          [=, this] { delay->second = simulator_.get_time() - start_time; });
    };
    writers_.emplace_back(session, story, StoryWriterOptions{})
        .append_event({.payload = "payload", .operation_id = id}, on_appended);
  }

  static void read_until_complete(RangeReader& reader, const Task& on_complete) {
    reader.read_batch([&reader, on_complete](const Result<EventBatch>& batch) {
      ASSERT_TRUE(batch) << batch.error().message;
      if (!batch->verdict) return read_until_complete(reader, on_complete);
      if (batch->verdict->complete) on_complete();
    });
  }

  void expect_short_delays() {
    for (int index = 0; index < kClientCount; ++index, simulator_.run_for(150ms)) {
      start_append(*idle_sessions_[index], get_story(index % kStoryCount), "idle client");
      start_append(start_session(), get_story(index % kStoryCount), "new client");
      start_append(start_session(), fmt::format("lab/new-{}", index), "new story");
    }
    simulator_.run_for(12s);
    std::map<std::string, Duration> longest_delays;
    for (const auto& [kind, delay] : delays_) longest_delays[kind] = std::max(longest_delays[kind], delay);
    for (const auto& [kind, delay] : longest_delays) {
      RecordProperty(kind, std::to_string(delay / 1ms));
      EXPECT_LT(delay / 1ms, 1000) << kind;
    }
  }

  static constexpr int kClientCount = 45;
  int session_count_ = 0;
  std::vector<Session*> idle_sessions_;
  std::list<StoryWriter> writers_;
  std::list<RangeReader> readers_;
  std::multimap<std::string, Duration> delays_;
};

TEST_P(OccasionalClientTest, EventsBecomeFinalWithinASecondOfAZonesLoss) {
  destroy_zone(get_zone(), 1000h);
  expect_short_delays();
}

TEST_P(OccasionalClientTest, EventsBecomeFinalWithinASecondIfOnlyClientsReachAZone) {
  cut_off_zone(get_zone(), false);
  expect_short_delays();
}

TEST_P(OccasionalClientTest, EventsBecomeFinalWithinASecondIfOnlyClientsAndEtcdReachAZone) {
  cut_off_zone(get_zone(), true);
  expect_short_delays();
}

INSTANTIATE_TEST_SUITE_P(Zones, OccasionalClientTest, testing::Range(0, 3));

TEST_F(ZoneTest, ClientOfACutOffZonesCoordinatorsReadsMergedEvents) {
  start_zones(3, 6);
  for (int index = 0; index < kStoryCount; ++index) ASSERT_THAT(append_event(get_story(index), "first"), Succeeds());
  simulator_.run_for(15s);
  cut_off_zone("zone-0", false);
  simulator_.run_for(5s);
  const std::vector<Address> coordinators = cluster_->get_coordinators();
  SimulatedProcess& process = simulator_.start_process("reader");
  session_ = &process.emplace<Session>(process, std::vector{coordinators[0], coordinators[3]});
  for (int index = 0; index < kStoryCount; ++index) {
    const Timestamp start_time = simulator_.get_time();
    expect_operation_ids(get_story(index), {"first"});
    EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 2000);
  }
}

TEST_F(ZoneTest, KeeperThatStartsWithACutOffZonesListingSoonAsksAnotherCoordinator) {
  start_zones(3);
  cut_off_zone("zone-0", false);
  simulator_.run_for(5s);
  const std::vector<Address> coordinators = cluster_->get_coordinators();
  SimulatedProcess& process = simulator_.start_process("caller");
  Session& session = process.emplace<Session>(process, std::vector{coordinators[0]}, [=] { return coordinators; });
  keeper::MergerCaller mergers(session);
  std::vector<size_t> merger_counts;
  for (int index = 0; index < 20; ++index, simulator_.run_for(100ms))
    merger_counts.push_back(mergers.get_ranking({})->size());
  EXPECT_EQ(merger_counts[1], 2);
  EXPECT_EQ(merger_counts.back(), 4);
}

TEST_F(ZoneTest, StandbyReplacesAKeeperThatFailsWhileAZoneIsDown) {
  start_zones(3);
  start_load();
  destroy_zone("zone-0", 1000h);
  simulator_.run_for(3s);
  stop_node("keeper-1");
  simulator_.run_for(3s);
  EXPECT_LT(get_longest_delay() / 1ms, 1000);
  expect_members_in_distinct_zones();
  expect_every_event();
}

TEST_F(ZoneTest, ClusterMovesItsCopiesOnceItsNodesHaveZones) {
  start_zones(0);
  start_load();
  for (Host& host : cluster_->get_hosts()) {
    // Neighbors, which have shared partitions and files so far.
    const int index = host.get_name().back() - '0';
    host.zone = fmt::format("zone-{}", host.role == NodeRole::kCoordinator ? index : index / 2);
    stop_node(host.get_name(), 0s);
    simulator_.run_for(1s);
  }
  ASSERT_TRUE(wait_for_tolerance("zone"));
  destroy_zone("zone-0", 1000h);
  simulator_.run_for(3s);
  EXPECT_LT(get_longest_delay() / 1ms, 1000);
  RecordProperty("longest_delay_ms", std::to_string(get_longest_delay() / 1ms));
  expect_every_event();
}

TEST_F(ZoneTest, OneZoneAcknowledgesNothingAfterTheRemovalOfALostOne) {
  start_zones(3);
  for (int index = 0; index < kStoryCount; ++index) ASSERT_THAT(append_event(get_story(index), "first"), Succeeds());
  destroy_zone("zone-2", 1000h);
  simulator_.run_for(5s);
  for (const Host* host : list_hosts("zone-2"))
    ASSERT_THAT(change_node(host->get_name(), NodeChange::kRemoveLost), Succeeds());
  simulator_.run_for(20s);
  for (int index = 0; index < kStoryCount; ++index) ASSERT_THAT(append_event(get_story(index), "second"), Succeeds());
  for (Host* host : list_hosts("zone-1")) host->process->pause();
  for (int index = 0; index < kStoryCount; ++index) EXPECT_FALSE(append_event(get_story(index), "third"));
}

TEST_F(ZoneTest, KeeperThatReturnsInAnotherZoneLowersNoFailureDomain) {
  start_zones(3);
  ASSERT_THAT(append_event(get_story(0), "first"), Succeeds());
  destroy_zone("zone-2", 5s);
  for (Host* host : list_hosts("zone-2")) host->zone = "zone-0";
  simulator_.run_for(1min);
  expect_members_in_distinct_zones();
  EXPECT_THAT(append_event(get_story(0), "second"), Succeeds());
  EXPECT_THAT(call_coordinator(GetClusterStatusRequest{})->problems,
              testing::Each(testing::Not(testing::StartsWith("partition"))));
}

// The parameter shifts the new merger's start against the timers of the others.
class SecondMergerZoneTest : public ZoneTest, public testing::WithParamInterface<int> {};

TEST_P(SecondMergerZoneTest, ReportsTheZoneOnlyOnceTheMergedFilesHaveMoved) {
  scenario_.zone_count = 3;
  start_cluster(3, 3);
  for (int index = 0; index < 2; ++index) cluster_->start_host(NodeRole::kMerger, nullptr, "zone-0");
  ASSERT_THAT(append_event(get_story(0), "first"), Succeeds());
  simulator_.run_for(1min + GetParam() * 170ms);
  for (const std::string name : {"merger-0", "merger-1"}) simulator_.get_metadata().suspend_watches(name);
  cluster_->start_host(NodeRole::kMerger, nullptr, "zone-1");
  for (int attempt = 0; call_coordinator(GetClusterStatusRequest{})->tolerated_failure != "zone"; ++attempt)
    ASSERT_LT(attempt, 10'000);
  simulator_.get_metadata().resume_watches();
  destroy_zone("zone-0", 0s);
  simulator_.run_for(10s);
  expect_operation_ids(get_story(0), {"first"});
}

INSTANTIATE_TEST_SUITE_P(Zones, SecondMergerZoneTest, testing::Range(0, 3));

// The first two keepers by name, on which each drain also relies, are in one zone.
TEST_F(ZoneTest, ConcurrentDrainsDoNotCountOnEachOthersZone) {
  scenario_.zone_count = 3;
  start_cluster(3, 3);
  for (int index = 0; index < 2; ++index)
    cluster_->start_host(NodeRole::kKeeper, nullptr, fmt::format("zone-{}", index + 1));
  for (const std::string name : {"keeper-1", "keeper-2"}) {
    cluster_->get_host(name).zone = "zone-0";
    stop_node(name, 0s);
    simulator_.run_for(10s);
  }
  ASSERT_TRUE(wait_for_tolerance("zone"));
  simulator_.get_metadata().get_faults().transaction_delay = 300ms;
  for (const std::string name : {"keeper-3", "keeper-4"}) send_request(0, ChangeNodeRequest{name, NodeChange::kDrain});
  simulator_.run_for(20s);
  EXPECT_EQ(simulator_.get_metadata().list_keys(std::string(kNodeStatePrefix)).entries.size(), 1);
}

// A change of epoch needs several syncs in sequence. See journal/bugs/upgrade-delays-events.md.
TEST_F(ZoneTest, KnownIssueGracefulStopDelaysNoEventBy300MsWhileAllDisksAreSlow) {
  start_zones(3);
  start_load();
  for (Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kKeeper) host.machine.get_disk().get_faults().job_latency = {60ms, 70ms};
  }
  simulator_.run_for(2s);
  ASSERT_LT(get_longest_delay() / 1ms, 300);
  Host& host = cluster_->get_host("keeper-0");
  bool has_stopped = false;
  host.node->prepare_shutdown([&] { has_stopped = true; });
  ASSERT_TRUE(simulator_.run_until([&] { return has_stopped; }));
  stop_node(host.get_name(), 100ms);
  simulator_.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_longest_delay() / 1ms, 300), "get_longest_delay");
  expect_every_event();
}

// The parameter selects the lost zone, and the time between the restarts and its loss.
class RestartedIdHolderTest : public ZoneTest, public testing::WithParamInterface<int> {};

TEST_P(RestartedIdHolderTest, EventsBecomeFinalWithinASecondOfAZonesLoss) {
  start_zones(3);
  start_load();
  const std::string zone = fmt::format("zone-{}", GetParam() % 3);
  for (Host& host : cluster_->get_hosts()) {
    if (host.role != NodeRole::kMerger || host.zone == zone) continue;
    stop_node(host.get_name(), 3s);
    simulator_.run_for(3100ms);
  }
  simulator_.run_for(GetParam() / 3 * 600ms);
  destroy_zone(zone, 1000h);
  simulator_.run_for(4s);
  EXPECT_LT(get_longest_delay() / 1ms, 1000);
  RecordProperty("longest_delay_ms", std::to_string(get_longest_delay() / 1ms));
  expect_every_event();
}

INSTANTIATE_TEST_SUITE_P(Zones, RestartedIdHolderTest, testing::Range(0, 9));

}  // namespace
}  // namespace storylog
