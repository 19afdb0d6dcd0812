#pragma once

#include <list>
#include <vector>

#include "runtime/callback_scope.h"
#include "runtime/linux/event_loop.h"
#include "runtime/linux/host_resolver.h"

namespace storylog::io {

// Resolves a host and connects to one of its addresses. As in RFC 8305, an address that does not answer soon is raced
// against the next one. It has no timeout; destruction cancels it. `callback` must destroy it.
class TcpConnector {
 public:
  // Tries the resolver's addresses in cyclic order, starting at `first_index`.
  TcpConnector(EventLoop& loop, HostResolver resolver, size_t first_index, Callback<FileDescriptor> callback);
  ~TcpConnector();

  // As Connection::describe_connect_delay.
  std::string describe_delay() const;

  // Returns a task that makes later connections try the connected address last. Valid once `callback` has a socket.
  Task make_failure_reporter() const;

 private:
  struct Attempt {
    SocketAddress address;
    FileDescriptor socket;
    EventHandler handler;
  };
  using AttemptIterator = std::list<Attempt>::iterator;

  void finish_resolution();
  void start_next_attempt();
  void finish_attempt(AttemptIterator attempt);

  EventLoop& loop_;
  HostResolver resolver_;
  const size_t first_index_;
  Callback<FileDescriptor> callback_;
  std::vector<SocketAddress> addresses_;  // Empty during the resolution.
  size_t next_address_index_ = 0;
  std::list<Attempt> attempts_;
  SocketAddress connected_address_;
  int last_error_number_ = 0;
  LoopTimer timer_;
  CallbackScope resolution_scope_;
};

}  // namespace storylog::io
