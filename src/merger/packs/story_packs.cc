#include "merger/packs/story_packs.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"

namespace storylog {
namespace {

constexpr Duration kFirstRetryDelay = 1s;
constexpr int kMaxDoublingCount = 3;
constexpr Duration kMaxMergedRetryDelay = 10s;
constexpr Duration kMaxArchivedRetryDelay = 1h;

}  // namespace

std::vector<PackPlan> StoryPacks::plan_packs(const CatalogRecord& record, const PackRules& rules,
                                             MonotonicTime now) const {
  std::map<Timestamp, Timestamp> starts_by_end;
  for (const auto& [id, pack] : packs_) {
    // The range of a pack that will be rejected does not wait for the end of its grace period.
    if (can_publish(record, pack)) starts_by_end[pack.plan.sources.back().end] = pack.plan.sources.front().start;
  }
  return storylog::plan_packs(record, rules, [&](const Extent& extent) {
    const auto pack = starts_by_end.upper_bound(extent.start);
    return (pack != starts_by_end.end() && pack->second < extent.end) || is_unreadable(extent, now);
  });
}

const Extent* StoryPacks::find_manifest_to_expand(const CatalogRecord& record, MonotonicTime now) const {
  return storylog::find_manifest_to_expand(record, [&](const Extent& extent) { return is_unreadable(extent, now); });
}

const Extent* StoryPacks::find_urgent_manifest(const CatalogRecord& record, const TimeRange& urgent_range,
                                               MonotonicTime now) const {
  const auto manifest = std::ranges::find_if(record.extents, [&](const Extent& extent) {
    return extent.level > 0 && is_urgent(extent, urgent_range) && !is_unreadable(extent, now);
  });
  return manifest != record.extents.end() ? &*manifest : nullptr;
}

bool StoryPacks::is_unreadable(const Extent& extent, MonotonicTime now) const {
  const auto source = unreadable_sources_.find(extent.end);
  return source != unreadable_sources_.end() && source->second.extent == extent && now < source->second.retry_at;
}

void StoryPacks::start_pack(PackId id, PackPlan plan, const CatalogRecord& record) {
  packs_.emplace(id, Pack{std::move(plan), record.abandonment_count});
}

bool StoryPacks::start_grace_period(PackId id, const Extent& extent) {
  Pack& pack = packs_.at(id);
  STORYLOG_CHECK(pack.phase == Phase::kBuilding, "file={:016x} is built twice", extent.file);
  const std::vector<Extent>& sources = pack.plan.sources;
  const int level = pack.plan.is_manifest ? std::ranges::max(sources, {}, &Extent::level).level + 1 : 0;
  if (!extent.file || !extent.is_archived() || extent.start != sources.front().start ||
      extent.end != sources.back().end || extent.pack_generation != pack.plan.generation || extent.level != level)
    return false;
  pack.phase = Phase::kInGracePeriod;
  pack.extent = extent;
  return true;
}

void StoryPacks::confirm_pack(PackId id) {
  Pack& pack = packs_.at(id);
  STORYLOG_CHECK(pack.phase == Phase::kInGracePeriod, "file={:016x} is in no grace period", pack.extent.file);
  pack.phase = Phase::kDurable;
  failure_count_ = 0;
}

Duration StoryPacks::fail_pack(PackId id) {
  packs_.erase(id);
  failure_count_ = std::min(failure_count_ + 1, kMaxDoublingCount + 1);
  return kFirstRetryDelay * (1 << (failure_count_ - 1));
}

MonotonicTime StoryPacks::mark_unreadable(const Extent& source, MonotonicTime now) {
  UnreadableSource& entry = unreadable_sources_[source.end];
  // The first delay outlasts that of fail_pack, so that the other sources are packed first.
  const Duration delay = entry.extent == source ? 2 * entry.delay : kMaxMergedRetryDelay;
  entry = {source, std::min(delay, source.is_archived() ? kMaxArchivedRetryDelay : kMaxMergedRetryDelay)};
  entry.retry_at = now + entry.delay;
  return entry.retry_at;
}

std::vector<StoryPacks::Pack> StoryPacks::list_durable_packs() const {
  std::vector<Pack> packs;
  for (const auto& [id, pack] : packs_) {
    if (pack.phase == Phase::kDurable) packs.push_back(pack);
  }
  std::ranges::sort(packs, {}, [](const Pack& pack) { return pack.extent.start; });
  return packs;
}

void StoryPacks::apply_record(const CatalogRecord& record) {
  std::erase_if(packs_, [&](const auto& entry) {
    return entry.second.phase == Phase::kDurable && !can_publish(record, entry.second);
  });
  std::erase_if(unreadable_sources_, [&](const auto& entry) {
    return !has_pack_sources(record, {&entry.second.extent, 1});
  });
}

bool StoryPacks::can_publish(const CatalogRecord& record, const Pack& pack) {
  return record.abandonment_count == pack.abandonment_count && has_pack_sources(record, pack.plan.sources);
}

bool StoryPacks::publish_packs(CatalogRecord& record, const std::vector<Pack>& packs) {
  std::optional<Timestamp> edit_limit;
  for (const Pack& pack : packs) {
    if (!can_publish(record, pack)) {
      STORYLOG_COVER("merger.pack_rejected");
      continue;
    }
    if (!edit_limit) edit_limit = get_edit_limit(record, std::max(pack.extent.start, record.expired_through));
    if (pack.extent.end > *edit_limit) break;
    replace_with_pack(record, pack.plan.sources, pack.extent);
  }
  return edit_limit.has_value();
}

}  // namespace storylog
