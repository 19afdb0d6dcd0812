// Gives every story of a chronicle an archived history, for bench/run_history.py.
// Usage: write_history ARCHIVE_DIRECTORY CHRONICLE DAY_COUNT PACKS_PER_YEAR EVENTS_PER_PACK RUN_DAYS
//                      ETCD_ADDRESS CERTIFICATES
//
// The history starts at each story's creation, which must be DAY_COUNT days ago or earlier. The stories must have no
// events. The packs and manifests are those of the product, but as small as EVENTS_PER_PACK makes them. Event N of a
// story has the operation id "event-N". Ten runs are active at a time, each for RUN_DAYS.
// CERTIFICATES is that directory of a local cluster.
#include <filesystem>
#include <fstream>
#include <future>

#include "bench/events/event_generator.h"
#include "core/logging.h"
#include "core/names.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/catalog_storage.h"
#include "merger/files/file_summary.h"
#include "merger/files/pack_objects.h"
#include "merger/files/prefix_rollup.h"
#include "merger/files/rollup.h"
#include "merger/merger_options.h"
#include "merger/packs/pack_plan.h"
#include "merger/summary/statistics_encoder.h"
#include "metadata/etcd/etcd_store.h"
#include "metadata/records.h"
#include "runtime/linux/linux_runtime.h"
#include "storage/id_file/id_location.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

constexpr int64_t kRunCount = 10;
constexpr size_t kThreadCount = 8;

struct HistoryOptions {
  std::filesystem::path archive_directory;
  int64_t pack_count = 0;
  Duration pack_duration{};
  int64_t events_per_pack = 0;
  Duration run_duration{};
};

class StoryHistoryWriter {
 public:
  StoryHistoryWriter(HistoryOptions options, StoryDescriptor story, uint32_t story_index)
      : options_(std::move(options)), story_(std::move(story)), story_index_(story_index) {}

  CatalogRecord write_objects() {
    for (int64_t pack_index = 0; pack_index < options_.pack_count; ++pack_index) {
      write_pack(pack_index);
      while (write_manifests()) {
      }
    }
    if (const Extent* pack = find_prefix_rollup_pack(record_, MergerOptions().collect_interval)) {
      RollupEncoder rollup;
      for (const Extent& extent : record_.extents) rollup.add_records(contents_.at(extent.file).records);
      write_file(make_pack_key(*pack, kPrefixRollupSuffix), encode_prefix_rollup(rollup.get_records()));
    }
    return record_;
  }

 private:
  // What a manifest's derived parts are made of.
  struct ExtentContent {
    std::string run_table;
    std::string records;  // They include the last event of each kind and run.
    std::string statistics;
  };

  std::string make_records(int64_t pack_index) {
    const Timestamp start = story_.created_at + pack_index * options_.pack_duration;
    const int64_t first_run = (start - story_.created_at) / options_.run_duration * kRunCount;
    std::string records;
    for (int64_t index = 0; index < options_.events_per_pack; ++index) {
      const int64_t number = pack_index * options_.events_per_pack + index;
      const bench::PayloadHeader header{static_cast<uint32_t>(first_run + number % kRunCount),
                                        static_cast<uint64_t>(number / kRunCount)};
      const NewEvent event = generator_.generate_event(story_index_, header).event;
      append_event_record(records, {start + options_.pack_duration / options_.events_per_pack * index,
                                    fmt::format("event-{}", number), event.kind, event.run_id, event.payload});
    }
    return records;
  }

  void write_pack(int64_t pack_index) {
    std::string records = make_records(pack_index);
    std::vector<EventView> events;
    for (const EventView event : EventRecords(records)) events.push_back(event);
    const Timestamp end = story_.created_at + (pack_index + 1) * options_.pack_duration;
    EncodedSegment segment = encode_segment(story_.id, record_.merged_through, end, events, build_id_section(events));
    std::string run_table = *read_run_table({&segment, 1});
    const Extent source{.start = segment.index.start, .end = segment.index.end};
    const Extent extent =
        write_files(encode_pack(story_, {&source, 1}, {segment}, kPermanentGeneration, make_file_id()));
    STORYLOG_CHECK(append_extent(record_, extent));
    contents_[extent.file] = {std::move(run_table), std::move(records),
                              write_statistics(extent, *encode_pack_statistics(extent, {&segment, 1}))};
  }

  // Returns whether any were due.
  bool write_manifests() {
    const std::vector<PackPlan> plans = plan_packs(record_, {}, [](const Extent& /*extent*/) { return false; });
    for (const PackPlan& plan : plans) {
      STORYLOG_CHECK(plan.is_manifest);
      Manifest manifest{story_.id, plan.sources};
      std::vector<std::string> tables;
      tables.reserve(manifest.extents.size());
      std::string records;
      std::vector<std::string> statistics;
      for (const Extent& extent : manifest.extents) {
        const ExtentContent content = std::move(contents_.extract(extent.file).mapped());
        tables.push_back(content.run_table);
        records += content.records;
        statistics.push_back(content.statistics);
      }
      manifest.run_table = *merge_run_tables(tables);
      const Extent extent = write_files(encode_manifest_pack(manifest, make_file_id()));
      STORYLOG_CHECK(replace_with_pack(record_, plan.sources, extent));
      RollupEncoder rollup;
      rollup.add_records(records);
      write_file(make_pack_key(extent, kRollupSuffix), rollup.encode_object(extent));
      contents_[extent.file] = {
          manifest.run_table, rollup.get_records(),
          write_statistics(extent, *encode_manifest_statistics(extent, manifest.extents, statistics))};
    }
    return !plans.empty();
  }

  std::string write_statistics(const Extent& extent, std::string object) const {
    if (has_stored_statistics(extent)) write_file(make_pack_key(extent, kStatisticsSuffix), object);
    return object;
  }

  Extent write_files(const EncodedUpload& upload) const {
    const Extent& extent = upload.get_first_extent();
    write_file(make_archive_key(extent), upload.bytes);
    write_file(make_summary_key(extent), upload.summary_bytes);
    return extent;
  }

  // An ObjectStore would fsync each of a million files.
  void write_file(const std::string& key, const std::string& bytes) const {
    const std::filesystem::path path = options_.archive_directory / key;
    std::filesystem::create_directories(path.parent_path());
    STORYLOG_CHECK(std::ofstream(path) << bytes << std::flush, "cannot write path={}", path.string());
  }

  SegmentFileId make_file_id() { return SegmentFileId{compute_hash64(view_bytes(++file_count_), story_.id.value)}; }

  const HistoryOptions options_;
  const StoryDescriptor story_;
  const uint32_t story_index_;
  bench::EventGenerator generator_;
  CatalogRecord record_;
  std::map<SegmentFileId, ExtentContent> contents_;  // Of the record's extents.
  uint64_t file_count_ = 0;
};

template <typename T, typename Operation>
T wait_for_result(LinuxRuntime& runtime, const Operation& start_operation) {
  std::optional<Result<T>> result;
  start_operation([&](Result<T> value) {
    result = std::move(value);
    runtime.stop();
  });
  runtime.run();
  STORYLOG_CHECK(result.value().has_value(), "etcd failed: {}", result->error());
  return std::move(*result.value());
}

std::vector<StoryDescriptor> list_stories(LinuxRuntime& runtime, MetadataStore& metadata,
                                          const std::string& chronicle) {
  const auto listing = wait_for_result<KeyListing>(
      runtime, [&](auto callback) { metadata.list_keys(make_story_key(chronicle + "/"), callback); });
  std::vector<StoryDescriptor> stories;
  for (const KeyValue& entry : listing.entries) {
    const StoryDescriptor story = decode_record<StoryRecord>(entry.key, entry.value)->story;
    if (!is_registry_path(story.path)) stories.push_back(story);
  }
  return stories;
}

void write_history(const HistoryOptions& options, const std::string& chronicle, const EtcdOptions& etcd) {
  LinuxRuntime runtime;
  const auto metadata = create_etcd_store(runtime, runtime.get_tcp_network(), etcd);
  STORYLOG_CHECK(metadata.has_value(), "{}", metadata.error());
  const std::vector<StoryDescriptor> stories = list_stories(runtime, **metadata, chronicle);
  std::vector<CatalogRecord> records(stories.size());
  std::atomic<uint32_t> next_index = 0;
  std::vector<std::future<void>> threads(kThreadCount);
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (uint32_t index = next_index++; index < stories.size(); index = next_index++)
        records[index] = StoryHistoryWriter(options, stories[index], index).write_objects();
    });
  }
  for (std::future<void>& thread : threads) thread.get();
  for (size_t index = 0; index < stories.size(); ++index) {
    const auto has_record = [&] {
      const auto read_record = [&](auto callback) {
        (*metadata)->get_key(make_catalog_key(stories[index].id), callback);
      };
      return wait_for_result<std::optional<KeyValue>>(runtime, read_record).has_value();
    };
    STORYLOG_CHECK(!has_record(), "story {} already has a catalog record", stories[index].path);
    const auto revision = wait_for_result<std::optional<Revision>>(runtime, [&](auto callback) {
      (*metadata)->commit_transaction(make_catalog_write(stories[index].id, {}, records[index]).transaction, callback);
    });
    // The condition of a hedged transaction fails if its first attempt has committed.
    STORYLOG_CHECK(revision || has_record(), "cannot write the catalog record of story {}", stories[index].path);
  }
}

}  // namespace
}  // namespace storylog

int main(int argument_count, char** arguments) {
  STORYLOG_CHECK(argument_count == 9, "see the usage in " __FILE__);
  const int64_t packs_per_year = std::stoll(arguments[4]);
  const storylog::HistoryOptions options{arguments[1], std::stoll(arguments[3]) * packs_per_year / 365,
                                         storylog::Duration(std::chrono::days(365)) / packs_per_year,
                                         std::stoll(arguments[5]), std::chrono::days(std::stoll(arguments[6]))};
  storylog::EtcdOptions etcd{.endpoints = {arguments[7]}};
  const std::filesystem::path certificate_directory = arguments[8];
  etcd.tls.ca_file = certificate_directory / "ca.crt";
  etcd.tls.certificate_file = certificate_directory / "node.crt";
  etcd.tls.key_file = certificate_directory / "node.key";
  storylog::write_history(options, arguments[2], etcd);
}
