#include "merger/catalog/expiry.h"

#include "merger/catalog/catalog_edits.h"
#include "merger/concurrent_loop.h"

namespace storylog {
namespace {

using ExpiryTimes = std::map<StoryId, Timestamp>;

// Skips records that would advance by less than `min_step`, which bounds the write rate of a story with retention.
void expire_records(Catalog& catalog, const ExpiryTimes& times, Duration min_step, const Task& on_done) {
  std::set<StoryId> stories;
  for (const auto& [story, timestamp] : times) stories.insert(story);
  catalog.read_records(stories, Freshness::kCached, [=, &catalog](const CatalogRecords& records) {
    std::set<StoryId> due_stories;
    for (const auto& [story, record] : records) {
      if (!record->is_deleted() && times.at(story) - min_step >= record->expired_through) due_stories.insert(story);
    }
    catalog.update_records(
        due_stories, [times](StoryId story, CatalogRecord& record) { return expire_extents(record, times.at(story)); },
        [on_done](const CatalogRecords& /*records*/) { on_done(); });
  });
}

}  // namespace

void apply_expiry(const MergerContext& context, Catalog& catalog, const std::set<StoryId>& stories,
                  const std::function<void(const Retentions&)>& callback) {
  std::vector<GetStoryStatusesRequest> requests;
  for (const StoryId story : stories) {
    if (requests.empty() || requests.back().stories.size() == GetStoryStatusesRequest::kMaxStoryCount) {
      requests.emplace_back();
    }
    requests.back().stories.push_back(story);
  }
  // The grace period lets a replay that started at the oldest retained time get ahead of the deletions.
  const Duration grace_period = context.options.collect_interval;
  const auto times = std::make_shared<ExpiryTimes>();
  const auto retentions = std::make_shared<Retentions>();
  const auto fetch_statuses = [=, &context](size_t index, const Task& on_fetched) {
    context.session.call_coordinator(requests[index], 1s, [=](const Result<GetStoryStatusesReply>& reply) {
      if (!reply) return on_fetched();
      for (const StoryStatus& status : reply->statuses) {
        const Timestamp timestamp = status.is_deleted ? Timestamp::max() : status.expired_through - grace_period;
        if (timestamp > Timestamp()) times->emplace(status.story, timestamp);
        if (status.retention) retentions->emplace(status.story, *status.retention);
      }
      on_fetched();
    });
  };
  run_concurrent_loop(requests.size(), requests.size(), fetch_statuses,
                      [=, &catalog] { expire_records(catalog, *times, grace_period, [=] { callback(*retentions); }); });
}

}  // namespace storylog
