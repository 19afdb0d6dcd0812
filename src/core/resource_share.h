// The rule by which chronicles and stories share a bounded resource: each may hold a multiple of what is still free.
// The largest holder is thus refused first, and no number of holders needs to be known in advance.
#pragma once

#include <cstdint>

namespace storylog {

// A lone chronicle gets two thirds of the resource.
constexpr bool exceeds_chronicle_share(uint64_t held_amount, uint64_t free_amount) {
  return held_amount / 2 > free_amount;
}

// A lone story gets half of it.
constexpr bool exceeds_story_share(uint64_t held_amount, uint64_t free_amount) { return held_amount > free_amount; }

constexpr uint64_t compute_free_amount(uint64_t limit, uint64_t used_amount) {
  return used_amount < limit ? limit - used_amount : 0;
}

}  // namespace storylog
