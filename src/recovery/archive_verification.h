#pragma once

#include <optional>
#include <string>
#include <vector>

#include "recovery/archived_stories.h"

namespace storylog {

struct ArchiveLoss {
  struct Range {
    std::string story_path;  // The story's id, if the archive does not describe it.
    Timestamp start;
    Timestamp end;
  };

  std::optional<std::string> object_key;  // Absent if only the catalog shows that something is missing.
  std::string cause;
  std::vector<Range> ranges;
};

struct ArchiveVerification {
  uint64_t object_count = 0;  // Of the intact ones.
  uint64_t verified_bytes = 0;
  std::vector<ArchiveLoss> losses;
};

// Reads every segment file in `store`, and returns the ranges that a restore could not read. It needs no cluster, and
// one may be running. An object is no loss if its ranges have expired or the rebuilt catalog has intact objects for
// them, as after an upload that was never published. Missing or damaged metadata is a loss without ranges, and a range
// that the cluster has published as lost is none. Blocks. Fails if the store does, and with kNotFound if there are
// stories but nothing to verify.
Result<ArchiveVerification> verify_archive(ObjectStore& store, Timestamp wall_time);

}  // namespace storylog
