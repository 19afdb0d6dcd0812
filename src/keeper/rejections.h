// The rejections that several request handlers share.
#pragma once

#include "keeper/state/shard_record.h"
#include "rpc/rpc_server.h"

namespace storylog::keeper {

template <typename Reply>
void send_rejection(const Responder<Reply>& responder, Rejection rejection) {
  responder.send_reply(Reply{.rejection = std::move(rejection)});
}

// The retry delay makes a client send fewer, larger requests, which is what relieves a busy keeper.
inline Rejection make_overload_rejection(std::string message, Duration retry_delay = 20ms) {
  return {RejectionReason::kOverloaded, std::move(message), retry_delay};
}

inline Rejection make_unavailable_rejection(std::string message) {
  return {RejectionReason::kUnavailable, std::move(message), 20ms};
}

inline Rejection make_back_pressure_rejection(std::string cause) {
  return make_overload_rejection(std::move(cause), 200ms);
}

inline Rejection make_unpublished_loss_rejection() {
  return make_unavailable_rejection("the mergers have not recorded the story's lost range yet");
}

inline Rejection make_wrong_keeper_rejection(std::string message, PartitionRoute route) {
  Rejection rejection{RejectionReason::kWrongKeeper, std::move(message)};
  if (!route.keepers.empty()) rejection.route = std::move(route);
  return rejection;
}

inline Rejection make_no_replica_rejection(std::string_view keeper_name, PartitionId partition) {
  return {RejectionReason::kWrongKeeper, fmt::format("{} has no replica of partition={}", keeper_name, partition)};
}

inline Rejection make_not_open_rejection(ShardId shard) {
  return {RejectionReason::kShardNotOpen, fmt::format("shard={} is not open on this keeper", shard), 2ms};
}

// The end may be uncommitted, so the rejection may be sent only after the leader's next entry has committed.
inline Rejection make_ended_rejection(const ShardRecord& record) {
  return {.reason = RejectionReason::kShardEnded,
          .message = fmt::format("shard={} has ended", record.shard.id),
          .shard_end = record.get_end()};
}

}  // namespace storylog::keeper
