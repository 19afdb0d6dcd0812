// Administrative requests to coordinators. All are idempotent.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/public_fields.h"
#include "rpc/message.h"
#include "schema/protocol/story.h"
#include "storylog/admin_types.h"

namespace storylog {

struct GetClusterStatusRequest {
  static constexpr MethodId kMethod = 90;
  using Reply = ClusterStatus;

  // For how long the caller waits. A node whose slow health check would exceed it is reported as a problem.
  std::optional<Duration> timeout;

  STORYLOG_FIELDS((1, timeout))
};

enum class ChangeTarget : uint8_t { kStory = 1, kQuota = 2, kNode = 3 };

struct GetChangeCountReply {
  uint64_t change_count = 0;

  STORYLOG_FIELDS((1, change_count))
};

// Reads how many administrative calls a record has had. A request that carries this count changes the record only while
// the count is current, and is otherwise kOperationIdConflict, unless it has nothing to change. Its delayed attempts
// therefore cannot undo a later call. A request without a count is unconditional.
struct GetChangeCountRequest {
  static constexpr MethodId kMethod = 158;
  using Reply = GetChangeCountReply;

  ChangeTarget target = ChangeTarget::kStory;
  std::string name;  // Of the story, chronicle or node.

  STORYLOG_FIELDS((1, target), (2, name))
};

// Also reuses the path of a deleted story. If the story exists, a setting that contradicts it is kInvalidArgument.
struct CreateStoryRequest {
  static constexpr MethodId kMethod = 91;
  using Reply = StorySummary;

  std::string path;
  StorySettings settings;
  std::optional<uint64_t> change_count;  // See GetChangeCountRequest.

  STORYLOG_FIELDS((1, path), (2, settings), (3, change_count))
};

struct DescribeStoryReply {
  StorySummary summary;
  StoryLayout layout;

  STORYLOG_FIELDS((1, summary), (2, layout))
};

// Unlike ResolveStoryRequest, it also describes a story whose deletion is unfinished. A deleted story is kNotFound.
struct DescribeStoryRequest {
  static constexpr MethodId kMethod = 92;
  using Reply = DescribeStoryReply;

  std::string path;

  STORYLOG_FIELDS((1, path))
};

// Replies once every shard has ended and the tombstone is registered.
struct DeleteStoryRequest {
  static constexpr MethodId kMethod = 93;
  using Reply = EmptyReply;

  std::string path;
  StoryId story;             // Keeps a delayed request from deleting a later story with this path.
  bool is_detached = false;  // Replies once the deletion is recorded.

  STORYLOG_FIELDS((1, path), (2, story), (3, is_detached))
};

// Pins the number of shards, and replies once the story has that many.
struct ReshardStoryRequest {
  static constexpr MethodId kMethod = 94;
  using Reply = StorySummary;

  std::string path;
  std::optional<uint32_t> shard_count;   // If absent, the balancer decides from now on.
  std::optional<uint64_t> change_count;  // See GetChangeCountRequest.

  STORYLOG_FIELDS((1, path), (2, shard_count), (3, change_count))
};

struct SetRetentionRequest {
  static constexpr MethodId kMethod = 95;
  using Reply = StorySummary;

  std::string path;
  Duration retention{};                  // Zero keeps events forever. What has expired stays expired.
  std::optional<uint64_t> change_count;  // See GetChangeCountRequest.

  STORYLOG_FIELDS((1, path), (2, retention), (3, change_count))
};

struct ListStoriesRequest {
  static constexpr MethodId kMethod = 96;
  using Reply = Page<StorySummary>;

  std::optional<std::string> chronicle;  // All chronicles if absent.
  std::string page_token;

  STORYLOG_FIELDS((1, chronicle), (2, page_token))
};

struct ListChroniclesRequest {
  static constexpr MethodId kMethod = 97;
  using Reply = Page<ChronicleSummary>;

  std::string page_token;

  STORYLOG_FIELDS((1, page_token))
};

struct ListNodesReply {
  std::vector<NodeDescription> nodes;

  STORYLOG_FIELDS((1, nodes))
};

struct ListNodesRequest {
  static constexpr MethodId kMethod = 98;
  using Reply = ListNodesReply;
};

enum class NodeChange : uint8_t {
  kDrain = 1,
  kCancelDrain = 2,
  kRemove = 3,      // Drains the node, and unregisters it once it is drained.
  kRemoveLost = 4,  // Unregisters a node that is down, and declares its disk lost.
  kReadmit = 5,     // Lets a removed or lost node register again.
};

struct ChangeNodeReply {
  bool is_finished = false;  // Otherwise the node still holds data, and the client repeats the request.

  STORYLOG_FIELDS((1, is_finished))
};

// A node that never registered is kNotFound.
struct ChangeNodeRequest {
  static constexpr MethodId kMethod = 99;
  using Reply = ChangeNodeReply;

  std::string name;
  NodeChange change = NodeChange::kDrain;
  std::optional<uint64_t> change_count;  // See GetChangeCountRequest.

  STORYLOG_FIELDS((1, name), (2, change), (3, change_count))
};

struct ReopenPartitionReply {
  bool is_open = false;                       // It has a leader, and its shards are restored.
  std::vector<uint64_t> blocking_partitions;  // They have lost data too, and no shard is restored until they reopen.

  STORYLOG_FIELDS((1, is_open), (2, blocking_partitions))
};

// Lets a partition that has lost committed entries start a new epoch without them.
struct ReopenPartitionRequest {
  static constexpr MethodId kMethod = 118;
  using Reply = ReopenPartitionReply;

  PartitionId partition;
  bool is_poll = false;  // Reports the progress of an earlier request, and accepts no further loss.

  STORYLOG_FIELDS((1, partition), (2, is_poll))
};

// Turns a story's segments without a readable copy into lost ranges, and lets it store new claims again, although its
// lost ranges may have held their ids.
struct AcceptStoryLossRequest {
  static constexpr MethodId kMethod = 119;
  static constexpr std::string_view kAllStories = "*";
  using Reply = EmptyReply;

  std::string path;  // A story, a chronicle or kAllStories. The last two include stories that are created later.
  // The cluster time before the request was sent; by default, at its arrival. A later loss of a log is not accepted,
  // and may cause kOperationIdConflict. If it is set, the same holds for a segment that is first found lost later.
  std::optional<Timestamp> requested_at;
  // These archive objects are given up if they are missing or damaged, even if their summaries exist.
  std::vector<std::string> object_keys;

  STORYLOG_FIELDS((1, path), (2, requested_at), (170, object_keys))
};

}  // namespace storylog
