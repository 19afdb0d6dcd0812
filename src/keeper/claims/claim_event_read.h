#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/read/range_reader.h"
#include "schema/claim_event.h"

namespace storylog::keeper {

// Reads the event that an id lookup has found. Destruction is allowed inside the callback.
class ClaimEventRead {
 public:
  struct Outcome {
    std::string kind;
    std::optional<ClaimEvent> event;  // Absent unless it is that of a claim.
  };

  // Tries the shards of `layout` first, which needs no coordinator, and then all. Fails with kDataLoss if the event is
  // lost.
  ClaimEventRead(Session& session, StoryLayout layout, std::string operation_id, Timestamp timestamp,
                 Callback<Outcome> callback);

 private:
  void start_read(std::optional<StoryLayout> layout);
  void read_next_batch();
  void handle_batch(const EventBatch& batch);

  Session& session_;
  const StoryDescriptor story_;
  const std::string operation_id_;
  const Timestamp timestamp_;
  Callback<Outcome> callback_;
  bool reads_all_shards_ = false;
  std::unique_ptr<RangeReader> reader_;
};

}  // namespace storylog::keeper
