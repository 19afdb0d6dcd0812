// The metadata keys that several roles share. Values are encoded with serialize_versioned.
#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

#include "core/identifiers.h"
#include "schema/story_path_record.h"

namespace storylog {

constexpr std::string_view kNodePrefix = "nodes/";
constexpr std::string_view kPartitionPrefix = "partitions/";
constexpr std::string_view kCommitMarkPrefix = "commit_marks/";
constexpr std::string_view kStoryPrefix = "stories/";
constexpr std::string_view kStoryPathPrefix = "story_paths/";
constexpr std::string_view kNodeStatePrefix = "node_states/";
constexpr std::string_view kTokenPrefix = "tokens/";
constexpr std::string_view kQuotaPrefix = "quotas/";

// The value is the TokenRecord that was revoked last.
constexpr std::string_view kLastRevocationKey = "last_revocation";

// The value is a BalancerLease.
constexpr std::string_view kBalancerKey = "balancer";
constexpr std::string_view kLastCreationKey = "last_creation";  // Empty. See CreationBarrier.

// The value is a RunningTime. See RunningTimeWriter.
constexpr const char* kRunningTimeKey = "running_time";
// A copy of a mirrored value of kRunningTimeKey, from which cutoffs follow. It is transient, so a read of it needs no
// other node.
constexpr const char* kAppliedRunningTimeKey = "applied_running_time";

// The value is a NodeRecord.
inline std::string make_node_key(std::string_view node_name) { return fmt::format("{}{}", kNodePrefix, node_name); }

// The value is a NodeStateRecord.
inline std::string make_node_state_key(std::string_view node_name) {
  return fmt::format("{}{}", kNodeStatePrefix, node_name);
}

// The value is a PartitionRecord.
inline std::string make_partition_key(PartitionId partition) {
  return fmt::format("{}{:08}", kPartitionPrefix, partition);
}

// The value is a CommitMark.
inline std::string make_commit_mark_key(PartitionId partition) {
  return fmt::format("{}{:08}", kCommitMarkPrefix, partition);
}

// Each keeper watches its own prefix. Whenever the balancer changes a PartitionRecord, the same transaction writes
// the new record to the assignment key of every assignee, and deletes that key for every former assignee.
inline std::string make_assignment_prefix(std::string_view keeper_name) {
  return fmt::format("assignments/{}/", keeper_name);
}

inline std::string make_assignment_key(std::string_view keeper_name, PartitionId partition) {
  return fmt::format("{}{:08}", make_assignment_prefix(keeper_name), partition);
}

// The value is a StoryRecord.
inline std::string make_story_key(std::string_view story_path) { return fmt::format("{}{}", kStoryPrefix, story_path); }

// The value is a StoryPathRecord.
inline std::string make_story_path_key(StoryId story) { return fmt::format("{}{:016x}", kStoryPathPrefix, story); }

// The value is a sealed CatalogHead. The keys of its chunks have it as a prefix.
inline std::string make_catalog_key(StoryId story) { return fmt::format("catalog/{:016x}", story); }

// The inverse of make_catalog_key. Returns nullopt for any other key.
inline std::optional<StoryId> parse_catalog_key(std::string_view key) {
  constexpr std::string_view kPrefix = "catalog/";
  StoryId story;
  if (!key.starts_with(kPrefix) ||
      std::from_chars(key.begin() + kPrefix.size(), key.end(), story.value, 16).ptr != key.end())
    return std::nullopt;
  return story;
}

// The value is a QuotaRecord.
inline std::string make_quota_key(std::string_view chronicle) { return fmt::format("{}{}", kQuotaPrefix, chronicle); }

// The value is a TokenRecord.
inline std::string make_token_key(std::string_view token_id) { return fmt::format("{}{}", kTokenPrefix, token_id); }

}  // namespace storylog
