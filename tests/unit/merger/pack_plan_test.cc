#include "merger/packs/pack_plan.h"

#include <gmock/gmock.h>

#include "core/units.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/packs/story_packs.h"
#include "simulator/seeded_random.h"
#include "unit/merger/extents.h"

namespace storylog {
namespace {

using testing::ElementsAre;

class PackPlanTest : public testing::Test {
 protected:
  // Appends a merged extent of 10 ns.
  void append_segment(uint64_t size_bytes = 10) {
    const int64_t start = get_nanoseconds(record_.merged_through);
    Extent extent = make_merged_extent(start, start + 10, ++last_file_);
    extent.bytes.size_bytes = size_bytes;
    ASSERT_TRUE(append_extent(record_, extent));
  }

  std::vector<PackPlan> make_plans() const {
    return plan_packs(record_, rules_, [this](const Extent& extent) { return extent.file == unreadable_file_; });
  }

  Extent make_pack(const PackPlan& plan) {
    Extent pack = make_archived_extent(get_nanoseconds(plan.sources.front().start),
                                       get_nanoseconds(plan.sources.back().end), ++last_file_);
    pack.pack_generation = plan.generation;
    if (plan.is_manifest) pack.level = std::ranges::max(plan.sources, {}, &Extent::level).level + 1;
    for (const Extent& source : plan.sources) pack.bytes.size_bytes += plan.is_manifest ? 0 : source.bytes.size_bytes;
    return pack;
  }

  void publish_all_plans() {
    for (std::vector<PackPlan> plans = make_plans(); !plans.empty(); plans = make_plans()) {
      for (const PackPlan& plan : plans) {
        const Extent pack = make_pack(plan);
        written_bytes_ += pack.bytes.size_bytes;
        ASSERT_TRUE(replace_with_pack(record_, plan.sources, pack));
        ASSERT_FALSE(replace_with_pack(record_, plan.sources, pack));
      }
    }
  }

  std::vector<int> list_generations() const {
    std::vector<int> generations;
    std::ranges::transform(record_.extents, std::back_inserter(generations), &Extent::pack_generation);
    return generations;
  }

  CatalogRecord record_;
  PackRules rules_{.permanent_bytes = 1000, .overdue_through = Timestamp::max(), .lookahead_through = Timestamp::max()};
  SegmentFileId unreadable_file_{UINT64_MAX};
  uint64_t last_file_ = 0;
  uint64_t written_bytes_ = 0;
};

TEST_F(PackPlanTest, APackStartsAtAnOverdueExtentAndEndsAtTheLookahead) {
  for (int count = 0; count < 4; ++count) append_segment();
  rules_.overdue_through = make_timestamp(9);
  rules_.lookahead_through = make_timestamp(30);
  EXPECT_TRUE(make_plans().empty());
  rules_.overdue_through = make_timestamp(10);
  publish_all_plans();
  EXPECT_THAT(list_generations(), ElementsAre(1, 0));
}

TEST_F(PackPlanTest, AnUnreadableSourceEndsAPackButDelaysNoLaterOne) {
  for (int count = 0; count < 5; ++count) append_segment();
  unreadable_file_ = record_.extents[2].file;
  publish_all_plans();
  EXPECT_THAT(list_generations(), ElementsAre(1, 0, 1));
}

TEST_F(PackPlanTest, LostExtentsArePackedAloneAndCloseTheEarlierPacks) {
  for (int count = 0; count < 3; ++count) append_segment();
  record_.extents[1].is_lost = true;
  publish_all_plans();
  EXPECT_THAT(list_generations(), ElementsAre(255, 255, 1));
}

TEST_F(PackPlanTest, APackSpansAboutAQuarterOfTheRetention) {
  rules_.retention = 120ns;
  for (int count = 0; count < 7; ++count) append_segment();
  publish_all_plans();
  EXPECT_THAT(list_generations(), ElementsAre(255, 255, 1));
}

TEST_F(PackPlanTest, AnIdlePeriodDoesNotExtendAPackBeyondAQuarterOfTheRetention) {
  rules_.retention = 400ns;
  for (const bool packs_each_segment : {false, true}) {
    record_ = {};
    for (int count = 0; count < 2; ++count) {
      append_segment();
      if (packs_each_segment) publish_all_plans();
    }
    Extent after_idle_period = make_merged_extent(20, 390, ++last_file_);
    after_idle_period.empty_through = make_timestamp(380);
    ASSERT_TRUE(append_extent(record_, after_idle_period));
    publish_all_plans();
    ASSERT_EQ(record_.extents.size(), 2) << "packs_each_segment=" << packs_each_segment;
    EXPECT_EQ(record_.extents[0].end, make_timestamp(20));
    EXPECT_TRUE(record_.extents[0].is_permanent());
  }
}

TEST_F(PackPlanTest, ALargeIndexMakesAPackPermanent) {
  append_segment();
  record_.extents[0].index_size_bytes = 256 * kKiB;
  publish_all_plans();
  EXPECT_THAT(list_generations(), ElementsAre(255));
}

TEST_F(PackPlanTest, OnlyAManifestReplacesAPermanentPack) {
  for (size_t count = 1; count < kManifestFanOut; ++count) append_segment(2000);
  publish_all_plans();
  EXPECT_EQ(list_generations(), std::vector<int>(kManifestFanOut - 1, 255));
  append_segment(2000);
  publish_all_plans();
  ASSERT_EQ(record_.extents.size(), 1);
  EXPECT_EQ(record_.extents[0].level, 1);
  EXPECT_EQ(written_bytes_, kManifestFanOut * 2000);
}

TEST_F(PackPlanTest, TheRecordAndTheWrittenBytesStayBoundedEvenBehindAnUnreadableSegment) {
  constexpr uint64_t kSegmentCount = 20'000;
  for (const auto& [size_bytes, max_amplification] : {std::pair(1, 4), {100, 2}, {1000, 1}}) {
    record_ = {};
    written_bytes_ = 0;
    append_segment();
    unreadable_file_ = record_.extents[0].file;
    for (uint64_t count = 0; count < kSegmentCount; ++count) {
      append_segment(size_bytes);
      publish_all_plans();
      ASSERT_LT(record_.extents.size(), 5 * kManifestFanOut);
    }
    EXPECT_LE(written_bytes_, max_amplification * kSegmentCount * size_bytes);
  }
}

TEST_F(PackPlanTest, PacksInTheirGracePeriodDoNotDelayHigherManifests) {
  StoryPacks packs;
  uint64_t confirmed_id = 1;
  for (uint64_t id = 1; id < 40'000;) {
    append_segment(2000);
    for (const PackPlan& plan : packs.plan_packs(record_, rules_, {})) {
      packs.start_pack({++id}, plan, record_);
      ASSERT_TRUE(packs.start_grace_period({id}, make_pack(plan)));
    }
    while (confirmed_id + 40 < id) packs.confirm_pack({++confirmed_id});
    StoryPacks::publish_packs(record_, packs.list_durable_packs());
    packs.apply_record(record_);
    ASSERT_LT(record_.extents.size(), 10 * kManifestFanOut);
  }
}

TEST_F(PackPlanTest, APackIsRejectedIfAnySourceHasChanged) {
  for (int count = 0; count < 3; ++count) append_segment();
  const PackPlan plan = make_plans().at(0);
  for (size_t index = 0; index < 3; ++index) {
    CatalogRecord record = record_;
    ASSERT_TRUE(replace_with_lost_extents(record, {&plan.sources[index], 1}, {}));
    EXPECT_FALSE(replace_with_pack(record, plan.sources, make_pack(plan)));
  }
}

TEST_F(PackPlanTest, AManifestIsRejectedAfterAnAbandonmentHasRestoredItsSources) {
  for (size_t count = 0; count < kManifestFanOut; ++count) append_segment(2000);
  for (const PackPlan& plan : make_plans()) replace_with_pack(record_, plan.sources, make_pack(plan));
  const PackPlan plan = make_plans().at(0);
  const StoryPacks::Pack paused{plan, record_.abandonment_count, StoryPacks::Phase::kDurable, make_pack(plan)};
  const Extent published = make_pack(plan);
  ASSERT_TRUE(replace_with_pack(record_, plan.sources, published));
  ASSERT_FALSE(may_publish_pack(record_, paused.extent));
  ASSERT_TRUE(replace_with_lost_extents(record_, {&published, 1}, {{{published, plan.sources}}}));
  EXPECT_FALSE(StoryPacks::publish_packs(record_, {paused}));
}

TEST_F(PackPlanTest, AMissingRecordProvesNoPackObsolete) {
  append_segment();
  EXPECT_TRUE(may_publish_pack({}, make_pack(make_plans().at(0))));
}

// Racing owners plan from any state, and publish at any later time.
TEST_F(PackPlanTest, AnObsoletePackIsNeverPublished) {
  struct Candidate {
    PackPlan plan;
    Extent pack;
    bool is_obsolete = false;
  };
  SeededRandom random(1);
  std::vector<Candidate> candidates;
  size_t late_publication_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    if (random.draw_bool(0.3)) append_segment(random.draw_choice({10, 300, 1500}));
    if (random.draw_bool(0.1)) expire_extents(record_, record_.merged_through - random.draw_integer(0, 3000) * 1ns);
    rules_.lookahead_through = record_.merged_through - random.draw_integer(0, 100) * 1ns;
    if (const std::vector<PackPlan> plans = make_plans(); !plans.empty() && random.draw_bool(0.4)) {
      const PackPlan& plan = plans[random.draw_integer(0, plans.size() - 1)];
      candidates.push_back({plan, make_pack(plan)});
    }
    for (Candidate& candidate : candidates) candidate.is_obsolete |= !may_publish_pack(record_, candidate.pack);
    if (candidates.size() < 20) continue;
    std::swap(candidates.back(), candidates[random.draw_integer(0, candidates.size() - 1)]);
    const Candidate& candidate = candidates.back();
    if (replace_with_pack(record_, candidate.plan.sources, candidate.pack)) {
      ASSERT_FALSE(candidate.is_obsolete);
      late_publication_count += candidate.plan.sources.front().end <= record_.expired_through ? 1 : 0;
    }
    candidates.pop_back();
  }
  EXPECT_GT(late_publication_count, 0);
}

}  // namespace
}  // namespace storylog
