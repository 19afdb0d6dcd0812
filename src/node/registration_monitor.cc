#include "node/registration_monitor.h"

#include "metadata/keys.h"
#include "metadata/records.h"

namespace storylog {
namespace {

constexpr Duration kCheckInterval = 5s;

}  // namespace

RegistrationMonitor::RegistrationMonitor(Runtime& runtime, MetadataStore& metadata, const NodeRecord& self,
                                         Revision revision, std::function<void(const NodeRecord&)> on_replaced)
    : metadata_(metadata),
      self_(self),
      revision_(revision),
      on_replaced_(std::move(on_replaced)),
      timer_(runtime, kCheckInterval, [this] { check_registration(); }) {}

void RegistrationMonitor::check_registration() {
  const auto on_read = [this](const Result<StoredRecord<NodeRecord>>& stored) {
    if (stored && stored->revision > revision_ && stored->record->incarnation != self_.incarnation)
      on_replaced_(*stored->record);
  };
  read_record<NodeRecord>(metadata_, make_node_key(self_.name), scope_.bind(on_read));
}

}  // namespace storylog
