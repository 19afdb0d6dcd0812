#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace storylog::client {

// Gives all pending events of a writer one deadline. With a later deadline, an event could be stored after an earlier
// one has timed out, and no retry could then restore their order.
class DeadlineGroup {
 public:
  explicit DeadlineGroup(Duration timeout) : timeout_(timeout) {}

  // Returns the deadline for more events, which leaves them at least 7/8 of the timeout. Without a value, they must
  // wait until no event is pending.
  std::optional<MonotonicTime> try_join(MonotonicTime now, bool has_pending_events) {
    if (!has_pending_events) deadline_ = now + timeout_;
    return deadline_ - now >= timeout_ - timeout_ / 8 ? std::optional(deadline_) : std::nullopt;
  }

  MonotonicTime get_deadline() const { return deadline_; }

 private:
  Duration timeout_;
  MonotonicTime deadline_;
};

}  // namespace storylog::client
