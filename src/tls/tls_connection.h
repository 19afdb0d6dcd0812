#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/callback_scope.h"
#include "runtime/network.h"
#include "tls/openssl.h"

namespace storylog::tls {

// What the connections of one network share.
struct NetworkState {
  std::shared_ptr<SSL_CTX> context;
  ErrorCode handshake_error_code = ErrorCode::kUnauthenticated;
};

// Encrypts each write at once; the transport still combines the writes of one loop iteration.
class TlsConnection final : public Connection {
 public:
  // `server_host` is what the peer's certificate must name. It is absent for an accepted connection.
  TlsConnection(std::shared_ptr<NetworkState> network, std::unique_ptr<Connection> transport,
                const std::optional<std::string>& server_host);
  TlsConnection(const TlsConnection&) = delete;
  TlsConnection& operator=(const TlsConnection&) = delete;

  void set_handlers(Handlers handlers) override;
  void write(std::string_view header, SharedBytes body) override;
  size_t get_queued_bytes() const override;
  void set_reading_enabled(bool is_enabled) override;
  size_t get_unacknowledged_bytes() const override;
  std::chrono::nanoseconds get_round_trip_time() const override;
  void set_reset_on_close(bool is_enabled) override;
  void raise_priority() override;
  std::string describe_connect_delay() const override { return transport_ ? transport_->describe_connect_delay() : ""; }
  bool has_trusted_certificate() const override;

 private:
  // Returns the stream through which OpenSSL reads `received_bytes_` and writes to the transport.
  BIO* create_transport_stream();
  static int read_ciphertext(BIO* stream, char* buffer, size_t capacity_bytes, size_t* size_bytes);
  static int write_ciphertext(BIO* stream, const char* data, size_t size_bytes, size_t* written_bytes);

  void handle_data(std::string_view bytes);
  // These two return whether more received bytes can be processed. Their handlers may destroy the connection.
  bool continue_handshake();
  bool deliver_record();

  void encrypt_bytes(std::string_view bytes);
  std::string describe_handshake_failure() const;
  void report_closure(const Error& error);

  const std::shared_ptr<NetworkState> network_;
  std::unique_ptr<Connection> transport_;  // Null once closed.
  Owned<SSL> session_;
  std::shared_ptr<Handlers> handlers_;
  bool is_established_ = false;
  std::string early_writes_;         // The plaintext that waits for the handshake.
  std::string_view received_bytes_;  // Valid during handle_data.
  CallbackScope scope_;
};

}  // namespace storylog::tls
