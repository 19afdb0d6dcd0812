#pragma once

#include <map>
#include <memory>
#include <optional>

#include "merger/tiers.h"
#include "metadata/cluster_record.h"
#include "metadata/mirror/metadata_mirror.h"

namespace storylog {

// Makes the first live merger mirror the metadata to the archive. Nothing waits for this mirror; it serves when the
// nodes' mirrors are lost too, and readers of the archive without a cluster.
// The mirror starts over with a snapshot within seconds if the archive loses one of its objects.
//
// A live merger may lack etcd or the archive, so each other merger polls its predecessor among the live mergers, and
// mirrors too while that one does not report is_metadata_mirrored. It waits for one that is loading, because a second
// listing of a large etcd would only delay the first.
//
// It also ends the process if a recovery in which this merger took no part has taken over the archive.
class MetadataArchiver {
 public:
  explicit MetadataArchiver(Tiers& tiers);

  // Returns whether this merger must write the mirror.
  bool is_responsible() const;
  // Returns whether the mirror of this merger, or of a live one that precedes it, was current at its last checks.
  bool is_metadata_mirrored() const;

 private:
  bool is_loading() const;
  void poll_predecessor();
  void check_mirror_progress(Duration takeover_delay);
  void update_mirror();
  void check_mirror_objects();
  void check_for_takeover();

  Tiers& tiers_;
  std::optional<MetadataMirror> mirror_;
  std::optional<RecoveryId> last_recovery_;  // Absent until it has been read.
  bool is_checking_ = false;
  MonotonicTime next_check_time_;
  MonotonicTime next_probe_time_;  // The maximum while a pass is pending.
  size_t probe_pass_count_ = 0;
  std::map<std::string, size_t> failure_counts_;  // Of probes, by key.
  std::string failed_key_;                        // Of the last pass.
  bool has_lost_object_ = false;
  bool is_mirrored_by_predecessor_ = false;
  bool is_predecessor_loading_ = false;
  bool is_standby_active_ = false;
  MonotonicTime next_poll_time_;      // The maximum while a poll is pending.
  MonotonicTime standby_start_time_;  // From which the takeover delay counts.
  MonotonicTime lag_start_time_;      // When `mirror_` was last current, or not required.
  MonotonicTime current_until_;       // Until when `mirror_` counts as current.
  MonotonicTime load_deadline_;       // Until when `mirror_` may count as loading.
  MonotonicTime store_reply_time_;    // Of the last successful check.
  Revision expected_revision_;        // Read from etcd by the previous check.
  PeriodicTimer timer_;
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog
