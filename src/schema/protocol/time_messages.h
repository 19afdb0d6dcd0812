// Every node serves this request, from the moment that it listens.
#pragma once

#include <string>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "rpc/message.h"
#include "schema/protocol/nodes.h"

namespace storylog {

struct TimeSourceAddress {
  Address address;
  bool is_reference = false;

  STORYLOG_FIELDS((1, address), (2, is_reference))
};

struct GetTimeReply {
  ClusterId cluster;
  std::string node_name;
  IncarnationId incarnation;
  bool is_reference = false;
  bool is_synchronized = false;
  Timestamp time;  // The cluster time if `is_synchronized`, otherwise the wall time.
  Timestamp wall_time;
  uint64_t jump_count = 0;  // Of the jumps that an operator accepted. Time with a higher count takes precedence.
  std::vector<TimeSourceAddress> known_sources;
  MachineId machine;
  Timestamp recorded_time;      // The last cluster time in the data directory when the node started.
  bool is_provisional = false;  // `time` comes from imprecise readings, so no node should follow it.
  Duration suspected_lead{};    // The part of `time` that may be a jump of the node's monotonic clock.

  STORYLOG_FIELDS((1, cluster), (2, node_name), (3, incarnation), (4, is_reference), (5, is_synchronized), (6, time),
                  (7, wall_time), (8, jump_count), (9, known_sources), (10, machine), (11, recorded_time),
                  (14, is_provisional), (15, suspected_lead))
};

// With default fields, this serves as a liveness check.
struct GetTimeRequest {
  static constexpr MethodId kMethod = 1;
  using Reply = GetTimeReply;

  ClusterId cluster;
  std::vector<TimeSourceAddress> known_sources;  // The sender, and the sources that answer it.

  STORYLOG_FIELDS((1, cluster), (2, known_sources))
};

}  // namespace storylog
