#include "storage/wal/wal_format.h"

#include <algorithm>
#include <optional>

#include "core/bytes.h"
#include "core/hash.h"
#include "core/stored_format.h"

namespace storylog {
namespace {

constexpr std::string_view kFileMagic = "storylog wal";
#ifdef STORYLOG_NEXT_RELEASE
constexpr StoredFormat kFormat{.name = "WAL file", .gated_version = 2, .gate = kBaseClusterVersion + 2};
#else
constexpr StoredFormat kFormat{.name = "WAL file"};
#endif
constexpr std::string_view kRecordMagic = "\xf5record\xfa";

static_assert(kFileMagic.size() + sizeof kFormat.base_version + sizeof(uint64_t) == kWalFileHeaderBytes);
static_assert(kRecordMagic.size() + sizeof(WalRecord) + sizeof(uint64_t) == kWalRecordHeaderBytes);

std::string encode_header(std::string_view magic, std::string_view fields, uint64_t seed) {
  std::string header;
  header.reserve(kWalRecordHeaderBytes);
  header.append(magic).append(fields);
  header.append(view_bytes(compute_hash64(header, seed)));
  return header;
}

template <typename Fields>
std::optional<Fields> decode_header(std::string_view bytes, std::string_view magic, uint64_t seed) {
  const size_t checksum_offset = magic.size() + sizeof(Fields);
  if (bytes.size() < checksum_offset + sizeof(uint64_t)) return std::nullopt;
  if (compute_hash64(bytes.substr(0, checksum_offset), seed) != load_value<uint64_t>(&bytes[checksum_offset]))
    return std::nullopt;
  return load_value<Fields>(&bytes[magic.size()]);
}

std::optional<WalRecord> decode_record(std::string_view content, uint64_t salt, uint64_t offset) {
  const auto record = decode_header<WalRecord>(content.substr(offset), kRecordMagic, salt ^ offset);
  if (!record) return std::nullopt;
  const std::string_view payload = content.substr(offset + kWalRecordHeaderBytes, record->payload_size);
  if (payload.size() != record->payload_size || compute_hash64(payload) != record->payload_checksum)
    return std::nullopt;
  return record;
}

}  // namespace

uint64_t compute_wal_file_salt(ClusterId cluster, uint64_t file_number) {
  return compute_hash64(view_bytes(file_number), cluster.value);
}

std::string encode_wal_file_header(ClusterVersion permitted) {
  return encode_header(kFileMagic, view_bytes(kFormat.select_version(permitted)), 0);
}

std::string encode_wal_record_header(const WalRecord& record, uint64_t salt, uint64_t file_offset) {
  return encode_header(kRecordMagic, view_bytes(record), salt ^ file_offset);
}

Result<WalFileScan> scan_wal_file(std::string_view content, uint64_t salt) {
  const auto version = decode_header<uint32_t>(content, kFileMagic, 0);
  if (auto readable = kFormat.check_readable(version.value_or(0)); !readable) return readable.error();
  WalFileScan scan;
  size_t valid_end = kWalFileHeaderBytes;
  size_t invalid_end = 0;
  for (size_t offset = content.find(kRecordMagic); offset != std::string_view::npos;
       offset = content.find(kRecordMagic, offset)) {
    const std::optional<WalRecord> record = decode_record(content, salt, offset);
    if (!record) {
      ++offset;
      continue;
    }
    if (offset > valid_end) {
      invalid_end = offset;
      scan.torn_offset = std::min<uint64_t>(scan.torn_offset, valid_end);
    }
    if (record->type != WalRecordType::kSyncMark) {
      scan.records.push_back({*record, offset + kWalRecordHeaderBytes});
    } else if (invalid_end > 0) {
      scan.last_corruption = {IncarnationId{record->index}, invalid_end};
      scan.torn_offset = UINT64_MAX;
    }
    scan.invalid_bytes += offset - std::min(offset, valid_end);
    offset = valid_end = offset + kWalRecordHeaderBytes + record->payload_size;
  }
  return scan;
}

}  // namespace storylog
