#include "merger/packs/pack_scheduler.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/packs/manifest_expansion.h"
#include "merger/packs/pack_requester.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace storylog {
namespace {

constexpr std::array<size_t, 2> kSlotCounts = {16, 2};  // By lane.
constexpr size_t kMaxBacklogTurnCount = 3;              // In a row, while other stories wait.
constexpr Duration kMaxBurstDuration = 1s;              // A longer wait for a slot shows that the archive is saturated.
constexpr Duration kMaxBuildQueueDuration = 5min;       // At a builder that finishes other builds.
constexpr Duration kTickInterval = 200ms;
constexpr Duration kRetryDelay = 2s;
constexpr Duration kFailureLifetime = 10s;
constexpr Duration kBuilderSuspension = 10s;

Duration get_build_timeout(const PackPlan& plan) {
  constexpr uint64_t kMinBytesPerSecond = 256 * kKiB;
  Duration timeout = 20s;
  for (const Extent& source : plan.sources) {
    const auto size_bytes = static_cast<int64_t>(plan.is_manifest ? 0 : source.bytes.size_bytes);
    timeout += 50ms + std::chrono::milliseconds(size_bytes * 1000 / int64_t{kMinBytesPerSecond});
  }
  return timeout;
}

// Each source costs requests, so a small one counts as a larger one.
Duration get_migration_duration(const PackPlan& plan, uint64_t bytes_per_second) {
  constexpr uint64_t kMinSourceBytes = 64 * kKiB;
  uint64_t size_bytes = 0;
  for (const Extent& source : plan.sources) size_bytes += std::max(source.bytes.size_bytes, kMinSourceBytes);
  return std::chrono::round<Duration>(1.0s * size_bytes / bytes_per_second);
}

Timestamp get_unmerged_through(const CatalogRecord& record) {
  const auto merged = std::ranges::find_if_not(record.extents, &Extent::is_archived);
  return merged == record.extents.end() ? record.merged_through : merged->start;
}

// Yields nothing if the story was deleted. It needs no coordinator.
void read_story_record(MetadataStore& metadata, StoryId id, const Callback<std::optional<StoryRecord>>& callback) {
  const auto on_story = [id, callback](const Result<StoredRecord<StoryRecord>>& stored) {
    if (!stored) return callback(stored.error());
    const bool exists =
        stored->record && stored->record->story.id == id && stored->record->state < StoryState::kDeleted;
    callback(exists ? stored->record : std::nullopt);
  };
  read_record<StoryPathRecord>(metadata, make_story_path_key(id),
                               [=, &metadata](const Result<StoredRecord<StoryPathRecord>>& path) {
                                 if (!path) return callback(path.error());
                                 if (!path->record) return callback(std::optional<StoryRecord>());
                                 read_record<StoryRecord>(metadata, make_story_key(path->record->path), on_story);
                               });
}

}  // namespace

PackScheduler::PackScheduler(Tiers& tiers)
    : tiers_(tiers), timer_(tiers.runtime, kTickInterval, [this] {
        cancel_stalled_builds();
        start_loads();
        publish_packs();
      }) {
  tiers.server.register_handler<PlanPacksRequest>(
      [this](const PlanPacksRequest& request, const Responder<PlanPacksReply>& responder) {
        responder.send_reply(handle_request(request));
      });
}

PlanPacksReply PackScheduler::handle_request(const PlanPacksRequest& request) {
  const MonotonicTime now = tiers_.get_monotonic_time();
  PlanPacksReply reply{.is_failing = !tiers_.archive.get_status() || now < failing_until_};
  for (const PackDemand& demand : request.demands) {
    const CatalogRecordPointer record = tiers_.catalog.find_cached_record(demand.story);
    reply.unmerged_through.push_back(record ? get_unmerged_through(*record) : Timestamp());
    if (!tiers_.archive.get_status()) continue;
    Story& story = stories_[demand.story];
    ++story.reference_count;
    if (demand.is_overdue) {
      story.overdue_through = std::max(story.overdue_through, demand.end);
      story.overdue_until = now + kFailureLifetime;
    }
    story.urgent_range = join_ranges(story.urgent_range, demand.urgent_range);
    if (record && demand.end <= record->merged_through) {
      // A backlog makes the record long, and each of its holders repeats the demand.
      if (!story.is_queued[kMainLane] && now >= story.retry_at) review_story(demand.story, *record);
    } else {
      enqueue_story(demand.story,
                    demand.is_overdue || demand.urgent_range.end != Timestamp() ? kMainLane : kSharedLane);
    }
    release_story(demand.story);
  }
  start_loads();
  return reply;
}

PackRules PackScheduler::make_rules(const Story& story) const {
  const MergerOptions& options = tiers_.options;
  PackRules rules{.permanent_bytes = options.permanent_pack_bytes,
                  .retention = story.retention,
                  .shared_due_through = tiers_.clock.get_time() - options.get_shared_extent_age(),
                  .urgent_range = story.urgent_range};
  rules.is_archive_saturated =
      story.waiting_since && tiers_.get_monotonic_time() - *story.waiting_since > kMaxBurstDuration;
  if (tiers_.get_monotonic_time() < story.overdue_until) {
    const Duration lookahead = options.get_pack_lookahead();
    rules.overdue_through = story.overdue_through;
    rules.lookahead_through = std::min(story.overdue_through, Timestamp::max() - lookahead) + lookahead;
  }
  return rules;
}

PackScheduler::Lane PackScheduler::select_lane(const Story& story, const PackPlan& plan) {
  const auto is_urgent_source = [&](const Extent& source) { return is_urgent(source, story.urgent_range); };
  return is_shared(plan.sources.front()) && std::ranges::none_of(plan.sources, is_urgent_source) ? kSharedLane
                                                                                                 : kMainLane;
}

const Extent* PackScheduler::find_manifest_to_expand(const Story& story, const CatalogRecord& record, Lane lane) const {
  const MonotonicTime now = tiers_.get_monotonic_time();
  return lane == kSharedLane ? story.packs.find_manifest_to_expand(record, now)
                             : story.packs.find_urgent_manifest(record, story.urgent_range, now);
}

std::vector<PackPlan> PackScheduler::plan_lane(const Story& story, const CatalogRecord& record, Lane lane) const {
  std::vector<PackPlan> plans = story.packs.plan_packs(record, make_rules(story), tiers_.get_monotonic_time());
  std::erase_if(plans, [&](const PackPlan& plan) { return select_lane(story, plan) != lane; });
  return plans;
}

void PackScheduler::review_story(StoryId id, const CatalogRecord& record) {
  const Story& story = stories_.at(id);
  const MonotonicTime now = tiers_.get_monotonic_time();
  for (const PackPlan& plan : story.packs.plan_packs(record, make_rules(story), now))
    enqueue_story(id, select_lane(story, plan));
  for (const Lane lane : {kMainLane, kSharedLane}) {
    if (find_manifest_to_expand(story, record, lane) != nullptr) enqueue_story(id, lane);
  }
}

// During a delay, the review at its end queues the story.
void PackScheduler::enqueue_story(StoryId id, Lane lane) {
  Story& story = stories_.at(id);
  if (tiers_.get_monotonic_time() < story.retry_at || std::exchange(story.is_queued[lane], true)) return;
  ++story.reference_count;
  if (lane == kMainLane && !story.waiting_since) story.waiting_since = tiers_.get_monotonic_time();
  (lane == kMainLane && story.has_backlog ? backlog_queue_ : queues_[lane]).push_back(id);
}

void PackScheduler::schedule_review(StoryId id, MonotonicTime time) {
  ++stories_.at(id).reference_count;
  tiers_.session.schedule_task(std::max(0ns, time - tiers_.get_monotonic_time()), [this, id] {
    if (const CatalogRecordPointer record = tiers_.catalog.find_cached_record(id)) review_story(id, *record);
    release_story(id);
  });
}

void PackScheduler::release_story(StoryId id) {
  Story& story = stories_.at(id);
  STORYLOG_CHECK(story.reference_count > 0, "story={} is released twice", id);
  if (--story.reference_count == 0 && story.packs.is_empty()) stories_.erase(id);
}

std::deque<StoryId>* PackScheduler::select_queue(Lane lane) {
  std::deque<StoryId>& queue = queues_[lane];
  if (lane == kMainLane && !backlog_queue_.empty() && (queue.empty() || backlog_turn_count_ < kMaxBacklogTurnCount))
    return &backlog_queue_;
  return queue.empty() ? nullptr : &queue;
}

void PackScheduler::start_loads() {
  if (!tiers_.archive.get_status()) return;
  for (const Lane lane : {kMainLane, kSharedLane}) {
    if (lane == kSharedLane && (select_queue(kMainLane) || tiers_.get_monotonic_time() < shared_lane_paused_until_))
      return;
    while (used_slot_counts_[lane] < kSlotCounts[lane]) {
      std::deque<StoryId>* queue = select_queue(lane);
      if (queue == nullptr) break;
      if (lane == kMainLane) backlog_turn_count_ = queue == &backlog_queue_ ? backlog_turn_count_ + 1 : 0;
      const StoryId id = queue->front();
      queue->pop_front();
      ++used_slot_counts_[lane];
      load_story(id, lane);
    }
  }
}

// A plan needs the current record, or each retry during an outage of etcd would leave another unpublished pack.
void PackScheduler::load_story(StoryId id, Lane lane) {
  const auto read_catalog = [=, this](const StoryDescriptor& descriptor) {
    tiers_.catalog.read_record(id, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
      if (!record) return finish_load(id, lane, record.error());
      stories_.at(id).packs.apply_record(**record);
      expand_manifests(descriptor, *record, lane);
    });
  };
  read_story_record(tiers_.metadata, id, [=, this](const Result<std::optional<StoryRecord>>& stored) {
    if (!stored) return finish_load(id, lane, stored.error());
    if (!*stored) {
      stories_.at(id).packs.apply_record({.expired_through = Timestamp::max()});
      return finish_load(id, lane, {});
    }
    stories_.at(id).retention = (*stored)->retention;
    read_catalog((*stored)->story);
  });
}

void PackScheduler::expand_manifests(const StoryDescriptor& descriptor, const CatalogRecordPointer& record, Lane lane) {
  const StoryId id = descriptor.id;
  const Extent* manifest = find_manifest_to_expand(stories_.at(id), *record, lane);
  if (manifest == nullptr) return start_builds(descriptor, *record, lane);
  const auto on_expanded = [=, this, extent = *manifest](const Result<CatalogRecordPointer>& expanded) {
    if (expanded) return expand_manifests(descriptor, *expanded, lane);
    STORYLOG_LOG(kWarning, "cannot pack a manifest of story {:?}: {}", descriptor.path, expanded.error());
    schedule_review(id, stories_.at(id).packs.mark_unreadable(extent, tiers_.get_monotonic_time()));
    start_builds(descriptor, *record, lane);
  };
  expand_shared_manifest(tiers_, id, *manifest, on_expanded);
}

// A story whose load has failed is reported again.
void PackScheduler::finish_load(StoryId id, Lane lane, const Result<void>& status) {
  if (!status) failing_until_ = tiers_.get_monotonic_time() + kFailureLifetime;
  --used_slot_counts_[lane];
  stories_.at(id).is_queued[lane] = false;
  release_story(id);
  if (status) start_loads();
}

void PackScheduler::wait_for_mirror(StoryId id, uint64_t abandonment_count) {
  Story& story = stories_.at(id);
  if (std::exchange(story.is_awaiting_mirror, true)) return;
  ++story.reference_count;
  tiers_.mirror_barrier.wait_until_mirrored([this, id, abandonment_count] {
    mirrored_abandonment_counts_[id] = abandonment_count;
    stories_.at(id).is_awaiting_mirror = false;
    schedule_review(id, tiers_.get_monotonic_time());
    release_story(id);
  });
}

void PackScheduler::start_builds(const StoryDescriptor& descriptor, const CatalogRecord& record, Lane lane) {
  const StoryId id = descriptor.id;
  if (record.abandonment_count > 0 && record.abandonment_count > mirrored_abandonment_counts_[id]) {
    wait_for_mirror(id, record.abandonment_count);
    return finish_load(id, lane, {});
  }
  Story& story = stories_.at(id);
  --used_slot_counts_[lane];
  story.is_queued[lane] = false;
  std::vector<PackPlan> plans = plan_lane(story, record, lane);
  if (lane == kMainLane) {
    story.has_backlog = plans.size() > kSlotCounts[lane] - used_slot_counts_[lane];
    if (!story.has_backlog) story.waiting_since.reset();
  }
  for (PackPlan& plan : plans) {
    if (used_slot_counts_[lane] == kSlotCounts[lane]) break;
    ++used_slot_counts_[lane];
    if (lane == kSharedLane) {
      shared_lane_paused_until_ = std::max(shared_lane_paused_until_, tiers_.get_monotonic_time()) +
                                  get_migration_duration(plan, tiers_.options.migration_bytes_per_second);
    }
    const PackId pack{++last_pack_.value};
    const NodeRecord builder = choose_builder(story, plan);
    if (builder.disk != tiers_.self.disk) STORYLOG_COVER("merger.pack_delegated");
    const Duration timeout = get_build_timeout(plan);
    builds_.emplace(pack, Build{id, builder.disk, lane, timeout, tiers_.get_monotonic_time()});
    tiers_.get_rpc_client().call(builder.address, BuildPackRequest{descriptor, plan, record.abandoned_ranges},
                                 timeout + kMaxBuildQueueDuration,
                                 [this, pack](const Result<BuildPackReply>& reply) { finish_build(pack, reply); });
    story.packs.start_pack(pack, std::move(plan), record);
  }
  review_story(id, record);
  release_story(id);
  start_loads();
}

// The holder of the first source reads it from its own disk. That is the owner for a low-rate story, and any merger for
// a hot one. After a failure, the choice is random, because that holder may lack the archive or another source.
NodeRecord PackScheduler::choose_builder(const Story& story, const PackPlan& plan) const {
  const std::vector<const NodeRecord*> mergers = tiers_.directory.list_available_mergers(MergerOperation::kPack);
  if (mergers.empty()) return tiers_.self;
  if (story.packs.has_failed()) return *mergers[tiers_.runtime.generate_random() % mergers.size()];
  for (const DiskId disk : plan.sources.front().holders) {
    if (const auto holder = std::ranges::find(mergers, disk, &NodeRecord::disk); holder != mergers.end())
      return **holder;
  }
  return *mergers.front();
}

void PackScheduler::finish_build(PackId pack, const Result<BuildPackReply>& reply) {
  const auto node = builds_.extract(pack);
  if (!node) return;
  const StoryId id = node.mapped().story;
  const DiskId builder = node.mapped().builder;
  --used_slot_counts_[node.mapped().lane];
  StoryPacks& packs = stories_.at(id).packs;
  if (reply && reply->pack && packs.start_grace_period(pack, *reply->pack)) {
    STORYLOG_COVER("merger.pack_uploaded");
    for (auto& [other_pack, build] : builds_) {
      if (build.builder == builder) build.last_progress_time = tiers_.get_monotonic_time();
    }
    tiers_.upload_waiter.wait_until_durable(reply->pack->file, builder, [this, id, pack](const Result<void>& durable) {
      if (!durable) return fail_pack(id, pack);
      stories_.at(id).packs.confirm_pack(pack);
      publishable_stories_.insert(id);
      tiers_.runtime.post_task([this] { publish_packs(); });
    });
    return start_loads();
  }
  if (reply) {
    STORYLOG_COVER("merger.pack_source_unreadable");
    MonotonicTime retry_at;
    for (const Extent& source : reply->unreadable_sources)
      retry_at = std::max(retry_at, packs.mark_unreadable(source, tiers_.get_monotonic_time()));
    schedule_review(id, retry_at);
  } else {
    STORYLOG_LOG(kInfo, "cannot build a pack of story {}: {}", id, reply.error());
    tiers_.directory.suspend_merger(builder, MergerOperation::kPack, kBuilderSuspension);
  }
  fail_pack(id, pack);
}

// A builder continues a cancelled build. So one that is merely busy keeps its builds, or retries would add to its load.
void PackScheduler::cancel_stalled_builds() {
  std::map<PackId, Error> errors;
  for (const auto& [pack, build] : builds_) {
    if (build.builder != tiers_.self.disk && !tiers_.directory.is_live(build.builder)) {
      errors.emplace(pack, Error{ErrorCode::kUnavailable, "the builder is not live"});
    } else if (tiers_.get_monotonic_time() - build.last_progress_time > build.timeout) {
      errors.emplace(pack, make_error(ErrorCode::kUnavailable, "the builder has finished no pack within timeout={}",
                                      build.timeout));
    }
  }
  for (const auto& [pack, error] : errors) finish_build(pack, error);
}

void PackScheduler::fail_pack(StoryId id, PackId pack) {
  Story& story = stories_.at(id);
  story.retry_at = tiers_.get_monotonic_time() + story.packs.fail_pack(pack);
  schedule_review(id, story.retry_at);
}

// A durable pack waits through an outage of etcd, and keeps its sources out of other plans meanwhile.
void PackScheduler::publish_packs() {
  if (publishable_stories_.empty() || std::exchange(is_publishing_, true)) return;
  const std::set<StoryId> ids = std::exchange(publishable_stories_, {});
  std::map<StoryId, std::vector<StoryPacks::Pack>> packs;
  for (const StoryId id : ids) {
    // A load may have found that the packs are rejected.
    Story& story = stories_[id];
    ++story.reference_count;
    packs.emplace(id, story.packs.list_durable_packs());
  }
  auto mutation = [packs = std::move(packs)](StoryId id, CatalogRecord& record) {
    return StoryPacks::publish_packs(record, packs.at(id));
  };
  tiers_.catalog.update_records(ids, std::move(mutation), [this, ids](const CatalogRecords& records) {
    STORYLOG_COVER("merger.pack_publish_finished");
    for (const StoryId id : ids) {
      StoryPacks& story_packs = stories_.at(id).packs;
      if (const auto record = records.find(id); record != records.end()) {
        story_packs.apply_record(*record->second);
        review_story(id, *record->second);
      } else {
        enqueue_story(id, kMainLane);  // If the load fails too, the holders ask a second owner.
      }
      if (!story_packs.list_durable_packs().empty()) publishable_stories_.insert(id);
      release_story(id);
    }
    if (!records.empty()) {
      is_publishing_ = false;
      return start_loads();
    }
    tiers_.session.schedule_task(kRetryDelay, [this] { is_publishing_ = false; });
  });
}

}  // namespace storylog
