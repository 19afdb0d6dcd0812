// The requests by which a keeper learns whether others can connect to it. See docs/internals/replication.md.
#pragma once

#include <string>

#include "core/fields.h"
#include "rpc/message.h"
#include "runtime/runtime.h"

namespace storylog {

struct EchoReply {
  std::string padding;

  STORYLOG_FIELDS((1, padding))
};

struct EchoRequest {
  static constexpr MethodId kMethod = 183;
  using Reply = EchoReply;

  std::string padding;

  STORYLOG_FIELDS((1, padding))
};

struct TestAddressReply {
  bool is_reachable = false;
  bool has_stalled = false;  // The tester was paused or overloaded meanwhile, which may explain a failure.
  Duration duration{};       // From the arrival of the request until this reply.

  STORYLOG_FIELDS((1, is_reachable), (2, has_stalled), (3, duration))
};

// Makes a keeper open a new connection to `address`, the sender's, and exchange an EchoRequest that exceeds an MTU of
// 1,500 and `mtu_bytes`, up to that of a jumbo frame.
struct TestAddressRequest {
  static constexpr MethodId kMethod = 184;
  using Reply = TestAddressReply;

  Address address;
  Duration timeout{};
  uint64_t mtu_bytes = 0;

  STORYLOG_FIELDS((1, address), (2, timeout), (3, mtu_bytes))
};

}  // namespace storylog
