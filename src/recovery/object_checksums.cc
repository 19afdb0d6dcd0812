#include "recovery/object_checksums.h"

#include "merger/files/pack_key.h"
#include "metadata/mirror/mirror_objects.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_file.h"

namespace storylog {

bool has_valid_checksums(const std::string& key, std::string_view content) {
  if (const SegmentFileId file = parse_object_file(key)) {
    const auto read_range = [content](ByteRange range) -> Result<std::string> {
      if (range.offset <= content.size() && range.size_bytes <= content.size() - range.offset)
        return std::string(content.substr(range.offset, range.size_bytes));
      return Error{ErrorCode::kDataLoss, "the range exceeds the object"};
    };
    const Result<SegmentFileTable> table = read_file_table(file, content.size(), read_range);
    return table && verify_checksum(key, content.substr(0, table->content_size_bytes), table->content_checksum);
  }
  const bool is_summary = key.ends_with(kSummarySuffix);
  if (!is_summary && !key.starts_with("metadata/") && !key.starts_with("empty-tails/")) return true;
  if (is_summary) content.remove_prefix(std::min(sizeof(uint64_t), content.size()));
  return unseal_bytes(content, kMaxMetadataBytes).has_value();
}

}  // namespace storylog
