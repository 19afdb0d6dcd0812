#include "keeper/ids/story_ids.h"

#include <algorithm>

namespace storylog::keeper {

IdEntry make_id_entry(const EventView& event, IdFingerprint fingerprint) {
  return {{fingerprint, event.timestamp, compute_content_checksum(event)},
          needs_id_record(event.operation_id, event.timestamp)};
}

void StoryIds::Range::skip_through(Timestamp trim_point) {
  if (trim_point <= skipped_through) return;
  skipped_through = trim_point;
  published_ids->skip_trim_point(trim_point);
}

TrimPin StoryIds::pin_trim_point() {
  if (!pin_) pin_ = std::make_shared<const Timestamp>(trim_point_);
  return pin_;
}

void StoryIds::reserve_id(const IdEntry& entry) {
  table_.push_back(entry);
  table_.link_pending_entries();
  ++reservation_count_;
}

void StoryIds::drop_reservations() {
  for (; reservation_count_ > 0; --reservation_count_) table_.pop_back();
}

void StoryIds::apply_shard_record(const ShardRecord& record, const PublishedIdsFactory& create_published_ids) {
  raise_expired_through(record.ids_expired_through);
  if (record.has_ended()) {
    remove_shard(record.shard.id);
  } else if (Range& range = ranges_[record.shard.id]; range.published_ids) {
    range.skip_through(record.skipped_ids_through);
  } else {
    range = {record.shard.hash_range, create_published_ids(record.story.id, record.shard.hash_range)};
    range.skip_through(std::max({trim_point_, record.trimmed_through, record.skipped_ids_through}));
  }

  // A merger may have read events of a lost range before the loss, and published them since.
  if (!record.has_ended())
    ranges_.at(record.shard.id).skip_through(std::min(record.trimmed_through, record.lost_through));

  const Timestamp published_through = std::max(record.trimmed_through, record.skipped_ids_through);
  if (published_through <= trim_point_) return;
  trim_point_ = published_through;
  if (pin_) earlier_pins_.push_back(std::move(pin_));
  for (const auto& [shard, range] : ranges_) range.published_ids->advance_trim_point(trim_point_);
}

void StoryIds::skip_trimmed_ids() {
  for (auto& [shard, range] : ranges_) range.skip_through(trim_point_);
}

size_t StoryIds::release_trimmed_ids(size_t max_count) {
  std::erase_if(earlier_pins_, [](const TrimPin& pin) { return pin.use_count() == 1; });
  const Timestamp limit = earlier_pins_.empty() ? trim_point_ : *earlier_pins_.front();
  size_t count = 0;
  for (; count < max_count && table_.get_first_sequence() < get_committed_end_sequence(); ++count) {
    const IdEntry entry = table_.get_entry(table_.get_first_sequence());
    if (entry.record.timestamp >= limit) break;
    table_.pop_front();
    if (!entry.needs_id_record) continue;
    for (const auto& [shard, range] : ranges_) {
      if (range.hash_range.contains(get_routing_hash(entry.record.fingerprint))) {
        range.published_ids->add_trimmed_id(entry.record.fingerprint,
                                            {entry.record.timestamp, entry.record.timestamp + 1ns});
      }
    }
  }
  return count;
}

}  // namespace storylog::keeper
