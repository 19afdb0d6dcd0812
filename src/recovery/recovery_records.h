// The metadata keys through which the participants of a recovery communicate. They exist only while it is unfinished.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster_record.h"
#include "metadata/mirror/mirror_objects.h"
#include "metadata/records.h"
#include "schema/topology.h"
#include "storage/segment/segment_file.h"

namespace storylog {

constexpr std::string_view kReportPrefix = "recovery/reports/";
constexpr const char* kLostNodesKey = "recovery/lost_nodes";
constexpr const char* kSealKey = "recovery/seal";
constexpr const char* kOwnerKey = "recovery/owner";
constexpr const char* kProgressKey = "recovery/owner/progress";  // One listing yields both.

constexpr size_t kReportPartBytes = 512 * kKiB;

// Every write of a pending ClusterRecord writes this key too. Revisions repeat in each new etcd, so a condition on the
// cluster's key alone could hold in that of another recovery.
inline std::string make_pending_key(RecoveryId recovery) { return fmt::format("recovery/pending/{:016x}", recovery); }

inline Transaction::Condition make_pending_condition(const StoredRecord<ClusterRecord>& cluster) {
  return {make_pending_key(*cluster.record->pending_recovery), cluster.revision};
}

// What one data directory holds. It is sealed, and stored in parts.
struct NodeReport {
  static constexpr uint8_t kFormatVersion = 1;

  std::string name;
  DiskId disk;
  std::vector<RecoveryId> recoveries;
  Duration archive_grace{};  // The node's setting.
  std::optional<MirrorObject> mirror;
  std::vector<PartitionRecord> epochs;
  std::vector<SegmentFileTable> files;
  Timestamp cluster_time;                    // See TimeRecorder.
  std::vector<SegmentFileId> damaged_files;  // Those of `files` that are known to fail a checksum.
  std::map<StoryId, Timestamp> trim_points;  // See read_logged_trim_points.

  STORYLOG_FIELDS((1, name), (2, disk), (3, recoveries), (4, mirror), (5, epochs), (6, files), (7, archive_grace),
                  (8, cluster_time), (9, damaged_files), (10, trim_points))
};

// Written before the parts of a report, and again after them.
struct ReportHeader {
  static constexpr uint8_t kFormatVersion = 1;

  uint64_t part_count = 0;
  bool is_complete = false;

  STORYLOG_FIELDS((1, part_count), (2, is_complete))
};

inline std::string make_report_key(std::string_view node_name, DiskId disk) {
  return fmt::format("{}{}/{:016x}", kReportPrefix, node_name, disk);
}

inline std::string make_report_part_key(std::string_view report_key, size_t index) {
  return fmt::format("recovery/parts/{}/{}", report_key.substr(kReportPrefix.size()), index);
}

// The nodes for which the operator does not wait. One that has reported is not lost.
struct LostNodes {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<std::string> names;
  bool includes_all = false;
  bool keeps_tokens = false;  // The operator asserts that no revocation is newer than the surviving metadata.
  bool accepts_unverified_history = false;  // See has_unverified_history.

  STORYLOG_FIELDS((1, names), (2, includes_all), (3, keeps_tokens), (135, accepts_unverified_history))
};

// While it exists, reports and lost nodes cannot change, so every owner computes the same keys. A change of
// `keeps_tokens` affects only their values, and ends the current ownership.
struct RecoverySeal {
  static constexpr uint8_t kFormatVersion = 1;

  std::optional<ClusterRecord> result;  // Set once all keys are written, which makes the reports dispensable.

  STORYLOG_FIELDS((1, result))
};

// The owner's heartbeat.
struct RecoveryProgress {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<std::string> missing_nodes;
  std::string obstacle;  // Any other reason why the recovery cannot finish now.
  uint64_t report_count = 0;
  bool is_waiting = false;  // For nodes or for the end of the obstacle.

  STORYLOG_FIELDS((1, missing_nodes), (2, obstacle), (3, report_count), (4, is_waiting))
};

}  // namespace storylog
