#pragma once

#include "keeper/partition_context.h"
#include "keeper/state/proposer.h"

namespace storylog::keeper {

// Executes the requests that read or change a leader's shard table. A result may depend on uncommitted entries, so the
// caller must send it with Proposer::reply_after_commit.
class ShardCommands {
 public:
  ShardCommands(PartitionContext& partition, Proposer& proposer) : partition_(partition), proposer_(proposer) {}

  Result<ResolveNowReply> execute_request(const ResolveNowRequest& request) const;
  Result<DescribeShardReply> execute_request(const DescribeShardRequest& request) const;
  Result<ListUnpublishedShardsReply> execute_request(const ListUnpublishedShardsRequest& request) const;

  Result<ControlReply> execute_request(const CreateShardRequest& request);
  // Only records the intent; a Handoff carries it out.
  Result<ControlReply> execute_request(const HandOffShardRequest& request);
  Result<TransferShardReply> execute_request(const TransferShardRequest& request);
  Result<ControlReply> execute_request(const JoinShardsRequest& request);
  Result<DescribeShardReply> execute_request(const EndShardRequest& request);
  Result<ControlReply> execute_request(const TrimStoriesRequest& request);
  Result<RestoreShardReply> execute_request(const RestoreShardRequest& request);
  Result<ControlReply> execute_request(const AcceptShardLossRequest& request);
  Result<ControlReply> execute_request(const AnnounceSegmentLossRequest& request);
  Result<ControlReply> execute_request(const LowerMinRetentionRequest& request);
  Result<ControlReply> execute_request(const WidenShardWindowRequest& request);

 private:
  ShardDescription describe_shard(const ShardRecord& record) const;
  Result<ShardRecord> copy_record(ShardId shard) const;
  // Rejects a change of the shard table while it may lack shards.
  std::optional<Rejection> check_repaired() const;
  std::optional<Rejection> check_table_space() const;
  std::optional<Rejection> check_table_share(const StoryDescriptor& story) const;
  std::optional<Rejection> check_open(ShardId shard) const;
  std::optional<Rejection> check_new_shard(Timestamp deadline) const;
  // Returns nullopt if `source` can be given `successors`, or already has them.
  std::optional<Rejection> check_source(const ShardRecord& source,
                                        const std::vector<ShardDescriptor>& successors) const;
  // Returns why the story has no room for `id_count` more ids now, or an empty string.
  std::string admit_ids(std::string_view story_path, size_t id_count);
  void import_ids(const std::vector<IdEntry>& entries, const StoredShard& shard, ShardRecord& record);
  void import_registration(RegisteredIds ids, const StoredShard& shard, ShardRecord& record);
  void trim_shard(ShardId shard, const StoryWatermark& watermark);

  PartitionContext& partition_;
  Proposer& proposer_;
};

}  // namespace storylog::keeper
