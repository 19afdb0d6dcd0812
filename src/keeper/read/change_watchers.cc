#include "keeper/read/change_watchers.h"

#include <algorithm>

#include "core/names.h"
#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxLoggedShardCount = 16384;
constexpr size_t kMaxWatchCount = 4096;

}  // namespace

ChangeWatchers::ChangeWatchers(PartitionContext& partition, ShardObserver& next_observer)
    : partition_(partition), next_observer_(next_observer), change_log_(kMaxLoggedShardCount) {}

void ChangeWatchers::watch_partition(const WatchPartitionRequest& request, Responder<WatchPartitionReply> responder) {
  if (watches_.size() >= kMaxWatchCount) {
    return send_rejection(responder, make_overload_rejection("too many watches wait on this replica"));
  }
  const auto watch =
      watches_.insert(watches_.end(), {.responder = std::move(responder),
                                       .chronicles = {request.chronicles.begin(), request.chronicles.end()},
                                       .shards = request.shards,
                                       .open_durations = request.open_durations,
                                       .after_index = request.after_index,
                                       .wake_clock = request.wait_clock,
                                       .timer = partition_.keeper.node.runtime.create_timer()});
  std::ranges::sort(watch->shards);
  if (!partition_.log.check_readable() || request.after_index < change_log_.get_known_after_index() ||
      !list_changes(*watch).empty()) {
    return finish_watch(watch);
  }
  watch->timer->start(std::clamp<Duration>(request.max_wait, 0ns, kMaxReadWait),
                      [this, watch] { finish_watch(watch); });
  schedule_check();
}

bool ChangeWatchers::Watch::includes_shard(ShardId shard) const {
  return shards.empty() || std::ranges::binary_search(shards, shard);
}

std::vector<ShardChange> ChangeWatchers::list_changes(const Watch& watch) const {
  std::vector<ShardChange> changes = change_log_.list_changes(watch.after_index, watch.chronicles);
  std::erase_if(changes, [&](const ShardChange& change) { return !watch.includes_shard(change.shard); });
  return changes;
}

void ChangeWatchers::reject_watches(const Rejection& rejection) {
  for (const Watch& watch : std::exchange(watches_, {})) send_rejection(watch.responder, rejection);
}

void ChangeWatchers::handle_new_events(ShardId shard, std::span<const IndexEntry> events) {
  changed_shards_.push_back(shard);
  next_observer_.handle_new_events(shard, events);
}

void ChangeWatchers::handle_shard_change(ShardId shard) {
  changed_shards_.push_back(shard);
  next_observer_.handle_shard_change(shard);
}

void ChangeWatchers::handle_applied_entry() {
  change_log_.start_entry(partition_.state.get_applied_index());
  for (const ShardId shard : changed_shards_) record_change(shard);
  changed_shards_.clear();
  if (!watches_.empty()) schedule_check();
}

void ChangeWatchers::record_change(ShardId shard) {
  const StoredShard* stored_shard = partition_.state.find_shard(shard);
  if (stored_shard == nullptr) return;
  const std::string_view chronicle = get_chronicle_name(stored_shard->record.story.path);
  change_log_.record_change(shard, chronicle);
  const Timestamp wake_clock = partition_.state.get_clock();
  for (Watch& watch : watches_) {
    if (wake_clock < watch.wake_clock && watch.includes_shard(shard) && watch.chronicles.contains(chronicle)) {
      watch.wake_clock = wake_clock;
    }
  }
}

void ChangeWatchers::schedule_check() {
  if (std::exchange(is_check_scheduled_, true)) return;
  partition_.keeper.node.runtime.post_task(scope_.bind([this] { finish_due_watches(); }));
}

void ChangeWatchers::finish_due_watches() {
  is_check_scheduled_ = false;
  for (auto next_watch = watches_.begin(); next_watch != watches_.end();) {
    const auto watch = next_watch++;
    if (watch->wake_clock <= partition_.state.get_clock()) finish_watch(watch);
  }
  if (!watches_.empty()) partition_.log.request_frequent_closes();
}

void ChangeWatchers::finish_watch(std::list<Watch>::iterator watch) {
  const PartitionRoute route = partition_.log.get_route();
  if (const Result<void> readable = partition_.log.check_readable(); !readable) {
    send_rejection(watch->responder, make_wrong_keeper_rejection(readable.error().message, route));
  } else {
    std::vector<Timestamp> closed_times;
    closed_times.reserve(watch->open_durations.size());
    for (const Duration open_duration : watch->open_durations)
      closed_times.push_back(compute_closed_time(partition_.state.get_clock(), open_duration));
    watch->responder.send_reply(
        {.changes = list_changes(*watch),
         .listed_after_index = std::max(watch->after_index, change_log_.get_known_after_index()),
         .applied_index = partition_.state.get_applied_index(),
         .partition_clock = partition_.state.get_clock(),
         .epoch = route.epoch,
         .cluster_time = partition_.keeper.node.clock.get_time(),
         .closed_times = std::move(closed_times)});
  }
  watches_.erase(watch);
}

}  // namespace storylog::keeper
