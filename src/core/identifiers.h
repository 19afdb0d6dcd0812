#pragma once

#include <compare>
#include <cstdint>
#include <functional>

#include "core/format.h"

namespace storylog {

// An integer that does not convert to identifiers with another `Tag`. Zero means "none".
template <typename Tag>
struct Identifier {
  uint64_t value = 0;

  explicit operator bool() const { return value != 0; }
  auto operator<=>(const Identifier&) const = default;
  friend size_t hash_value(Identifier identifier) { return identifier.value; }
};

using ClusterId = Identifier<struct ClusterTag>;          // Random; chosen when a cluster first starts.
using RecoveryId = Identifier<struct RecoveryTag>;        // Random; one per etcd that a recovery has started to fill.
using StoryId = Identifier<struct StoryTag>;              // Random; never reused, even if the name is.
using ShardId = Identifier<struct ShardTag>;              // Random; never reused.
using PartitionId = Identifier<struct PartitionTag>;      // Never reused.
using WriterId = Identifier<struct WriterTag>;            // Random; one per client-side writer.
using IncarnationId = Identifier<struct IncarnationTag>;  // Random; one per process start.
using DiskId = Identifier<struct DiskTag>;                // Random; one per initialized data directory.
using Epoch = Identifier<struct EpochTag>;                // Increases within a partition; never reused.
using Revision = Identifier<struct RevisionTag>;          // Increases with each metadata transaction.

// The index of an entry in a partition's log. Starts at 1 and continues across epochs.
using LogIndex = uint64_t;

}  // namespace storylog

template <typename Tag>
struct std::hash<storylog::Identifier<Tag>> {
  size_t operator()(storylog::Identifier<Tag> identifier) const { return identifier.value; }
};

template <typename Tag>
struct fmt::formatter<storylog::Identifier<Tag>> : fmt::formatter<uint64_t> {
  auto format(storylog::Identifier<Tag> identifier, format_context& context) const {
    return formatter<uint64_t>::format(identifier.value, context);
  }
};
