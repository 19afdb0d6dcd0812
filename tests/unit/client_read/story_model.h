#pragma once

#include <map>
#include <optional>
#include <ostream>
#include <string>
#include <vector>

#include "schema/merger_messages.h"
#include "schema/protocol/read_messages.h"
#include "simulator/simulator.h"

namespace storylog {

constexpr Duration kWindow = 15ms;

struct ModelEvent {
  Timestamp timestamp;
  std::string story;
  std::string operation_id;
  std::string kind;
  std::string payload;

  auto operator<=>(const ModelEvent&) const = default;
  friend std::ostream& operator<<(std::ostream& stream, const ModelEvent& event) {
    return stream << format_timestamp(event.timestamp) << ' ' << event.story << ' ' << event.operation_id;
  }
};

// The whole history of some stories. It answers a request as a replica would that has applied the changes made
// before `view_time`. A log index is a time in nanoseconds.
class StoryModel {
 public:
  static constexpr uint64_t kPartitionCount = 3;

  explicit StoryModel(Simulator& simulator) : simulator_(simulator) {}

  void create_story(const std::string& path);
  void delete_story(const std::string& path);
  // Appends to a random shard, unless that shard is not open yet. The timestamp is raised to closed_through.
  Timestamp append_event(const std::string& path, const std::string& kind = "probe", const std::string& payload = "x",
                         std::optional<Timestamp> timestamp = std::nullopt);
  // Replaces `source_count` shards, starting at `first_index`, by successors that open after `open_delay`.
  void replace_shards(const std::string& path, size_t first_index, size_t source_count, size_t successor_count,
                      Duration open_delay = {});
  // Publishes the complete range, and trims each shard with `probability`.
  void trim_story(const std::string& path, double probability = 1);
  void expire_story(const std::string& path, Timestamp expired_through);
  void remove_ended_shards();

  // Return null for a story that does not exist or was deleted.
  const StoryLayout* find_layout(const std::string& path) const;
  const StoryLayout* find_layout(StoryId story) const;
  // Returns the events of the stories whose paths start with `prefix`, in the global order.
  std::vector<ModelEvent> list_events(const std::string& prefix, Timestamp start = {}, Timestamp end = Timestamp::max(),
                                      const EventFilter& filter = {}) const;

  ReadShardReply read_shard(const ReadShardRequest& request, Timestamp view_time, std::string& records) const;
  Result<ReadTierReply> read_tier(const ReadTierRequest& request, std::string& records) const;
  ResolveNowReply resolve_now(ShardId shard_id) const;

 private:
  using CommitTimes = std::map<ModelEvent, Timestamp>;

  struct Shard {
    PartitionId partition;
    StoryId story;
    Timestamp opened_at;
    Timestamp ended_at = Timestamp::max();
    ShardEnd end;
    Timestamp inherited_highest;
    Timestamp trimmed_through;
    std::vector<ShardPredecessor> predecessors;
    CommitTimes events;

    Timestamp get_highest_timestamp(Timestamp view_time) const;
  };

  struct Story {
    StoryLayout layout;
    CommitTimes events;
    Timestamp published_through;
    bool is_deleted = false;
  };

  Story& get_story(const std::string& path) { return stories_.at(story_ids_.at(path)); }
  ShardDescriptor add_shard(Shard shard);
  void add_story(const std::string& path);
  void register_story(const Story& story);

  Simulator& simulator_;
  uint64_t last_id_ = 0;
  std::map<std::string, StoryId> story_ids_;
  std::map<StoryId, Story> stories_;
  std::map<ShardId, Shard> shards_;
};

}  // namespace storylog
