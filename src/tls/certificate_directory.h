#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "tls/tls_network.h"

namespace storylog {

// A directory with a CA (ca.crt, ca.key) and the certificates that it issued (NAME.crt, NAME.key). Keys are ECDSA
// P-256 and have mode 0600. No file is ever overwritten.
class CertificateDirectory {
 public:
  static constexpr std::chrono::days kAuthorityValidity{7300};

  explicit CertificateDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  TlsOptions get_files(const std::string& name) const;

  // Returns the error with which issue_certificate would refuse these arguments.
  Result<void> validate_request(const std::string& name, const std::vector<std::string>& hosts) const;

  // Issues a server and client certificate for `hosts`, which are DNS names or IP addresses. `holder` decides whether
  // it is a node certificate. First creates the directory and the CA, if they do not exist.
  Result<void> issue_certificate(TlsPeer holder, const std::string& name, const std::vector<std::string>& hosts,
                                 std::chrono::days validity) const;

 private:
  std::filesystem::path directory_;
};

// Returns the time at which the first certificate in a PEM file expires.
Result<std::chrono::sys_seconds> read_certificate_expiry(const std::string& path);

// Fails unless the first certificate in a PEM file is valid for `host`, a DNS name or an IP address.
Result<void> check_certificate_host(const std::string& path, const std::string& host);

}  // namespace storylog
