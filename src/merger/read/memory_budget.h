#pragma once

#include <atomic>
#include <memory>

#include "core/units.h"

namespace storylog {

// The memory of a merger for work whose size depends on the data: large requests, read-ahead, plans, summaries and
// statistics. Nothing waits for it. Work that gets none takes a slower way that needs none, or is repeated later.
//
// Copies share one counter. Thread-safe.
class MemoryBudget {
 public:
  // Only reservations of up to this size get the last eighth of the capacity.
  static constexpr size_t kMaxSmallReservationBytes = 4 * kMiB;

  explicit MemoryBudget(size_t capacity_bytes = SIZE_MAX) : capacity_bytes_(capacity_bytes) {}

  size_t get_used_bytes() const { return *used_bytes_; }
  // Work that only saves a little time should then take no more.
  bool is_half_used() const { return get_used_bytes() > capacity_bytes_ / 2; }

 private:
  friend class MemoryReservation;

  size_t capacity_bytes_;
  std::shared_ptr<std::atomic<size_t>> used_bytes_ = std::make_shared<std::atomic<size_t>>();
};

// A part of a budget, which its destruction returns. Several threads may grow it at once.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget budget) : budget_(std::move(budget)) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { shrink_to(0); }

  size_t get_size_bytes() const { return size_bytes_; }
  // Returns the largest size to which it can grow now.
  size_t get_max_size_bytes() const;
  // Call it before the allocation. If it returns false, nothing has changed.
  [[nodiscard]] bool try_grow(size_t added_bytes);
  void shrink_to(size_t max_size_bytes);

 private:
  size_t get_free_bytes(size_t used_bytes) const;

  const MemoryBudget budget_;
  std::atomic<size_t> size_bytes_ = 0;
};
using MemoryReservationPointer = std::shared_ptr<MemoryReservation>;

}  // namespace storylog
