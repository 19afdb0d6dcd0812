// Requests about the cluster version. See docs/internals/upgrades.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/protocol/version_messages.h"
#include "storylog/upgrade.h"

namespace storylog {

struct GetVersionsReply {
  std::string node_name;
  std::string release;
  ClusterVersion cluster_version = 0;
  std::map<ClusterVersion, uint64_t> client_connection_counts;

#ifdef STORYLOG_NEXT_RELEASE
  std::optional<bool> next_release_field;

  STORYLOG_FIELDS((1, node_name), (2, release), (3, cluster_version), (4, client_connection_counts),
                  (195, next_release_field, kBaseClusterVersion + 2))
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
  static constexpr ClusterVersion kGate = kBaseClusterVersion + 2;
  using Reply = EmptyReply;
};

}  // namespace storylog
