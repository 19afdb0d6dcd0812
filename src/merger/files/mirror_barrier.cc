#include "merger/files/mirror_barrier.h"

#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

constexpr int kMinRefusedProbeCount = 8;

// A probe must not fit where the mirror's next object does not. That can be a snapshot, which may have grown.
uint64_t compute_probe_size(const std::vector<ObjectInfo>& mirror_objects) {
  uint64_t size_bytes = 4 * kMiB;
  for (const ObjectInfo& object : mirror_objects) size_bytes = std::max(size_bytes, 2 * object.size_bytes);
  return size_bytes;
}

}  // namespace

MirrorBarrier::MirrorBarrier(const MergerContext& context, Archive& archive, GraceTimer& grace_timer)
    : context_(context),
      archive_(archive),
      grace_timer_(grace_timer),
      last_write_time_(context.get_monotonic_time()),
      timer_(context.runtime.create_timer()) {}

void MirrorBarrier::wait_until_mirrored(Task on_mirrored) { add_waiter({std::move(on_mirrored)}); }

void MirrorBarrier::wait_until_deletable(Task on_deletable) {
  add_waiter({.task = std::move(on_deletable), .is_deletion = true});
}

void MirrorBarrier::add_waiter(Waiter waiter) {
  new_waiters_.push_back(std::move(waiter));
  if (!is_polling_) schedule_poll();
}

void MirrorBarrier::schedule_poll() {
  is_polling_ = !new_waiters_.empty() || !waiters_.empty();
  if (!is_polling_) return;
  const Duration interval = std::min(context_.options.archive_grace, context_.options.collect_interval) / 8;
  timer_->start(std::max<Duration>(interval, 100ms),
                [this] { new_waiters_.empty() ? release_waiters() : assign_positions(); });
}

void MirrorBarrier::assign_positions() {
  context_.metadata.list_keys(kClusterKey, [this, count = new_waiters_.size()](const Result<KeyListing>& listing) {
    if (!listing || listing->entries.empty()) return release_waiters();
    const Result<ClusterRecord> cluster = deserialize_versioned<ClusterRecord>(listing->entries.front().value);
    if (!cluster) return release_waiters();
    const MirrorPosition position{cluster->recoveries.size(), listing->revision};
    const auto end = new_waiters_.begin() + static_cast<std::ptrdiff_t>(count);
    for (auto waiter = new_waiters_.begin(); waiter != end; ++waiter) waiters_.emplace(position, std::move(*waiter));
    new_waiters_.erase(new_waiters_.begin(), end);
    release_waiters();
  });
}

// A later generation comes from a recovery in which this merger took no part, and may lack the changes.
MirrorBarrier::Waiters MirrorBarrier::extract_mirrored(Waiters& waiters, MirrorPosition mirrored) {
  Waiters extracted;
  while (!waiters.empty() && waiters.begin()->first <= mirrored &&
         waiters.begin()->first.generation == mirrored.generation)
    extracted.insert(waiters.extract(waiters.begin()));
  return extracted;
}

void MirrorBarrier::release_waiters() {
  archive_.run_maintenance_job<Listing>(list_mirror_keys, [this](Result<Listing> listing) {
    if (!listing) {
      refused_probe_count_ = 0;
      return schedule_poll();
    }
    const MonotonicTime now = context_.get_monotonic_time();
    if (std::exchange(mirrored_position_, compute_gapless_position(*listing)) != mirrored_position_) {
      last_write_time_ = now;
      refused_probe_count_ = 0;
    }
    const uint64_t probe_bytes = compute_probe_size(*listing);
    Waiters deletions;
    for (auto& [position, waiter] : extract_mirrored(waiters_, mirrored_position_))
      waiter.is_deletion ? void(deletions.emplace(position, std::move(waiter))) : waiter.task();
    if (!deletions.empty()) confirm_after_grace_period(std::move(*listing), std::move(deletions));
    const bool is_deletion_stalled =
        now - last_write_time_ >= context_.options.archive_grace &&
        std::ranges::any_of(waiters_, [](auto& entry) { return entry.second.is_deletion; });
    is_deletion_stalled ? probe_free_space(probe_bytes) : schedule_poll();
  });
}

// An object that replaces a lost one is young again, so only those of the first listing count. So is one that an
// abandoned put of its writer overwrites, which takes up to a grace period and does not show in a listing.
void MirrorBarrier::confirm_after_grace_period(Listing listing, Waiters deletions) {
  const auto list_kept_objects = [first = std::move(listing)](ObjectStore& store) {
    Result<Listing> second = list_mirror_keys(store);
    const auto is_new = [&](const ObjectInfo& object) {
      const auto earlier = std::ranges::lower_bound(first, object.key, {}, &ObjectInfo::key);
      return earlier == first.end() || earlier->key != object.key || earlier->size_bytes != object.size_bytes;
    };
    if (second) std::erase_if(*second, is_new);
    return second;
  };
  const auto on_listed = [this,
                          waiters = std::make_shared<Waiters>(std::move(deletions))](const Result<Listing>& kept) {
    const MirrorPosition durable = kept ? compute_gapless_position(*kept) : MirrorPosition();
    for (const auto& [position, waiter] : extract_mirrored(*waiters, durable)) waiter.task();
    waiters_.merge(*waiters);
    if (!is_polling_) schedule_poll();
  };
  grace_timer_.schedule_task(2 * context_.options.archive_grace,
                             [=, this] { archive_.run_maintenance_job<Listing>(list_kept_objects, on_listed); });
}

// Stores report a lack of space in many ways, so an archive counts as full if it lists objects but refuses every put.
void MirrorBarrier::probe_free_space(uint64_t size_bytes) {
  const auto put_probe = [size_bytes,
                          key = fmt::format("probes/{:016x}-space", context_.self.disk)](ObjectStore& store) {
    Result<void> stored = store.put_object(key, std::string(size_bytes, '\0'));
    std::ignore = store.delete_object(key);
    return stored;
  };
  archive_.run_maintenance_job<void>(put_probe, [this](const Result<void>& stored) {
    if (stored) last_write_time_ = context_.get_monotonic_time();
    refused_probe_count_ = stored ? 0 : refused_probe_count_ + 1;
    if (refused_probe_count_ < kMinRefusedProbeCount) return schedule_poll();
    STORYLOG_COVER("merger.deletion_from_full_archive");
    STORYLOG_LOG(kWarning, "deleting obsolete objects before the archive's copy of the metadata names them: {}",
                 stored.error().message);
    for (auto& [position, waiter] : std::exchange(waiters_, {}))
      waiter.is_deletion ? waiter.task() : void(waiters_.emplace(position, std::move(waiter)));
    schedule_poll();
  });
}

}  // namespace storylog
