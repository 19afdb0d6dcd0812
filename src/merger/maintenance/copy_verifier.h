#pragma once

#include <memory>
#include <vector>

#include "merger/tiers.h"

namespace storylog {

// Establishes that each file of this merger has two intact copies, and marks it for repair otherwise.
//
// Invariant: its health check reports no problem only if this process has verified the checksum of each file, and if,
// after the check began, the file was in this merger's directory and the other holder had it too. That holder's own
// check covers its checksum. A file that is not published counts as well, because it may be published at any time.
class CopyVerifier {
 public:
  explicit CopyVerifier(Tiers& tiers);

 private:
  struct HolderCheck;

  void verify_file(SegmentFileId id, const Task& on_done);
  void verify_files();
  // Verifies each file again after MergerOptions::get_local_scrub_interval.
  void scrub_next_file();
  void check_directory(const HealthChecks::ProblemsCallback& callback);
  void check_holders(const HealthChecks::ProblemsCallback& callback);
  void ask_holder(const std::shared_ptr<HolderCheck>& check, DiskId disk, std::vector<SegmentFileId> files,
                  bool is_repeat, const Task& on_done);
  Problems list_problems(const HolderCheck& check) const;

  Tiers& tiers_;
  bool is_verifying_ = false;
  bool is_scrubbing_ = false;
  PeriodicTimer scrub_timer_;
  PeriodicTimer check_timer_;
};

}  // namespace storylog
