#include "keeper/state/logged_trim_points.h"

#include <gmock/gmock.h>

#include "core/hash.h"
#include "core/serialization.h"
#include "keeper/state/entry_format.h"
#include "simulator/simulator.h"
#include "storage/wal/wal.h"

namespace storylog::keeper {
namespace {

constexpr ClusterId kCluster{7};
constexpr StoryId kStory{1};

Wal::RecordWithPayload make_record(Epoch epoch, LogIndex index, Timestamp trimmed_through) {
  const ShardRecord shard{.story = {.id = kStory}, .trimmed_through = trimmed_through};
  EntryBuilder builder;
  builder.add_section({SectionType::kShardRecord, shard.shard.id, SharedBytes(serialize(shard))});
  const SharedBytes payload = builder.take_content().payload;
  return {{.partition = PartitionId{1},
           .epoch = epoch,
           .index = index,
           .payload_checksum = compute_hash64(payload.view()),
           .payload_size = static_cast<uint32_t>(payload.size())},
          payload};
}

// A restarted keeper compacts its whole log into files with higher numbers than that of the newest entries.
TEST(LoggedTrimPointsTest, CompactedFilesDoNotHideTheNewestEntries) {
  Simulator simulator;
  SimulatedProcess& process = simulator.get_machine("keeper").start_process();
  Wal& wal = process.emplace<Wal>(process, "/data/wal", kCluster, IncarnationId{1}, kMiB, 30s);
  wal.recover_records([](const WalRecord&, const WalLocation&, std::string_view) {}, [] {});
  simulator.run_for(1s);
  const auto [record, payload] = make_record(Epoch{1}, 2, Timestamp(2s));
  wal.append_record(record, payload);
  wal.write_compacted_file({make_record(Epoch(), 1, Timestamp(1s))},
                           [](const Result<std::vector<WalLocation>>& locations) { EXPECT_TRUE(locations); });
  simulator.run_for(1s);
  EXPECT_THAT(read_logged_trim_points(process.get_file_system(), "/data/wal", kCluster, /*max_bytes=*/1),
              testing::ElementsAre(testing::Pair(kStory, Timestamp(2s))));
}

}  // namespace
}  // namespace storylog::keeper
