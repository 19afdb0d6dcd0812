#pragma once

#include <cstdint>
#include <vector>

#include "runtime/linux/file_descriptor.h"
#include "runtime/network.h"

namespace storylog::local {

Address make_loopback_address(uint16_t port);

// Returns an error if a server could not listen on this loopback port.
Result<void> check_port_available(uint16_t port);

// Consecutive loopback TCP ports. No other process's reserve_ports returns them while this object exists.
struct PortReservation {
  uint16_t base_port = 0;
  std::vector<FileDescriptor> locks;
};

// Returns the lowest available range, from port 7400 on.
Result<PortReservation> reserve_ports(size_t port_count);

}  // namespace storylog::local
