// Valkey streams: one stream per story, on independent primaries that have one replica each.
#pragma once

#include <vector>

#include "bench/activity.h"
#include "peers/peer_client.h"

namespace storylog::bench {

// A message counts as stored once WAITAOF reports it fsynced on the primary and on the replica.
std::unique_ptr<MessageLog> create_valkey_log(Runtime& runtime, const std::vector<Address>& primaries);

// A replica reports its fsynced offset only once a second or on request. This activity keeps requesting it.
std::unique_ptr<Activity> create_replica_poller(Runtime& runtime, const Address& primary);

}  // namespace storylog::bench
