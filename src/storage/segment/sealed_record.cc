#include "storage/segment/sealed_record.h"

#include "core/bytes.h"
#include "core/hash.h"
#include "core/zstd_frame.h"

namespace storylog {

Result<void> verify_checksum(std::string_view subject, std::string_view bytes, uint64_t expected_checksum) {
  const uint64_t checksum = compute_hash64(bytes);
  if (checksum == expected_checksum) return {};
  return make_error(ErrorCode::kDataLoss, "{} of {} bytes has checksum={:016x}, expected {:016x}", subject,
                    bytes.size(), checksum, expected_checksum);
}

std::string seal_bytes(std::string_view content) {
  std::string frame;
  append_zstd_frame(frame, content);
  return std::string(view_bytes(compute_hash64(frame))) + frame;
}

Result<void> verify_sealed_bytes(std::string_view sealed) {
  if (sealed.size() < sizeof(uint64_t)) {
    return make_error(ErrorCode::kDataLoss, "sealed record is truncated to {} bytes", sealed.size());
  }
  return verify_checksum("record", sealed.substr(sizeof(uint64_t)), load_value<uint64_t>(sealed.data()));
}

uint64_t get_sealed_content_size(std::string_view sealed) {
  return get_zstd_content_size(sealed.substr(sizeof(uint64_t)));
}

Result<std::string> unseal_bytes(std::string_view sealed, size_t max_content_bytes) {
  if (auto valid = verify_sealed_bytes(sealed); !valid) return valid.error();
  return decompress_zstd_frame(sealed.substr(sizeof(uint64_t)), max_content_bytes);
}

}  // namespace storylog
