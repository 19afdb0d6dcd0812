#include "server/interface_mtu.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <memory>

#include "runtime/linux/file_descriptor.h"

namespace storylog {

size_t find_largest_mtu(const Address& advertised_address) {
  const bool is_loopback = advertised_address.starts_with("127.") || advertised_address.starts_with("[::1]:") ||
                           advertised_address.starts_with("localhost:");
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifaddrs* first = nullptr;
  if (!socket || ::getifaddrs(&first) != 0) return 0;
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> interfaces(first, ::freeifaddrs);
  size_t mtu_bytes = 0;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if ((entry->ifa_flags & IFF_UP) == 0 || ((entry->ifa_flags & IFF_LOOPBACK) != 0) != is_loopback) continue;
    ifreq request{};
    std::string_view(entry->ifa_name).copy(request.ifr_name, sizeof request.ifr_name - 1);
    if (::ioctl(socket.get(), SIOCGIFMTU, &request) == 0) mtu_bytes = std::max<size_t>(mtu_bytes, request.ifr_mtu);
  }
  return mtu_bytes;
}

}  // namespace storylog
