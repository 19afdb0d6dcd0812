#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "schema/topology.h"

namespace storylog {

// For each partition, the record that activates the newest epoch with this keeper as a member.
struct RecordedEpochs {
  static constexpr uint8_t kFormatVersion = 1;

  uint64_t sequence = 0;  // Rises with each write.
  std::map<PartitionId, PartitionRecord> partitions;

  // Keeps `record` unless that of a later epoch is known. Requires that it has an epoch.
  void add_record(const PartitionRecord& record);

  STORYLOG_FIELDS((1, sequence), (2, partitions))
};

// Returns the newest intact content of the files in a keeper's data directory. Blocks.
Result<RecordedEpochs> read_recorded_epochs(FileSystem& file_system, const std::string& data_directory);

// Keeps epochs outside etcd. Only `storylog recover` uses them.
//
// Invariant: two members have recorded an epoch before its activation is sent to etcd, and have synced its checkpoint
// before that. The highest recorded epoch is therefore at least the active one. If it was never activated, it has still
// fenced the active one and holds all of its committed entries, so recovery may activate it.
//
// The writes alternate between two files, in place, so each costs one fsync and a torn one loses nothing.
class EpochFile {
 public:
  EpochFile(Runtime& runtime, std::string data_directory);

  // Requires that `record` has an epoch. On success, `record` or that of a later epoch is durable.
  void record_epoch(const PartitionRecord& record, Callback<void> callback);

 private:
  void start_write();
  // Runs on the worker thread.
  Result<void> write_epochs(const RecordedEpochs& epochs);

  FileSystem& file_system_;
  const std::string directory_;
  RecordedEpochs epochs_;
  std::vector<Callback<void>> queued_callbacks_;
  bool is_writing_ = false;
  std::array<std::shared_ptr<File>, 2> files_;  // Used by the worker thread.
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog
