#pragma once

#include <memory>
#include <set>
#include <vector>

#include "client/read/plan/registry_reader.h"
#include "schema/protocol/read_messages.h"

namespace storylog {

// Finds a time above every keeper stamp that the given stories and chronicles had acknowledged when it was created,
// by asking the leader of each of their shards.
class NowResolver {
 public:
  // Destruction is allowed inside `callback`.
  NowResolver(Session& session, const std::vector<StoryLayout>& stories, std::vector<StoryLayout> registries,
              Duration timeout, Callback<Timestamp> callback);

  const BarrierIndexes& get_barrier_indexes() const { return barrier_indexes_; }
  // Makes the partitions whose entries preceded the result commit another at once, instead of at their next tick.
  void request_closes() const;

 private:
  struct ShardQuery {
    StoryDescriptor story;
    ShardDescriptor shard;
    Duration timeout{};
    int batch_count = 0;  // How often it was part of a request for several shards.
  };

  void add_story(const StoryLayout& layout);
  void add_shards(const StoryDescriptor& story, const std::vector<ShardDescriptor>& shards);
  void send_requests();
  void send_request(std::vector<ShardQuery> queries);
  void handle_reply(const ShardQuery& query, const ResolveNowReply& reply);
  void handle_failure(ShardQuery query, const Error& error);
  void report_deletion(const StoryDescriptor& story);
  void retry_query(const ShardQuery& query, const Result<StoryLayout>& layout);
  void start_listing_stories();
  void advance_listing();
  void finish_resolution(Result<Timestamp> result);

  Session& session_;
  const uint64_t restore_count_ = session_.get_restore_count();
  std::vector<StoryLayout> unlisted_registries_;
  Duration timeout_;
  MonotonicTime start_time_;
  MonotonicTime deadline_;
  Callback<Timestamp> callback_;
  Timestamp now_;
  BarrierIndexes barrier_indexes_;
  std::map<PartitionId, std::pair<ShardId, Timestamp>> barriers_;  // The shard that was asked, and its answer.
  std::vector<ShardQuery> queued_queries_;
  std::set<StoryId> named_stories_;  // As opposed to the members of a chronicle.
  std::set<ShardId> visited_shards_;
  size_t request_count_ = 0;
  std::unique_ptr<ReadContext> listing_context_;
  std::vector<std::unique_ptr<RegistryReader>> registries_;
  CallbackScope scope_;
};

}  // namespace storylog
