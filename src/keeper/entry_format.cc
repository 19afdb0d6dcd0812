#include "keeper/entry_format.h"

#include <algorithm>

#include "core/event_record.h"
#include "core/logging.h"

namespace storylog::keeper {
namespace {

constexpr uint8_t kEntryFormatVersion = 1;
constexpr size_t kShardOffset = 1;
constexpr size_t kBodySizeOffset = 9;
constexpr size_t kSectionHeaderBytes = 13;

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
    sections.push_back({load_value<SectionType>(payload.data()),
                        ShardId{load_value<uint64_t>(payload.data() + kShardOffset)},
                        payload.substr(kSectionHeaderBytes, body_size)});
    payload.remove_prefix(kSectionHeaderBytes + body_size);
  }
  return sections;
}

void EntryBuilder::add_section(SectionType type, ShardId shard, SharedBytes body) {
  size_bytes_ += kSectionHeaderBytes + body.size();
  sections_.push_back({type, shard, std::move(body)});
}

SharedBytes EntryBuilder::take_payload() {
  if (sections_.empty()) return {};
  std::string payload;
  payload.reserve(sizeof kEntryFormatVersion + size_bytes_);
  payload.append(view_bytes(kEntryFormatVersion));
  size_t stamp_count = 0;
  for (const Section& section : sections_) {
    payload.append(view_bytes(section.type)).append(view_bytes(section.shard.value));
    payload.append(view_bytes(static_cast<uint32_t>(section.body.size()))).append(section.body.view());
    if (section.type != SectionType::kEvents) continue;
    char* record = payload.data() + payload.size() - section.body.size();
    for (const EventView event : EventRecords(section.body.view())) {
      if (event.timestamp == kUnstamped) {
        std::ranges::copy(view_bytes(get_nanoseconds(stamps_.at(stamp_count++))), record);
      }
      record += event.get_record_size();
    }
  }
  STORYLOG_CHECK(stamp_count == stamps_.size(), "entry used {} of {} stamps", stamp_count, stamps_.size());
  sections_.clear();
  stamps_.clear();
  size_bytes_ = 0;
  return SharedBytes(std::move(payload));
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
