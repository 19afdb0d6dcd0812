// A coordinator whose member of etcd answers reads from an old state, and whose watches are silent.
#include "schema/admin_messages.h"
#include "schema/route_messages.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

using StaleReadTest = ClusterFixture;

TEST_F(StaleReadTest, NewStoryIsNeverReportedAsMissing) {
  start_cluster(3, 3);
  ASSERT_THAT(append_event("lab/old", "first"), Succeeds());
  simulator_.run_for(1s);
  const Address stale_coordinator = cluster_->get_coordinators().front();
  simulator_.get_metadata().freeze_member("coordinator-0");
  simulator_.get_network().cut_link("writer", "coordinator-0");
  SimulatedProcess& writer = simulator_.start_process("writer");
  auto& writer_session = writer.emplace<Session>(writer, std::vector{cluster_->get_coordinators().back()});
  // Several stories, because the stale coordinator is the delegated creator of some.
  for (int index = 0; index < 6; ++index) {
    const std::string path = fmt::format("lab/new-{}", index);
    const Result<ResolveStoryReply> created = wait_for_callback<ResolveStoryReply>([&](auto callback) {
      writer_session.call_coordinator(ResolveStoryRequest{path, true}, kTimeout, callback);
    });
    ASSERT_THAT(created, Succeeds());
    const auto expect_no_absence = [&]<typename Request>(const Request& request) {
      const auto reply = wait_for_callback<typename Request::Reply>(
          [&](auto callback) { session_->get_rpc_client().call(stale_coordinator, request, kTimeout, callback); });
      EXPECT_THAT(reply, testing::AnyOf(Succeeds(), FailsWith(ErrorCode::kUnavailable))) << path;
    };
    expect_no_absence(ResolveStoryRequest{path});
    expect_no_absence(GetStoryRequest{created->layout.story.id});
  }
  simulator_.get_metadata().resume_members();
  ASSERT_THAT(append_event("lab/new-0", "first"), Succeeds());
  expect_operation_ids("lab/new-0", {"first"});
}

}  // namespace
}  // namespace storylog
