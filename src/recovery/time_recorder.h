#pragma once

#include <memory>
#include <string>

#include "runtime/cluster_clock.h"
#include "runtime/periodic_timer.h"

namespace storylog {

// Returns the last time that a TimeRecorder wrote, or the epoch if its file is missing or damaged. It blocks.
Timestamp read_recorded_time(FileSystem& file_system, const std::string& data_directory);

// Writes the confirmed cluster time to the data directory every kSaveInterval. Keepers go on closing ranges while etcd
// is lost, so a recovery cannot resume from the time that was last saved in etcd.
class TimeRecorder {
 public:
  // Blocks for the first write. The references must outlive the recorder.
  TimeRecorder(Runtime& runtime, ClusterClock& clock, const std::string& data_directory);

 private:
  Result<void> write_time(Timestamp time) const;  // Blocks.
  void record_time();

  FileSystem& file_system_;
  ClusterClock& clock_;
  const std::string path_;
  bool is_writing_ = false;
  std::unique_ptr<WorkerPool> worker_;
  PeriodicTimer timer_;
};

}  // namespace storylog
