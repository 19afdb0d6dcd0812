#pragma once

#include <map>
#include <optional>
#include <set>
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

// A lease has expired once it has elapsed on both clocks, and no writer's stamp bound lies ahead.
ClaimState get_claim_state(const ClaimRecord& record, ClaimTime time);

// The unfinished claims of one story. Performs no I/O and reads no clock.
//
// Invariant: an entry is the state in the newest event of its claim, ignoring pending takes. A claim has no entry if
// that event has the finish id or is an unleased first take, because a lookup by id finds both, or if it has ended.
class ClaimTable {
 public:
  struct Entry {
    ClaimRecord record;
    Timestamp stored_at;  // The stamp of the newest event, which may be a checkpoint.
  };
  using Entries = std::map<std::string, Entry, std::less<>>;

  ClaimTable() = default;
  ClaimTable(ClaimTable&&) = default;
  ClaimTable& operator=(ClaimTable&&) = default;

  // Requires the events in their order, and none of a release before 0.5.0.
  void apply_event(const ClaimEvent& event, std::string_view operation_id, Timestamp timestamp);
  void set_entry(ClaimRecord record, Timestamp stored_at);
  void remove_entry(std::string_view claim_id);
  // Removes the claims whose ClaimRecord::get_retention_start lies below `cutoff`.
  void remove_ended_claims(Timestamp cutoff);

  // A pending take counts for `pool`, which may be empty, and protects its claim's entry from revocation.
  void add_pending_take(const std::string& claim_id, const std::string& pool);
  void remove_pending_take(const std::string& claim_id) { pending_pools_.erase(claim_id); }
  bool has_pending_take(std::string_view claim_id) const { return pending_pools_.contains(claim_id); }

  // These pointers are valid until the next change.
  const ClaimRecord* find_record(std::string_view claim_id) const;
  const Entry* find_oldest_entry() const;
  const Entries& get_entries() const { return entries_; }
  // Returns a time at or below every entry's ClaimRecord::get_retention_start.
  Timestamp get_min_retention_start() const { return min_retention_start_; }
  size_t get_memory_bytes() const { return memory_bytes_; }

  // Returns the fewest expired members whose revocation leaves `pool` fewer than `limit` members other than `claim_id`.
  // Returns nothing if there are too few for that and for the pending takes, unless `claim_id` has one itself.
  std::optional<std::vector<ClaimRecord>> plan_admission(const std::string& pool, uint64_t limit,
                                                         std::string_view claim_id, ClaimTime time) const;
  // Returns whether a lease would elapse on the lease clock if the unconfirmed time were added.
  bool has_unconfirmed_expiry(ClaimTime time) const;
  // Returns the claims that a story with `retention` would end during their lease, once half of it has passed. While
  // the lease clock is stopped, that may be any claim with a running lease. `cutoff` can be that of an earlier, shorter
  // retention, so a running lease that it would end is returned at any age.
  std::vector<ClaimRecord> list_endangered_leases(Duration retention, Timestamp cutoff, ClaimTime time,
                                                  bool is_clock_stopped) const;
  // Sets `claims`, `has_more` and `pending_claim_ids`.
  ListClaimsReply list_claims(const ListClaimsRequest& request, ClaimTime time) const;

  // Aborts unless the indexes match the entries. Takes linear time.
  void check_indexes() const;

 private:
  // Returns the ids that may match, in order, or nothing if every id may.
  std::optional<std::set<std::string_view>> select_candidates(const ListClaimsRequest& request, ClaimTime time) const;

  Entries entries_;
  // These view the keys of `entries_`.
  std::set<std::pair<Timestamp, std::string_view>> ids_by_stored_at_;
  std::set<std::pair<Duration, std::string_view>> ids_by_lease_end_;  // Of the claims that are or may become expired.
  std::map<std::string, std::set<std::string_view>> pool_members_;    // Of the claims that may count for their pool.
  std::map<std::string, std::string, std::less<>> pending_pools_;     // By claim id.
  Timestamp min_retention_start_ = Timestamp::max();
  size_t memory_bytes_ = 0;
};

}  // namespace storylog::keeper
