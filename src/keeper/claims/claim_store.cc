#include "keeper/claims/claim_store.h"

#include "core/logging.h"
#include "keeper/claims/claim_rules.h"

namespace storylog::keeper {
namespace {

constexpr Duration kCheckpointAge = 20s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kExtensionBatchInterval = 2ms;
constexpr Duration kFinishFenceSlack = 5s;  // Bounds how often the end of the finished claims' fences is logged.
constexpr Duration kMaxUnrequestedRetryDuration = 1min;
// A segment that had no readable copy may have one again.
constexpr Duration kReadOnlyLifetime = 5s;

}  // namespace

ClaimStore::ClaimStore(const ClaimLeader& leader, LeaseClock& lease_clock, ShardId shard, Task on_change)
    : leader_(leader),
      lease_clock_(lease_clock),
      shard_(shard),
      on_change_(std::move(on_change)),
      retry_timer_(leader.partition.keeper.node.runtime.create_timer()),
      extension_timer_(leader.partition.keeper.node.runtime.create_timer()) {
  discard_table();
}

bool ClaimStore::is_open() const {
  const ShardRecord* record = leader_.proposer.find_shard(shard_);
  return record != nullptr && record->is_open() && leader_.partition.state.find_open_shard(shard_) != nullptr;
}

StoryLayout ClaimStore::make_layout() const {
  const ShardRecord& record = get_record();
  return {.story = record.story,
          .shards = {record.shard},
          .mergers = leader_.partition.keeper.claims.coordinator_probe.list_mergers(record.story.id)};
}

Timestamp ClaimStore::find_unaccepted_loss() const {
  const ShardRecord& record = get_record();
  if (record.lost_through > record.accepted_loss_through || record.last_loss_at > record.loss_accepted_at)
    return std::max(record.lost_through, record.last_loss_at);
  return record.story.may_repeat_claims && record.accepted_loss_through == Timestamp() ? record.story.created_at
                                                                                       : Timestamp();
}

bool ClaimStore::are_surviving_events_published() const {
  const ShardRecord& record = get_record();
  return record.trimmed_through >= record.lost_through ||
         has_publication_wait_ended(record, leader_.partition.state.get_clock());
}

// An acceptance also covers the times of segments that are lost later. It has removed the summary if it concerned a
// range that the shard does not know.
bool ClaimStore::is_loss_accepted(const LoadedClaims& claims) const {
  if (claims.lost_through <= summary_.expired_through) return true;
  const ShardRecord& record = get_record();
  const bool is_known =
      claims.has_unreadable_range
          ? are_ranges_logged(claims) && record.unreadable_ranges_found_at <= record.loss_accepted_at
          : !record.claims || claims.lost_through <= std::max(record.lost_through, record.claims->lost_through);
  return is_known && claims.lost_through <= record.accepted_loss_through;
}

bool ClaimStore::are_ranges_logged(const LoadedClaims& claims) const {
  const ShardRecord& record = get_record();
  if (record.unreadable_ranges.empty()) return false;
  TimeSet logged_times;
  for (const TimeRange& range : record.unreadable_ranges) logged_times.add_range(range.start, range.end);
  // The earlier load may have ended inside the shard's lost range.
  logged_times.add_range(record.lost_range.start, record.lost_range.end);
  logged_times.add_range(record.unreadable_ranges_found_at, record.lost_through);
  return std::ranges::all_of(claims.lost_times.get_starts_by_end(),
                             [&](const auto& range) { return logged_times.contains_range(range.second, range.first); });
}

void ClaimStore::log_unreadable_ranges(const TimeSet& times) {
  constexpr size_t kMaxRangeCount = 64;  // The last one then includes all later ones.
  ShardRecord record = get_record();
  std::vector<TimeRange>& ranges = record.unreadable_ranges;
  if (ranges.empty() && times.get_starts_by_end().empty()) return;
  ranges.clear();
  for (const auto& [end, start] : times.get_starts_by_end()) {
    if (ranges.size() < kMaxRangeCount) ranges.push_back({start, end});
    ranges.back().end = end;
  }
  record.unreadable_ranges_found_at = ranges.empty() ? Timestamp() : leader_.partition.log.advance_clock();
  leader_.proposer.update_shard(std::move(record));
  leader_.proposer.request_entry();
}

void ClaimStore::start_needed_load(bool is_change) {
  required_time_ = leader_.partition.keeper.node.runtime.get_monotonic_time();
  if (state_ == State::kReadOnly && can_start_migration() &&
      (!may_migrate_ || required_time_ - load_end_time_ > kReadOnlyLifetime))
    discard_table();
  const bool is_full = !get_record().claims;
  if (state_ == State::kUnloaded && (!is_change || !is_full || can_start_migration())) start_load(is_full);
}

void ClaimStore::start_read_only_load() {
  if (!are_surviving_events_published()) return;
  if (state_ == State::kReadOnly) discard_table();
  start_needed_load(/*is_change=*/false);
}

void ClaimStore::request_table() {
  is_requested_ = true;
  start_needed_load(/*is_change=*/false);
  update_lease_clock();
}

Result<void> ClaimStore::require_table(bool is_change) {
  is_requested_ = has_call_ = true;
  start_needed_load(is_change);
  update_lease_clock();
  const ShardRecord& record = get_record();
  if (is_change) {
    const Timestamp lost_through = find_unaccepted_loss();
    if (state_ == State::kReadOnly && has_unaccepted_range_) {
      Error error = make_unaccepted_loss_error(record.story.path, std::max(lost_through, summary_.lost_through));
      error.message += "; if `storylog status` names a lost archive object of the story, try to copy it back first";
      return error;
    }
    if (lost_through != Timestamp()) return make_unaccepted_loss_error(record.story.path, lost_through);
  }
  if (state_ == State::kReady || (state_ == State::kReadOnly && !is_change)) return {};
  if (!is_loading()) return Error{ErrorCode::kUnavailable, "the mergers have not recorded the story's lost range yet"};
  if (is_reporting_loss_)
    return make_error(ErrorCode::kDataLoss, "cannot load the claims of story {}: {}", record.story.path, delay_cause_);
  return make_error(ErrorCode::kUnavailable, "the leader is loading the claims of story {}{}{}", record.story.path,
                    delay_cause_.empty() ? "" : ": ", delay_cause_);
}

void ClaimStore::handle_loss_change() {
  if (state_ != State::kReady || !get_record().claims) discard_table();
}

void ClaimStore::discard_table() {
  state_ = State::kUnloaded;
  ++table_version_;
  table_ = {};
  cached_records_ = LruCache<std::string, ClaimRecord>(kCachedRecordCount);
  is_full_load_ = !get_record().claims;
  summary_ = get_record().claims.value_or(ClaimSummary());
  delay_cause_.clear();
  migration_.reset();
  loader_.reset();
  retry_timer_->cancel();
  load_scope_.cancel_callbacks();
}

void ClaimStore::start_load(bool is_full) {
  is_full_load_ = is_full;
  if (!is_full && !summary_.open_from) {
    state_ = State::kReady;
    return report_load();
  }
  if (is_full)
    summary_ = {.expired_through = summary_.expired_through,
                .is_lease_clock_stopped = true,
                .finish_fence_end = summary_.finish_fence_end,
                .finish_fence_age = summary_.finish_fence_age};
  state_ = State::kLoading;
  may_migrate_ = can_start_migration();
  finds_all_events_ = are_surviving_events_published();
  loader_ = std::make_unique<ClaimLoader>(leader_.partition.keeper.session, get_record().story,
                                          is_full ? get_eviction_limit() : std::nullopt,
                                          is_full ? Timestamp() : summary_.expired_through);
  continue_load();
}

// A load reads below the cutoff, because the mergers keep the events of paused leases. A full load needs the current
// cutoff for all other claims.
void ClaimStore::continue_load() {
  const auto read_events = [this] {
    const ShardRecord& record = get_record();
    const Timestamp start =
        is_full_load_
            ? std::max(record.story.created_at, std::min(record.get_paused_leases_from(), summary_.expired_through))
            : std::max(summary_.open_from.value(), summary_.expired_through);
    const StoryLayout layout = make_layout();
    loader_->load_claims(start, is_full_load_ ? std::nullopt : std::optional(layout), layout.mergers,
                         [this](const Result<void>& loaded) {
                           if (is_open())
                             loaded ? finish_load() : retry_step(loaded.error(), &ClaimStore::continue_load);
                         });
  };
  if (!is_full_load_ || !may_have_expired(get_record().story.created_at)) return read_events();
  refresh_cutoff(load_scope_.bind([this, read_events](std::optional<Duration> retention) {
    if (retention) return read_events();
    retry_step({ErrorCode::kUnavailable, "no coordinator reports the story's expiry"}, &ClaimStore::continue_load);
  }));
}

void ClaimStore::retry_step(const Error& error, void (ClaimStore::*step)()) {
  delay_cause_ = error.message;
  if (leader_.partition.keeper.node.runtime.get_monotonic_time() - required_time_ > kMaxUnrequestedRetryDuration)
    return discard_table();
  retry_timer_->start(kRetryDelay, [this, step] {
    if (is_open()) (this->*step)();
  });
  if (error.code != ErrorCode::kDataLoss) return;
  // Later calls wait for the next attempt, because the loss may have been repaired by then.
  is_reporting_loss_ = true;
  on_change_();
  is_reporting_loss_ = false;
}

void ClaimStore::finish_load() {
  STORYLOG_CHECK(state_ == State::kLoading);
  LoadedClaims claims = std::exchange(loader_, nullptr)->take_claims();
  delay_cause_.clear();
  load_end_time_ = leader_.partition.keeper.node.runtime.get_monotonic_time();
  if (is_full_load_) return finish_full_load(std::move(claims));
  if (claims.has_unreadable_range || claims.lost_through > summary_.lost_through) return start_load(/*is_full=*/true);
  table_ = std::move(claims.table);
  table_.remove_ended_claims(summary_.expired_through);
  state_ = State::kReady;
  log_unreadable_ranges({});
  report_load();
  update_lease_clock();
  on_change_();
}

void ClaimStore::finish_full_load(LoadedClaims claims) {
  const Timestamp cutoff = summary_.expired_through;
  remove_unpaused_claims(claims.table, cutoff, get_record().get_paused_leases_from(), status_.legacy_end);
  restart_leases(claims, leader_.partition.log.advance_clock());
  // The range may be copied back.
  summary_.has_unleased_claims = claims.has_unleased_claims || claims.has_unreadable_range;
  summary_.lost_through = claims.lost_through;
  summary_.has_evicted_claims = claims.has_evicted_claims;
  // No client of that release can renew at this one.
  summary_.awaits_first_call =
      !has_call_ && claims.last_legacy_at != Timestamp() && !claims.table.get_entries().empty();
  table_ = std::move(claims.table);
  if (std::string last_extended_id; cutoff > table_.get_min_retention_start())
    extend_endangered_leases(status_.retention.value_or(Duration::max()), cutoff, last_extended_id);
  table_.remove_ended_claims(cutoff);
  has_unaccepted_range_ = !is_loss_accepted(claims);
  if (has_unaccepted_range_ && claims.has_unreadable_range && !are_ranges_logged(claims))
    log_unreadable_ranges(claims.lost_times);
  const bool is_migrating = may_migrate_ && can_start_migration() && !has_unaccepted_range_;
  state_ = is_migrating ? State::kMigrating : State::kReadOnly;
  // The checkpoints have another lease clock, so an interrupted migration must be repeated.
  if (ShardRecord record = get_record(); is_migrating && record.claims) {
    record.remove_claim_summary();
    leader_.proposer.update_shard(std::move(record));
  }
  if (finds_all_events_ && (!claims.has_unreadable_range || claims.lost_through <= cutoff)) log_paused_leases();
  if (!is_migrating) return on_change_();
  migration_ =
      std::make_unique<ClaimMigration>(leader_, writer_, table_, std::move(claims.legacy_results),
                                       claims.has_unreadable_range ? std::move(claims.lost_times) : TimeSet(), [this] {
                                         if (is_open()) continue_migration();
                                       });
  continue_migration();
}

// This precedes the migration, which back pressure may delay until the mergers have deleted expired files.
void ClaimStore::log_paused_leases() {
  const ClaimTime time = read_clocks();
  Timestamp oldest_update = Timestamp::max();
  for (const auto& [claim_id, entry] : table_.get_entries()) {
    const ClaimRecord& claim = entry.record;
    if (has_running_lease(claim, time)) oldest_update = std::min(oldest_update, claim.updated_at);
  }
  ShardRecord record = get_record();
  if (record.claims || oldest_update <= record.paused_leases_from) return;
  record.paused_leases_from = oldest_update;
  leader_.proposer.update_shard(std::move(record));
  leader_.proposer.request_entry();
}

// A deposed leader may have read its successor's events, but it commits nothing.
void ClaimStore::report_load() {
  const auto& observer = leader_.partition.keeper.options.claim_load_observer;
  if (!observer) return;
  std::vector<ClaimRecord> records;
  for (const auto& [claim_id, entry] : table_.get_entries()) records.push_back(entry.record);
  const Timestamp end = std::max(leader_.partition.log.advance_clock() + 1ns, get_record().min_stamp);
  leader_.proposer.wait_for_commit(
      [&observer, end, records, story = get_record().story, cutoff = summary_.expired_through](bool is_committed) {
        if (is_committed) observer(story, end, cutoff, records);
      });
}

void ClaimStore::continue_migration() {
  STORYLOG_CHECK(state_ == State::kMigrating);
  if (!can_allocate_stamp())
    return retry_step({ErrorCode::kUnavailable, "the shard's first stamp is ahead"}, &ClaimStore::continue_migration);
  const Result<bool> is_done = migration_->advance_migration(get_shard(), summary_.expired_through);
  if (!is_done) return retry_step(is_done.error(), &ClaimStore::continue_migration);
  if (!*is_done) return;
  migration_.reset();
  state_ = State::kReady;
  is_full_load_ = false;
  log_unreadable_ranges({});
  if (const ClaimTable::Entry* oldest = table_.find_oldest_entry()) summary_.open_from = oldest->stored_at;
  log_summary();
  update_lease_clock();
  on_change_();
}

bool ClaimStore::can_store_events() const {
  return state_ == State::kReady && find_unaccepted_loss() == Timestamp() && check_storage() && can_allocate_stamp();
}

void ClaimStore::handle_delayed_renewal(const ChangeClaimRequest& renewal) {
  if (!require_table(/*is_change=*/true) || !can_store_events()) return;
  const ClaimRecord* current = table_.find_record(renewal.claim_id);
  if (current == nullptr || !is_holder(renewal, *current) || table_.has_pending_take(current->id)) return;
  const ClaimTime now = read_clocks();
  if (!has_running_lease(*current, now) ||
      get_remaining_lease(*current, {now.partition_clock, now.lease_clock + now.unconfirmed_time}) >
          *current->lease / 2)
    return;
  ClaimRecord record = *current;
  const ClaimTime time = allocate_stamp();
  start_lease(record, time);
  record.extended_at = time.partition_clock;
  store_event({ClaimEventType::kCheckpoint, std::move(record)}, writer_.generate_id(time.partition_clock),
              time.partition_clock);
  leader_.proposer.request_entry();
}

void ClaimStore::update_lease_clock() {
  if (has_call_ && std::exchange(summary_.awaits_first_call, false)) log_summary();
  const bool can_renew = is_requested_ && !summary_.awaits_first_call && can_store_events();
  const bool must_stop = !can_renew && summary_.open_from;
  if (is_full_load_ || summary_.is_lease_clock_stopped == must_stop) return;
  summary_.set_lease_clock_stopped(must_stop, lease_clock_.advance_clock());
  log_summary();
}

void ClaimStore::log_summary() {
  if (is_full_load_) return;
  ShardRecord record = get_record();
  record.claims = summary_;
  record.paused_leases_from = {};
  leader_.proposer.update_shard(std::move(record));
}

void ClaimStore::run_maintenance() {
  if (state_ != State::kReady) return;
  const ClaimTable::Entry* oldest = table_.find_oldest_entry();
  if (const auto open_from = oldest == nullptr ? std::nullopt : std::optional(oldest->stored_at);
      open_from != summary_.open_from) {
    summary_.open_from = open_from;
    log_summary();
  }
  update_lease_clock();
  if (oldest == nullptr) return;
  get_shard().ids->get_published_ids(shard_).keep_filters();  // So that a finish needs no merger.
  if (!may_have_expired(table_.get_min_retention_start(), /*lead=*/get_min_retention() / 2)) return;
  needs_extensions_ = true;
  refresh_cutoff([](std::optional<Duration> /*retention*/) {});
}

bool ClaimStore::extend_endangered_leases(Duration retention, Timestamp cutoff, std::string& last_extended_id) {
  std::vector<ClaimRecord> records;
  do {
    const ClaimTime time = read_clocks();
    records = table_.list_endangered_leases(retention, cutoff, time, summary_.is_lease_clock_stopped, last_extended_id);
    if (!records.empty()) last_extended_id = records.back().id;
    for (ClaimRecord& record : records) {
      if (is_full_load_) {
        const Timestamp stored_at = table_.get_entries().at(record.id).stored_at;
        record.extended_at = std::max(time.partition_clock, cutoff);
        table_.set_entry(std::move(record), stored_at);
        continue;
      }
      const Timestamp stamp = record.extended_at = writer_.allocate_stamp();
      store_event({ClaimEventType::kCheckpoint, std::move(record)}, writer_.generate_id(stamp), stamp);
    }
  } while (is_full_load_ && records.size() == ClaimTable::kMaxBatchCount);
  if (!is_full_load_ && !records.empty()) leader_.proposer.request_entry();
  return records.size() < ClaimTable::kMaxBatchCount;
}

size_t ClaimStore::get_memory_bytes() const {
  constexpr size_t kFixedBytes = 4 * kKiB;
  constexpr size_t kCachedRecordBytes = 512;
  return kFixedBytes + table_.get_memory_bytes() + kCachedRecordBytes * std::min(insertion_count_, kCachedRecordCount);
}

bool ClaimStore::may_have_expired(Timestamp timestamp, Duration lead) const {
  ClusterClock& clock = leader_.partition.keeper.node.clock;
  return clock.get_time() + clock.get_max_offset() + lead - timestamp > get_min_retention();
}

void ClaimStore::refresh_cutoff(std::function<void(std::optional<Duration>)> callback) {
  const auto on_status = [this, callback = std::move(callback)](const std::optional<StoryStatus>& status) {
    if (!is_open()) return;
    if (!status || status->is_deleted) return callback(std::nullopt);
    status_ = *status;
    if (status->expired_through == Timestamp())
      leader_.proposer.initialize_min_retention(shard_, status->retention.value_or(Duration::max()));
    cutoff_waiters_.push_back(callback);
    if (!extension_timer_->is_pending()) apply_status();
  };
  leader_.partition.keeper.claims.expiry_checker.fetch_status(get_record().story.id, scope_.bind(on_status));
}

void ClaimStore::apply_status() {
  if (!is_open()) return;
  if (!status_update_) status_update_ = StatusUpdate{.status = status_, .waiters = std::exchange(cutoff_waiters_, {})};
  StatusUpdate& update = *status_update_;
  if (is_full_load_ ? state_ == State::kMigrating : state_ != State::kReady) return finish_status_update(std::nullopt);
  const Duration retention = update.status.retention.value_or(Duration::max());
  const Timestamp cutoff = std::max(update.status.expired_through, summary_.expired_through);
  if (!update.is_ending_claims && (needs_extensions_ || cutoff > table_.get_min_retention_start())) {
    // A cutoff is ahead of this leader only if its clock is behind.
    if (cutoff > leader_.partition.log.advance_clock() || (state_ == State::kReady && !can_allocate_stamp()))
      return finish_status_update(std::nullopt);
    const bool is_partial_scan = !update.last_extended_id.empty();
    const bool has_reached_end = extend_endangered_leases(update.has_scanned_table ? Duration::max() : retention,
                                                          cutoff, update.last_extended_id);
    // Entries change between tasks, so only a task that has scanned all of them may apply the cutoff.
    if (has_reached_end && is_partial_scan) {
      update.last_extended_id.clear();
      update.has_scanned_table = true;
    }
    if (!has_reached_end || is_partial_scan)
      return extension_timer_->start(kExtensionBatchInterval, [this] { apply_status(); });
    needs_extensions_ = false;
  }
  const Timestamp step_cutoff = table_.find_cutoff_step(cutoff, read_clocks());
  if (step_cutoff > summary_.expired_through) {
    summary_.expired_through = step_cutoff;
    log_summary();
  }
  // A step that ends no claim has met one that needs an extension.
  update.is_ending_claims = step_cutoff > table_.get_min_retention_start();
  table_.remove_ended_claims(step_cutoff);
  if (step_cutoff < cutoff) return extension_timer_->start(kExtensionBatchInterval, [this] { apply_status(); });
  finish_status_update(retention);
}

void ClaimStore::finish_status_update(std::optional<Duration> retention) {
  const StatusUpdate update = std::exchange(status_update_, std::nullopt).value();
  if (!cutoff_waiters_.empty()) extension_timer_->start(kExtensionBatchInterval, [this] { apply_status(); });
  for (const CutoffCallback& waiter : update.waiters) waiter(retention);
}

std::optional<size_t> ClaimStore::get_eviction_limit() const {
  return leader_.proposer.get_version() >= kClaimEvictionVersion ? std::optional(get_max_table_bytes()) : std::nullopt;
}

bool ClaimStore::try_make_room() {
  const std::optional<size_t> max_bytes = get_eviction_limit();
  if (max_bytes &&
      table_.evict_released_claims(*max_bytes, summary_.has_unleased_claims, leader_.partition.log.advance_clock()) &&
      !std::exchange(summary_.has_evicted_claims, true))
    log_summary();
  return table_.get_memory_bytes() < get_max_table_bytes();
}

// The id owner accepts a loss last, so no other shard has revoked a higher bound.
Timestamp ClaimStore::get_min_stamp_bound() const {
  const Timestamp bound = get_record().revoked_bounds_through + 1ns;
  return bound > leader_.partition.log.advance_clock() ? bound : Timestamp();
}

void ClaimStore::record_finish_fence(const ClaimRecord& record, Timestamp bound) {
  const Timestamp now = leader_.partition.log.advance_clock();
  const Duration age = bound - record.updated_at;
  // While new claims wait for the earlier fences, one that the retention covers must not prolong that.
  if (bound <= now || (may_have_ended_fence() && age <= status_.retention.value_or(Duration::max()))) return;
  if (bound <= summary_.finish_fence_end && age <= summary_.finish_fence_age) return;
  summary_.finish_fence_age = now < summary_.finish_fence_end ? std::max(age, summary_.finish_fence_age) : age;
  summary_.finish_fence_end = std::max(summary_.finish_fence_end, bound + kFinishFenceSlack);
  log_summary();
}

bool ClaimStore::may_have_ended_fence() const {
  const Timestamp now = leader_.partition.log.advance_clock();
  return now < summary_.finish_fence_end && summary_.expired_through > now - summary_.finish_fence_age;
}

ClaimTime ClaimStore::read_clocks() {
  lease_clock_.advance_clock();
  return make_claim_time(leader_.partition.log.advance_clock());
}

ClaimTime ClaimStore::make_claim_time(Timestamp partition_clock) const {
  return {partition_clock, summary_.get_lease_clock(leader_.proposer.get_lease_clock()),
          summary_.is_lease_clock_stopped ? Duration() : lease_clock_.get_unconfirmed_time()};
}

Timestamp ClaimStore::get_lost_through(Timestamp updated_at) const {
  const Timestamp lost_through = std::max(summary_.lost_through, find_unaccepted_loss());
  return lost_through > std::min(summary_.expired_through, updated_at) ? lost_through : Timestamp();
}

const ClaimRecord* ClaimStore::find_record(const std::string& claim_id) {
  if (const ClaimRecord* record = table_.find_record(claim_id)) return record;
  const ClaimRecord* cached = cached_records_.find(claim_id);
  return cached != nullptr && cached->updated_at >= summary_.expired_through ? cached : nullptr;
}

void ClaimStore::cache_record(const ClaimRecord& record) {
  cached_records_.insert(record.id, record);
  ++insertion_count_;
}

Result<void> ClaimStore::check_storage() const {
  const std::string& path = get_record().story.path;
  const ChronicleLimiter* limiter = leader_.partition.keeper.quotas.find_limiter(path);
  if (limiter != nullptr && !limiter->get_refusal_cause().empty())
    return Error{ErrorCode::kQuotaExceeded, limiter->get_refusal_cause()};
  if (const std::string* cause = leader_.partition.back_pressure.find_cause(path))
    return Error{ErrorCode::kOverloaded, *cause};
  return {};
}

ClaimTime ClaimStore::allocate_stamp() {
  lease_clock_.advance_clock();
  return make_claim_time(writer_.allocate_stamp());
}

void ClaimStore::store_event(const ClaimEvent& event, const std::string& operation_id, Timestamp stamp) {
  STORYLOG_CHECK(state_ == State::kReady && stamp >= get_record().min_stamp);
  writer_.store_claim_event(event, operation_id, stamp);
  if (event.type == ClaimEventType::kPendingTake) return;
  table_.apply_event(event, operation_id, stamp);
  const ClaimSummary previous_summary = summary_;
  if (table_.find_record(event.record.id) != nullptr) {
    cached_records_.erase(event.record.id);
    if (!summary_.open_from) summary_.open_from = stamp;
  } else {
    cache_record(event.record);
    summary_.has_unleased_claims |= event.type == ClaimEventType::kTake;
  }
  if (summary_ != previous_summary) log_summary();
}

void ClaimStore::store_checkpoint(ClaimRecord record) {
  const Timestamp stamp = writer_.allocate_stamp();
  store_event({ClaimEventType::kCheckpoint, std::move(record)}, writer_.generate_id(stamp), stamp);
}

void ClaimStore::checkpoint_oldest_entry() {
  const ClaimTable::Entry* oldest = table_.find_oldest_entry();
  if (oldest != nullptr && leader_.partition.log.advance_clock() - oldest->stored_at > kCheckpointAge)
    store_checkpoint(oldest->record);
}

}  // namespace storylog::keeper
