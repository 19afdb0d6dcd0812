#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/zstd_dictionary.h"
#include "keeper/append/append_scheduler.h"
#include "keeper/partition_context.h"
#include "runtime/periodic_timer.h"

namespace storylog::keeper {

// Builds dictionaries for the shards of one leader that get many small requests, and offers them to their writers.
// It replaces a dictionary after KeeperOptions::dictionary_lifetime, and accepts it for as long again.
// None of this is replicated: a dictionary enters the log with the first frame that needs it.
class DictionaryProvider {
 public:
  explicit DictionaryProvider(PartitionContext& partition);

  // Requires that every event of `call` was stored.
  void sample_append(const AppendCall& call);
  // Returns the value of AppendReply::dictionary.
  std::string offer_dictionary(const AppendCall& call, std::string_view story_path) const;
  // Returns null if the leader has no such dictionary.
  SharedDictionary find_dictionary(ShardId shard, uint64_t hash) const;

 private:
  struct BusyShard {
    std::vector<std::string> samples;
    size_t sample_bytes = 0;
    SharedDictionary current;  // Null while samples are collected.
    SharedDictionary previous;
    MonotonicTime expiry;  // Of `current`, or else of `previous` and the samples.
  };

  void expire_dictionaries();
  MonotonicTime compute_expiry() const;

  PartitionContext& partition_;
  boost::unordered_flat_map<ShardId, size_t, std::hash<ShardId>>
      recent_bytes_;  // Of shards without a current dictionary.
  boost::unordered_flat_map<ShardId, BusyShard, std::hash<ShardId>> busy_shards_;
  LogIndex last_build_index_ = 0;
  PeriodicTimer expiry_timer_;
};

}  // namespace storylog::keeper
