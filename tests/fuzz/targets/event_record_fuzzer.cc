// Event records and their operation ids.
#include "fuzz/event_generation.h"
#include "fuzz/targets/fuzz_target.h"

namespace storylog::fuzz {

std::string generate_seed(ValueGenerator& generator) { return draw_event_records(generator); }

bool check_input(std::string_view input) {
  const Result<size_t> record_count = count_event_records(input);
  if (!record_count) return false;
  STORYLOG_CHECK(list_events(input).size() == *record_count);
  for (const EventView event : EventRecords(input)) {
    if (!validate_event(event)) continue;
    std::string record;
    append_event_record(record, event);
    STORYLOG_CHECK(decode_event_record(record.data()) == event);
    STORYLOG_CHECK(get_routing_hash(compute_id_fingerprint(event.operation_id)) ==
                   compute_routing_hash(event.operation_id));
    if (const auto id = parse_generated_id(event.operation_id))
      STORYLOG_CHECK(format_generated_id(*id) == event.operation_id);
  }
  return true;
}

}  // namespace storylog::fuzz
