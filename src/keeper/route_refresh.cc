#include "keeper/route_refresh.h"

#include "client/session.h"
#include "metadata/keys.h"
#include "metadata/partition_route.h"
#include "metadata/records.h"

namespace storylog::keeper {

void read_route(KeeperContext& keeper, PartitionId partition, Callback<PartitionRoute> callback) {
  const auto on_read = [partition,
                        callback = std::move(callback)](const Result<StoredRecord<PartitionRecord>>& stored) {
    if (!stored) return callback(stored.error());
    if (!stored->record) return callback(make_error(ErrorCode::kNotFound, "partition {} does not exist", partition));
    callback(make_partition_route(*stored->record));
  };
  read_record<PartitionRecord>(keeper.node.metadata, make_partition_key(partition), on_read);
}

void refresh_route(KeeperContext& keeper, PartitionId partition, const CallbackScope& scope) {
  read_route(keeper, partition, scope.bind([&keeper](const Result<PartitionRoute>& route) {
    if (route) keeper.session.update_route(*route);
  }));
}

}  // namespace storylog::keeper
