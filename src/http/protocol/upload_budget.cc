#include "http/protocol/upload_budget.h"

#include <algorithm>
#include <utility>

namespace storylog::http {

void UploadBudget::Reservation::set_tenant(std::string tenant) {
  set_size(0);
  tenant_ = std::move(tenant);
}

void UploadBudget::Reservation::set_size(size_t size_bytes) {
  const auto count_large_bytes = [](size_t bytes) { return bytes > kSmallReservationBytes ? bytes : 0; };
  if (const size_t change_bytes = count_large_bytes(size_bytes) - count_large_bytes(size_bytes_); change_bytes != 0) {
    if ((budget_.tenant_bytes_[tenant_] += change_bytes) == 0) budget_.tenant_bytes_.erase(tenant_);
  }
  if (budget_.exempt_reservation_ == this)
    budget_.turn_progress_bytes_ += std::max(size_bytes, size_bytes_) - std::min(size_bytes, size_bytes_);
  budget_.used_bytes_ += size_bytes - std::exchange(size_bytes_, size_bytes);
  const bool is_small = size_bytes_ <= kSmallReservationBytes;
  if (!is_budget_exhausted() || (is_small && budget_.exempt_reservation_ == this)) {
    budget_.exempt_reservation_ = nullptr;
  }
}

bool UploadBudget::Reservation::request_growth() {
  if (!is_budget_exhausted() || size_bytes_ <= kSmallReservationBytes) return true;
  if (budget_.tenant_bytes_.at(tenant_) <= kReserveBytes / budget_.tenant_bytes_.size()) return true;
  if (budget_.exempt_reservation_ == nullptr) budget_.exempt_reservation_ = this;
  return budget_.exempt_reservation_ == this;
}

}  // namespace storylog::http
