#include "tls/certificate_directory.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "core/logging.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/linux_file_system.h"
#include "tls/node_certificate.h"

namespace storylog {
namespace {

using tls::Owned;
using Attributes = std::vector<std::pair<int, std::string>>;  // Each has an OpenSSL NID and a value.

constexpr const char* kAuthorityName = "ca";
constexpr mode_t kKeyPermissions = 0600;
constexpr mode_t kCertificatePermissions = 0644;
constexpr time_t kValidityStart = 0;  // A machine whose clock is far behind must still accept the certificate.

struct Identity {
  Owned<EVP_PKEY> key;
  Owned<X509> certificate;
};

bool has_any_file(const TlsOptions& files) {
  return ::access(files.certificate_file.c_str(), F_OK) == 0 || ::access(files.key_file.c_str(), F_OK) == 0;
}

bool is_ip_address(const std::string& host) {
  in6_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) == 1 || ::inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

bool is_dns_name(const std::string& host) {
  return !host.empty() && std::ranges::all_of(host, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.';
  });
}

uint64_t generate_serial_number() {
  uint64_t number = 0;
  STORYLOG_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1);
  return number;
}

bool add_extensions(X509* certificate, X509* issuer, const Attributes& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(extensions, [&](const auto& entry) {
    const Owned<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, entry.first, entry.second.c_str()));
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  });
}

bool set_subject(X509* certificate, const Attributes& subject) {
  return std::ranges::all_of(subject, [&](const auto& entry) {
    return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), entry.first, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(entry.second.c_str()), -1, -1, 0) == 1;
  });
}

// The certificate is self-signed if `issuer` is null.
Result<Identity> create_identity(const Attributes& subject, std::chrono::seconds validity, const Attributes& extensions,
                                 const Identity* issuer) {
  Identity identity{Owned<EVP_PKEY>(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")), Owned<X509>(X509_new())};
  const Identity& signer = issuer != nullptr ? *issuer : identity;
  X509* certificate = identity.certificate.get();
  const bool is_signed = X509_set_version(certificate, X509_VERSION_3) == 1 &&
                         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_serial_number()) == 1 &&
                         ASN1_TIME_set(X509_getm_notBefore(certificate), kValidityStart) != nullptr &&
                         X509_gmtime_adj(X509_getm_notAfter(certificate), validity.count()) != nullptr &&
                         set_subject(certificate, subject) &&
                         X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) == 1 &&
                         X509_set_pubkey(certificate, identity.key.get()) == 1 &&
                         add_extensions(certificate, signer.certificate.get(), extensions) &&
                         X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0;
  if (is_signed) return identity;
  return make_error(ErrorCode::kInvalidArgument, "cannot create certificate {:?}: {}", subject.front().second,
                    tls::take_error_reason());
}

Result<void> write_new_file(const std::string& path, mode_t permissions, const std::function<int(BIO*)>& write_pem) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions));
  if (!file) return make_errno_error("create", path);
  const Owned<BIO> stream(BIO_new_fd(file.get(), BIO_NOCLOSE));
  if (write_pem(stream.get()) != 1 || ::fsync(file.get()) != 0) return make_errno_error("write", path);
  return {};
}

Result<void> write_identity(const Result<Identity>& identity, const TlsOptions& files) {
  if (!identity) return identity.error();
  Result<void> result = write_new_file(files.key_file, kKeyPermissions, [&](BIO* stream) {
    return PEM_write_bio_PrivateKey(stream, identity->key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  if (!result) return result;
  return write_new_file(files.certificate_file, kCertificatePermissions,
                        [&](BIO* stream) { return PEM_write_bio_X509(stream, identity->certificate.get()); });
}

template <typename T>
Result<Owned<T>> read_pem_file(const std::string& path, T* (*read_pem)(BIO*, T**, pem_password_cb*, void*)) {
  const Owned<BIO> stream(BIO_new_file(path.c_str(), "r"));
  if (Owned<T> object{stream ? read_pem(stream.get(), nullptr, nullptr, nullptr) : nullptr}) return object;
  return make_error(ErrorCode::kInvalidArgument, "cannot read {:?}: {}", path, tls::take_error_reason());
}

Result<Identity> open_authority(const TlsOptions& files) {
  if (!has_any_file(files)) {
    const Attributes extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                   {NID_key_usage, "critical,keyCertSign"},
                                   {NID_subject_key_identifier, "hash"}};
    const Result<Identity> authority =
        create_identity({{NID_commonName, fmt::format("storylog CA {:016x}", generate_serial_number())}},
                        CertificateDirectory::kAuthorityValidity, extensions, nullptr);
    if (auto written = write_identity(authority, files); !written) return written.error();
  }
  Result<Owned<EVP_PKEY>> key = read_pem_file(files.key_file, PEM_read_bio_PrivateKey);
  if (!key) return key.error();
  Result<Owned<X509>> certificate = read_pem_file(files.certificate_file, PEM_read_bio_X509);
  if (!certificate) return certificate.error();
  return Identity{std::move(*key), std::move(*certificate)};
}

}  // namespace

TlsOptions CertificateDirectory::get_files(const std::string& name) const {
  return {.ca_file = directory_ / fmt::format("{}.crt", kAuthorityName),
          .certificate_file = directory_ / (name + ".crt"),
          .key_file = directory_ / (name + ".key")};
}

Result<void> CertificateDirectory::validate_request(const std::string& name,
                                                    const std::vector<std::string>& hosts) const {
  for (const std::string& host : hosts) {
    if (is_ip_address(host) || is_dns_name(host)) continue;
    return make_error(ErrorCode::kInvalidArgument, "host {:?} is neither a DNS name nor an IP address", host);
  }
  if (const TlsOptions files = get_files(name); has_any_file(files)) {
    return make_error(ErrorCode::kInvalidArgument, "{} or its key exists; delete both to renew the certificate",
                      files.certificate_file);
  }
  return {};
}

Result<void> CertificateDirectory::issue_certificate(TlsPeer holder, const std::string& name,
                                                     const std::vector<std::string>& hosts,
                                                     std::chrono::days validity) const {
  if (auto valid = validate_request(name, hosts); !valid) return valid;
  if (auto created = LinuxFileSystem().create_directories(directory_); !created) return created;
  const Result<Identity> authority = open_authority(get_files(kAuthorityName));
  if (!authority) return authority.error();
  std::vector<std::string> alternative_names = hosts;
  for (std::string& host : alternative_names) host.insert(0, is_ip_address(host) ? "IP:" : "DNS:");
  const Attributes extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                 {NID_key_usage, "critical,digitalSignature"},
                                 {NID_ext_key_usage, "serverAuth,clientAuth"},
                                 {NID_authority_key_identifier, "keyid"},
                                 {NID_subject_alt_name, fmt::to_string(fmt::join(alternative_names, ","))}};
  // With authentication enabled, etcd's gateway refuses a client whose certificate has a common name.
  const std::string short_name = name.substr(0, ub_common_name);
  const Attributes subject = holder == TlsPeer::kNode
                                 ? Attributes{{NID_organizationName, short_name},
                                              {NID_organizationalUnitName, std::string(tls::kNodeUnitName)}}
                                 : Attributes{{NID_commonName, short_name}};
  return write_identity(create_identity(subject, validity, extensions, &*authority), get_files(name));
}

Result<std::chrono::sys_seconds> read_certificate_expiry(const std::string& path) {
  const Result<Owned<X509>> certificate = read_pem_file(path, PEM_read_bio_X509);
  if (!certificate) return certificate.error();
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate->get()), &expiry);
  return std::chrono::sys_seconds(std::chrono::seconds(::timegm(&expiry)));
}

Result<void> check_certificate_host(const std::string& path, const std::string& host) {
  const Result<Owned<X509>> certificate = read_pem_file(path, PEM_read_bio_X509);
  if (!certificate) return certificate.error();
  constexpr int kMalformedAddress = -2;
  int outcome = X509_check_ip_asc(certificate->get(), host.c_str(), 0);
  if (outcome == kMalformedAddress) outcome = X509_check_host(certificate->get(), host.data(), host.size(), 0, nullptr);
  if (outcome == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "the certificate in {} is not valid for host {:?}", path, host);
}

}  // namespace storylog
