#pragma once

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/protocol/admin_messages.h"

namespace storylog {

// From a coordinator that is far from etcd to the one that writes the running time, which does not delegate it again.
struct DelegateRetentionRequest {
  static constexpr MethodId kMethod = 281;
  using Reply = StorySummary;

  SetRetentionRequest request;

  STORYLOG_FIELDS((1, request))
};

}  // namespace storylog
