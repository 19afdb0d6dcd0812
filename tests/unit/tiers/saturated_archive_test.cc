// The archive takes fewer packs than the stories have merges.
#include <list>

#include "merger/catalog/catalog_edits.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class SaturatedArchive : public ArchiveCluster {
 protected:
  void set_uploads_hung(bool are_hung) {
    for (Host* merger : list_mergers()) {
      merger->machine.get_disk().get_faults().hung_pool_name =
          are_hung ? std::optional<std::string>("archive-write") : std::nullopt;
    }
  }

  // Each slot of an owner finishes about one pack a second. The story gets ten merges a second, and each other one.
  void run_load(Duration duration) {
    for (int second = 0; second < duration / 1s; ++second) {
      set_uploads_hung(true);
      for (StoryWriter& writer : other_writers_) writer.append_event({.payload = "x"}, [](const AppendResult&) {});
      for (int count = 0; count < 10; ++count) {
        append_events(1);
        simulator_.run_for(80ms);
      }
      set_uploads_hung(false);
      simulator_.run_for(10ms);
    }
  }

  std::list<StoryWriter> other_writers_;
};

TEST_F(SaturatedArchive, ABusyStoryKeepsUpAmongManyOthers) {
  options_.merge_after = 10ms;
  options_.archive_after = 100ms;
  options_.permanent_pack_bytes = 1;
  start_cluster();
  for (int index = 0; index < 150; ++index)
    other_writers_.emplace_back(*session_, fmt::format("project/other-{}", index), StoryWriterOptions{});
  run_load(60s);
  EXPECT_LT(end_ - get_archived_through(get_catalog_record()), 15s);
  other_writers_.clear();
  wait_until_archived();
  expect_all_events(Tier::kArchive);
}

}  // namespace
}  // namespace storylog::simulation
