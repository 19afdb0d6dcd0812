#include "keeper/ids/id_filter_set.h"

#include <algorithm>

namespace storylog::keeper {

std::span<const IdFileFilters::Part> IdFileFilters::find_parts(IdKey key) const {
  const auto first = std::ranges::lower_bound(parts, key, {}, &Part::last_key);
  return {first, std::find_if(first, parts.end(), [key](const Part& part) { return part.first_key > key; })};
}

void IdFilterSet::add_recent_key(IdKey key, Timestamp start, Timestamp end) {
  constexpr size_t kMaxKeyCapacity = size_t{1} << 18;
  constexpr size_t kGrowthFactor = 8;
  constexpr size_t kMaxPendingKeyCount = 16;
  if (end <= covered_through_) return;
  if (recent_filters_.empty() || recent_filters_.back().key_count == recent_filters_.back().key_capacity) {
    add_pending_keys();
    next_key_capacity_ = std::clamp(kGrowthFactor * recent_key_count_, next_key_capacity_, kMaxKeyCapacity);
    recent_filters_.push_back({IdFilter(next_key_capacity_), next_key_capacity_});
  }
  RecentFilter& recent = recent_filters_.back();
  recent.filter.prefetch_block(IdFilterProbe(pending_keys_.emplace_back(key)));
  if (pending_keys_.size() == kMaxPendingKeyCount) add_pending_keys();
  recent.times.add_interval(start, end);
  ++recent.key_count;
  ++recent_key_count_;
}

void IdFilterSet::add_pending_keys() {
  for (const IdKey key : pending_keys_) recent_filters_.back().filter.add_key(key);
  pending_keys_.clear();
}

void IdFilterSet::replace_id_files(std::vector<IdFileFilters> id_files, Timestamp covered_through) {
  add_pending_keys();
  if (covered_through < covered_through_) return;
  id_files_ = std::move(id_files);
  covered_through_ = covered_through;
  std::erase_if(recent_filters_, [this](const RecentFilter& recent) { return recent.times.end <= covered_through_; });
  recent_key_count_ = 0;
  for (RecentFilter& recent : recent_filters_) {
    recent.key_capacity = recent.key_count;  // It takes no more keys, so that the next id files cover it.
    recent_key_count_ += recent.key_count;
  }
}

TimeHull IdFilterSet::probe_key(IdKey key, std::vector<const IdFileFilters::Part*>& spilled_parts) {
  add_pending_keys();
  TimeHull times;
  if (has_gap()) times.add_interval(covered_through_, skipped_through_);
  if (id_files_.empty() && recent_filters_.empty()) return times;

  const IdFilterProbe probe(key);
  for (const RecentFilter& recent : recent_filters_) recent.filter.prefetch_block(probe);
  resident_parts_.clear();
  for (const IdFileFilters& id_file : id_files_) {
    for (const IdFileFilters::Part& part : id_file.find_parts(key)) {
      (part.filter->resident ? resident_parts_ : spilled_parts).push_back(&part);
      if (part.filter->resident) part.filter->resident->prefetch_block(probe);
    }
  }
  for (const RecentFilter& recent : recent_filters_) {
    if (recent.filter.may_contain(probe)) times.add_interval(recent.times.start, recent.times.end);
  }
  for (const IdFileFilters::Part* part : resident_parts_) {
    if (part->filter->resident->may_contain(probe)) times.add_interval(part->reference.start, part->reference.end);
  }
  return times;
}

}  // namespace storylog::keeper
