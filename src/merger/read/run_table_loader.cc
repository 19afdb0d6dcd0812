#include "merger/read/run_table_loader.h"

#include "core/coverage.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

constexpr size_t kCapacityBytes = 64 * kMiB;
constexpr size_t kEntryOverheadBytes = 200;
constexpr size_t kMaxArchiveLoadCount = 32;
// More would only queue at a holder's disk, ahead of the reads of repairs.
constexpr size_t kMaxMergedLoadCount = 4;
constexpr size_t kDerivationConcurrency = 2;
// Of the compressed tables of a segment's parts. Reading the segment then costs little more than merging them.
constexpr size_t kMaxDerivedBytes = 8 * kMiB;
// This much is fetched together with the index, which is often the table or the whole segment.
constexpr uint64_t kReadAheadBytes = 16 * kKiB;

struct SegmentTail {
  SegmentIndex index;
  std::string run_table;  // Empty if it needs another read.
};

Result<SegmentTail> decode_tail(StoryId story, const Extent& extent, std::string bytes) {
  Result<SegmentIndex> index = decode_segment_index(bytes, story, extent);
  if (!index) return index.error();
  const uint64_t offset = extent.bytes.size_bytes - bytes.size();
  const ByteRange range = index->run_table;
  Result<std::string> table = std::string();
  if (range.size_bytes > 0 && range.offset >= offset) {
    table = verify_run_table(std::string(get_section(bytes, {range.offset - offset, range.size_bytes})));
  } else if (offset == 0) {
    table = read_run_table(std::array{EncodedSegment{std::move(bytes), extent.index_size_bytes, *index}});
  }
  if (!table) return table.error();
  return SegmentTail{std::move(*index), std::move(*table)};
}

}  // namespace

Result<std::string> verify_run_table(std::string bytes) {
  if (auto valid = verify_sealed_bytes(bytes); !valid) return valid.error();
  return bytes;
}

RunTableLoader::RunTableLoader(Runtime& runtime, SegmentFetcher& fetcher)
    : runtime_(runtime),
      fetcher_(fetcher),
      tables_(kCapacityBytes),
      archive_loads_(kMaxArchiveLoadCount),
      merged_loads_(kMaxMergedLoadCount),
      merge_pool_(runtime.create_worker_pool("run-table", kThreadCount)) {}

void RunTableLoader::load_table(StoryId story, const Extent& extent, Timestamp end, Callback<std::string> callback) {
  end = std::min(end, extent.end);
  if (!extent.file || end <= extent.empty_through)
    return post_result(runtime_, std::move(callback), encode_run_table({}));
  const Key key(extent.file, extent.bytes.offset, end);
  if (const SharedBytes* cached = tables_.find(key))
    return runtime_.post_task(
        [callback = std::move(callback), table = *cached] { callback(std::string(table.view())); });
  const auto send_request = [=, this](const Callback<std::string>& on_loaded) {
    fetch_table(story, extent, end, [this, key, on_loaded](const Result<std::string>& table) {
      if (table) tables_.insert(key, SharedBytes(std::string(*table)), table->size() + kEntryOverheadBytes);
      on_loaded(table);
    });
  };
  (extent.is_archived() ? archive_loads_ : merged_loads_).join_request(key, send_request, std::move(callback));
}

void RunTableLoader::fetch_table(StoryId story, const Extent& extent, Timestamp end,
                                 const Callback<std::string>& callback) {
  const auto on_fetched = [=, this](const Result<SegmentTail>& tail) {
    if (!tail) return callback(tail.error());
    if (end == extent.end && !tail->run_table.empty()) return callback(tail->run_table);
    if (end < extent.end || tail->index.run_table.size_bytes == 0)
      return derive_table(extent, tail->index, end, callback);
    fetcher_.fetch_ranges<std::string>(extent, {tail->index.run_table}, verify_run_table, callback);
  };
  const uint64_t size_bytes = std::min(extent.bytes.size_bytes, extent.index_size_bytes + kReadAheadBytes);
  fetcher_.fetch_ranges<SegmentTail>(extent, {{extent.bytes.size_bytes - size_bytes, size_bytes}},
                                     std::bind_front(decode_tail, story, extent), on_fetched);
}

void RunTableLoader::derive_table(const Extent& extent, const SegmentIndex& index, Timestamp end,
                                  const Callback<std::string>& callback) {
  STORYLOG_COVER("merger.run_table_derived");
  const auto reads =
      std::make_shared<const std::vector<BlockRead>>(split_oversized_reads(plan_block_reads(index, {.end = end})));
  const auto tables = std::make_shared<std::vector<std::string>>();
  const auto derived_bytes = std::make_shared<size_t>();
  const auto derive_part = [=, this](size_t read_index, const Callback<void>& on_done) {
    if (*derived_bytes > kMaxDerivedBytes) return post_result(runtime_, on_done, Result<void>());
    const auto decode = [=](const std::string& bytes) { return derive_run_table((*reads)[read_index], bytes, end); };
    fetcher_.fetch_ranges<std::string>(extent, (*reads)[read_index].ranges, decode, [=](Result<std::string> table) {
      if (!table) return on_done(table.error());
      *derived_bytes += table->size();
      tables->push_back(std::move(*table));
      on_done({});
    });
  };
  run_operations(runtime_, reads->size(), kDerivationConcurrency, derive_part, [=, this](const Result<void>& derived) {
    if (!derived) return callback(derived.error());
    *derived_bytes > kMaxDerivedBytes ? callback(std::string()) : merge_tables(std::move(*tables), {}, callback);
  });
}

void RunTableLoader::merge_tables(std::vector<std::string> tables, const EventFilter& filter,
                                  Callback<std::string> callback) {
  merge_pool_->compute_result([tables = std::move(tables), filter] { return merge_run_tables(tables, filter); },
                              std::move(callback));
}

}  // namespace storylog
