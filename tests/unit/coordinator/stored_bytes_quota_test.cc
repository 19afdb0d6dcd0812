// The quota `stored_bytes` through a coordinator's restart, while the catalog heads include expired events.
#include "schema/quota_messages.h"
#include "unit/coordinator/cluster_fixture.h"

namespace storylog {
namespace {

class StoredBytesQuotaTest : public ClusterFixture {
 protected:
  static constexpr size_t kStoryCount = 100;
  static constexpr const char* kProbeStory = "lab/probe";

  void SetUp() override {
    scenario_.merger_count = 2;
    start_cluster(3);
    ASSERT_THAT(append_event(kProbeStory, "first"), Succeeds());
    for (size_t index = 0; index < kStoryCount; ++index) {
      ASSERT_THAT(call_coordinator(CreateStoryRequest{make_path(index), {.retention = 2min}}), Succeeds());
      ASSERT_THAT(append_event(make_path(index), std::string(128, 'a')), Succeeds());
    }
    simulator_.run_for(90s);
    for (size_t index = 0; index < kStoryCount; ++index) ASSERT_THAT(append_event(make_path(index), "b"), Succeeds());
    simulator_.run_for(80s);
    retained_bytes_ = call_coordinator(DescribeChronicleRequest{"lab"})->stored_bytes;
  }

  static std::string make_path(size_t index) { return fmt::format("lab/story-{}", index); }

  // Returns how many of 100 appends in the next 10 s fail with kQuotaExceeded. The mergers answer after 6 s.
  size_t count_refusals_after_restart(uint64_t quota_bytes) {
    EXPECT_THAT(call_coordinator(SetQuotaRequest{"lab", {.stored_bytes = quota_bytes}}), Succeeds());
    simulator_.run_for(2s);
    stop_node("coordinator-0", 1s);
    for (const char* merger : {"merger-0", "merger-1"}) simulator_.get_network().cut_link("coordinator-0", merger);
    size_t refusal_count = 0;
    for (int index = 0; index < 100; ++index, simulator_.run_for(100ms)) {
      if (index == 60) simulator_.get_network().heal_all();
      const Result<Timestamp> appended = append_event(kProbeStory, std::to_string(index));
      EXPECT_THAT(appended, testing::AnyOf(Succeeds(), FailsWith(ErrorCode::kQuotaExceeded)));
      if (!appended) ++refusal_count;
    }
    return refusal_count;
  }

  uint64_t retained_bytes_ = 0;
};

TEST_F(StoredBytesQuotaTest, RestartRefusesNoAppendBelowTheQuota) {
  EXPECT_EQ(count_refusals_after_restart(2 * retained_bytes_), 0);
}

TEST_F(StoredBytesQuotaTest, RestartAdmitsNoAppendAboveTheQuota) {
  EXPECT_EQ(count_refusals_after_restart(retained_bytes_ / 2), 100);
}

}  // namespace
}  // namespace storylog
