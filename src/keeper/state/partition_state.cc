#include "keeper/state/partition_state.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "core/serialization.h"
#include "keeper/shards/shard_restoration.h"

namespace storylog::keeper {
namespace {

Result<void> index_records(StoredShard& shard, const LogEntry& entry, const EntrySection& section,
                           std::vector<IndexEntry>& new_events) {
  return visit_section_events(section, [&](const EventView& event) {
    shard.ids->commit_id([&] { return make_id_entry(event, compute_id_fingerprint(event.operation_id)); });
    shard.index.insert_event(new_events.emplace_back(make_index_entry(entry, event)), event.operation_id, entry.clock);
  });
}

Result<void> index_digests(StoredShard& shard, const LogEntry& entry, const EntrySection& section,
                           std::vector<IndexEntry>& new_events) {
  const Result<CompressedEvents> events = section.type == SectionType::kGroupedEvents
                                              ? parse_grouped_events(section.body)
                                              : parse_compressed_events(section.body);
  if (!events) return events.error();
  if (!shard.index.is_ascending(section.first_stamp, entry.clock)) {
    return make_error(ErrorCode::kDataLoss, "compressed events with first_stamp={} are out of order",
                      section.first_stamp);
  }
  std::array next_entries = {locate_stored_bytes(entry, events->frames[0]),
                             locate_stored_bytes(entry, events->frames[1])};
  for (IndexEntry& next : next_entries) next.content_offset = 0;
  for (const EventDigest& digest : events->digests) {
    IndexEntry& next = next_entries[digest.frame_index];
    if (digest.is_skipped != 0) {
      next.content_offset += digest.record_size;
      continue;
    }
    next.timestamp = section.first_stamp + Duration(new_events.size());
    next.size = digest.record_size;
    next.kind_hash = digest.kind_hash;
    next.run_id_hash = digest.run_id_hash;
    if (!events->run_kind_hashes.empty()) next.run_kind_hash = events->run_kind_hashes[new_events.size()];
    shard.ids->commit_id([&] {
      return IdEntry{{digest.fingerprint, next.timestamp, digest.content_checksum}, digest.needs_id_record != 0};
    });
    shard.index.insert_event(new_events.emplace_back(next), {}, entry.clock);
    next.content_offset += next.size;
  }
  return {};
}

}  // namespace

Result<void> PartitionState::apply_entry(const LogEntry& entry, ShardObserver& observer) {
  // The steps grow with the entries, so that the release keeps up during a replay of the log.
  constexpr size_t kReleasesPerNewId = 4;
  release_trimmed_memory(kReleasesPerNewId * std::exchange(new_id_count_, 0));

  STORYLOG_CHECK(entry.index > applied_index_, "index={} applied_index={}", entry.index, applied_index_);
  has_ended_shard_ = false;
  Result<void> applied;
  if (entry.index != applied_index_ + 1) {
    applied = restore_snapshot(entry, observer);
  } else if (entry.content.is_snapshot) {
    track_snapshot(entry);
  } else {
    applied = apply_sections(entry, observer);
  }
  if (entry.content.is_snapshot || applied_index_ == 0) snapshot_clock_ = entry.clock;
  bytes_since_snapshot_ = entry.content.is_snapshot ? 0 : bytes_since_snapshot_ + entry.content.payload.size();
  applied_index_ = entry.index;
  clock_ = entry.clock;
  return applied;
}

Result<void> PartitionState::restore_snapshot(const LogEntry& entry, ShardObserver& observer) {
  STORYLOG_CHECK(entry.content.is_snapshot, "the log skipped to index={}, which is not a snapshot", entry.index);
  STORYLOG_COVER("keeper.snapshot_restored");
  shards_.clear();
  stories_.clear();
  unpublished_shards_.clear();
  releasing_shards_.clear();
  snapshots_.clear();
  dictionaries_ = {};
  index_bytes_ = 0;
  lease_clock_ = {};
  open_claim_shard_count_ = 0;
  version_ = kFirstClusterVersion;
  if (auto applied = apply_sections(entry, observer); !applied) return applied;
  for (auto& [story_id, story] : stories_) story.ids.skip_trimmed_ids();
  return {};
}

void PartitionState::track_snapshot(const LogEntry& entry) {
  constexpr size_t kMaxSnapshotCount = 256;
  if (snapshots_.size() == kMaxSnapshotCount) {
    // Dropping the one that leaves the shortest gap keeps them spread over the whole untrimmed log, so that a backlog
    // is freed in steps even if it never ends.
    const auto compute_gap = [&](ptrdiff_t index) { return snapshots_[index + 1].clock - snapshots_[index - 1].clock; };
    ptrdiff_t dropped_index = 1;
    for (ptrdiff_t index = 2; index + 1 < std::ssize(snapshots_); ++index) {
      if (compute_gap(index) < compute_gap(dropped_index)) dropped_index = index;
    }
    snapshots_.erase(snapshots_.begin() + dropped_index);
  }
  UntrimmedSnapshot snapshot{.index = entry.index, .clock = entry.clock};
  for (const ShardId shard : unpublished_shards_) {
    snapshot.required_trim_points.emplace_back(shard, shards_.at(shard).record.get_event_end());
  }
  snapshots_.push_back(std::move(snapshot));
}

std::optional<LogIndex> PartitionState::take_trimmable_snapshot() {
  std::optional<LogIndex> index;
  for (; !snapshots_.empty(); snapshots_.pop_front()) {
    for (auto& required = snapshots_.front().required_trim_points; !required.empty(); required.pop_back()) {
      const StoredShard* shard = find_shard(required.back().first);
      if (shard != nullptr && shard->record.trimmed_through < required.back().second) return index;
    }
    index = snapshots_.front().index;
    dictionaries_.remove_dictionaries_before(*index);
  }
  return index;
}

Result<void> PartitionState::apply_sections(const LogEntry& entry, ShardObserver& observer) {
  const auto sections = parse_entry_payload(entry.content.payload.view());
  if (!sections) return sections.error();
  for (const EntrySection& section : *sections) {
    if (auto applied = apply_section(entry, section, observer); !applied) return applied;
  }
  return {};
}

Result<void> PartitionState::apply_section(const LogEntry& entry, const EntrySection& section,
                                           ShardObserver& observer) {
  if (get_value_gate(section.type) > std::max(version_, kBaseClusterVersion)) {
    return make_error(ErrorCode::kDataLoss, "section has type={}, which version={} lacks",
                      static_cast<int>(section.type), version_);
  }
  if (section.type == SectionType::kNextReleaseTest) return {};
  if (section.type == SectionType::kClusterVersion) {
    if (section.body.size() != sizeof version_) {
      return make_error(ErrorCode::kDataLoss, "version section has {} bytes", section.body.size());
    }
    version_ = std::max(version_, load_value<ClusterVersion>(section.body.data()));
    return {};
  }
  if (section.type == SectionType::kShardRecord) {
    Result<ShardRecord> record = deserialize<ShardRecord>(section.body);
    if (!record) return record.error();
    // The log skips to a snapshot only if all earlier events are published.
    if (entry.content.is_snapshot) record->trim_through(Timestamp::max());
    apply_shard_record(std::move(*record), observer);
    return {};
  }
  if (section.type == SectionType::kLeaseClock) {
    if (section.body.size() != sizeof(Duration))
      return make_error(ErrorCode::kDataLoss, "the lease clock has {} bytes", section.body.size());
    lease_clock_ = load_value<Duration>(section.body.data());
    return {};
  }
  if (section.type == SectionType::kLogLoss) {
    for (auto& [shard_id, shard] : shards_) {
      if (shard.record.state == ShardState::kEnded) continue;
      suspend_shard(shard.record, entry.clock);
      observer.handle_shard_change(shard_id);
    }
    return {};
  }
  const auto shard = shards_.find(section.shard);
  if (shard == shards_.end()) return make_error(ErrorCode::kDataLoss, "section names unknown shard={}", section.shard);
  switch (section.type) {
    case SectionType::kEvents:
    case SectionType::kCompressedEvents:
    case SectionType::kGroupedEvents:
      return apply_events(shard->second, entry, section, observer);
    case SectionType::kImportedIds:
      return apply_imported_ids(shard->second, section.body);
    case SectionType::kRegistration:
      return apply_registration(shard->second, section.body);
    case SectionType::kDictionary:
      dictionaries_.add_dictionary(section.shard, section.body, entry.index);
      return {};
    case SectionType::kErasedEvents:
    case SectionType::kErasedDictionary:
      apply_erased_section(shard->second, section, observer);
      return {};
    case SectionType::kShardRemoval:
      remove_shard(shard->second);
      return {};
    default:
      return make_error(ErrorCode::kDataLoss, "section has unknown type={}", static_cast<int>(section.type));
  }
}

void PartitionState::apply_shard_record(ShardRecord record, ShardObserver& observer) {
  const ShardId shard_id = record.shard.id;
  StoredStory& story = stories_[record.story.id];
  StoredShard& shard = shards_[shard_id];
  shard.record.check_transition(record);
  // A replica that started from a snapshot is temporarily ahead of the logged trim point.
  record.trim_through(shard.record.trimmed_through);
  story.shards.insert(shard_id);
  story.ids.apply_shard_record(record, create_published_ids_);
  releasing_shards_.insert(shard_id);
  if (record.has_unpublished_events()) {
    unpublished_shards_.insert(shard_id);
  } else {
    unpublished_shards_.erase(shard_id);
    shard.open_events = {};
  }
  const bool is_widened = shard.record.story.is_window_narrow && !record.story.is_window_narrow;
  if (record.has_ended() || is_widened) observer.handle_shard_change(shard_id);
  has_ended_shard_ |= record.has_ended() && shard.record.is_open();
  if (shard.record.has_open_claims()) --open_claim_shard_count_;
  if (record.has_open_claims()) ++open_claim_shard_count_;
  shard.ids = &story.ids;
  shard.record = std::move(record);
}

Result<void> PartitionState::apply_events(StoredShard& shard, const LogEntry& entry, const EntrySection& section,
                                          ShardObserver& observer) {
  const bool was_unpublished = shard.record.has_unpublished_events();
  index_bytes_ -= shard.index.get_memory_bytes();
  new_events_.clear();
  const auto index_section = section.type == SectionType::kEvents ? index_records : index_digests;
  if (auto indexed = index_section(shard, entry, section, new_events_); !indexed) return indexed;
  STORYLOG_CHECK(shard.record.is_open(), "index={} shard={}", entry.index, section.shard);
  const Timestamp closed_through = shard.record.get_closed_through(clock_);  // As of the previous entry.
  for (const IndexEntry& event : new_events_) {
    STORYLOG_CHECK(event.timestamp >= closed_through, "index={} timestamp={} closed_through={}", entry.index,
                   event.timestamp, closed_through);
    shard.record.highest_timestamp = std::max(shard.record.highest_timestamp, event.timestamp);
  }
  if (shard.record.story.get_open_duration() >= OpenEventTotals::kMinOpenDuration) {
    // Not `closed_through`: the second that contains the shard's floor can stay open for a whole window.
    shard.open_events.remove_events_before(clock_ - shard.record.story.get_open_duration());
    for (const IndexEntry& event : new_events_) shard.open_events.add_event(event.timestamp, event.size);
  }
  new_id_count_ += new_events_.size();
  index_bytes_ += shard.index.get_memory_bytes() + new_events_.size() * IdTable::kBytesPerEntry;
  if (!was_unpublished && shard.record.has_unpublished_events()) unpublished_shards_.insert(shard.record.shard.id);
  observer.handle_new_events(shard.record.shard.id, new_events_);
  if (shard.published_through > shard.record.trimmed_through) skip_published_events(shard, observer);
  return {};
}

void PartitionState::apply_erased_section(StoredShard& shard, const EntrySection& section, ShardObserver& observer) {
  STORYLOG_COVER("keeper.erased_section_applied");
  if (section.type == SectionType::kErasedEvents)
    shard.record.highest_timestamp = std::max(shard.record.highest_timestamp, section.first_stamp - 1ns);
  shard.published_through = std::max(shard.published_through, section.first_stamp);
  skip_published_events(shard, observer);
}

// As after a skip to a snapshot, the replica is ahead of the logged trim point, and lacks ids below its own.
void PartitionState::skip_published_events(StoredShard& shard, ShardObserver& observer) {
  ShardRecord record = shard.record;
  record.trim_through(shard.published_through);
  apply_shard_record(std::move(record), observer);
  shard.ids->skip_trimmed_ids();
  observer.handle_shard_change(shard.record.shard.id);
}

Result<void> PartitionState::apply_imported_ids(StoredShard& shard, std::string_view ids) {
  const Result<std::vector<IdEntry>> entries = parse_id_entries(ids);
  if (!entries) return entries.error();
  for (const IdEntry& entry : *entries) shard.ids->commit_id([&] { return entry; });
  new_id_count_ += entries->size();
  index_bytes_ += entries->size() * IdTable::kBytesPerEntry;
  return {};
}

Result<void> PartitionState::apply_registration(StoredShard& shard, std::string_view body) {
  const Result<RegisteredIds> ids = parse_registration(body);
  if (!ids) return ids.error();
  shard.ids->commit_registration(*ids);
  shard.record.highest_bound = std::max(shard.record.highest_bound, ids->registration.range.end);
  if (shard.record.has_unpublished_events()) unpublished_shards_.insert(shard.record.shard.id);
  new_id_count_ += ids->fingerprints.size();
  index_bytes_ += ids->fingerprints.size() * IdTable::kBytesPerEntry;
  return {};
}

void PartitionState::remove_shard(StoredShard& shard) {
  const ShardId shard_id = shard.record.shard.id;
  STORYLOG_CHECK(!shard.record.is_open(), "shard={}", shard_id);
  if (shard.record.has_open_claims()) --open_claim_shard_count_;
  release_shard_memory(shard, SIZE_MAX);
  shard.ids->remove_shard(shard_id);
  const auto story = stories_.find(shard.record.story.id);
  story->second.shards.erase(shard_id);
  if (story->second.shards.empty()) stories_.erase(story);
  releasing_shards_.erase(shard_id);
  shards_.erase(shard_id);
}

size_t PartitionState::release_shard_memory(StoredShard& shard, size_t max_count) {
  const size_t previous_bytes = shard.index.get_memory_bytes();
  const size_t event_count = shard.index.release_trimmed_events(shard.record.trimmed_through, max_count);
  const size_t id_count = shard.ids->release_trimmed_ids(max_count);
  index_bytes_ -= previous_bytes - shard.index.get_memory_bytes() + id_count * IdTable::kBytesPerEntry;
  return std::max(event_count, id_count);
}

bool PartitionState::release_trimmed_memory(size_t extra_count) {
  constexpr size_t kMinReleaseCount = 512;
  size_t max_count = kMinReleaseCount + extra_count;
  for (auto shard = releasing_shards_.begin(); shard != releasing_shards_.end();) {
    StoredShard& stored = shards_.at(*shard);
    max_count -= release_shard_memory(stored, max_count);
    if (max_count == 0) return true;
    shard = stored.ids->has_earlier_pin() ? std::next(shard) : releasing_shards_.erase(shard);
  }
  return false;
}

void PartitionState::drop_reservations() {
  for (auto& [story_id, story] : stories_) story.ids.drop_reservations();
}

const StoredShard* PartitionState::find_shard(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? nullptr : &found->second;
}

const StoredShard* PartitionState::find_open_shard(ShardId shard) const {
  const StoredShard* found = find_shard(shard);
  return found != nullptr && found->record.is_open() ? found : nullptr;
}

const std::set<ShardId>* PartitionState::find_story_shards(StoryId story) const {
  const auto found = stories_.find(story);
  return found == stories_.end() ? nullptr : &found->second.shards;
}

}  // namespace storylog::keeper
