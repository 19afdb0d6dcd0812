#include "storage/segment/stored_prefix.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/hash.h"
#include "core/logging.h"
#include "runtime/file_range.h"
#include "storage/segment/sealed_record.h"

namespace storylog {

class IncrementalHash {
 public:
  IncrementalHash() { XXH3_64bits_reset(&state_); }

  void add_bytes(std::string_view bytes) { XXH3_64bits_update(&state_, bytes.data(), bytes.size()); }
  uint64_t get_hash() const { return XXH3_64bits_digest(&state_); }

 private:
  XXH3_state_t state_{};
};

StoredPrefix::StoredPrefix(std::shared_ptr<File> file, uint64_t file_offset)
    : file_(std::move(file)), file_offset_(file_offset), hash_(std::make_unique<IncrementalHash>()) {}

StoredPrefix::~StoredPrefix() = default;

Result<void> StoredPrefix::write_bytes(std::string_view bytes) {
  Result<void> written = file_->write_paced(file_offset_ + size_bytes_, bytes);
  if (written) add_bytes(bytes);
  return written;
}

void StoredPrefix::add_bytes(std::string_view bytes) {
  constexpr size_t kPartBytes = 256 * kKiB;
  hash_->add_bytes(bytes);
  for (size_t offset = 0; offset < bytes.size(); offset += kPartBytes) {
    const std::string_view part = bytes.substr(offset, kPartBytes);
    parts_[size_bytes_ + part.size()] = {size_bytes_, compute_hash64(part)};
    size_bytes_ += part.size();
  }
}

uint64_t StoredPrefix::compute_hash(std::string_view rest) const {
  IncrementalHash hash = *hash_;
  hash.add_bytes(rest);
  return hash.get_hash();
}

Result<std::string> StoredPrefix::read_range(uint64_t offset, uint64_t size_bytes) const {
  STORYLOG_CHECK(offset + size_bytes <= size_bytes_, "offset={} size_bytes={}", offset, size_bytes);
  std::string bytes;
  bytes.reserve(size_bytes);
  for (auto entry = parts_.upper_bound(offset); bytes.size() < size_bytes; ++entry) {
    const auto& [end, part] = *entry;
    const Result<std::string> content = read_file_range(*file_, file_offset_ + part.offset, end - part.offset);
    const Result<void> valid = content ? verify_checksum("part", *content, part.checksum) : content.error();
    if (!valid) return make_error(ErrorCode::kUnavailable, "cannot read a new file back: {}", valid.error().message);
    bytes.append(*content, offset + bytes.size() - part.offset, size_bytes - bytes.size());
  }
  return bytes;
}

StreamedContent StoredPrefix::make_content(std::string_view rest) const {
  return {size_bytes_ + rest.size(), [this, rest](uint64_t offset, uint64_t size_bytes) {
            const uint64_t start = std::min(offset, size_bytes_);
            Result<std::string> bytes = read_range(start, std::min(size_bytes, size_bytes_ - start));
            if (bytes) bytes->append(rest.substr(offset - start, size_bytes - bytes->size()));
            return bytes;
          }};
}

Result<void> verify_streamed_checksum(std::string_view subject, const StreamedContent& content,
                                      uint64_t expected_checksum) {
  if (content.size_bytes <= kMaxResidentBytes) {
    const Result<std::string> bytes = content.read_range(0, content.size_bytes);
    return bytes ? verify_checksum(subject, *bytes, expected_checksum) : bytes.error();
  }
  IncrementalHash hash;
  Result<void> read = content.visit_chunks([&hash](uint64_t /*offset*/, std::string_view chunk) {
    hash.add_bytes(chunk);
    return Result<void>();
  });
  if (!read || hash.get_hash() == expected_checksum) return read;
  return make_error(ErrorCode::kDataLoss, "{} has checksum={:016x}, expected {:016x}", subject, hash.get_hash(),
                    expected_checksum);
}

}  // namespace storylog
