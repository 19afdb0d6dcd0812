#pragma once

#include <string_view>

#include "runtime/runtime.h"

namespace storylog::etcd {

// Selects the target of new connections if `etcd.endpoints` has one element, which may stand for several members.
// The network prefers an address that replies, which a member without a leader does too.
class AddressSelector {
 public:
  AddressSelector(Runtime& runtime, Network& network, bool has_single_endpoint)
      : runtime_(runtime), network_(network), has_single_endpoint_(has_single_endpoint) {}

  std::unique_ptr<Connection> connect(const Address& endpoint);
  // Increases with each change of the selection. A connection of an earlier generation must not be reused.
  Runtime& get_runtime() const { return runtime_; }
  uint64_t get_generation() const { return generation_; }

  // Selects the next address once connections of the current generation have reported no leader for a second.
  void report_error(uint64_t generation, std::string_view message);
  // Returns to the address that the network prefers, because the selected one may be silent.
  void report_timeout(uint64_t generation);

 private:
  void select_address(size_t index);

  Runtime& runtime_;
  Network& network_;
  const bool has_single_endpoint_;
  size_t address_index_ = 0;  // Modulo the number of addresses.
  uint64_t generation_ = 0;
  // Of the current series of errors.
  MonotonicTime first_error_time_;
  MonotonicTime last_error_time_ = MonotonicTime::min();
};

}  // namespace storylog::etcd
