#include "keeper/claims/claim_table.h"

#include <algorithm>
#include <span>

#include "core/logging.h"
#include "core/operation_id.h"

namespace storylog::keeper {
namespace {

size_t estimate_entry_bytes(const ClaimRecord& record) {
  constexpr size_t kNodeBytes = 256;  // Of the map and the indexes.
  return sizeof(ClaimTable::Entry) + kNodeBytes + 2 * record.id.size() + record.owner.size() + record.nonce.size() +
         record.run_id.size() + record.pool.size() + record.payload_id.size() + record.result_id.size() +
         record.result_kind.size() + record.unreleased_generations.size() * sizeof(uint64_t);
}

// Returns the value of the lease clock from which the claim may be expired.
std::optional<Duration> find_lease_end(const ClaimRecord& record) {
  if (record.phase == ClaimPhase::kRevoked) return Duration::min();
  if (record.phase != ClaimPhase::kTaken || !record.lease) return std::nullopt;
  return record.lease_clock + *record.lease;
}

bool is_fenced_member(const ClaimRecord& record) {
  return !record.pool.empty() && record.phase == ClaimPhase::kReleased && record.fenced_until > record.updated_at;
}

bool is_taken_member(const ClaimRecord& record) { return !record.pool.empty() && record.phase == ClaimPhase::kTaken; }

// Returns the time for which the claim's lease or fence still runs.
Duration get_protected_time(const ClaimRecord& record, ClaimTime time) {
  return std::max(has_running_lease(record, time) ? get_remaining_lease(record, time) : 0ns,
                  record.fenced_until - time.partition_clock);
}

}  // namespace

Duration get_remaining_lease(const ClaimRecord& record, ClaimTime time) {
  const Duration elapsed_time =
      std::min(time.partition_clock - record.lease_start, time.lease_clock - record.lease_clock);
  return std::max(record.lease.value() - elapsed_time, Duration());
}

bool has_running_lease(const ClaimRecord& record, ClaimTime time) {
  return record.phase == ClaimPhase::kTaken && record.lease && get_remaining_lease(record, time) > 0ns;
}

ClaimState get_claim_state(const ClaimRecord& record, ClaimTime time) {
  if (record.phase == ClaimPhase::kFinished) return ClaimState::kFinished;
  if (record.phase == ClaimPhase::kRevoked) return ClaimState::kExpired;
  if (time.partition_clock < record.fenced_until) return ClaimState::kHeld;
  if (record.phase == ClaimPhase::kReleased) return ClaimState::kFree;
  return !record.lease || get_remaining_lease(record, time) > 0ns ? ClaimState::kHeld : ClaimState::kExpired;
}

void ClaimTable::Indexes::add_entry(std::string_view claim_id, const Entry& entry) {
  const ClaimRecord& record = entry.record;
  const std::optional<Duration> lease_end = find_lease_end(record);
  by_stored_at[{entry.stored_at, claim_id}] = &record;
  by_retention_start[{record.get_retention_start(), claim_id}] = &record;
  if (lease_end) by_lease_end[{*lease_end, claim_id}] = &record;
  if (record.phase == ClaimPhase::kReleased) {
    released.at(record.is_evictable ? 1 : 0)[{record.get_retention_start(), claim_id}] = &record;
    released_bytes += estimate_entry_bytes(record);
  }
  if (is_taken_member(record))
    pools[record.pool].taken_members[{lease_end.value_or(Duration::max()), claim_id}] = &record;
  if (is_fenced_member(record)) pools[record.pool].fenced_members[{record.fenced_until, claim_id}] = &record;
}

void ClaimTable::Indexes::remove_entry(std::string_view claim_id, const Entry& entry) {
  const ClaimRecord& record = entry.record;
  const std::optional<Duration> lease_end = find_lease_end(record);
  by_stored_at.erase({entry.stored_at, claim_id});
  by_retention_start.erase({record.get_retention_start(), claim_id});
  if (lease_end) by_lease_end.erase({*lease_end, claim_id});
  if (record.phase == ClaimPhase::kReleased) {
    released.at(record.is_evictable ? 1 : 0).erase({record.get_retention_start(), claim_id});
    released_bytes -= estimate_entry_bytes(record);
  }
  if (!is_taken_member(record) && !is_fenced_member(record)) return;
  Pool& pool = pools.at(record.pool);
  pool.taken_members.erase({lease_end.value_or(Duration::max()), claim_id});
  pool.fenced_members.erase({record.fenced_until, claim_id});
  if (pool.taken_members.empty() && pool.fenced_members.empty()) pools.erase(record.pool);
}

void ClaimTable::apply_event(const ClaimEvent& event, std::string_view operation_id, Timestamp timestamp) {
  STORYLOG_CHECK(!event.legacy);
  if (event.type == ClaimEventType::kPendingTake) return;
  const bool has_finish_id = event.type == ClaimEventType::kFinish || event.type == ClaimEventType::kFinishReference;
  if (has_finish_id || is_unleased_first_take(event, operation_id)) return remove_entry(event.record.id);
  set_entry(event.record, timestamp);
}

void ClaimTable::set_entry(ClaimRecord record, Timestamp stored_at) {
  remove_entry(record.id);
  std::string key = record.id;
  const auto& [claim_id, entry] = *entries_.emplace(std::move(key), Entry{std::move(record), stored_at}).first;
  indexes_.add_entry(claim_id, entry);
  memory_bytes_ += estimate_entry_bytes(entry.record);
}

void ClaimTable::remove_entry(std::string_view claim_id) {
  const auto entry = entries_.find(claim_id);
  if (entry == entries_.end()) return;
  indexes_.remove_entry(claim_id, entry->second);
  memory_bytes_ -= estimate_entry_bytes(entry->second.record);
  entries_.erase(entry);
}

Timestamp ClaimTable::get_min_retention_start() const {
  return entries_.empty() ? Timestamp::max() : indexes_.by_retention_start.begin()->first.first;
}

void ClaimTable::remove_ended_claims(Timestamp cutoff) {
  while (get_min_retention_start() < cutoff) remove_entry(indexes_.by_retention_start.begin()->first.second);
}

Timestamp ClaimTable::find_cutoff_step(Timestamp cutoff, ClaimTime time) const {
  constexpr size_t kMaxEndedCount = 512;
  size_t ended_count = 0;
  for (const auto& [key, record] : indexes_.by_retention_start) {
    if (key.first >= cutoff) break;
    const bool is_step_full = ended_count++ >= kMaxEndedCount && key.first > get_min_retention_start();
    if (is_step_full || get_protected_time(*record, time) > 0ns) return key.first;
  }
  return cutoff;
}

bool ClaimTable::evict_released_claims(size_t max_bytes, bool has_unleased_claims, Timestamp partition_clock) {
  const size_t entry_count = entries_.size();
  size_t examined_count = 0;
  for (Index<Timestamp>& released : std::span(indexes_.released).subspan(has_unleased_claims ? 1 : 0)) {
    for (auto next = released.begin(); next != released.end() && examined_count++ < kMaxBatchCount;) {
      if (memory_bytes_ < max_bytes && indexes_.released_bytes <= max_bytes / 4) break;
      const ClaimRecord& record = *(next++)->second;
      // No new claim may have a generated id, which a release before 0.5.0 allowed.
      if (record.fenced_until <= partition_clock && !has_pending_take(record.id) && !is_generated_id(record.id))
        remove_entry(record.id);
    }
  }
  return entries_.size() < entry_count;
}

void ClaimTable::add_pending_take(const std::string& claim_id, const std::string& pool) {
  const bool is_new = pending_pools_.emplace(claim_id, pool).second;
  STORYLOG_CHECK(is_new, "claim {:?} has two pending takes", claim_id);
}

const ClaimRecord* ClaimTable::find_record(std::string_view claim_id) const {
  const auto entry = entries_.find(claim_id);
  return entry == entries_.end() ? nullptr : &entry->second.record;
}

const ClaimTable::Entry* ClaimTable::find_oldest_entry() const {
  return entries_.empty() ? nullptr : &entries_.find(indexes_.by_stored_at.begin()->first.second)->second;
}

PoolAdmission ClaimTable::plan_admission(const std::string& pool, uint64_t limit, std::string_view claim_id,
                                         ClaimTime time) const {
  const auto is_member = [&](std::string_view id) {
    const ClaimRecord* record = find_record(id);
    return record != nullptr && record->pool == pool &&
           (is_taken_member(*record) || (is_fenced_member(*record) && time.partition_clock < record->fenced_until));
  };
  uint64_t reserved_count = 0;  // By the pending takes that would add a member.
  if (!has_pending_take(claim_id)) {
    scanned_count_ += pending_pools_.size();
    for (const auto& [pending_id, pending_pool] : pending_pools_)
      reserved_count += pending_pool == pool && !is_member(pending_id) ? 1 : 0;
  }
  const auto members = indexes_.pools.find(pool);
  if (members == indexes_.pools.end()) return {.is_full = reserved_count >= limit};
  const auto& [taken_members, fenced_members] = members->second;
  if (taken_members.size() + fenced_members.size() + reserved_count < limit) return {};
  const uint64_t fenced_count =
      std::distance(fenced_members.lower_bound({time.partition_clock + 1ns, {}}), fenced_members.end());
  scanned_count_ += fenced_count;
  const uint64_t member_count = taken_members.size() + fenced_count - (is_member(claim_id) ? 1 : 0);
  const auto get_excess = [limit](uint64_t count) { return count < limit ? 0 : count - limit + 1; };
  const uint64_t required_count = get_excess(member_count + reserved_count);
  // The owner that has been silent longest is the least likely to renew.
  std::vector<const ClaimRecord*> revocable;
  for (const auto& [key, member] : taken_members) {
    if (revocable.size() == required_count || key.first > time.lease_clock) break;
    ++scanned_count_;
    if (get_claim_state(*member, time) == ClaimState::kExpired && key.second != claim_id &&
        !has_pending_take(key.second))
      revocable.push_back(member);
  }
  if (revocable.size() < required_count) return {.is_full = true};
  PoolAdmission admission{.needs_more = get_excess(member_count) > kMaxBatchCount};
  revocable.resize(std::min<uint64_t>(get_excess(member_count), kMaxBatchCount));
  for (const ClaimRecord* member : revocable) admission.revoked.emplace_back(*member).phase = ClaimPhase::kRevoked;
  return admission;
}

bool ClaimTable::has_unconfirmed_expiry(ClaimTime time) const {
  const auto next = indexes_.by_lease_end.lower_bound({time.lease_clock + 1ns, {}});
  return next != indexes_.by_lease_end.end() && next->first.first <= time.lease_clock + time.unconfirmed_time;
}

std::vector<ClaimRecord> ClaimTable::list_endangered_leases(Duration retention, Timestamp cutoff, ClaimTime time,
                                                            bool is_clock_stopped, std::string_view start_after) const {
  std::vector<ClaimRecord> records;
  for (auto entry = entries_.upper_bound(start_after); entry != entries_.end(); ++entry) {
    const ClaimRecord& record = entry->second.record;
    const Duration age = time.partition_clock - record.get_retention_start();
    const bool is_below_cutoff = record.get_retention_start() < cutoff;
    if (age <= retention / 2 && !is_below_cutoff) continue;
    const Duration remaining_time = get_protected_time(record, time);
    if (remaining_time > 0ns && (is_below_cutoff || is_clock_stopped || remaining_time > retention - age))
      records.push_back(record);
    if (records.size() == kMaxBatchCount) break;
  }
  return records;
}

std::optional<std::vector<std::string_view>> ClaimTable::select_candidates(const ListClaimsRequest& request,
                                                                           ClaimTime time, size_t max_count) const {
  std::vector<std::string_view> claim_ids(request.claim_ids.begin(), request.claim_ids.end());
  if (claim_ids.empty() && !try_add_claimable_ids(request.states, time, max_count, claim_ids)) return std::nullopt;
  if (!std::ranges::is_sorted(claim_ids)) std::ranges::sort(claim_ids);
  claim_ids.erase(std::unique(claim_ids.begin(), claim_ids.end()), claim_ids.end());
  return claim_ids;
}

bool ClaimTable::try_add_claimable_ids(const std::vector<ClaimState>& states, ClaimTime time, size_t max_count,
                                       std::vector<std::string_view>& claim_ids) const {
  const auto is_selected = [&](ClaimState state) { return std::ranges::count(states, state) > 0; };
  if (states.empty() || is_selected(ClaimState::kHeld) || is_selected(ClaimState::kFinished)) return false;
  if (is_selected(ClaimState::kFree)) {
    for (const Index<Timestamp>& released : indexes_.released) {
      if (claim_ids.size() + released.size() > max_count) return false;
      for (const auto& [key, record] : released) claim_ids.push_back(key.second);
    }
  }
  if (!is_selected(ClaimState::kExpired)) return true;
  for (const auto& [key, record] : indexes_.by_lease_end) {
    if (key.first > time.lease_clock) break;
    if (claim_ids.size() == max_count) return false;
    claim_ids.push_back(key.second);
  }
  return true;
}

size_t ClaimTable::count_candidates(const ListClaimsRequest& request, ClaimTime time, size_t max_count) const {
  if (!request.claim_ids.empty()) return request.claim_ids.size();
  if (request.states.empty() && request.max_count > 0) return std::min<size_t>(request.max_count, entries_.size());
  const std::optional<std::vector<std::string_view>> candidates = select_candidates(request, time, max_count);
  return candidates ? candidates->size() : entries_.size();
}

ListClaimsReply ClaimTable::list_claims(const ListClaimsRequest& request, ClaimTime time) const {
  const size_t max_count =
      request.max_count == 0 ? kMaxListedClaimCount : std::min<size_t>(request.max_count, kMaxListedClaimCount);
  ListClaimsReply reply;
  const auto add_if_matching = [&](const ClaimRecord& record) {
    ++scanned_count_;
    const ClaimState state = get_claim_state(record, time);
    if (!request.states.empty() && std::ranges::find(request.states, state) == request.states.end()) return;
    reply.has_more = reply.claims.size() == max_count;
    if (!reply.has_more) reply.claims.push_back({record, state});
  };
  // Sorting more candidates would take longer than a scan.
  const std::optional<std::vector<std::string_view>> candidates =
      select_candidates(request, time, std::max(entries_.size() / 8, kMaxBatchCount));
  if (candidates) {
    scanned_count_ += candidates->size();
    auto id = std::ranges::upper_bound(*candidates, std::string_view(request.start_after));
    for (; id != candidates->end() && !reply.has_more; ++id) {
      if (const ClaimRecord* record = find_record(*id)) add_if_matching(*record);
    }
  } else {
    for (auto entry = entries_.upper_bound(request.start_after); entry != entries_.end() && !reply.has_more; ++entry)
      add_if_matching(entry->second.record);
  }
  for (const auto& [claim_id, pool] : pending_pools_) {
    ++scanned_count_;
    if (request.claim_ids.empty() || std::ranges::binary_search(candidates.value(), std::string_view(claim_id)))
      reply.pending_claim_ids.push_back(claim_id);
  }
  return reply;
}

void ClaimTable::check_indexes() const {
  Indexes indexes;
  size_t memory_bytes = 0;
  for (const auto& [claim_id, entry] : entries_) {
    STORYLOG_CHECK(claim_id == entry.record.id, "claim={:?}", claim_id);
    indexes.add_entry(claim_id, entry);
    memory_bytes += estimate_entry_bytes(entry.record);
  }
  STORYLOG_CHECK(indexes == indexes_ && memory_bytes == memory_bytes_);
}

}  // namespace storylog::keeper
