// The FaultInjector's handoffs.
#include "coordinator/balancer/shard_planner.h"
#include "coordinator/stories/new_shards.h"
#include "coordinator/stories/story_record.h"
#include "core/coverage.h"
#include "core/logging.h"
#include "core/serialization.h"
#include "metadata/keys.h"
#include "simulation/harness/fault_injector.h"

namespace storylog::simulation {

// Only high loads make the balancer move an id owner to another partition. This stores such a plan, like a balancer
// that crashes before it can start the handoff.
void FaultInjector::hand_off_first_shard(Host& host, Duration /*duration*/) {
  SimulatedMetadata& metadata = simulator_.get_metadata();
  const std::string& story = scenario_.stories.at(random_.draw_integer(1, scenario_.contended_story_count) - 1);
  const std::optional<KeyValue> entry = metadata.get_key(make_story_key(story));
  if (!entry || operator_.get_metadata_loss().is_recovering()) return;
  StoryRecord record = *deserialize_versioned<StoryRecord>(entry->value);
  if (!is_active(record) || !is_settled(record)) return;

  STORYLOG_COVER("fault.first_shard_handed_off");
  const KeyListing listing = metadata.list_keys(std::string(kPartitionPrefix));
  std::vector<PartitionId> partitions(random_.draw_choice({1, 1, 2}));
  for (PartitionId& partition : partitions)
    partition = deserialize_versioned<PartitionRecord>(random_.draw_element(listing.entries).value)->id;
  record.handoffs = {{{record.shards.front()}, divide_shard(record.shards.front(), partitions)}};
  initialize_successors(record.handoffs.front(), *host.process);
  record.target_shard_count += partitions.size() - 1;
  metadata.put_key(entry->key, serialize_versioned(record));
}

}  // namespace storylog::simulation
