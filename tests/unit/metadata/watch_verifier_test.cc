#include "metadata/watch_verifier.h"

#include <gmock/gmock.h>

#include "metadata/record_cache.h"
#include "metadata/shared_watch_store.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

std::vector<KeyChange> make_changes(std::initializer_list<uint64_t> revisions) {
  std::vector<KeyChange> changes;
  for (const uint64_t revision : revisions) changes.push_back({.revision = {revision}});
  return changes;
}

TEST(WatchVerifierTest, ConsecutiveRevisionsNeedNoCheck) {
  WatchVerifier verifier({5});
  EXPECT_THAT(verifier.add_changes(make_changes({6, 6, 7})), SizeIs(3));
  EXPECT_FALSE(verifier.needs_check());
}

TEST(WatchVerifierTest, CheckVerifiesOnlyTheGapsThatPrecedeItAndThatItsMemberHas) {
  WatchVerifier verifier({5});
  EXPECT_THAT(verifier.add_changes(make_changes({6, 9})), SizeIs(1));
  EXPECT_EQ(verifier.start_check(), Revision{6});
  EXPECT_THAT(verifier.add_changes(make_changes({10, 20, 20})), IsEmpty());
  EXPECT_THAT(verifier.finish_check({30}), SizeIs(2));
  EXPECT_EQ(verifier.start_check(), Revision{10});
  EXPECT_THAT(verifier.finish_check({19}), IsEmpty());
  EXPECT_EQ(verifier.start_check(), Revision{10});
  EXPECT_THAT(verifier.finish_check({20}), SizeIs(2));
  EXPECT_FALSE(verifier.needs_check());
}

struct FlagRecord {
  static constexpr uint8_t kFormatVersion = 1;

  bool is_set = false;

  STORYLOG_FIELDS((1, is_set))
};

TEST(WatchVerifierTest, NoCacheReachesARevisionWithoutTheDroppedChangesBeforeIt) {
  for (const char* prefix : {"shared/", "own/"}) {
    Simulator simulator;
    SimulatedMetadata& metadata = simulator.get_metadata();
    SimulatedProcess& process = simulator.start_process("node");
    SharedWatchStore store(process.get_metadata(), "shared/");
    const PrefixWatcher all_watcher(process, store, "", {[](const auto&) {}, [](const auto&) {}});
    const RecordCache<FlagRecord> cache(process, store, prefix);
    const auto put_record = [&](const char* name) {
      return metadata.put_key(std::string(prefix) + name, serialize_versioned(FlagRecord()));
    };
    simulator.run_for(1s);
    put_record("first");
    simulator.run_for(1s);
    put_record("dropped");
    metadata.compact_history();
    metadata.drop_unsent_changes();
    const Revision revision = put_record("last");
    ASSERT_TRUE(simulator.run_until([&] { return cache.get_revision() >= revision; }, 1s));
    EXPECT_THAT(cache.get_entries(), SizeIs(3)) << prefix;
  }
}

}  // namespace
}  // namespace storylog
