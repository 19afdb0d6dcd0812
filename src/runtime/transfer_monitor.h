#pragma once

#include "runtime/runtime.h"

namespace storylog {

// Tells a request that waits for a slow or long link from one whose server is silent.
class TransferMonitor {
 public:
  virtual ~TransferMonitor() = default;

  // Returns how much of the time since `send_time` an unanswered request to `address` may have spent waiting for
  // transfers that made progress. A later call returns less if the server has turned out to be silent meanwhile.
  virtual Duration measure_transfer_duration(const Address& address, MonotonicTime send_time) = 0;
  // Returns zero if there is no connection, or if its round trip is negligible.
  virtual Duration get_round_trip_time(const Address& address) = 0;
};

}  // namespace storylog
