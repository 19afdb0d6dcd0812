// The number that tells which messages and stored formats may be written. See docs/internals/upgrades.md.
#pragma once

#include <cstdint>

namespace storylog {

// Each release that adds gated content has the next number. It is also the version of a frame.
using ClusterVersion = uint8_t;

// The version of release 0.5.0, and of every cluster that an earlier release has created.
constexpr ClusterVersion kFirstClusterVersion = 6;
// The version that content without a gate needs. Raise it when the gates of a version are deleted.
constexpr ClusterVersion kBaseClusterVersion = 6;

// Includes both ends.
struct VersionRange {
  ClusterVersion oldest = kFirstClusterVersion;
  ClusterVersion newest = kFirstClusterVersion;

  bool contains(ClusterVersion version) const { return oldest <= version && version <= newest; }
};

// Returns the cluster versions in which a node of this release can run.
VersionRange get_release_versions();

}  // namespace storylog
