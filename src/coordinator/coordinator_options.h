#pragma once

#include <cstdint>
#include <vector>

#include "core/settings.h"
#include "core/units.h"

namespace storylog {

struct CoordinatorOptions {
  Duration acceptance_window = 15ms;
  Duration replace_after = 45s;

  std::vector<Setting> list_settings() {
    return {
        {"stories.acceptance_window", &acceptance_window, "Acceptance window of a story that is created without one"},
        {"balancer.replace_after", &replace_after, "Absence after which other keepers take a keeper's partitions"},
    };
  }
};

}  // namespace storylog
