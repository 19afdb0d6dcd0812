#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "core/bytes.h"
#include "core/fields.h"
#include "runtime/prefetch.h"
#include "storylog/result.h"

namespace storylog {

// "HOST:PORT", where HOST is a name, an IPv4 address or a bracketed IPv6 address.
using Address = std::string;

struct NodeEndpoint {
  std::string name;  // Unique in the cluster.
  Address address;

  bool operator==(const NodeEndpoint&) const = default;

  STORYLOG_FIELDS((1, name), (2, address))
};

// An ordered, reliable byte stream. Destruction closes it, and is allowed inside its own handlers.
class Connection {
 public:
  struct Handlers {
    std::function<void()> on_connected;             // Outgoing connections only. No byte is sent before it.
    std::function<void(std::string_view)> on_data;  // The bytes are valid during the call only.
    std::function<void(const Error&)> on_closed;    // The last call; also reports a failure to connect.
    MemoryRange receiver_state;                     // A hint: memory that on_data accesses, which is prefetched.
  };

  virtual ~Connection() = default;

  // Must be called once, before control returns to the event loop.
  virtual void set_handlers(Handlers handlers) = 0;

  // Queues a copy of `header`, followed by `body`. The writes of one loop iteration share a system call.
  virtual void write(std::string_view header, SharedBytes body) = 0;

  // Returns the number of written bytes that the operating system has not accepted yet.
  virtual size_t get_queued_bytes() const = 0;

  // Returns the number of written bytes that the peer's host has not acknowledged yet. It may cost a system call.
  virtual size_t get_unacknowledged_bytes() const { return get_queued_bytes(); }

  // Returns TCP's estimate, or zero before the connection is established. It may cost a system call.
  virtual std::chrono::nanoseconds get_round_trip_time() const { return {}; }

  // A hint that lets TCP flow control slow the peer down. While reading is disabled, a bounded amount of data may still
  // arrive, and the peer's closure may go unnoticed. The simulator ignores it.
  virtual void set_reading_enabled(bool /*is_enabled*/) {}

  // While enabled, any closure, also by the death of the process, resets the connection and discards unsent bytes, so
  // that the peer cannot take it for the end of the data. The simulator ignores it.
  virtual void set_reset_on_close(bool /*is_enabled*/) {}

  // A hint to deliver this connection's data ahead of a backlog on other connections. The simulator ignores it.
  virtual void raise_priority() {}

  // Returns a suffix for the message of a timeout. It is empty unless a connection to a host name is being opened.
  virtual std::string describe_connect_delay() const { return {}; }

  // Returns whether the peer presented a certificate of the cluster's CA. It is known once data has arrived.
  virtual bool has_trusted_certificate() const { return false; }
};

// Accepts connections until destroyed.
class Listener {
 public:
  virtual ~Listener() = default;

  // Returns the bound address, with the assigned port if port 0 was requested.
  virtual Address get_address() const = 0;
};

class TokenSource;

class Network {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler on_accept) = 0;

  // Returns at once. Writes are queued until the connection is established.
  virtual std::unique_ptr<Connection> connect(const Address& address) = 0;

  // Returns one alias for each IP address after the first that the last lookup of `address` has found. `connect` takes
  // an alias for `address`, but tries that IP address first.
  virtual std::vector<Address> list_aliases(const Address& /*address*/) const { return {}; }

  // Returns whether accepting a connection takes the peer far more CPU time than answering a request.
  virtual bool has_costly_handshake() const { return false; }

  // Returns the token that a client presents on its connections, or null. It lives as long as the network.
  virtual TokenSource* get_token_source() const { return nullptr; }
};

// Returns a network that adds a layer, such as TLS, to the connections of `transport`, which outlives it.
using NetworkDecorator = std::function<std::unique_ptr<Network>(Network& transport)>;

}  // namespace storylog
