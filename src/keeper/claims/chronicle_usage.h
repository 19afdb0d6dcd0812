#pragma once

#include <map>
#include <string>

#include "core/resource_share.h"

namespace storylog::keeper {

// Accounts for a resource that chronicles share, by the rule of exceeds_chronicle_share. Performs no I/O.
class ChronicleUsage {
 public:
  explicit ChronicleUsage(uint64_t limit) : limit_(limit) {}

  // A chronicle that holds nothing never exceeds its share.
  bool exceeds_share(const std::string& chronicle) const {
    const auto amount = amounts_.find(chronicle);
    return amount != amounts_.end() && exceeds_chronicle_share(amount->second, compute_free_amount(limit_, total_));
  }
  void add_amount(const std::string& chronicle, uint64_t amount) {
    amounts_[chronicle] += amount;
    total_ += amount;
  }
  // Requires that `chronicle` holds at least `amount`.
  void remove_amount(const std::string& chronicle, uint64_t amount) {
    if ((amounts_.at(chronicle) -= amount) == 0) amounts_.erase(chronicle);
    total_ -= amount;
  }

 private:
  const uint64_t limit_;
  uint64_t total_ = 0;
  std::map<std::string, uint64_t> amounts_;
};

}  // namespace storylog::keeper
