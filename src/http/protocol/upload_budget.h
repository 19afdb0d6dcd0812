#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "core/units.h"

namespace storylog::http {

// Bounds the memory that all connections hold for request bodies and their results. Not thread-safe.
//
// Once the capacity is used, only small reservations may grow, and one large one at a time, so that uploads which
// each need more memory to finish cannot deadlock. A tenant that holds little may still grow to its share of a reserve,
// because the uploads that have used the capacity may be throttled or stalled.
class UploadBudget {
 public:
  static constexpr size_t kCapacityBytes = 512 * kMiB;
  static constexpr size_t kReserveBytes = 64 * kMiB;
  static constexpr size_t kSmallReservationBytes = 128 * kKiB;

  // The memory of one connection. It must not outlive the budget.
  class Reservation {
   public:
    explicit Reservation(UploadBudget& budget) : budget_(budget) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { set_size(0); }

    // `tenant` is usually a chronicle's name. Sets the size to zero.
    void set_tenant(std::string tenant);
    void set_size(size_t size_bytes);
    // Returns whether the connection may process more input.
    bool request_growth();
    // Returns whether it must grow in steps that are small relative to kSmallReservationBytes.
    bool is_limited() const { return is_budget_exhausted() && budget_.exempt_reservation_ != this; }
    // Returns the sum of the size changes that reservations have made during their turns. It stays constant while the
    // connection that has the turn is stalled.
    uint64_t get_turn_progress_bytes() const { return budget_.turn_progress_bytes_; }

   private:
    bool is_budget_exhausted() const { return budget_.used_bytes_ > kCapacityBytes; }

    UploadBudget& budget_;
    std::string tenant_;
    size_t size_bytes_ = 0;
  };

 private:
  std::map<std::string, size_t> tenant_bytes_;  // The sum of each tenant's large reservations. None is zero.
  size_t used_bytes_ = 0;
  uint64_t turn_progress_bytes_ = 0;
  const Reservation* exempt_reservation_ = nullptr;  // The large one that may exceed the capacity.
};

}  // namespace storylog::http
