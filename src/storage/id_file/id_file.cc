#include "storage/id_file/id_file.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "core/format.h"

namespace storylog {
namespace {

struct BlockHeader {
  uint64_t checksum = 0;
  uint64_t id_count = 0;
};

constexpr size_t kMaxIdsPerBlock = (kIdBlockBytes - sizeof(BlockHeader)) / sizeof(IdLocation);
constexpr size_t kMeanIdsPerBlock = (kMaxIdsPerBlock + 1) * 7 / 8;
constexpr size_t kWriteBufferBytes = 8 * kMiB;
constexpr uint64_t kSmallIdFileIdCount = 16384;
constexpr Duration kSmallIdFileDuration = 2min;

uint64_t compute_block_checksum(const IdFile& id_file, uint64_t block_index, std::string_view locations) {
  return compute_hash64(locations, id_file.nonce + block_index);
}

}  // namespace

bool IdFile::is_small() const {
  return !is_evicted && id_count < kSmallIdFileIdCount && range.end - range.start < kSmallIdFileDuration;
}

std::string make_id_file_stem(const IdFile& id_file) {
  return fmt::format("{:016x}-{:x}-{:x}-{:016x}-{:016x}-{:016x}-{:x}-{:x}-{:x}", id_file.slice.story.value,
                     id_file.slice.bit_count, id_file.slice.index, get_nanoseconds(id_file.range.start),
                     get_nanoseconds(id_file.range.end), id_file.nonce, id_file.id_count, id_file.home_block_count,
                     id_file.block_count);
}

std::shared_ptr<IdFile> parse_id_file_stem(std::string_view stem, bool is_evicted) {
  auto parse_field = [remainder = stem]() mutable {
    uint64_t value = 0;
    const size_t digit_count = std::from_chars(remainder.begin(), remainder.end(), value, 16).ptr - remainder.begin();
    remainder.remove_prefix(std::min(remainder.size(), digit_count + 1));
    return value;
  };
  const auto id_file = std::make_shared<IdFile>();
  id_file->slice = {StoryId{parse_field()}, static_cast<uint8_t>(parse_field()), static_cast<uint8_t>(parse_field())};
  id_file->range = {Timestamp(Duration(parse_field())), Timestamp(Duration(parse_field()))};
  for (uint64_t* field : {&id_file->nonce, &id_file->id_count, &id_file->home_block_count, &id_file->block_count})
    *field = parse_field();
  id_file->is_evicted = is_evicted;
  return id_file->slice.is_valid() && make_id_file_stem(*id_file) == stem ? id_file : nullptr;
}

uint64_t get_home_block_index(const IdFile& id_file, IdKey key) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(key) * id_file.home_block_count >> 64);
}

Result<bool> decode_id_blocks(const IdFile& id_file, uint64_t first_index, std::string_view bytes,
                              std::vector<IdLocation>& locations) {
  BlockHeader header;
  for (uint64_t index = first_index; bytes.size() >= kIdBlockBytes; ++index, bytes.remove_prefix(kIdBlockBytes)) {
    header = load_value<BlockHeader>(bytes.data());
    const std::string_view content = bytes.substr(sizeof header, header.id_count * sizeof(IdLocation));
    if (header.id_count > kMaxIdsPerBlock || header.checksum != compute_block_checksum(id_file, index, content))
      return make_error(ErrorCode::kDataLoss, "block {} has a wrong checksum", index);
    const size_t location_count = locations.size();
    locations.resize(location_count + header.id_count);
    content.copy(reinterpret_cast<char*>(locations.data() + location_count), content.size());
  }
  return header.id_count == kMaxIdsPerBlock;
}

std::span<const IdFilePointer> plan_id_file_compaction(std::span<const IdFilePointer> id_files, double growth_factor) {
  size_t input_count = 0;
  double newer_id_count = 0;
  for (size_t count = 1; count <= id_files.size(); ++count) {
    const auto id_count = static_cast<double>(id_files[id_files.size() - count]->id_count);
    if (count > 1 && (id_count < kSmallIdFileIdCount || newer_id_count >= growth_factor * id_count))
      input_count = count;
    newer_id_count += id_count;
  }
  return id_files.last(input_count);
}

IdFileCursor::IdFileCursor(const IdFile& id_file, Result<std::shared_ptr<File>> file, size_t blocks_per_read)
    : id_file_(&id_file), file_(std::move(file)), blocks_per_read_(blocks_per_read) {
  if (!file_ && file_.error().code == ErrorCode::kNotFound) id_file.is_damaged = true;
}

void IdFileCursor::seek_key(IdKey key) {
  if (id_file_ != nullptr && get_home_block_index(*id_file_, key) >= next_block_index_) {
    next_block_index_ = get_home_block_index(*id_file_, key);
    position_ = locations_.size();
  }
  while (get_location() != nullptr && locations_[position_].key < key)
    position_ = std::ranges::lower_bound(locations_, key, {}, &IdLocation::key) - locations_.begin();
}

std::span<const IdLocation> IdFileCursor::read_locations_at(uint64_t block_index) {
  next_block_index_ = block_index;
  read_blocks();
  position_ = locations_.size();
  return locations_;
}

bool IdFileCursor::read_blocks() {
  locations_.clear();
  position_ = 0;
  while (locations_.empty() && id_file_ != nullptr && file_ && next_block_index_ < id_file_->block_count) {
    buffer_.resize(std::min(blocks_per_read_, id_file_->block_count - next_block_index_) * kIdBlockBytes);
    const Result<void> read = (*file_)->read(next_block_index_ * kIdBlockBytes, buffer_);
    const Result<bool> result =
        read ? decode_id_blocks(*id_file_, next_block_index_, buffer_, locations_) : read.error();
    next_block_index_ += buffer_.size() / kIdBlockBytes;
    if (result) continue;
    id_file_->is_damaged = true;
    file_ = result.error();
  }
  return !locations_.empty();
}

IdFileWriter::IdFileWriter(IdFile& id_file, File& file)
    : id_file_(id_file), file_(file), is_synced_(!id_file.is_small()) {
  id_file.home_block_count = std::exchange(id_file.id_count, 0) / kMeanIdsPerBlock + 1;
}

Result<void> IdFileWriter::add_location(const IdLocation& location) {
  const uint64_t home_index = get_home_block_index(id_file_, location.key);
  while (id_file_.block_count < home_index || block_locations_.size() == kMaxIdsPerBlock) {
    if (auto finished = finish_block(); !finished) return finished;
  }
  block_locations_.push_back(location);
  ++id_file_.id_count;
  return {};
}

Result<void> IdFileWriter::finish_file() {
  const Result<void> finished = block_locations_.empty() ? Result<void>() : finish_block();
  return !finished || buffer_.empty() ? finished : write_buffer();
}

Result<void> IdFileWriter::finish_block() {
  const std::string_view content = view_array<IdLocation>(block_locations_);
  const BlockHeader header{compute_block_checksum(id_file_, id_file_.block_count++, content), block_locations_.size()};
  buffer_.append(view_bytes(header)).append(content).append(kIdBlockBytes - sizeof header - content.size(), '\0');
  block_locations_.clear();
  return buffer_.size() < kWriteBufferBytes ? Result<void>() : write_buffer();
}

Result<void> IdFileWriter::write_buffer() {
  const uint64_t offset = id_file_.block_count * kIdBlockBytes - buffer_.size();
  Result<void> written =
      is_synced_ ? file_.write_paced(offset, buffer_) : file_.write(offset, std::array{std::string_view(buffer_)});
  buffer_.clear();
  return written;
}

}  // namespace storylog
