#include "keeper/state/entry_format.h"

#include <algorithm>

#include "core/logging.h"
#include "core/stored_format.h"

namespace storylog::keeper {
namespace {

constexpr StoredFormat kFormat{.name = "log entry"};
constexpr uint8_t kEntryFormatVersion = kFormat.get_ungated_version();
constexpr size_t kShardOffset = 1;
constexpr size_t kBodySizeOffset = 9;
constexpr size_t kFirstStampOffset = 13;
constexpr size_t kSectionHeaderBytes = 21;
constexpr size_t kEventGroupBytes = sizeof(uint64_t) + sizeof(uint16_t);

void append_compressed_events(std::string& body, std::span<const EventDigest> digests, std::string_view record_frames) {
  body.reserve(body.size() + sizeof(uint32_t) + digests.size_bytes() + record_frames.size());
  body.append(view_bytes(static_cast<uint32_t>(digests.size()))).append(view_array(digests)).append(record_frames);
}

}  // namespace

Result<std::vector<EntrySection>> parse_entry_payload(std::string_view payload) {
  std::vector<EntrySection> sections;
  if (payload.empty()) return sections;
  const auto version = load_value<uint8_t>(payload.data());
  if (version == 0) return Error{ErrorCode::kDataLoss, "log entry has format_version=0"};
  if (auto readable = kFormat.check_readable(version); !readable) return readable.error();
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
  STORYLOG_CHECK(get_value_gate(section.type) <= version_, "type={} version={}", static_cast<int>(section.type),
                 version_);
  size_bytes_ += kSectionHeaderBytes + section.body.size();
  sections_.push_back(std::move(section));
}

void EntryBuilder::add_version_section(ClusterVersion version) {
  STORYLOG_CHECK(version >= version_, "version={} previous={}", version, version_);
  version_ = version;
  add_section({SectionType::kClusterVersion, {}, SharedBytes(std::string(view_bytes(version)))});
}

size_t EntryBuilder::get_payload_bytes() const { return sizeof kEntryFormatVersion + size_bytes_; }

EntryContent EntryBuilder::take_content() {
  if (sections_.empty()) return {};
  std::string payload;
  payload.reserve(get_payload_bytes());
  payload.append(view_bytes(kEntryFormatVersion));
  for (const Section& section : sections_) {
    payload.append(view_bytes(section.type)).append(view_bytes(section.shard.value));
    payload.append(view_bytes(static_cast<uint32_t>(section.body.size()))).append(view_bytes(section.first_stamp));
    payload.append(section.body.view());
  }
  sections_.clear();
  size_bytes_ = 0;
  return {SharedBytes(std::move(payload))};
}

std::string encode_compressed_events(std::span<const EventDigest> digests, std::string_view record_frames) {
  std::string body;
  append_compressed_events(body, digests, record_frames);
  return body;
}

Result<CompressedEvents> parse_compressed_events(std::string_view body) {
  const size_t digest_bytes =
      body.size() < sizeof(uint32_t) ? 0 : load_value<uint32_t>(body.data()) * sizeof(EventDigest);
  if (sizeof(uint32_t) + digest_bytes > body.size()) {
    return make_error(ErrorCode::kDataLoss, "event digests are truncated at {} bytes", body.size());
  }
  const Result<RecordFrames> frames = split_record_frames(body.substr(sizeof(uint32_t) + digest_bytes));
  if (!frames) return frames.error();
  CompressedEvents events{load_array<EventDigest>(body.substr(sizeof(uint32_t), digest_bytes)), *frames};
  for (const EventDigest& digest : events.digests) {
    if (events.frames[digest.frame_index].empty()) return Error{ErrorCode::kDataLoss, "a digest names an absent frame"};
  }
  return events;
}

std::string encode_grouped_events(std::span<const EventGroup> groups, std::span<const EventDigest> digests,
                                  std::string_view record_frames) {
  std::string body(view_bytes(static_cast<uint16_t>(groups.size())));
  body.reserve(body.size() + groups.size() * kEventGroupBytes);
  for (const EventGroup& group : groups)
    body.append(view_bytes(group.run_kind_hash)).append(view_bytes(group.event_count));
  append_compressed_events(body, digests, record_frames);
  return body;
}

Result<CompressedEvents> parse_grouped_events(std::string_view body) {
  const size_t group_count = body.size() < sizeof(uint16_t) ? 0 : load_value<uint16_t>(body.data());
  const size_t groups_end = sizeof(uint16_t) + group_count * kEventGroupBytes;
  if (groups_end > body.size())
    return make_error(ErrorCode::kDataLoss, "event groups are truncated at {} bytes", body.size());
  Result<CompressedEvents> events = parse_compressed_events(body.substr(groups_end));
  if (!events) return events;
  const size_t event_count =
      std::ranges::count_if(events->digests, [](const EventDigest& digest) { return digest.is_skipped == 0; });
  std::vector<uint64_t>& hashes = events->run_kind_hashes;
  hashes.reserve(event_count);
  for (size_t offset = sizeof(uint16_t); offset < groups_end && hashes.size() <= event_count;
       offset += kEventGroupBytes) {
    const char* group = body.data() + offset;
    hashes.insert(hashes.end(), load_value<uint16_t>(group + sizeof(uint64_t)), load_value<uint64_t>(group));
  }
  if (hashes.size() != event_count)
    return make_error(ErrorCode::kDataLoss, "the event groups do not add up to event_count={}", event_count);
  return events;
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
