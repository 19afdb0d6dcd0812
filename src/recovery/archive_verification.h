#pragma once

#include <functional>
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
  // Apart from `losses`, the archive has every retained event of every story below this time. Later events may not be
  // archived yet, and the archive alone cannot distinguish that from the loss of their objects.
  Timestamp verified_through;
  bool has_checked_etcd = false;  // Then `losses` also covers all that etcd had as archived when the call began.
};

struct VerificationOptions {
  // Lists the keys of the cluster's etcd. If its first call fails, the archived metadata is used instead.
  std::function<Result<MetadataValues>()> list_current_values;
  // Returns whether the content of an object is known to be intact, so that only its table is read. Thread-safe.
  std::function<bool(const std::string& key)> is_known_intact;
  bool accepts_unverified_history = true;  // See has_unverified_history.
  // The same for a pack, which is then not read at all. For a manifest, it must hold for all packs below it too.
  std::function<bool(const Extent& pack)> is_pack_known_intact;
  Timestamp since = Timestamp::min();  // Skips the extents that end at or before it.
  std::string resume_after;            // Skips the stories whose paths do not sort after it.
  // Gets a path through which all stories' packs were found intact. The calls do not overlap.
  std::function<void(const std::string& path)> on_progress;

  bool is_partial() const { return since != Timestamp::min() || !resume_after.empty(); }
};

// Reads every shared object in `store` and every pack that its catalog needs, and returns the ranges that a restore
// could not read. It needs no cluster, and one may be running. An object is no loss if its ranges have expired or the
// rebuilt catalog has intact objects for them, as after an upload that was never published. Missing or damaged metadata
// is a loss without ranges, and a range that the cluster has published as lost is none. Blocks. Fails if the store
// does, and with kNotFound if there are stories but nothing to verify.
Result<ArchiveVerification> verify_archive(ObjectStore& store, const VerificationOptions& options = {});

}  // namespace storylog
