#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/read/range_reader.h"
#include "core/event_record.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

// All events of a story in the complete range [start, end), or the surviving ones of a lost range.
struct PendingRangeContent {
  StoryId story;
  Timestamp start;
  Timestamp end;
  std::vector<EventView> events;
  std::vector<std::shared_ptr<const void>> buffers;
  bool is_lost = false;
  Timestamp last_loss_at;         // Extent::last_loss_at.
  Timestamp ids_expired_through;  // Extent::ids_expired_through.
};

// Reads a pending range, or a non-empty prefix of it, from the keepers.
class PendingRangeReader {
 public:
  // Counts bytes that were read, and returns whether more may be read. If not, the reader stops once it has a prefix.
  using Budget = std::function<bool(size_t size_bytes)>;

  // Takes the next events, which all have the range's first timestamp. The read continues when it calls `on_done`.
  using Sink = std::function<void(PendingRangeContent part, const Callback<void>& on_done)>;

  // A prefix cannot end among equal timestamps. Whenever `max_held_bytes` of events yield no prefix, they are passed to
  // `sink`. The result then has only the later ones, and ends directly after that timestamp, or before it at a loss.
  PendingRangeReader(Session& session, const PendingRange& pending_range, Budget consume_budget, size_t max_held_bytes,
                     Sink sink, Callback<PendingRangeContent> callback);

 private:
  void read_batch();
  void handle_batch(const EventBatch& batch);
  void pass_events_to_sink();
  // Shortens the content to a range that is lost either wholly or not at all.
  void separate_lost_range();
  void finish_read(Result<PendingRangeContent> result);

  std::vector<TimeRange> lost_ranges_;
  RangeReader reader_;
  PendingRangeContent content_;
  Budget consume_budget_;
  const size_t max_held_bytes_;
  size_t held_bytes_ = 0;
  Sink sink_;
  bool has_used_sink_ = false;
  Callback<PendingRangeContent> callback_;
};

}  // namespace storylog
