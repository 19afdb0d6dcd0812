#include "keeper/admission/index_growth_limiter.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/names.h"
#include "core/resource_share.h"
#include "keeper/ids/id_table.h"
#include "keeper/state/event_index.h"

namespace storylog::keeper {
namespace {

constexpr Duration kNoticeLifetime = 300ms;
constexpr Duration kInterval = 200ms;
constexpr uint64_t kBytesPerEvent = sizeof(IndexEntry) + IdTable::kBytesPerEntry;
constexpr uint64_t kMinAllowedBytes = 4 * kBytesPerEvent;

}  // namespace

void IndexGrowthLimiter::add_notice(const IndexSpaceNotice& notice, MonotonicTime now) {
  members_[notice.node_name] = {notice, now + kNoticeLifetime};
}

void IndexGrowthLimiter::remove_expired_notices(MonotonicTime now) {
  std::erase_if(members_, [now](const auto& entry) { return entry.second.expiry <= now; });
  if (now < interval_end_) return;
  interval_end_ = now + kInterval;
  intervals_[1] = std::exchange(intervals_[0], {});
}

const IndexSpaceNotice& IndexGrowthLimiter::find_fullest_member() const {
  return std::ranges::min_element(members_, {}, [](const auto& entry) { return entry.second.notice.free_bytes; })
      ->second.notice;
}

uint64_t IndexGrowthLimiter::compute_remaining_bytes(std::string_view chronicle) const {
  const IndexSpaceNotice& member = find_fullest_member();
  uint64_t free_bytes = member.free_bytes;
  uint64_t added_bytes = 0;
  for (const Growth& growth : intervals_) {
    free_bytes = compute_free_amount(free_bytes, growth.total_bytes);
    if (const auto entry = growth.chronicle_bytes.find(chronicle); entry != growth.chronicle_bytes.end())
      added_bytes += entry->second;
  }
  const uint64_t reserved_bytes = std::min(free_bytes, member.reserved_bytes);
  const uint64_t allowed_bytes = std::max((free_bytes - reserved_bytes) / 4 + reserved_bytes / 64, kMinAllowedBytes);
  return compute_free_amount(allowed_bytes, added_bytes);
}

void IndexGrowthLimiter::add_growth(std::string_view chronicle, uint64_t size_bytes) {
  intervals_[0].chronicle_bytes[std::string(chronicle)] += size_bytes;
  intervals_[0].total_bytes += size_bytes;
}

size_t IndexGrowthLimiter::admit_events(std::string_view story_path, size_t event_count) {
  if (is_registry_path(story_path)) return event_count;
  const std::string_view chronicle = get_chronicle_name(story_path);
  const size_t admitted_count = std::min(event_count, compute_remaining_bytes(chronicle) / kBytesPerEvent);
  if (admitted_count < event_count) STORYLOG_COVER("keeper.index_growth_limited");
  add_growth(chronicle, admitted_count * kBytesPerEvent);
  return admitted_count;
}

bool IndexGrowthLimiter::admit_ids(std::string_view story_path, size_t id_count) {
  if (is_registry_path(story_path)) return true;
  const std::string_view chronicle = get_chronicle_name(story_path);
  if (compute_remaining_bytes(chronicle) == 0) return false;
  add_growth(chronicle, id_count * IdTable::kBytesPerEntry);
  return true;
}

std::string IndexGrowthLimiter::describe_limit(std::string_view story_path) const {
  const IndexSpaceNotice& member = find_fullest_member();
  return fmt::format(
      "chronicle {:?} exceeds its share of keeper.memory_bytes on {}: its rate is too high for the {} bytes that are "
      "free for partition={}",
      get_chronicle_name(story_path), member.node_name, member.free_bytes, member.partition);
}

}  // namespace storylog::keeper
