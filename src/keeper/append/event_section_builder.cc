#include "keeper/append/event_section_builder.h"

#include <algorithm>

#include "core/coverage.h"

namespace storylog::keeper {

EventSectionBuilder::EventSectionBuilder(const AppendCall& call, bool has_supplied_timestamp, Proposer& proposer)
    : call_(call), proposer_(proposer), uses_frames_(!call.record_frames.empty() && !has_supplied_timestamp) {
  if (uses_frames_) digests_.reserve(call.event_count);
}

void EventSectionBuilder::add_event(const EventView& event, const IdEntry& id_entry) {
  const Timestamp timestamp = id_entry.record.timestamp;
  // A digest lacks the operation id, which the index needs for an event that is not later than all others.
  if (uses_frames_ && section_bytes_ == 0)
    uses_frames_ = timestamp > proposer_.find_shard(call_.request.shard)->highest_timestamp;
  highest_timestamp_ = std::max(highest_timestamp_, timestamp);
  section_bytes_ += event.get_record_size();
  record_offset_ += event.get_record_size();
  if (!uses_frames_) return;
  EventDigest& digest = add_digest(event);
  digest.fingerprint = id_entry.record.fingerprint;
  digest.content_checksum = id_entry.record.content_checksum;
  digest.needs_id_record = id_entry.needs_id_record ? 1U : 0U;
  digest.kind_hash = compute_field_hash(event.kind);
  digest.run_id_hash = compute_field_hash(event.run_id);
  const uint64_t run_kind_hash = compute_run_kind_hash(event);
  if (groups_.empty() || groups_.back().run_kind_hash != run_kind_hash) groups_.push_back({run_kind_hash});
  static_assert(kMaxAppendEventCount <= UINT16_MAX);
  ++groups_.back().event_count;
}

void EventSectionBuilder::skip_event(const EventView& event) {
  if (uses_frames_) {
    add_digest(event).is_skipped = 1;
  } else {
    propose_section();
  }
  record_offset_ += event.get_record_size();
}

EventDigest& EventSectionBuilder::add_digest(const EventView& event) {
  return digests_.emplace_back(EventDigest{.record_size = static_cast<uint32_t>(event.get_record_size()),
                                           .frame_index = static_cast<uint8_t>(call_.frame_indexes[digests_.size()])});
}

void EventSectionBuilder::propose_section() {
  if (section_bytes_ == 0) return;
  if (uses_frames_) {
    STORYLOG_COVER("keeper.frames_stored");
    if (call_.dictionary) proposer_.add_dictionary(call_.request.shard, *call_.dictionary);
    proposer_.add_events(call_.request.shard, SectionType::kGroupedEvents,
                         SharedBytes(encode_grouped_events(groups_, digests_, call_.record_frames.view())),
                         highest_timestamp_);
  } else {
    proposer_.add_events(call_.request.shard, SectionType::kEvents,
                         call_.records.substr(record_offset_ - section_bytes_, section_bytes_), highest_timestamp_);
  }
  section_bytes_ = 0;
}

}  // namespace storylog::keeper
