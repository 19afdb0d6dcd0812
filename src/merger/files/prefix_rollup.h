// A prefix rollup is a derived object beside a story's last permanent pack, with the last event of each kind and run id
// from the story's start to that pack's end. See docs/internals/formats/pack.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/units.h"
#include "schema/catalog.h"
#include "storylog/result.h"

namespace storylog {

constexpr std::string_view kPrefixRollupSuffix = ".latest";
// No object is shorter, so the first request can read this much.
constexpr size_t kMinPrefixRollupBytes = 4096;
constexpr size_t kMaxPrefixRollupRecordBytes = 16 * kMiB;

// Returns the pack or manifest that should have the story's prefix rollup, or null. A story has none if it has few
// extents, has expired in part, or gets packs so often that the collector's listings would not keep up.
const Extent* find_prefix_rollup_pack(const CatalogRecord& record, Duration collect_interval);

// `records` are in story order. The object omits them if they exceed the limit.
std::string encode_prefix_rollup(std::string_view records);
// Returns the size of the object, given its first kMinPrefixRollupBytes, or kDataLoss.
Result<uint64_t> decode_prefix_rollup_size(std::string_view start);
// Returns the valid records of a whole object, nothing if it omits them, or kDataLoss.
Result<std::optional<std::string>> decode_prefix_rollup(std::string_view object);

}  // namespace storylog
