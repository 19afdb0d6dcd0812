#include "keeper/ids/id_check.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog::keeper {

void IdCheck::add_id(const StoredShard& shard, IdFingerprint fingerprint, std::optional<GeneratedId> generated_id) {
  shard.ids->get_table().prefetch_bucket(fingerprint);
  ids_.push_back({fingerprint, generated_id ? generated_id->time : Timestamp()});
}

IdStep IdCheck::start_check(const StoredShard& shard, Timestamp expired_through, Timestamp absent_through) {
  pin_ = shard.ids->pin_trim_point();
  trimmed_through_ = shard.record.trimmed_through;
  expired_through_ = expired_through;
  PublishedIds& published_ids = shard.ids->get_published_ids(shard.record.shard.id);
  const bool may_be_published = absent_through == Timestamp() || absent_through < *pin_;
  IdStep step = IdStep::kDone;
  for (CheckedId& id : ids_) {
    id = {id.fingerprint, id.id_time};
    if (const IdRecord* original = find_original(shard, id)) {
      id.original = *original;
    } else if (may_be_published && !is_newer_than_published_ids(shard, id.id_time) &&
               published_ids.may_contain(id.fingerprint, id.id_time, expired_through)) {
      id.matches_filter = true;
      step = id.step = IdStep::kSearch;
    }
  }
  return step;
}

IdStep IdCheck::continue_check(const StoredShard& shard) {
  IdStep step = IdStep::kDone;
  for (CheckedId& id : ids_) {
    if (const IdRecord* original = find_original(shard, id)) id.original = *original;
    id.step = !id.original && id.matches_filter ? IdStep::kSearch : IdStep::kDone;
    step = std::max(step, id.step);
  }
  return step;
}

std::vector<QueriedId> IdCheck::list_searched_ids() const {
  std::vector<QueriedId> searched_ids;
  for (const CheckedId& id : ids_) {
    if (id.step == IdStep::kSearch) searched_ids.push_back({id.fingerprint, id.id_time});
  }
  return searched_ids;
}

void IdCheck::finish_search(const std::vector<std::optional<IdRecord>>& originals) {
  size_t index = 0;
  for (CheckedId& id : ids_) {
    if (id.step != IdStep::kSearch) continue;
    id.original = originals.at(index++);
    id.matches_filter = false;
  }
  STORYLOG_CHECK(index == originals.size());
}

const IdRecord* IdCheck::select_unexpired(const IdRecord* record) const {
  return record != nullptr && record->timestamp >= expired_through_ ? record : nullptr;
}

const IdRecord* IdCheck::find_original(const StoredShard& shard, const CheckedId& id) const {
  return id.original ? &*id.original : select_unexpired(shard.ids->get_table().find_id(id.fingerprint));
}

Timestamp IdCheck::get_min_id_horizon(const StoredShard& shard) const {
  return std::max({expired_through_, shard.ids->get_expired_through(),
                   shard.ids->get_published_ids(shard.record.shard.id).get_expired_through()});
}

}  // namespace storylog::keeper
