#include "merger/files/mirror_barrier.h"

namespace storylog {

MirrorBarrier::MirrorBarrier(const MergerContext& context, Archive& archive)
    : context_(context), archive_(archive), timer_(context.runtime.create_timer()) {}

void MirrorBarrier::wait_until_mirrored(Task on_mirrored) {
  new_waiters_.push_back(std::move(on_mirrored));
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

void MirrorBarrier::release_waiters() {
  archive_.run_maintenance_job<MirrorPosition>(find_gapless_position, [this](const Result<MirrorPosition>& mirrored) {
    // A later generation comes from a recovery in which this merger took no part, and may lack the changes.
    while (mirrored && !waiters_.empty() && waiters_.begin()->first <= *mirrored &&
           waiters_.begin()->first.generation == mirrored->generation) {
      waiters_.extract(waiters_.begin()).mapped()();
    }
    schedule_poll();
  });
}

}  // namespace storylog
