#pragma once

#include <gmock/gmock.h>

#include <filesystem>

#include "local/ports.h"
#include "runtime/linux/linux_runtime.h"
#include "storage/object_store/archive_options.h"
#include "storage/object_store/http_client.h"
#include "support/temporary_directory.h"

namespace storylog {

MATCHER_P2(FailsWith, code, text, "") {
  if (arg) return false;
  *result_listener << fmt::format("{}", arg.error());
  return arg.error().code == code && arg.error().message.find(text) != std::string::npos;
}

bool is_minio_installed();
constexpr const char* kMinioMissingMessage = "minio is not on PATH; 'make tools' installs it";

// Provides a temporary directory and, on request, a MinIO server on loopback.
class StoreFixture : public testing::Test {
 protected:
  StoreFixture();
  void TearDown() override { stop_minio(); }

  // Creates the buckets, and points `options_` at them.
  void start_minio(const std::vector<std::string>& buckets, bool uses_tls = false);
  void stop_minio();
  s3::HttpRequest make_signed_request(s3::HttpRequest request) const;
  // Returns the HTTP status, or zero without a response.
  unsigned send_request(const s3::HttpRequest& request) const;

  std::unique_ptr<ObjectStore> create_store(ClusterId cluster = {1}) {
    return *create_archive_store(options_, runtime_, cluster);
  }

  LinuxRuntime runtime_;
  const TemporaryDirectory temporary_directory_;
  const std::filesystem::path directory_ = temporary_directory_.get_path();
  ArchiveOptions options_;

 private:
  pid_t minio_pid_ = 0;
  local::PortReservation minio_ports_;
  std::unique_ptr<s3::HttpClient> client_;
};

}  // namespace storylog
