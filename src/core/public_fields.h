// The field numbers of the public structs that messages and records contain.
#pragma once

#include "core/fields.h"
#include "storylog/access.h"
#include "storylog/admin_types.h"
#include "storylog/event.h"

namespace storylog {

template <>
struct FieldTable<LostRange> {
  STORYLOG_FIELDS((1, story), (2, start), (3, end))
};

template <>
struct FieldTable<Error> {
  STORYLOG_FIELDS((1, code), (2, message), (3, lost_ranges))
};

template <>
struct FieldTable<StorySettings> {
  STORYLOG_FIELDS((1, acceptance_window), (2, expected_events_per_second), (3, retention))
};

template <>
struct FieldTable<StorySummary> {
  STORYLOG_FIELDS((1, path), (2, state), (3, created_at), (4, acceptance_window), (5, retention), (6, shard_count),
                  (7, is_shard_count_pinned))
};

template <>
struct FieldTable<ShardLocation> {
  STORYLOG_FIELDS((1, partition), (2, first_hash), (3, last_hash), (4, leader), (5, members))
};

template <>
struct FieldTable<StoryDescription> {
  STORYLOG_FIELDS((1, summary), (2, shards), (3, retained_from), (4, complete_through), (5, merged_through),
                  (6, archived_through), (10, event_count), (11, stored_bytes), (20, lost_ranges))
};

template <>
struct FieldTable<ChronicleQuota> {
  STORYLOG_FIELDS((1, events_per_second), (2, stored_bytes), (3, story_count))
};

template <>
struct FieldTable<QuotaSettings> {
  STORYLOG_FIELDS((1, events_per_second), (2, stored_bytes), (3, story_count))
};

template <>
struct FieldTable<ChronicleDescription> {
  STORYLOG_FIELDS((1, name), (2, story_count), (3, event_count), (4, stored_bytes), (5, events_per_second), (6, quota))
};

template <>
struct FieldTable<ChronicleSummary> {
  STORYLOG_FIELDS((1, name), (2, story_count))
};

template <>
struct FieldTable<NodeDescription> {
  STORYLOG_FIELDS((1, name), (2, role), (3, state), (4, is_live), (5, address), (6, zone), (7, machine),
                  (8, partition_count), (9, led_partition_count), (10, utilization), (11, events_per_second),
                  (12, clock_error))
};

template <>
struct FieldTable<RoleStatus> {
  STORYLOG_FIELDS((1, registered_count), (2, live_count))
};

template <>
struct FieldTable<StoryProgress> {
  STORYLOG_FIELDS((1, path), (2, lag), (3, overdue_keepers), (4, events_per_second), (5, merged_through),
                  (6, archived_through))
};

template <>
struct FieldTable<ClusterStatus> {
  STORYLOG_FIELDS((1, is_ready), (2, balancer), (3, keepers), (4, mergers), (5, coordinators), (6, partition_count),
                  (7, story_count), (8, problems), (9, events_per_second), (10, bytes_per_second),
                  (11, max_clock_error), (12, lagging_story_count), (13, stories), (150, tolerated_failure))
};

template <typename Item>
struct FieldTable<Page<Item>> {
  STORYLOG_FIELDS((1, items), (2, next_token))
};

template <>
struct FieldTable<Grant> {
  STORYLOG_FIELDS((1, right), (2, chronicle))
};

template <>
struct FieldTable<TokenDescription> {
  STORYLOG_FIELDS((1, id), (2, name), (3, grants), (4, created_at), (5, revoked_at), (6, expires_at), (7, last_used_at))
};

template <>
struct FieldTable<CreatedToken> {
  STORYLOG_FIELDS((1, token), (2, description))
};

template <>
struct FieldTable<EventFilter> {
  STORYLOG_FIELDS((1, kinds), (2, run_ids))
};

}  // namespace storylog
