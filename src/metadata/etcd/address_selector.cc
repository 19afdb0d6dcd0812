#include "metadata/etcd/address_selector.h"

namespace storylog::etcd {
namespace {

// Longer than most elections, during which the next address may be that of the failed leader. It also limits the rate
// of TLS handshakes while etcd has no quorum.
constexpr Duration kLeaderTimeout = 1s;
constexpr Duration kMaxErrorInterval = 5s;  // A later error starts a new series.

}  // namespace

std::unique_ptr<Connection> AddressSelector::connect(const Address& endpoint) {
  const std::vector<Address> aliases = network_.list_aliases(endpoint);
  const size_t index = address_index_ % (aliases.size() + 1);
  return network_.connect(index == 0 ? endpoint : aliases[index - 1]);
}

void AddressSelector::report_error(uint64_t generation, std::string_view message) {
  if (!has_single_endpoint_ || generation != generation_ || message.find("no leader") == std::string_view::npos) return;
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now > last_error_time_ + kMaxErrorInterval) first_error_time_ = now;
  last_error_time_ = now;
  if (now - first_error_time_ >= kLeaderTimeout) select_address(address_index_ + 1);
}

void AddressSelector::report_timeout(uint64_t generation) {
  if (generation == generation_ && address_index_ != 0) select_address(0);
}

void AddressSelector::select_address(size_t index) {
  address_index_ = index;
  ++generation_;
  last_error_time_ = MonotonicTime::min();
}

}  // namespace storylog::etcd
