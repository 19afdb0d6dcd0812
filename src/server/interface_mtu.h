#pragma once

#include <cstddef>

#include "runtime/network.h"

namespace storylog {

// Returns the largest MTU of the interfaces through which peers may reach `advertised_address`, or zero if that is
// unknown. Loopback counts only for a loopback address.
size_t find_largest_mtu(const Address& advertised_address);

}  // namespace storylog
