#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "schema/claim_event.h"

namespace storylog::keeper {

// One instant on both clocks of a story.
struct ClaimTime {
  Timestamp partition_clock;
  Duration lease_clock{};
  Duration unconfirmed_time{};  // See LeaseClock::get_unconfirmed_time. A lease that starts now does not count it.
};

// Returns the time for which the lease of `record` still runs on at least one clock, or zero. Requires a lease.
Duration get_remaining_lease(const ClaimRecord& record, ClaimTime time);
// Returns whether `record` is taken, and has a lease that has not elapsed.
bool has_running_lease(const ClaimRecord& record, ClaimTime time);

// A lease has expired once it has elapsed on both clocks, and no writer's stamp bound lies ahead.
ClaimState get_claim_state(const ClaimRecord& record, ClaimTime time);

struct PoolAdmission {
  bool is_full = false;
  // Expired members in the phase kRevoked, the longest expired first. Once those are stored, the pool has a slot
  // unless `needs_more`.
  std::vector<ClaimRecord> revoked;
  bool needs_more = false;
};

// The unfinished claims of one story. Performs no I/O and reads no clock.
//
// Invariant: an entry is the state in the newest event of its claim, ignoring pending takes. A claim has no entry if
// that event has the finish id or is an unleased first take, because a lookup by id finds both, or if it has ended.
// A released claim also has none once it is evicted.
class ClaimTable {
 public:
  struct Entry {
    ClaimRecord record;
    Timestamp stored_at;  // The stamp of the newest event, which may be a checkpoint.
  };
  using Entries = std::map<std::string, Entry, std::less<>>;

  // The most records that plan_admission and list_endangered_leases return, which bounds a task and its log entry.
  static constexpr size_t kMaxBatchCount = 128;

  ClaimTable() = default;
  ClaimTable(ClaimTable&&) = default;
  ClaimTable& operator=(ClaimTable&&) = default;

  // Requires the events in their order, and none of a release before 0.5.0.
  void apply_event(const ClaimEvent& event, std::string_view operation_id, Timestamp timestamp);
  void set_entry(ClaimRecord record, Timestamp stored_at);
  void remove_entry(std::string_view claim_id);
  // Removes the claims whose ClaimRecord::get_retention_start lies below `cutoff`.
  void remove_ended_claims(Timestamp cutoff);
  // Returns the highest cutoff up to `cutoff` that ends no running lease or fence, and few enough claims for one task.
  Timestamp find_cutoff_step(Timestamp cutoff, ClaimTime time) const;
  // Removes released claims, the oldest first, while they use more than a quarter of `max_bytes` or the table uses all
  // of it. Unless `has_unleased_claims` is false, a claim must be evictable. Returns whether it has removed any.
  bool evict_released_claims(size_t max_bytes, bool has_unleased_claims, Timestamp partition_clock);

  // A pending take counts for `pool`, which may be empty, and protects its claim's entry from revocation.
  void add_pending_take(const std::string& claim_id, const std::string& pool);
  void remove_pending_take(const std::string& claim_id) { pending_pools_.erase(claim_id); }
  bool has_pending_take(std::string_view claim_id) const { return pending_pools_.contains(claim_id); }

  // These pointers are valid until the next change.
  const ClaimRecord* find_record(std::string_view claim_id) const;
  const Entry* find_oldest_entry() const;
  const Entries& get_entries() const { return entries_; }
  // Returns the lowest ClaimRecord::get_retention_start, or Timestamp::max() without entries.
  Timestamp get_min_retention_start() const;
  size_t get_memory_bytes() const { return memory_bytes_; }

  // Returns how many entries this table's queries have examined, which measures their time.
  uint64_t get_scanned_count() const { return scanned_count_; }

  // Finds the fewest expired members whose revocation leaves `pool` fewer than `limit` members other than `claim_id`.
  // The pool is full if there are too few for that and for the pending takes, unless `claim_id` has one itself.
  // Examines no member whose lease runs.
  PoolAdmission plan_admission(const std::string& pool, uint64_t limit, std::string_view claim_id,
                               ClaimTime time) const;
  // Returns whether a lease would elapse on the lease clock if the unconfirmed time were added.
  bool has_unconfirmed_expiry(ClaimTime time) const;
  // Returns claims that a story with `retention` would end during their lease or fence, once half of it has passed.
  // While the lease clock is stopped, that may be any claim with a running lease. `cutoff` can be that of an earlier,
  // shorter retention, so a running lease that it would end is returned at any age. Examines only the ids above
  // `start_after`, in order.
  std::vector<ClaimRecord> list_endangered_leases(Duration retention, Timestamp cutoff, ClaimTime time,
                                                  bool is_clock_stopped, std::string_view start_after) const;
  // Returns an upper bound on the number of entries that list_claims examines, or any number above `max_count`.
  size_t count_candidates(const ListClaimsRequest& request, ClaimTime time, size_t max_count) const;
  // Sets `claims`, `has_more` and `pending_claim_ids`.
  ListClaimsReply list_claims(const ListClaimsRequest& request, ClaimTime time) const;

  // Aborts unless the indexes match the entries. Takes linear time.
  void check_indexes() const;

 private:
  // Each index views the keys of `entries_`.
  template <typename Key>
  using Index = std::map<std::pair<Key, std::string_view>, const ClaimRecord*>;

  struct Pool {
    Index<Duration> taken_members;    // By the end of the lease.
    Index<Timestamp> fenced_members;  // By `fenced_until`. They are released, and count until then.

    bool operator==(const Pool&) const = default;
  };
  struct Indexes {
    Index<Timestamp> by_stored_at;
    Index<Timestamp> by_retention_start;
    Index<Duration> by_lease_end;              // The claims that are or may become expired.
    std::array<Index<Timestamp>, 2> released;  // By ClaimRecord::is_evictable, and then by the retention's start.
    size_t released_bytes = 0;
    std::map<std::string, Pool> pools;

    void add_entry(std::string_view claim_id, const Entry& entry);
    void remove_entry(std::string_view claim_id, const Entry& entry);
    bool operator==(const Indexes&) const = default;
  };

  // Returns the ids that may match, in order, or nothing if the entries are to be scanned. A request without ids has at
  // most `max_count` of them.
  std::optional<std::vector<std::string_view>> select_candidates(const ListClaimsRequest& request, ClaimTime time,
                                                                 size_t max_count) const;
  // Returns false if `states` has others than kFree and kExpired, or more than `max_count` claims may match.
  bool try_add_claimable_ids(const std::vector<ClaimState>& states, ClaimTime time, size_t max_count,
                             std::vector<std::string_view>& claim_ids) const;

  Entries entries_;
  Indexes indexes_;
  std::map<std::string, std::string, std::less<>> pending_pools_;  // By claim id.
  size_t memory_bytes_ = 0;
  mutable uint64_t scanned_count_ = 0;
};

}  // namespace storylog::keeper
