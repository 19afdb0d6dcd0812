#pragma once

#include <memory>
#include <string>

#include "client/claims/claim_cache.h"
#include "client/read/plan/chronicle_cache.h"
#include "core/lru_cache.h"
#include "http/protocol/request.h"
#include "http/writer_pool.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog::http {

// The caches whose capacity all sessions of a pool share. No session finds another's entries.
struct SharedCaches {
  std::shared_ptr<client::PayloadCache> payloads;
  std::shared_ptr<ChronicleCache::Store> chronicles;
};

// The client that serves all requests with the same token. Its connections present that token and no certificate,
// so the nodes themselves enforce exactly the token's rights, and its revocation.
class TokenSession {
 public:
  // `decorator` adds TLS and the token to the connections. It is empty in a cluster without TLS.
  TokenSession(LinuxRuntime& runtime, const NetworkDecorator& decorator, const Address& node_address, std::string token,
               const SharedCaches& caches);

  const std::string& get_token() const { return token_; }
  Session& get_session() { return session_; }
  WriterPool& get_writers() { return writers_; }
  // Differs from that of an earlier session with the same token.
  uint64_t get_id() const { return id_; }

  // Returns true without TLS, or if record_write_right was called within the last second. Keepers check each append
  // too.
  bool has_verified_write_right(std::string_view chronicle);
  void record_write_right(std::string_view chronicle);

 private:
  std::string token_;
  std::unique_ptr<Runtime> token_runtime_;  // Null without TLS.
  Session session_;
  const uint64_t id_ = session_.get_runtime().generate_random();
  WriterPool writers_{session_};
  LruCache<std::string, MonotonicTime> write_right_times_;  // By chronicle.
};

class SessionPool {
 public:
  // `ca_file` is empty in a cluster without TLS, where all requests share one session. A new session takes milliseconds
  // of the event loop, so `session_count` must allow one for each client.
  SessionPool(LinuxRuntime& runtime, Address node_address, std::string ca_file, size_t session_count);

  // Checks only the form of the Bearer token. The operations of a session with an unknown token fail.
  Result<std::shared_ptr<TokenSession>> get_session(const Request& request);
  // `token` is a result of get_token.
  Result<std::shared_ptr<TokenSession>> get_session(const std::string& token);

 private:
  LinuxRuntime& runtime_;
  Address node_address_;
  std::string ca_file_;
  SharedCaches caches_;
  LruCache<std::string, std::shared_ptr<TokenSession>> sessions_;
};

}  // namespace storylog::http
