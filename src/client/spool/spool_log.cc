#include "client/spool/spool_log.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "client/spool/spool_io.h"
#include "core/hash.h"
#include "core/logging.h"
#include "core/units.h"

namespace storylog::client {
namespace {

constexpr uint64_t kSegmentBytes = 2 * kMiB;

}  // namespace

std::string get_spool_name_prefix(std::string_view story_path) {
  return fmt::format("{:016x}", compute_hash64(story_path));
}

SpoolLog::SpoolLog(std::string directory, std::string story_path, uint64_t previous_sequence)
    : directory_(std::move(directory)), header_{std::move(story_path)}, sequence_(previous_sequence) {}

SpoolLog::SpoolLog(std::string directory, const std::string& name, SpoolHeader header)
    : directory_(std::move(directory)),
      header_(std::move(header)),
      base_path_(directory_ + "/" + name),
      sent_offset_(header_.sent_offset),
      end_offset_(header_.sent_offset) {}

void SpoolLog::add_segment(uint64_t start_offset, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  segments_[start_offset] = start_offset + size_bytes;
  end_offset_ = std::max(end_offset_.load(), start_offset + size_bytes);
}

Result<SpoolLog::Acquisition> SpoolLog::try_acquire() {
  const std::string path = get_header_path();
  Result<std::unique_ptr<LockFile>> file = LockFile::open_file(path, 0);
  if (!file && file.error().code == ErrorCode::kNotFound) return Acquisition::kRemoved;
  if (!file) return file.error();
  const Result<bool> is_locked = (*file)->try_lock(SpoolLock::kSender);
  if (!is_locked) return is_locked.error();
  if (::access(path.c_str(), F_OK) != 0) return Acquisition::kRemoved;
  const Result<SpoolHeader> header = read_spool_header((*file)->get_descriptor(), path);
  if (!header) return header.error();
  const std::lock_guard lock(mutex_);
  end_offset_ = std::max(end_offset_.load(), header->sent_offset);
  const bool has_advanced = header->sent_offset > sent_offset_;
  if (has_advanced) sent_offset_ = header->sent_offset;
  if (!*is_locked) return has_advanced ? Acquisition::kAdvancing : Acquisition::kBusy;
  header_file_ = std::move(*file);
  return Acquisition::kAcquired;
}

StoryId SpoolLog::get_story_id() const {
  const std::lock_guard lock(mutex_);
  return header_.story;
}

std::string SpoolLog::get_header_path() const {
  const std::lock_guard lock(mutex_);
  return base_path_ + std::string(kSpoolHeaderSuffix);
}

std::string SpoolLog::get_refusal_path() const {
  return fmt::format("{}/{}.refused.jsonl", directory_, get_spool_name_prefix(get_story_path()));
}

std::string SpoolLog::get_segment_path(uint64_t start_offset) const {
  return fmt::format("{}.{:016x}{}", base_path_, start_offset, kSpoolSegmentSuffix);
}

uint64_t SpoolLog::get_unsent_bytes() const {
  const uint64_t sent_offset = sent_offset_;  // Read first, since both offsets may rise.
  return end_offset_ - sent_offset;
}

// The header gets its name only once it is locked, so that nobody takes its writer for one that has ended.
Result<void> SpoolLog::create_header() {
  sequence_ = std::max<uint64_t>(sequence_ + 1, get_nanoseconds(std::chrono::system_clock::now()));
  base_path_ = fmt::format("{}/{}-{:016x}-{:08x}", directory_, get_spool_name_prefix(get_story_path()), sequence_,
                           std::random_device()());
  const std::string temporary_path = base_path_ + ".new";
  const std::string path = base_path_ + std::string(kSpoolHeaderSuffix);
  // A cleaner of scratch space may have removed the directory while it was empty.
  if (auto created = create_spool_directory(directory_); !created) return created;
  Result<std::unique_ptr<LockFile>> file = LockFile::open_file(temporary_path, O_CREAT | O_EXCL);
  if (!file) return file.error();
  header_file_ = std::move(*file);
  const Result<bool> is_locked = header_file_->try_lock(SpoolLock::kWriter);
  Result<void> created = is_locked ? write_header() : is_locked.error();
  if (created && ::rename(temporary_path.c_str(), path.c_str()) != 0) created = make_errno_error("create", path);
  if (!created) {
    ::unlink(temporary_path.c_str());
    header_file_.reset();
  }
  return created;
}

Result<void> SpoolLog::write_header() {
  header_.sent_offset = sent_offset_;
  if (write_bytes(header_file_->get_descriptor(), encode_spool_header(header_), 0)) return {};
  return make_errno_error("write to the spool", directory_);
}

Result<void> SpoolLog::create_segment() {
  if (!header_file_) {
    if (auto created = create_header(); !created) return created;
  }
  const std::string path = get_segment_path(end_offset_);
  open_segment_ = FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!open_segment_) return make_errno_error("create", path);
  segments_[end_offset_] = end_offset_;
  return {};
}

Result<void> SpoolLog::append_event(const EventView& event) {
  const std::lock_guard lock(mutex_);
  if (!open_segment_) {
    if (auto created = create_segment(); !created) return created;
  }
  auto& [start_offset, end_offset] = *segments_.rbegin();
  encode_spool_frame(event, end_offset, frame_);
  if (!write_bytes(open_segment_.get(), frame_, end_offset - start_offset)) {
    const Error error = make_errno_error("write to the spool", directory_);
    std::ignore = ::ftruncate(open_segment_.get(), static_cast<off_t>(end_offset - start_offset));
    open_segment_ = {};  // Lets a full disk regain the segment's space.
    remove_sent_segments();
    return error;
  }
  end_offset += frame_.size();
  end_offset_ = end_offset;
  if (end_offset - start_offset >= kSegmentBytes) open_segment_ = {};
  return {};
}

Result<SpoolChunk> SpoolLog::read_chunk(uint64_t offset) {
  std::unique_lock lock(mutex_);
  const auto segment = std::ranges::find_if(segments_, [&](const auto& entry) { return entry.second > offset; });
  STORYLOG_CHECK(segment != segments_.end(), "offset={} is not below end_offset={}", offset, end_offset_.load());
  const auto [start_offset, end_offset] = *segment;
  const std::string path = get_segment_path(start_offset);
  // The open segment stays readable even if the directory was removed.
  const bool is_open = open_segment_ && std::next(segment) == segments_.end();
  const FileDescriptor file(is_open ? ::fcntl(open_segment_.get(), F_DUPFD_CLOEXEC, 0)
                                    : ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!file && errno != ENOENT) return make_errno_error("open", path);
  lock.unlock();

  const uint64_t read_offset = std::max(offset, start_offset);
  std::string bytes(file ? end_offset - read_offset : 0, '\0');
  if (!read_bytes(file.get(), bytes, read_offset - start_offset)) return make_errno_error("read", path);
  SpoolChunk chunk = decode_spool_frames(SharedBytes(std::move(bytes)), read_offset);
  chunk.damaged_bytes += end_offset - offset - chunk.bytes.size();  // A file is missing or was truncated.
  chunk.end_offset = end_offset;
  if (end_offset < end_offset_) chunk.damaged_bytes += std::exchange(chunk.torn_bytes, 0);
  if (chunk.damaged_bytes > 0 && file) {
    std::error_code error;
    std::filesystem::copy_file(path, path + ".damaged", std::filesystem::copy_options::overwrite_existing, error);
    if (error) return make_error(ErrorCode::kDataLoss, "cannot copy the damaged file {}: {}", path, error.message());
  }
  return chunk;
}

Result<void> SpoolLog::save_refusals(std::string_view lines) const {
  const std::string path = get_refusal_path();
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file || !write_bytes(file.get(), lines, 0) || ::fsync(file.get()) != 0) return make_errno_error("write", path);
  return {};
}

void SpoolLog::save_story_id(StoryId story) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(header_.story, story) != story && header_file_) std::ignore = write_header();
}

void SpoolLog::save_sent_offset(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  STORYLOG_CHECK(sent_offset_ < offset && offset <= end_offset_);
  sent_offset_ = offset;
  std::ignore = write_header();
  remove_sent_segments();
}

void SpoolLog::remove_sent_segments() {
  while (segments_.size() > (open_segment_ ? 1U : 0U) && segments_.begin()->second <= sent_offset_) {
    ::unlink(get_segment_path(segments_.begin()->first).c_str());
    segments_.erase(segments_.begin());
  }
}

Result<void> SpoolLog::sync_files() {
  std::vector<std::string> paths{get_header_path(), directory_};
  std::unique_lock lock(mutex_);
  const uint64_t target_offset = end_offset_;
  if (std::max(synced_offset_, sent_offset_.load()) == target_offset) return {};
  for (const auto& [start_offset, end_offset] : segments_) {
    if (end_offset > std::max(synced_offset_, sent_offset_.load())) paths.push_back(get_segment_path(start_offset));
  }
  lock.unlock();
  for (const std::string& path : paths) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || ::fsync(file.get()) != 0) return make_errno_error("sync", path);
  }
  synced_offset_ = target_offset;
  return {};
}

bool SpoolLog::try_remove_files() {
  const std::lock_guard lock(mutex_);
  if (sent_offset_ < end_offset_) return false;
  open_segment_ = {};
  remove_sent_segments();
  if (header_file_) ::unlink((base_path_ + std::string(kSpoolHeaderSuffix)).c_str());
  header_file_.reset();
  return true;
}

void SpoolLog::release_locks() {
  const std::lock_guard lock(mutex_);
  open_segment_ = {};
  header_file_.reset();
}

}  // namespace storylog::client
