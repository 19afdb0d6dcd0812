// The gate of a stored format that bypasses the serializer. See docs/internals/upgrades.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "core/cluster_version.h"
#include "core/format.h"

namespace storylog {

struct StoredFormat {
  std::string_view name;
  uint32_t base_version = 1;  // Every supported release reads it.
  // Only this release reads it, so it may be written only once the cluster has version `gate`.
  uint32_t gated_version = base_version;
  ClusterVersion gate = kBaseClusterVersion;

  constexpr uint32_t select_version(ClusterVersion permitted) const {
    return permitted >= gate ? gated_version : base_version;
  }

  // For a writer that does not know the cluster version. It stops compiling when the format gets a gated version.
  consteval uint32_t get_ungated_version() const {
    return gated_version == base_version ? base_version : throw "a gated format needs select_version";
  }

  // Takes a version whose checksum is intact, because a newer format must not be taken for damage, or the reverse.
  Result<void> check_readable(uint32_t version) const {
    if (version <= gated_version) return {};
    return make_error(ErrorCode::kIncompatibleVersion,
                      "{} has format_version={}, expected at most {}; it needs a newer release", name, version,
                      gated_version);
  }
};

}  // namespace storylog
