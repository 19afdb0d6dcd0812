// A sealed record is a uint64 checksum, followed by a zstd frame that holds the output of serialize_versioned.
#pragma once

#include <string>
#include <string_view>

#include "core/serialization.h"
#include "core/units.h"

namespace storylog {

// Returns kDataLoss, naming `subject`, unless compute_hash64(bytes) equals `expected_checksum`.
Result<void> verify_checksum(std::string_view subject, std::string_view bytes, uint64_t expected_checksum);

constexpr size_t kMaxSealedContentBytes = 256 * kMiB;

// A writer of content without a bound must compare its size with the limit that its readers pass to unseal_bytes.
std::string seal_bytes(std::string_view content);
// Returns kDataLoss if `sealed` is damaged. It decompresses nothing, so no limit applies.
Result<void> verify_sealed_bytes(std::string_view sealed);
// Requires that `sealed` is intact.
uint64_t get_sealed_content_size(std::string_view sealed);
Result<std::string> unseal_bytes(std::string_view sealed, size_t max_content_bytes = kMaxSealedContentBytes);

template <typename Record>
std::string seal_record(const Record& record) {
  return seal_bytes(serialize_versioned(record));
}

// Returns kDataLoss if `sealed` is damaged, and kIncompatibleVersion if it is intact but of a newer release.
template <typename Record>
Result<Record> unseal_record(std::string_view sealed, size_t max_content_bytes = kMaxSealedContentBytes) {
  const Result<std::string> content = unseal_bytes(sealed, max_content_bytes);
  if (!content) return content.error();
  Result<Record> record = deserialize_versioned<Record>(*content);
  if (record || record.error().code == ErrorCode::kIncompatibleVersion) return record;
  return Error{ErrorCode::kDataLoss, record.error().message};
}

}  // namespace storylog
