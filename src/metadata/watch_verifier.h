#pragma once

#include <vector>

#include "metadata/metadata_store.h"

namespace storylog {

// Holds the changes of a watch back until it is proven that none before them is missing. Performs no I/O.
//
// etcd before 3.4.31 and 3.5.13 can skip changes without an error, but only if it has compacted the revision through
// which it had sent them. A change is therefore verified if it has the next revision, or if a check that began after
// its arrival can still read at the verified revision. A watch whose check finds that revision compacted must end with
// kExpired. It also needs periodic checks, because no change may follow the skipped ones.
class WatchVerifier {
 public:
  explicit WatchVerifier(Revision start_revision) : verified_revision_(start_revision) {}

  // Returns those of `changes` that need no check, and holds the others.
  std::vector<KeyChange> add_changes(std::vector<KeyChange> changes);
  bool needs_check() const { return !held_changes_.empty(); }

  // Returns the revision to read at. At most one check runs at a time; a new one replaces a failed one.
  Revision start_check();
  // Call it after a successful read, whose member was at `member_revision`. Returns the changes that it verifies. A
  // member that lacks a change may also lack the compaction before it, and does not verify it.
  std::vector<KeyChange> finish_check(Revision member_revision);

 private:
  // Releases the held changes through `proven_revision`, and the consecutive revisions after them.
  std::vector<KeyChange> release_changes(Revision proven_revision);

  Revision verified_revision_;  // Every change through it has been released.
  std::vector<KeyChange> held_changes_;
  Revision checked_revision_;  // Of the last change that arrived before the current check.
};

}  // namespace storylog
