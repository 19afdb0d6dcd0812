#include "merger/summary/statistics_reader.h"

#include "core/logging.h"
#include "merger/files/pack_key.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

constexpr size_t kIndexCacheBytes = 64 * kMiB;
constexpr size_t kSectionCacheBytes = 128 * kMiB;
constexpr size_t kEntryOverheadBytes = 256;
constexpr size_t kIndexExpansionFactor = 16;

}  // namespace

StatisticsReader::StatisticsReader(Tiers& tiers)
    : tiers_(tiers), entries_(kIndexCacheBytes), sections_(kSectionCacheBytes) {}

void StatisticsReader::load_index(const Extent& pack, const std::function<void(StatisticsPointer)>& callback) {
  const Entry* entry = entries_.find(pack.file);
  if (entry != nullptr && tiers_.get_monotonic_time() < entry->expiry_time)
    return tiers_.runtime.post_task([callback, statistics = entry->statistics] { callback(statistics); });
  index_loads_.join_request(
      pack.file, std::bind_front(&StatisticsReader::fetch_index, this, pack, kStatisticsPrefixBytes),
      [callback](const Result<StatisticsPointer>& loaded) { callback(loaded ? *loaded : nullptr); });
}

void StatisticsReader::fetch_index(const Extent& pack, uint64_t size_bytes,
                                   const Callback<StatisticsPointer>& callback) {
  const auto fail_load = [this, pack, callback](const Error& error) {
    report_failure(pack, error);
    callback(error);
  };
  const auto on_read = [=, this](Result<std::string> prefix) {
    // A missing object is kNotFound, and a truncated one kDataLoss.
    const Result<uint64_t> sections_offset = prefix ? decode_sections_offset(*prefix) : prefix.error();
    if (!sections_offset) return fail_load(sections_offset.error());
    if (*sections_offset > size_bytes) return fetch_index(pack, *sections_offset, callback);
    Result<StatisticsIndex> index = decode_statistics_index(pack, *prefix);
    if (!index) return fail_load(index.error());
    if (*sections_offset + index->sections_bytes > size_bytes) *prefix = std::string();
    const size_t weight = kEntryOverheadBytes + kIndexExpansionFactor * *sections_offset + prefix->capacity();
    const auto statistics = std::make_shared<const StoredStatistics>(
        StoredStatistics{std::move(*index), *sections_offset, std::move(*prefix), ++load_count_});
    entries_.insert(pack.file, {statistics}, weight);
    callback(statistics);
  };
  tiers_.archive.read_object_ranges(make_pack_key(pack, kStatisticsSuffix), {{0, size_bytes}}, on_read);
}

void StatisticsReader::read_sections(const Extent& pack, const StatisticsPointer& statistics,
                                     const SectionList& sections, const Callback<SharedBytes>& callback) {
  std::vector<ByteRange> ranges;
  SectionsKey key{statistics->load_number, {}};
  for (const ByteRange& section : sections) {
    if (section.size_bytes == 0) continue;
    ranges.push_back({statistics->sections_offset + section.offset, section.size_bytes});
    key.second.push_back(section.offset);
  }
  if (ranges.empty() || !statistics->prefix.empty()) {
    std::string bytes;
    for (const ByteRange& range : ranges) bytes += get_section(statistics->prefix, range);
    return post_result(tiers_.runtime, callback, SharedBytes(std::move(bytes)));
  }
  if (const SharedBytes* bytes = sections_.find(key)) return post_result(tiers_.runtime, callback, *bytes);
  const auto send_request = [=, this](const Callback<SharedBytes>& on_done) {
    tiers_.archive.read_object_ranges(make_pack_key(pack, kStatisticsSuffix), ranges,
                                      [=, this](Result<std::string> read) {
                                        if (!read) {
                                          report_failure(pack, read.error());
                                          return on_done(read.error());
                                        }
                                        const SharedBytes bytes(std::move(*read));
                                        sections_.insert(key, bytes, kEntryOverheadBytes + bytes.size());
                                        on_done(bytes);
                                      });
  };
  section_loads_.join_request(key, send_request, callback);
}

void StatisticsReader::read_object(const Extent& pack, const Callback<std::string>& callback) {
  fetch_index(pack, kStatisticsPrefixBytes, [=, this](const Result<StatisticsPointer>& loaded) {
    if (!loaded) return callback(loaded.error());
    const StoredStatistics& statistics = **loaded;
    if (!statistics.prefix.empty()) return callback(statistics.prefix);
    tiers_.archive.read_object_ranges(make_pack_key(pack, kStatisticsSuffix),
                                      {{0, statistics.sections_offset + statistics.index.sections_bytes}},
                                      [=, this](Result<std::string> object) {
                                        if (!object) report_failure(pack, object.error());
                                        callback(std::move(object));
                                      });
  });
}

void StatisticsReader::report_failure(const Extent& pack, const Error& error) {
  if (is_retryable(error.code)) return;
  entries_.insert(pack.file, {nullptr, tiers_.get_monotonic_time() + tiers_.options.collect_interval},
                  kEntryOverheadBytes);
  if (error.code != ErrorCode::kDataLoss) return;
  const std::string key = make_pack_key(pack, kStatisticsSuffix);
  STORYLOG_LOG(kInfo, "replacing the derived archive object {}: {}", key, error);
  tiers_.archive.delete_derived_object(key);
}

}  // namespace storylog
