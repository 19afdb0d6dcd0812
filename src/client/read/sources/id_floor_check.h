#pragma once

#include <map>
#include <optional>
#include <span>

#include "schema/protocol/read_messages.h"

namespace storylog {

// Proves that the events which one replay fetches from one story have no operation id twice. Performs no I/O.
//
// An event can reuse only the id of an event below the id floor, `ids_expired_through`, that its server reports with
// it. A reply whose floor is at most the replay's start therefore verifies all events that it covers, whichever source
// fetches them later. Any other event is safe unless the replay has fetched an event below the highest floor.
class IdFloorCheck {
 public:
  // The default instance accepts all events.
  IdFloorCheck() = default;
  explicit IdFloorCheck(Timestamp start) : start_(start) {}

  // `shards` must cover all routing hashes. What earlier shards have verified stays verified.
  void replace_shards(std::span<const ShardDescriptor> shards);

  // Each floor must be recorded before the events that came with it.
  void record_floor(Timestamp id_floor) { id_floor_ = std::max(id_floor_, id_floor); }
  void record_tier_reply(Timestamp id_floor, Timestamp merged_through);
  void record_shard_reply(ShardId shard, const ReadShardReply& reply);
  // For a shard that has replied, and has since pushed every matching event below `closed_through`.
  void record_shard_progress(ShardId shard, Timestamp closed_through);
  // Takes a page with events below `page_end`. `first_event` is the first one in the source's buffer.
  void record_page(const EventView& first_event, const StoryPosition& page_end);

  // Returns an id floor if a fetched event may reuse the id of a fetched one below that floor.
  std::optional<Timestamp> find_conflict() const;
  // Returns whether an event below `position` was fetched.
  bool has_event_below(const StoryPosition& position) const { return first_event_ < position; }

 private:
  using ShardTimes = std::map<ShardId, Timestamp>;

  Timestamp start_ = Timestamp::max();
  Timestamp id_floor_;          // The highest that was recorded.
  Timestamp unverified_floor_;  // `id_floor_` at the last page that had unverified events.
  Timestamp verified_through_;  // No event below it reuses the id of one at or above `start_`.
  ShardTimes shard_times_;      // How far each is verified. An ended one has Timestamp::max(), and adds its successors.
  StoryPosition first_event_{Timestamp::max()};
};

}  // namespace storylog
