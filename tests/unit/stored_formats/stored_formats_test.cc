// Decodes bytes that a release has stored. A released line of samples.txt never changes; a new format adds lines.
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <fstream>

#include "client/read/read_position.h"
#include "client/spool/spool_format.h"
#include "clock/saved_time.h"
#include "core/compressed_blocks.h"
#include "core/zstd_frame.h"
#include "keeper/append/dictionary_builder.h"
#include "keeper/state/entry_format.h"
#include "keeper/state/shard_record.h"
#include "merger/files/empty_tails.h"
#include "merger/files/pack_key.h"
#include "merger/maintenance/archive_scrubber.h"
#include "metadata/mirror/mirror_objects.h"
#include "node/data_directory.h"
#include "replication/failover/epoch_file.h"
#include "runtime/files.h"
#include "schema/claim_event.h"
#include "schema/coordinator_messages.h"
#include "schema/replication_messages.h"
#include "simulator/simulator.h"
#include "storage/id_file/id_file_directory.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"
#include "storage/wal/wal_progress.h"

namespace storylog {
namespace {

constexpr Timestamp kStart = make_timestamp(1'800'000'000'000'000'000);
constexpr StoryId kStory{11};
constexpr std::array<EventView, 2> kEvents = {{
    {kStart + 1ms, "~18fae27693b40000000000000000002a00000007", "probe", "run-1", R"({"score": 0.93})"},
    {kStart + 2ms, "{run-2}/launch", "launch", "run-2", "payload"},
}};

// Fails if there is no such sample, and then prints `current_bytes` as the line to add.
std::string load_sample(std::string_view name, const std::string& current_bytes) {
  std::ifstream samples(SAMPLES_PATH);
  for (std::string sample_name, digits; samples >> sample_name >> digits;) {
    if (sample_name == name) return boost::algorithm::unhex(digits);
  }
  ADD_FAILURE() << "missing sample: " << name << ' ' << boost::algorithm::hex_lower(current_bytes);
  return current_bytes;
}

template <typename Record>
void check_record(std::string_view name, const Record& expected) {
  const Result<Record> decoded = deserialize_versioned<Record>(load_sample(name, serialize_versioned(expected)));
  ASSERT_TRUE(decoded) << name;
  EXPECT_EQ(serialize(*decoded), serialize(expected)) << name;
}

StoryDescriptor make_story() { return {.id = kStory, .path = "c/s", .acceptance_window = 15ms, .created_at = kStart}; }

ShardDescriptor make_shard(uint64_t id) {
  return {.id = {id}, .partition = {2}, .hash_range = {.first = 3, .last = 4}};
}

Extent make_extent() {
  return {.start = kStart,
          .end = kStart + 1s,
          .empty_through = kStart + 1ms,
          .file = {5},
          .bytes = {.offset = 6, .size_bytes = 7},
          .index_size_bytes = 8,
          .level = 1,
          .holders = {{9}}};
}

TEST(StoredFormats, DecodesSavedTimes) {
  check_record("clock", SavedTimeRecord{.time = kStart});
  check_record("clock_with_gaps", SavedTimeRecord{.time = kStart + 2s, .gaps = {{kStart, kStart + 1s}}});
  check_record("clock_with_downtime", SavedTimeRecord{.time = kStart, .downtime = 1min});
  check_record("converted_clock", SavedTimeRecord{.time = kStart, .is_converted = true});
  check_record("running_time", RunningTime{.end = kStart + 2s, .gaps = {{kStart, kStart + 1s}}, .writer = {7}});
}

TEST(StoredFormats, DecodesTopologyRecords) {
  check_record("identity", NodeIdentity{.cluster = {1}, .name = "n", .role = NodeRole::kMerger, .disk = {3}});
  check_record("node", NodeRecord{.name = "n",
                                  .address = "h:1",
                                  .role = NodeRole::kCoordinator,
                                  .zone = "z",
                                  .machine = "m",
                                  .incarnation = {4},
                                  .disk = {5}});
  check_record("node_with_boot_id", NodeRecord{.name = "n", .boot_id = "b", .is_single_machine = true});
  check_record("node_state", NodeStateRecord{.name = "n", .state = NodeState::kLost});
  check_record(
      "node_state_readmitted",
      NodeStateRecord{.name = "n", .state = NodeState::kRemoved, .is_readmitted = true, .removed_disks = {{3}}});
  const EpochMember member{.node = {.name = "a", .address = "a:1"}, .incarnation = {7}, .disk = {8}};
  check_record(
      "partition",
      PartitionRecord{.id = {1},
                      .assignees = {member.node},
                      .standbys = {{"b", "b:1"}},
                      .lost_nodes = {"c"},
                      .last_claimed_epoch = {3},
                      .epochs = {{.number = {2}, .base_index = 10, .checkpoint_index = 12, .members = {member}}},
                      .claimant = {4},
                      .trim_index = 5});
}

TEST(StoredFormats, DecodesStoryRecords) {
  check_record("story", StoryRecord{.story = make_story(),
                                    .state = StoryState::kActive,
                                    .shards = {make_shard(20)},
                                    .retention = 1h,
                                    .expired_through = kStart + 1s,
                                    .deleted_at = kStart + 2s,
                                    .handoffs = {{.sources = {make_shard(21)}, .successors = {make_shard(22)}}},
                                    .target_shard_count = 5,
                                    .min_shard_count = 6,
                                    .is_shard_count_pinned = true});
  check_record("registry_entry",
               RegistryEntry{.story = kStory, .path = "c/s", .acceptance_window = 1ms, .is_deletion = true});
  check_record("cursor", ReadPosition{.timestamp = kStart, .story = "c/s", .operation_id = "id"});

  const keeper::ShardRecord shard{.story = make_story(),
                                  .shard = make_shard(20),
                                  .state = ShardState::kEnded,
                                  .floor = kStart + 1s,
                                  .min_stamp = kStart + 2s,
                                  .highest_timestamp = kStart + 3s,
                                  .trimmed_through = kStart + 4s,
                                  .skipped_ids_through = kStart + 5s,
                                  .prefetched_ids_through = kStart + 6s,
                                  .changed_at = kStart + 7s,
                                  .predecessors = {{.shard = make_shard(21), .highest_timestamp = kStart + 8s}},
                                  .successors = {make_shard(22)}};
  EXPECT_EQ(serialize(*deserialize<keeper::ShardRecord>(load_sample("shard", serialize(shard)))), serialize(shard));
}

TEST(StoredFormats, DecodesCatalogRecords) {
  check_record("catalog",
               CatalogHead{.expired_through = kStart, .merged_through = kStart + 1s, .extents = {make_extent()}});
  check_record("manifest_page", Manifest{.story = kStory, .extents = {make_extent()}});
  check_record("file_table",
               SegmentFileTable{.file = {1},
                                .holders = {{2}},
                                .merged_at = kStart,
                                .compaction_count = 3,
                                .content_size_bytes = 4,
                                .content_checksum = 5,
                                .entries = {{.story = kStory, .extent = make_extent(), .source_file = {6}}}});
}

TEST(StoredFormats, DecodesRecordsForRecovery) {
  check_record("recovered_cluster",
               ClusterRecord{.id = {1}, .recoveries = {{2}, {3}}, .pending_recovery = RecoveryId{4}});
  check_record("recovered_identity", NodeIdentity{.cluster = {1}, .name = "n", .recoveries = {{2}, {3}}});
  check_record("mirror_object", MirrorObject{.position = {.generation = 1, .revision = {3}},
                                             .base_revision = {2},
                                             .values = {{"key", "value"}},
                                             .deleted_keys = {"deleted"}});
  check_record("recorded_epochs", RecordedEpochs{.sequence = 1, .partitions = {{{2}, {.id = {2}, .trim_index = 3}}}});
  check_record("commit_mark", CommitMark{.epoch = {1}, .leader = {2}, .index = 3});
  check_record("file_table_with_stories", SegmentFileTable{.file = {1}, .stories = {make_story()}});
}

TEST(StoredFormats, DecodesRecordsOfALoss) {
  check_record("reopened_partition", PartitionRecord{.id = {1},
                                                     .epochs = {{.number = {2}, .has_wal_progress = true}},
                                                     .accepted_loss_epoch = {3},
                                                     .unrepaired_epoch = {4},
                                                     .salvage_number = 5});
  check_record("lost_catalog",
               CatalogHead{.extents = {make_lost_extent(kStart, kStart + 1s)}, .lost_through = kStart + 1s});
  const keeper::ShardRecord shard{.is_suspended = true,
                                  .lost_range = {kStart, kStart + 1s},
                                  .lost_through = kStart + 2s,
                                  .accepted_loss_through = kStart + 3s};
  EXPECT_EQ(serialize(*deserialize<keeper::ShardRecord>(load_sample("lost_shard", serialize(shard)))),
            serialize(shard));
}

TEST(StoredFormats, DecodesSegment) {
  const EncodedSegment current = encode_segment(kStory, kStart, kStart + 1s, kEvents, build_id_section(kEvents));
  const std::string segment = load_sample("segment", current.bytes);
  const auto index = unseal_record<SegmentIndex>(load_sample("segment_index", seal_record(current.index)));
  const BlockRead read = plan_block_reads(*index, {}).at(0);
  const auto records = decode_block_read(read, segment.substr(0, read.ranges.at(0).size_bytes), {});
  std::string expected_records;
  for (const EventView& event : kEvents) append_event_record(expected_records, event);
  EXPECT_EQ(*records, expected_records);
  const ByteRange ids = index->id_sections.at(0).bytes;
  std::vector<IdLocation> locations;
  decode_id_sections(segment.substr(ids.offset, ids.size_bytes), locations);
  const std::string section = build_id_section(kEvents);
  EXPECT_EQ(load_sample("id_section_2", section), section);
  std::vector<IdLocation> expected_locations;
  decode_id_sections(section, expected_locations);
  for (IdLocation& location : expected_locations) location = {location.key, location.timestamp};
  EXPECT_TRUE(std::ranges::is_permutation(locations, expected_locations));
}

TEST(StoredFormats, DecodesArchiveRecords) {
  const SegmentFileEntry entry{.story = kStory, .extent = make_extent()};
  check_record("unconfirmed_archive", ArchiveRecord{.marker_key = "markers/1", .unconfirmed_writer = DiskId{2}});
  check_record("file_summary", FileSummary{.entries = {entry}, .id_sections = {"ids"}});
  check_record("page_summary", FileSummary{.entries = {entry}, .id_sections = {""}, .manifests = "page"});
  check_record("archive_scrub",
               ArchiveScrubState{.story = {3}, .verified_through = kStart, .losses = {{entry, "c/s"}}});
}

TEST(StoredFormats, DecodesWalFile) {
  const std::string content(1000, 'x');
  std::string current_blocks;
  append_compressed_blocks(current_blocks, content);
  const std::string blocks = load_sample("compressed_blocks", current_blocks);
  EXPECT_EQ(*decompress_blocks(blocks, content.size()), content);

  const WalRecord record{.partition = {1},
                         .epoch = {2},
                         .index = 5,
                         .clock = kStart,
                         .commit_index = 4,
                         .payload_checksum = compute_hash64(blocks),
                         .payload_size = static_cast<uint32_t>(blocks.size()),
                         .type = WalRecordType::kSnapshotEntry,
                         .encoding = WalEncoding::kCompressedBlocks};
  const uint64_t salt = compute_wal_file_salt(ClusterId{7}, 8);
  const std::string current_file =
      encode_wal_file_header() + encode_wal_record_header(record, salt, kWalFileHeaderBytes) + blocks;
  const auto scan = scan_wal_file(load_sample("wal_file", current_file), salt);
  EXPECT_EQ(view_bytes(scan->records.at(0).record), view_bytes(record));
}

TEST(StoredFormats, DecodesFrameWithDictionary) {
  std::string record;
  append_event_record(record, kEvents[0]);
  const SharedDictionary current = keeper::build_dictionary(std::vector(4, record), 5);
  const keeper::EventDigest digest{.record_size = static_cast<uint32_t>(record.size()), .is_skipped = 1};
  const std::string body = load_sample(
      "dictionary_section", encode_compressed_events(std::array{digest}, compress_batch(record, current.get())));
  const DictionaryList dictionaries = {
      std::make_shared<ZstdDictionary>(load_sample("dictionary", std::string(current->get_bytes().view())))};
  const keeper::CompressedEvents events = *keeper::parse_compressed_events(body);
  EXPECT_EQ(view_bytes(events.digests.at(0)), view_bytes(digest));
  EXPECT_EQ(*decompress_zstd_frame(events.frames[0], kKiB, find_frame_dictionary(events.frames[0], dictionaries)),
            record);
}

void check_wal_progress(std::string_view sample_name) {
  Simulator simulator;
  SimulatedMachine& machine = simulator.get_machine("keeper");
  SimulatedProcess& process = machine.start_process();
  WalProgress& current = process.emplace<WalProgress>(process, "/current", ClusterId{7});
  current.add_record({.partition = {1}, .epoch = {2}, .index = 5});
  current.start_incarnation({3}, [] {});
  simulator.run_for(1s);
  ASSERT_TRUE(current.store_stop_mark());
  constexpr size_t kSlotBytes = 72;
  std::string content =
      load_sample(sample_name, machine.get_disk().find_file("/current")->get_content().substr(0, kSlotBytes));
  content.resize(192 * kKiB);
  ASSERT_TRUE(write_file_atomically(process.get_file_system(), "/stored", content));
  WalProgress& stored = process.emplace<WalProgress>(process, "/stored", ClusterId{7});
  stored.load_file([] {});
  simulator.run_for(1s);
  EXPECT_TRUE(stored.covers_incarnation({3}));
  EXPECT_EQ(stored.get_log_end({1}, {2}), 5);
}

TEST(StoredFormats, DecodesWalProgress) { check_wal_progress("wal_progress_slot"); }

TEST(StoredFormats, DecodesWalProgressOfVersion2) { check_wal_progress("wal_progress_slot_2"); }

TEST(StoredFormats, DecodesEmptyTails) { check_record("empty_tails", EmptyTailList{{{kStory, kStart, kStart + 1s}}}); }

TEST(StoredFormats, DecodesSpool) {
  EXPECT_EQ(*client::decode_spool_header(load_sample("spool_header", "")), (client::SpoolHeader{"c/s", kStory, 9, 0}));
  std::string frame;
  client::encode_spool_frame(kEvents[0], 9, frame);
  EXPECT_EQ(client::decode_spool_frames(SharedBytes(load_sample("spool_frame", frame)), 9).events.at(0).view,
            kEvents[0]);
}

TEST(StoredFormats, DecodesSpoolOfVersion3) {
  const client::SpoolHeader header{"c/s", kStory, 9, 12, kStart, 11};
  EXPECT_EQ(*client::decode_spool_header(load_sample("spool_header_3", client::encode_spool_header(header))), header);
  std::string horizon_frame;
  client::encode_horizon_frame(kStart, 9, horizon_frame);
  std::string frame;
  client::encode_spool_frame(kEvents[0], 9 + horizon_frame.size(), frame);
  const client::SpoolChunk chunk =
      client::decode_spool_frames(SharedBytes(load_sample("spool_horizon_frame", horizon_frame + frame)), 9);
  EXPECT_EQ(chunk.events.at(0).view, kEvents[0]);
  EXPECT_EQ(chunk.events.at(0).start_offset, 9);
  EXPECT_EQ(chunk.events.at(0).retry_horizon, kStart);
}

TEST(StoredFormats, DecodesSpoolOfVersion2) {
  EXPECT_EQ(*client::decode_spool_header(load_sample("spool_header_2", "")),
            (client::SpoolHeader{"c/s", kStory, 9, 12}));
  std::string frame;
  client::encode_story_frame({"c/s", kStory}, 9, frame);
  const client::SpoolStory story =
      client::decode_spool_frames(SharedBytes(load_sample("spool_story_frame", frame)), 9).story.value();
  EXPECT_EQ(story.path, "c/s");
  EXPECT_EQ(story.id, kStory);
}

TEST(StoredFormats, KeepsHashesOfIdsAndContent) {
  std::string hashes;
  for (const EventView& event : kEvents) {
    hashes.append(view_bytes(compute_id_fingerprint(event.operation_id)))
        .append(view_bytes(compute_content_checksum(event)));
  }
  EXPECT_EQ(load_sample("hashes", hashes), hashes);
}

TEST(StoredFormats, WritesTheSameIdFile) {
  Simulator simulator;
  FileSystem& file_system = simulator.start_process("merger").get_file_system();
  const auto locations = std::make_shared<std::vector<IdLocation>>();
  decode_id_sections(build_id_section(kEvents), *locations);
  ASSERT_TRUE(IdFileDirectory(file_system, "").write_file({{kStory}, {kStart, kStart + 1s}, 9, {}, {locations}}, 0));
  const std::string name = file_system.list_directory("/ids-v2")->at(0);
  std::string bytes = name + *read_file(file_system, "/ids-v2/" + name);
  bytes.erase(bytes.find_last_not_of('\0') + 1);
  EXPECT_EQ(load_sample("id_file_2", bytes), bytes);
}

// Until an upgrade is finalized, the previous release must read what these writers produce, so other bytes need a
// gate; see StoredFormat. The tests above do the same for id sections and id files.
void check_written_bytes(std::string_view name, const std::string& bytes) {
  EXPECT_EQ(load_sample(name, bytes), bytes) << name;
}

TEST(WrittenFormats, WalIsUnchanged) {
  const WalRecord record{{1}, {2}, 5, kStart, 4, compute_hash64("x"), 1, WalRecordType::kSnapshotEntry};
  check_written_bytes("written_wal", encode_wal_file_header(kBaseClusterVersion) +
                                         encode_wal_record_header(record, compute_wal_file_salt({7}, 8), 24));
  Simulator simulator;
  SimulatedMachine& machine = simulator.get_machine("keeper");
  SimulatedProcess& process = machine.start_process();
  WalProgress& progress = process.emplace<WalProgress>(process, "/progress", ClusterId{7});
  progress.add_record(record);
  progress.start_incarnation({3}, [] {});
  simulator.run_for(1s);
  ASSERT_TRUE(progress.store_stop_mark());
  // It omits the checksum and the birth time, which depend on the simulated disk.
  const std::string slot(machine.get_disk().find_file("/progress")->get_content().substr(0, 72));
  check_written_bytes("written_wal_progress", slot.substr(8, 16) + slot.substr(32));
}

TEST(WrittenFormats, LogEntryIsUnchanged) {
  const keeper::EventDigest digest{{1, 2}, 3, 4, 0, 1, 1, 5, 6};
  keeper::EntryBuilder builder;
  const std::string body = encode_grouped_events(std::array{keeper::EventGroup{7, 1}}, std::array{digest}, "frames");
  builder.add_section({keeper::SectionType::kGroupedEvents, {20}, SharedBytes(body), kStart});
  check_written_bytes("written_log_entry", std::string(builder.take_content().payload.view()));
}

TEST(WrittenFormats, BlockAndPackKeyAreUnchanged) {
  const EncodedSegment segment = encode_segment(kStory, kStart, kStart + 1s, kEvents, build_id_section(kEvents));
  const SegmentBlock& block = segment.index.row_groups.at(0).blocks.at(0);
  const std::string bytes = segment.bytes.substr(block.bytes.offset, block.bytes.size_bytes);
  // The compressed bytes depend on the version of zstd.
  check_written_bytes("written_block_headers", *decompress_zstd_frame(bytes.substr(0, block.header_size_bytes), kKiB));
  check_written_bytes("written_block_payloads", *decompress_zstd_frame(bytes.substr(block.header_size_bytes), kKiB));
  Extent pack = make_extent();
  pack.pack_story = kStory;
  pack.pack_generation = 2;
  check_written_bytes("written_pack_key", make_pack_key(pack));
}

TEST(WrittenFormats, SpoolAndClaimEventAreUnchanged) {
  std::string frame;
  client::encode_spool_frame(kEvents[0], 9, frame);
  check_written_bytes("written_spool", client::encode_spool_header({"c/s", kStory, 9, 12, kStart, 11}) + frame);
  const ClaimRecord claim{.id = "job", .owner = "a", .generation = 1, .nonce = "n", .taken_at = kStart, .lease = 1s};
  check_written_bytes("written_claim_event", encode_claim_event({ClaimEventType::kRenewal, claim}, "id", kStart + 1s));
}

TEST(StoredFormats, NewerFormatIsNotReportedAsDamage) {
  std::string record = serialize_versioned(SegmentIndex());
  record.front() = kBaseClusterVersion + 1;
  EXPECT_EQ(unseal_record<SegmentIndex>(seal_bytes(record)).error().code, ErrorCode::kIncompatibleVersion);
  std::string spool_header = client::encode_spool_header({"c/s", kStory});
  ++spool_header.at(7);  // The version, and the checksum that it seeds.
  ++spool_header.at(8);
  EXPECT_EQ(client::decode_spool_header(spool_header).error().code, ErrorCode::kIncompatibleVersion);
  EXPECT_EQ(keeper::parse_entry_payload("\x02").error().code, ErrorCode::kIncompatibleVersion);
}

}  // namespace
}  // namespace storylog
