#include "keeper/event_index.h"

#include "core/hash.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxScannedCount = 32768;

uint16_t compute_field_hash(std::string_view value) { return static_cast<uint16_t>(compute_hash64(value)); }

std::vector<uint16_t> compute_sorted_hashes(const std::vector<std::string>& values) {
  std::vector<uint16_t> hashes(values.size());
  std::ranges::transform(values, hashes.begin(), compute_field_hash);
  std::ranges::sort(hashes);
  return hashes;
}

size_t estimate_node_bytes(std::string_view operation_id) {
  constexpr size_t kNodeOverheadBytes = 128;
  return kNodeOverheadBytes + operation_id.size();
}

}  // namespace

IndexEntry make_index_entry(const LogEntry& entry, const EventView& event) {
  const std::string_view record(event.operation_id.data() - kEventHeaderBytes, event.get_record_size());
  return {.timestamp = event.timestamp,
          .log_index = entry.index,
          .offset = static_cast<uint32_t>(record.data() - entry.content.payload.data()),
          .size = static_cast<uint32_t>(record.size()),
          .checksum = compute_hash32(record),
          .kind_hash = compute_field_hash(event.kind),
          .run_id_hash = compute_field_hash(event.run_id)};
}

HashedFilter::HashedFilter(const EventFilter& filter)
    : kind_hashes_(compute_sorted_hashes(filter.kinds)), run_id_hashes_(compute_sorted_hashes(filter.run_ids)) {}

void EventIndex::insert_event(const IndexEntry& entry, std::string_view operation_id, Timestamp partition_clock) {
  record_bytes_ += entry.size;
  // A timestamp in the future would displace all keeper stamps until then from the ascending events.
  if (entry.timestamp <= partition_clock &&
      (ascending_events_.empty() || entry.timestamp > ascending_events_.back().timestamp)) {
    ascending_events_.push_back(entry);
  } else {
    reordered_events_.emplace(StoryPosition{entry.timestamp, std::string(operation_id)}, entry);
    reordered_memory_bytes_ += estimate_node_bytes(operation_id);
  }
}

size_t EventIndex::release_trimmed_events(Timestamp trimmed_through, size_t max_count) {
  size_t count = 0;
  for (; count < max_count; ++count) {
    const auto reordered = reordered_events_.begin();
    if (!ascending_events_.empty() && ascending_events_.front().timestamp < trimmed_through) {
      record_bytes_ -= ascending_events_.front().size;
      ascending_events_.pop_front();
    } else if (reordered != reordered_events_.end() && reordered->first.timestamp < trimmed_through) {
      record_bytes_ -= reordered->second.size;
      reordered_memory_bytes_ -= estimate_node_bytes(reordered->first.operation_id);
      reordered_events_.erase(reordered);
    } else {
      break;
    }
  }
  return count;
}

template <typename Visitor>
void EventIndex::scan_events(const PageQuery& query, Visitor visit) const {
  // Most readers are near the end, which an exponential search reaches without touching old entries.
  const auto ascending_end = ascending_events_.end();
  const auto count = std::ssize(ascending_events_);
  std::ptrdiff_t distance = 1;
  while (distance < count && (ascending_end - distance)->timestamp >= query.position.timestamp) distance *= 4;
  auto ascending = std::ranges::lower_bound(ascending_end - std::min(distance, count), ascending_end,
                                            query.position.timestamp, {}, &IndexEntry::timestamp);

  for (auto reordered = reordered_events_.lower_bound(query.position);; ++reordered) {
    const bool has_reordered = reordered != reordered_events_.end() && reordered->first.timestamp < query.end;
    const Timestamp run_end = has_reordered ? reordered->first.timestamp + 1ns : query.end;
    for (; ascending != ascending_end && ascending->timestamp < run_end; ++ascending) {
      if (!visit(*ascending, std::string_view())) return;
    }
    if (!has_reordered || !visit(reordered->second, reordered->first.operation_id)) return;
  }
}

PageSelection EventIndex::select_page(const PageQuery& query) const {
  PageSelection page{.next_position = std::max(query.position, StoryPosition{query.end})};
  scan_events(query, [&](const IndexEntry& entry, std::string_view operation_id) {
    const bool is_match = query.filter.may_match(entry);
    const bool is_full = is_match && !page.slices.empty() && page.size_bytes + entry.size > query.max_bytes;
    if (is_full || ++page.scanned_count > kMaxScannedCount) {
      StoryPosition position{entry.timestamp, std::string(operation_id)};
      if (position > query.position) {
        page.next_position = std::move(position);
        return false;
      }
    }
    if (is_match) {
      page.slices.push_back({entry.log_index, entry.offset, entry.size, entry.checksum});
      page.timestamps.push_back(entry.timestamp);
      page.size_bytes += entry.size;
    }
    return true;
  });
  return page;
}

std::optional<Timestamp> EventIndex::find_first_match(const PageQuery& query) const {
  std::optional<Timestamp> timestamp;
  size_t scanned_count = 0;
  scan_events(query, [&](const IndexEntry& entry, std::string_view /*operation_id*/) {
    if (query.filter.may_match(entry) || ++scanned_count > kMaxScannedCount) timestamp = entry.timestamp;
    return !timestamp;
  });
  return timestamp;
}

}  // namespace storylog::keeper
