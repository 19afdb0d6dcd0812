#include "merger/ids/id_section_reader.h"

#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

constexpr uint64_t kMaxTailBytes = 32 * kKiB;
constexpr uint64_t kMaxSmallSegmentBytes = 8 * kMaxTailBytes;  // Caller-chosen ids take an eighth for 1 KB events.

Result<IdLocationsPointer> decode_sections(const std::vector<IdSection>& sections, std::string_view bytes) {
  auto locations = std::make_shared<std::vector<IdLocation>>();
  locations->reserve(bytes.size() / sizeof(IdLocation));
  for (const IdSection& section : sections) {
    const std::string_view content = bytes.substr(0, section.bytes.size_bytes);
    if (auto valid = verify_checksum("id section", content, section.checksum); !valid) return valid.error();
    decode_id_sections(content, *locations);
    bytes.remove_prefix(content.size());
  }
  return locations;
}

// The ids of a segment or, if they did not fit its tail, the sections that remain to be fetched.
struct SegmentTail {
  std::vector<IdSection> sections;
  IdLocationsPointer locations;
};

Result<SegmentTail> decode_tail(StoryId story, const Extent& extent, std::string_view bytes) {
  const auto index = decode_segment_index(bytes, story, extent);
  if (!index) return index.error();
  const uint64_t tail_offset = extent.bytes.size_bytes - bytes.size();
  std::string section_bytes;
  for (const IdSection& section : index->id_sections) {
    if (section.bytes.offset < tail_offset) return SegmentTail{index->id_sections};
    section_bytes.append(bytes.substr(section.bytes.offset - tail_offset, section.bytes.size_bytes));
  }
  const Result<IdLocationsPointer> locations = decode_sections(index->id_sections, section_bytes);
  if (!locations) return locations.error();
  return SegmentTail{.locations = *locations};
}

}  // namespace

void IdSectionReader::read_ids(StoryId story, const Extent& extent, Callback<IdLocationsPointer> callback) {
  Fetches& fetches = extent.is_archived() ? archive_fetches_ : merged_fetches_;
  fetches.join_request({extent.file, extent.bytes.offset},
                       std::bind_front(&IdSectionReader::fetch_ids, this, story, extent), std::move(callback));
}

void IdSectionReader::fetch_ids(StoryId story, const Extent& extent, const Callback<IdLocationsPointer>& callback) {
  const auto repair_if_lost = [=, this](const Result<IdLocationsPointer>& locations) {
    if (locations || locations.error().code != ErrorCode::kDataLoss) return callback(locations);
    repair_sections(story, extent, callback);
  };
  const auto on_decoded = [=, this](const Result<IdLocationsPointer>& locations) {
    // A lost object is kUnavailable while a merger that might have an upload copy is down.
    if (locations || !extent.is_archived()) return repair_if_lost(locations);
    read_summary(story, extent, locations.error(), repair_if_lost);
  };
  // The id sections directly precede the index, so one fetch suffices for a low-rate story.
  const bool is_small = extent.bytes.size_bytes <= kMaxSmallSegmentBytes;
  const uint64_t section_bytes = is_small ? kMaxTailBytes : 0;
  const uint64_t tail_bytes = std::min(extent.bytes.size_bytes, extent.index_size_bytes + section_bytes);
  tiers_.fetcher.fetch_ranges<SegmentTail>(
      extent, {{extent.bytes.size_bytes - tail_bytes, tail_bytes}}, std::bind_front(decode_tail, story, extent),
      [this, extent, on_decoded](const Result<SegmentTail>& tail) {
        if (!tail) return on_decoded(tail.error());
        if (tail->locations) return on_decoded(tail->locations);
        std::vector<ByteRange> ranges;
        for (const IdSection& section : tail->sections) ranges.push_back(section.bytes);
        const auto decode = [sections = tail->sections](const std::string& bytes) {
          return decode_sections(sections, bytes);
        };
        tiers_.fetcher.fetch_ranges<IdLocationsPointer>(extent, std::move(ranges), decode, on_decoded);
      },
      is_small ? DecodeThread::kEventLoop : DecodeThread::kWorker);
}

void IdSectionReader::repair_sections(StoryId story, const Extent& extent,
                                      const Callback<IdLocationsPointer>& callback) {
  tiers_.fetcher.fetch_segment(story, extent, [callback](const Result<EncodedSegment>& segment) {
    if (!segment) return callback(segment.error());
    std::string bytes;
    for (const IdSection& section : segment->index.id_sections) bytes += get_section(segment->bytes, section.bytes);
    callback(decode_sections(segment->index.id_sections, bytes));
  });
}

void IdSectionReader::read_summary(StoryId story, const Extent& extent, const Error& cause,
                                   const Callback<IdLocationsPointer>& callback) {
  tiers_.archive.read_summary(extent, [=](const Result<FileSummary>& summary) {
    for (size_t index = 0; summary && index < summary->entries.size(); ++index) {
      if (summary->entries[index].story != story || summary->entries[index].extent != extent) continue;
      auto locations = std::make_shared<std::vector<IdLocation>>();
      decode_id_sections(summary->id_sections[index], *locations);
      return callback(IdLocationsPointer(std::move(locations)));
    }
    callback(cause);
  });
}

}  // namespace storylog
