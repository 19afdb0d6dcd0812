#include "runtime/linux/tcp_network.h"

#include <unistd.h>

#include <limits>

#include "core/logging.h"
#include "runtime/linux/address_alias.h"
#include "runtime/linux/tcp_connection.h"

namespace storylog::io {
namespace {

constexpr size_t kReceiveBufferBytes = 512 * kKiB;
constexpr size_t kMaxAcceptsPerIteration = 64;
constexpr Duration kAcceptRetryDelay = 100ms;

class TcpListener final : public Listener {
 public:
  using SocketHandler = std::function<void(FileDescriptor)>;

  TcpListener(EventLoop& loop, FileDescriptor socket, SocketHandler on_socket)
      : loop_(loop),
        socket_(std::move(socket)),
        on_socket_(std::make_shared<SocketHandler>(std::move(on_socket))),
        event_handler_([this](uint32_t) { accept_sockets(); }),
        retry_timer_(loop) {
    loop_.watch_descriptor(socket_, EPOLLIN, event_handler_);
  }
  ~TcpListener() override { loop_.unwatch_descriptor(socket_, event_handler_); }

  Address get_address() const override { return get_local_address(socket_); }

 private:
  void accept_sockets() {
    const std::weak_ptr on_socket = on_socket_;  // Expires if the handler destroys the listener.
    for (size_t count = 0; count < kMaxAcceptsPerIteration && !on_socket.expired(); ++count) {
      FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) {
        if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
          pause_accepting(describe_errno());
        }
        return;
      }
      if (socket.get() >= first_reserved_descriptor_) {
        return pause_accepting("three quarters of the limit on open files are in use");
      }
      (*on_socket.lock())(std::move(socket));
    }
  }

  // The socket stays readable while resources are exhausted, so the loop would spin without the pause.
  void pause_accepting(std::string_view cause) {
    STORYLOG_LOG(kWarning, "cannot accept a connection: {}", cause);
    loop_.change_events(socket_, 0, event_handler_);
    retry_timer_.start(kAcceptRetryDelay, [this] { loop_.change_events(socket_, EPOLLIN, event_handler_); });
  }

  // The kernel assigns the lowest free descriptor, so the remaining ones stay available for files and outgoing
  // connections. A keeper that cannot open its next WAL file would have to exit.
  const int first_reserved_descriptor_ = ::getdtablesize() / 4 * 3;
  EventLoop& loop_;
  FileDescriptor socket_;
  std::shared_ptr<SocketHandler> on_socket_;
  EventHandler event_handler_;
  LoopTimer retry_timer_;
};

}  // namespace

TcpNetwork::TcpNetwork(EventLoop& loop) : loop_(loop), receive_buffer_(kReceiveBufferBytes) {}

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const Address& address, AcceptHandler on_accept) {
  Result<std::vector<SocketAddress>> addresses = resolve_address(address, Resolution::kBlocking);
  if (!addresses) return addresses.error();
  SocketAddress& local_address = addresses->front();
  FileDescriptor socket = open_tcp_socket(local_address);
  constexpr int kBacklog = std::numeric_limits<int>::max();  // The kernel reduces it to net.core.somaxconn.
  if (!socket || ::bind(socket.get(), local_address.get(), local_address.size_bytes) != 0 ||
      ::listen(socket.get(), kBacklog) != 0) {
    return make_errno_error("listen on", address);
  }
  return std::make_unique<TcpListener>(loop_, std::move(socket),
                                       [this, on_accept = std::move(on_accept)](FileDescriptor accepted_socket) {
                                         auto connection = std::make_unique<TcpConnection>(loop_, receive_buffer_);
                                         connection->adopt_socket(std::move(accepted_socket));
                                         on_accept(std::move(connection));
                                       });
}

std::unique_ptr<Connection> TcpNetwork::connect(const Address& address) {
  auto connection = std::make_unique<TcpConnection>(loop_, receive_buffer_);
  const AddressAlias alias = parse_alias(address);
  connection->connect_to_host(resolvers_.try_emplace(alias.address, alias.address).first->second, alias.first_index);
  return connection;
}

std::vector<Address> TcpNetwork::list_aliases(const Address& address) const {
  const auto resolver = resolvers_.find(address);
  if (resolver == resolvers_.end()) return {};
  const Result<std::vector<SocketAddress>> addresses = resolver->second.get_addresses();
  std::vector<Address> aliases;
  for (size_t index = 1; addresses && index < addresses->size(); ++index)
    aliases.push_back(format_alias({address, index}));
  return aliases;
}

}  // namespace storylog::io
