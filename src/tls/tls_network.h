// TLS as a decorator of a Network.
#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"

namespace storylog {

// Paths of PEM files. All are empty for plaintext. A process that only connects needs no certificate and key.
struct TlsOptions {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;

  bool is_enabled() const { return !ca_file.empty() || !certificate_file.empty() || !key_file.empty(); }
};

enum class TlsPeer {
  kNode,  // TLS 1.3. A server's certificate, and this process's if it has one, must be a node certificate.
  kEtcd,  // TLS 1.2 or 1.3, with any certificate of the CA.
};

// Loads the files and verifies the certificate against the CA; a failure is kInvalidArgument. Returns an empty
// function unless options.is_enabled(). Several threads may use the result at once.
//
// An outgoing connection requires a certificate of the CA for the host in its address. The networks return
// `token_source` from get_token_source. A failed handshake is kUnauthenticated until the network has listened or
// completed a handshake. From then on it is kUnavailable, because the fault lies with that one peer and another may
// serve. An accepted connection may present no certificate, or one that is not a node's; see
// Connection::has_trusted_certificate.
Result<NetworkDecorator> create_tls_decorator(const TlsOptions& options, TlsPeer peer = TlsPeer::kNode,
                                              std::shared_ptr<TokenSource> token_source = {});

}  // namespace storylog
