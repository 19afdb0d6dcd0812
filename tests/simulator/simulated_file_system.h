#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulator/simulated_disk.h"

namespace storylog {

// The process that holds each locked file of one machine.
using SimulatedLockTable = std::map<const SimulatedInode*, const SimulatedLoop*>;

// One process's access to its machine's disk. The working directory is "/".
class SimulatedFileSystem final : public FileSystem {
 public:
  SimulatedFileSystem(SimulatedDisk& disk, SimulatedLockTable& locks, const SimulatedLoop& loop, SeededRandom& random)
      : disk_(disk), locks_(locks), loop_(loop), random_(random) {}

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<void> rename_file(const std::string& source_path, const std::string& target_path) override;
  Result<void> remove_file(const std::string& path) override;
  Result<void> create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<DiskSpace> get_disk_space(const std::string& path) override;

  // Every operation after the next `operation_count` fails without effect.
  void limit_operations(uint64_t operation_count) { remaining_operation_count_ = operation_count; }

 private:
  class OpenFile;

  Result<void> begin_operation();
  // Each begins an operation, and returns the normalized `path` if it exists.
  Result<std::string> resolve_file(const std::string& path);
  Result<std::string> resolve_directory(const std::string& path);

  SimulatedDisk& disk_;
  SimulatedLockTable& locks_;
  const SimulatedLoop& loop_;
  SeededRandom& random_;
  uint64_t remaining_operation_count_ = UINT64_MAX;
};

}  // namespace storylog
