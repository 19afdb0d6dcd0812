// NATS JetStream: one subject per story, in a few file-backed streams with three replicas and deduplication.
#pragma once

#include <vector>

#include "peers/peer_client.h"

namespace storylog::bench {

// Creates the streams, waiting for the cluster to form, and returns the address of each one's leader. Blocks.
// The name of each server must end in '-' and its index in `servers`.
Result<std::vector<Address>> create_nats_streams(const std::vector<Address>& servers, size_t stream_count);

// The client connects directly to the leader of each stream that it uses.
std::unique_ptr<MessageLog> create_nats_log(Runtime& runtime, const std::vector<Address>& stream_leaders);

}  // namespace storylog::bench
