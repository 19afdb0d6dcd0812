#include "keeper/claims/claim_migration.h"

#include "keeper/claims/claim_rules.h"

namespace storylog::keeper {
namespace {

constexpr size_t kBatchClaimCount = 512;
constexpr size_t kBatchResultBytes = 256 * kKiB;

}  // namespace

void remove_unpaused_claims(ClaimTable& table, Timestamp cutoff, Timestamp paused_leases_from, Timestamp legacy_end) {
  table.remove_ended_claims(std::min(cutoff, paused_leases_from));
  for (auto next = table.get_entries().begin(); next != table.get_entries().end();) {
    const auto& [claim_id, entry] = *next++;
    const ClaimRecord& record = entry.record;
    if (record.get_retention_start() < cutoff && record.lease && legacy_end - record.lease_start >= *record.lease)
      table.remove_entry(claim_id);
  }
}

void restart_leases(LoadedClaims& claims, Timestamp now) {
  for (auto next = claims.table.get_entries().begin(); next != claims.table.get_entries().end();) {
    auto [record, stored_at] = (next++)->second;
    if (!record.lease || record.phase != ClaimPhase::kTaken) continue;
    const bool has_expired =
        claims.last_legacy_at - record.lease_start >= *record.lease && record.updated_at >= claims.lost_through;
    // A keep-alive may not know the surviving lease.
    if (!has_expired) start_lease(record, {now}, record.is_kept_alive ? kLeaseChangeNotice : 0s);
    if (has_expired) record.lease_clock = -*record.lease;
    claims.table.set_entry(std::move(record), stored_at);
  }
}

Result<bool> ClaimMigration::advance_migration(const StoredShard& shard, Timestamp cutoff) {
  if (is_committing_) return false;
  if (batch_.empty()) select_batch(shard);
  if (batch_.empty()) return true;
  if (const std::string* cause = leader_.partition.back_pressure.find_cause(shard.record.story.path))
    return Error{ErrorCode::kOverloaded, *cause};
  if (finish_ids_) {
    if (Result<bool> is_checked = finish_ids_->advance_check(shard, cutoff); !is_checked || !*is_checked)
      return is_checked;
  }
  store_batch(shard);
  is_committing_ = true;
  const auto on_committed = scope_.bind([this] {
    is_committing_ = false;
    const Task on_progress = on_progress_;
    on_progress();
  });
  leader_.proposer.wait_for_commit([&runtime = leader_.partition.keeper.node.runtime, on_committed](bool is_committed) {
    if (is_committed) runtime.post_task(on_committed);
  });
  return false;
}

bool ClaimMigration::needs_finish_id(const ClaimRecord& record) const {
  return record.phase == ClaimPhase::kFinished || unreadable_times_.overlaps_range(record.updated_at, Timestamp::max());
}

void ClaimMigration::select_batch(const StoredShard& shard) {
  std::vector<std::string> finish_ids;
  const ClaimTable::Entries& entries = table_.get_entries();
  size_t result_bytes = 0;
  for (auto entry = entries.upper_bound(last_claim_id_);
       entry != entries.end() && batch_.size() < kBatchClaimCount && result_bytes < kBatchResultBytes; ++entry) {
    const ClaimRecord& record = batch_.emplace_back(entry->second.record);
    if (needs_finish_id(record)) finish_ids.push_back(format_finish_id(record.id));
    if (const auto result = results_.find(record.id); result != results_.end()) result_bytes += result->second.size();
    last_claim_id_ = record.id;
  }
  if (!finish_ids.empty()) finish_ids_.emplace(leader_.partition, shard, finish_ids, on_progress_);
}

// If another event has a claim's finish id, the finished claim stays in the table.
void ClaimMigration::store_batch(const StoredShard& shard) {
  if (finish_ids_) finish_ids_->log_id_floor(shard, leader_.proposer);
  size_t finish_index = 0;
  for (ClaimRecord& record : std::exchange(batch_, {})) {
    const IdRecord* finish =
        needs_finish_id(record) ? finish_ids_.value().find_original(shard, finish_index++) : nullptr;
    const bool gets_finish_id = record.phase == ClaimPhase::kFinished && finish == nullptr;
    if (finish != nullptr && record.phase != ClaimPhase::kFinished && finish->timestamp > record.updated_at &&
        unreadable_times_.contains_range(finish->timestamp, finish->timestamp + 1ns))
      table_.remove_entry(record.id);
    if (table_.find_record(record.id) == nullptr) continue;  // It has ended.
    const Timestamp stamp = writer_.allocate_stamp();
    const std::string operation_id = gets_finish_id ? format_finish_id(record.id) : writer_.generate_id(stamp);
    if (gets_finish_id) record.updated_at = stamp;  // The id stays taken for that long.
    ClaimEvent event{gets_finish_id ? ClaimEventType::kFinishReference : ClaimEventType::kCheckpoint,
                     std::move(record)};
    if (auto result = results_.extract(event.record.id); result && gets_finish_id) {
      event.payload = std::move(result.mapped());
      event.record.result_id = operation_id;
      event.record.finished_at = stamp;
    }
    writer_.store_claim_event(event, operation_id, stamp);
    table_.apply_event(event, operation_id, stamp);
  }
  finish_ids_.reset();
}

}  // namespace storylog::keeper
