#include <gmock/gmock.h>

#include "core/logging.h"
#include "metadata/etcd/gateway_client.h"
#include "metadata/etcd/gateway_messages.h"
#include "unit/etcd/etcd_fixture.h"

namespace storylog {
namespace {

TEST(GatewayErrorTest, OverloadIsRetryableButExceededQuotaIsNot) {
  const auto is_retryable = [](std::string_view message) {
    return etcd::parse_reply(fmt::format(R"({{"error":"{0}","message":"{0}","code":8}})", message))
        .error()
        .is_retryable;
  };
  EXPECT_TRUE(is_retryable("etcdserver: too many requests"));
  EXPECT_FALSE(is_retryable("etcdserver: mvcc: database space exceeded"));
}

TEST_F(EtcdTest, SpaceAlarmIsLoggedAndLeavesReadsAvailable) {
  start_members(1);
  const std::unique_ptr<Network> network = (*create_tls_decorator(tls_files))(runtime.get_network());
  etcd::GatewayClient client(runtime, *network, endpoints);
  wait_for_value<json::object>([&](auto callback) {
    client.send_request("/v3/maintenance/alarm", SharedBytes(R"({"action":"ACTIVATE","alarm":"NOSPACE"})"), callback);
  });
  std::string log;
  set_log_level(LogLevel::kWarning);
  set_thread_log_sink([&](LogLevel /*level*/, std::string_view line) { log += line; });
  std::string message;
  for (int attempt = 0; attempt < 20 && !message.ends_with("space exceeded"); ++attempt) {
    message = wait_for_result<std::optional<Revision>>([&](auto callback) {
                store->commit_transaction({.writes = {{"key", "value"}}}, callback);
              })
                  .error()
                  .message;
  }
  set_thread_log_sink({});
  EXPECT_THAT(log, testing::HasSubstr("database space exceeded"));
  EXPECT_FALSE(get_key("key"));
}

}  // namespace
}  // namespace storylog
