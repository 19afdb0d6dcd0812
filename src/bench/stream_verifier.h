#pragma once

#include <functional>
#include <string>
#include <tuple>

#include "bench/events/payload_header.h"
#include "storylog/read.h"

namespace storylog::bench {

// Checks what a single read can check by itself, in constant memory: every event is intact, events are in strictly
// increasing global order, complete_through never decreases, and no event lies below an earlier complete_through.
class StreamVerifier {
 public:
  using EventHandler = std::function<void(const Event&, const PayloadHeader&)>;

  // Passes each verified event to `on_event`. The first violation is returned as kDataLoss, and ends the read.
  Result<void> verify_batch(const EventBatch& batch, const EventHandler& on_event);

  Timestamp get_complete_through() const { return complete_through_; }

 private:
  Timestamp complete_through_;
  std::tuple<Timestamp, std::string, std::string> last_order_key_;
};

}  // namespace storylog::bench
