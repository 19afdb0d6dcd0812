// Ownership and error reporting for OpenSSL.
#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>
#include <system_error>

#include "tls/fork_guard.h"

namespace storylog::tls {

struct Deleter {
  void operator()(BIO* stream) const { BIO_free(stream); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* session) const {
    const auto guard = block_fork();
    SSL_free(session);
  }
  void operator()(SSL_CTX* context) const {
    const auto guard = block_fork();
    SSL_CTX_free(context);
  }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
  void operator()(X509_STORE_CTX* context) const { X509_STORE_CTX_free(context); }
};

template <typename T>
using Owned = std::unique_ptr<T, Deleter>;

// Empties this thread's error queue, and returns the reason of its first error.
inline std::string take_error_reason() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_GET_LIB(error) == ERR_LIB_SYS) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

}  // namespace storylog::tls
