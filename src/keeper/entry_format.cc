#include "keeper/entry_format.h"

#include <algorithm>

#include "core/compressed_blocks.h"
#include "core/logging.h"

namespace storylog::keeper {
namespace {

constexpr uint8_t kEntryFormatVersion = 1;
constexpr size_t kShardOffset = 1;
constexpr size_t kBodySizeOffset = 9;
constexpr size_t kFirstStampOffset = 13;
constexpr size_t kSectionHeaderBytes = 21;

}  // namespace

Result<std::vector<EntrySection>> parse_entry_payload(std::string_view payload) {
  std::vector<EntrySection> sections;
  if (payload.empty()) return sections;
  if (const auto version = load_value<uint8_t>(payload.data()); version != kEntryFormatVersion) {
    return make_error(ErrorCode::kDataLoss, "payload has format_version={}, expected {}", version, kEntryFormatVersion);
  }
  for (payload.remove_prefix(1); !payload.empty();) {
    const size_t body_size =
        payload.size() < kSectionHeaderBytes ? 0 : load_value<uint32_t>(payload.data() + kBodySizeOffset);
    if (kSectionHeaderBytes + body_size > payload.size()) {
      return make_error(ErrorCode::kDataLoss, "section {} is truncated at {} bytes", sections.size(), payload.size());
    }
    sections.push_back(
        {load_value<SectionType>(payload.data()), ShardId{load_value<uint64_t>(payload.data() + kShardOffset)},
         load_value<Timestamp>(payload.data() + kFirstStampOffset), payload.substr(kSectionHeaderBytes, body_size)});
    payload.remove_prefix(kSectionHeaderBytes + body_size);
  }
  return sections;
}

void EntryBuilder::add_section(Section section) {
  size_bytes_ += kSectionHeaderBytes + section.body.size();
  sections_.push_back(std::move(section));
}

EntryContent EntryBuilder::take_content(size_t min_compressed_bytes) {
  if (sections_.empty()) return {};
  std::string payload;
  payload.reserve(sizeof kEntryFormatVersion + size_bytes_);
  payload.append(view_bytes(kEntryFormatVersion));
  bool should_compress = size_bytes_ >= min_compressed_bytes;
  for (const Section& section : sections_) {
    payload.append(view_bytes(section.type)).append(view_bytes(section.shard.value));
    payload.append(view_bytes(static_cast<uint32_t>(section.body.size()))).append(view_bytes(section.first_stamp));
    payload.append(section.body.view());
    should_compress = should_compress || !section.compressed_body.empty();
  }
  EntryContent content{SharedBytes(std::move(payload))};
  if (should_compress) content.compressed_payload = SharedBytes(compress_payload(content.payload.view()));
  sections_.clear();
  size_bytes_ = 0;
  return content;
}

std::string EntryBuilder::compress_payload(std::string_view payload) const {
  std::string blocks;
  blocks.reserve(payload.size() / 2);
  size_t start_offset = 0;
  size_t end_offset = sizeof kEntryFormatVersion;
  for (const Section& section : sections_) {
    end_offset += kSectionHeaderBytes + section.body.size();
    if (section.compressed_body.empty()) continue;
    append_compressed_blocks(blocks, payload.substr(start_offset, end_offset - section.body.size() - start_offset));
    blocks.append(section.compressed_body.view());
    start_offset = end_offset;
  }
  append_compressed_blocks(blocks, payload.substr(start_offset));
  return blocks;
}

void append_id_entry(std::string& output, const IdEntry& entry) {
  output.append(view_bytes(entry.record)).push_back(entry.needs_id_record ? '\1' : '\0');
}

Result<std::vector<IdEntry>> parse_id_entries(std::string_view bytes) {
  if (bytes.size() % kIdEntryBytes != 0) {
    return make_error(ErrorCode::kInvalidArgument, "id entries have {} bytes, expected a multiple of {}", bytes.size(),
                      kIdEntryBytes);
  }
  std::vector<IdEntry> entries;
  entries.reserve(bytes.size() / kIdEntryBytes);
  for (; !bytes.empty(); bytes.remove_prefix(kIdEntryBytes)) {
    entries.push_back({load_value<IdRecord>(bytes.data()), bytes[sizeof(IdRecord)] != 0});
  }
  return entries;
}

}  // namespace storylog::keeper
