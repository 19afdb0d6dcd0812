#include "merger/catalog/expiry.h"

#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/claim_floors.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

using Statuses = std::map<StoryId, StoryStatus>;
using StoriesCallback = std::function<void(const std::set<StoryId>&)>;

// Omits the stories whose status is unavailable, and sends no further request once one has failed.
void fetch_statuses(Session& session, const std::set<StoryId>& stories, Freshness freshness,
                    const std::function<void(const Statuses&)>& callback) {
  const bool bypasses_cache = freshness == Freshness::kCurrent;
  std::vector<GetStoryStatusesRequest> requests;
  for (const StoryId story : stories) {
    if (requests.empty() || requests.back().stories.size() == requests.back().get_max_story_count()) {
      requests.push_back({.bypasses_cache = bypasses_cache});
    }
    requests.back().stories.push_back(story);
  }
  const auto statuses = std::make_shared<Statuses>();
  const auto has_failed = std::make_shared<bool>(false);
  const auto send_request = [=, &session](size_t index, const Task& on_done) {
    if (*has_failed) return on_done();
    session.call_coordinator(requests[index], 1s, [=](const Result<GetStoryStatusesReply>& reply) {
      *has_failed = !reply;
      if (!reply) return on_done();
      for (const StoryStatus& status : reply->statuses) statuses->emplace(status.story, status);
      on_done();
    });
  };
  run_concurrent_loop(session.get_runtime(), requests.size(), 1, send_request, [=] { callback(*statuses); });
}

// A deletion raises the keepers' id floor, which fails the retries and unverified replays that began below it. The
// delay also lets a replay that started at the oldest retained time get ahead of the deletions.
Timestamp get_deletable_through(const StoryStatus& status, Duration collect_interval) {
  constexpr int kDelayIntervalCount = 10;
  return status.is_deleted ? Timestamp::max() : status.expired_through - kDelayIntervalCount * collect_interval;
}

// Yields the stories of the entries that are due to expire and have not. A record advances by at least
// `collect_interval` at a time, which bounds the write rate of a story with retention.
void select_due_stories(Tiers& tiers, std::vector<SegmentFileEntry> entries, const Statuses& statuses,
                        Duration collect_interval, const StoriesCallback& callback) {
  std::erase_if(entries, [&](const SegmentFileEntry& entry) {
    return !statuses.contains(entry.story) ||
           get_deletable_through(statuses.at(entry.story), collect_interval) < entry.extent.end;
  });
  const auto list_due_stories = [=](const CatalogRecords& records) {
    std::set<StoryId> stories;
    for (const SegmentFileEntry& entry : entries) {
      if (!records.contains(entry.story)) continue;
      const Timestamp expired_through = records.at(entry.story)->expired_through;
      const Timestamp deletable_through = get_deletable_through(statuses.at(entry.story), collect_interval);
      if (expired_through < entry.extent.end && expired_through <= deletable_through - collect_interval)
        stories.insert(entry.story);
    }
    return stories;
  };
  tiers.catalog.read_records(list_stories(entries), Freshness::kCached, [=, &tiers](const CatalogRecords& cached) {
    tiers.catalog.read_records(list_due_stories(cached), Freshness::kCurrent,
                               [=](const CatalogRecords& current) { callback(list_due_stories(current)); });
  });
}

// Deleting files cannot be undone, so only statuses from the metadata store permit it. The events of a claim table
// stay, because its leader may have to load them before it can extend a paused lease.
void expire_stories(Tiers& tiers, const std::set<StoryId>& stories, const Task& on_done) {
  const Duration collect_interval = tiers.options.collect_interval;
  fetch_statuses(tiers.session, stories, Freshness::kCurrent, [=, &tiers](const Statuses& statuses) {
    StoryTimes live_times;
    StoryTimes deleted_times;
    for (const auto& [story, status] : statuses)
      (status.is_deleted ? deleted_times : live_times).emplace(story, get_deletable_through(status, collect_interval));
    limit_to_claim_floors(tiers.session, live_times, [=, &tiers](StoryTimes times) {
      times.insert(deleted_times.begin(), deleted_times.end());
      const auto mutation = [times = std::move(times)](StoryId story, CatalogRecord& record) {
        return times.contains(story) && expire_extents(record, times.at(story));
      };
      tiers.catalog.update_records(stories, mutation, [on_done](const CatalogRecords& /*records*/) { on_done(); });
    });
  });
}

}  // namespace

void apply_expiry(Tiers& tiers, const std::vector<SegmentFileEntry>& entries,
                  const std::function<void(const Retentions&)>& callback) {
  fetch_statuses(tiers.session, list_stories(entries), Freshness::kCached, [=, &tiers](const Statuses& statuses) {
    Retentions retentions;
    for (const auto& [story, status] : statuses) {
      if (status.retention) retentions.emplace(story, *status.retention);
    }
    const auto on_selected = [=, &tiers](const std::set<StoryId>& due_stories) {
      expire_stories(tiers, due_stories, [=] { callback(retentions); });
    };
    select_due_stories(tiers, entries, statuses, tiers.options.collect_interval, on_selected);
  });
}

void apply_deletions(Tiers& tiers, const std::set<StoryId>& stories, const Task& on_done) {
  fetch_statuses(tiers.session, stories, Freshness::kCached, [=, &tiers](const Statuses& statuses) {
    std::set<StoryId> deleted_stories;
    for (const auto& [story, status] : statuses) {
      if (status.is_deleted) deleted_stories.insert(story);
    }
    expire_stories(tiers, deleted_stories, on_done);
  });
}

}  // namespace storylog
