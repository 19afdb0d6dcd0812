#include "keeper/ids/id_check.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"

namespace storylog::keeper {
namespace {

bool needs_registration(const StoredShard& shard, const CheckedId& id) {
  return !id.is_generated && shard.record.shard.routes_by_writer && !is_id_owner(shard.record.shard);
}

const IdRecord* find_record(const std::map<uint32_t, IdRecord>& records, uint32_t index) {
  const auto found = records.find(index);
  return found == records.end() ? nullptr : &found->second;
}

void extend_range(TimeRange& hull, const TimeRange& range) {
  hull = {hull.end == Timestamp() ? range.start : std::min(hull.start, range.start), std::max(hull.end, range.end)};
}

}  // namespace

void IdCheck::add_id(const StoredShard& shard, IdFingerprint fingerprint, std::optional<GeneratedId> generated_id) {
  shard.ids->get_table().prefetch_bucket(fingerprint);
  ids_.push_back({fingerprint, generated_id ? generated_id->time : Timestamp(), generated_id.has_value()});
}

IdStep IdCheck::start_check(const StoredShard& shard, const IdCheckOptions& options) {
  const bool is_repeated = std::exchange(pin_, shard.ids->pin_trim_point()) != nullptr;
  storing_shard_ = options.storing_shard;
  trimmed_through_ = shard.record.trimmed_through;
  surviving_ids_ = is_id_owner(shard.record.shard) ? shard.ids->find_surviving_ids(shard.record) : nullptr;
  published_through_ = std::max(*pin_, options.storing_trim_point);
  expired_through_ = options.expired_through;
  bound_ = {};
  PublishedIds& published_ids = shard.ids->get_published_ids(shard.record.shard.id);
  const bool may_be_published = options.absent_through == Timestamp() || options.absent_through < *pin_;
  for (const CheckedId& id : ids_) {
    if (may_be_published && !id.is_generated && !needs_registration(shard, id))
      published_ids.prefetch_filters(id.fingerprint);
  }
  IdStep step = IdStep::kDone;
  for (CheckedId& id : ids_) {
    if (is_repeated) id = {id.fingerprint, id.id_time, id.is_generated};
    if (!read_table(shard, id)) continue;
    id.matches_filter = may_be_published && !needs_registration(shard, id) &&
                        (options.may_precede_loss || !is_newer_than_published_ids(shard, id.id_time)) &&
                        published_ids.may_contain(id.fingerprint, id.id_time, expired_through_);
    id.step = std::max(id.step, select_step(shard, id));
    step = std::max(step, id.step);
  }
  return step;
}

IdStep IdCheck::continue_check(const StoredShard& shard) {
  IdStep step = IdStep::kDone;
  for (CheckedId& id : ids_) {
    id.step = IdStep::kDone;
    if (id.original || !read_table(shard, id)) continue;
    id.step = std::max(id.step, select_step(shard, id));
    step = std::max(step, id.step);
  }
  return step;
}

bool IdCheck::read_table(const StoredShard& shard, CheckedId& id) const {
  const IdMatch match = shard.ids->get_table().find_entries(id.fingerprint);
  const IdRecord* survivor = surviving_ids_ ? surviving_ids_->find_id(id.fingerprint) : nullptr;
  for (const IdRecord* original : {match.event, survivor}) {
    if (select_unexpired(shard, id, original) == nullptr) continue;
    if (!may_be_given_up(shard, *original)) {
      id.original = *original;
      return false;
    }
    extend_range(id.registered_range, {original->timestamp, original->timestamp + 1ns});
  }
  if (match.registration == nullptr || !is_id_owner(shard.record.shard)) return true;
  extend_range(id.registered_range, shard.ids->get_registration(*match.registration).range);
  if (is_registered_elsewhere(shard, id, match.registration)) id.step = IdStep::kResolve;
  return true;
}

// The command sets `last_loss_at` and trims the shard, but a pin or an earlier log entry can keep an id in the table.
bool IdCheck::may_be_given_up(const StoredShard& shard, const IdRecord& record) const {
  return shard.record.last_loss_at != Timestamp() && pin_ && record.timestamp < *pin_;
}

IdStep IdCheck::select_step(const StoredShard& shard, const CheckedId& id) const {
  if (needs_registration(shard, id)) return IdStep::kRegister;
  const TimeRange range = get_unsearched_range(id);
  return id.matches_filter || range.start < range.end ? IdStep::kSearch : IdStep::kDone;
}

// A bound at or below the pin is published, so the search finds any event under it.
bool IdCheck::is_registered_elsewhere(const StoredShard& shard, const CheckedId& id,
                                      const IdRecord* registration) const {
  return registration != nullptr && registration->timestamp > std::max(id.void_bound, *pin_) &&
         shard.ids->get_registration(*registration).shard.id != storing_shard_;
}

TimeRange IdCheck::get_unsearched_range(const CheckedId& id) const {
  return {std::max({id.registered_range.start, id.searched_through, expired_through_}),
          std::min(id.registered_range.end, published_through_)};
}

std::vector<IdResolution> IdCheck::list_resolutions(const StoredShard& shard) const {
  std::vector<IdResolution> resolutions;
  std::map<ShardReference, size_t> resolution_indexes;
  for (size_t index = 0; index < ids_.size(); ++index) {
    const CheckedId& id = ids_[index];
    if (id.step != IdStep::kResolve) continue;
    const Registration& registration =
        shard.ids->get_registration(*shard.ids->get_table().find_entries(id.fingerprint).registration);
    const auto [entry, is_new] = resolution_indexes.try_emplace(registration.shard, resolutions.size());
    if (is_new) resolutions.push_back({{registration.shard}});
    resolutions[entry->second].request.fingerprints.append(view_bytes(id.fingerprint));
    resolutions[entry->second].indexes_and_bounds.emplace_back(index, registration.range.end);
  }
  return resolutions;
}

bool IdCheck::finish_resolution(const StoredShard& shard, const IdResolution& resolution,
                                const ResolveIdsReply& reply) {
  published_through_ = std::max(published_through_, reply.trim_point);
  bool is_resolved = true;
  uint32_t reply_index = 0;
  for (const auto& [index, bound] : resolution.indexes_and_bounds) {
    CheckedId& id = ids_[index];
    const IdRecord* original = select_unexpired(shard, id, find_record(reply.originals, reply_index++));
    if (original != nullptr && !may_be_given_up(shard, *original)) {
      STORYLOG_COVER("ids.original_at_registered_shard");
      id.original = *original;
    } else if (bound <= reply.passed_bound && reply.awaited_lost_through <= *pin_) {
      STORYLOG_COVER("ids.registration_void");
      id.void_bound = bound;
      if (reply.lost_through > *pin_) {
        resolved_lost_through_ = std::max(resolved_lost_through_, reply.lost_through);
        resolved_last_loss_at_ = std::max(resolved_last_loss_at_, reply.last_loss_at);
      }
    } else {
      is_resolved = false;
    }
  }
  return is_resolved;
}

std::vector<QueriedId> IdCheck::list_searched_ids() const {
  std::vector<QueriedId> searched_ids;
  for (const CheckedId& id : ids_) {
    if (id.step == IdStep::kSearch) searched_ids.push_back({id.fingerprint, id.id_time, get_unsearched_range(id)});
  }
  return searched_ids;
}

void IdCheck::finish_search(const StoredShard& shard, const std::vector<std::optional<IdRecord>>& originals) {
  size_t index = 0;
  for (CheckedId& id : ids_) {
    if (id.step != IdStep::kSearch) continue;
    const std::optional<IdRecord>& original = originals.at(index++);
    if (original && select_unexpired(shard, id, &*original) != nullptr) id.original = original;
    id.matches_filter = false;
    id.searched_through = get_unsearched_range(id).end;
  }
  STORYLOG_CHECK(index == originals.size());
}

uint32_t IdCheck::append_unregistered_ids(std::string& fingerprints) const {
  uint32_t count = 0;
  for (const CheckedId& id : ids_) {
    if (id.step != IdStep::kRegister) continue;
    fingerprints.append(view_bytes(id.fingerprint));
    ++count;
  }
  return count;
}

void IdCheck::finish_registration(const RegisterIdsReply& reply, uint32_t first_index, Timestamp bound) {
  for (CheckedId& id : ids_) {
    if (std::exchange(id.step, IdStep::kDone) != IdStep::kRegister) continue;
    if (const IdRecord* original = find_record(reply.originals, first_index++)) id.original = *original;
  }
  bound_ = bound;
  owner_expired_through_ = std::max(owner_expired_through_, reply.expired_through);
  owner_lost_through_ = reply.lost_through;
}

bool IdCheck::may_store_ids(const StoredShard& shard, Timestamp max_timestamp) const {
  if (!shard.record.shard.routes_by_writer || max_timestamp < bound_) return true;
  return std::ranges::all_of(ids_, [&](const CheckedId& id) {
    if (id.is_generated || find_original(shard, id) != nullptr) return true;
    return is_id_owner(shard.record.shard) &&
           !is_registered_elsewhere(shard, id, shard.ids->get_table().find_entries(id.fingerprint).registration);
  });
}

// A caller-chosen id may have been stored again in another shard, where this table's entry would hide it. A generated
// id may be exempt from the id horizon, so only this check's own expiry applies to it.
const IdRecord* IdCheck::select_unexpired(const StoredShard& shard, const CheckedId& id, const IdRecord* record) const {
  if (record == nullptr || record->timestamp < expired_through_) return nullptr;
  const Timestamp logged_expiry = std::max(shard.ids->get_expired_through(), owner_expired_through_);
  return id.is_generated || record->timestamp >= logged_expiry ? record : nullptr;
}

const IdRecord* IdCheck::find_original(const StoredShard& shard, const CheckedId& id) const {
  if (id.original) return &*id.original;
  const IdRecord* original = select_unexpired(shard, id, shard.ids->get_table().find_id(id.fingerprint));
  return original != nullptr && !may_be_given_up(shard, *original) ? original : nullptr;
}

Timestamp IdCheck::get_min_id_horizon(const StoredShard& shard) const {
  return std::max({expired_through_, owner_expired_through_, shard.ids->get_expired_through(),
                   shard.ids->get_published_ids(shard.record.shard.id).get_expired_through()});
}

Timestamp IdCheck::get_unaccepted_lost_through(const StoredShard& shard) const {
  const ShardRecord& record = shard.record;
  const Timestamp lost_through = std::max(record.lost_through, resolved_lost_through_);
  const bool is_accepted =
      lost_through <= record.accepted_loss_through && get_last_loss_at(shard) <= record.loss_accepted_at;
  return is_accepted ? Timestamp() : std::max(lost_through, get_last_loss_at(shard));
}

}  // namespace storylog::keeper
