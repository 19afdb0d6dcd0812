#include "keeper/state/proposer.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "core/names.h"
#include "core/resource_share.h"

namespace storylog::keeper {
namespace {

constexpr size_t kFlushThresholdBytes = kMiB;
constexpr int kUntrimmedIntervalFactor = 6;  // Of keeper.snapshot_interval, while a snapshot cannot be trimmed.

size_t estimate_section_bytes(const ShardRecord& record) {
  constexpr size_t kFixedBytes = 180;
  constexpr size_t kBytesPerRelative = 54;
  constexpr size_t kClaimSummaryBytes = 72;
  const bool has_claims = record.claims ? record.claims != ClaimSummary() : record.paused_leases_from != Timestamp();
  return kFixedBytes + record.story.path.size() + (has_claims ? kClaimSummaryBytes : 0) +
         kBytesPerRelative * (record.predecessors.size() + record.successors.size());
}

}  // namespace

Proposer::Proposer(ReplicatedLog& log, const PartitionState& state, const KeeperOptions& options)
    : log_(log),
      state_(state),
      options_(options),
      builder_(state.get_version()),
      last_snapshot_time_(state.get_snapshot_clock()),
      bytes_since_snapshot_(state.get_bytes_since_snapshot()) {
  shards_.reserve(state.get_shards().size());
  for (const auto& [shard_id, shard] : state.get_shards()) {
    shards_.emplace(shard_id, shard.record);
    add_table_bytes(shard.record, 1);
  }
}

const ShardRecord* Proposer::find_shard(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? nullptr : &found->second;
}

void Proposer::update_shard(ShardRecord record) {
  record.changed_at = log_.advance_clock();
  const auto [stored, is_new] = shards_.try_emplace(record.shard.id);
  if (record.claims && record.claims->open_from && record.is_open() != stored->second.is_open())
    record.claims->set_lease_clock_stopped(!record.is_open() || record.claims->awaits_first_call, lease_clock_);
  add_shard_section(record);
  stored->second.check_transition(record);
  STORYLOG_CHECK(record.trimmed_through >= stored->second.trimmed_through, "shard={}", record.shard.id);
  add_table_bytes(record, 1);
  if (!is_new) add_table_bytes(stored->second, -1);
  stored->second = std::move(record);
}

void Proposer::initialize_min_retention(ShardId shard, Duration min_retention) {
  ShardRecord record = shards_.at(shard);
  if (record.min_retention || !record.is_open()) return;
  record.min_retention = min_retention;
  update_shard(std::move(record));
  request_entry();
}

void Proposer::add_table_bytes(const ShardRecord& record, int sign) {
  const size_t size_bytes = sign * estimate_section_bytes(record);
  table_bytes_ += size_bytes;
  if (record.state != ShardState::kEnded) return;
  const auto entry = ended_bytes_.try_emplace(std::string(get_chronicle_name(record.story.path))).first;
  if ((entry->second += size_bytes) == 0) ended_bytes_.erase(entry);
}

bool Proposer::has_excess_ended_shards(std::string_view chronicle) const {
  const auto entry = ended_bytes_.find(chronicle);
  return entry != ended_bytes_.end() &&
         exceeds_chronicle_share(entry->second, compute_free_amount(get_nearly_full_table_bytes(), table_bytes_));
}

bool Proposer::can_add_shard() const { return table_bytes_ < get_max_table_bytes(); }

bool Proposer::is_table_nearly_full() const { return table_bytes_ >= get_nearly_full_table_bytes(); }

uint64_t Proposer::estimate_free_shard_count() const {
  if (is_table_nearly_full()) return 0;
  const size_t mean_bytes = (table_bytes_ + estimate_section_bytes({})) / (state_.get_shards().size() + 1);
  return (get_nearly_full_table_bytes() - table_bytes_) / std::max<size_t>(mean_bytes, 1);
}

Timestamp Proposer::allocate_stamp() {
  const Timestamp stamp = log_.allocate_timestamp();
  if (allocated_stamps_ == 0ns) first_stamp_ = stamp;
  STORYLOG_CHECK(stamp == first_stamp_ + allocated_stamps_, "the stamps of a section are not consecutive");
  ++allocated_stamps_;
  return stamp;
}

void Proposer::add_events(ShardId shard, SectionType type, SharedBytes body, Timestamp highest_timestamp) {
  ShardRecord& record = shards_.at(shard);
  STORYLOG_CHECK(record.is_open(), "shard={}", shard);
  record.highest_timestamp = std::max(record.highest_timestamp, highest_timestamp);
  builder_.add_section({type, shard, std::move(body), first_stamp_});
  allocated_stamps_ = 0ns;
}

void Proposer::add_dictionary(ShardId shard, const ZstdDictionary& dictionary) {
  if (!logged_dictionaries_.emplace(shard, dictionary.get_hash()).second) return;
  STORYLOG_COVER("keeper.dictionary_logged");
  builder_.add_section({SectionType::kDictionary, shard, dictionary.get_bytes()});
}

void Proposer::add_imported_ids(ShardId shard, std::string id_entries) {
  builder_.add_section({SectionType::kImportedIds, shard, SharedBytes(std::move(id_entries))});
}

void Proposer::add_registration(const StoredShard& owner, const RegisteredIds& ids) {
  ShardRecord& record = shards_.at(owner.record.shard.id);
  STORYLOG_CHECK(!record.has_ended() && !ids.fingerprints.empty(), "shard={}", record.shard.id);
  record.highest_bound = std::max(record.highest_bound, ids.registration.range.end);
  owner.ids->reserve_registration(ids);
  builder_.add_section({SectionType::kRegistration, record.shard.id,
                        SharedBytes(encode_registration(ids.registration, ids.fingerprints))});
}

void Proposer::raise_id_times(const StoredShard& shard, Timestamp future_id_time, Timestamp expired_through,
                              Duration id_lead) {
  const ShardRecord& proposed = shards_.at(shard.record.shard.id);
  if (future_id_time <= proposed.highest_future_id_time && id_lead <= proposed.max_id_lead &&
      expired_through <= proposed.ids_expired_through)
    return;
  ShardRecord record = proposed;
  record.add_future_ids(future_id_time, id_lead);
  record.ids_expired_through = std::max(record.ids_expired_through, expired_through);
  shard.ids->raise_expired_through(expired_through);
  update_shard(std::move(record));
}

void Proposer::add_shard_section(const ShardRecord& record) {
  builder_.add_section({SectionType::kShardRecord, record.shard.id, SharedBytes(serialize(record))});
}

void Proposer::advance_lease_clock(Duration step) {
  constexpr Duration kMinLoggedAdvance = 50ms;
  lease_clock_ += step;
  if (lease_clock_ - logged_lease_clock_ < kMinLoggedAdvance) return;
  logged_lease_clock_ = lease_clock_;
  add_lease_clock_section();
}

void Proposer::add_lease_clock_section() {
  builder_.add_section({SectionType::kLeaseClock, {}, SharedBytes(std::string(view_bytes(logged_lease_clock_)))});
}

void Proposer::wait_for_commit(CommitCallback callback, EntryTiming timing) {
  commit_callbacks_.push_back({log_.get_next_index(), std::move(callback)});
  request_entry(timing);
}

void Proposer::wait_to_reply(CommitCallback callback, EntryTiming timing) {
  commit_callbacks_.push_back({log_.get_next_index(), std::move(callback), true});
  request_entry(timing);
}

bool Proposer::flush_large_entry() {
  const bool is_large = builder_.get_size_bytes() >= kFlushThresholdBytes;
  if (is_large) log_.flush_entry();
  return is_large;
}

void Proposer::request_entry(EntryTiming timing) {
  if (flush_large_entry()) return;
  const size_t size_bytes = builder_.get_size_bytes();
  // Admission control may accept no further append until this entry commits.
  const bool fills_backlog = size_bytes >= std::min(options_.min_commit_backlog_bytes, options_.commit_backlog_bytes);
  log_.request_entry(fills_backlog ? EntryTiming::kImmediate : timing);
}

Error Proposer::make_deposed_error() {
  return {ErrorCode::kOutcomeUnknown,
          "the keeper stalled or stopped leading the partition before the request committed"};
}

size_t Proposer::get_backlog_bytes() const {
  constexpr size_t kBytesPerCallback = 256;
  return log_.get_backlog_bytes() + builder_.get_size_bytes() + kBytesPerCallback * commit_callbacks_.size();
}

bool Proposer::is_snapshot_due(Timestamp now) const {
  constexpr size_t kMinLogBytesPerSnapshotByte = 32;
  if (bytes_since_snapshot_ >= std::max(options_.snapshot_interval_bytes, kMinLogBytesPerSnapshotByte * table_bytes_)) {
    return true;
  }
  if (!state_.has_untrimmed_snapshot()) return now - last_snapshot_time_ >= options_.snapshot_interval;
  // A steady story with a long window is trimmed in these steps. While nothing is published, they at most double the
  // size of the log.
  return now - last_snapshot_time_ >= kUntrimmedIntervalFactor * options_.snapshot_interval &&
         bytes_since_snapshot_ >= table_bytes_;
}

void Proposer::remove_expired_shards(Timestamp now) {
  last_removal_time_ = now;
  std::erase_if(shards_, [&](const auto& element) {
    const ShardRecord& record = element.second;
    // A shard that is still importing by then belongs to a cancelled handoff, or its source starts again.
    const bool is_inactive =
        record.state == ShardState::kEnded || record.state == ShardState::kImporting || record.is_suspended;
    if (!is_inactive || record.has_unpublished_events() || now - record.changed_at < options_.tombstone_retention) {
      return false;
    }
    STORYLOG_COVER("keeper.tombstone_removed");
    add_table_bytes(record, -1);
    builder_.add_section({SectionType::kShardRemoval, record.shard.id});
    return true;
  });
}

void Proposer::raise_version(ClusterVersion version) {
  if (version <= get_version()) return;
  if (builder_.get_size_bytes() > 0) log_.flush_entry();
  builder_.add_version_section(version);
  log_.flush_entry();
}

void Proposer::maintain_snapshots() {
  const Timestamp now = log_.advance_clock();
  if (is_snapshot_due(now)) {
    remove_expired_shards(now);
    log_snapshot();
  } else if (now - last_removal_time_ >= kUntrimmedIntervalFactor * options_.snapshot_interval) {
    remove_expired_shards(now);
    if (builder_.get_size_bytes() > 0) request_entry();
  }
}

void Proposer::log_snapshot() {
  if (builder_.get_size_bytes() > 0) log_.flush_entry();
  if (get_version() > kFirstClusterVersion) builder_.add_version_section(get_version());
  for (const auto& [shard_id, record] : shards_) add_shard_section(record);
#ifdef STORYLOG_NEXT_RELEASE
  if (get_version() >= get_value_gate(SectionType::kNextReleaseTest)) {
    builder_.add_section({SectionType::kNextReleaseTest});
    STORYLOG_LOG(kInfo, "logged the next release's section");
  }
#endif
  if (logged_lease_clock_ != 0ns) add_lease_clock_section();
  // Records grow after their shards were admitted, as by claims or a loss. Until some are removed, the log is only
  // compacted.
  if (const size_t size_bytes = builder_.get_payload_bytes(); size_bytes > options_.max_snapshot_bytes) {
    STORYLOG_COVER("keeper.snapshot_too_large");
    STORYLOG_LOG(kError, "cannot trim the log of partition={}: its {} shards need {} bytes, and a snapshot holds {}",
                 log_.get_route().partition, shards_.size(), size_bytes, options_.max_snapshot_bytes);
    builder_ = EntryBuilder(get_version());
  } else {
    logged_dictionaries_.clear();
    is_building_snapshot_ = true;
    log_.flush_entry();
  }
  last_snapshot_time_ = log_.advance_clock();
  bytes_since_snapshot_ = 0;
}

EntryContent Proposer::take_entry_content() {
  STORYLOG_CHECK(allocated_stamps_ == 0ns, "the entry's clock would close the stamps of events that it lacks");
  bytes_since_snapshot_ += builder_.get_size_bytes();
  EntryContent content = builder_.take_content();
  content.is_snapshot = std::exchange(is_building_snapshot_, false);
  return content;
}

void Proposer::handle_applied_entry(LogIndex index) {
  for (; !commit_callbacks_.empty() && commit_callbacks_.front().index <= index; commit_callbacks_.pop_front()) {
    commit_callbacks_.front().callback(true);
  }
}

void Proposer::fail_commit_callbacks() {
  if (!commit_callbacks_.empty()) STORYLOG_COVER("keeper.deposed_before_commit");
  for (const CommitWaiter& waiter : std::exchange(commit_callbacks_, {})) waiter.callback(false);
}

void Proposer::fail_replies() {
  for (CommitWaiter& waiter : std::exchange(commit_callbacks_, {}))
    waiter.is_reply ? waiter.callback(false) : commit_callbacks_.push_back(std::move(waiter));
}

}  // namespace storylog::keeper
