#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace storylog {

struct NodeVersion {
  std::string name;
  std::string role;
  // The cluster versions that the node supported at its last start. Zero for release 0.4.0 and older ones.
  uint32_t oldest_version = 0;
  uint32_t newest_version = 0;
  // These are absent if the node did not answer.
  std::optional<std::string> release;
  std::optional<uint32_t> cluster_version;  // The one in which it runs.
};

struct ClientVersion {
  uint32_t version = 0;           // The newest cluster version that the clients support.
  uint64_t connection_count = 0;  // Over the nodes that answered. A client has connections to several nodes.
};

struct UpgradeStatus {
  uint32_t cluster_version = 0;
  bool can_finalize = false;  // Every registered node supports a higher version.
  std::vector<NodeVersion> nodes;
  std::vector<ClientVersion> clients;
};

}  // namespace storylog
