#include "recovery/replaced_time.h"

#include <charconv>

#include "metadata/mirror/mirror_objects.h"
#include "recovery/metadata_image.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

std::string make_key_prefix(ClusterId cluster) { return fmt::format("replaced/{:016x}/", cluster); }

}  // namespace

Result<void> record_reached_time(ObjectStore& archive, ClusterId cluster, Timestamp time) {
  return archive.put_object(fmt::format("{}{:016x}", make_key_prefix(cluster), get_nanoseconds(time)),
                            "`storylog backup restore` has replaced a cluster that may have reached this time.\n");
}

Result<bool> record_replaced_time(ObjectStore& archive, ClusterId cluster, Timestamp metadata_time) {
  Result<std::optional<MirrorObject>> mirror = load_readable_mirror(archive);
  if (!mirror && mirror.error().code == ErrorCode::kUnavailable) return mirror.error();
  if (!mirror || !*mirror) return false;
  MetadataImage image(std::move((*mirror)->values));
  if (image.get_known_through() <= metadata_time) {
    const Result<Timestamp> recorded_time = find_replaced_time(archive, cluster);
    if (!recorded_time) return recorded_time.error();
    return *recorded_time > metadata_time;
  }
  if (auto recorded = record_reached_time(archive, cluster, image.get_saved_time().time); !recorded)
    return recorded.error();
  return !(*mirror)->is_truncated;
}

Result<Timestamp> find_replaced_time(ObjectStore& archive, ClusterId cluster) {
  const std::string prefix = make_key_prefix(cluster);
  const Result<std::vector<ObjectInfo>> objects = archive.list_objects(prefix);
  if (!objects) return objects.error();
  Timestamp time;
  for (const auto& [key, size_bytes] : *objects) {
    if (!matches_key_pattern(key, "replaced/################/################")) continue;
    int64_t nanoseconds = 0;
    std::from_chars(key.data() + prefix.size(), key.data() + key.size(), nanoseconds, 16);
    time = std::max(time, Timestamp(Duration(nanoseconds)));
  }
  return time;
}

}  // namespace storylog
