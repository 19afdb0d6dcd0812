#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "core/logging.h"

namespace storylog {

// A new directory, deleted with its content on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { STORYLOG_CHECK(::mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "storylog-test-XXXXXX";
};

}  // namespace storylog
