#include "storage/id_file/id_file_directory.h"

#include <algorithm>

#include "core/format.h"
#include "core/logging.h"

namespace storylog {
namespace {

constexpr size_t kBlocksPerSequentialRead = 32;

std::string make_file_name(const IdFile& id_file) {
  return make_id_file_stem(id_file) + (id_file.is_evicted ? ".evicted" : ".ids");
}

// Returns null unless make_file_name produces `name`.
IdFilePointer parse_file_name(std::string_view name) {
  const IdFilePointer id_file = parse_id_file_stem(name.substr(0, name.find('.')), name.ends_with(".evicted"));
  return id_file && make_file_name(*id_file) == name ? id_file : nullptr;
}

bool is_in_slice(const IdLocation& location, IdSlice slice) {
  return select_id_slice(slice.story, slice.bit_count, location.get_fingerprint()) == slice;
}

std::string encode_slice(std::span<const IdLocation> locations, IdSlice slice) {
  std::string bytes;
  bytes.reserve(locations.size_bytes());
  for (const IdLocation& location : locations) {
    if (is_in_slice(location, slice)) bytes.append(view_bytes(location));
  }
  return bytes;
}

std::vector<IdLocation> sort_section_locations(const IdFileDirectory::Draft& draft) {
  std::vector<IdLocation> locations;
  for (const auto& section : draft.sections) {
    std::ranges::copy_if(*section, std::back_inserter(locations),
                         [&](const IdLocation& location) { return is_in_slice(location, draft.slice); });
  }
  std::ranges::sort(locations);
  return locations;
}

// Returns the input with the lowest location, or null if all have ended.
IdFileCursor* select_next_input(std::vector<IdFileCursor>& inputs) {
  IdFileCursor* selected = nullptr;
  const IdLocation* lowest = nullptr;
  for (IdFileCursor& input : inputs) {
    const IdLocation* location = input.get_location();
    if (location == nullptr || (lowest != nullptr && *lowest <= *location)) continue;
    selected = &input;
    lowest = location;
  }
  return selected;
}

Result<void> merge_inputs(std::vector<IdFileCursor> inputs, PendingIdFile& output) {
  while (IdFileCursor* input = select_next_input(inputs)) {
    if (auto added = output.add_location(*input->get_location()); !added) return added;
    input->advance_position();
  }
  for (const IdFileCursor& input : inputs) {
    if (auto status = input.get_status(); !status) return status;
  }
  return {};
}

}  // namespace

std::string IdFileDirectory::make_path(const IdFile& id_file) const { return path_ + "/" + make_file_name(id_file); }

IdFileCursor IdFileDirectory::open_cursor(const IdFile& id_file, size_t blocks_per_read) const {
  if (id_file.buffered_locations) return IdFileCursor(*id_file.buffered_locations);
  STORYLOG_CHECK(!id_file.needs_archive(), "id file {} is evicted", make_id_file_stem(id_file));
  if (id_file.is_evicted) return IdFileCursor(std::vector<IdLocation>());
  return {id_file, file_system_.open_file(make_path(id_file), OpenMode::kRead), blocks_per_read};
}

std::vector<IdFilePointer> IdFileDirectory::load_files() const {
  std::vector<IdFilePointer> id_files;
  const auto names = file_system_.list_directory(path_);
  if (!names) return id_files;
  for (const std::string& name : *names) {
    if (IdFilePointer id_file = parse_file_name(name)) {
      id_files.push_back(std::move(id_file));
    } else {
      std::ignore = file_system_.remove_file(path_ + "/" + name);
    }
  }
  return id_files;
}

Result<void> IdFileDirectory::create_directory() const {
  if (has_directory_) return {};
  Result<void> created = file_system_.create_directories(path_);
  has_directory_ = created.has_value();
  return created;
}

void IdFileDirectory::record_evicted_file(const IdFile& id_file) const {
  if (create_directory()) std::ignore = file_system_.open_file(make_path(id_file), OpenMode::kTruncate);
}

Result<std::string> IdFileDirectory::read_blocks(const IdFile& id_file, uint64_t first_index,
                                                 uint64_t block_count) const {
  std::string bytes(block_count * kIdBlockBytes, '\0');
  const Result<std::shared_ptr<File>> file = file_system_.open_file(make_path(id_file), OpenMode::kRead);
  if (!file && file.error().code != ErrorCode::kNotFound) return file.error();
  const Result<void> read = file ? (*file)->read(first_index * kIdBlockBytes, bytes) : file.error();
  std::vector<IdLocation> locations;
  const Result<bool> decoded = read ? decode_id_blocks(id_file, first_index, bytes, locations) : read.error();
  if (decoded) return bytes;
  id_file.is_damaged = true;
  return decoded.error();
}

void IdFileDirectory::remove_file(const IdFile& id_file) const {
  std::ignore = file_system_.remove_file(make_path(id_file));
}

Result<IdFilePointer> IdFileDirectory::write_file(const Draft& draft, uint64_t reserve_bytes) const {
  std::vector<IdLocation> locations = sort_section_locations(draft);
  uint64_t max_id_count = locations.size();
  std::vector<IdFileCursor> inputs;
  inputs.emplace_back(std::move(locations));
  for (const IdFilePointer& input : draft.id_files) {
    inputs.push_back(open_cursor(*input, kBlocksPerSequentialRead));
    max_id_count += input->id_count;
  }
  PendingIdFile file(*this, draft.slice, draft.range, draft.nonce);
  const Result<void> created = file.create_file(max_id_count, reserve_bytes);
  return file.finish_file(created ? merge_inputs(std::move(inputs), file) : created);
}

IdFilePointer IdFileDirectory::buffer_file(const Draft& draft) {
  std::vector<IdLocation> locations = sort_section_locations(draft);
  for (const IdFilePointer& input : draft.id_files) {
    std::vector<IdLocation> merged;
    merged.reserve(locations.size() + input->id_count);
    std::ranges::set_union(locations, input->buffered_locations.value(), std::back_inserter(merged));
    locations = std::move(merged);
  }
  std::erase_if(locations, [&](const IdLocation& location) { return !draft.range.contains(location.timestamp); });
  const auto id_file = std::make_shared<IdFile>();
  id_file->slice = draft.slice;
  id_file->range = draft.range;
  id_file->nonce = draft.nonce;
  id_file->id_count = locations.size();
  id_file->block_count = 1;
  id_file->buffered_locations = std::move(locations);
  return id_file;
}

Result<IdFilePage> IdFileDirectory::read_page(const IdFile& id_file, IdSlice slice, uint64_t block_index,
                                              size_t block_count) const {
  if (id_file.buffered_locations) return IdFilePage{encode_slice(*id_file.buffered_locations, slice), 1};
  IdFileCursor cursor = open_cursor(id_file, block_count);
  const std::span<const IdLocation> locations = cursor.read_locations_at(block_index);
  if (auto status = cursor.get_status(); !status) return status.error();
  return IdFilePage{encode_slice(locations, slice), cursor.get_next_block_index()};
}

Result<void> IdFileDirectory::find_keys(const IdFile& id_file, std::span<const IdKey> keys,
                                        std::vector<IdLocation>& matches) const {
  if (id_file.buffered_locations) {
    const std::vector<IdLocation>& locations = *id_file.buffered_locations;
    for (const IdKey key : keys) {
      auto location = std::ranges::lower_bound(locations, key, {}, &IdLocation::key);
      for (; location != locations.end() && location->key == key; ++location) matches.push_back(*location);
    }
    return {};
  }
  IdFileCursor cursor = open_cursor(id_file, 1);
  for (const IdKey key : keys) {
    cursor.seek_key(key);
    for (; cursor.get_location() != nullptr && cursor.get_location()->key == key; cursor.advance_position())
      matches.push_back(*cursor.get_location());
  }
  return cursor.get_status();
}

Result<IdFilterPart> IdFileDirectory::build_filter_part(std::span<const IdFilePointer> id_files, uint32_t block_count,
                                                        uint32_t part_index) const {
  IdFilterPart part(count_filter_part_blocks(block_count, part_index));
  if (part.empty())
    return make_error(ErrorCode::kInvalidArgument, "block_count={} has no part_index={}", block_count, part_index);
  const uint64_t first_index = part_index * kBlocksPerFilterPart;
  for (const IdFilePointer& id_file : id_files) {
    IdFileCursor cursor = open_cursor(*id_file, kBlocksPerSequentialRead);
    for (cursor.seek_key((first_index << 32) / block_count << 32); cursor.get_location() != nullptr;
         cursor.advance_position()) {
      const IdFilterProbe probe(cursor.get_location()->key);
      const size_t index = get_filter_block_index(probe.get_key(), block_count);
      if (index >= first_index + part.size()) break;
      if (index >= first_index) probe.add_to_block(part[index - first_index]);
    }
    if (auto status = cursor.get_status(); !status) return status.error();
  }
  return part;
}

PendingIdFile::PendingIdFile(const IdFileDirectory& directory, IdSlice slice, TimeRange range, uint64_t nonce)
    : directory_(directory), temporary_path_(fmt::format("{}/{:016x}.tmp", directory.path_, nonce)) {
  id_file_->slice = slice;
  id_file_->range = range;
  id_file_->nonce = nonce;
}

Result<void> PendingIdFile::create_file(uint64_t max_id_count, uint64_t reserve_bytes) {
  FileSystem& file_system = directory_.file_system_;
  if (auto created = directory_.create_directory(); !created) return created;
  const Result<DiskSpace> space = file_system.get_disk_space(directory_.path_);
  if (!space) return space.error();
  if (space->available_bytes < reserve_bytes + max_id_count * sizeof(IdLocation) * 5 / 4) {
    return make_error(ErrorCode::kOverloaded, "the disk has no room for {} ids: available_bytes={}", max_id_count,
                      space->available_bytes);
  }
  Result<std::shared_ptr<File>> file = file_system.open_file(temporary_path_, OpenMode::kTruncate);
  if (!file) return file.error();
  file_ = std::move(*file);
  id_file_->id_count = max_id_count;
  writer_.emplace(*id_file_, *file_);
  return {};
}

Result<void> PendingIdFile::add_location(const IdLocation& location) {
  if (directory_.is_cancelled_) return Error{ErrorCode::kUnavailable, "the merger is stopping"};
  if (previous_location_ && location.key < previous_location_->key)
    return make_error(ErrorCode::kDataLoss, "the id key {:x} follows {:x}", location.key, previous_location_->key);
  if (!id_file_->range.contains(location.timestamp) || std::exchange(previous_location_, location) == location)
    return {};
  return writer_.value().add_location(location);
}

Result<void> PendingIdFile::add_page(std::string_view location_bytes) {
  if (location_bytes.size() % sizeof(IdLocation) != 0)
    return make_error(ErrorCode::kDataLoss, "a page of id locations has {} bytes", location_bytes.size());
  for (size_t offset = 0; offset < location_bytes.size(); offset += sizeof(IdLocation)) {
    if (auto added = add_location(load_value<IdLocation>(location_bytes.data() + offset)); !added) return added;
  }
  return {};
}

Result<IdFilePointer> PendingIdFile::finish_file(Result<void> status) {
  FileSystem& file_system = directory_.file_system_;
  if (status) status = writer_.value().finish_file();
  writer_.reset();
  file_.reset();
  if (status) status = file_system.rename_file(temporary_path_, directory_.make_path(*id_file_));
  if (status && !id_file_->is_small()) status = file_system.sync_directory(directory_.path_);
  if (status) return IdFilePointer(id_file_);
  std::ignore = file_system.remove_file(temporary_path_);
  directory_.remove_file(*id_file_);
  return status.error();
}

}  // namespace storylog
