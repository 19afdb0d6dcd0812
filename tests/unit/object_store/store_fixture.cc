#include "unit/object_store/store_fixture.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "core/logging.h"
#include "storage/object_store/s3_signature.h"

namespace storylog {
namespace {

pid_t start_program(std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  const pid_t pid = fork();
  STORYLOG_CHECK(pid >= 0);
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  execvp(pointers[0], pointers.data());
  _exit(127);
}

bool run_program(std::vector<std::string> arguments) {
  int status = 0;
  return waitpid(start_program(std::move(arguments)), &status, 0) > 0 && status == 0;
}

void create_certificate(const std::filesystem::path& directory) {
  STORYLOG_CHECK(run_program({"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                              "-nodes", "-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout",
                              directory / "private.key", "-out", directory / "public.crt"}));
}

}  // namespace

bool is_minio_installed() { return run_program({"sh", "-c", "command -v minio >/dev/null"}); }

StoreFixture::StoreFixture() {
  options_.s3.access_key_id = "test-access-key";
  options_.s3.secret_access_key = "test/secret+key";
}

void StoreFixture::start_minio(const std::vector<std::string>& buckets, bool uses_tls) {
  if (uses_tls) {
    create_certificate(directory_);
    options_.s3.ca_file = directory_ / "public.crt";
  }
  // Another process could take an ephemeral port before MinIO listens on it.
  minio_ports_ = *local::reserve_ports(1);
  const Address address = local::make_loopback_address(minio_ports_.base_port);
  minio_pid_ =
      start_program({"env", "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_ROOT_USER=" + options_.s3.access_key_id,
                     "MINIO_ROOT_PASSWORD=" + options_.s3.secret_access_key, "minio", "server", "--quiet", "--address",
                     address, "--certs-dir", directory_, directory_ / "data"});
  options_.s3.endpoints = {(uses_tls ? "https://" : "http://") + address};
  options_.s3.buckets = buckets;
  client_ = *s3::create_http_client(*s3::parse_endpoint(options_.s3.endpoints[0]), options_.s3.ca_file);
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  for (const std::string& bucket : buckets) {
    while (send_request(make_signed_request({.method = "PUT", .path = "/" + bucket})) != 200) {
      STORYLOG_CHECK(waitpid(minio_pid_, nullptr, WNOHANG) == 0, "minio exited");
      STORYLOG_CHECK(std::chrono::steady_clock::now() < deadline, "minio did not become ready");
      std::this_thread::sleep_for(20ms);
    }
  }
}

void StoreFixture::stop_minio() {
  if (minio_pid_ == 0) return;
  kill(minio_pid_, SIGKILL);
  waitpid(std::exchange(minio_pid_, 0), nullptr, 0);
}

s3::HttpRequest StoreFixture::make_signed_request(s3::HttpRequest request) const {
  request.headers["host"] = client_->get_authority();
  return sign_request(request, *s3::load_credentials(options_.s3), options_.s3.region,
                      std::chrono::system_clock::now());
}

unsigned StoreFixture::send_request(const s3::HttpRequest& request) const {
  const Result<s3::HttpResponse> response = client_->send_request(request, kMiB, 30s);
  return response ? response->status : 0;
}

}  // namespace storylog
