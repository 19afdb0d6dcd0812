#pragma once

#include <string>

#include "core/fields.h"
#include "rpc/message.h"

namespace storylog {

struct GetMetricsReply {
  std::string text;  // In the Prometheus text format.

  STORYLOG_FIELDS((1, text))
};

// Served by every server process.
struct GetMetricsRequest {
  static constexpr MethodId kMethod = 11;
  using Reply = GetMetricsReply;
};

}  // namespace storylog
