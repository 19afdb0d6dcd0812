// Requests between the keepers of a partition.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/fields.h"
#include "rpc/message.h"
#include "schema/resource_level.h"
#include "schema/topology.h"

namespace storylog {

// A value that the partition's metadata key has had. Keepers pass on the newest that they know.
struct PartitionVersion {
  ClusterId cluster;
  Revision revision;
  PartitionRecord record;

  STORYLOG_FIELDS((1, cluster), (2, revision), (3, record))
};

// An entry that an epoch has committed. It is stored in etcd, where a rollback of the keepers' disks cannot undo it.
struct CommitMark {
  static constexpr uint8_t kFormatVersion = 1;

  Epoch epoch;
  IncarnationId leader;
  LogIndex index = 0;

  STORYLOG_FIELDS((1, epoch), (2, leader), (3, index))
};

// Describes one of several consecutive entries, whose payloads are concatenated in the attachment.
struct EntryHeader {
  Timestamp clock;
  uint32_t payload_size = 0;
  bool is_snapshot = false;
  bool is_compressed = false;

  STORYLOG_FIELDS((1, clock), (2, payload_size), (3, is_snapshot), (4, is_compressed))
};

struct ReplicaStatus {
  IncarnationId incarnation;
  DiskId disk;
  Revision revision;           // Of the newest partition record that the keeper knows.
  bool is_stopping = false;    // The process is shutting down.
  Duration sync_delay{};       // For how long the keeper's current fsync has been running.
  LogIndex durable_index = 0;  // The replica has applied and synced every untrimmed entry through this index.
  Timestamp cluster_time;
  Duration peak_sync_duration{};  // Of the keeper's recently finished fsyncs.
  ResourceLevel resource_level = ResourceLevel::kNormal;
  bool declines_leadership = false;  // The keeper was recently slow as a leader.
  Duration follower_latency{};       // The highest in the partitions that the keeper leads, or zero.
  bool is_unreachable = false;       // New connections to the keeper fail.
  Duration link_delay{};             // See LinkMonitor.
  bool is_reserve_low = false;       // See DiskReserve::is_low.

  STORYLOG_FIELDS((1, incarnation), (2, disk), (3, revision), (4, is_stopping), (5, sync_delay), (6, durable_index),
                  (7, cluster_time), (8, peak_sync_duration), (9, resource_level), (10, declines_leadership),
                  (11, follower_latency), (115, is_unreachable), (185, link_delay), (186, is_reserve_low))
};

// Sends entries to a member. The reply means that the member has synced the epoch's log through the last of them.
struct ReplicateRequest {
  static constexpr MethodId kMethod = 20;
  using Reply = ReplicaStatus;

  PartitionId partition;
  Epoch epoch;
  IncarnationId member;  // Any other incarnation refuses the request with kNotFound.
  LogIndex base_index = 0;
  LogIndex commit_index = 0;  // Zero until the epoch is activated.
  LogIndex first_index = 0;
  std::vector<EntryHeader> entries;
  std::optional<PartitionVersion> version;  // Unless the member is known to have it.
  bool has_normal_peers = false;            // All other members are at ResourceLevel::kNormal.
  Duration silence_timeout{};               // The leader expects to send its next request well within this time.
  bool was_leader_slow = false;             // It has recently given up a leadership for that reason.
  // The leader's slot interval, if it created the only entry at a slot and no blocked caller waits for it. Otherwise
  // zero.
  Duration slot_interval{};

  STORYLOG_FIELDS((1, partition), (2, epoch), (3, member), (4, base_index), (5, commit_index), (6, first_index),
                  (7, entries), (8, version), (9, has_normal_peers), (115, silence_timeout), (185, was_leader_slow),
                  (186, slot_interval))
};

struct ProbeReply {
  std::string node_name;  // Another keeper may have taken over the address.
  ReplicaStatus status;
  bool has_leader = false;  // The keeper saw a commit recently, or is activating an epoch that it has claimed.
  PartitionVersion version;
  bool is_leader = false;
  MachineId machine;
  // The replica has every untrimmed entry through this index. After a start, `durable_index` reaches it only later.
  LogIndex stored_index = 0;

  STORYLOG_FIELDS((1, node_name), (2, status), (3, has_leader), (4, version), (5, is_leader), (6, machine),
                  (7, stored_index))
};

// Serves as the pre-vote, and finds the incarnations for a new epoch.
struct ProbeRequest {
  static constexpr MethodId kMethod = 21;
  using Reply = ProbeReply;

  PartitionVersion version;

  STORYLOG_FIELDS((1, version))
};

// All indexes refer to the fenced epoch alone.
struct FenceReply {
  std::string node_name;
  IncarnationId incarnation;
  DiskId disk;
  LogIndex commit_index = 0;
  LogIndex log_end = 0;             // The keeper has every entry in (commit_index, log_end].
  Timestamp last_clock;             // Of the last of those entries, if any.
  bool is_log_end_damaged = false;  // The keeper may have acknowledged later entries, which are now corrupted.

  STORYLOG_FIELDS((1, node_name), (2, incarnation), (3, disk), (4, commit_index), (5, log_end), (6, last_clock),
                  (7, is_log_end_damaged))
};

// Stops the active epoch of `version` on a member, permanently.
struct FenceRequest {
  static constexpr MethodId kMethod = 22;
  using Reply = FenceReply;

  PartitionVersion version;

  STORYLOG_FIELDS((1, version))
};

struct FetchReply {
  std::vector<EntryHeader> entries;  // A prefix of the requested range. Empty if the keeper lacks the first entry.
  LogIndex trim_index = 0;           // The snapshot entry below which the keeper has deleted its log, or 1.

  STORYLOG_FIELDS((1, entries), (2, trim_index))
};

// Reads committed entries and, if `epoch` is set, that epoch's uncommitted entries too.
struct FetchRequest {
  static constexpr MethodId kMethod = 23;
  using Reply = FetchReply;

  PartitionVersion version;
  Epoch epoch;
  LogIndex first_index = 0;
  LogIndex last_index = 0;

  STORYLOG_FIELDS((1, version), (2, epoch), (3, first_index), (4, last_index))
};

// Makes a member of a new epoch keep the record that is about to activate it. The reply means that it is durable.
struct RecordEpochRequest {
  static constexpr MethodId kMethod = 29;
  using Reply = EmptyReply;

  IncarnationId member;  // Any other incarnation refuses the request with kNotFound.
  PartitionRecord record;

  STORYLOG_FIELDS((1, member), (2, record))
};

struct LogSizeReply {
  uint64_t size_bytes = 0;  // Of the WAL records of the committed, untrimmed entries.

  STORYLOG_FIELDS((1, size_bytes))
};

// Fails unless the keeper is a member that has caught up.
struct GetLogSizeRequest {
  static constexpr MethodId kMethod = 27;
  using Reply = LogSizeReply;

  PartitionId partition;

  STORYLOG_FIELDS((1, partition))
};

// A notification. Tells the leader that a reader waits on a follower.
struct FrequentClosesRequest {
  static constexpr MethodId kMethod = 24;

  PartitionId partition;

  STORYLOG_FIELDS((1, partition))
};

// A notification. The leader asks a follower to start a new epoch without a pre-vote.
struct HandoverRequest {
  static constexpr MethodId kMethod = 25;

  PartitionVersion version;

  STORYLOG_FIELDS((1, version))
};

}  // namespace storylog
