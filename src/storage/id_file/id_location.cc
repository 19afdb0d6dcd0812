#include "storage/id_file/id_location.h"

#include "storage/segment/header_prefetch.h"

namespace storylog {
namespace {

// Set in the timestamp of a section's location of version 2. No event has a negative timestamp.
constexpr int64_t kVersion2Flag = INT64_MIN;
constexpr size_t kVersion1LocationBytes = 16;

static_assert(sizeof(IdLocation) == 32);

IdLocation toggle_version_flag(IdLocation location) {
  location.timestamp = make_timestamp(get_nanoseconds(location.timestamp) ^ kVersion2Flag);
  return location;
}

}  // namespace

std::string build_id_section(std::span<const EventView> events) {
  std::string section;
  for (size_t index = 0; index < events.size(); ++index) {
    prefetch_later_header(events, index);
    const EventView& event = events[index];
    if (!needs_id_record(event.operation_id, event.timestamp)) continue;
    constexpr size_t kPrefetchDistance = 4;
    if (index + kPrefetchDistance < events.size()) prefetch_payload(events[index + kPrefetchDistance]);
    const IdRecord record{compute_id_fingerprint(event.operation_id), event.timestamp, compute_content_checksum(event)};
    section.append(view_bytes(toggle_version_flag(make_id_location(record))));
  }
  return section;
}

void decode_id_sections(std::string_view bytes, std::vector<IdLocation>& locations) {
  while (bytes.size() >= kVersion1LocationBytes) {
    const auto nanoseconds = load_value<int64_t>(&bytes[sizeof(IdKey)]);
    if ((nanoseconds & kVersion2Flag) == 0) {
      locations.push_back({std::rotl(load_value<IdKey>(bytes.data()), 16), make_timestamp(nanoseconds)});
      bytes.remove_prefix(kVersion1LocationBytes);
    } else if (bytes.size() >= sizeof(IdLocation)) {
      locations.push_back(toggle_version_flag(load_value<IdLocation>(bytes.data())));
      bytes.remove_prefix(sizeof(IdLocation));
    } else {
      return;
    }
  }
}

}  // namespace storylog
