// Requests about the cluster version. See docs/internals/upgrades.md.
#pragma once

#include <map>
#include <optional>
#include <string>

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

struct GetVersionsReply {
  std::string node_name;
  std::string release;
  ClusterVersion cluster_version = 0;
  std::map<ClusterVersion, uint64_t> client_connection_counts;

#ifdef STORYLOG_NEXT_RELEASE
  std::optional<bool> next_release_field;

  STORYLOG_FIELDS((1, node_name), (2, release), (3, cluster_version), (4, client_connection_counts),
                  (195, next_release_field, kBaseClusterVersion + 1))
#else
  STORYLOG_FIELDS((1, node_name), (2, release), (3, cluster_version), (4, client_connection_counts))
#endif
};

// From a coordinator to a node of any role.
struct GetVersionsRequest {
  static constexpr MethodId kMethod = 4;
  using Reply = GetVersionsReply;

  ClusterVersion cluster_version = 0;  // A node that has a lower one reads the ClusterRecord before it replies.

  STORYLOG_FIELDS((1, cluster_version))
};

// Only the stand-in for the next release sends and serves it.
struct NextReleaseRequest {
  static constexpr MethodId kMethod = 301;
  static constexpr ClusterVersion kGate = kBaseClusterVersion + 1;
  using Reply = EmptyReply;
};

// To a coordinator.
struct UpgradeRequest {
  static constexpr MethodId kMethod = 113;
  using Reply = UpgradeStatus;

  bool finalizes = false;  // Otherwise the request changes nothing.

  STORYLOG_FIELDS((1, finalizes))
};

}  // namespace storylog
