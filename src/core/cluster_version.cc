#include "core/cluster_version.h"

namespace storylog {

VersionRange get_release_versions() {
  constexpr ClusterVersion kReleaseVersion = 7;
#ifdef STORYLOG_NEXT_RELEASE
  return {kReleaseVersion, kReleaseVersion + 1};
#else
  return {kBaseClusterVersion, kReleaseVersion};
#endif
}

}  // namespace storylog
