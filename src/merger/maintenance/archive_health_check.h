#pragma once

#include <memory>
#include <optional>

#include "merger/tiers.h"
#include "runtime/dependency_probe.h"

namespace storylog {

// Invariant: this health check reports no problem only if every location of the archive has served a read, a listing, a
// put and a deletion of this merger after the check began.
class ArchiveHealthCheck {
 public:
  explicit ArchiveHealthCheck(Tiers& tiers);

  // Returns the problem that is known without a new request.
  std::optional<Error> find_problem() const;
  Duration get_extra_timeout() const { return probe_.get_extra_timeout(); }

 private:
  void run_probes(const Callback<void>& callback);

  Tiers& tiers_;
  int key_index_ = 0;  // Alternates, so that a probe deletes the object of the previous one.
  DependencyProbe probe_;
  std::unique_ptr<WorkerPool> pool_;
};

}  // namespace storylog
