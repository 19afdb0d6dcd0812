#include "keeper/ids/story_ids.h"

#include <algorithm>

#include "core/logging.h"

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

void StoryIds::load_surviving_ids(Session& session, const ShardRecord& record, Timestamp partition_clock) {
  const bool is_due = record.shard.routes_by_writer && is_id_owner(record.shard) &&
                      record.trimmed_through < record.lost_through &&
                      has_publication_wait_ended(record, partition_clock) &&
                      record.get_closed_through(partition_clock) >= record.lost_through;
  if (!is_due || find_surviving_ids(record) || (surviving_ids_ && surviving_ids_->is_reading())) return;
  surviving_ids_ = std::make_shared<SurvivingIds>(session, record);
}

void StoryIds::reserve_id(const IdEntry& entry) {
  table_.push_back(entry);
  table_.link_pending_entries();
  ++reservation_count_;
}

void StoryIds::add_registration(const RegisteredIds& ids) {
  const uint64_t number = first_registration_number_ + registrations_.size();
  for (const IdFingerprint fingerprint : ids.fingerprints) {
    table_.push_back({.record = {fingerprint, ids.registration.range.end, number},
                      .needs_id_record = true,
                      .is_registration = true});
  }
  registrations_.push_back({ids.registration, table_.get_end_sequence()});
}

void StoryIds::reserve_registration(const RegisteredIds& ids) {
  add_registration(ids);
  table_.link_pending_entries();
  reservation_count_ += ids.fingerprints.size();
}

void StoryIds::commit_registration(const RegisteredIds& ids) {
  // Without filters, a follower that becomes the leader would send all ids of a split story to the mergers.
  for (const auto& [shard, range] : ranges_) {
    if (is_id_owner(range.shard)) range.published_ids->keep_filters();
  }
  if (reservation_count_ == 0) return add_registration(ids);
  STORYLOG_CHECK(reservation_count_ >= ids.fingerprints.size() &&
                 table_.get_entry(get_committed_end_sequence()).is_registration);
  reservation_count_ -= ids.fingerprints.size();
}

void StoryIds::drop_reservations() {
  for (; reservation_count_ > 0; --reservation_count_) table_.pop_back();
  while (!registrations_.empty() && registrations_.back().end_sequence > table_.get_end_sequence())
    registrations_.pop_back();
}

void StoryIds::apply_shard_record(const ShardRecord& record, const PublishedIdsFactory& create_published_ids) {
  raise_expired_through(record.ids_expired_through);
  if (record.is_open() && !record.successors.empty() && is_id_owner(record.shard) &&
      is_id_owner(record.successors.front())) {
    handing_off_owner_ = record.shard.id;
    next_owner_ = record.successors.front().id;
  }
  if (record.has_ended()) {
    remove_shard(record.shard.id);
  } else if (Range& range = ranges_[record.shard.id]; range.published_ids) {
    range.skip_through(record.skipped_ids_through);
  } else if (record.shard.id == next_owner_ && ranges_.contains(handing_off_owner_)) {
    // Otherwise all new ids of the story would wait until the filters are loaded again.
    range = ranges_.at(handing_off_owner_);
    range.shard = record.shard;
    range.skip_through(record.skipped_ids_through);
  } else {
    range.shard = record.shard;
    range.published_ids = create_published_ids(record.story.id, range.get_hash_range());
    range.skip_through(std::max({trim_point_, record.trimmed_through, record.skipped_ids_through}));
  }

  // A merger may have read events of a lost range before the loss, and published them since.
  if (!record.has_ended())
    ranges_.at(record.shard.id).skip_through(std::min(record.trimmed_through, record.lost_through));

  if (record.is_open() && is_id_owner(record.shard) && record.trimmed_through >= record.lost_through)
    surviving_ids_.reset();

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
    const TimeRange times = entry.is_registration ? get_registration(entry.record).range
                                                  : TimeRange{entry.record.timestamp, entry.record.timestamp + 1ns};
    for (const auto& [shard, range] : ranges_) {
      if (range.get_hash_range().contains(get_routing_hash(entry.record.fingerprint)))
        range.published_ids->add_trimmed_id(entry.record.fingerprint, times);
    }
  }
  for (; !registrations_.empty() && registrations_.front().end_sequence <= table_.get_first_sequence();
       registrations_.pop_front())
    ++first_registration_number_;
  return count;
}

}  // namespace storylog::keeper
