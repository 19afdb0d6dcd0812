#include "tls/tls_network.h"

#include "core/format.h"
#include "runtime/linux/address_alias.h"
#include "runtime/linux/socket_address.h"
#include "tls/node_certificate.h"
#include "tls/tls_connection.h"

namespace storylog {
namespace {

class TlsNetwork final : public Network {
 public:
  TlsNetwork(Network& transport, std::shared_ptr<SSL_CTX> context, std::shared_ptr<TokenSource> token_source)
      : transport_(transport), token_source_(std::move(token_source)) {
    state_->context = std::move(context);
  }

  Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler on_accept) override {
    state_->handshake_error_code = ErrorCode::kUnavailable;
    return transport_.listen(address, [state = state_, on_accept](std::unique_ptr<Connection> transport) {
      on_accept(std::make_unique<tls::TlsConnection>(state, std::move(transport), std::nullopt));
    });
  }

  std::unique_ptr<Connection> connect(const Address& address) override {
    // The transport reports a failure.
    const Result<io::HostAndPort> parts = io::split_address(io::parse_alias(address).address);
    return std::make_unique<tls::TlsConnection>(state_, transport_.connect(address), parts ? parts->host : address);
  }

  std::vector<Address> list_aliases(const Address& address) const override { return transport_.list_aliases(address); }

  bool has_costly_handshake() const override { return true; }

  TokenSource* get_token_source() const override { return token_source_.get(); }

 private:
  Network& transport_;
  const std::shared_ptr<TokenSource> token_source_;
  const std::shared_ptr<tls::NetworkState> state_ = std::make_shared<tls::NetworkState>();
};

Error make_load_error(std::string_view description, const std::string& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot load the TLS {} file {:?}: {}", description, path,
                    tls::take_error_reason());
}

Result<void> verify_own_certificate(SSL_CTX* context, const TlsOptions& options) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, &chain);
  const tls::Owned<X509_STORE_CTX> verifier(X509_STORE_CTX_new());
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context), chain);
  if (X509_verify_cert(verifier.get()) == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "certificate {:?} is not valid for the CA {:?}: {}",
                    options.certificate_file, options.ca_file,
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
}

Result<void> load_files(SSL_CTX* context, const TlsOptions& options) {
  if (options.ca_file.empty() || options.certificate_file.empty() != options.key_file.empty()) {
    return Error{ErrorCode::kInvalidArgument, "TLS needs ca_file, and certificate_file together with key_file"};
  }
  if (SSL_CTX_load_verify_file(context, options.ca_file.c_str()) != 1) return make_load_error("CA", options.ca_file);
  if (options.certificate_file.empty()) return {};
  if (SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()) != 1) {
    return make_load_error("certificate", options.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, options.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_load_error("key", options.key_file);
  }
  return verify_own_certificate(context, options);
}

Result<void> require_node_certificate(X509* certificate, const std::string& path) {
  if (certificate == nullptr || tls::is_node_certificate(certificate)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "certificate {:?} is not a node certificate: issue it with 'storylog certificates create --node', "
                    "or with OU={} in its subject and the usage serverAuth",
                    path, tls::kNodeUnitName);
}

// Fails the handshake with a server that is not a node, before a token or an event is sent to it.
int verify_server_is_node(int is_valid, X509_STORE_CTX* verifier) {
  const auto* session = static_cast<SSL*>(X509_STORE_CTX_get_ex_data(verifier, SSL_get_ex_data_X509_STORE_CTX_idx()));
  if (is_valid == 0 || SSL_is_server(session) != 0 || X509_STORE_CTX_get_error_depth(verifier) > 0) return is_valid;
  if (tls::is_node_certificate(X509_STORE_CTX_get0_cert(verifier))) return 1;
  X509_STORE_CTX_set_error(verifier, X509_V_ERR_APPLICATION_VERIFICATION);
  return 0;
}

}  // namespace

Result<NetworkDecorator> create_tls_decorator(const TlsOptions& options, TlsPeer peer,
                                              std::shared_ptr<TokenSource> token_source) {
  if (!options.is_enabled()) return NetworkDecorator();
  const auto guard = tls::block_fork();
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);  // A client's thread may still run while the process exits.
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), tls::Deleter());
  if (!context) return make_error(ErrorCode::kInvalidArgument, "cannot initialize TLS: {}", tls::take_error_reason());
  SSL_CTX_set_min_proto_version(context.get(), peer == TlsPeer::kNode ? TLS1_3_VERSION : TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM:ECDHE+CHACHA20");  // For TLS 1.2.
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  // Handshakes run on the event loop, and a key exchange on P-384 costs milliseconds.
  SSL_CTX_set1_groups_list(context.get(), "X25519:P-256:P-384");
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);  // The peer has the CA certificate; parsing it is slow.
  // Connections then share record buffers that are in the CPU's cache, instead of owning 34 KiB each.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, peer == TlsPeer::kNode ? verify_server_is_node : nullptr);
  if (auto loaded = load_files(context.get(), options); !loaded) return loaded.error();
  if (peer == TlsPeer::kNode) {
    const Result<void> valid =
        require_node_certificate(SSL_CTX_get0_certificate(context.get()), options.certificate_file);
    if (!valid) return valid.error();
  }
  return NetworkDecorator([context, token_source = std::move(token_source)](Network& transport) {
    return std::make_unique<TlsNetwork>(transport, context, token_source);
  });
}

}  // namespace storylog
