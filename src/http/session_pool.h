#pragma once

#include <memory>
#include <string>

#include "client/write/story_writer.h"
#include "core/lru_cache.h"
#include "http/protocol/request.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog::http {

// The client that serves all requests with the same token. Its connections present that token and no certificate,
// so the nodes themselves enforce exactly the token's rights, and its revocation.
class TokenSession {
 public:
  // `decorator` adds TLS and the token to the connections. It is empty in a cluster without TLS.
  TokenSession(LinuxRuntime& runtime, const NetworkDecorator& decorator, const Address& node_address,
               std::string token);

  const std::string& get_token() const { return token_; }
  Session& get_session() { return session_; }
  // Concurrent requests share a story's writer, and therefore its batches. The result must not outlive this object.
  // Returns kOverloaded while the writer has too many pending bytes.
  Result<std::shared_ptr<StoryWriter>> get_writer(const std::string& story_path);

  // Returns true without TLS, or if record_write_right was called within the last second. Keepers check each append
  // too.
  bool has_verified_write_right(std::string_view chronicle);
  void record_write_right(std::string_view chronicle);

 private:
  std::string token_;
  std::unique_ptr<Runtime> token_runtime_;  // Null without TLS.
  Session session_;
  LruCache<std::string, std::shared_ptr<StoryWriter>> writers_;
  LruCache<std::string, MonotonicTime> write_right_times_;  // By chronicle.
};

class SessionPool {
 public:
  // `ca_file` is empty in a cluster without TLS, where all requests share one session.
  SessionPool(LinuxRuntime& runtime, Address node_address, std::string ca_file);

  // Checks only the form of the Bearer token. The operations of a session with an unknown token fail.
  Result<std::shared_ptr<TokenSession>> get_session(const Request& request);
  // `token` is a result of get_token.
  Result<std::shared_ptr<TokenSession>> get_session(const std::string& token);

 private:
  LinuxRuntime& runtime_;
  Address node_address_;
  std::string ca_file_;
  LruCache<std::string, std::shared_ptr<TokenSession>> sessions_;
};

}  // namespace storylog::http
