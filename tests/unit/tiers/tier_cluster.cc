#include "unit/tiers/tier_cluster.h"

#include "client/read/range_reader.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/catalog_storage.h"
#include "schema/protocol/admin_messages.h"

namespace storylog::simulation {
namespace {

bool is_segment_file(const std::pair<const std::string, std::string>& file) {
  return (file.first.ends_with(".segments") && !file.first.starts_with("/data/uploads/")) ||
         file.first.ends_with(".pack");
}

}  // namespace

TierCluster::TierCluster() {
  scenario_.node_options.data_directory = "/data";
  options_ = {
      .merge_after = 500ms, .archive_after = 2s, .archive_grace = 1s, .repair_after = 5s, .collect_interval = 5s};
}

void TierCluster::start_cluster(const StorySettings& settings) {
  cluster_.emplace(simulator_, scenario_, workload_);
  SimulatedProcess& process = simulator_.start_process("client");
  session_ = &process.emplace<Session>(process, cluster_->get_coordinators());
  simulator_.run_for(3s);
  ASSERT_TRUE(wait_for_result<StorySummary>([&](auto callback) {
    session_->call_coordinator(CreateStoryRequest{kStoryPath, settings}, 1min, callback);
  }));
  layout_ = *wait_for_result<StoryLayout>([&](auto callback) { session_->resolve_story({kStoryPath}, 10s, callback); });
  writer_ = &process.emplace<StoryWriter>(*session_, kStoryPath, StoryWriterOptions{});
}

void TierCluster::append_events(size_t event_count, size_t payload_bytes, bool is_compressible) {
  std::map<Timestamp, std::string> records;
  for (size_t index = 0; index < event_count; ++index) {
    std::string payload = fmt::format("{:.<{}}", expected_records_.size() + index, is_compressible ? payload_bytes : 1);
    while (payload.size() < payload_bytes) payload += view_bytes(session_->get_runtime().generate_random());
    writer_->append_event({payload}, [&records, payload](const AppendResult& result) {
      ASSERT_TRUE(result) << result.error().message;
      append_event_record(records[result->timestamp], {result->timestamp, result->operation_id, "", "", payload});
    });
  }
  ASSERT_TRUE(simulator_.run_until([&] { return records.size() == event_count; }));
  for (const auto& [timestamp, record] : records) expected_records_ += record;
  end_ = records.rbegin()->first + 1ns;
}

Result<std::string> TierCluster::replay_story(ReplayOptions options) {
  options.start = decode_event_record(expected_records_.data()).timestamp;
  RangeReader reader(*session_, std::vector<std::string>{kStoryPath}, options);
  std::string records;
  while (true) {
    const Result<EventBatch> batch = wait_for_result<EventBatch>([&](auto callback) { reader.read_batch(callback); });
    if (!batch) return batch.error();
    for (const Event& event : batch->events) {
      append_event_record(records, {event.timestamp, event.operation_id, event.kind, event.run_id, event.payload});
    }
    if (!batch->verdict) continue;
    EXPECT_TRUE(batch->verdict->complete);
    return records;
  }
}

void TierCluster::expect_all_events(std::optional<Tier> tier) {
  for (const uint32_t page_bytes : {300, 1 << 20}) {
    const Result<std::string> records = replay_story({.tier = tier, .page_bytes = page_bytes});
    ASSERT_TRUE(records) << records.error().message;
    EXPECT_TRUE(*records == expected_records_);
  }
}

std::optional<ErrorCode> TierCluster::get_replay_error(std::optional<Tier> tier) {
  const Result<std::string> records = replay_story({.tier = tier});
  return records ? std::nullopt : std::optional(records.error().code);
}

CatalogRecord TierCluster::get_catalog_record() {
  const StoryId story = layout_.story.id;
  return *decode_catalog_listing(story, simulator_.get_metadata().list_keys(make_catalog_key(story)))->record;
}

void TierCluster::wait_until_merged() {
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= end_; }));
  for (int attempt = 0; get_replay_error(Tier::kKeeper) != ErrorCode::kNotFound; ++attempt) {
    ASSERT_LT(attempt, 100);
    simulator_.run_for(100ms);
  }
}

void TierCluster::wait_until_archived() {
  for (int attempt = 0; get_archived_through(get_catalog_record()) < end_ || count_merged_files() > 0; ++attempt) {
    ASSERT_LT(attempt * 500ms, 1min + 2 * options_.archive_grace);
    simulator_.run_for(500ms);
  }
}

std::vector<Host*> TierCluster::list_mergers() {
  std::vector<Host*> mergers;
  for (Host& host : cluster_->get_hosts()) {
    if (host.role == NodeRole::kMerger) mergers.push_back(&host);
  }
  return mergers;
}

Host& TierCluster::find_owner() {
  return *std::ranges::find(cluster_->get_hosts(), layout_.mergers.front().name, &Host::get_name);
}

std::vector<Host*> TierCluster::list_holders() {
  const std::string path = "/data/segments/" + format_segment_file_name(get_catalog_record().extents.at(0).file);
  std::vector<Host*> mergers = list_mergers();
  std::erase_if(mergers, [&](Host* merger) { return !merger->machine.get_disk().find_file(path); });
  return mergers;
}

size_t TierCluster::count_merged_files() {
  size_t file_count = 0;
  for (Host* merger : list_mergers()) {
    file_count += std::ranges::count_if(merger->machine.get_disk().take_snapshot().files, is_segment_file);
  }
  return file_count;
}

size_t TierCluster::count_archive_objects() {
  return std::ranges::count_if(simulator_.get_object_store().get_objects(), is_segment_file);
}

void TierCluster::damage_files(Host& merger, const std::function<void(std::string&)>& damage) {
  merger.machine.kill_processes();
  DiskImage image = merger.machine.get_disk().take_snapshot();
  for (auto& file : image.files) {
    if (is_segment_file(file)) damage(file.second);
  }
  merger.machine.get_disk().restore_snapshot(image);
}

}  // namespace storylog::simulation
