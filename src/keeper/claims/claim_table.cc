#include "keeper/claims/claim_table.h"

#include <algorithm>

#include "core/logging.h"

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

bool may_count_for_pool(const ClaimRecord& record) {
  const bool may_be_fenced = record.phase == ClaimPhase::kReleased && record.fenced_until > record.updated_at;
  return !record.pool.empty() && (record.phase == ClaimPhase::kTaken || may_be_fenced);
}

}  // namespace

Duration get_remaining_lease(const ClaimRecord& record, ClaimTime time) {
  const Duration elapsed_time =
      std::min(time.partition_clock - record.lease_start, time.lease_clock - record.lease_clock);
  return std::max(record.lease.value() - elapsed_time, Duration());
}

ClaimState get_claim_state(const ClaimRecord& record, ClaimTime time) {
  if (record.phase == ClaimPhase::kFinished) return ClaimState::kFinished;
  if (record.phase == ClaimPhase::kRevoked) return ClaimState::kExpired;
  if (time.partition_clock < record.fenced_until) return ClaimState::kHeld;
  if (record.phase == ClaimPhase::kReleased) return ClaimState::kFree;
  return !record.lease || get_remaining_lease(record, time) > 0ns ? ClaimState::kHeld : ClaimState::kExpired;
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
  ids_by_stored_at_.emplace(stored_at, claim_id);
  if (const auto lease_end = find_lease_end(entry.record)) ids_by_lease_end_.emplace(*lease_end, claim_id);
  if (may_count_for_pool(entry.record)) pool_members_[entry.record.pool].insert(claim_id);
  min_retention_start_ = std::min(min_retention_start_, entry.record.get_retention_start());
  memory_bytes_ += estimate_entry_bytes(entry.record);
}

void ClaimTable::remove_entry(std::string_view claim_id) {
  const auto entry = entries_.find(claim_id);
  if (entry == entries_.end()) return;
  const ClaimRecord& record = entry->second.record;
  ids_by_stored_at_.erase({entry->second.stored_at, claim_id});
  if (const auto lease_end = find_lease_end(record)) ids_by_lease_end_.erase({*lease_end, claim_id});
  if (may_count_for_pool(record)) {
    const auto members = pool_members_.find(record.pool);
    members->second.erase(claim_id);
    if (members->second.empty()) pool_members_.erase(members);
  }
  memory_bytes_ -= estimate_entry_bytes(record);
  entries_.erase(entry);
}

void ClaimTable::remove_ended_claims(Timestamp cutoff) {
  if (cutoff <= min_retention_start_) return;
  min_retention_start_ = Timestamp::max();
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [claim_id, entry] = *next++;
    if (entry.record.get_retention_start() < cutoff) {
      remove_entry(claim_id);
    } else {
      min_retention_start_ = std::min(min_retention_start_, entry.record.get_retention_start());
    }
  }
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
  return entries_.empty() ? nullptr : &entries_.find(ids_by_stored_at_.begin()->second)->second;
}

std::optional<std::vector<ClaimRecord>> ClaimTable::plan_admission(const std::string& pool, uint64_t limit,
                                                                   std::string_view claim_id, ClaimTime time) const {
  std::set<std::string_view> reserving_ids;  // Of the pending takes that would add a member.
  if (!pending_pools_.contains(claim_id)) {
    for (const auto& [pending_id, pending_pool] : pending_pools_) {
      if (pending_pool == pool) reserving_ids.insert(pending_id);
    }
  }
  const auto members = pool_members_.find(pool);
  uint64_t member_count = 0;
  std::vector<const ClaimRecord*> revocable;
  if (members != pool_members_.end() && reserving_ids.size() + members->second.size() >= limit) {
    for (const std::string_view member_id : members->second) {
      const ClaimRecord* member = find_record(member_id);
      const ClaimState state = get_claim_state(*member, time);
      if (member_id == claim_id || state == ClaimState::kFree) continue;
      ++member_count;
      reserving_ids.erase(member_id);
      if (state == ClaimState::kExpired && !pending_pools_.contains(member_id)) revocable.push_back(member);
    }
  }
  if (member_count - revocable.size() + reserving_ids.size() >= limit) return std::nullopt;
  const uint64_t excess_count = member_count < limit ? 0 : member_count - limit + 1;
  // The owner that has been silent longest is the least likely to renew.
  std::ranges::stable_sort(revocable, {}, [](const ClaimRecord* member) { return find_lease_end(*member); });
  std::vector<ClaimRecord> revoked;
  for (size_t index = 0; index < excess_count; ++index)
    revoked.emplace_back(*revocable[index]).phase = ClaimPhase::kRevoked;
  return revoked;
}

bool ClaimTable::has_unconfirmed_expiry(ClaimTime time) const {
  const auto next = ids_by_lease_end_.lower_bound({time.lease_clock + 1ns, {}});
  return next != ids_by_lease_end_.end() && next->first <= time.lease_clock + time.unconfirmed_time;
}

std::vector<ClaimRecord> ClaimTable::list_endangered_leases(Duration retention, Timestamp cutoff, ClaimTime time,
                                                            bool is_clock_stopped) const {
  std::vector<ClaimRecord> records;
  for (const auto& [claim_id, entry] : entries_) {
    const ClaimRecord& record = entry.record;
    const Duration age = time.partition_clock - record.get_retention_start();
    const bool is_below_cutoff = record.get_retention_start() < cutoff;
    // A retention that was shortened below the lease ends the claim.
    if ((age <= retention / 2 && !is_below_cutoff) || record.phase != ClaimPhase::kTaken || !record.lease ||
        *record.lease + kClaimRetentionMargin > retention)
      continue;
    const Duration remaining_lease = get_remaining_lease(record, time);
    if (remaining_lease > 0ns && (is_below_cutoff || is_clock_stopped || remaining_lease > retention - age))
      records.push_back(record);
  }
  return records;
}

std::optional<std::set<std::string_view>> ClaimTable::select_candidates(const ListClaimsRequest& request,
                                                                        ClaimTime time) const {
  std::set<std::string_view> claim_ids(request.claim_ids.begin(), request.claim_ids.end());
  if (!claim_ids.empty()) return claim_ids;
  if (request.states != std::vector{ClaimState::kExpired}) return std::nullopt;
  for (const auto& [lease_end, claim_id] : ids_by_lease_end_) {
    if (lease_end > time.lease_clock) break;
    claim_ids.insert(claim_id);
  }
  return claim_ids;
}

ListClaimsReply ClaimTable::list_claims(const ListClaimsRequest& request, ClaimTime time) const {
  const size_t max_count =
      request.max_count == 0 ? kMaxListedClaimCount : std::min<size_t>(request.max_count, kMaxListedClaimCount);
  ListClaimsReply reply;
  const auto add_if_matching = [&](const ClaimRecord& record) {
    const ClaimState state = get_claim_state(record, time);
    if (!request.states.empty() && std::ranges::find(request.states, state) == request.states.end()) return;
    reply.has_more = reply.claims.size() == max_count;
    if (!reply.has_more) reply.claims.push_back({record, state});
  };
  const std::optional<std::set<std::string_view>> candidates = select_candidates(request, time);
  if (candidates) {
    for (auto id = candidates->upper_bound(request.start_after); id != candidates->end() && !reply.has_more; ++id) {
      if (const ClaimRecord* record = find_record(*id)) add_if_matching(*record);
    }
  } else {
    for (auto entry = entries_.upper_bound(request.start_after); entry != entries_.end() && !reply.has_more; ++entry)
      add_if_matching(entry->second.record);
  }
  for (const auto& [claim_id, pool] : pending_pools_) {
    if (request.claim_ids.empty() || candidates.value().contains(claim_id)) reply.pending_claim_ids.push_back(claim_id);
  }
  return reply;
}

void ClaimTable::check_indexes() const {
  decltype(ids_by_stored_at_) ids_by_stored_at;
  decltype(ids_by_lease_end_) ids_by_lease_end;
  decltype(pool_members_) pool_members;
  size_t memory_bytes = 0;
  for (const auto& [claim_id, entry] : entries_) {
    STORYLOG_CHECK(claim_id == entry.record.id && entry.record.get_retention_start() >= min_retention_start_,
                   "claim={:?}", claim_id);
    ids_by_stored_at.emplace(entry.stored_at, claim_id);
    if (const auto lease_end = find_lease_end(entry.record)) ids_by_lease_end.emplace(*lease_end, claim_id);
    if (may_count_for_pool(entry.record)) pool_members[entry.record.pool].insert(claim_id);
    memory_bytes += estimate_entry_bytes(entry.record);
  }
  STORYLOG_CHECK(ids_by_stored_at == ids_by_stored_at_ && ids_by_lease_end == ids_by_lease_end_ &&
                 pool_members == pool_members_ && memory_bytes == memory_bytes_);
}

}  // namespace storylog::keeper
