#include "http/session_pool.h"

#include <boost/algorithm/string/predicate.hpp>

#include "client/read/shared_read_state.h"
#include "client/threaded/credentials.h"
#include "tls/token_secret.h"

namespace storylog::http {
namespace {

constexpr size_t kCachedPayloadBytes = 64 * kMiB;
constexpr size_t kChronicleCacheCapacity = 600'000;  // About 256 MiB.
constexpr size_t kCachedWriteRightCount = 1024;
constexpr Duration kWriteRightLifetime = 1s;
constexpr auto kIsInUse = [](const auto& object) { return object.use_count() > 1; };

// The same event loop with another network.
class TokenRuntime final : public Runtime {
 public:
  TokenRuntime(LinuxRuntime& base, const NetworkDecorator& decorator)
      : base_(base), network_(decorator(base.get_tcp_network())) {}

  Network& get_network() override { return *network_; }

  MonotonicTime get_monotonic_time() override { return base_.get_monotonic_time(); }
  Timestamp get_wall_time() override { return base_.get_wall_time(); }
  Duration get_busy_time() override { return base_.get_busy_time(); }
  MachineCpuTime read_machine_cpu_time() override { return base_.read_machine_cpu_time(); }
  uint64_t generate_random() override { return base_.generate_random(); }
  void post_task(Task task) override { base_.post_task(std::move(task)); }
  std::unique_ptr<Timer> create_timer() override { return base_.create_timer(); }
  std::unique_ptr<WorkerPool> create_worker_pool(std::string_view name, size_t thread_count) override {
    return base_.create_worker_pool(name, thread_count);
  }
  FileSystem& get_file_system() override { return base_.get_file_system(); }
  void terminate_process(const Error& error) override { base_.terminate_process(error); }

 private:
  Runtime& base_;
  std::unique_ptr<Network> network_;
};

// It never returns an empty token, for which load_credentials would use the server's own STORYLOG_TOKEN.
Result<std::string> parse_bearer_token(const Request& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view header = request.find_header("authorization").value_or("");
  if (!boost::istarts_with(header, kScheme) || !is_token(header.substr(kScheme.size()))) {
    return Error{ErrorCode::kUnauthenticated, "the request needs the header 'Authorization: Bearer slt_...'"};
  }
  return std::string(header.substr(kScheme.size()));
}

}  // namespace

TokenSession::TokenSession(LinuxRuntime& runtime, const NetworkDecorator& decorator, const Address& node_address,
                           std::string token, const SharedCaches& caches)
    : token_(std::move(token)),
      token_runtime_(decorator ? std::make_unique<TokenRuntime>(runtime, decorator) : nullptr),
      session_(token_runtime_ ? *token_runtime_ : runtime, {node_address}),
      write_right_times_(kCachedWriteRightCount) {
  SharedReadState& read_state = session_.get_read_state();
  read_state.budget = &get_process_read_budget();
  read_state.claims.payloads = caches.payloads;
  read_state.claims.owner = id_;
  read_state.chronicles = ChronicleCache(caches.chronicles, id_);
}

bool TokenSession::has_verified_write_right(std::string_view chronicle) {
  if (!token_runtime_) return true;
  const MonotonicTime* time = write_right_times_.find(std::string(chronicle));
  return time != nullptr && token_runtime_->get_monotonic_time() - *time < kWriteRightLifetime;
}

void TokenSession::record_write_right(std::string_view chronicle) {
  write_right_times_.insert(std::string(chronicle), session_.get_runtime().get_monotonic_time());
}

SessionPool::SessionPool(LinuxRuntime& runtime, Address node_address, std::string ca_file, size_t session_count)
    : runtime_(runtime),
      node_address_(std::move(node_address)),
      ca_file_(std::move(ca_file)),
      caches_{std::make_shared<client::PayloadCache>(kCachedPayloadBytes),
              std::make_shared<ChronicleCache::Store>(kChronicleCacheCapacity)},
      sessions_(session_count, kIsInUse) {}

Result<std::shared_ptr<TokenSession>> SessionPool::get_session(const Request& request) {
  const Result<std::string> token = ca_file_.empty() ? std::string() : parse_bearer_token(request);
  if (!token) return token.error();
  return get_session(*token);
}

Result<std::shared_ptr<TokenSession>> SessionPool::get_session(const std::string& token) {
  if (const auto* cached = sessions_.find(token)) return *cached;
  const Result<NetworkDecorator> decorator =
      ca_file_.empty() ? NetworkDecorator() : load_credentials({.ca_file = ca_file_, .token = token});
  if (!decorator) return decorator.error();
  auto session = std::make_shared<TokenSession>(runtime_, *decorator, node_address_, token, caches_);
  sessions_.insert(token, session);
  return session;
}

}  // namespace storylog::http
