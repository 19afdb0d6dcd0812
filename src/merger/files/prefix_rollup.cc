#include "merger/files/prefix_rollup.h"

#include "core/event_record.h"
#include "merger/catalog/catalog_edits.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kMinExtentCount = 4;
constexpr int kMinCollectIntervalsPerPack = 10;

}  // namespace

const Extent* find_prefix_rollup_pack(const CatalogRecord& record, Duration collect_interval) {
  if (record.expired_through > Timestamp()) return nullptr;
  const Extent* pack = nullptr;
  size_t pack_count = 0;
  for (const Extent& extent : record.extents) {
    if (!extent.is_permanent() || extent.is_lost || (extent.level > 0 && !extent.excludes_loss)) break;
    if (!extent.is_pack()) continue;
    pack = &extent;
    ++pack_count;
  }
  if (pack_count < kMinExtentCount) return nullptr;
  Duration pack_duration = pack->end - pack->start;
  for (int level = 0; level < pack->level; ++level) pack_duration /= kManifestFanOut;
  return pack_duration / kMinCollectIntervalsPerPack >= collect_interval ? pack : nullptr;
}

std::string encode_prefix_rollup(std::string_view records) {
  const std::string sealed = seal_bytes(records.size() > kMaxPrefixRollupRecordBytes ? "" : records);
  std::string object = std::string(view_bytes(uint64_t{sealed.size()})) + sealed;
  object.resize(std::max(object.size(), kMinPrefixRollupBytes));
  return object;
}

Result<uint64_t> decode_prefix_rollup_size(std::string_view start) {
  const auto sealed_bytes = start.size() >= kMinPrefixRollupBytes ? load_value<uint64_t>(start.data()) : 0;
  if (sealed_bytes == 0 || sealed_bytes > 2 * kMaxPrefixRollupRecordBytes)
    return make_error(ErrorCode::kDataLoss, "the prefix rollup declares sealed_bytes={}", sealed_bytes);
  return std::max(sizeof sealed_bytes + sealed_bytes, kMinPrefixRollupBytes);
}

Result<std::optional<std::string>> decode_prefix_rollup(std::string_view object) {
  if (const Result<uint64_t> size_bytes = decode_prefix_rollup_size(object); !size_bytes) return size_bytes.error();
  Result<std::string> records =
      unseal_bytes(object.substr(sizeof(uint64_t), load_value<uint64_t>(object.data())), kMaxPrefixRollupRecordBytes);
  if (!records) return records.error();
  if (const Result<size_t> count = count_event_records(*records); !count)
    return Error{ErrorCode::kDataLoss, count.error().message};
  return records->empty() ? std::nullopt : std::optional(std::move(*records));
}

}  // namespace storylog
