#include "client/spool/spool_listing.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <charconv>
#include <filesystem>
#include <set>

#include "client/spool/spool_io.h"
#include "core/units.h"

namespace storylog::client {
namespace {

constexpr size_t kNumberDigitCount = 16;
constexpr size_t kLogNameBytes = 42;
// Exceeds the size of any header and of any story frame.
constexpr size_t kMaxStoryRecordBytes = kKiB;
constexpr Duration kDoneFileLifetime = 24h;

Result<std::set<std::string>> list_file_names(const std::string& directory, std::string_view prefix) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    std::string name = entry->path().filename();
    if (name.size() > kLogNameBytes && name.starts_with(prefix)) names.insert(std::move(name));
  }
  if (error) return make_error(ErrorCode::kInvalidArgument, "cannot list the spool {}: {}", directory, error.message());
  return names;
}

uint64_t parse_name_number(std::string_view name, size_t offset) {
  const std::string_view digits = name.substr(offset, kNumberDigitCount);
  uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number, 16);
  return number;
}

// Returns what follows the offset in the name of a segment or a marker.
std::string_view get_suffix_after_offset(std::string_view name) {
  return name.substr(std::min(name.size(), kLogNameBytes + 1 + kNumberDigitCount));
}

std::string get_header_path(const std::string& directory, std::string_view name) {
  return fmt::format("{}/{}{}", directory, name.substr(0, kLogNameBytes), kSpoolHeaderSuffix);
}

// Opens a file of a log. Returns null if the log's writer is running.
Result<std::unique_ptr<LockFile>> open_ended_file(const std::string& path) {
  Result<std::unique_ptr<LockFile>> file = LockFile::open_file(path, 0);
  if (!file) return file;
  if (auto owned = check_file_owner((*file)->get_descriptor(), path); !owned) return owned.error();
  const Result<bool> is_running = (*file)->is_locked_elsewhere(SpoolLock::kWriter);
  if (!is_running) return is_running.error();
  if (*is_running) file->reset();
  return file;
}

uint64_t parse_sequence(std::string_view name) { return parse_name_number(name, kNumberDigitCount + 1); }

// Returns whether `name` is exactly the name of a log followed by `suffix`, and so is no file of another program.
bool is_log_file_name(std::string_view name, std::string_view suffix) {
  return name.ends_with(suffix) &&
         name == fmt::format("{:016x}-{:016x}-{:08x}{}", parse_name_number(name, 0), parse_sequence(name),
                             parse_name_number(name, 2 * (kNumberDigitCount + 1)), suffix);
}

void remove_old_done_file(const std::string& directory, const std::string& name) {
  if (!is_log_file_name(name, kSpoolDoneSuffix)) return;
  const std::string path = fmt::format("{}/{}", directory, name);
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(path, error);
  if (!error && write_time < std::chrono::file_clock::now() - kDoneFileLifetime) ::unlink(path.c_str());
}

// Removes a header that a killed writer has not renamed. Its log has no events yet.
void remove_abandoned_header(const std::string& directory, const std::string& name) {
  if (!is_log_file_name(name, kSpoolNewHeaderSuffix)) return;
  const std::string path = fmt::format("{}/{}", directory, name);
  if (const auto file = open_ended_file(path); file && *file) ::unlink(path.c_str());
}

// Makes the cached limit of an ended writer valid for senders after a reboot, on another host, or of a copy. During an
// outage, no sender acquires any but a story's first log.
void convert_cached_limit(LockFile& file, const std::string& path) {
  if (const Result<bool> is_locked = file.try_lock(SpoolLock::kSender); !is_locked || !*is_locked) return;
  Result<SpoolHeader> header = read_spool_header(file.get_descriptor(), path);
  if (!header || !is_cached_limit(header->attempt_limit)) return;
  header->attempt_limit = decode_cached_limit(*header, find_cache_id(file.get_descriptor()));
  if (header->attempt_limit != kNoAttemptLimit)
    std::ignore = write_bytes(file.get_descriptor(), encode_spool_header(*header), 0);
}

class SpoolLister {
 public:
  SpoolLister(std::string directory, std::string_view story_path)
      : directory_(std::move(directory)),
        story_path_(story_path),
        name_prefix_(story_path.empty() ? "" : get_spool_name_prefix(story_path)) {}

  Result<SpoolListing> list_logs() {
    Result<std::set<std::string>> names = list_file_names(directory_, name_prefix_);
    if (!names) return names.error();
    for (const std::string& name : find_log_names(*names)) add_log(name);
    if (logs_.empty()) return std::move(listing_);

    // A writer may have added a segment between the first listing and its end.
    names = list_file_names(directory_, name_prefix_);
    if (!names) return names.error();
    for (const std::string& name : *names) {
      const auto log = logs_.find(name.substr(0, kLogNameBytes));
      if (log == logs_.end()) continue;
      if (auto added = add_file(log->second.files, name); !added) return added.error();
    }
    const Result<std::shared_ptr<const LockFile>> directory = LockFile::open_directory(directory_);
    if (!directory) return directory.error();
    for (auto& [name, log] : logs_) {
      log.files.directory = *directory;
      if (auto usable = log.has_intact_header ? Result<void>() : reconstruct_header(log.files); !usable) {
        listing_.errors.push_back(usable.error());
      } else {
        listing_.ended_logs.push_back(std::make_shared<SpoolLog>(directory_, log.files));
      }
    }
    return std::move(listing_);
  }

 private:
  struct EndedLog {
    EndedLogFiles files;
    bool has_intact_header = false;
  };

  std::set<std::string> find_log_names(const std::set<std::string>& file_names) {
    std::set<std::string> log_names;
    std::map<std::string, std::string> last_orphans;  // The last segment of each log without a header file.
    for (const std::string& name : file_names) {
      const std::string log_name = name.substr(0, kLogNameBytes);
      const std::string_view suffix = get_suffix_after_offset(name);
      if (name.substr(kLogNameBytes) == kSpoolHeaderSuffix) log_names.insert(log_name);
      if (story_path_.empty()) remove_abandoned_header(directory_, name);
      remove_old_done_file(directory_, name);
      if (name.ends_with(kSpoolDoneSuffix)) continue;
      // A header is created before the other files, and removed after all but the marker.
      if (file_names.contains(log_name + std::string(kSpoolHeaderSuffix)) ||
          ::access(get_header_path(directory_, name).c_str(), F_OK) == 0) {
        continue;
      }
      if (suffix == kSpoolSegmentSuffix || suffix == kSpoolRetainedSuffix) last_orphans[log_name] = name;
      if (suffix == kSpoolMarkerSuffix || is_log_file_name(name, kSpoolSyncedSuffix) ||
          is_log_file_name(name, kSpoolOriginSuffix))
        ::unlink(fmt::format("{}/{}", directory_, name).c_str());
    }
    for (const auto& [log_name, segment_name] : last_orphans) {
      if (!check_ended(open_ended_file(fmt::format("{}/{}", directory_, segment_name)))) continue;
      const auto header = LockFile::open_file(get_header_path(directory_, log_name), O_CREAT);
      if (!check_ended(header)) continue;
      // An empty header would count as the result of a power loss, although other files may be missing too.
      if (const int descriptor = (*header)->get_descriptor(); ::lseek(descriptor, 0, SEEK_END) == 0)
        std::ignore = ::ftruncate(descriptor, 1);
      log_names.insert(log_name);
    }
    return log_names;
  }

  // Returns whether `file` is open. Otherwise it records the error or the running writer.
  bool check_ended(const Result<std::unique_ptr<LockFile>>& file) {
    if (!file && file.error().code != ErrorCode::kNotFound) listing_.errors.push_back(file.error());
    if (file && !*file) ++listing_.running_writer_count;
    return file && *file;
  }

  void add_log(const std::string& name) {
    listing_.highest_sequence = std::max(listing_.highest_sequence, parse_sequence(name));
    const std::string path = get_header_path(directory_, name);
    const Result<std::unique_ptr<LockFile>> file = open_ended_file(path);
    if (!check_ended(file)) return;
    const Result<SpoolHeader> header = read_spool_header((*file)->get_descriptor(), path);
    if (!header && header.error().code != ErrorCode::kDataLoss) return listing_.errors.push_back(header.error());
    if (header && is_cached_limit(header->attempt_limit)) convert_cached_limit(**file, path);
    logs_[name] = {{.name = name, .header = header ? *header : SpoolHeader(), .sequence = parse_sequence(name)},
                   header.has_value()};
  }

  Result<void> add_file(EndedLogFiles& files, const std::string& name) {
    const std::string_view suffix = get_suffix_after_offset(name);
    files.may_have_synced_events |= is_log_file_name(name, kSpoolSyncedSuffix);
    if (suffix != kSpoolSegmentSuffix && suffix != kSpoolRetainedSuffix && suffix != kSpoolMarkerSuffix) return {};
    const std::string path = fmt::format("{}/{}", directory_, name);
    struct stat status {};
    if (::lstat(path.c_str(), &status) != 0)
      return errno == ENOENT ? Result<void>() : make_errno_error("examine", path);
    if (status.st_uid != ::geteuid()) {
      listing_.errors.push_back(make_error(ErrorCode::kDataLoss, "{} has no header file of the same owner", path));
      return {};
    }
    const uint64_t offset = parse_name_number(name, kLogNameBytes + 1);
    if (suffix == kSpoolMarkerSuffix) {
      files.marker_offset = offset;
    } else {
      files.segment_sizes[offset] = status.st_size;
    }
    if (suffix != kSpoolSegmentSuffix)
      files.header.sent_offset = std::max<uint64_t>(files.header.sent_offset, offset + status.st_size);
    return {};
  }

  Result<void> reconstruct_header(EndedLogFiles& files) const {
    const std::string header_path = get_header_path(directory_, files.name);
    const Result<std::string> header_bytes = read_file_start(header_path, kMaxStoryRecordBytes);
    if (std::optional<SpoolHeader> header = repair_spool_header(header_bytes ? *header_bytes : "")) {
      header->sent_offset = std::max(header->sent_offset, files.header.sent_offset);
      files.header = std::move(*header);
      return {};
    }
    std::vector<SpoolStory> stories = salvage_header_stories(header_bytes ? *header_bytes : "");
    if (!story_path_.empty()) stories.push_back({.path = story_path_});
    bool has_events = false;
    for (const auto& [offset, size_bytes] : files.segment_sizes) {
      has_events |= size_bytes > 0;
      Result<std::string> bytes = read_file_start(
          fmt::format("{}/{}.{:016x}{}", directory_, files.name, offset, kSpoolSegmentSuffix), kMaxStoryRecordBytes);
      if (!bytes) continue;
      const SpoolChunk chunk = decode_spool_frames(SharedBytes(std::move(*bytes)), offset);
      if (chunk.story) stories.push_back(*chunk.story);
      if (chunk.claim) files.header.claim = chunk.claim;
      // Releases before 0.5.0 created no file with kSpoolSyncedSuffix.
      const bool starts_with_frame = chunk.story || !chunk.events.empty() || chunk.torn_bytes == kMaxStoryRecordBytes;
      files.may_have_synced_events |= starts_with_frame && !chunk.has_version_3_story;
    }
    for (const SpoolStory& story : stories) {
      if (!files.name.starts_with(get_spool_name_prefix(story.path))) continue;
      files.header.story_path = story.path;
      // A wrong id only makes the events wait for `spool flush --force`.
      if (story.id) files.header.story = story.id;
    }
    // The log is sent from its first segment. Operation ids keep the cluster from storing an event twice.
    if (!files.segment_sizes.empty())
      files.header.sent_offset = std::max(files.header.sent_offset, files.segment_sizes.begin()->first);
    if (!has_events || !files.header.story_path.empty()) return {};
    return make_error(ErrorCode::kDataLoss,
                      "{} is damaged, and no other file names its story; that story's next writer in the directory "
                      "sends its events",
                      header_path);
  }

  const std::string directory_;
  const std::string story_path_;
  const std::string name_prefix_;
  SpoolListing listing_;
  std::map<std::string, EndedLog> logs_;  // By name.
};

}  // namespace

Result<SpoolListing> list_spool(const std::string& directory, std::string_view story_path) {
  return SpoolLister(directory, story_path).list_logs();
}

std::vector<Error> check_refusal_files(const std::string& directory) {
  std::vector<Error> errors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    const std::string path = entry->path();
    struct stat status {};
    if (!path.ends_with(kRefusalSuffix) || ::lstat(path.c_str(), &status) != 0) continue;
    if (!S_ISREG(status.st_mode) || status.st_uid != ::geteuid() || status.st_size == 0) continue;
    errors.push_back(make_error(ErrorCode::kDataLoss,
                                "{} has events that the cluster refused earlier; append or discard them, and then "
                                "remove that file",
                                path));
  }
  return errors;
}

}  // namespace storylog::client
