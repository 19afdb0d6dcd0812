#include "client/threaded/token_sources.h"

#include <sys/stat.h>

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <tuple>

#include "core/secret_file.h"
#include "core/serialization.h"
#include "rpc/frame.h"
#include "runtime/linux/background_thread.h"
#include "schema/protocol/access_messages.h"
#include "tls/token_secret.h"

namespace storylog {
namespace {

constexpr Duration kPollInterval = 1s;

Result<void> validate_token(std::string_view token) {
  if (is_token(token)) return {};
  return Error{ErrorCode::kUnauthenticated, "the token is malformed; expected slt_ and 64 hexadecimal digits"};
}

Result<std::string> read_token(const std::string& path) {
  Result<std::string> token = read_secret_file("the token file", path);
  if (auto valid = token ? validate_token(*token) : Result<void>(); !valid) return valid.error();
  return token;
}

std::string encode_token_notice(const std::string& token) {
  return rpc::encode_frame_prefix({.method = TokenNotice::kMethod}, serialize(TokenNotice{token}), {});
}

using FileIdentity = std::tuple<dev_t, ino_t, off_t, time_t, int64_t>;

// Returns a value that changes with the content, or nullopt unless `path` leads to a regular file. Unlike opening the
// file, it is answered from the cache of a network file system.
std::optional<FileIdentity> read_file_identity(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return FileIdentity{status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

class FixedToken final : public TokenSource {
 public:
  explicit FixedToken(const std::string& token) : notice_(encode_token_notice(token)) {}

  uint64_t get_version() const override { return 1; }
  std::string encode_notice() const override { return notice_; }
  void reload_token() override {}

 private:
  const std::string notice_;
};

class TokenFile final : public TokenSource {
 public:
  TokenFile(std::string path, std::string token) : path_(std::move(path)), token_(std::move(token)) {}

  uint64_t get_version() const override { return version_.load(std::memory_order_acquire); }
  std::string encode_notice() const override {
    const std::scoped_lock lock(mutex_);
    return encode_token_notice(token_);
  }
  void reload_token() override {
    if (read_file_identity(path_)) try_read_file();
  }

  // Returns after stop_polling.
  void poll_file() {
    std::optional<FileIdentity> loaded_identity;
    while (!wait_for_stop()) {
      const std::optional<FileIdentity> identity = read_file_identity(path_);
      if (identity && identity != loaded_identity && try_read_file()) loaded_identity = identity;
    }
  }
  void stop_polling() {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    stop_condition_.notify_one();
  }

 private:
  bool wait_for_stop() {
    std::unique_lock lock(mutex_);
    return stop_condition_.wait_for(lock, kPollInterval, [this] { return is_stopped_; });
  }

  bool try_read_file() {
    const uint64_t version = get_version();
    Result<std::string> token = read_token(path_);
    const std::scoped_lock lock(mutex_);
    // If another thread has changed the token meanwhile, this content may be the older one.
    if (!token || version != get_version()) return false;
    if (*token != token_) {
      token_ = std::move(*token);
      ++version_;
    }
    return true;
  }

  const std::string path_;
  mutable std::mutex mutex_;  // It is never held during I/O.
  std::condition_variable stop_condition_;
  bool is_stopped_ = false;
  std::string token_;
  std::atomic<uint64_t> version_ = 1;
};

}  // namespace

Result<std::shared_ptr<TokenSource>> create_fixed_token_source(const std::string& token) {
  if (auto valid = validate_token(token); !valid) return valid.error();
  return std::shared_ptr<TokenSource>(std::make_shared<FixedToken>(token));
}

Result<std::shared_ptr<TokenSource>> open_token_file(const std::string& path) {
  Result<std::string> token = read_token(path);
  if (!token) return token.error();
  std::error_code error;
  const std::string absolute_path = std::filesystem::absolute(path, error);  // The working directory may change.
  // A pipe has no second content, and the number of a file descriptor may be reused.
  if (error || !read_file_identity(absolute_path) || path.starts_with("/dev/fd/") || path == "/dev/stdin")
    return create_fixed_token_source(*token);
  const auto file = std::make_shared<TokenFile>(absolute_path, std::move(*token));
  if (auto started = io::start_detached_thread([file] { file->poll_file(); }); !started) return started.error();
  return std::shared_ptr<TokenSource>(file.get(), [file](TokenSource* /*source*/) { file->stop_polling(); });
}

}  // namespace storylog
