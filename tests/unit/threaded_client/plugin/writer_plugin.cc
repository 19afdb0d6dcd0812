// A shared library that contains its own copy of the client.
#include "../unreachable_client.h"

namespace storylog {

extern "C" [[gnu::visibility("default")]] void run_plugin() {
  const Client client = create_unreachable_client({});
  std::ignore = client.story("chronicle/story").writer().append({"buffered"});
  std::ignore = client.close(0ms);
}

}  // namespace storylog
