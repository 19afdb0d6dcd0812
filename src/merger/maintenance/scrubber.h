#pragma once

#include "merger/files/local_file_store.h"
#include "merger/merger_directory.h"

namespace storylog {

// Marks local files for repair if they fail their checksum, or if their other holder no longer has them.
class Scrubber {
 public:
  Scrubber(const MergerContext& context, const MergerDirectory& directory, LocalFileStore& local_files);

 private:
  void verify_next_file();
  void check_other_holders();

  const MergerContext& context_;
  const MergerDirectory& directory_;
  LocalFileStore& local_files_;
  bool is_verifying_ = false;
  PeriodicTimer verify_timer_;
  PeriodicTimer check_timer_;
};

}  // namespace storylog
