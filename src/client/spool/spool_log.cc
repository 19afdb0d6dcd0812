#include "client/spool/spool_log.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "client/spool/spool_io.h"
#include "core/hash.h"
#include "core/logging.h"

namespace storylog::client {
namespace {

// A network file system may recover from an I/O error. After this many, the unreadable pages count as damaged.
constexpr int kMaxReadFailureCount = 8;
constexpr size_t kMaxOriginBytes = 64 * kKiB;
constexpr std::string_view kDamagedSuffix = ".damaged";
// A header is rewritten for a higher id horizon only if that gains this much.
constexpr Duration kIdHorizonResolution = 100ms;

std::string make_refusal_base_path(const std::string& directory, std::string_view story_path) {
  return fmt::format("{}/{}", directory, get_spool_name_prefix(story_path));
}

bool is_missing(const std::string& path, int directory = AT_FDCWD) {
  return ::faccessat(directory, path.c_str(), F_OK, 0) != 0 && errno == ENOENT;
}

bool create_empty_file(const std::string& path) {
  return static_cast<bool>(FileDescriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600)));
}

Error make_sync_error(const std::string& path) {
  const bool lacks_descriptor = errno == EMFILE || errno == ENFILE;
  return {lacks_descriptor ? ErrorCode::kUnavailable : ErrorCode::kDataLoss, make_errno_error("sync", path).message};
}

struct SyncError : Error {
  bool is_write_failure = false;  // Otherwise the file could not be opened, or was removed.
};

using SyncResult = Result<void, SyncError>;

SyncResult sync_path(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) return SyncError{make_sync_error(path), static_cast<bool>(file)};
  return {};
}

// Syncs the names in `directory`. A log without the file `synced_marker_path` was never synced, so the directory itself
// may be new.
SyncResult sync_names(const std::string& directory, const std::string& synced_marker_path) {
  if (const SyncResult synced = sync_path(directory); !synced) return synced;
  if (::access(synced_marker_path.c_str(), F_OK) == 0 || sync_ancestor_directories(directory)) return {};
  const bool is_write_failure = errno != ENOENT && errno != EMFILE && errno != ENFILE;
  return SyncError{make_sync_error(directory), is_write_failure};
}

// Fails if the file has lost its name, since no sender would find it.
SyncResult sync_open_file(const LockFile& file, const std::string& path) {
  if (::fdatasync(file.get_descriptor()) != 0) return SyncError{make_sync_error(path), /*is_write_failure=*/true};
  if (file.is_unlinked() && ::access(path.c_str(), F_OK) != 0) return SyncError{make_sync_error(path)};
  return {};
}

Result<void> convert_sync_result(const SyncResult& result) {
  return result ? Result<void>() : static_cast<const Error&>(result.error());
}

// A log releases its descriptors only once it is sent, so the logs must leave some for the connections. The kernel
// assigns the lowest free number.
Result<void> check_descriptor_reserve(const LockFile& file, const std::string& path) {
  constexpr size_t kLimitDivisor = 8;
  const size_t limit = get_descriptor_limit();
  const size_t reserved_count = std::min(kReservedDescriptorCount, limit / kLimitDivisor);
  if (static_cast<size_t>(file.get_descriptor()) < limit - reserved_count) return {};
  return make_error(ErrorCode::kUnavailable,
                    "cannot open {}: Too many open files; the last {} of {} descriptors are reserved for connections",
                    path, reserved_count, limit);
}

}  // namespace

std::string get_spool_name_prefix(std::string_view story_path) {
  return fmt::format("{:016x}", compute_hash64(story_path));
}

SpoolLog::SpoolLog(std::string directory, std::string story_path, uint64_t previous_sequence,
                   std::optional<ClaimHolder> claim)
    : directory_(std::move(directory)),
      has_ended_(false),
      header_{.story_path = std::move(story_path), .claim = std::move(claim)},
      refusal_file_(make_refusal_base_path(directory_, header_.story_path), header_.story_path),
      sequence_(previous_sequence) {}

SpoolLog::SpoolLog(std::string directory, const EndedLogFiles& files)
    : directory_(std::move(directory)),
      listed_directory_(files.directory),
      may_have_synced_events_(files.may_have_synced_events),
      has_ended_(true),
      header_(files.header),
      refusal_file_(make_refusal_base_path(directory_, header_.story_path), header_.story_path),
      sequence_(files.sequence),
      base_path_(directory_ + "/" + files.name),
      marker_offset_(files.marker_offset),
      sent_offset_(header_.sent_offset),
      synced_offset_(header_.synced_offset) {
  // A power loss leaves unsynced segments empty.
  uint64_t end_offset = std::max(header_.sent_offset, synced_offset_);
  for (const auto& [start_offset, size_bytes] : files.segment_sizes) {
    if (size_bytes > 0) end_offset = std::max(end_offset, start_offset + size_bytes);
  }
  end_offset_ = end_offset;
  // Each segment should extend to the next one, whatever size its file has.
  for (const auto& [start_offset, size_bytes] : files.segment_sizes) {
    const auto next = files.segment_sizes.upper_bound(start_offset);
    segments_[start_offset].end_offset =
        next == files.segment_sizes.end() ? end_offset : std::min(end_offset, next->first);
  }
}

std::shared_ptr<SpoolLog> SpoolLog::create_successor(uint64_t previous_sequence) const {
  const std::lock_guard lock(mutex_);
  auto successor =
      std::make_shared<SpoolLog>(directory_, header_.story_path, std::max(sequence_, previous_sequence), header_.claim);
  successor->header_.story = header_.story;
  successor->origin_ = origin_;
  successor->sent_offset_ = successor->end_offset_ = end_offset_.load();
  return successor;
}

// Updates `base_path_` if the directory was renamed since the listing.
void SpoolLog::locate_listed_directory() {
  const std::filesystem::path path = base_path_;
  if (listed_directory_->has_path(path.parent_path() / ".")) return;
  const std::filesystem::path directory = listed_directory_->find_current_path();
  if (listed_directory_->has_path(directory)) base_path_ = directory / path.filename();
}

// Returns whether `directory_` has a header with this ended log's name, other than the acquired or listed one.
bool SpoolLog::has_copy() const {
  const std::string path =
      fmt::format("{}/{}{}", directory_, std::filesystem::path(base_path_).filename().string(), kSpoolHeaderSuffix);
  if (!has_ended_ || is_copy_ignored_) return false;
  const bool is_other_file = header_file_ ? !header_file_->has_path(path) : is_listed_header_missing();
  return is_other_file && ::access(path.c_str(), F_OK) == 0;
}

void SpoolLog::ignore_copy() {
  const std::lock_guard lock(mutex_);
  is_copy_ignored_ = true;
  needs_copy_ = false;
}

bool SpoolLog::is_listed_header_missing() const {
  const std::filesystem::path path = base_path_ + std::string(kSpoolHeaderSuffix);
  return is_missing(path.filename(), listed_directory_->get_descriptor());
}

// Fails if the header of a log that is not acquired was removed, unless another sender has sent the log.
Result<void> SpoolLog::check_listed_header() const {
  if (get_unsent_bytes() == 0 || !is_listed_header_missing()) return {};
  const std::filesystem::path path = base_path_ + std::string(kSpoolHeaderSuffix);
  const std::string name = path.stem();
  for (const std::string& final_name :
       {name + std::string(kSpoolDoneSuffix), path.filename().string() + std::string(kDamagedSuffix)}) {
    if (::faccessat(listed_directory_->get_descriptor(), final_name.c_str(), F_OK, 0) == 0) return {};
    // The directory may have been replaced by a copy, which another sender has finished.
    if (::access(fmt::format("{}/{}", directory_, final_name).c_str(), F_OK) == 0) return {};
  }
  return make_error(ErrorCode::kOutcomeUnknown,
                    "{} was removed or moved, so its events are lost unless another process had sent them",
                    path.string());
}

Result<SpoolLog::Acquisition> SpoolLog::classify_missing_header() {
  const std::filesystem::path path = base_path_ + std::string(kSpoolHeaderSuffix);
  const bool is_header_missing = is_listed_header_missing();
  needs_copy_ = has_copy();
  if (needs_copy_) return make_error(ErrorCode::kUnavailable, "{} was replaced by a copy", path.string());
  if (auto checked = check_listed_header(); !checked) return checked.error();
  if (is_header_missing) return Acquisition::kRemoved;
  const bool can_retry = listed_directory_->has_path(listed_directory_->find_current_path());
  return make_error(can_retry ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                    "cannot open {}: its directory was renamed", path.string());
}

Result<SpoolLog::Acquisition> SpoolLog::try_acquire() {
  const std::lock_guard lock(mutex_);
  locate_listed_directory();
  if (is_listed_header_missing()) return classify_missing_header();
  const std::string path = base_path_ + std::string(kSpoolHeaderSuffix);
  Result<std::unique_ptr<LockFile>> file = LockFile::open_file(path, 0);
  if (!file && file.error().code == ErrorCode::kNotFound) return classify_missing_header();
  if (!file) return file.error();
  if (auto owned = check_file_owner((*file)->get_descriptor(), path); !owned) return owned.error();
  const Result<bool> is_locked = (*file)->try_lock(SpoolLock::kSender);
  if (!is_locked) return is_locked.error();
  if (::access(path.c_str(), F_OK) != 0) return classify_missing_header();
  const Result<SpoolHeader> header = read_spool_header((*file)->get_descriptor(), path);
  if (!header && header.error().code != ErrorCode::kDataLoss) return header.error();
  const bool has_advanced = header && header->sent_offset > sent_offset_;
  if (header) {
    header_.story = header->story;
    header_.synced_offset = header->synced_offset;
    header_.id_horizon = header->id_horizon;
    header_.attempt_limit = header->attempt_limit;
    end_offset_ = std::max({end_offset_.load(), header->sent_offset, header->synced_offset});
    if (has_advanced) sent_offset_ = header->sent_offset;
  }
  if (!*is_locked) return has_advanced ? Acquisition::kAdvancing : Acquisition::kBusy;
  header_file_ = std::move(*file);
  ++header_change_count_;  // An earlier sender may have left a change unsynced.
  refusal_file_.release_retained_segments();
  const Result<std::string> origin = read_file_start(base_path_ + std::string(kSpoolOriginSuffix), kMaxOriginBytes);
  std::tie(origin_, original_file_id_) = decode_spool_origin(origin ? *origin : "");
  if (original_file_id_ != 0 && original_file_id_ != compute_file_id(header_file_->get_descriptor()) &&
      !original_horizon_)
    original_horizon_ = header_.id_horizon != Timestamp() ? header_.id_horizon : Timestamp(Duration(sequence_));
  if (!header) {
    // The kernel writes files back in any order, so a power loss can keep the segments and not their header.
    std::string bytes(kKiB, '\0');
    if (may_have_synced_events_ || !read_bytes(header_file_->get_descriptor(), bytes, 0) || !is_unwritten_header(bytes))
      header_result_ = header.error();
    header_.attempt_limit = kNoAttemptLimit;  // No sender can record its attempts in a damaged header.
  }
  if (is_cached_limit(header_.attempt_limit)) {
    header_.attempt_limit = decode_cached_limit(*header, find_cache_id(header_file_->get_descriptor()));
    std::ignore = write_header();  // This sender's attempts would outdate the writer's value.
  }
  attempted_offset_ = std::min(header_.attempt_limit, end_offset_.load());
  for (const auto& [start_offset, segment] : segments_) {
    const std::string retained_path = get_file_path(start_offset, kSpoolRetainedSuffix);
    if (::access(retained_path.c_str(), F_OK) == 0) refusal_file_.add_retained_segment(retained_path, start_offset);
  }
  return Acquisition::kAcquired;
}

Result<void> SpoolLog::check_header() const {
  const std::lock_guard lock(mutex_);
  return header_result_;
}

Result<void> SpoolLog::check_refusals() const {
  const std::lock_guard lock(mutex_);
  return refusal_result_;
}

std::string SpoolLog::get_refusal_path() const {
  const std::lock_guard lock(mutex_);
  return refusal_file_.get_path();
}

StoryId SpoolLog::get_story_id() const {
  const std::lock_guard lock(mutex_);
  return header_.story;
}

SpoolOrigin SpoolLog::get_origin() const {
  const std::lock_guard lock(mutex_);
  return origin_;
}

std::string SpoolLog::get_header_path() const {
  const std::lock_guard lock(mutex_);
  return base_path_ + std::string(kSpoolHeaderSuffix);
}

std::string SpoolLog::get_file_path(uint64_t offset, std::string_view suffix) const {
  return fmt::format("{}.{:016x}{}", base_path_, offset, suffix);
}

// Returns the first segment that ends above `offset`.
std::map<uint64_t, SpoolLog::Segment>::iterator SpoolLog::find_segment(uint64_t offset) {
  return std::ranges::find_if(segments_, [&](const auto& entry) { return entry.second.end_offset > offset; });
}

uint64_t SpoolLog::get_unsent_bytes() const {
  const uint64_t sent_offset = sent_offset_;  // Read first, since both offsets may rise.
  return end_offset_ - sent_offset;
}

// The header gets its name only once it is locked, so that nobody takes its writer for one that has ended.
// If `header_file_` is open, the new file replaces it under the same name.
Result<void> SpoolLog::create_header(int remaining_retry_count) {
  const std::shared_ptr<LockFile> previous_file = header_file_;
  if (previous_file) {
    base_path_ = fmt::format("{}/{}", directory_, std::filesystem::path(base_path_).filename().string());
  } else {
    sequence_ = std::max<uint64_t>(sequence_ + 1, get_nanoseconds(std::chrono::system_clock::now()));
    base_path_ = fmt::format("{}/{}-{:016x}-{:08x}", directory_, get_spool_name_prefix(get_story_path()), sequence_,
                             std::random_device()());
    header_.id_horizon = Timestamp();
    header_.attempt_limit = end_offset_;
  }
  const std::string temporary_path = base_path_ + std::string(kSpoolNewHeaderSuffix);
  const std::string path = base_path_ + std::string(kSpoolHeaderSuffix);
  // A cleaner of scratch space may have removed the directory while it was empty.
  if (auto created = create_spool_directory(directory_); !created) return created;
  Result<std::unique_ptr<LockFile>> file = LockFile::open_file(temporary_path, O_CREAT | O_EXCL);
  if (!file) return file.error();
  header_file_ = std::move(*file);
  const std::optional<uint64_t> previous_cache_id =
      std::exchange(cache_id_, find_cache_id(header_file_->get_descriptor()));
  const Result<bool> is_locked = header_file_->try_lock(SpoolLock::kWriter);
  Result<void> created = is_locked ? write_header() : is_locked.error();
  if (created && !previous_file) created = check_descriptor_reserve(*header_file_, path);
  if (created && ::rename(temporary_path.c_str(), path.c_str()) != 0) created = make_errno_error("create", path);
  if (!created) {
    ::unlink(temporary_path.c_str());
    header_file_ = previous_file;
    cache_id_ = previous_cache_id;
    // A `spool flush` removes the file if it finds it before it is locked.
    if (created.error().code == ErrorCode::kNotFound && remaining_retry_count > 0)
      return create_header(remaining_retry_count - 1);
  }
  if (!created) return created;
  original_file_id_ = compute_file_id(header_file_->get_descriptor());
  write_origin();
  return {};
}

// Updates `base_path_` if the directory was renamed. Returns false if `header_file_` is not found.
bool SpoolLog::locate_header() {
  const std::string path = base_path_ + std::string(kSpoolHeaderSuffix);
  if (header_file_->has_path(path)) return true;
  std::filesystem::path current_path = header_file_->find_current_path();
  if (current_path.filename() != std::filesystem::path(path).filename()) return false;
  if (header_file_->is_unlinked() && !header_file_->has_path(current_path)) return false;
  base_path_ = current_path.replace_extension();
  return true;
}

// Makes `base_path_` lead to the open files again after a rename or a removal.
Result<void> SpoolLog::restore_files(int remaining_retry_count) {
  if (!header_file_) return {};
  if (!locate_header() && !has_ended_) {
    if (auto created = create_header(); !created) return created;
    synced_offset_ = 0;
    ++restored_file_count_;
  }
  Result<void> restored = open_segment_ ? restore_open_segment() : Result<void>();
  // The directory may have been renamed or removed again.
  if (!restored && restored.error().code == ErrorCode::kNotFound && remaining_retry_count > 0)
    return restore_files(remaining_retry_count - 1);
  return restored;
}

Result<void> SpoolLog::restore_open_segment() {
  const uint64_t start_offset = segments_.rbegin()->first;
  const std::string path = get_file_path(start_offset, kSpoolSegmentSuffix);
  if (open_segment_->has_path(path)) return {};
  if (get_unsent_bytes() == 0) {
    open_segment_.reset();
    std::ignore = remove_sent_segments();
    return {};
  }
  std::string bytes(end_offset_ - start_offset, '\0');
  if (!read_bytes(open_segment_->get_descriptor(), bytes, 0)) return make_errno_error("read the removed file", path);
  Result<std::unique_ptr<LockFile>> file = LockFile::open_private_file(path);
  if (!file) return file.error();
  if (!write_bytes((*file)->get_descriptor(), bytes, 0)) return make_errno_error("restore the removed file", path);
  open_segment_ = std::move(*file);
  std::ignore = open_segment_->try_lock(SpoolLock::kWriter);
  synced_offset_ = 0;
  ++restored_file_count_;
  return {};
}

// Succeeds if the sender may skip a segment that it could not find. A later sender would delete that segment unsent
// if it were still in the directory of the header that records the progress.
Result<void> SpoolLog::confirm_segment_loss(uint64_t start_offset) {
  if (auto restored = restore_files(); !restored) return restored;
  needs_copy_ = has_copy();
  if (needs_copy_)
    return make_error(ErrorCode::kUnavailable, "{}{} was replaced by a copy", base_path_, kSpoolHeaderSuffix);
  if (has_ended_ && !locate_header()) {
    header_result_ = make_error(ErrorCode::kDataLoss, "{}{} was removed", base_path_, kSpoolHeaderSuffix);
    return {};
  }
  if (is_segment_missing(start_offset)) return {};
  return make_error(ErrorCode::kUnavailable, "cannot read {}: its directory was renamed",
                    get_file_path(start_offset, kSpoolSegmentSuffix));
}

// Returns whether the directory has the header and lacks the segment.
bool SpoolLog::is_segment_missing(uint64_t start_offset) const {
  const std::filesystem::path header_path = base_path_ + std::string(kSpoolHeaderSuffix);
  const std::filesystem::path path = get_file_path(start_offset, kSpoolSegmentSuffix);
  // One descriptor for both lookups excludes a rename between them.
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory && is_missing(path.filename(), directory.get()) &&
         ::faccessat(directory.get(), header_path.filename().c_str(), F_OK, 0) == 0;
}

Result<void> SpoolLog::check_segments() {
  const std::lock_guard lock(mutex_);
  Result<void> checked = check_original_files();
  if (!checked && has_copy()) return {};
  return checked;
}

Result<void> SpoolLog::check_original_files() {
  if (get_unsent_bytes() == 0) return {};
  // Another sender may remove the files of a log that is not acquired.
  if (!header_file_) return has_ended_ ? check_listed_header() : Result<void>();
  const bool is_header_removed = !locate_header() && header_file_->is_unlinked();
  for (auto segment = find_segment(sent_offset_); segment != segments_.end(); ++segment) {
    if (open_segment_ && std::next(segment) == segments_.end()) break;
    const std::string path = get_file_path(segment->first, kSpoolSegmentSuffix);
    // A damaged header does not show what another sender has sent since the listing.
    if (is_missing(path) && (is_header_removed || (header_result_ && is_segment_missing(segment->first))))
      return make_error(ErrorCode::kDataLoss, "{} was removed with unsent events", path);
  }
  return {};
}

bool SpoolLog::has_unsaved_refusal() const {
  return !segments_.empty() && !segments_.begin()->second.unsaved_refusals.frames.empty();
}

Result<void> SpoolLog::write_header() {
  if (!header_result_) return header_result_;
  header_.sent_offset = sent_offset_;
  if (has_unsaved_refusal()) {
    const FrameRange& first_frame = segments_.begin()->second.unsaved_refusals.frames.front();
    header_.sent_offset = std::min(header_.sent_offset, first_frame.start_offset);
  }
  SpoolHeader header = header_;
  if (cache_id_ && header.attempt_limit == kNoAttemptLimit)
    header.attempt_limit = encode_cached_limit(header.sent_offset, attempted_offset_, *cache_id_);
  if (write_bytes(header_file_->get_descriptor(), encode_spool_header(header), 0)) return {};
  return make_errno_error("write to the spool", directory_);
}

// Without the file, only the story's id selects the log's cluster.
void SpoolLog::write_origin() {
  if (origin_ == SpoolOrigin()) return;
  const std::string path = base_path_ + std::string(kSpoolOriginSuffix);
  ::unlink(path.c_str());
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (file) std::ignore = write_bytes(file.get(), encode_spool_origin(origin_, original_file_id_), 0);
}

Result<void> SpoolLog::create_segment() {
  if (!header_file_) {
    if (auto created = create_header(); !created) return created;
  }
  const std::string path = get_file_path(end_offset_, kSpoolSegmentSuffix);
  ::unlink(path.c_str());  // A failed write may have left the file, or another user may have created it.
  Result<std::unique_ptr<LockFile>> file = LockFile::open_file(path, O_CREAT | O_EXCL);
  if (!file) return file.error();
  // The lock shows that the writer is running even if its header file is removed.
  std::ignore = (*file)->try_lock(SpoolLock::kWriter);
  open_segment_ = std::move(*file);
  segments_[end_offset_].end_offset = end_offset_;
  return {};
}

Result<void> SpoolLog::append_event(const EventView& event, Timestamp retry_horizon) {
  const std::lock_guard lock(mutex_);
  if (!open_segment_ || open_segment_->is_unlinked()) {
    if (auto restored = restore_files(); !restored) return restored;
  }
  std::string leading_frames;
  if (!open_segment_) {
    if (auto created = create_segment(); !created) return created;
    encode_story_frame({header_.story_path, header_.story}, end_offset_, leading_frames);
    if (header_.claim) {
      encode_claim_frame(*header_.claim, end_offset_ + leading_frames.size(), frame_);
      leading_frames += frame_;
    }
  }
  if (retry_horizon != kNoIdHorizon) {
    encode_horizon_frame(retry_horizon, end_offset_ + leading_frames.size(), frame_);
    leading_frames += frame_;
  }
  auto& [start_offset, segment] = *segments_.rbegin();
  encode_spool_frame(event, segment.end_offset + leading_frames.size(), frame_);
  frame_.insert(0, leading_frames);
  const uint64_t size_bytes = segment.end_offset - start_offset;
  if (!write_bytes(open_segment_->get_descriptor(), frame_, size_bytes)) {
    const Error error = make_errno_error("write to the spool", directory_);
    std::ignore = ::ftruncate(open_segment_->get_descriptor(), static_cast<off_t>(size_bytes));
    open_segment_.reset();  // Lets a full disk regain the segment's space.
    std::ignore = remove_sent_segments();
    return error;
  }
  segment.end_offset += frame_.size();
  end_offset_ = segment.end_offset;
  if (size_bytes + frame_.size() >= kSpoolSegmentBytes) open_segment_.reset();
  return {};
}

void SpoolLog::close_segment() {
  const std::lock_guard lock(mutex_);
  // If the segment was removed, its descriptor is the only reference to its events.
  if (restore_files()) open_segment_.reset();
}

Result<SpoolChunk> SpoolLog::read_chunk(uint64_t offset, uint64_t max_offset) {
  std::unique_lock lock(mutex_);
  const auto segment = find_segment(offset);
  if (segment == segments_.end()) {
    has_lost_all_segments_ = true;
    return SpoolChunk{.end_offset = end_offset_, .damaged_bytes = end_offset_ - offset};
  }
  const uint64_t start_offset = segment->first;
  const uint64_t end_offset = std::clamp(max_offset, start_offset, segment->second.end_offset);
  // The open segment stays readable even if the directory was removed.
  const std::shared_ptr<LockFile> open_file = std::next(segment) == segments_.end() ? open_segment_ : nullptr;
  if (!open_file) locate_header();
  const std::string path = get_file_path(start_offset, kSpoolSegmentSuffix);
  const std::shared_ptr<LockFile> header_file = header_file_;
  lock.unlock();

  const uint64_t read_offset = std::clamp(start_offset, offset, end_offset);
  std::string bytes(std::min(end_offset - read_offset, kMaxSpoolSegmentBytes), '\0');
  const FileDescriptor file(open_file ? -1 : ::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  const int descriptor = open_file ? open_file->get_descriptor() : file.get();
  if (file && header_file && !header_file->has_same_owner(descriptor)) {
    bytes.clear();  // The directory's owner has replaced the segment, and must not append with this process's token.
  } else if (descriptor >= 0 && read_bytes(descriptor, bytes, read_offset - start_offset)) {
    read_failure_count_ = 0;
  } else if (errno == ENOENT) {
    const std::lock_guard loss_lock(mutex_);
    if (auto confirmed = confirm_segment_loss(start_offset); !confirmed) return confirmed.error();
    bytes.clear();
  } else if (is_damage_errno(errno) && ++read_failure_count_ >= kMaxReadFailureCount) {
    read_intact_pages(descriptor, bytes, read_offset - start_offset);
  } else {
    return make_errno_error("read", path);
  }
  SpoolChunk chunk = decode_spool_frames(SharedBytes(std::move(bytes)), read_offset);
  chunk.damaged_bytes += end_offset - offset - chunk.bytes.size();  // A file is missing or was truncated.
  chunk.end_offset = end_offset;

  lock.lock();
  // Only a killed writer's last append, or a power loss, tears a frame, and neither does so below the synced offset.
  const bool may_be_torn = has_ended_ && header_result_ && end_offset == end_offset_ &&
                           end_offset - chunk.torn_bytes >= header_.synced_offset;
  if (!may_be_torn) chunk.damaged_bytes += std::exchange(chunk.torn_bytes, 0);
  if (chunk.damaged_bytes > 0) {
    segment->second.is_damaged = true;
    // A link needs no space, and keeps the file even if a later sender, which starts after the damage, removes it.
    std::ignore = ::link(path.c_str(), fmt::format("{}{}", path, kDamagedSuffix).c_str());
  }
  return chunk;
}

void SpoolLog::save_refusals(const Refusals& refusals) {
  const std::lock_guard lock(mutex_);
  Result<void> saved = refusal_file_.append_lines(refusals.lines);
  if (!saved && saved.error().code == ErrorCode::kNotFound && create_spool_directory(directory_))
    saved = refusal_file_.append_lines(refusals.lines);
  if (saved) return;
  Refusals& unsaved = find_segment(refusals.frames.front().start_offset)->second.unsaved_refusals;
  unsaved.lines += refusals.lines;
  unsaved.frames.insert(unsaved.frames.end(), refusals.frames.begin(), refusals.frames.end());
}

AttemptedRange SpoolLog::get_attempted_range() const {
  const std::lock_guard lock(mutex_);
  return {attempted_offset_, header_.id_horizon};
}

uint64_t SpoolLog::get_attempt_limit() const {
  const std::lock_guard lock(mutex_);
  return header_.attempt_limit;
}

std::optional<Timestamp> SpoolLog::find_original_horizon() const {
  const std::lock_guard lock(mutex_);
  return header_.attempt_limit < end_offset_ ? original_horizon_ : std::nullopt;
}

// An outdated header is safe unless it has a lower limit or a higher horizon, so only those changes need a sync.
bool SpoolLog::record_attempt(const AttemptedRange& range, uint64_t planned_offset) {
  const std::lock_guard lock(mutex_);
  const bool raises_cached_limit =
      cache_id_ && header_.attempt_limit == kNoAttemptLimit && range.end_offset > attempted_offset_;
  attempted_offset_ = std::max(attempted_offset_, range.end_offset);
  const bool exceeds_limit = attempted_offset_ > header_.attempt_limit;
  const bool lowers_horizon = range.id_horizon < header_.id_horizon;
  // The header's sent offset stays below an unsaved refusal, whose event keeps its horizon.
  const bool raises_horizon = !has_unsaved_refusal() && range.id_horizon - kIdHorizonResolution >= header_.id_horizon;
  if (lowers_horizon || raises_horizon) header_.id_horizon = range.id_horizon;
  // A running writer removes the limit: a sync for each request would delay supplied timestamps beyond their window.
  if (exceeds_limit) header_.attempt_limit = has_ended_ ? std::max(attempted_offset_, planned_offset) : kNoAttemptLimit;
  if (exceeds_limit || lowers_horizon) ++header_change_count_;
  if (header_file_ && (exceeds_limit || raises_cached_limit || lowers_horizon || raises_horizon))
    std::ignore = write_header();
  return *synced_change_count_ == header_change_count_;
}

Task SpoolLog::create_header_sync() const {
  const std::lock_guard lock(mutex_);
  return [file = header_file_, change_count = header_change_count_, synced_count = synced_change_count_] {
    // A disk that fails does not stop the sender, since the cluster is then the only safe storage.
    if (file) std::ignore = ::fdatasync(file->get_descriptor());
    for (uint64_t count = *synced_count; count < change_count;)
      synced_count->compare_exchange_weak(count, change_count);
  };
}

void SpoolLog::forget_attempts(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  attempted_offset_ = std::min(attempted_offset_, offset);
}

void SpoolLog::limit_attempts() {
  const std::lock_guard lock(mutex_);
  if (header_file_ && std::exchange(header_.attempt_limit, attempted_offset_) != attempted_offset_)
    std::ignore = write_header();
}

void SpoolLog::save_story_id(StoryId story, const SpoolOrigin& origin) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(origin_, origin) != origin && header_file_) write_origin();
  if (std::exchange(header_.story, story) != story && header_file_) std::ignore = write_header();
}

void SpoolLog::save_sent_offset(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  STORYLOG_CHECK(sent_offset_ < offset && offset <= end_offset_);
  sent_offset_ = offset;
  std::ignore = write_header();
  std::ignore = remove_sent_segments();
}

Result<void> SpoolLog::remove_sent_segments() {
  while (segments_.size() > (open_segment_ ? 1U : 0U) && segments_.begin()->second.end_offset <= sent_offset_) {
    if (auto removed = remove_first_segment(); !removed) return removed;
  }
  return {};
}

// Keeps the file as `new_path`, unless that is empty. Follows a rename of their directory.
void SpoolLog::remove_file(const std::filesystem::path& path, const std::filesystem::path& new_path) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    const std::filesystem::path directory = std::filesystem::path(base_path_).parent_path();
    const std::string current_path = directory / path.filename();
    // If both names are links to one file, rename succeeds and leaves both.
    const bool can_unlink =
        new_path.empty() || ::rename(current_path.c_str(), (directory / new_path.filename()).c_str()) == 0;
    if ((can_unlink && ::unlink(current_path.c_str()) == 0) || errno != ENOENT || !locate_header()) return;
  }
}

void SpoolLog::remove_header() {
  const std::string path = base_path_ + std::string(kSpoolHeaderSuffix);
  if (!header_result_ || has_lost_all_segments_) return remove_file(path, path + std::string(kDamagedSuffix));
  if (!has_ended_) return remove_file(path, "");
  ::futimens(header_file_->get_descriptor(), nullptr);  // A listing removes the file by its age.
  remove_file(path, base_path_ + std::string(kSpoolDoneSuffix));
}

Result<void> SpoolLog::remove_first_segment() {
  locate_header();
  const auto& [start_offset, segment] = *segments_.begin();
  const std::string path = get_file_path(start_offset, kSpoolSegmentSuffix);
  const bool is_retained = !segment.unsaved_refusals.frames.empty();
  if (is_retained) {
    Result<void> retained = refusal_file_.retain_segment(path, get_file_path(start_offset, kSpoolRetainedSuffix),
                                                         start_offset, segment.unsaved_refusals);
    if (!retained) return retained;
  }
  move_marker(segment.end_offset);
  if (!is_retained) remove_file(path, segment.is_damaged ? path + std::string(kDamagedSuffix) : "");
  segments_.erase(segments_.begin());
  if (is_retained) std::ignore = write_header();
  std::ignore = refusal_file_.save_retained_segments();
  return {};
}

// A power loss can undo writes to the header and keep the removal of a segment. A file system keeps the order of
// changes to one directory, so the marker's name shows without a sync that the segment was sent.
void SpoolLog::move_marker(uint64_t offset) {
  if (offset <= marker_offset_.value_or(0)) return;
  const std::string path = get_file_path(offset, kSpoolMarkerSuffix);
  if (!create_empty_file(path)) return;
  if (marker_offset_) ::unlink(get_file_path(*marker_offset_, kSpoolMarkerSuffix).c_str());
  marker_offset_ = offset;
}

Result<void> SpoolLog::sync_files() {
  constexpr int kMaxAttemptCount = 3;
  const std::lock_guard sync_lock(sync_mutex_);
  std::unique_lock lock(mutex_);
  Result<void> synced;
  std::optional<std::pair<std::string, uint64_t>> synced_files;
  // A rename or a removal during an attempt needs another one.
  for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    if (get_unsent_bytes() == 0) return {};
    if (auto restored = restore_files(); !restored) {
      return make_error(ErrorCode::kDataLoss, "the files {}.* were removed: {}", base_path_, restored.error().message);
    }
    const std::pair files(base_path_, restored_file_count_);
    if (std::exchange(synced_files, files) == files) break;
    synced = sync_unsent_events(lock);
    if (!lock) lock.lock();
  }
  lock.unlock();
  if (auto written = check_writes(); !written) return written;
  return synced;
}

// The kernel reports a failed write only once, and does not repeat it, so a later sync does not disprove a loss.
Result<void> SpoolLog::check_writes() const {
  const std::lock_guard lock(mutex_);
  return sent_offset_ < failed_sync_.end_offset ? failed_sync_.error : Result<void>();
}

// May return with `lock` released.
Result<void> SpoolLog::sync_unsent_events(std::unique_lock<std::mutex>& lock) {
  const uint64_t restored_file_count = restored_file_count_;
  const std::string directory = std::filesystem::path(base_path_).parent_path();
  const std::string synced_marker_path = base_path_ + std::string(kSpoolSyncedSuffix);
  const uint64_t first_offset = std::max(synced_offset_, sent_offset_.load());
  const uint64_t target_offset = end_offset_;
  if (first_offset >= target_offset) return {};
  const std::shared_ptr<LockFile> header_file = header_file_;
  bool has_new_file = false;
  for (auto segment = find_segment(first_offset); segment != segments_.end() && segment->first < target_offset;) {
    has_new_file |= segment->first >= synced_offset_;
    const uint64_t end_offset = segment->second.end_offset;
    const std::string path = get_file_path(segment->first, kSpoolSegmentSuffix);
    const std::shared_ptr<LockFile> file = std::next(segment) == segments_.end() ? open_segment_ : nullptr;
    lock.unlock();
    const SyncResult synced = file ? sync_open_file(*file, path) : sync_path(path);
    lock.lock();
    // The failed write may be that of an event that was appended during the sync.
    if (!synced && synced.error().is_write_failure) failed_sync_ = {end_offset_, synced.error()};
    if (!synced && end_offset > sent_offset_) return convert_sync_result(synced);
    segment = find_segment(end_offset);
  }
  // Without a story id, only this file names the cluster. No event depends on it, so a failure is ignored.
  const bool needs_origin = has_new_file && !header_.story;
  const std::string origin_path = base_path_ + std::string(kSpoolOriginSuffix);
  lock.unlock();
  if (needs_origin) std::ignore = sync_path(origin_path);
  if (const SyncResult synced = has_new_file ? sync_names(directory, synced_marker_path) : SyncResult(); !synced) {
    lock.lock();
    if (synced.error().is_write_failure) failed_sync_ = {end_offset_, synced.error()};
    return convert_sync_result(synced);
  }

  // The last frame of an ended writer may be torn, so its synced offset must not rise.
  if (has_ended_) return convert_sync_result(sync_path(get_header_path()));
  lock.lock();
  if (!header_file || header_file != header_file_) return {};
  header_.synced_offset = std::max(header_.synced_offset, target_offset);
  if (auto written = write_header(); !written) return Error{ErrorCode::kDataLoss, written.error().message};
  const std::string header_path = base_path_ + std::string(kSpoolHeaderSuffix);
  lock.unlock();
  if (auto synced = sync_open_file(*header_file, header_path); !synced) return convert_sync_result(synced);
  lock.lock();
  if (header_file == header_file_) create_empty_file(base_path_ + std::string(kSpoolSyncedSuffix));
  if (restored_file_count == restored_file_count_) synced_offset_ = std::max(synced_offset_, target_offset);
  return {};
}

bool SpoolLog::try_remove_files() {
  const std::lock_guard lock(mutex_);
  if (sent_offset_ < end_offset_) return false;
  if (!header_file_) return true;
  locate_header();
  open_segment_.reset();
  refusal_result_ = remove_sent_segments();
  if (refusal_result_) refusal_result_ = refusal_file_.save_retained_segments();
  segments_.clear();
  refusal_file_.release_retained_segments();
  if (refusal_result_) {
    remove_header();
    for (const std::string_view suffix : {kSpoolSyncedSuffix, kSpoolOriginSuffix})
      ::unlink((base_path_ + std::string(suffix)).c_str());
    if (marker_offset_) ::unlink(get_file_path(*marker_offset_, kSpoolMarkerSuffix).c_str());
  }
  marker_offset_.reset();
  header_file_.reset();
  return true;
}

void SpoolLog::release_locks() {
  const std::lock_guard lock(mutex_);
  open_segment_.reset();
  header_file_.reset();
}

}  // namespace storylog::client
