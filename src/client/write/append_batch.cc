#include "client/write/append_batch.h"

#include <utility>

namespace storylog::client {

const SharedBytes& AppendBatch::seal_records() { return sent_records = SharedBytes(std::exchange(open_records, {})); }

std::map<uint32_t, Timestamp> AppendBatch::list_retry_horizons() const {
  std::map<uint32_t, Timestamp> horizons;
  for (uint32_t index = 0; index < appends.size(); ++index) {
    if (appends[index].retry_horizon != kNoIdHorizon)
      horizons.emplace_hint(horizons.end(), index, appends[index].retry_horizon);
  }
  return horizons;
}

AppendBatch AppendBatch::take_tail(size_t max_bytes, size_t max_count, uint64_t tail_id) {
  const std::string_view records = get_records();
  size_t head_bytes = 0;
  auto tail_start = appends.begin();
  for (const EventView event : EventRecords(records)) {
    const auto head_count = static_cast<size_t>(tail_start - appends.begin());
    if (head_count > 0 && (head_count >= max_count || head_bytes + event.get_record_size() > max_bytes)) break;
    head_bytes += event.get_record_size();
    ++tail_start;
  }
  AppendBatch tail{tail_id,
                   delivery,
                   {std::move_iterator(tail_start), std::move_iterator(appends.end())},
                   std::string(records.substr(head_bytes))};
  appends.erase(tail_start, appends.end());
  *this = {id, delivery, std::move(appends), std::string(records.substr(0, head_bytes))};
  return tail;
}

AppendBatch AppendBatch::take_events(AppendStatus status, std::vector<AppendOutcome>& outcomes) {
  AppendBatch taken{id, delivery};
  AppendBatch remaining{id, delivery};
  auto append = appends.begin();
  auto record = EventRecords(get_records()).begin();
  for (const AppendOutcome& outcome : outcomes) {
    AppendBatch& target = outcome.status == status ? taken : remaining;
    for (uint32_t index = 0; index < outcome.count; ++index, ++append, ++record) {
      append_event_record(target.open_records, *record);
      target.appends.push_back(std::move(*append));
    }
  }
  std::erase_if(outcomes, [status](const AppendOutcome& outcome) { return outcome.status == status; });
  *this = std::move(remaining);
  return taken;
}

}  // namespace storylog::client
