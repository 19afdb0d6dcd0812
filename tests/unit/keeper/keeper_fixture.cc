#include "unit/keeper/keeper_fixture.h"

#include "client/session.h"

namespace storylog::keeper {

SharedBytes encode_events(const std::vector<TestEvent>& events) {
  std::string records;
  for (const TestEvent& event : events) {
    append_event_record(records, {event.timestamp, event.operation_id, event.kind, "", event.payload});
  }
  return SharedBytes(std::move(records));
}

std::vector<TestEvent> make_events(std::string_view prefix, size_t count, HashRange range) {
  std::vector<TestEvent> events;
  for (size_t number = 0; events.size() < count; ++number) {
    std::string id = fmt::format("{}-{}", prefix, number);
    if (range.contains(compute_routing_hash(id))) events.push_back({std::move(id)});
  }
  return events;
}

std::vector<EventOutcome> list_outcomes(const AppendReply& reply) {
  EXPECT_FALSE(reply.rejection) << reply.rejection->message;
  std::vector<EventOutcome> outcomes;
  for (const AppendOutcome& group : reply.outcomes) {
    for (uint32_t index = 0; index < group.count; ++index) {
      outcomes.emplace_back(group.status, group.timestamp + Duration(index));
    }
  }
  return outcomes;
}

std::vector<EventOutcome> convert_to_duplicates(std::vector<EventOutcome> outcomes) {
  EXPECT_FALSE(outcomes.empty());
  for (EventOutcome& outcome : outcomes) {
    EXPECT_EQ(outcome.first, AppendStatus::kStored);
    outcome.first = AppendStatus::kDuplicate;
  }
  return outcomes;
}

std::vector<std::string> list_ids(const SharedBytes& records) {
  std::vector<std::string> ids;
  for (const EventView event : EventRecords(records.view())) ids.emplace_back(event.operation_id);
  return ids;
}

void KeeperFixture::SetUp() {
  for (size_t index = 0; index < keepers_.size(); ++index)
    start_keeper(keepers_[index], fmt::format("keeper-{}", index));
  for (const PartitionId partition : {kFirstPartition, kSecondPartition}) {
    partitions_[partition].route.partition = partition;
    for (TestKeeper& keeper : keepers_) start_replica(keeper, partition);
    change_leader(partition, partition.value - 1);
  }
  ASSERT_THAT(call_leader(kFirstPartition, CreateShardRequest{story_, kShard}), IsAccepted());
  simulator_.run_for(50ms);
}

void KeeperFixture::start_keeper(TestKeeper& keeper, const std::string& name) {
  SimulatedProcess& process = simulator_.start_process(name);
  keeper.endpoint = {name, name + ":7000"};
  keeper.process = &process;
  auto& server = process.emplace<RpcServer>(process);
  ASSERT_TRUE(server.listen(keeper.endpoint.address));
  const NodeContext node{process,
                         server,
                         process.get_metadata(),
                         process.get_cluster_clock(),
                         ClusterId{1},
                         {name, keeper.endpoint.address},
                         "/"};
  keeper.service = &process.emplace<KeeperService>(
      node, options_, process.emplace<Session>(process, std::vector<Address>{"coordinator:7000"}),
      [this, &process](StoryId, HashRange) { return std::make_unique<FakePublishedIds>(process, id_files_); },
      [] { return uint64_t{0}; });
}

void KeeperFixture::start_replica(TestKeeper& keeper, PartitionId partition) {
  keeper.logs.try_emplace(partition, *keeper.process, partitions_.at(partition), *keeper.service);
}

size_t KeeperFixture::get_leader_index(PartitionId partition) const {
  return partitions_.at(partition).route.keepers.front() == keepers_[0].endpoint ? 0 : 1;
}

void KeeperFixture::change_leader(PartitionId partition, size_t keeper_index, bool keeps_uncommitted_entries) {
  FakePartition& log = partitions_.at(partition);
  if (!keeps_uncommitted_entries) log.entries.resize(log.commit_index);
  log.commit_index = log.entries.size();
  log.is_commit_paused = false;
  log.route.keepers = {keepers_.at(keeper_index).endpoint, keepers_.at(1 - keeper_index).endpoint};
  log.route.member_count = 2;
  ++log.route.epoch.value;
  for (TestKeeper& keeper : keepers_) keeper.logs.at(partition).change_role();
}

void KeeperFixture::restart_follower(PartitionId partition) {
  TestKeeper& keeper = keepers_.at(1 - get_leader_index(partition));
  keeper.service->remove_state_machine(partition);
  keeper.logs.erase(partition);
  start_replica(keeper, partition);
  simulator_.run_for(5ms);
}

ShardDescriptor KeeperFixture::create_story(uint64_t id, Duration window) {
  const ShardDescriptor shard{ShardId{id}, kFirstPartition};
  const StoryDescriptor story{StoryId{id}, fmt::format("chronicle/{}", id), window, story_.created_at};
  EXPECT_THAT(call_leader(kFirstPartition, CreateShardRequest{story, shard}), IsAccepted());
  return shard;
}

AppendRequest KeeperFixture::make_append_request(const ShardDescriptor& shard) {
  return {.partition = shard.partition,
          .shard = shard.id,
          .writer = WriterId{1},
          .sequence = ++last_sequence_,
          .deadline = simulator_.get_time() + 10s};
}

PendingResponse<AppendReply> KeeperFixture::send_append(const AppendRequest& request,
                                                        const std::vector<TestEvent>& events) {
  return send_request(get_leader_index(request.partition), request, encode_events(events));
}

Result<AppendReply> KeeperFixture::try_append(const std::vector<TestEvent>& events, const ShardDescriptor& shard) {
  return wait_for_reply(send_append(make_append_request(shard), events));
}

std::vector<EventOutcome> KeeperFixture::append_events(const std::vector<TestEvent>& events,
                                                       const ShardDescriptor& shard) {
  return list_outcomes(*try_append(events, shard));
}

FollowRequest KeeperFixture::make_follow_request() {
  const SubscriptionBatch batch{.end = Timestamp::max(),
                                .max_bytes = kMiB,
                                .open_duration = story_.get_open_duration(),
                                .subscriptions = {{1, kShard.id, {simulator_.get_time()}}}};
  return {.stream = simulator_.get_random().draw_integer(1, UINT32_MAX),
          .changes = {{.feed = 1, .partition = kFirstPartition, .added = {batch}}}};
}

ReadShardRequest KeeperFixture::make_read_request(const ShardDescriptor& shard) {
  return {.partition = shard.partition, .shard = shard.id, .end = Timestamp::max()};
}

PendingResponse<ReadShardReply> KeeperFixture::send_read(const ReadShardRequest& request) {
  return send_request(1 - get_leader_index(request.partition), request);
}

std::vector<std::string> KeeperFixture::read_final_ids(const ShardDescriptor& shard) {
  simulator_.run_for(3 * kWindow);
  const auto response = send_read(make_read_request(shard));
  EXPECT_THAT(wait_for_reply(response), IsAccepted());
  return list_ids(response->attachment);
}

Timestamp KeeperFixture::publish_events() {
  simulator_.run_for(3 * kWindow);
  for (const auto& [partition, log] : partitions_) {
    for (const LogEntry& entry : log.entries) {
      const std::vector<EntrySection> sections = *parse_entry_payload(entry.content.payload.view());
      for (const EntrySection& section : sections) {
        if (section.type != SectionType::kEvents) continue;
        EXPECT_TRUE(visit_section_events(section, [this](const EventView& event) {
          const IdRecord record = make_id_entry(event, compute_id_fingerprint(event.operation_id)).record;
          id_files_.records.emplace(record.fingerprint, record);
        }));
      }
    }
  }
  return simulator_.get_time() - 2 * kWindow;
}

void KeeperFixture::trim_story(PartitionId partition, Timestamp published_through) {
  EXPECT_THAT(call_leader(partition, TrimStoriesRequest{partition, {{story_.id, published_through}}}), IsAccepted());
  simulator_.run_for(20ms);
}

}  // namespace storylog::keeper
