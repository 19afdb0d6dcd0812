#pragma once

#include <map>

#include "replication/replica_state.h"

namespace storylog {

// Asks peers for the sizes of the logs that an excluded keeper would complete if it rejoined.
class MissingLogs {
 public:
  explicit MissingLogs(ReplicationContext& context) : context_(context) {}

  // Returns the size that an assignee has recently reported, or 0. Repeated calls keep it current.
  uint64_t poll_size_bytes(const PartitionRecord& record) {
    constexpr Duration kRequestInterval = 500ms;
    constexpr Duration kReplyLifetime = 10s;
    const MonotonicTime now = context_.get_monotonic_time();
    LogSize& log = logs_[record.id];
    if (now >= log.next_request_time) {
      log.next_request_time = now + kRequestInterval;
      const auto on_reply = scope_.bind([&log, expiry_time = now + kReplyLifetime](const Result<LogSizeReply>& reply) {
        if (!reply) return;
        log.size_bytes = reply->size_bytes;
        log.expiry_time = expiry_time;
      });
      for (const NodeEndpoint& assignee : record.assignees) {
        if (!context_.is_self(assignee))
          context_.fetch_rpc.call(assignee.address, GetLogSizeRequest{record.id}, 1s, on_reply);
      }
    }
    return now < log.expiry_time ? log.size_bytes : 0;
  }

 private:
  struct LogSize {
    uint64_t size_bytes = 0;
    MonotonicTime expiry_time;
    MonotonicTime next_request_time;
  };

  ReplicationContext& context_;
  std::map<PartitionId, LogSize> logs_;
  CallbackScope scope_;
};

}  // namespace storylog
