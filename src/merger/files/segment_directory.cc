#include "merger/files/segment_directory.h"

#include <algorithm>

#include "core/logging.h"
#include "runtime/file_range.h"

namespace storylog {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";

ByteRangeReader make_reader(File& handle) {
  return [&handle](ByteRange range) { return read_file_range(handle, range.offset, range.size_bytes); };
}

Result<SegmentFileTable> read_table(SegmentFileId file, File& handle) {
  const Result<uint64_t> size_bytes = handle.get_size();
  if (!size_bytes) return size_bytes.error();
  return read_file_table(file, *size_bytes, make_reader(handle));
}

Result<SegmentFileTable> read_verified_table(SegmentFileId file, File& handle) {
  Result<SegmentFileTable> table = read_table(file, handle);
  if (!table) return table;
  if (auto valid = verify_file_content(*table, make_reader(handle)); !valid) return valid.error();
  return table;
}

}  // namespace

Result<std::vector<SegmentFileId>> SegmentDirectory::recover_files() const {
  if (auto created = file_system_.create_directories(path_); !created) return created.error();
  // The previous process may have ended between a rename and its sync.
  if (auto synced = file_system_.sync_directory(path_); !synced) return synced.error();
  const Result<std::vector<std::string>> names = file_system_.list_directory(path_);
  if (!names) return names.error();
  for (const std::string& name : *names) {
    if (name.ends_with(kTemporarySuffix)) remove_path(fmt::format("{}/{}", path_, name));
  }
  return list_stored_files();
}

Result<std::vector<SegmentFileId>> SegmentDirectory::list_stored_files() const {
  const Result<std::vector<std::string>> names = file_system_.list_directory(path_);
  if (!names) return names.error();
  std::vector<SegmentFileId> files;
  for (const std::string& name : *names) {
    if (const SegmentFileId file = parse_segment_file_name(name)) files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

Result<SegmentFileTable> SegmentDirectory::load_table(SegmentFileId file) const {
  const Result<std::shared_ptr<File>> handle = open_file(file);
  return handle ? read_table(file, **handle) : handle.error();
}

Result<void> SegmentDirectory::write_part(PartialFile partial, uint64_t offset, std::string_view bytes) const {
  const Result<std::shared_ptr<File>> handle =
      file_system_.open_file(get_temporary_path(partial), OpenMode::kReadWrite);
  const Result<uint64_t> size_bytes = handle ? (*handle)->get_size() : handle.error();
  if (!size_bytes) return size_bytes.error();
  if (offset != *size_bytes) {
    return make_error(ErrorCode::kUnavailable, "file part has offset={}, expected {}", offset, *size_bytes);
  }
  Result<void> written = (*handle)->write_paced(offset, bytes);
  // After a failed sync, the file would pass its verification from the page cache.
  if (!written) remove_parts(partial);
  return written;
}

Result<SegmentFileTable> SegmentDirectory::commit_file(PartialFile partial) const {
  const std::string temporary_path = get_temporary_path(partial);
  const Result<std::shared_ptr<File>> handle = file_system_.open_file(temporary_path, OpenMode::kReadWrite);
  if (!handle) return handle.error();
  Result<SegmentFileTable> table = read_verified_table(partial.file, **handle);
  if (!table) return table;
  if (auto renamed = file_system_.rename_file(temporary_path, get_file_path(partial.file)); !renamed)
    return renamed.error();
  if (auto synced = file_system_.sync_directory(path_); !synced) return synced.error();
  return table;
}

Result<std::shared_ptr<StoredPrefix>> SegmentDirectory::create_prefix(SegmentFileId unique_id) const {
  const std::string path = get_temporary_path({unique_id});
  const Result<std::shared_ptr<File>> handle = file_system_.open_file(path, OpenMode::kTruncate);
  if (!handle) return handle.error();
  remove_path(path);
  return std::make_shared<StoredPrefix>(*handle, 0);
}

Result<std::shared_ptr<StoredPrefix>> SegmentDirectory::open_prefix(const Extent& extent) const {
  const Result<std::shared_ptr<File>> handle = open_file(extent.file);
  if (!handle) return handle.error();
  return std::make_shared<StoredPrefix>(*handle, extent.bytes.offset);
}

Result<std::string> SegmentDirectory::read_ranges(SegmentFileId file, const std::vector<ByteRange>& ranges) const {
  const Result<std::shared_ptr<File>> handle = open_file(file);
  return handle ? read_byte_ranges(ranges, make_reader(**handle)) : handle.error();
}

Result<SegmentFileTable> SegmentDirectory::verify_file(SegmentFileId file) const {
  const Result<std::shared_ptr<File>> handle = open_file(file);
  return handle ? read_verified_table(file, **handle) : handle.error();
}

Result<uint64_t> SegmentDirectory::get_file_size(SegmentFileId file) const {
  const Result<std::shared_ptr<File>> handle = open_file(file);
  return handle ? (*handle)->get_size() : handle.error();
}

std::string SegmentDirectory::get_file_path(SegmentFileId file) const {
  return fmt::format("{}/{}", path_, format_segment_file_name(file));
}

std::string SegmentDirectory::get_temporary_path(PartialFile partial) const {
  return fmt::format("{}.{:x}{}", get_file_path(partial.file), partial.transfer_id, kTemporarySuffix);
}

Result<std::shared_ptr<File>> SegmentDirectory::open_file(SegmentFileId file) const {
  Result<std::shared_ptr<File>> handle = file_system_.open_file(get_file_path(file), OpenMode::kRead);
  if (handle || handle.error().code != ErrorCode::kNotFound) return handle;
  return make_error(ErrorCode::kDataLoss, "{} is missing", format_segment_file_name(file));
}

void SegmentDirectory::remove_path(const std::string& path) const {
  const Result<void> removed = file_system_.remove_file(path);
  if (!removed && removed.error().code != ErrorCode::kNotFound) {
    STORYLOG_LOG(kWarning, "cannot remove {}: {}", path, removed.error());
  }
}

}  // namespace storylog
