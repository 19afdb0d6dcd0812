#pragma once

#include <string>

#include "rpc/message.h"

namespace storylog {

struct GetMetricsReply {
  std::string text;  // In the Prometheus text format.
};

// Served by every server process.
struct GetMetricsRequest {
  static constexpr MethodId kMethod = 11;
  using Reply = GetMetricsReply;
};

}  // namespace storylog
