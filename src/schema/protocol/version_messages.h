// The status and the finalization of an upgrade. See docs/internals/upgrades.md.
#pragma once

#include "core/fields.h"
#include "rpc/message.h"
#include "storylog/upgrade.h"

namespace storylog {

template <>
struct FieldTable<NodeVersion> {
  STORYLOG_FIELDS((1, name), (2, role), (3, oldest_version), (4, newest_version), (5, release), (6, cluster_version))
};

template <>
struct FieldTable<ClientVersion> {
  STORYLOG_FIELDS((1, version), (2, connection_count))
};

template <>
struct FieldTable<UpgradeStatus> {
  STORYLOG_FIELDS((1, cluster_version), (2, can_finalize), (3, nodes), (4, clients))
};

// To a coordinator.
struct UpgradeRequest {
  static constexpr MethodId kMethod = 113;
  using Reply = UpgradeStatus;

  bool finalizes = false;  // Otherwise the request changes nothing.

  STORYLOG_FIELDS((1, finalizes))
};

}  // namespace storylog
