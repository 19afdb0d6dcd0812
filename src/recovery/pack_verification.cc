#include "recovery/pack_verification.h"

#include "recovery/object_checksums.h"
#include "recovery/pack_search.h"

namespace storylog {
namespace {

constexpr size_t kBatchPackCount = 128;
constexpr size_t kThreadCount = 16;

class PackVerifier {
 public:
  PackVerifier(ObjectStore& store, StoryId story, const std::function<bool(const Extent&)>& is_needed,
               const VerificationOptions& options, ByteBudget& budget)
      : store_(store),
        story_(story),
        is_needed_(is_needed),
        options_(options),
        budget_(budget),
        cursor_(store, story) {}

  Result<VerifiedPacks> verify_extents(std::span<const Extent> extents) {
    for (const Extent& extent : extents) {
      if (auto added = extent.is_pack() ? add_extent(extent) : Result<void>(); !added) return added.error();
    }
    if (auto verified = verify_batch(); !verified) return verified.error();
    return std::move(result_);
  }

 private:
  struct PendingPack {
    Extent extent;
    uint64_t size_bytes = 0;  // Zero if the listing lacks the object.
    Result<void> status;
  };

  Result<void> add_extent(const Extent& extent) {
    if (!is_needed_(extent)) return {};
    if (!extent.file || (options_.is_pack_known_intact && options_.is_pack_known_intact(extent))) {
      result_.object_count += extent.file ? 1 : 0;
      add_intact_range(extent);
      return {};
    }
    if (extent.level > 0) return add_manifest(extent);
    const Result<std::vector<ObjectInfo>> objects = cursor_.find_objects(extent);
    if (!objects) return objects.error();
    const auto object = std::ranges::find(*objects, make_pack_key(extent), &ObjectInfo::key);
    batch_.push_back({extent, object != objects->end() ? object->size_bytes : 0});
    return batch_.size() < kBatchPackCount ? Result<void>() : verify_batch();
  }

  Result<void> add_manifest(const Extent& extent) {
    const Result<Manifest> manifest = read_archived_manifest(store_, story_, extent);
    if (!manifest && manifest.error().code != ErrorCode::kDataLoss) return manifest.error();
    if (!manifest) {
      result_.unreadable_packs.push_back({extent, manifest.error().message});
      return {};
    }
    ++result_.object_count;
    result_.verified_bytes += extent.bytes.size_bytes;
    for (const Extent& child : manifest->extents) {
      if (auto added = add_extent(child); !added) return added;
    }
    return {};
  }

  Result<void> verify_batch() {
    const Result<void> status = call_in_parallel(batch_.size(), kThreadCount, [this](size_t index) {
      PendingPack& pack = batch_[index];
      pack.status = budget_.run_within(pack.size_bytes, [&] { return verify_object(pack); });
      return pack.status || pack.status.error().code == ErrorCode::kDataLoss ? Result<void>() : pack.status;
    });
    if (!status) return status;
    for (const PendingPack& pack : std::exchange(batch_, {})) {
      if (!pack.status) {
        result_.unreadable_packs.push_back({pack.extent, pack.status.error().message});
        continue;
      }
      ++result_.object_count;
      result_.verified_bytes += pack.extent.bytes.size_bytes;
      add_intact_range(pack.extent);
    }
    return {};
  }

  // Thread-safe.
  Result<void> verify_object(const PendingPack& pack) const {
    const std::string key = make_pack_key(pack.extent);
    if (auto evicted = store_.evict_cached_object(key); !evicted) return evicted;
    // Without a listed size, the read tells an empty object from a missing one.
    const Result<std::string> content = store_.read_object(key, 0, std::max<uint64_t>(pack.size_bytes, 1));
    if (!content && content.error().code == ErrorCode::kNotFound)
      return make_error(ErrorCode::kDataLoss, "archive object {} is missing", key);
    if (!content) return content.error();
    if (has_valid_checksums(key, *content)) return {};
    return make_error(ErrorCode::kDataLoss, "archive object {} fails its checksum", key);
  }

  void add_intact_range(const Extent& extent) {
    std::vector<TimeRange>& ranges = result_.intact_ranges;
    if (ranges.empty() || ranges.back().end != extent.start) ranges.push_back({extent.start, extent.end});
    ranges.back().end = extent.end;
  }

  ObjectStore& store_;
  const StoryId story_;
  const std::function<bool(const Extent&)>& is_needed_;
  const VerificationOptions& options_;
  ByteBudget& budget_;
  PackCursor cursor_;
  std::vector<PendingPack> batch_;
  VerifiedPacks result_;
};

}  // namespace

Result<VerifiedPacks> verify_packs(ObjectStore& store, StoryId story, std::span<const Extent> extents,
                                   const std::function<bool(const Extent&)>& is_needed,
                                   const VerificationOptions& options, ByteBudget& budget) {
  return PackVerifier(store, story, is_needed, options, budget).verify_extents(extents);
}

}  // namespace storylog
