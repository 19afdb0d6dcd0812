#pragma once

#include <functional>
#include <memory>
#include <string>

#include "metadata/records.h"
#include "runtime/periodic_timer.h"
#include "storage/object_store.h"

namespace storylog {

constexpr const char* kArchiveKey = "archive";

struct ArchiveRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::string marker_key;
  // The merger that wrote the markers last. Absent once they have been found intact after a grace period.
  std::optional<DiskId> unconfirmed_writer;

  STORYLOG_FIELDS((1, marker_key), (2, unconfirmed_writer))
};

// Establishes that this merger's store is the cluster's archive.
//
// The first merger writes a marker object and names it in the metadata store. A merger that cannot see that object
// does not share the archive, and refuses to use it. Until the marker is confirmed, a power loss of the archive can
// remove it, and a merger that wrote or saw it then writes it again. No upload is older than the marker, so all of
// them still have their copies.
class ArchiveMarker {
 public:
  // Yields true only if etcd has confirmed, after the call, that no merger has the disk.
  using DiskLookup = std::function<void(DiskId, const std::function<void(bool)>&)>;

  // `store` is null if no archive is configured.
  ArchiveMarker(Runtime& runtime, MetadataStore& metadata, ObjectStore* store, DiskId self, Duration grace_period);

  const Result<void>& get_status() const { return status_; }
  // If the disk of the unconfirmed writer no longer exists and the marker is missing, a new marker replaces it.
  void set_disk_lookup(DiskLookup check_disk_removed) { check_disk_removed_ = std::move(check_disk_removed); }
  // Call it when an operation on the store has failed.
  void request_check() { needs_check_ = true; }

 private:
  using Stored = StoredRecord<ArchiveRecord>;

  bool is_unconfirmed() const { return stored_.record && stored_.record->unconfirmed_writer; }
  bool is_confirmation_due() const;
  void start_check();
  void accept_record(const Result<Stored>& stored);
  std::string generate_marker_key();
  void restore_markers(const std::string& marker_key, const Result<void>& status);
  void write_markers(const std::string& marker_key);
  void verify_markers(bool may_update);
  // Does nothing if the record has changed since it was read.
  void replace_record(const ArchiveRecord& replacement);
  void set_status(Result<void> status);

  Runtime& runtime_;
  MetadataStore& metadata_;
  ObjectStore* const store_;
  const DiskId self_;
  const Duration grace_period_;
  Stored stored_;
  MonotonicTime grace_start_;  // When the record last changed, or a check last failed.
  MonotonicTime last_check_time_;
  Result<void> status_;
  DiskLookup check_disk_removed_ = [](DiskId, const auto& callback) { callback(false); };
  std::string seen_marker_key_;
  int orphaned_check_count_ = 0;  // Consecutive checks that found neither the marker nor its writer.
  bool needs_check_ = true;
  bool is_checking_ = false;
  PeriodicTimer check_timer_;
  std::unique_ptr<WorkerPool> pool_;
};

}  // namespace storylog
