#pragma once

#include <map>
#include <memory>
#include <vector>

#include "merger/files/archive.h"
#include "merger/merger_context.h"
#include "metadata/mirror/mirror_objects.h"

namespace storylog {

// Delays the deletion of an archive object until the archive's own mirror of the metadata explains its absence.
// Otherwise a reader without etcd could not distinguish that deletion from a loss.
class MirrorBarrier {
 public:
  MirrorBarrier(const MergerContext& context, Archive& archive);

  // Runs `on_mirrored` once the archive's mirror has every change of the metadata that this merger has read before the
  // call. That normally takes up to 30 s. It waits through outages, so the caller must bound its pending calls.
  void wait_until_mirrored(Task on_mirrored);

 private:
  void schedule_poll();
  void assign_positions();
  void release_waiters();

  const MergerContext& context_;
  Archive& archive_;
  std::vector<Task> new_waiters_;  // No read of etcd's position has succeeded since their calls.
  std::multimap<MirrorPosition, Task> waiters_;
  bool is_polling_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
