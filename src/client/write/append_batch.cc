#include "client/write/append_batch.h"

#include <utility>

#include "core/operation_id.h"

namespace storylog::client {
namespace {

std::string_view get_placeholder_id() {
  static const std::string& kId = *new std::string(format_generated_id({}));  // Exit handlers still append.
  return kId;
}

}  // namespace

size_t get_batched_size(const EventView& event) {
  return event.get_record_size() + (event.operation_id.empty() ? get_placeholder_id().size() : 0);
}

void AppendBatch::add_event(EventView event, PendingAppend&& append) {
  if (event.operation_id.empty()) {
    event.operation_id = get_placeholder_id();
    append.has_own_id = true;
  }
  has_supplied_timestamp |= event.timestamp != kUnstamped;
  needs_stamp |= event.timestamp == kUnstamped;
  append.record_bytes = static_cast<uint32_t>(event.get_record_size());
  append_event_record(open_records, event);
  appends.push_back(std::move(append));
}

void AppendBatch::add_events(AppendBatch&& other) {
  has_supplied_timestamp |= other.has_supplied_timestamp;
  needs_stamp |= other.needs_stamp;
  open_records.append(other.get_records());
  appends.insert(appends.end(), std::move_iterator(other.appends.begin()), std::move_iterator(other.appends.end()));
}

const SharedBytes& AppendBatch::seal_records() { return sent_records = SharedBytes(std::exchange(open_records, {})); }

void AppendBatch::unseal_records() {
  if (is_sealed()) open_records = std::exchange(sent_records, {}).view();
  compressed_records = {};
  is_compressing = false;
  ids_absent_through = {};
  tick_time.reset();
}

std::map<uint32_t, Timestamp> AppendBatch::list_retry_horizons() const {
  std::map<uint32_t, Timestamp> horizons;
  for (uint32_t index = 0; index < appends.size(); ++index) {
    if (appends[index].retry_horizon != kNoIdHorizon)
      horizons.emplace_hint(horizons.end(), index, appends[index].retry_horizon);
  }
  return horizons;
}

AppendBatch AppendBatch::take_tail(size_t max_bytes, size_t max_count) {
  size_t head_bytes = 0;
  size_t head_count = 0;
  for (const EventView event : EventRecords(get_records())) {
    if (head_count > 0 && (head_count >= max_count || head_bytes + event.get_record_size() > max_bytes)) break;
    head_bytes += event.get_record_size();
    ++head_count;
  }
  AppendBatch tail = create_sibling();
  tail.has_supplied_timestamp = has_supplied_timestamp;
  tail.needs_stamp = needs_stamp;
  tail.open_records = get_records().substr(head_bytes);
  const auto tail_start = appends.begin() + static_cast<ptrdiff_t>(head_count);
  tail.appends.assign(std::move_iterator(tail_start), std::move_iterator(appends.end()));
  appends.erase(tail_start, appends.end());
  open_records = std::string(get_records().substr(0, head_bytes));
  sent_records = {};
  unseal_records();
  return tail;
}

}  // namespace storylog::client
