#include "merger/merge/merge_scheduler.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/expiry.h"
#include "metadata/merger_ranking.h"

namespace storylog {
namespace {

constexpr size_t kMaxPendingRangesPerBuild = 512;
constexpr Duration kMinTwoHolderDuration = 2s;
constexpr Duration kMinFailureDuration = 2s;
constexpr Duration kMaxFailureInterval = 15s;  // Exceeds the timeouts of one attempt.
constexpr Duration kMaxBlockedDuration = 70s;  // Exceeds what a poller allows for the largest range on a slow link.

}  // namespace

void MergeScheduler::Story::record_failure(MonotonicTime now) {
  phase = Phase::kFailed;
  if (now > last_failure_time + kMaxFailureInterval) first_failure_time = now;
  last_failure_time = now;
}

bool MergeScheduler::Story::is_failing(MonotonicTime now) const {
  return now <= last_failure_time + kMaxFailureInterval &&
         last_failure_time >= first_failure_time + kMinFailureDuration;
}

MergeScheduler::MergeScheduler(Tiers& tiers)
    : tiers_(tiers),
      dispatcher_(tiers, std::bind_front(&MergeScheduler::handle_build_reply, this)),
      copy_confirmer_(tiers),
      trim_notifier_(tiers),
      schedule_timer_(tiers.runtime, BuildPacer::kInterval, [this] { run_scheduler(); }),
      reload_timer_(tiers.runtime, 1s, [this] {
        remove_stale_stories();
        confirm_waiting_copies();
        drop_unconfirmed_uploads();
        update_blocked_stories();
        reload_failed_stories();
      }) {
  tiers.server.register_handler<ReportShardsRequest>(
      [this](const ReportShardsRequest& report, const Responder<ReportShardsReply>& responder) {
        responder.send_reply(handle_report(report));
      });
}

uint64_t MergeScheduler::get_unpublished_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [id, story] : stories_) size_bytes += story.plan.get_unpublished_bytes();
  return size_bytes;
}

ReportShardsReply MergeScheduler::handle_report(const ReportShardsRequest& report) {
  std::set<StoryId> reported_stories;
  for (const ShardDescription& shard : report.shards) {
    if (!stories_.contains(shard.story.id)) new_stories_.insert(shard.story.id);
    // No build is due before tiers.merge_after, so stories that start together share one read of their records.
    if (new_stories_.contains(shard.story.id)) {
      load_time_ = std::min(load_time_,
                            std::min(shard.oldest_timestamp, tiers_.clock.get_time()) + tiers_.options.merge_after / 2);
    }
    StoryPlan& plan = stories_[shard.story.id].plan;
    plan.update_shard(shard, tiers_.get_monotonic_time(), report.merge_delay);
    reported_stories.insert(shard.story.id);
  }
  // The zone of this merger may be cut off. Its builds then wait for the archive's grace period instead of failing.
  const bool may_be_cut_off =
      has_live_minority(tiers_.directory.get_mergers()) && !tiers_.replicator.can_store_two_copies();
  ReportShardsReply reply;
  for (const StoryId id : reported_stories) {
    // Each call visits all shards of the story, of which thousands can accumulate while nothing is published.
    notify_keepers(id, stories_.at(id).plan);
    if (may_be_cut_off || stories_.at(id).is_failing(tiers_.get_monotonic_time()) || is_stalled(id))
      reply.failing_stories.push_back(id);
  }
  return reply;
}

void MergeScheduler::remove_stale_stories() {
  const MonotonicTime now = tiers_.get_monotonic_time();
  for (auto& [id, story] : stories_) {
    if (!story.plan.remove_stale_state(now)) continue;
    story.needs_write_probe = true;
    changed_stories_.insert(id);
  }
  std::erase_if(stories_, [](const auto& entry) { return !entry.second.plan.has_shards(); });
}

void MergeScheduler::confirm_waiting_copies() {
  if (is_confirming_copies_) return;
  const MonotonicTime now = tiers_.get_monotonic_time();
  std::vector<Extent> extents;
  for (const auto& [id, story] : stories_)
    std::ranges::move(story.plan.list_extents_to_confirm(now), std::back_inserter(extents));
  if (extents.empty()) return;
  is_confirming_copies_ = true;
  copy_confirmer_.confirm_copies(extents, [this, now](const std::set<SegmentFileId>& files) {
    is_confirming_copies_ = false;
    for (auto& [id, story] : stories_) story.plan.confirm_copies(files, now);
  });
}

// Once two mergers can store them again, building their ranges again is faster than the rest of their grace period.
void MergeScheduler::drop_unconfirmed_uploads() {
  if (tiers_.get_monotonic_time() - last_single_holder_time_ < kMinTwoHolderDuration) return;
  for (auto& [id, story] : stories_) {
    if (story.plan.drop_unconfirmed_extents()) STORYLOG_COVER("merger.unconfirmed_upload_dropped");
  }
}

// A poller judges only open shards, so it misses the stall of a story that is resharded often.
void MergeScheduler::update_blocked_stories() {
  const auto previous_stories = std::exchange(blocked_stories_, {});
  for (const auto& [id, start] : dispatcher_.list_range_starts()) {
    const auto story = stories_.find(id);
    if (story == stories_.end() || start != story->second.plan.get_watermark()) continue;
    const auto previous = previous_stories.find(id);
    const bool is_unchanged = previous != previous_stories.end() && previous->second.first == start;
    blocked_stories_[id] = is_unchanged ? previous->second : std::pair(start, tiers_.get_monotonic_time());
  }
}

bool MergeScheduler::is_stalled(StoryId id) const {
  const auto entry = blocked_stories_.find(id);
  return entry != blocked_stories_.end() && tiers_.get_monotonic_time() - entry->second.second > kMaxBlockedDuration;
}

void MergeScheduler::run_scheduler() {
  if (!stories_.empty() && !tiers_.replicator.can_store_two_copies())
    last_single_holder_time_ = tiers_.get_monotonic_time();
  start_due_builds();
  load_new_stories();
  publish_segments();
}

std::set<StoryId> MergeScheduler::list_failed_stories() const {
  std::set<StoryId> ids;
  for (const auto& [id, story] : stories_) {
    if (story.phase == Phase::kFailed) ids.insert(id);
  }
  return ids;
}

void MergeScheduler::load_new_stories() {
  if (tiers_.clock.get_time() < load_time_ || std::exchange(is_loading_, true)) return;
  load_time_ = Timestamp::max();
  const std::set<StoryId> ids = std::exchange(new_stories_, {});
  tiers_.catalog.read_records(ids, Freshness::kCached, [this, ids](const CatalogRecords& records) {
    is_loading_ = false;
    apply_records(ids, records);
  });
}

void MergeScheduler::reload_failed_stories() {
  if (std::exchange(is_reloading_, true)) return;
  const std::set<StoryId> ids = list_failed_stories();
  apply_deletions(tiers_, ids, [this, ids] {
    tiers_.catalog.read_records(ids, Freshness::kCurrent, [this, ids](const CatalogRecords& records) {
      is_reloading_ = false;
      apply_records(ids, records);
    });
  });
}

void MergeScheduler::apply_records(const std::set<StoryId>& requested_ids, const CatalogRecords& records) {
  for (const StoryId id : requested_ids) {
    if (!records.contains(id) && stories_.contains(id)) stories_.at(id).record_failure(tiers_.get_monotonic_time());
  }
  for (const auto& [id, record] : records) {
    const auto entry = stories_.find(id);
    if (entry == stories_.end()) continue;
    Story& story = entry->second;
    story.phase = Phase::kReady;
    story.plan.advance_watermark(record->merged_through, record->lost_through, record->last_loss_at);
    changed_stories_.insert(id);
    notify_keepers(id, story.plan);
  }
}

void MergeScheduler::notify_keepers(StoryId id, StoryPlan& plan) {
  const CatalogRecordPointer record = tiers_.catalog.find_cached_record(id);
  const StoryWatermark watermark{.story = id,
                                 .published_through = plan.get_watermark(),
                                 .lost_through = plan.get_lost_through(),
                                 .has_pending_lost_events = plan.has_pending_lost_events(),
                                 .last_loss_at = plan.get_last_loss_at(),
                                 .max_id_lead = record ? record->max_id_lead : Duration()};
  std::set<PartitionId> partitions = plan.take_partitions_to_trim();
  if (watermark.has_pending_lost_events) {
    STORYLOG_COVER("merger.lost_events_announced");
    partitions.merge(plan.list_partitions());
  }
  for (const PartitionId partition : partitions) trim_notifier_.add_watermark(partition, watermark);
}

void MergeScheduler::start_due_builds() {
  pacer_.start_interval(get_unpublished_bytes(), tiers_.options.merge_after);
  if (!pacer_.can_start_build()) return;
  const Timestamp now = tiers_.clock.get_time();
  const Timestamp due_before = now - tiers_.options.merge_after;
  std::vector<Candidate> small_pending_ranges;
  std::multimap<Timestamp, Candidate> full_pending_ranges;
  const auto add_candidate = [&](StoryPlan& plan) {
    const std::optional<PendingRangeProposal> pending_range =
        plan.propose_pending_range(dispatcher_.get_target_bytes());
    if (pending_range && pending_range->fills_file)
      full_pending_ranges.emplace(pending_range->oldest_timestamp, Candidate{&plan, *pending_range});
    if (pending_range && !pending_range->fills_file && pending_range->get_ready_time() <= now)
      small_pending_ranges.push_back({&plan, *pending_range});
  };
  for (auto& [id, story] : stories_) {
    if (story.phase == Phase::kReady && !story.needs_write_probe && story.plan.has_shards()) add_candidate(story.plan);
  }
  // Small pending ranges go first, because they are built only here, and any of them keeps a keeper from freeing its
  // log.
  start_shared_builds(std::exchange(small_pending_ranges, {}), due_before);
  while (!full_pending_ranges.empty() && full_pending_ranges.begin()->first < due_before) {
    const NodeRecord* builder = dispatcher_.find_least_loaded_builder();
    if (builder == nullptr || !pacer_.can_start_build()) break;
    const Candidate candidate = full_pending_ranges.extract(full_pending_ranges.begin()).mapped();
    start_build(*builder, {candidate});
    add_candidate(*candidate.plan);
  }
}

// Each file starts with a pending range that is due, and is filled with the next oldest ones, whether or not they are.
void MergeScheduler::start_shared_builds(std::vector<Candidate> candidates, Timestamp due_before) {
  const auto is_due = [&](const Candidate& candidate) { return candidate.pending_range.get_ready_time() < due_before; };
  if (std::ranges::none_of(candidates, is_due)) return;
  std::ranges::stable_sort(candidates, {},
                           [](const Candidate& candidate) { return candidate.pending_range.get_ready_time(); });
  for (auto next = candidates.begin(); next != candidates.end() && is_due(*next);) {
    const NodeRecord* builder = dispatcher_.find_local_builder();
    if (builder == nullptr || !pacer_.can_start_build()) return;
    std::vector<Candidate> batch;
    for (uint64_t size_bytes = 0; next != candidates.end() && size_bytes < dispatcher_.get_target_bytes() &&
                                  batch.size() < kMaxPendingRangesPerBuild;
         ++next) {
      batch.push_back(*next);
      size_bytes += next->pending_range.size_bytes;
    }
    start_build(*builder, batch);
  }
}

void MergeScheduler::start_build(const NodeRecord& builder, const std::vector<Candidate>& candidates) {
  std::vector<PendingRange> pending_ranges;
  pending_ranges.reserve(candidates.size());
  for (const auto& [plan, pending_range] : candidates)
    pending_ranges.push_back({plan->get_story(), pending_range.start, pending_range.end});
  const BuildId build = dispatcher_.start_build(builder, std::move(pending_ranges));
  for (const auto& [plan, pending_range] : candidates) {
    plan->start_pending_range(pending_range, build);
    pacer_.consume_bytes(pending_range.size_bytes);
  }
}

// Whatever a file lacks is built again at once, even if the file must wait for its grace period.
void MergeScheduler::handle_build_reply(BuildId build, const std::vector<PendingRange>& pending_ranges,
                                        const BuildSegmentsReply& reply) {
  if (!reply.uploader) return finish_build(build, pending_ranges, reply.outcomes);
  std::vector<PendingRange> stored_pending_ranges;
  std::vector<PendingRangeOutcome> stored_outcomes;
  SegmentFileId file;
  for (size_t index = 0; index < pending_ranges.size(); ++index) {
    const std::optional<Extent>& extent = reply.outcomes[index].extent;
    const auto entry = stories_.find(pending_ranges[index].story.id);
    if (!extent || entry == stories_.end()) {
      finish_build(build, {pending_ranges[index]}, {reply.outcomes[index]});
      continue;
    }
    entry->second.plan.set_unconfirmed_extent(pending_ranges[index].start, build, *extent);
    stored_pending_ranges.push_back(pending_ranges[index]);
    stored_outcomes.push_back(reply.outcomes[index]);
    file = extent->file;
  }
  if (!file) return;
  tiers_.upload_waiter.wait_until_durable(file, reply.uploader, [=, this](const Result<void>& durable) {
    finish_build(build, stored_pending_ranges,
                 durable ? stored_outcomes : std::vector<PendingRangeOutcome>(stored_pending_ranges.size()));
  });
}

void MergeScheduler::finish_build(BuildId build, const std::vector<PendingRange>& pending_ranges,
                                  const std::vector<PendingRangeOutcome>& outcomes) {
  for (size_t index = 0; index < pending_ranges.size(); ++index) {
    const auto entry = stories_.find(pending_ranges[index].story.id);
    if (entry == stories_.end()) continue;
    entry->second.plan.finish_pending_range(pending_ranges[index].start, build, outcomes[index].extent,
                                            tiers_.get_monotonic_time());
    changed_stories_.insert(entry->first);
    if (!outcomes[index].error) continue;
    STORYLOG_COVER("merger.pending_range_failed");
    STORYLOG_LOG(kInfo, "cannot merge story {:?}: {}", pending_ranges[index].story.path, *outcomes[index].error);
    entry->second.record_failure(tiers_.get_monotonic_time());
  }
}

void MergeScheduler::publish_segments() {
  if (is_publishing_ || tiers_.get_monotonic_time() < next_publish_time_) return;
  std::set<StoryId> ids;
  std::map<StoryId, std::vector<Extent>> extents;
  for (const StoryId id : std::exchange(changed_stories_, {})) {
    const auto entry = stories_.find(id);
    if (entry == stories_.end() || entry->second.phase != Phase::kReady) continue;
    std::vector<Extent> story_extents = entry->second.plan.list_publishable_extents();
    if (story_extents.empty() && !entry->second.needs_write_probe) continue;
    ids.insert(id);
    extents.emplace(id, std::move(story_extents));
  }
  if (ids.empty()) return;
  STORYLOG_COVER("merger.publish_started");
  is_publishing_ = true;
  // A hot story's pending ranges finish one by one, and each write can make an archiving merger repeat its own.
  next_publish_time_ = tiers_.get_monotonic_time() + std::min<Duration>(tiers_.options.merge_after / 10, 500ms);
  auto mutation = [extents = std::move(extents)](StoryId id, CatalogRecord& record) {
    if (extents.at(id).empty()) return true;  // A probe writes the record unchanged.
    bool is_changed = false;
    for (const Extent& extent : extents.at(id)) is_changed |= append_extent(record, extent);
    if (!is_changed) STORYLOG_COVER("merger.publish_superseded");
    return is_changed;
  };
  tiers_.catalog.update_records(ids, std::move(mutation), [this, ids](const CatalogRecords& records) {
    STORYLOG_COVER("merger.publish_finished");
    is_publishing_ = false;
    for (const auto& [id, record] : records) {
      const auto entry = stories_.find(id);
      // A successful probe does not show that builds succeed.
      if (entry != stories_.end() && !std::exchange(entry->second.needs_write_probe, false))
        entry->second.last_failure_time = MonotonicTime::min();
    }
    apply_records(ids, records);
  });
}

}  // namespace storylog
