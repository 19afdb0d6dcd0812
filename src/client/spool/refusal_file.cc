#include "client/spool/refusal_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <random>

#include "client/spool/lock_file.h"
#include "client/spool/spool_io.h"

namespace storylog::client {
namespace {

// Bounds the memory of a sender whose disk stays full.
constexpr size_t kMaxSegmentCountWithLines = 8;

// A failure only leaves less free space, and stored events beside the refused ones.
void free_other_bytes(const std::string& path, uint64_t start_offset, std::vector<FrameRange> frames) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW));
  struct stat status {};
  // A second link is that of a damaged file, which must stay unchanged.
  if (!file || ::fstat(file.get(), &status) != 0 || status.st_nlink > 1) return;
  frames.push_back({start_offset + status.st_size, start_offset + status.st_size});
  uint64_t offset = start_offset;
  for (const FrameRange& frame : frames) {
    if (frame.start_offset > offset) {
      std::ignore =
          ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset - start_offset),
                      static_cast<off_t>(frame.start_offset - offset));
    }
    offset = frame.end_offset;
  }
}

}  // namespace

void Refusals::add_event(std::string_view story_path, const SpooledEvent& event, const Error& error) {
  append_refusal_line(lines, story_path, event.view, error);
  frames.push_back({event.start_offset, event.end_offset});
}

RefusalFile::RefusalFile(std::string base_path, std::string story_path)
    : base_path_(std::move(base_path)),
      path_(base_path_ + std::string(kRefusalSuffix)),
      story_path_(std::move(story_path)) {}

Result<FileDescriptor> RefusalFile::open_file() {
  constexpr int kFlags = O_RDWR | O_APPEND | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
  constexpr int kMaxNameCount = 4;
  for (int name_index = 0; name_index < kMaxNameCount; ++name_index) {
    if (FileDescriptor file{::open(path_.c_str(), kFlags | O_CREAT | O_EXCL, 0600)}) return file;
    if (errno != EEXIST) break;
    if (FileDescriptor file{::open(path_.c_str(), kFlags)}; file && check_private_file(file.get(), path_)) return file;
    path_ = fmt::format("{}.{:08x}{}", base_path_, std::random_device()(), kRefusalSuffix);
  }
  return make_errno_error("open", path_);
}

Result<void> RefusalFile::append_lines(std::string_view lines) {
  const Result<FileDescriptor> opened = open_file();
  if (!opened) return opened.error();
  const FileDescriptor& file = *opened;
  const off_t size_bytes = ::lseek(file.get(), 0, SEEK_END);
  std::string last_byte = "\n";
  if (size_bytes < 0 || (size_bytes > 0 && !read_bytes(file.get(), last_byte, size_bytes - 1)))
    return make_errno_error("open", path_);
  // The caller removes the events' segment next, so the name of a new file must be on the disk too.
  if (size_bytes == 0) {
    const std::string directory = std::filesystem::path(path_).parent_path();
    const FileDescriptor opened_directory(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
    if (!opened_directory || ::fsync(opened_directory.get()) != 0 || !sync_ancestor_directories(directory))
      return make_errno_error("sync", directory);
  }
  // A crash may have left a part of a line.
  const std::string bytes = fmt::format("{}{}", last_byte == "\n" ? "" : "\n", lines);
  // Allocating first keeps a full disk from taking a part of a line. Not every file system supports it.
  const bool is_full = ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, size_bytes, std::ssize(bytes)) != 0 &&
                       (errno == ENOSPC || errno == EDQUOT);
  if (is_full || !write_bytes(file.get(), bytes, 0) || ::fsync(file.get()) != 0)
    return make_errno_error("write", path_);
  return {};
}

Result<void> RefusalFile::retain_segment(const std::string& segment_path, const std::string& retained_path,
                                         uint64_t start_offset, const Refusals& refusals) {
  if (::rename(segment_path.c_str(), retained_path.c_str()) != 0) {
    if (errno != ENOENT) return make_errno_error("retain the refused events of", segment_path);
  } else {
    free_other_bytes(retained_path, start_offset, refusals.frames);
  }
  retained_segments_.push_back(
      {retained_path, start_offset, retained_segments_.size() < kMaxSegmentCountWithLines ? refusals.lines : ""});
  return {};
}

void RefusalFile::add_retained_segment(std::string path, uint64_t start_offset) {
  retained_segments_.push_back({std::move(path), start_offset, {}});
}

Result<void> RefusalFile::save_retained_segments() {
  for (; !retained_segments_.empty(); retained_segments_.pop_front()) {
    const RetainedSegment& segment = retained_segments_.front();
    if (auto saved = save_segment(segment); !saved) {
      return make_error(saved.error().code,
                        "{}; refused events stay in {} until 'storylog spool flush' can write them to that file",
                        saved.error().message, segment.path);
    }
    ::unlink(segment.path.c_str());
  }
  return {};
}

Result<void> RefusalFile::save_segment(const RetainedSegment& segment) {
  if (!segment.lines.empty()) return append_lines(segment.lines);
  Result<std::string> bytes = read_file_start(segment.path, kMaxSpoolSegmentBytes);
  if (!bytes) return bytes.error();
  const Error error{ErrorCode::kOverloaded,
                    "the cluster refused the event, and its error could not be written to the disk"};
  const SpoolChunk chunk = decode_spool_frames(SharedBytes(std::move(*bytes)), segment.start_offset);
  std::string lines;
  for (const SpooledEvent& event : chunk.events) append_refusal_line(lines, story_path_, event.view, error);
  return append_lines(lines);
}

}  // namespace storylog::client
