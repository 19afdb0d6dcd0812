#include "client/threaded/endpoint.h"

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "runtime/linux/socket_address.h"

namespace storylog {

Result<std::vector<Address>> parse_endpoint(std::string_view endpoint) {
  if (endpoint.empty())
    return Error{ErrorCode::kInvalidArgument, "the endpoint, or STORYLOG_ENDPOINT, is empty; expected HOST:PORT[,...]"};
  std::vector<Address> addresses;
  boost::split(addresses, endpoint, [](char character) { return character == ','; });
  for (Address& address : addresses) {
    boost::trim(address);
    if (auto parsed = io::split_address(address); !parsed) return parsed.error();
  }
  return addresses;
}

}  // namespace storylog
