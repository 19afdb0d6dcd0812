#include "merger/summary/statistics.h"

#include <algorithm>

#include "core/bytes.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kMaxIndexBytes = 16 * kMiB;

bool fits_buckets(const StatisticsIndex& index, Duration bucket) {
  return get_bucket_start(index.first_timestamp, bucket) == get_bucket_start(index.last_timestamp, bucket) ||
         (index.cell > 0ns && bucket % index.cell == 0ns);
}

}  // namespace

Result<uint64_t> decode_sections_offset(std::string_view prefix) {
  const auto index_bytes = prefix.size() >= kStatisticsPrefixBytes ? load_value<uint64_t>(prefix.data()) : 0;
  if (index_bytes == 0 || index_bytes > kMaxIndexBytes)
    return make_error(ErrorCode::kDataLoss, "the statistics declare index_bytes={}", index_bytes);
  return sizeof index_bytes + index_bytes;
}

Result<StatisticsIndex> decode_statistics_index(const Extent& pack, std::string_view prefix) {
  const Result<uint64_t> sections_offset = decode_sections_offset(prefix);
  if (!sections_offset) return sections_offset.error();
  Result<StatisticsIndex> index =
      unseal_record<StatisticsIndex>(prefix.substr(0, *sections_offset).substr(sizeof(uint64_t)), kMaxIndexBytes);
  if (index && index->file != pack.file)
    return make_error(ErrorCode::kDataLoss, "the statistics of pack {:016x} describe another one", pack.file);
  if (index && !index->is_omitted && !index->has_all_values)
    return make_error(ErrorCode::kDataLoss, "release 0.5.0 wrote the statistics of pack {:016x}", pack.file);
  return index;
}

std::optional<SectionList> select_sections(const StatisticsIndex& index, const SummaryQuery& query,
                                           const EventFilter& filter) {
  if (index.is_omitted || !fits_buckets(index, query.bucket)) return std::nullopt;
  SectionList sections;
  for (const KindStatistics& kind : index.kinds) {
    if (!filter.kinds.empty() && std::ranges::count(filter.kinds, kind.kind) == 0) continue;
    sections.push_back(kind.groups);
    for (const std::string& path : query.fields) {
      const auto column = kind.columns.find(path);
      if (column == kind.columns.end() && !kind.has_all_paths) return std::nullopt;
      sections.push_back(column == kind.columns.end() ? ByteRange() : column->second);
    }
  }
  return sections;
}

Result<void> add_sections(SummaryTable& table, std::span<const ByteRange> sections, std::string_view bytes,
                          const EventFilter& filter) {
  std::vector<std::string> contents;
  size_t content_bytes = 0;
  for (const ByteRange& section : sections) {
    const std::string_view sealed = bytes.substr(0, section.size_bytes);
    bytes.remove_prefix(sealed.size());
    Result<std::string> content = std::string();
    if (section.size_bytes > 0) {
      if (auto valid = verify_sealed_bytes(sealed); !valid) return valid;
      const size_t max_bytes = kMaxStatisticsBytes - content_bytes;
      table.charge_memory(std::min(get_sealed_content_size(sealed), max_bytes));
      content = unseal_bytes(sealed, max_bytes);
    }
    if (!content) return content.error();
    content_bytes += content->size();
    contents.push_back(std::move(*content));
    if (contents.size() <= table.get_query().fields.size()) continue;
    const std::vector<std::string_view> columns(contents.begin() + 1, contents.end());
    if (auto added = table.add_encoding(contents.front(), columns, filter); !added) return added;
    contents.clear();
    table.release_memory(std::exchange(content_bytes, 0));
  }
  return {};
}

std::string encode_statistics_object(const StatisticsIndex& index, std::string_view sections) {
  const std::string sealed_index = seal_record(index);
  std::string object(view_bytes(uint64_t{sealed_index.size()}));
  object.append(sealed_index).append(sections);
  object.resize(std::max(object.size(), kStatisticsPrefixBytes));
  return object;
}

}  // namespace storylog
