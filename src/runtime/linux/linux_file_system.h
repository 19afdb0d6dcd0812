#pragma once

#include "runtime/file_system.h"

namespace storylog {

// The host's file system. It has no state, so any number of instances may exist.
class LinuxFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<void> rename_file(const std::string& source_path, const std::string& target_path) override;
  Result<void> remove_file(const std::string& path) override;
  Result<void> create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<DiskSpace> get_disk_space(const std::string& path) override;
};

}  // namespace storylog
