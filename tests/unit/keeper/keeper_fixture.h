#pragma once

#include <gmock/gmock.h>

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "keeper/keeper_service.h"
#include "rpc/rpc_client.h"
#include "schema/protocol/append_messages.h"
#include "schema/protocol/read_messages.h"
#include "schema/protocol/route_messages.h"
#include "simulator/simulator.h"
#include "unit/keeper/fake_log.h"
#include "unit/keeper/fake_published_ids.h"

namespace storylog::keeper {

struct TestEvent {
  std::string operation_id;
  Timestamp timestamp = kUnstamped;
  std::string kind;
  std::string payload;
};

using EventOutcome = std::pair<AppendStatus, Timestamp>;

template <typename Reply>
struct Response {
  std::optional<Result<Reply>> result;
  SharedBytes attachment;
};
template <typename Reply>
using PendingResponse = std::shared_ptr<Response<Reply>>;

SharedBytes encode_events(const std::vector<TestEvent>& events);
// Returns events with distinct ids that start with `prefix` and lie in `range`.
std::vector<TestEvent> make_events(std::string_view prefix, size_t count, HashRange range = {});
std::vector<EventOutcome> list_outcomes(const AppendReply& reply);
// Returns what a retry of the stored events must yield.
std::vector<EventOutcome> convert_to_duplicates(std::vector<EventOutcome> outcomes);
std::vector<std::string> list_ids(const SharedBytes& records);

MATCHER_P(IsRejected, reason, "") { return arg && arg->rejection && arg->rejection->reason == reason; }
MATCHER(IsAccepted, "") { return arg && !arg->rejection; }
MATCHER_P(IsError, code, "") { return !arg && arg.error().code == code; }

// Two keepers with fake logs, each with a replica of two partitions, and one story with a shard in the first.
class KeeperFixture : public testing::Test {
 protected:
  static constexpr PartitionId kFirstPartition{1};   // Keeper 0 leads it at first.
  static constexpr PartitionId kSecondPartition{2};  // Keeper 1 leads it at first.
  static constexpr HashRange kLowerHalf{0, 0x7fffffff};
  static constexpr HashRange kUpperHalf{0x80000000, UINT32_MAX};
  static constexpr ShardDescriptor kShard{ShardId{100}, kFirstPartition, {}};
  static constexpr Duration kWindow = 15ms;

  void SetUp() override;

  template <typename Request>
  PendingResponse<typename Request::Reply> send_request(size_t keeper_index, const Request& request,
                                                        SharedBytes attachment = {}) {
    auto response = std::make_shared<Response<typename Request::Reply>>();
    client_.call(keepers_.at(keeper_index).endpoint.address, request, std::move(attachment), 20s,
                 [response](Result<typename Request::Reply> result, SharedBytes bytes) {
                   *response = {std::move(result), std::move(bytes)};
                 });
    return response;
  }

  template <typename Reply>
  Result<Reply> wait_for_reply(const PendingResponse<Reply>& response) {
    EXPECT_TRUE(simulator_.run_until([&] { return response->result.has_value(); }));
    return response->result.value();
  }

  template <typename Request>
  Result<typename Request::Reply> call_leader(PartitionId partition, const Request& request) {
    return wait_for_reply(send_request(get_leader_index(partition), request));
  }

  SimulatedProcess& get_process(size_t keeper_index) { return *keepers_.at(keeper_index).process; }
  size_t get_leader_index(PartitionId partition) const;
  void change_leader(PartitionId partition, size_t keeper_index, bool keeps_uncommitted_entries = true);
  // Discards the state of the partition's follower, which then replays the untrimmed log.
  void restart_follower(PartitionId partition);

  // Creates another story, with one shard in the first partition.
  ShardDescriptor create_story(uint64_t id, Duration window = kWindow);
  AppendRequest make_append_request(const ShardDescriptor& shard = kShard);
  PendingResponse<AppendReply> send_append(const AppendRequest& request, const std::vector<TestEvent>& events);
  Result<AppendReply> try_append(const std::vector<TestEvent>& events, const ShardDescriptor& shard = kShard);
  std::vector<EventOutcome> append_events(const std::vector<TestEvent>& events, const ShardDescriptor& shard = kShard);

  static ReadShardRequest make_read_request(const ShardDescriptor& shard = kShard);
  // Sends `request` to the partition's follower.
  PendingResponse<ReadShardReply> send_read(const ReadShardRequest& request);
  // Returns the first request of a new stream. Its feed has subscription 1, for kShard from the current time on.
  FollowRequest make_follow_request();
  // Waits for the shard to close past all events so far, and returns one page.
  std::vector<std::string> read_final_ids(const ShardDescriptor& shard = kShard);

  // Records all events so far in the id files, and returns the watermark.
  Timestamp publish_events();
  void trim_story(PartitionId partition, Timestamp published_through);

  KeeperOptions options_;
  FakeIdFiles id_files_;
  std::map<PartitionId, FakePartition> partitions_;
  Simulator simulator_;
  StoryDescriptor story_{StoryId{1}, "chronicle/story", kWindow, simulator_.get_time()};

 private:
  struct TestKeeper {
    NodeEndpoint endpoint;
    SimulatedProcess* process = nullptr;
    KeeperService* service = nullptr;
    std::map<PartitionId, FakeLog> logs;
  };

  void start_keeper(TestKeeper& keeper, const std::string& name);
  void start_replica(TestKeeper& keeper, PartitionId partition);

  RpcClient client_{simulator_.start_process("client")};
  std::array<TestKeeper, 2> keepers_;
  uint64_t last_sequence_ = 0;
};

}  // namespace storylog::keeper
