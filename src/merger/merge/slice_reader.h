#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/range_reader.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

// All events of a story in the complete range [start, end).
struct SliceContent {
  StoryId story;
  Timestamp start;
  Timestamp end;
  std::vector<EventView> events;
  std::vector<std::shared_ptr<const void>> buffers;
};

// Reads a slice, or a non-empty prefix of it, from the keepers. Destruction is allowed inside the callback.
class SliceReader {
 public:
  // Counts bytes that were read, and returns whether more may be read. If not, the reader stops once it has a prefix.
  using Budget = std::function<bool(size_t size_bytes)>;

  SliceReader(Session& session, const StorySlice& slice, Budget consume_budget, Callback<SliceContent> callback);

 private:
  void read_batch();
  void handle_batch(const EventBatch& batch);
  void finish_read(Result<SliceContent> result);

  RangeReader reader_;
  SliceContent content_;
  Budget consume_budget_;
  Callback<SliceContent> callback_;
};

}  // namespace storylog
