#pragma once

#include <memory>
#include <set>
#include <vector>

#include "client/read/sources/shard_source.h"
#include "client/read/sources/tier_source.h"

namespace storylog {

// Maintains a set of sources that together hold each unconsumed event of one story exactly once.
//
// For each hash, the shards that held it form a chain, of which any layout has one element. The reader follows the
// chains in both directions. A shard that has not replied holds the frontier back, and its reply adds its neighbours,
// so no part of the hash space is ever unaccounted for. Below the highest trim point seen, one TierSource replaces
// all shards.
class StoryReader final : private ShardSource::Observer, private TierSource::Observer {
 public:
  StoryReader(ReadContext& context, StoryLayout layout, StoryRole role, StoryIndex index, const StoryPosition& start);

  StoryId get_story_id() const { return story_.layout.story.id; }
  // Every unconsumed event below this key is in a buffer. The key is valid until a source changes.
  OrderKey get_frontier() const;
  // Every event below this time was consumed, and is final unless the tracker is frozen below it.
  Timestamp get_final_through() const;
  bool is_exhausted() const { return !tier_source_ && shard_sources_.empty(); }
  // Appends the buffers that are not empty.
  void collect_buffers(std::vector<PageBuffer*>& buffers);

  // Removes the exhausted sources and lets the others fetch. Call it after consuming events, which must be a prefix
  // of those below the frontier, and before returning to the event loop.
  void request_pages();

  // Starts again at the id floor, as at a later expiry, if no event was consumed. Otherwise ends the read with
  // kExpired.
  void resolve_id_floor_conflict();

  // Holds the read back at `tombstone` until the story's earlier events are consumed, and then discards the others.
  void set_tombstone(const Tombstone& tombstone);

  // Replaces the failure of the read when the mergers have lost a range. The reader then makes no further progress.
  // `handler` gets a time up to which the story is final, and which is above the start of that range.
  void set_loss_handler(std::function<void(Timestamp)> handler) { on_data_loss_ = std::move(handler); }

 private:
  void handle_predecessor(const ShardDescriptor& predecessor) override;
  void handle_shard_end(const ShardEnd& shard_end) override;
  void handle_trim(Timestamp trimmed_through) override;
  void handle_lost_range(const TimeRange& range) override;
  void handle_expiration(const Error& error) override;
  void handle_data_loss(const Error& error) override;

  // Calls `visit` with the buffer of each source.
  void visit_buffers(const auto& visit) const;
  void reset_id_floor_check();
  // Requires that the sources are then opened again.
  void skip_expired_range(Timestamp expired_through);
  void open_sources();
  void close_sources();
  void add_shard(const ShardDescriptor& shard, Timestamp handoff_time);
  void advance_position();
  void end_at_tombstone();
  void fetch_layout(Callback<StoryLayout> callback);
  void refresh_layout();
  void finish_refresh(Result<StoryLayout> layout);
  bool repeats_reopening(const StoryLayout& layout) const;
  bool can_replace_removed_shard(const StoryLayout& layout) const;
  void replace_layout(StoryLayout layout);
  // Treats a chronicle's story as deleted before the read if no coordinator has shown otherwise.
  void discard_if_unconfirmed(Timestamp deletion_time);
  // Returns whether the read continues. `deletion_time` is a lower bound.
  bool report_deletion(Timestamp deletion_time = {});
  TierSource::Observer& get_tier_observer() { return *this; }
  const std::string& get_path() const { return story_.layout.story.path; }

  ReadContext& context_;
  StorySelection story_;
  StoryRole role_;
  StoryPosition position_;  // Exactly the events below it were consumed.
  StoryPosition start_position_;
  Timestamp trimmed_through_;
  IdFloorCheck id_floor_check_;  // Outlives the sources.
  std::unique_ptr<TierSource> tier_source_;
  std::vector<std::unique_ptr<ShardSource>> shard_sources_;
  std::unique_ptr<VerdictTracker::Source> tombstone_source_;  // Its floor is the tombstone's timestamp.
  std::set<ShardId> visited_shards_;
  // Of the last reopening, and the times of the first and the last one with these values.
  StoryPosition reopened_position_;
  std::vector<ShardDescriptor> reopened_shards_;
  MonotonicTime first_reopening_time_;
  MonotonicTime last_reopening_time_;
  bool is_tombstone_exact_ = false;
  bool is_refreshing_layout_ = false;
  std::optional<Error> expiration_;  // Reported by the tier source, and not yet skipped.
  std::function<void(Timestamp)> on_data_loss_;
  CallbackScope scope_;
};

}  // namespace storylog
