#pragma once

#include <functional>

#include "metadata/metadata_store.h"
#include "runtime/callback_scope.h"
#include "runtime/periodic_timer.h"
#include "schema/topology.h"

namespace storylog {

// Detects that another process has registered under this node's name. That succeeds only while this node does not
// answer, for example because it is paused while its disk is cloned.
class RegistrationMonitor {
 public:
  // The references must outlive the monitor. `revision` is that of the registration `self`. Calls `on_replaced` with
  // the later registration, every few seconds.
  RegistrationMonitor(Runtime& runtime, MetadataStore& metadata, const NodeRecord& self, Revision revision,
                      std::function<void(const NodeRecord&)> on_replaced);

 private:
  void check_registration();

  MetadataStore& metadata_;
  const NodeRecord& self_;
  const Revision revision_;
  std::function<void(const NodeRecord&)> on_replaced_;
  PeriodicTimer timer_;
  CallbackScope scope_;
};

}  // namespace storylog
