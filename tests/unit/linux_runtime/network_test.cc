#include <gmock/gmock.h>
#include <sys/resource.h>
#include <deque>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/linux/file_descriptor.h"
#include "support/run_until.h"

namespace storylog {
namespace {

struct EchoRequest {
  static constexpr MethodId kMethod = 1;
  using Reply = EmptyReply;
};

struct NetworkTest : testing::Test {
  NetworkTest() {
    server.register_handler<EchoRequest>([this](EchoRequest, SharedBytes bytes, Responder<EmptyReply> responder) {
      responder.send_reply({}, std::move(bytes));
      last_responder = std::move(responder);
    });
  }

  void start_call(const Address& target, const std::string& bytes = "") {
    client.call(target, EchoRequest{}, SharedBytes(bytes), 1min, [this](Result<EmptyReply> reply, SharedBytes echo) {
      results.push_back(reply ? Result<SharedBytes>(echo) : reply.error());
    });
  }

  bool wait_for_results(size_t count) {
    return run_until(runtime, [&] { return results.size() == count; });
  }

  LinuxRuntime runtime;
  RpcServer server{runtime};
  Address address = *server.listen("127.0.0.1:0");
  RpcClient client{runtime};
  Responder<EmptyReply> last_responder;
  std::vector<Result<SharedBytes>> results;
};

TEST_F(NetworkTest, PreservesMixedMessageSizesAcrossPartialWrites) {
  std::vector<std::string> messages;
  for (size_t index = 0; index < 3000; ++index) {
    const size_t size_bytes = index % 500 == 0 ? 5 * kMiB : index * 37 % (index < 1500 ? 6000 : 2000);
    start_call(address, messages.emplace_back(size_bytes, static_cast<char>(index)));
  }
  ASSERT_TRUE(wait_for_results(messages.size()));
  for (size_t index = 0; index < messages.size(); ++index) ASSERT_TRUE(results[index]->view() == messages[index]);
}

TEST_F(NetworkTest, ConnectionWithPriorityOvertakesABacklog) {
  constexpr size_t kClientCount = 200;
  std::deque<RpcClient> clients;
  while (clients.size() < kClientCount) clients.emplace_back(runtime);
  std::vector<std::string> received;
  server.register_handler<EchoRequest>(
      [&](EchoRequest, const SharedBytes& name, const Responder<EmptyReply>& responder) {
        if (received.emplace_back(name.view()) == "priority") responder.raise_connection_priority();
      });
  for (int round = 0; round < 2; ++round) {
    received.clear();
    for (RpcClient& other_client : clients) {
      other_client.call(address, EchoRequest{}, 1min, [](const Result<EmptyReply>&) {});
    }
    start_call(address, "priority");
    ASSERT_TRUE(run_until(runtime, [&] { return received.size() == kClientCount + 1; }));
  }
  EXPECT_NE(received.back(), "priority");
}

TEST_F(NetworkTest, ResolvesHostNames) {
  start_call("localhost" + address.substr(address.find(':')));
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_TRUE(results[0]);
}

TEST_F(NetworkTest, ReportsMalformedAndOccupiedAddresses) {
  start_call("127.0.0.1:70000");
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_THAT(results[0].error().message, testing::HasSubstr("HOST:PORT"));
  EXPECT_THAT(RpcServer(runtime).listen(address).error().message, testing::HasSubstr("already in use"));
}

TEST_F(NetworkTest, ServerClosesAClientThatDoesNotRead) {
  start_call(address);
  ASSERT_TRUE(wait_for_results(1));
  ASSERT_TRUE(last_responder.is_connected());
  const SharedBytes attachment(std::string(kMiB, 'a'));
  for (int index = 0; index < 200; ++index) last_responder.send_reply({}, attachment);
  EXPECT_FALSE(last_responder.is_connected());
}

TEST_F(NetworkTest, ListenerRecoversFromFileDescriptorExhaustion) {
  rlimit original_limit{};
  ::getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlim_t lowest_free_descriptor = FileDescriptor(::dup(STDERR_FILENO)).get();
  const rlimit low_limit{lowest_free_descriptor + 1, original_limit.rlim_max};  // Only the client gets a socket.
  ::setrlimit(RLIMIT_NOFILE, &low_limit);
  start_call(address);
  const auto timer = runtime.create_timer();
  timer->start(50ms, [&] {
    EXPECT_TRUE(results.empty());
    ::setrlimit(RLIMIT_NOFILE, &original_limit);
  });
  ASSERT_TRUE(wait_for_results(1));
  EXPECT_TRUE(results[0]);
  EXPECT_FALSE(timer->is_pending());
}

}  // namespace
}  // namespace storylog
