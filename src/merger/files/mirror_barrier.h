#pragma once

#include <map>
#include <memory>
#include <vector>

#include "merger/files/grace_timer.h"
#include "merger/merger_context.h"
#include "metadata/mirror/mirror_objects.h"

namespace storylog {

// Delays the deletion of an archive object until the archive's own mirror of the metadata explains its absence.
// Otherwise a reader without etcd could not distinguish that deletion from a loss.
class MirrorBarrier {
 public:
  MirrorBarrier(const MergerContext& context, Archive& archive, GraceTimer& grace_timer);

  // Runs `on_mirrored` once the archive's mirror has every change of the metadata that this merger has read before the
  // call. That normally takes up to 30 s. It waits through outages, so the caller must bound its pending calls.
  void wait_until_mirrored(Task on_mirrored);

  // Like wait_until_mirrored, but the mirror objects with those changes must also have lasted for two grace periods:
  // a power loss of the archive can drop younger ones and keep a later deletion.
  // It does not wait for a mirror that a full archive has stopped, because only a deletion can end that state.
  void wait_until_deletable(Task on_deletable);

 private:
  struct Waiter {
    Task task;
    bool is_deletion = false;
  };
  using Waiters = std::multimap<MirrorPosition, Waiter>;
  using Listing = std::vector<ObjectInfo>;

  static Waiters extract_mirrored(Waiters& waiters, MirrorPosition mirrored);
  void add_waiter(Waiter waiter);
  void schedule_poll();
  void assign_positions();
  void release_waiters();
  void confirm_after_grace_period(Listing listing, Waiters deletions);
  void probe_free_space(uint64_t size_bytes);

  const MergerContext& context_;
  Archive& archive_;
  GraceTimer& grace_timer_;
  std::vector<Waiter> new_waiters_;  // No read of etcd's position has succeeded since their calls.
  Waiters waiters_;
  MirrorPosition mirrored_position_;
  MonotonicTime last_write_time_;  // When the mirror last advanced, or a probe last succeeded.
  int refused_probe_count_ = 0;    // Since then, without a failed listing between them.
  bool is_polling_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
