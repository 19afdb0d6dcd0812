#include "keeper/state/event_index.h"

#include <array>

#include "core/hash.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxScannedCount = 32768;
constexpr size_t kMaxLatestCount = 8192;  // Bounds the work for a page whose events supersede few others.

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

// Adds records to a page, and each frame once. `max_bytes` limits both the records and the payload ranges.
class PageFiller {
 public:
  PageFiller(PageSelection& page, size_t max_bytes) : page_(page), max_bytes_(max_bytes) {}

  bool has_space(const IndexEntry& entry) const {
    if (page_.locations.empty()) return true;
    if (record_bytes_ + entry.size > max_bytes_) return false;
    if (find_frame_offset(entry)) return true;
    // A frame that continues on the next page is decompressed twice.
    if (is_in_frame(entry) && record_bytes_ > max_bytes_ / 4 * 3) return false;
    return page_.size_bytes + entry.stored_size <= max_bytes_;
  }

  void add_record(const IndexEntry& entry) {
    const uint32_t stored_offset = find_frame_offset(entry).value_or(page_.size_bytes);
    if (stored_offset == page_.size_bytes) {
      if (is_in_frame(entry)) {
        recent_frames_ = {AddedFrame{entry.log_index, entry.offset, stored_offset}, recent_frames_[0]};
        page_.has_frame = true;
      }
      page_.payload_ranges.push_back({entry.log_index, entry.offset, entry.stored_size, entry.checksum});
      page_.size_bytes += entry.stored_size;
    }
    page_.locations.push_back({entry.timestamp, stored_offset, entry.stored_size, entry.content_offset, entry.size});
    record_bytes_ += entry.size;
  }

 private:
  struct AddedFrame {
    LogIndex log_index = 0;
    uint32_t offset = 0;  // In the entry's payload, where no frame is at 0.
    uint32_t stored_offset = 0;
  };

  std::optional<uint32_t> find_frame_offset(const IndexEntry& entry) const {
    for (const AddedFrame& frame : recent_frames_) {
      if (frame.log_index == entry.log_index && frame.offset == entry.offset) return frame.stored_offset;
    }
    return std::nullopt;
  }

  static bool is_in_frame(const IndexEntry& entry) { return entry.content_offset != RecordLocation::kUncompressed; }

  PageSelection& page_;
  const size_t max_bytes_;
  size_t record_bytes_ = 0;
  std::array<AddedFrame, 2> recent_frames_;  // The events of one section are consecutive, and have at most two frames.
};

}  // namespace

uint16_t compute_field_hash(std::string_view value) { return static_cast<uint16_t>(compute_hash64(value)); }

uint64_t compute_run_kind_hash(const EventView& event) {
  return compute_hash64(event.run_id, compute_hash64(event.kind));
}

IndexEntry locate_stored_bytes(const LogEntry& entry, std::string_view stored_bytes) {
  return {.log_index = entry.index,
          .offset = static_cast<uint32_t>(stored_bytes.data() - entry.content.payload.data()),
          .stored_size = static_cast<uint32_t>(stored_bytes.size()),
          .checksum = compute_hash32(stored_bytes)};
}

IndexEntry make_index_entry(const LogEntry& entry, const EventView& event) {
  IndexEntry result = locate_stored_bytes(entry, get_encoded_record(event));
  result.timestamp = event.timestamp;
  result.size = result.stored_size;
  result.kind_hash = compute_field_hash(event.kind);
  result.run_id_hash = compute_field_hash(event.run_id);
  result.run_kind_hash = compute_run_kind_hash(event);
  return result;
}

HashedFilter::HashedFilter(const EventFilter& filter)
    : kind_hashes_(compute_sorted_hashes(filter.kinds)), run_id_hashes_(compute_sorted_hashes(filter.run_ids)) {}

bool EventIndex::is_ascending(Timestamp timestamp, Timestamp partition_clock) const {
  // A timestamp in the future would displace all keeper stamps until then from the ascending events.
  return timestamp <= partition_clock && (ascending_events_.empty() || timestamp > ascending_events_.back().timestamp);
}

void EventIndex::insert_event(const IndexEntry& entry, std::string_view operation_id, Timestamp partition_clock) {
  record_bytes_ += entry.size;
  if (is_ascending(entry.timestamp, partition_clock)) {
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

EventTotals EventIndex::count_events_from(Timestamp start) const {
  EventTotals totals{get_event_count(), record_bytes_};
  for (const IndexEntry& entry : ascending_events_) {
    if (entry.timestamp >= start) break;
    totals -= {1, entry.size};
  }
  for (const auto& [position, entry] : reordered_events_) {
    if (entry.timestamp >= start) break;
    totals -= {1, entry.size};
  }
  return totals;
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

boost::unordered_flat_map<uint64_t, Timestamp> EventIndex::find_latest_timestamps(const PageQuery& query) const {
  boost::unordered_flat_map<uint64_t, Timestamp> timestamps;
  if (!query.superseding_end) return timestamps;
  size_t scanned_count = 0;
  scan_events({query.position, std::min(query.end, *query.superseding_end), query.filter},
              [&](const IndexEntry& entry, std::string_view /*operation_id*/) {
                if (entry.run_kind_hash != 0 && query.filter.may_match(entry))
                  timestamps[entry.run_kind_hash] = entry.timestamp;
                return ++scanned_count < kMaxScannedCount && timestamps.size() < kMaxLatestCount;
              });
  return timestamps;
}

PageSelection EventIndex::select_page(const PageQuery& query) const {
  PageSelection page{.next_position = std::max(query.position, StoryPosition{query.end})};
  PageFiller filler(page, query.max_bytes);
  const auto latest_timestamps = find_latest_timestamps(query);
  const auto is_superseded = [&](const IndexEntry& entry) {
    if (latest_timestamps.empty()) return false;
    const auto latest = latest_timestamps.find(entry.run_kind_hash);
    return latest != latest_timestamps.end() && entry.timestamp < latest->second;
  };
  const auto add_entry = [&](const IndexEntry& entry, std::string_view operation_id) {
    const bool is_match = query.filter.may_match(entry) && !is_superseded(entry);
    const bool is_full = is_match && !filler.has_space(entry);
    if (is_full || ++page.scanned_count > kMaxScannedCount) {
      StoryPosition position{entry.timestamp, std::string(operation_id)};
      if (position > query.position) {
        page.next_position = std::move(position);
        return false;
      }
    }
    if (is_match) filler.add_record(entry);
    return true;
  };
  if (!query.times) {
    scan_events(query, add_entry);
    return page;
  }
  for (const auto& [end, start] : query.times->get_starts_by_end()) {
    if (end <= query.position.timestamp) continue;
    if (start >= page.next_position.timestamp) break;
    scan_events({std::max(query.position, StoryPosition{start}), std::min(end, query.end), query.filter}, add_entry);
  }
  return page;
}

Timestamp EventIndex::find_start_of_last_events(Timestamp end, size_t count) const {
  auto ascending = std::ranges::lower_bound(ascending_events_, end, {}, &IndexEntry::timestamp);
  const auto distance = static_cast<std::ptrdiff_t>(count);
  const Timestamp start =
      ascending - ascending_events_.begin() >= distance ? (ascending - distance)->timestamp : Timestamp();
  if (count > kMaxScannedCount) return start;
  auto reordered = reordered_events_.lower_bound({end});
  for (; count > 0 && reordered != reordered_events_.begin(); --count) --reordered;
  return count == 0 ? std::max(start, reordered->first.timestamp) : start;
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
