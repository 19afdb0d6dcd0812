// The quota and the usage of a chronicle. The requests go to any coordinator.
#pragma once

#include <optional>
#include <string>

#include "core/public_fields.h"
#include "rpc/message.h"

namespace storylog {

struct DescribeChronicleRequest {
  static constexpr MethodId kMethod = 106;
  using Reply = ChronicleDescription;

  std::string chronicle;

  STORYLOG_FIELDS((1, chronicle))
};

struct SetQuotaRequest {
  static constexpr MethodId kMethod = 107;
  using Reply = ChronicleDescription;

  std::string chronicle;
  QuotaSettings settings;
  std::optional<uint64_t> change_count;  // See GetChangeCountRequest.

  STORYLOG_FIELDS((1, chronicle), (2, settings), (3, change_count))
};

}  // namespace storylog
