#include "tls/tls_connection.h"

#include <array>
#include <utility>

#include "core/logging.h"
#include "tls/node_certificate.h"

namespace storylog::tls {
namespace {

constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;

// OpenSSL does not answer a peer that sends plaintext. This fatal protocol_version alert tells it the cause.
constexpr std::string_view kProtocolAlert("\x15\x03\x03\x00\x02\x02\x46", 7);

}  // namespace

TlsConnection::TlsConnection(std::shared_ptr<NetworkState> network, std::unique_ptr<Connection> transport,
                             const std::optional<std::string>& server_host)
    : network_(std::move(network)), transport_(std::move(transport)) {
  const auto guard = block_fork();
  session_.reset(SSL_new(network_->context.get()));
  ERR_clear_error();  // The thread's first use of its error queue takes a global lock.
  BIO* stream = create_transport_stream();
  SSL_set_bio(session_.get(), stream, stream);
  if (!server_host) {
    SSL_set_accept_state(session_.get());
  } else if (SSL_set1_host(session_.get(), server_host->c_str()) == 1) {  // Otherwise the handshake fails.
    SSL_set_connect_state(session_.get());
  }
}

void TlsConnection::set_handlers(Handlers handlers) {
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
  transport_->set_handlers({
      .on_connected = [this] { handle_data({}); },
      .on_data = [this](std::string_view bytes) { handle_data(bytes); },
      .on_closed = [this](const Error& error) { report_closure(error); },
      .receiver_state = get_memory_range(*this),
  });
}

void TlsConnection::write(std::string_view header, SharedBytes body) {
  if (!transport_) return;
  if (!is_established_) {
    early_writes_.append(header).append(body.view());
    return;
  }
  if (header.size() + body.size() > kMaxRecordBytes) {
    encrypt_bytes(header);
    return encrypt_bytes(body.view());
  }
  std::array<char, kMaxRecordBytes> record;
  header.copy(record.data(), header.size());
  body.view().copy(record.data() + header.size(), body.size());
  encrypt_bytes({record.data(), header.size() + body.size()});
}

size_t TlsConnection::get_queued_bytes() const {
  return transport_ ? early_writes_.size() + transport_->get_queued_bytes() : 0;
}

size_t TlsConnection::get_unacknowledged_bytes() const {
  return transport_ ? early_writes_.size() + transport_->get_unacknowledged_bytes() : 0;
}

std::chrono::nanoseconds TlsConnection::get_round_trip_time() const {
  return transport_ ? transport_->get_round_trip_time() : std::chrono::nanoseconds();
}

void TlsConnection::set_reset_on_close(bool is_enabled) {
  if (transport_) transport_->set_reset_on_close(is_enabled);
}

void TlsConnection::set_reading_enabled(bool is_enabled) {
  if (transport_) transport_->set_reading_enabled(is_enabled);
}

void TlsConnection::raise_priority() {
  if (transport_) transport_->raise_priority();
}

// A certificate that does not verify fails the handshake.
bool TlsConnection::has_trusted_certificate() const {
  X509* certificate = SSL_get0_peer_certificate(session_.get());
  return is_established_ && certificate != nullptr && is_node_certificate(certificate);
}

BIO* TlsConnection::create_transport_stream() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "storylog connection");
    BIO_meth_set_read_ex(method, read_ciphertext);
    BIO_meth_set_write_ex(method, write_ciphertext);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, int64_t, void*) -> int64_t { return command == BIO_CTRL_FLUSH ? 1 : 0; });
    return method;
  }();
  BIO* stream = BIO_new(kMethod);
  BIO_set_data(stream, this);
  BIO_set_init(stream, 1);
  return stream;
}

int TlsConnection::read_ciphertext(BIO* stream, char* buffer, size_t capacity_bytes, size_t* size_bytes) {
  std::string_view& bytes = static_cast<TlsConnection*>(BIO_get_data(stream))->received_bytes_;
  *size_bytes = bytes.copy(buffer, capacity_bytes);
  bytes.remove_prefix(*size_bytes);
  BIO_clear_retry_flags(stream);
  if (*size_bytes > 0) return 1;
  BIO_set_retry_read(stream);
  return 0;
}

int TlsConnection::write_ciphertext(BIO* stream, const char* data, size_t size_bytes, size_t* written_bytes) {
  static_cast<TlsConnection*>(BIO_get_data(stream))->transport_->write({data, size_bytes}, {});
  *written_bytes = size_bytes;
  return 1;
}

void TlsConnection::handle_data(std::string_view bytes) {
  received_bytes_ = bytes;
  const CallbackScope::Observer lifetime = scope_.create_observer();
  const std::shared_ptr handlers = handlers_;  // A running handler must outlive the connection.
  bool can_continue = true;
  while (can_continue) {
    if (ERR_peek_error() != 0) ERR_clear_error();  // Clearing is slow even if the queue is empty.
    can_continue = is_established_ ? deliver_record() : continue_handshake();
    can_continue = can_continue && !lifetime.expired() && !received_bytes_.empty();
  }
}

bool TlsConnection::continue_handshake() {
  auto guard = block_fork();
  const int status = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
  guard.unlock();
  if (status == SSL_ERROR_WANT_READ) return false;
  if (status != SSL_ERROR_NONE) {
    const Error error{network_->handshake_error_code, "TLS handshake failed: " + describe_handshake_failure()};
    STORYLOG_LOG(kDebug, "{}", error.message);
    if (BIO_number_written(SSL_get_wbio(session_.get())) == 0) transport_->write(kProtocolAlert, {});
    report_closure(error);
    return false;
  }
  is_established_ = true;
  network_->handshake_error_code = ErrorCode::kUnavailable;
  encrypt_bytes(std::exchange(early_writes_, {}));
  if (SSL_is_server(session_.get()) == 0 && handlers_->on_connected) handlers_->on_connected();
  return true;
}

bool TlsConnection::deliver_record() {
  std::array<char, kMaxRecordBytes> record;
  size_t size_bytes = 0;
  const int result = SSL_read_ex(session_.get(), record.data(), record.size(), &size_bytes);
  const int status = SSL_get_error(session_.get(), result);
  if (status == SSL_ERROR_NONE) {
    if (handlers_->on_data) handlers_->on_data({record.data(), size_bytes});
  } else if (status != SSL_ERROR_WANT_READ) {
    report_closure({ErrorCode::kUnavailable,
                    status == SSL_ERROR_ZERO_RETURN ? "closed by the peer" : "TLS error: " + take_error_reason()});
  }
  return status == SSL_ERROR_NONE;
}

// The stream accepts every byte, so a write fails only with a fatal error, after which the session sends nothing.
void TlsConnection::encrypt_bytes(std::string_view bytes) {
  size_t written_bytes = 0;
  if (!bytes.empty()) SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &written_bytes);
}

std::string TlsConnection::describe_handshake_failure() const {
  const bool is_plaintext = ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER;
  const std::string reason = take_error_reason();
  const auto result = SSL_get_verify_result(session_.get());
  if (result == X509_V_ERR_APPLICATION_VERIFICATION) return "the peer's certificate is not a node certificate";
  if (result != X509_V_OK) {
    return fmt::format("cannot verify the peer's certificate with the CA file: {}",
                       X509_verify_cert_error_string(result));
  }
  return is_plaintext ? "the peer does not use TLS" : reason;
}

void TlsConnection::report_closure(const Error& error) {
  const std::unique_ptr<Connection> transport = std::move(transport_);
  if (const auto handlers = handlers_; handlers->on_closed) handlers->on_closed(error);
}

}  // namespace storylog::tls
