#include "recovery/backup/pack_backup.h"

#include "merger/files/prefix_rollup.h"
#include "recovery/backup/backup_subtrees.h"
#include "recovery/backup/manifest_store.h"
#include "recovery/backup/subtree_check.h"
#include "recovery/pack_search.h"
#include "storage/object_keys.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

// What the archive and the location have of one object.
struct ObjectSources {
  SegmentFileId file;
  std::optional<ObjectInfo> listed;
  std::vector<BackupObject> stored_copies;
};

using Sources = std::map<std::string, ObjectSources>;  // By key.

bool has_intact_object(const BackupObjects& objects, const std::string& key) {
  const auto object = objects.find(key);
  return object != objects.end() && !object->second.is_damaged;
}

class StoryCopier {
 public:
  StoryCopier(const PackBackupContext& context, StoryId story, Timestamp expired_through)
      : context_(context),
        story_(story),
        expired_through_(expired_through),
        archive_cursor_(context.archive, story),
        checker_(context.location, story) {}

  // Returns whether `objects` now have every pack of `extents` intact, at any level. `previous` has the last backup's
  // objects of the same level.
  Result<bool> copy_extents(std::vector<Extent> extents, const BackupObjects& previous, BackupObjects& objects) {
    std::erase_if(extents,
                  [this](const Extent& extent) { return !extent.is_pack() || extent.end <= expired_through_; });
    bool is_complete = true;
    Sources sources;
    for (const Extent& extent : extents) {
      if (extent.level == 0) {
        if (auto added = add_sources(extent, sources); !added) return added.error();
        continue;
      }
      const Result<bool> is_tree_complete = copy_tree(extent, previous, objects);
      if (!is_tree_complete) return is_tree_complete;
      is_complete &= *is_tree_complete;
    }
    if (auto copied = copy_objects(sources, objects); !copied) return copied.error();
    return is_complete && std::ranges::all_of(extents, [&](const Extent& extent) {
             return extent.level > 0 || has_intact_object(objects, make_pack_key(extent));
           });
  }

  Result<void> copy_listed_packs(const std::vector<ListedPack>& packs, BackupObjects& objects) {
    Sources sources;
    for (const ListedPack& pack : packs) {
      if (auto added = add_listed_sources(pack, sources); !added) return added;
    }
    return copy_objects(sources, objects);
  }

 private:
  // Returns whether `key` is a derived object of `pack` that covers an expired range. Readers do not need it.
  bool may_have_expired_events(const Extent& pack, std::string_view key) const {
    if (key.ends_with(kPrefixRollupSuffix)) return expired_through_ != Timestamp();
    return (key.ends_with(kRollupSuffix) || key.ends_with(kStatisticsSuffix)) && pack.start < expired_through_;
  }

  Result<bool> copy_tree(const Extent& extent, const BackupObjects& previous, BackupObjects& objects) {
    if (Result<bool> is_reused = reuse_tree(extent, previous, objects); !is_reused || *is_reused) return is_reused;
    const Result<BackupObjects> previous_children = load_previous_children(extent, previous);
    if (!previous_children) return previous_children.error();
    // The children come first, because the cursors' keys ascend that way.
    Result<Manifest> manifest = read_archived_manifest(context_.archive, story_, extent);
    if (!manifest && manifest.error().code == ErrorCode::kDataLoss) {
      if (auto copied = copy_pack(extent, objects); !copied) return copied.error();
      ManifestStore stored(context_.location, objects);
      manifest = read_archived_manifest(stored, story_, extent);
    }
    if (!manifest && manifest.error().code != ErrorCode::kDataLoss) return manifest.error();
    Result<std::vector<Extent>> extents = manifest ? std::move(manifest->extents) : list_orphaned_packs(extent);
    BackupObjects children;
    const Result<bool> are_children_complete =
        extents ? copy_extents(std::move(*extents), *previous_children, children) : extents.error();
    if (!are_children_complete) return are_children_complete;
    if (auto copied = manifest ? copy_pack(extent, objects) : Result<void>(); !copied) return copied.error();

    BackupSubtree subtree{
        .expired_through = std::max(expired_through_, extent.start),
        .is_complete = manifest && *are_children_complete && has_intact_object(objects, make_pack_key(extent))};
    BackupIndex index;
    for (auto& [key, child] : children) {
      subtree.object_count += child.count_archive_objects();
      subtree.size_bytes += child.count_archive_bytes();
      subtree.listing_digest += compute_listing_digest(child);
      index.objects.push_back(std::move(child));
    }
    Result<BackupObject> stored =
        context_.copier.store_object(make_pack_key(extent, kSubtreeSuffix), seal_record(index));
    if (!stored) return stored.error();
    stored->subtree = subtree;
    objects.insert_or_assign(stored->key, *stored);
    return subtree.is_complete;
  }

  // An expiry within a manifest changes only the subtrees that it reaches.
  Result<BackupObjects> load_previous_children(const Extent& extent, const BackupObjects& previous) const {
    BackupObjects children;
    const auto index = previous.find(make_pack_key(extent, kSubtreeSuffix));
    if (index == previous.end() || extent.level == 1) return children;
    const Result<SubtreeObjects> subtree = read_subtree(context_.location, index->second);
    if (!subtree) return subtree.error();
    for (const BackupObject& child : subtree->objects) children.emplace(child.key, child);
    return children;
  }

  // The manifest's file id is random, so it has the same subtree in every history of the cluster. Only its expiry may
  // differ.
  Result<bool> reuse_tree(const Extent& extent, const BackupObjects& previous, BackupObjects& objects) {
    const auto index = previous.find(make_pack_key(extent, kSubtreeSuffix));
    if (index == previous.end() || !index->second.subtree || !index->second.subtree->is_complete ||
        index->second.subtree->expired_through != std::max(expired_through_, extent.start))
      return false;
    const std::string stem = make_pack_key(extent, ".");
    const auto first = previous.lower_bound(stem);
    auto last = first;
    for (; last != previous.end() && last->first.starts_with(stem); ++last) {
      if (Result<bool> is_stored = checker_.is_stored(last->second); !is_stored || !*is_stored) return is_stored;
    }
    for (auto entry = first; entry != last; ++entry) {
      if (!may_have_expired_events(extent, entry->first)) objects.insert(*entry);
    }
    return true;
  }

  // `story accept-loss` rebuilds a lost manifest from the packs in its range.
  Result<std::vector<Extent>> list_orphaned_packs(const Extent& manifest) const {
    const Result<std::vector<ListedPack>> packs = list_packs(context_.archive, story_, manifest.start, manifest.end);
    if (!packs) return packs.error();
    std::vector<Extent> extents;
    for (const ListedPack& pack : *packs) {
      if (pack.name.level == 0) extents.push_back(pack.name);
    }
    return extents;
  }

  Result<void> copy_pack(const Extent& extent, BackupObjects& objects) {
    if (objects.contains(make_pack_key(extent))) return {};
    Sources sources;
    const Result<void> added = add_sources(extent, sources);
    return added ? copy_objects(sources, objects) : added;
  }

  Result<void> add_sources(const Extent& pack, Sources& sources) {
    Result<std::vector<ObjectInfo>> listed = archive_cursor_.find_objects(pack);
    return listed ? add_listed_sources({pack, std::move(*listed)}, sources) : listed.error();
  }

  Result<void> add_listed_sources(const ListedPack& pack, Sources& sources) {
    const Result<std::span<const ObjectInfo>> stored =
        checker_.list_stored_range(pack.name.end - Duration(1), pack.name.end);
    if (!stored) return stored.error();
    for (const ObjectInfo& object : pack.objects) {
      if (!object.key.ends_with(kTemporaryKeySuffix) && !may_have_expired_events(pack.name, object.key))
        sources[object.key] = {pack.name.file, object};
    }
    const std::string stem = make_pack_key(pack.name, ".");
    for (const ObjectInfo& object : *stored) {
      const std::optional<BackupObject> copy = context_.copier.parse_reusable_key(object);
      if (copy && copy->key.starts_with(stem) && !copy->key.ends_with(kSubtreeSuffix) &&
          !may_have_expired_events(pack.name, copy->key))
        sources[copy->key].stored_copies.push_back(*copy);
    }
    return {};
  }

  Result<void> copy_objects(const Sources& sources, BackupObjects& objects) const {
    std::vector<const ObjectSources*> uncopied;
    for (const auto& [key, source] : sources) {
      const auto stored =
          source.listed && !context_.needs_new_copy(source.file)
              ? std::ranges::find(source.stored_copies, source.listed->size_bytes, &BackupObject::size_bytes)
              : source.stored_copies.end();
      if (stored == source.stored_copies.end()) {
        uncopied.push_back(&source);
      } else {
        objects.insert_or_assign(key, *stored);
      }
    }
    std::mutex mutex;
    return call_in_parallel(uncopied.size(), kTransferThreadCount, [&](size_t index) -> Result<void> {
      const Result<std::optional<BackupObject>> object = copy_object(*uncopied[index]);
      if (!object) return object.error();
      const std::scoped_lock lock(mutex);
      if (*object) objects.insert_or_assign((*object)->key, **object);
      return {};
    });
  }

  // An earlier copy replaces an object that has expired during the pass, or that the archive has lost or damaged.
  Result<std::optional<BackupObject>> copy_object(const ObjectSources& source) const {
    Result<std::optional<BackupObject>> copy =
        source.listed ? context_.copier.copy_object(*source.listed) : std::optional<BackupObject>();
    if (!copy || (*copy && !(*copy)->is_damaged)) return copy;
    for (const BackupObject& stored : source.stored_copies) {
      const Result<bool> is_intact = context_.copier.check_stored_copy(stored);
      if (!is_intact) return is_intact.error();
      if (*is_intact) return std::optional(stored);
    }
    return copy;
  }

  const PackBackupContext& context_;
  const StoryId story_;
  const Timestamp expired_through_;
  PackCursor archive_cursor_;
  SubtreeChecker checker_;
};

}  // namespace

Result<BackupObjects> copy_story_packs(const PackBackupContext& context, StoryId story, const CatalogRecord& record) {
  BackupObjects objects;
  StoryCopier copier(context, story, record.expired_through);
  if (auto copied = copier.copy_extents(record.extents, context.previous_objects, objects); !copied)
    return copied.error();
  // This listing comes last, so it has the replacement of every temporary pack that was already gone.
  const Result<PackListing> listing = list_recent_packs(context.archive, story, record);
  if (!listing) return listing.error();
  if (auto copied = copier.copy_listed_packs(listing->unexplained_packs, objects); !copied) return copied.error();
  return objects;
}

}  // namespace storylog
