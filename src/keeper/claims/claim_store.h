#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "core/lru_cache.h"
#include "keeper/claims/claim_migration.h"
#include "keeper/claims/lease_clock.h"

namespace storylog::keeper {

// The first version whose leaders and clients know ClaimSummary::has_evicted_claims.
constexpr ClusterVersion kClaimEvictionVersion = 7;

// The claims of one story at the leader of its id owner: loads their table, and keeps it equal to the proposed events.
// Every method requires is_open().
//
// Invariants:
// - If ShardRecord::claims is present, a replay from its `open_from` yields the table, apart from evicted claims.
//   It falls in the entry of the event that needs it.
// - A cutoff is proposed before any claim is treated as ended.
// - A claim with an entry does not end while its lease runs or is paused, or before its fence, whatever the retention
//   is. Only a store with a table acts on a cutoff, after it has extended those claims. The mergers keep the events
//   from `open_from` on, or from ShardRecord::paused_leases_from.
// - No lease elapses while its renewal waits or is refused: if can_store_events is false, the story's lease clock is
//   stopped, and otherwise handle_delayed_renewal starts that lease again.
class ClaimStore {
 public:
  // `on_change` runs when require_table may have another result. It does not destroy the store.
  ClaimStore(const ClaimLeader& leader, LeaseClock& lease_clock, ShardId shard, Task on_change);

  // Returns whether the shard is open, and its end is not proposed.
  bool is_open() const;
  const StoredShard& get_shard() const { return *leader_.partition.state.find_open_shard(shard_); }
  // Returns a layout with only this shard, which has every claim event of this release.
  StoryLayout make_layout() const;

  // Unlike require_table, it leaves the leases paused after a full load, since their owners may not be running yet.
  void start_needed_load(bool is_change);
  // Starts a full load although a loss may forbid changes, because it lets ShardRecord::paused_leases_from rise,
  // and finds ShardRecord::unreadable_ranges before the acceptance.
  void start_read_only_load();
  // Starts a load for a merger that the table holds back. The leases then run, unless they await the first call.
  void request_table();
  bool is_requested() const { return is_requested_; }
  // Required for each call and listing. Starts a load if necessary. Unless the table is usable, returns why not:
  // kDataLoss if that needs an operator.
  Result<void> require_table(bool is_change);
  // Returns a number that changes whenever the table is discarded, with its pending takes.
  uint64_t get_table_version() const { return table_version_; }
  // Required after each request that may have reset ShardRecord::claims, or changed which losses are accepted.
  void handle_loss_change();
  // Required when `renewal` is refused for a cause that is not its caller's, and about every 100 ms while it waits.
  void handle_delayed_renewal(const ChangeClaimRequest& renewal);
  // Raises `open_from`, removes ended claims and updates the lease clock. Call it about once a second.
  void run_maintenance();
  bool is_loading() const { return state_ == State::kLoading || state_ == State::kMigrating; }
  size_t get_memory_bytes() const;

  // Returns whether the story may have expired the events at `timestamp`, or may do so within `lead`.
  bool may_have_expired(Timestamp timestamp, Duration lead = {}) const;
  // Asks a coordinator for the cutoff and applies it. Yields the retention, which is Duration::max() for none, or
  // nothing if no coordinator answers.
  void refresh_cutoff(std::function<void(std::optional<Duration>)> callback);
  // Returns a lower bound on the retention that needs no coordinator.
  Duration get_min_retention() const { return get_record().min_retention.value_or(kMinRetention); }

  // The remaining methods require that require_table has succeeded in this task.
  ClaimTable& get_table() { return table_; }
  const ClaimSummary& get_summary() const { return summary_; }
  ClaimTime read_clocks();
  Duration get_commit_delay() const { return lease_clock_.get_commit_delay(); }
  // See ChangeClaimReply::lost_through. An expired loss still concerns a claim whose last call, at `updated_at`, is
  // older.
  Timestamp get_lost_through(Timestamp updated_at) const;
  // Returns the claim's state if it is in memory. The pointer is valid until the next change.
  const ClaimRecord* find_record(const std::string& claim_id);
  // Takes the state of a claim without an entry.
  void cache_record(const ClaimRecord& record);
  // Returns why no event can be stored now: kQuotaExceeded, or kOverloaded for a transient cause.
  Result<void> check_storage() const;

  bool can_evict_claims() const { return get_eviction_limit().has_value(); }
  // Evicts released claims if there are many. Returns whether the table may then get another entry.
  bool try_make_room();
  // Returns the lowest stamp bound that every shard of the story accepts, or the epoch if none is revoked.
  Timestamp get_min_stamp_bound() const;
  // Required before the writers of the finished claim `record` may use `bound`.
  void record_finish_fence(const ClaimRecord& record, Timestamp bound);
  // Returns whether a retention may have ended a finished claim whose writers have a stamp bound that lies ahead.
  bool may_have_ended_fence() const;

  ClaimEventWriter& get_writer() { return writer_; }
  // Allocates a stamp. See ClaimEventWriter.
  ClaimTime allocate_stamp();
  void store_event(const ClaimEvent& event, const std::string& operation_id, Timestamp stamp);
  void store_checkpoint(ClaimRecord record);
  // Repeats the oldest entry if its event is old, which bounds the next load.
  void checkpoint_oldest_entry();

 private:
  enum class State : uint8_t {
    kUnloaded,
    kLoading,
    kReadOnly,   // The table is that of a full load, but a loss forbids its migration.
    kMigrating,  // The same, while its events are being stored.
    kReady,
  };

  using CutoffCallback = std::function<void(std::optional<Duration>)>;

  // The application of one status. It ignores later ones, so that it ends even if it takes longer than the retention.
  struct StatusUpdate {
    StoryStatus status;
    std::vector<CutoffCallback> waiters;
    std::string last_extended_id;    // The scan for endangered leases continues above it.
    bool has_scanned_table = false;  // Further scans extend only the claims below the cutoff.
    bool is_ending_claims = false;   // The scans have ended, and the cutoff rises in steps.
  };

  static constexpr size_t kCachedRecordCount = 256;

  const ShardRecord& get_record() const { return *leader_.proposer.find_shard(shard_); }
  // Returns the end of a loss that the shard's record has not accepted, or the epoch.
  Timestamp find_unaccepted_loss() const;
  // Returns whether a full load that starts now finds every event that will ever be readable.
  bool are_surviving_events_published() const;
  bool can_start_migration() const { return find_unaccepted_loss() == Timestamp() && are_surviving_events_published(); }
  bool is_loss_accepted(const LoadedClaims& claims) const;
  // Returns whether ShardRecord::unreadable_ranges has the lost ranges of `claims`.
  bool are_ranges_logged(const LoadedClaims& claims) const;
  void log_unreadable_ranges(const TimeSet& times);
  bool can_allocate_stamp() const { return leader_.partition.log.advance_clock() >= get_record().min_stamp; }
  void discard_table();
  void start_load(bool is_full);
  void continue_load();
  void finish_load();
  void finish_full_load(LoadedClaims claims);
  void log_paused_leases();
  void report_load();
  void continue_migration();
  // Runs `step` after a delay, unless no call has needed the table lately.
  void retry_step(const Error& error, void (ClaimStore::*step)());
  // Returns nothing if released claims may not be evicted, since a leader of release 0.5.0 would repeat a generation.
  std::optional<size_t> get_eviction_limit() const;
  size_t get_max_table_bytes() const { return leader_.partition.keeper.options.claim_table_bytes / 2; }
  bool can_store_events() const;
  void update_lease_clock();
  // Starts or continues `status_update_`, which takes several tasks if many claims need an extension, or end.
  void apply_status();
  void finish_status_update(std::optional<Duration> retention);
  // Stores a checkpoint that extends each claim which `retention` would end during its lease or fence. It ignores
  // quotas and back pressure, which are what pauses a lease, and stores at most two events for a claim in each
  // retention period. Returns false if it must be called again in a later task. The table of a full load changes only
  // in memory, because the next full load extends the same claims. Starts above `last_extended_id`, and raises it.
  bool extend_endangered_leases(Duration retention, Timestamp cutoff, std::string& last_extended_id);
  // Requires that `partition_clock` was read after the lease clock was advanced.
  ClaimTime make_claim_time(Timestamp partition_clock) const;
  void log_summary();

  const ClaimLeader& leader_;
  LeaseClock& lease_clock_;
  const ShardId shard_;
  const Task on_change_;
  State state_ = State::kUnloaded;
  uint64_t table_version_ = 0;
  ClaimTable table_;
  ClaimSummary summary_;
  bool is_full_load_ = false;          // Until kReady, `summary_` is then not that of the shard's record.
  bool may_migrate_ = false;           // can_start_migration held at the start of the full load.
  bool has_unaccepted_range_ = false;  // With kReadOnly, the load has read across one.
  bool finds_all_events_ = false;      // are_surviving_events_published held at the start of the full load.
  bool needs_extensions_ = false;      // The next apply_status looks for them even if its cutoff ends no claim.
  bool has_call_ = false;              // require_table has been called.
  bool is_requested_ = false;          // That or request_table has been called.
  StoryStatus status_;                 // The last one that refresh_cutoff has received.
  // These wait for the update of `status_`, which starts after `status_update_`.
  std::vector<CutoffCallback> cutoff_waiters_;
  std::optional<StatusUpdate> status_update_;
  MonotonicTime load_end_time_;
  MonotonicTime required_time_;     // Of the last start_needed_load call.
  std::string delay_cause_;         // The last failure of the load or migration.
  bool is_reporting_loss_ = false;  // That failure is kDataLoss, and `on_change_` is running for it.
  LruCache<std::string, ClaimRecord> cached_records_{kCachedRecordCount};
  size_t insertion_count_ = 0;  // Of `cached_records_`.
  ClaimEventWriter writer_{leader_, shard_};
  std::unique_ptr<ClaimLoader> loader_;        // With kLoading.
  std::unique_ptr<ClaimMigration> migration_;  // With kMigrating.
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> extension_timer_;
  CallbackScope load_scope_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
