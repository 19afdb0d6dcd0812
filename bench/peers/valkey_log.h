// Valkey streams: one stream per story, on independent primaries that have one replica each.
#pragma once

#include <vector>

#include "bench/activity.h"
#include "bench/workload.h"
#include "peers/peer_client.h"

namespace storylog::bench {

struct ValkeyServers {
  Address primary;
  Address read_server;  // The primary or its replica.
};

// Returns the shard of each Zipf story, chosen so that the shards' event rates are as even as possible.
std::vector<ValkeyServers> place_stories(const std::vector<ValkeyServers>& shards, const Workload& workload);

// A message counts as stored once WAITAOF reports it fsynced on the primary and on the replica.
// `servers_by_story` must outlive the log.
std::unique_ptr<MessageLog> create_valkey_log(Runtime& runtime, const std::vector<ValkeyServers>& servers_by_story);

// A replica reports its fsynced offset only once a second or on request. This activity keeps requesting it.
std::unique_ptr<Activity> create_replica_poller(Runtime& runtime, const Address& primary);

}  // namespace storylog::bench
