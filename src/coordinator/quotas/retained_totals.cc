#include "coordinator/quotas/retained_totals.h"

#include "core/names.h"
#include "schema/catalog.h"
#include "schema/protocol/tier_messages.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kMaxVisitCount = 1000;  // For each call of advance_scan.
constexpr Duration kRequestTimeout = 2s;

EventTotals get_minimum(const EventTotals& left, const EventTotals& right) {
  return {std::min(left.event_count, right.event_count), std::min(left.record_bytes, right.record_bytes)};
}

EventTotals subtract_saturated(EventTotals left, const EventTotals& right) { return left -= get_minimum(left, right); }

std::vector<Address> list_live_mergers(const ClusterView& view) {
  std::vector<Address> mergers;
  for (const auto& [name, node] : view.nodes) {
    if (node.status.node.role == NodeRole::kMerger && node.status.is_live) mergers.push_back(node.status.node.address);
  }
  return mergers;
}

}  // namespace

void RetainedTotals::update_totals() {
  for (const auto& [story, sealed_head] : std::exchange(*context_.node.new_catalog_heads, {})) {
    // Mergers report a damaged head.
    if (const auto head = unseal_record<CatalogHeadTotals>(sealed_head)) apply_head(story, head->totals);
  }
  advance_scan(urgent_scan_);
  advance_scan(background_scan_);
}

uint64_t RetainedTotals::get_unmeasured_bytes(const std::string& chronicle) const {
  const auto sum = unmeasured_bytes_.find(chronicle);
  return sum == unmeasured_bytes_.end() ? 0 : sum->second;
}

void RetainedTotals::apply_head(StoryId story, const EventTotals& head_totals) {
  const StoryRecord* record = context_.stories.find_story(story);
  if (!entries_.contains(story) && head_totals.record_bytes > 0 && may_have_expired_events(record)) {
    const std::string chronicle(get_chronicle_name(record->story.path));
    unmeasured_stories_[story] = {chronicle, head_totals.record_bytes};
    unmeasured_bytes_[chronicle] += head_totals.record_bytes;
  }
  Entry& entry = entries_[story];
  const EventTotals deleted_totals = subtract_saturated(std::exchange(entry.head_totals, head_totals), head_totals);
  entry.expired_totals = subtract_saturated(entry.expired_totals, deleted_totals);
  publish_totals(story, entry);
  if (head_totals.event_count != 0 || head_totals.record_bytes != 0) return;
  mark_measured(story);
  entries_.erase(story);
}

bool RetainedTotals::may_have_expired_events(const StoryRecord* record) const {
  if (record == nullptr || record->state >= StoryState::kDeleting) return false;
  const bool has_running_time = context_.confirmer.get_running_time().end != Timestamp();
  return (record->retention > 0s && !has_running_time) ||
         context_.confirmer.get_expired_through(*record) > record->story.created_at;
}

bool RetainedTotals::mark_measured(StoryId story) {
  const auto unmeasured = unmeasured_stories_.extract(story);
  if (!unmeasured) return false;
  const auto& [chronicle, size_bytes] = unmeasured.mapped();
  if ((unmeasured_bytes_.at(chronicle) -= size_bytes) == 0) unmeasured_bytes_.erase(chronicle);
  return true;
}

void RetainedTotals::advance_scan(Scan& scan) {
  const MonotonicTime now = context_.node.runtime.get_monotonic_time();
  auto position = entries_.upper_bound(scan.last_story);
  for (size_t count = std::min(entries_.size(), kMaxVisitCount);
       count > 0 && scan.request_count < scan.max_request_count; --count, ++position) {
    if (position == entries_.end()) position = entries_.begin();
    auto& [story, entry] = *position;
    scan.last_story = story;
    if (entry.request_time > now - scan.interval || entry.expired_totals.record_bytes == entry.head_totals.record_bytes)
      continue;
    const StoryRecord* record = context_.stories.find_story(story);
    if (!may_have_expired_events(record)) {
      mark_measured(story);
      continue;
    }
    if (context_.confirmer.get_running_time().end == Timestamp() || is_near_quota(*record) != scan.is_near_quota)
      continue;
    const std::vector<Address> mergers = list_live_mergers(context_.cluster.get_view());
    if (mergers.empty()) return;
    entry.request_time = now;
    request_totals(scan, *record, mergers[story.value % mergers.size()]);
  }
}

bool RetainedTotals::is_near_quota(const StoryRecord& record) const {
  const std::string chronicle(get_chronicle_name(record.story.path));
  return context_.stories.get_chronicle_totals(chronicle).record_bytes >=
         context_.get_quota(chronicle).stored_bytes / 2;
}

void RetainedTotals::request_totals(Scan& scan, const StoryRecord& record, const Address& merger) {
  const StoryId story = record.story.id;
  const auto on_reply = [this, &scan, story,
                         earlier_totals = entries_.at(story).head_totals](const Result<TierWatermarks>& reply) {
    --scan.request_count;
    const auto position = entries_.find(story);
    if (!reply || position == entries_.end()) return;
    Entry& entry = position->second;
    // The head may have changed meanwhile. The smaller version makes no retained event count as expired.
    entry.expired_totals = subtract_saturated(get_minimum(earlier_totals, entry.head_totals), reply->totals);
    publish_totals(story, entry);
    // The quota is enforced in full only after the first answers, so they do not wait for the next round.
    if (mark_measured(story) && scan.is_near_quota) advance_scan(scan);
  };
  ++scan.request_count;
  const GetWatermarksRequest request{record.story, context_.confirmer.get_expired_through(record)};
  context_.session.get_rpc_client().call(merger, request, kRequestTimeout, scope_.bind(on_reply));
}

void RetainedTotals::publish_totals(StoryId story, const Entry& entry) {
  context_.stories.set_story_totals(story, subtract_saturated(entry.head_totals, entry.expired_totals));
}

}  // namespace storylog
