// Measures how long a merger with empty caches takes to locate a timestamp in a very long story.
// Usage: catalog_benchmark NEW_DIRECTORY [SEGMENT_COUNT]
//
// The manifests are real objects in a directory archive; the segments are not written. The catalog record is
// held in memory, so a cluster adds one etcd read.
#include <algorithm>
#include <random>

#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/segment_locator.h"
#include "merger/files/archive.h"
#include "merger/packs/pack_plan.h"
#include "runtime/linux/linux_runtime.h"
#include "storage/object_store/directory_object_store.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr StoryId kStory{1};
constexpr Duration kYear = 365 * 24h;
// The permanent packs of a story with about 1,000 events/s for a year.
constexpr int64_t kDefaultSegmentCount = 100'000;
constexpr size_t kLookupCount = 1000;

class MemoryMetadataStore final : public MetadataStore {
 public:
  void get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override { callback(entries_[key]); }
  void get_keys(const std::vector<std::string>& /*keys*/, Callback<KeyLookups> /*callback*/) override {
    STORYLOG_CHECK(false);
  }
  void list_keys(const std::string& /*prefix*/, Callback<KeyListing> /*callback*/) override { STORYLOG_CHECK(false); }
  void commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) override {
    for (const auto& [key, value] : transaction.writes) put_key(key, value.value());
    callback(Revision{1});
  }
  std::unique_ptr<MetadataWatch> watch_keys(const std::string& /*prefix*/, Revision /*revision*/,
                                            Callback<std::vector<KeyChange>> /*callback*/) override {
    return nullptr;
  }
  void put_key(const std::string& key, const std::string& value) { entries_[key] = KeyValue{key, value, Revision{1}}; }

 private:
  std::map<std::string, std::optional<KeyValue>> entries_;
};

class CatalogBenchmark {
 public:
  explicit CatalogBenchmark(const std::string& directory)
      : store_(create_directory_object_store(runtime_.get_file_system(), directory, runtime_.generate_random())) {
    const PeriodicTimer timer(runtime_, 100ms, [this] { runtime_.stop(); });
    for (int attempt = 0; attempt < 100 && !archive_.get_status(); ++attempt) runtime_.run();
    STORYLOG_CHECK(archive_.get_status(), "{}", archive_.get_status().error());
  }

  void build_catalog(int64_t segment_count) {
    std::mt19937_64 random(segment_count);
    for (int64_t index = 1; index <= segment_count; ++index) {
      const Timestamp start = record_.merged_through;
      append_extent(record_, {.start = start,
                              .end = start + kYear / segment_count,
                              .empty_through = start,
                              .file = SegmentFileId{random()},
                              .bytes = {0, random() % (64 * kMiB)},
                              .pack_story = kStory,
                              .pack_generation = kPermanentGeneration});
      if (record_.extents.size() == kMaxEditedExtentCount || index == segment_count) write_manifests();
    }
    const std::string head = seal_record(CatalogHead{{}, record_.merged_through, record_.extents});
    metadata_.put_key(make_catalog_key(kStory), head);
    fmt::print("segment_count={} record_extent_count={} record_bytes={} manifest_levels={}\n", segment_count,
               record_.extents.size(), head.size(), record_.extents.front().level);
  }

  void measure_lookups() {
    std::vector<double> milliseconds;
    while (milliseconds.size() < kLookupCount) {
      const Timestamp timestamp(Duration(runtime_.generate_random() % get_nanoseconds(record_.merged_through)));
      Catalog catalog(runtime_, metadata_);
      SegmentLocator locator(catalog, [this](StoryId story, const Extent& extent, const Callback<Manifest>& callback) {
        archive_.read_ranges(extent, {extent.bytes}, [=](const Result<std::string>& bytes) {
          callback(bytes ? decode_manifest(story, *bytes) : bytes.error());
        });
      });
      const MonotonicTime start = runtime_.get_monotonic_time();
      locator.list_segments(kStory, timestamp, Freshness::kCurrent, [&](const Result<SegmentListing>& listing) {
        STORYLOG_CHECK(listing->segments.front().start <= timestamp && timestamp < listing->segments.front().end);
        runtime_.stop();
      });
      runtime_.run();
      milliseconds.push_back((runtime_.get_monotonic_time() - start) / std::chrono::duration<double, std::milli>(1));
    }
    std::ranges::sort(milliseconds);
    fmt::print("lookup_ms: p50={:.2f} p99={:.2f} max={:.2f}\n", milliseconds[kLookupCount / 2],
               milliseconds[kLookupCount * 99 / 100], milliseconds.back());
  }

 private:
  void write_manifests() {
    const auto plan_manifests = [this] { return plan_packs(record_, {}, [](const Extent&) { return false; }); };
    for (std::vector<PackPlan> plans = plan_manifests(); !plans.empty(); plans = plan_manifests()) {
      for (const PackPlan& plan : plans) {
        const EncodedUpload manifest =
            encode_manifest_pack({kStory, plan.sources}, SegmentFileId{runtime_.generate_random()});
        STORYLOG_CHECK(write_upload(*store_, manifest));
        STORYLOG_CHECK(replace_with_pack(record_, plan.sources, manifest.get_first_extent()));
      }
    }
  }

  LinuxRuntime runtime_;
  MemoryMetadataStore metadata_;
  std::unique_ptr<ObjectStore> store_;
  Archive archive_{runtime_, metadata_, store_.get()};
  CatalogRecord record_;
};

}  // namespace
}  // namespace storylog

int main(int argument_count, char** arguments) {
  const int64_t segment_count =
      argument_count > 2 ? std::strtoll(arguments[2], nullptr, 10) : storylog::kDefaultSegmentCount;
  if (argument_count < 2 || segment_count <= 0) {
    fmt::print(stderr, "usage: catalog_benchmark NEW_DIRECTORY [SEGMENT_COUNT]\n");
    return 2;
  }
  storylog::CatalogBenchmark benchmark(arguments[1]);
  benchmark.build_catalog(segment_count);
  benchmark.measure_lookups();
}
