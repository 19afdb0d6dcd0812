// The health check of an etcd that allows the list of its members only to root.
#include "metadata/etcd/member_check.h"

#include <gmock/gmock.h>

#include "metadata/etcd/gateway_messages.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct DenyingMember {
  DenyingMember(Runtime& runtime, const Address& address) : address(address) {
    listener = *runtime.get_network().listen(address, [this](std::unique_ptr<Connection> accepted) {
      Connection* connection = connections.emplace_back(std::move(accepted)).get();
      const auto on_data = [this, connection, request = std::make_shared<std::string>()](std::string_view bytes) {
        if (request->append(bytes).ends_with('}')) handle_request(*connection, std::exchange(*request, {}));
      };
      connection->set_handlers({.on_data = on_data});
    });
  }

  void handle_request(Connection& connection, const std::string& request) const {
    const bool is_denied = request.starts_with("POST /v3/cluster/member/list");
    const SharedBytes body = is_denied
                                 ? etcd::serialize_request({{"code", 7}, {"message", "etcdserver: permission denied"}})
                                 : etcd::serialize_request({{"header", {{"member_id", address}}}});
    connection.write(fmt::format("HTTP/1.1 {} \r\nContent-Length: {}\r\n\r\n", is_denied ? 403 : 200, body.size()),
                     body);
  }

  const Address address;
  std::vector<std::unique_ptr<Connection>> connections;
  std::unique_ptr<Listener> listener;
};

class DeniedMemberListTest : public testing::Test {
 protected:
  void start_members(size_t member_count) {
    EtcdOptions options{.endpoints = {}};
    for (size_t index = 0; index < member_count; ++index) {
      SimulatedProcess& member = *members_.emplace_back(&simulator_.start_process(fmt::format("member-{}", index)));
      member.emplace<DenyingMember>(member, options.endpoints.emplace_back(fmt::format("member-{}:1", index)));
    }
    SimulatedProcess& process = simulator_.start_process("coordinator");
    process.emplace<etcd::MemberCheck>(process, process.get_network(), nullptr, options, health_);
  }

  Problems run_checks() {
    std::optional<Problems> result;
    health_.run_checks([&](Problems problems) { result = std::move(problems); });
    simulator_.run_until([&] { return result.has_value(); }, 1s);
    return result.value();
  }

  HealthChecks health_;
  Simulator simulator_;
  std::vector<SimulatedProcess*> members_;
};

TEST_F(DeniedMemberListTest, IsHealthyOnlyWhileEveryEndpointAnswers) {
  start_members(3);
  EXPECT_THAT(run_checks(), testing::IsEmpty());
  members_[1]->pause();
  EXPECT_THAT(run_checks(), ElementsAre(HasSubstr("no answer from the etcd member at member-1:1")));
}

TEST_F(DeniedMemberListTest, TwoMembersAreAProblem) {
  start_members(2);
  EXPECT_THAT(run_checks(), ElementsAre(HasSubstr("2 voting members")));
}

}  // namespace
}  // namespace storylog
