#include "keeper/read/stored_page.h"

#include "core/coverage.h"
#include "core/format.h"
#include "core/names.h"
#include "core/zstd_frame.h"
#include "schema/page_refinement.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxRepackedContentBytes = 256 * kKiB;

bool is_in_frame(const RecordLocation& location) { return location.content_offset != RecordLocation::kUncompressed; }

std::string_view get_stored_bytes(const StoredPage& page, const RecordLocation& location) {
  return page.attachment.view().substr(location.stored_offset, location.stored_size);
}

bool should_repack_page(const StoredPage& page) {
  size_t record_bytes = 0;
  size_t content_bytes = 0;
  std::optional<uint32_t> stored_offset;
  for (const RecordLocation& location : page.locations) {
    record_bytes += location.size;
    if (std::exchange(stored_offset, location.stored_offset) == location.stored_offset) continue;
    const uint64_t size_bytes =
        is_in_frame(location) ? get_zstd_content_size(get_stored_bytes(page, location)) : location.size;
    if (size_bytes > kMaxRepackedContentBytes - content_bytes) return false;
    content_bytes += size_bytes;
  }
  return record_bytes > 0 && 2 * record_bytes <= content_bytes;
}

}  // namespace

Result<void> validate_read(const ReadShardRequest& request) {
  if (request.max_bytes > kMaxPageBytes) {
    return make_error(ErrorCode::kInvalidArgument, "max_bytes={} exceeds the limit {}", request.max_bytes,
                      kMaxPageBytes);
  }
  if (request.position.operation_id.size() > kMaxNameBytes + 1) {
    return make_error(ErrorCode::kInvalidArgument, "the position's operation_id has {} bytes; the limit is {}",
                      request.position.operation_id.size(), kMaxNameBytes + 1);
  }
  if (auto valid = validate_selection(request.selection); !valid) return valid;
  return validate_filter(request.filter);
}

StoredPage assemble_stored_page(const ReadShardRequest& request, PageSelection selection, std::string stored_bytes) {
  if (selection.has_frame)
    return {SharedBytes(std::move(stored_bytes)), std::move(selection.locations), std::move(selection.next_position)};
  set_record_timestamps(stored_bytes.data(), selection.locations);
  SharedBytes records = refine_page(SharedBytes(std::move(stored_bytes)), request, selection.next_position);
  return {std::move(records), {}, std::move(selection.next_position)};
}

void repack_page(StoredPage& page, const DictionaryList& dictionaries) {
  if (!should_repack_page(page)) return;
  std::string records;
  std::string content;
  std::optional<uint32_t> frame_offset;
  const ZstdDictionary* dictionary = nullptr;
  for (const RecordLocation& location : page.locations) {
    const std::string_view stored_bytes = get_stored_bytes(page, location);
    if (!is_in_frame(location)) {
      records.append(stored_bytes);
      continue;
    }
    if (std::exchange(frame_offset, location.stored_offset) != location.stored_offset) {
      dictionary = find_frame_dictionary(stored_bytes, dictionaries);
      Result<std::string> decompressed = decompress_zstd_frame(stored_bytes, kMaxRepackedContentBytes, dictionary);
      if (!decompressed) return;  // The reader reports the error.
      content = std::move(*decompressed);
    }
    if (size_t{location.content_offset} + location.size > content.size()) return;
    records.append(content, location.content_offset, location.size);
  }

  STORYLOG_COVER("keeper.page_repacked");
  std::string frame;
  append_zstd_frame(frame, records, dictionary);
  uint32_t content_offset = 0;
  for (RecordLocation& location : page.locations) {
    location.stored_offset = 0;
    location.stored_size = frame.size();
    location.content_offset = std::exchange(content_offset, content_offset + location.size);
  }
  page.attachment = SharedBytes(std::move(frame));
}

DictionaryList select_missing_dictionaries(StoredPage& page, DictionaryList dictionaries,
                                           std::span<const uint64_t> known_hashes) {
  constexpr size_t kMaxDictionaryCount = 4;
  std::erase_if(dictionaries, [&](const SharedDictionary& dictionary) {
    return std::ranges::count(known_hashes, dictionary->get_hash()) > 0;
  });
  DictionaryList missing;
  for (auto location = page.locations.begin(); location != page.locations.end() && !dictionaries.empty(); ++location) {
    if (!is_in_frame(*location)) continue;
    const ZstdDictionary* needed = find_frame_dictionary(get_stored_bytes(page, *location), dictionaries);
    if (needed == nullptr) continue;
    if (missing.size() == kMaxDictionaryCount) {
      page.next_position = {location->timestamp};
      page.locations.erase(location, page.locations.end());
      break;
    }
    STORYLOG_COVER("keeper.dictionary_sent_to_reader");
    const auto dictionary = std::ranges::find(dictionaries, needed, &SharedDictionary::get);
    missing.push_back(std::move(*dictionary));
    dictionaries.erase(dictionary);
  }
  return missing;
}

}  // namespace storylog::keeper
