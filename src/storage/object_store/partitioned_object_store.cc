#include "storage/object_store/partitioned_object_store.h"

#include <algorithm>
#include <atomic>
#include <charconv>

#include "core/hash.h"

namespace storylog {
namespace {

Result<void> validate_key(std::string_view key) {
  constexpr std::string_view kAllowedCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_./";
  const std::string path = fmt::format("/{}/", key);
  const auto contains = [&path](std::string_view text) { return path.find(text) != std::string::npos; };
  if (key.find_first_not_of(kAllowedCharacters) != std::string_view::npos || contains("//") || contains("/./") ||
      contains("/../")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "object key={:?} must be a normalized relative path of letters, digits, '-', '_' and '.'", key);
  }
  return {};
}

// Accepts the markers of any version and owner.
bool is_marker_key(std::string_view key) {
  return validate_key(key) && key.starts_with(fmt::format("{}v", kLocationMarkerPrefix)) &&
         key.find("-member-") != std::string_view::npos;
}

// Invalid keys do not count towards `max_count`, because a short result means the end of the listing.
Result<std::vector<ObjectInfo>> list_valid_range(ObjectStore& store, const std::string& prefix, std::string start_after,
                                                 size_t max_count) {
  std::vector<ObjectInfo> objects;
  while (objects.size() < max_count) {
    Result<std::vector<ObjectInfo>> page = store.list_range(prefix, start_after, max_count);
    if (!page) return page;
    std::ranges::copy_if(*page, std::back_inserter(objects),
                         [](const ObjectInfo& object) { return validate_key(object.key).has_value(); });
    if (page->size() < max_count) break;
    start_after = page->back().key;
  }
  return objects;
}

class PartitionedObjectStore final : public ObjectStore {
 public:
  PartitionedObjectStore(std::vector<ArchiveMember> members, LocationOwner owner, MarkerChecks checks)
      : members_(std::move(members)), owner_(std::move(owner)), checks_(checks), samples_(members_.size()) {}

  Result<void> initialize_store() override {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (Result<void> result = initialize_member(index); !result) return result;
    }
    return {};
  }

  Result<void> check_mounted() override {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (auto result = is_sampled(index) ? check_marker(index) : members_[index].store->check_mounted(); !result)
        return result;
    }
    return {};
  }

  // Each probe of a bucket is one request, because the caller's timeout must cover its round trips.
  std::vector<Probe> make_probes(const std::string& put_key, const std::string& deleted_key) override {
    std::vector<Probe> probes;
    for (size_t index = 0; index < members_.size(); ++index) {
      ObjectStore* store = members_[index].store.get();
      probes.emplace_back([=, this] { return check_marker(index); });
      probes.emplace_back([=, this] {
        const Result<void> marked = store->can_be_unmounted() ? check_marker(index) : Result<void>();
        return marked ? store->put_object(put_key, "storylog health check\n") : marked;
      });
      probes.emplace_back([=] {
        const Result<std::vector<ObjectInfo>> listing = store->list_objects(kLocationMarkerPrefix);
        return listing ? Result<void>() : listing.error();
      });
      probes.emplace_back([=] { return store->delete_object(deleted_key); });
    }
    return probes;
  }

  Result<void> put_object(const std::string& key, std::string_view content) override {
    return modify_object(key, [&](ObjectStore& store) { return store.put_object(key, content); });
  }

  Result<void> put_streamed_object(const std::string& key, const StreamedContent& content) override {
    return modify_object(key, [&](ObjectStore& store) { return store.put_streamed_object(key, content); });
  }

  uint64_t get_abandoned_put_count() const override {
    uint64_t put_count = 0;
    for (const ArchiveMember& member : members_) put_count += member.store->get_abandoned_put_count();
    return put_count;
  }

  Result<void> delete_object(const std::string& key) override {
    return modify_object(key, [&](ObjectStore& store) { return store.delete_object(key); });
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override {
    if (const Result<void> result = validate_key(key); !result) return result.error();
    const size_t index = get_member_index(key);
    const auto read = [&](ObjectStore& store) { return store.read_object(key, offset, size_bytes); };
    // A key is never reused for other bytes, so a successful read needs no marker check.
    Result<std::string> content = read(*members_[index].store);
    if (content || content.error().code != ErrorCode::kNotFound) return content;
    return call_between_marker_checks(index, read);
  }

  Result<void> evict_cached_object(const std::string& key) override {
    const Result<void> valid = validate_key(key);
    return valid ? members_[get_member_index(key)].store->evict_cached_object(key) : valid;
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return list_members(prefix, [&](ObjectStore& store) { return store.list_objects(prefix); });
  }

  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override {
    return list_members(prefix, [&](ObjectStore& store) { return store.list_tree(prefix); });
  }

  Result<std::vector<ObjectInfo>> list_range(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    Result<std::vector<ObjectInfo>> objects = list_members(
        prefix, [&](ObjectStore& store) { return list_valid_range(store, prefix, start_after, max_count); });
    if (objects) keep_first_objects(*objects, max_count);
    return objects;
  }

  Result<std::vector<std::string>> list_subdirectories(const std::string& prefix) override {
    if (auto valid = validate_prefix(prefix); !valid) return valid.error();
    std::vector<std::string> names;
    for (size_t index = 0; index < members_.size(); ++index) {
      const auto listing = call_member(index, [&](ObjectStore& store) { return store.list_subdirectories(prefix); });
      if (!listing) return listing.error();
      names.insert(names.end(), listing->begin(), listing->end());
    }
    return sort_distinct_names(std::move(names));
  }

 private:
  struct Sample {
    std::atomic<uint64_t> request_count;
    std::atomic<bool> has_marker;  // At the last check.
  };

  static Result<void> validate_prefix(const std::string& prefix) {
    if (!prefix.ends_with('/')) return make_error(ErrorCode::kInvalidArgument, "prefix={:?} must end with '/'", prefix);
    return validate_key(prefix.substr(0, prefix.size() - 1));
  }

  template <typename List>
  Result<std::vector<ObjectInfo>> list_members(const std::string& prefix, const List& list) {
    if (auto valid = validate_prefix(prefix); !valid) return valid.error();
    std::vector<ObjectInfo> objects;
    for (size_t index = 0; index < members_.size(); ++index) {
      const auto listing = call_member(index, list);
      if (!listing) return listing.error();
      // Other tools leave keys that no other call accepts, such as the placeholders of directories.
      std::ranges::copy_if(*listing, std::back_inserter(objects),
                           [](const ObjectInfo& object) { return validate_key(object.key).has_value(); });
    }
    std::ranges::sort(objects, {}, &ObjectInfo::key);
    return objects;
  }

  size_t get_member_index(const std::string& key) const { return compute_hash64(key) % members_.size(); }

  std::string get_marker_key(size_t index) const { return owner_.make_marker_key(index, members_.size()); }

  bool holds_backups() const { return owner_.name == LocationOwner::make_backups().name; }
  std::string_view get_location_kind() const { return holds_backups() ? "backup" : "archive"; }

  Result<void> initialize_member(size_t index) {
    ObjectStore& store = *members_[index].store;
    if (Result<void> result = store.initialize_store(); !result) return result;
    const Result<std::set<std::string>> keys = list_marker_keys(store);
    if (!keys) return keys.error();
    const std::string marker_key = get_marker_key(index);
    for (const std::string& key : *keys) {
      // An interrupted put of the marker leaves a key with a suffix after a dot.
      if (key.substr(0, key.find('.')) == marker_key) continue;
      return make_error(ErrorCode::kInvalidArgument, "{} location={} has marker={}, expected {}: {}",
                        get_location_kind(), members_[index].location, key, marker_key,
                        holds_backups() ? "it holds an archive or a copy of one, or the list of buckets has changed"
                                        : "it belongs to another cluster or member list, or to `storylog backup`");
    }
    return put_marker(store, marker_key);
  }

  bool is_sampled(size_t index) const {
    return checks_ == MarkerChecks::kSampled && !members_[index].store->can_be_unmounted();
  }

  Result<void> check_marker(size_t index) {
    const Result<std::string> marker = members_[index].store->read_object(get_marker_key(index), 0, 1);
    // Only the name is evidence, so a truncated marker counts too.
    const bool is_present = marker || marker.error().code == ErrorCode::kDataLoss;
    samples_[index].has_marker = is_present;
    if (is_present) return {};
    if (marker.error().code != ErrorCode::kNotFound) return Error{ErrorCode::kUnavailable, marker.error().message};
    return make_error(
        ErrorCode::kUnavailable, "{} location={} lacks marker={}: {}", get_location_kind(), members_[index].location,
        get_marker_key(index),
        holds_backups()
            ? "it is not mounted, `storylog backup create` has never used it, or the list of buckets has changed"
            : "it is not mounted, is not shared by all mergers, or the archive settings differ from those of the "
              "cluster's first start");
  }

  // The second check detects a member that became unavailable during `operation`.
  template <typename Operation>
  std::invoke_result_t<Operation, ObjectStore&> call_between_marker_checks(size_t index, const Operation& operation) {
    if (const Result<void> check = check_marker(index); !check) return check.error();
    auto result = operation(*members_[index].store);
    if (!result && result.error().code == ErrorCode::kUnavailable) return result;
    if (const Result<void> check = check_marker(index); !check) return check.error();
    return result;
  }

  template <typename Operation>
  std::invoke_result_t<Operation, ObjectStore&> call_member(size_t index, const Operation& operation) {
    constexpr uint64_t kSampleInterval = 32;
    Sample& sample = samples_[index];
    if (is_sampled(index) && sample.request_count++ % kSampleInterval != 0 && sample.has_marker)
      return operation(*members_[index].store);
    return call_between_marker_checks(index, operation);
  }

  template <typename Operation>
  Result<void> modify_object(const std::string& key, const Operation& operation) {
    if (Result<void> result = validate_key(key); !result) return result;
    return call_member(get_member_index(key), operation);
  }

  const std::vector<ArchiveMember> members_;
  const LocationOwner owner_;
  const MarkerChecks checks_;
  std::vector<Sample> samples_;  // Indexed like `members_`.
};

}  // namespace

std::string LocationOwner::make_marker_key(size_t member_index, size_t member_count) const {
  return fmt::format("{}v1-{}-member-{}-of-{}", kLocationMarkerPrefix, name, member_index + 1, member_count);
}

bool is_cluster_marker(std::string_view key) {
  return key.starts_with(fmt::format("{}v1-cluster-", kLocationMarkerPrefix));
}

bool is_restore_marker(std::string_view key) {
  return key.starts_with(fmt::format("{}v1-restore-", kLocationMarkerPrefix));
}

Result<std::set<std::string>> list_marker_keys(ObjectStore& store) {
  const Result<std::vector<ObjectInfo>> objects = store.list_objects(kLocationMarkerPrefix);
  if (!objects) return objects.error();
  std::set<std::string> keys;
  for (const ObjectInfo& object : *objects) {
    if (is_marker_key(object.key)) keys.insert(object.key);
  }
  return keys;
}

Result<void> put_marker(ObjectStore& store, const std::string& marker_key) {
  return store.put_object(marker_key, "This object identifies a storylog archive. Do not delete it.\n");
}

Result<ClusterId> read_member_cluster(const ArchiveMember& member) {
  const Result<std::vector<ObjectInfo>> markers = member.store->list_objects(kLocationMarkerPrefix);
  if (!markers) return markers.error();
  const std::string prefix = fmt::format("{}v1-cluster-", kLocationMarkerPrefix);
  ClusterId owner;
  for (const auto& [key, size_bytes] : *markers) {
    ClusterId cluster;
    if (key.starts_with(prefix)) std::from_chars(key.data() + prefix.size(), key.data() + key.size(), cluster.value);
    if (cluster && owner && cluster != owner) {
      return make_error(ErrorCode::kDataLoss,
                        "location={} mixes two clusters: {} has markers of cluster={} and cluster={}", member.location,
                        kLocationMarkerPrefix, owner, cluster);
    }
    if (cluster) owner = cluster;
  }
  if (owner) return owner;
  if (std::ranges::any_of(*markers, is_restore_marker, &ObjectInfo::key)) {
    return make_error(ErrorCode::kUnavailable,
                      "location={} holds an unfinished restore; repeat `storylog backup restore`", member.location);
  }
  return make_error(ErrorCode::kNotFound, "location={} holds no storylog archive", member.location);
}

std::unique_ptr<ObjectStore> create_partitioned_object_store(std::vector<ArchiveMember> members, LocationOwner owner,
                                                             MarkerChecks checks) {
  return std::make_unique<PartitionedObjectStore>(std::move(members), std::move(owner), checks);
}

std::unique_ptr<ObjectStore> create_partitioned_object_store(std::vector<ArchiveMember> members, ClusterId cluster) {
  return create_partitioned_object_store(std::move(members), LocationOwner::make_archive(cluster));
}

}  // namespace storylog
