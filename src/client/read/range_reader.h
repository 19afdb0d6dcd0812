#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/session.h"
#include "schema/protocol/summary_query.h"
#include "storylog/read.h"

namespace storylog {

// Reads a time range of stories and chronicles in the global order, across shards, replicas and tiers, in bounded
// memory. Destruction is allowed inside a callback.
class RangeReader {
 public:
  // Each source is "CHRONICLE/STORY" or "CHRONICLE".
  RangeReader(Session& session, std::vector<std::string> sources, ReplayOptions options);
  RangeReader(Session& session, std::vector<std::string> sources, FollowOptions options);
  // Replays exactly `story`, which may be a registry story, regardless of its retention.
  RangeReader(Session& session, const StoryDescriptor& story, ReplayOptions options);
  ~RangeReader();

  // Makes the replay of exactly one story start from `layout`, which may omit shards, instead of resolving the story.
  // Must precede read_batch.
  void set_layout(StoryLayout layout);
  // Ends each batch after `max_bytes`, if `page_bytes` is higher. Must precede read_batch.
  void limit_batch_size(uint32_t max_bytes);
  // Lets a replay without a selection return partial summaries in place of some events. Must precede read_batch.
  void accept_partial_summaries(SummaryQuery query);
  // With `skip_lost`, runs `observer` for each skipped range whose loss no catalog records. Must precede read_batch.
  void set_unreadable_range_observer(Task observer);
  // With `skip_lost`, passes each ReadShardReply::last_loss_at to `observer`. Must precede read_batch.
  void set_loss_time_observer(std::function<void(Timestamp)> observer);
  // Passes the id floor of each page from a keeper to `observer`. Must precede read_batch.
  void set_id_expiry_observer(std::function<void(Timestamp)> observer);
  // Runs `observer` if a follow has resolved a start that is not final yet, and has no batch shortly afterwards. Must
  // precede read_batch.
  void set_open_start_observer(Task observer);
  // Passes the cursor of a follow's `start` to `observer` once that is resolved. Must precede read_batch.
  void set_start_cursor_observer(std::function<void(const std::string&)> observer);

  // Only one call may be pending. A replay ends with a batch that
  // has a verdict. A follow never ends, and yields a batch, possibly without events, at least every 100 ms while
  // complete_through advances. An error ends the read.
  void read_batch(Callback<EventBatch> callback);

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace storylog
