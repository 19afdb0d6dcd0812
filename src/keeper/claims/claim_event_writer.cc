#include "keeper/claims/claim_event_writer.h"

namespace storylog::keeper {

std::string ClaimEventWriter::generate_id(Timestamp stamp) {
  const HashRange hash_range = leader_.proposer.find_shard(shard_)->shard.hash_range;
  if (!writer_) {
    do {
      writer_ = WriterId{leader_.partition.keeper.node.runtime.generate_random()};
    } while (!writer_ || !hash_range.contains(compute_writer_hash(writer_)));
  }
  return format_generated_id({stamp, writer_, id_count_++});
}

void ClaimEventWriter::store_event(EventView event) {
  const StoredShard& shard = *leader_.partition.state.find_open_shard(shard_);
  shard.ids->reserve_id(make_id_entry(event, compute_id_fingerprint(event.operation_id)));
  const Timestamp stamp = std::exchange(event.timestamp, kUnstamped);
  std::string record;
  append_event_record(record, event);
  leader_.load_meter.count_stored_events(shard_, 1, record.size());
  leader_.proposer.add_events(shard_, SectionType::kEvents, SharedBytes(std::move(record)), stamp);
}

// A checkpoint has no run id, so that it never becomes a run's latest event.
void ClaimEventWriter::store_claim_event(const ClaimEvent& event, const std::string& operation_id, Timestamp stamp) {
  const std::string_view run_id = event.type == ClaimEventType::kCheckpoint ? std::string_view() : event.record.run_id;
  store_event(
      {stamp, operation_id, get_claim_event_kind(event.type), run_id, encode_claim_event(event, operation_id, stamp)});
}

}  // namespace storylog::keeper
