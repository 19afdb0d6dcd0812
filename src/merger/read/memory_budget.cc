#include "merger/read/memory_budget.h"

#include <algorithm>

#include "core/resource_share.h"

namespace storylog {

size_t MemoryReservation::get_free_bytes(size_t used_bytes) const {
  const size_t capacity_bytes = budget_.capacity_bytes_;
  return std::max(compute_free_amount(capacity_bytes - capacity_bytes / 8, used_bytes),
                  std::min(compute_free_amount(capacity_bytes, used_bytes),
                           compute_free_amount(MemoryBudget::kMaxSmallReservationBytes, size_bytes_)));
}

size_t MemoryReservation::get_max_size_bytes() const { return size_bytes_ + get_free_bytes(budget_.get_used_bytes()); }

bool MemoryReservation::try_grow(size_t added_bytes) {
  for (size_t used_bytes = budget_.get_used_bytes(); added_bytes <= get_free_bytes(used_bytes);) {
    if (!budget_.used_bytes_->compare_exchange_weak(used_bytes, used_bytes + added_bytes)) continue;
    size_bytes_ += added_bytes;
    return true;
  }
  return false;
}

void MemoryReservation::shrink_to(size_t max_size_bytes) {
  if (size_bytes_ > max_size_bytes) *budget_.used_bytes_ -= size_bytes_.exchange(max_size_bytes) - max_size_bytes;
}

}  // namespace storylog
