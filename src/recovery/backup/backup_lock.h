#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "storage/object_store.h"
#include "storylog/timestamp.h"

namespace storylog {

constexpr Duration kBackupLockLease = std::chrono::seconds(60);

// Excludes deletions in a backup location from creations, which rely on stored objects that no manifest lists yet.
// Creations do not exclude each other. A deletion revokes the locks of all other deletions, without waiting for them.
//
// An object store has no compare-and-swap, so each side writes its lock object and then lists the other's: at least
// one of them sees the other. A creation then waits, and a deletion gives up. A holder rewrites its object every
// sixth of the lease, and an object that stays unchanged for a whole lease is abandoned. No clocks are compared.
//
// Invariant: check_held fails from half a lease after the start of the last rewrite on, and for good. The other half
// covers the requests that the holder has sent by then. Whoever takes a lock for abandoned first writes a revocation
// object, so confirm_held depends on no clock.
class BackupLock {
 public:
  enum class Kind { kCreation, kDeletion };

  // `location` must outlive the lock. `id` is random. All users of a location must have the same `lease`.
  BackupLock(ObjectStore& location, Kind kind, uint64_t id, Duration lease);
  ~BackupLock();

  // Blocks. Returns kUnavailable for a deletion while a creation is running. Call it once.
  Result<void> acquire();
  // Thread-safe.
  Result<void> check_held();
  // Blocks. After a success, whoever takes over the lock finds all objects that its holder had written before the call.
  Result<void> confirm_held();

 private:
  struct Observation {
    std::string content;
    Duration time;  // After the first read that returned `content`.
  };

  Result<void> renew_lease();
  Result<void> revoke_other_deletions();
  Result<void> wait_for_holders(const std::vector<ObjectInfo>& objects);
  // Returns whether the lock object `key` is gone. Deletes it if it is abandoned.
  Result<bool> poll_holder(const std::string& key, std::optional<Observation>& observation);

  ObjectStore& location_;
  const Kind kind_;
  const std::string key_;
  const Duration lease_;
  uint64_t renewal_count_ = 0;
  std::mutex mutex_;
  Duration deadline_{};  // On the boot clock, which includes suspends.
  std::jthread renewal_thread_;
};

}  // namespace storylog
