#include "recovery/backup/subtree_check.h"

#include "core/format.h"
#include "merger/files/pack_key.h"
#include "recovery/backup/backup_subtrees.h"

namespace storylog {
namespace {

constexpr size_t kListingPageSize = 1000;
// A larger subtree is checked by its children, which bounds the memory.
constexpr uint64_t kMaxDigestedObjectCount = 20'000;

uint64_t hash_stored_object(const ObjectInfo& stored) {
  return compute_hash64(fmt::format("{} {}", stored.key, stored.size_bytes));
}

// Other backups' temporary packs and the manifest's ancestors share its range.
uint64_t digest_descendants(std::span<const ObjectInfo> listing, const Extent& manifest) {
  uint64_t digest = 0;
  for (const ObjectInfo& stored : listing) {
    const std::optional<Extent> pack = parse_pack_key(std::string_view(stored.key).substr(kStoredObjectPrefix.size()));
    if (pack && pack->is_permanent() && pack->level < manifest.level) digest += hash_stored_object(stored);
  }
  return digest;
}

}  // namespace

uint64_t compute_listing_digest(const BackupObject& child) {
  return hash_stored_object({child.make_stored_key(), child.size_bytes}) +
         (child.subtree ? child.subtree->listing_digest : 0);
}

Result<bool> SubtreeChecker::is_stored(const BackupObject& object) {
  const std::optional<Extent> pack = parse_pack_key(object.key);
  if (!pack) return false;
  if (object.subtree) {
    if (Result<bool> is_whole = has_children(object, *pack); !is_whole || !*is_whole) return is_whole;
  }
  const Result<std::span<const ObjectInfo>> listing = list_stored_range(pack->end - Duration(1), pack->end);
  if (!listing) return listing.error();
  const auto stored = std::ranges::find(*listing, object.make_stored_key(), &ObjectInfo::key);
  return stored != listing->end() && stored->size_bytes == object.size_bytes;
}

Result<bool> SubtreeChecker::has_children(const BackupObject& index, const Extent& manifest) {
  if (index.subtree->object_count <= kMaxDigestedObjectCount) {
    const Result<std::span<const ObjectInfo>> listing = list_stored_range(index.subtree->expired_through, manifest.end);
    if (!listing) return listing.error();
    if (digest_descendants(*listing, manifest) == index.subtree->listing_digest) return true;
  }
  // The digest also differs if the range has further permanent packs, such as those of another history.
  const Result<SubtreeObjects> children = read_subtree(location_, index);
  if (!children) return children.error();
  if (children->is_index_lost) return false;
  for (const BackupObject& child : children->objects) {
    if (Result<bool> is_whole = is_stored(child); !is_whole || !*is_whole) return is_whole;
  }
  return true;
}

Result<std::span<const ObjectInfo>> SubtreeChecker::list_stored_range(Timestamp after, Timestamp through) {
  const std::string root(kStoredObjectPrefix);
  const std::string start = root + make_pack_key_bound(story_, after);
  const std::string end = root + make_pack_key_bound(story_, through);
  const auto find_bound = [this](const std::string& bound) {
    return std::ranges::upper_bound(window_, bound, {}, &ObjectInfo::key);
  };
  if (!window_start_ || start < *window_start_) {
    window_start_ = start;
    window_.clear();
    is_window_last_ = false;
  }
  while (!is_window_last_ && (window_.empty() || window_.back().key < end)) {
    window_.erase(window_.begin(), find_bound(start));
    window_start_ = start;
    Result<std::vector<ObjectInfo>> page = location_.list_range(
        root + make_pack_prefix(story_), window_.empty() ? start : window_.back().key, kListingPageSize);
    if (!page) return page.error();
    is_window_last_ = page->size() < kListingPageSize;
    std::ranges::move(*page, std::back_inserter(window_));
  }
  return std::span<const ObjectInfo>(find_bound(start), find_bound(end));
}

}  // namespace storylog
