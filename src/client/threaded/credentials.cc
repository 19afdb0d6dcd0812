#include "client/threaded/credentials.h"

#include <boost/algorithm/string/trim.hpp>

#include <cstdlib>

#include "client/threaded/token_sources.h"
#include "tls/tls_network.h"

namespace storylog {
namespace {

std::string get_environment_variable(const char* name) {
  const char* value = ::secure_getenv(name);
  return value != nullptr ? value : "";
}

// Returns null if there is no token.
Result<std::shared_ptr<TokenSource>> find_token_source(Credentials credentials) {
  if (!credentials.certificate_file.empty()) return std::shared_ptr<TokenSource>();
  if (credentials.token.empty() && credentials.token_file.empty()) {
    credentials.token = get_environment_variable("STORYLOG_TOKEN");
    credentials.token_file = get_environment_variable("STORYLOG_TOKEN_FILE");
  }
  boost::trim(credentials.token);
  if (!credentials.token.empty()) return create_fixed_token_source(credentials.token);
  if (!credentials.token_file.empty()) return open_token_file(credentials.token_file);
  return std::shared_ptr<TokenSource>();
}

}  // namespace

Result<NetworkDecorator> load_credentials(const Credentials& credentials) {
  TlsOptions options{
      .ca_file = credentials.ca_file.empty() ? get_environment_variable("STORYLOG_CA_FILE") : credentials.ca_file,
      .certificate_file = credentials.certificate_file,
      .key_file = credentials.key_file};
  const Result<std::shared_ptr<TokenSource>> token_source = find_token_source(credentials);
  if (!token_source) return token_source.error();
  if (!*token_source && options.certificate_file.empty() && options.key_file.empty()) {
    options.certificate_file = get_environment_variable("STORYLOG_CERTIFICATE_FILE");
    options.key_file = get_environment_variable("STORYLOG_KEY_FILE");
  }
  if (*token_source && options.ca_file.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 "a token is sent only over TLS; set STORYLOG_CA_FILE or give a CA file, or omit the token"};
  }
  return create_tls_decorator(options, TlsPeer::kNode, *token_source);
}

}  // namespace storylog
