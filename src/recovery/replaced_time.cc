#include "recovery/replaced_time.h"

#include <charconv>

#include "metadata/mirror/mirror_objects.h"
#include "recovery/metadata_image.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

std::string make_key_prefix(ClusterId cluster) { return fmt::format("replaced/{:016x}/", cluster); }

// Reports an object as damaged if its reads keep failing while listings succeed, as with a bad sector. An outage
// remains kUnavailable.
class DamageDetectingStore final : public ObjectStore {
 public:
  explicit DamageDetectingStore(ObjectStore& store) : store_(store) {}

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override {
    constexpr int kMaxAttemptCount = 3;
    for (int attempt = 1;; ++attempt) {
      Result<std::string> content = store_.read_object(key, offset, size_bytes);
      if (content || content.error().code != ErrorCode::kUnavailable || !list_mirror_keys(store_)) return content;
      if (attempt == kMaxAttemptCount) return Error{ErrorCode::kDataLoss, content.error().message};
    }
  }
  Result<void> put_object(const std::string& key, std::string_view content) override {
    return store_.put_object(key, content);
  }
  Result<void> delete_object(const std::string& key) override { return store_.delete_object(key); }
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return store_.list_objects(prefix);
  }
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override { return store_.list_tree(prefix); }

 private:
  ObjectStore& store_;
};

}  // namespace

Result<void> record_replaced_time(ObjectStore& archive, ClusterId cluster, Timestamp metadata_time) {
  DamageDetectingStore store(archive);
  Result<std::optional<MirrorObject>> mirror = load_mirror(store);
  if (!mirror && mirror.error().code == ErrorCode::kUnavailable) return mirror.error();
  if (!mirror || !*mirror) return {};
  MetadataImage image(std::move((*mirror)->values));
  if (image.get_known_through() <= metadata_time) return {};
  const Timestamp time = image.get_saved_time().time;
  return archive.put_object(fmt::format("{}{:016x}", make_key_prefix(cluster), get_nanoseconds(time)),
                            "`storylog backup restore` has replaced an archive with this cluster time.\n");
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
