#include "client/spool/spool_listing.h"

#include <sys/stat.h>

#include <charconv>
#include <filesystem>
#include <set>

#include "client/spool/spool_io.h"

namespace storylog::client {
namespace {

constexpr size_t kNumberDigitCount = 16;
constexpr size_t kLogNameBytes = 42;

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

// Returns null if the log's writer is running.
Result<std::shared_ptr<SpoolLog>> open_ended_log(const std::string& directory, const std::string& name) {
  const std::string path = fmt::format("{}/{}{}", directory, name, kSpoolHeaderSuffix);
  const Result<std::unique_ptr<LockFile>> file = LockFile::open_file(path, 0);
  if (!file) return file.error();
  // Otherwise any user of a shared directory could append with this process's token.
  struct stat status {};
  if (::fstat((*file)->get_descriptor(), &status) != 0) return make_errno_error("examine", path);
  if (status.st_uid != ::geteuid())
    return make_error(ErrorCode::kPermissionDenied, "only its owner, user {}, can send {}", status.st_uid, path);
  const Result<bool> is_running = (*file)->is_locked_elsewhere(SpoolLock::kWriter);
  if (!is_running) return is_running.error();
  if (*is_running) return nullptr;
  Result<SpoolHeader> header = read_spool_header((*file)->get_descriptor(), path);
  if (!header) return header.error();
  return std::make_shared<SpoolLog>(directory, name, std::move(*header));
}

}  // namespace

Result<SpoolListing> list_spool(const std::string& directory, std::string_view name_prefix) {
  Result<std::set<std::string>> names = list_file_names(directory, name_prefix);
  if (!names) return names.error();
  SpoolListing listing;
  std::map<std::string, SpoolLog*> logs_by_name;
  for (const std::string& name : *names) {
    if (name.substr(kLogNameBytes) != kSpoolHeaderSuffix) continue;
    listing.highest_sequence = std::max(listing.highest_sequence, parse_name_number(name, kNumberDigitCount + 1));
    const std::string log_name = name.substr(0, kLogNameBytes);
    const Result<std::shared_ptr<SpoolLog>> log = open_ended_log(directory, log_name);
    if (!log) {
      if (log.error().code != ErrorCode::kNotFound) listing.errors.push_back(log.error());
    } else if (*log) {
      logs_by_name[log_name] = listing.ended_logs.emplace_back(*log).get();
    } else {
      ++listing.running_writer_count;
    }
  }

  // A writer may have added a segment between the first listing and its end.
  if (!logs_by_name.empty()) names = list_file_names(directory, name_prefix);
  if (!names) return names.error();
  for (const std::string& name : *names) {
    if (!name.ends_with(kSpoolSegmentSuffix)) continue;
    const std::string log_name = name.substr(0, kLogNameBytes);
    const auto log = logs_by_name.find(log_name);
    // A header is created before its segments and removed after them.
    const std::string header_path = fmt::format("{}/{}{}", directory, log_name, kSpoolHeaderSuffix);
    if (log == logs_by_name.end() && ::access(header_path.c_str(), F_OK) == 0) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    struct stat status {};
    if (::lstat(path.c_str(), &status) != 0) {
      if (errno != ENOENT) return make_errno_error("examine", path);
    } else if (log == logs_by_name.end() || status.st_uid != ::geteuid()) {
      listing.errors.push_back(make_error(ErrorCode::kDataLoss, "{} has no header file of the same owner", path));
    } else {
      log->second->add_segment(parse_name_number(name, kLogNameBytes + 1), status.st_size);
    }
  }
  return listing;
}

}  // namespace storylog::client
