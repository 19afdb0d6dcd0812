#pragma once

#include <map>
#include <memory>
#include <vector>

#include "runtime/linux/event_loop.h"
#include "runtime/linux/host_resolver.h"

namespace storylog::io {

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(EventLoop& loop);

  Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler on_accept) override;
  std::unique_ptr<Connection> connect(const Address& address) override;
  std::vector<Address> list_aliases(const Address& address) const override;

 private:
  EventLoop& loop_;
  std::vector<char> receive_buffer_;
  std::map<Address, HostResolver> resolvers_;
};

}  // namespace storylog::io
