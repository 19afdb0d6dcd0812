#include "storage/object_store/directory_object_store.h"

#include <atomic>

#include "core/format.h"
#include "runtime/file_range.h"
#include "storage/object_keys.h"
#include "storage/object_store/shared_path_reader.h"

namespace storylog {
namespace {

constexpr int kMaxPutAttemptCount = 5;

std::string get_parent_path(const std::string& path) { return path.substr(0, path.rfind('/')); }

template <typename T>
bool is_not_found(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::kNotFound;
}

class DirectoryObjectStore final : public ObjectStore {
 public:
  DirectoryObjectStore(FileSystem& file_system, std::string root, uint64_t instance_id)
      : file_system_(file_system), root_(std::move(root)), instance_id_(instance_id) {}

  Result<void> initialize_store() override { return file_system_.create_directories(root_); }

  Result<void> check_mounted() override {
    const auto names = reader_.list_directory(get_parent_path(get_path(kLocationMarkerPrefix)));
    return names ? Result<void>() : names.error();
  }

  bool can_be_unmounted() const override { return true; }

  Result<void> put_object(const std::string& key, std::string_view content) override {
    return store_file(key, [content](File& file) { return file.write_paced(0, content); });
  }

  Result<void> put_streamed_object(const std::string& key, const StreamedContent& content) override {
    return store_file(key, [&content](File& file) {
      return content.visit_chunks(
          [&file](uint64_t offset, std::string_view chunk) { return file.write_paced(offset, chunk); });
    });
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override {
    const Result<std::shared_ptr<File>> file = reader_.open_file(get_path(key));
    return file ? read_file_range(**file, offset, size_bytes) : file.error();
  }

  Result<void> evict_cached_object(const std::string& key) override {
    const Result<std::shared_ptr<File>> file = reader_.open_file(get_path(key));
    if (is_not_found(file)) return {};
    return file ? (*file)->evict_cached_pages() : file.error();
  }

  Result<void> delete_object(const std::string& key) override {
    const std::string path = get_path(key);
    Result<void> result = file_system_.remove_file(path);
    if (is_not_found(result)) return {};
    if (result) result = file_system_.sync_directory(get_parent_path(path));
    if (!result && !is_not_found(result)) return result;
    remove_empty_directories(key);
    return {};
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override { return list_files(prefix, false); }
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override { return list_files(prefix, true); }

  Result<std::vector<ObjectInfo>> list_range(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    std::vector<ObjectInfo> objects;
    const Result<std::vector<std::string>> names = reader_.list_directory(get_parent_path(get_path(prefix)));
    if (is_not_found(names) || max_count == 0) return objects;
    if (!names) return names.error();
    for (const std::string& name : *names) {
      const std::string key = prefix + name;
      // The keys in the directory "a" follow the key "a.b", so the names are not in the order of their keys.
      if (objects.size() >= max_count) keep_first_objects(objects, max_count);
      if (objects.size() == max_count && key > objects.back().key) break;
      if (name.starts_with('.') || key + static_cast<char>('/' + 1) <= start_after) continue;
      const Result<DirectoryEntry> entry = examine_entry(key);
      if (is_not_found(entry)) continue;
      if (!entry) return entry.error();
      if (entry->is_directory) {
        Result<std::vector<ObjectInfo>> descendants = list_range(key + "/", start_after, max_count);
        if (!descendants) return descendants;
        std::ranges::move(*descendants, std::back_inserter(objects));
      } else if (key > start_after) {
        objects.push_back({key, entry->size_bytes});
      }
    }
    keep_first_objects(objects, max_count);
    return objects;
  }

  Result<std::vector<std::string>> list_subdirectories(const std::string& prefix) override {
    Result<std::vector<std::string>> names = reader_.list_directory(get_parent_path(get_path(prefix)));
    if (is_not_found(names)) return std::vector<std::string>();
    if (!names) return names;
    // The caller's listing of an unreadable name reports its error.
    std::erase_if(*names, [&](const std::string& name) {
      if (name.starts_with('.')) return true;
      const Result<DirectoryEntry> entry = examine_entry(prefix + name);
      return entry && !entry->is_directory;
    });
    return sort_distinct_names(std::move(*names));
  }

 private:
  struct DirectoryEntry {
    bool is_directory = false;
    uint64_t size_bytes = 0;  // Of a file.
  };

  // A listing also fails after an I/O error, so only a readable size proves that `key` is a file.
  Result<DirectoryEntry> examine_entry(const std::string& key) {
    const Result<std::vector<std::string>> names = reader_.list_directory(get_path(key));
    if (names) return DirectoryEntry{.is_directory = true};
    const Result<uint64_t> size_bytes = get_file_size(get_path(key));
    if (size_bytes) return DirectoryEntry{.size_bytes = *size_bytes};
    return make_error(size_bytes.error().code, "{}; {}", size_bytes.error().message, names.error().message);
  }

  Result<std::vector<ObjectInfo>> list_files(const std::string& prefix, bool is_recursive) {
    std::vector<ObjectInfo> objects;
    const Result<std::vector<std::string>> names = reader_.list_directory(get_parent_path(get_path(prefix)));
    if (is_not_found(names)) return objects;
    if (!names) return names.error();
    for (const std::string& name : *names) {
      if (name.starts_with('.')) continue;  // Such as a file server's snapshots, or the temporary files of rsync.
      const std::string key = prefix + name;
      const Result<DirectoryEntry> entry = examine_entry(key);
      if (is_not_found(entry)) continue;
      if (!entry) return entry.error();
      if (entry->is_directory && is_recursive) {
        const Result<std::vector<ObjectInfo>> descendants = list_tree(key + "/");
        if (!descendants) return descendants.error();
        objects.insert(objects.end(), descendants->begin(), descendants->end());
      }
      if (!entry->is_directory) objects.push_back({key, entry->size_bytes});
    }
    return objects;
  }

  // Each story has a directory of packs for each day and one of id files, which would slow down the listings forever.
  // The directories of other keys are few, and stay.
  void remove_empty_directories(const std::string& key) {
    const bool is_nested = std::ranges::count(key, '/') >= 3;
    if (!is_nested && !key.starts_with("ids/")) return;
    const std::string directory = get_parent_path(get_path(key));
    if (file_system_.remove_file(directory + '/') && is_nested)
      std::ignore = file_system_.remove_file(get_parent_path(directory) + '/');
  }

  std::string get_path(const std::string& key) const { return root_ + "/" + key; }

  Result<uint64_t> get_file_size(const std::string& path) {
    const Result<std::shared_ptr<File>> file = reader_.open_file(path);
    if (!file) return file.error();
    return (*file)->get_size();
  }

  Result<void> store_file(const std::string& key, const std::function<Result<void>(File&)>& write_content) {
    const std::string path = get_path(key);
    const std::string directory = get_parent_path(path);
    const std::string temporary_path =
        fmt::format("{}.{:x}-{}{}", path, instance_id_, ++put_count_, kTemporaryKeySuffix);
    Result<void> result;
    // A concurrent deletion may remove the directory while it is empty.
    for (int attempt = 0; attempt == 0 || (attempt < kMaxPutAttemptCount && is_not_found(result)); ++attempt) {
      result = file_system_.create_directories(directory);
      const Result<std::shared_ptr<File>> file =
          result ? file_system_.open_file(temporary_path, OpenMode::kTruncate) : result.error();
      result = file ? write_content(**file) : file.error();
    }
    if (result) result = file_system_.rename_file(temporary_path, path);
    if (result) return file_system_.sync_directory(directory);
    std::ignore = file_system_.remove_file(temporary_path);
    return make_error(ErrorCode::kUnavailable, "cannot store key={}: {}", key, result.error().message);
  }

  FileSystem& file_system_;
  const std::string root_;
  const SharedPathReader reader_{file_system_, root_};
  const uint64_t instance_id_;
  std::atomic<uint64_t> put_count_ = 0;
};

}  // namespace

std::unique_ptr<ObjectStore> create_directory_object_store(FileSystem& file_system, std::string root,
                                                           uint64_t instance_id) {
  return std::make_unique<DirectoryObjectStore>(file_system, std::move(root), instance_id);
}

}  // namespace storylog
