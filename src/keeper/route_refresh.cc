#include "keeper/route_refresh.h"

#include "client/session.h"
#include "metadata/keys.h"
#include "metadata/partition_route.h"
#include "metadata/records.h"

namespace storylog::keeper {

void refresh_route(KeeperContext& keeper, PartitionId partition, const CallbackScope& scope) {
  const auto on_read = [&keeper](const Result<StoredRecord<PartitionRecord>>& stored) {
    if (stored && stored->record) keeper.session.update_route(make_partition_route(*stored->record));
  };
  read_record<PartitionRecord>(keeper.node.metadata, make_partition_key(partition), scope.bind(on_read));
}

}  // namespace storylog::keeper
