#include "storage/wal/wal_progress.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <span>

#include "core/bytes.h"
#include "core/coverage.h"
#include "core/hash.h"
#include "core/logging.h"
#include "core/stored_format.h"
#include "runtime/files.h"

namespace storylog {
namespace {

constexpr StoredFormat kFormat{.name = "WAL progress file", .base_version = 2};
constexpr uint32_t kFormatVersion = kFormat.get_ungated_version();
constexpr size_t kSlotBytes = 64 * kKiB;
constexpr size_t kSlotCount = 3;  // Slots 1 and 2 are written alternately.
constexpr size_t kCopySlotIndex = 0;
constexpr size_t kHistoryOffset = kSlotCount * kSlotBytes;
constexpr Duration kDiskFullRetryDelay = 100ms;

// These two are stored as is.
struct SlotHeader {
  uint64_t checksum = 0;  // Of the slot's remaining bytes.
  uint64_t sequence_number = 0;
  uint32_t format_version = kFormatVersion;
  uint16_t incarnation_count = 0;
  uint16_t log_count = 0;
  // Version 1 lacks these.
  Timestamp birth_time;
  uint64_t has_stop_mark = 0;
};
struct LogEnd {
  PartitionId partition;
  Epoch epoch;
  LogIndex index = 0;
};

constexpr size_t kVersion1HeaderBytes = offsetof(SlotHeader, birth_time);

std::string encode_incarnations(std::span<const IncarnationId> incarnations) {
  std::string bytes;
  for (const IncarnationId& incarnation : incarnations) bytes.append(view_bytes(incarnation));
  return bytes;
}

// Ignores a torn last element.
std::vector<IncarnationId> decode_incarnations(std::string_view bytes) {
  std::vector<IncarnationId> incarnations;
  for (; bytes.size() >= sizeof(IncarnationId); bytes.remove_prefix(sizeof(IncarnationId)))
    incarnations.push_back(load_value<IncarnationId>(bytes.data()));
  return incarnations;
}

}  // namespace

WalProgress::WalProgress(Runtime& runtime, std::string path, ClusterId cluster)
    : runtime_(runtime),
      file_system_(runtime.get_file_system()),
      path_(std::move(path)),
      cluster_(cluster),
      retry_timer_(runtime.create_timer()),
      worker_(runtime.create_worker_pool("wal-progress", 1)) {}

Result<WalProgress::LoadedSlot> WalProgress::read_newest_slot() const {
  const auto file = file_system_.open_file(path_, OpenMode::kRead);
  if (!file) return file.error().code == ErrorCode::kNotFound ? Result<LoadedSlot>(LoadedSlot()) : file.error();
  const Result<std::string> content = read_durable_content(**file);
  if (!content) return content.error();
  LoadedSlot newest;
  // A truncated file could have lost its newest slot.
  for (size_t index = 0; index < kSlotCount && content->size() >= kHistoryOffset; ++index) {
    const char* const slot = &(*content)[index * kSlotBytes];
    const auto header = load_value<SlotHeader>(slot);
    const size_t header_bytes = header.format_version == 1 ? kVersion1HeaderBytes : sizeof header;
    const size_t logs_offset = header_bytes + header.incarnation_count * sizeof(IncarnationId);
    const size_t end_offset = logs_offset + header.log_count * sizeof(LogEnd);
    if (end_offset > kSlotBytes || header.sequence_number <= newest.sequence_number ||
        compute_hash64({slot + sizeof header.checksum, slot + end_offset}, cluster_.value) != header.checksum)
      continue;
    if (auto readable = kFormat.check_readable(header.format_version); !readable)
      return make_error(readable.error().code, "{}: {}", path_, readable.error().message);
    newest = {index, header.sequence_number, decode_incarnations({slot + header_bytes, slot + logs_offset})};
    if (header.format_version > 1) {
      newest.birth_time = header.birth_time;
      newest.has_stop_mark = header.has_stop_mark != 0;
    }
    for (size_t offset = logs_offset; offset < end_offset; offset += sizeof(LogEnd)) {
      const auto log = load_value<LogEnd>(slot + offset);
      newest.log_ends[{log.partition, log.epoch}] = log.index;
    }
  }
  const Result<Timestamp> birth_time = (*file)->get_birth_time();
  if (!birth_time) return birth_time.error();
  if (newest.is_copy_of_running_log(*birth_time)) {
    STORYLOG_COVER("wal.copied_progress");
    STORYLOG_LOG(kWarning,
                 "{} is a copy of the file of a keeper that was running or had crashed, so its logs may lack their "
                 "last entries; "
                 "they count as lost until the other keepers have replaced them",
                 path_);
    return LoadedSlot();
  }
  if (!newest.incarnations.empty())
    newest.history = decode_incarnations(std::string_view(*content).substr(kHistoryOffset));
  return newest;
}

void WalProgress::load_file(Task on_loaded) {
  worker_->compute_result([this] { return read_newest_slot(); },
                          [this, on_loaded = std::move(on_loaded)](Result<LoadedSlot> slot) {
                            if (!slot) return runtime_.terminate_process(slot.error());
                            state_ = std::move(*slot);
                            on_loaded();
                          });
}

void WalProgress::start_incarnation(IncarnationId incarnation, Task on_started) {
  recovered_ranges_.clear();
  const bool is_new_file =
      state_.history.empty() && std::ranges::count(state_.incarnations, incarnation) == std::ssize(state_.incarnations);
  if (!covers_incarnation(incarnation)) {
    std::erase_if(state_.incarnations,
                  [this](IncarnationId earlier) { return std::ranges::count(state_.history, earlier) > 0; });
    state_.incarnations.push_back(incarnation);
    state_.index = state_.index == 1 ? 2 : 1;
  }
  worker_->compute_result(
      [this, index = state_.index, slot = encode_slot(), is_new_file,
       new_history = encode_incarnations(state_.incarnations),
       history_end = kHistoryOffset + state_.history.size() * sizeof(IncarnationId)] {
        Result<void> stored = open_file(is_new_file);
        if (stored) stored = store_slot({index}, slot);
        if (stored) stored = file_system_.sync_directory(std::filesystem::path(path_).parent_path());
        // A full disk must not prevent the start. The slots keep each incarnation until a start reads it from the
        // history.
        if (stored) std::ignore = file_->write(history_end, std::array{std::string_view(new_history)});
        return stored;
      },
      [this, incarnation, on_started = std::move(on_started)](const Result<void>& stored) {
        if (stored) return on_started();
        if (stored.error().code != ErrorCode::kOverloaded) return runtime_.terminate_process(stored.error());
        if (!std::exchange(is_disk_full_, true))
          STORYLOG_LOG(kError, "the disk that holds {} is full; waiting for space", path_);
        retry_timer_->start(kDiskFullRetryDelay, [=, this] { start_incarnation(incarnation, on_started); });
      });
}

void WalProgress::add_record(const WalRecord& record) {
  if (!record.epoch || record.type == WalRecordType::kTrim) return;
  auto& log_ends = state_.log_ends;
  const auto log = log_ends.try_emplace({record.partition, record.epoch}).first;
  log->second = std::max(log->second, record.index);
  // Only an activated epoch commits, and no epoch before an activated one is fenced again.
  if (record.commit_index > 0) log_ends.erase(log_ends.lower_bound({record.partition, Epoch()}), log);
}

void WalProgress::add_recovered_record(const WalRecord& record, bool follows_torn_write) {
  if (!record.epoch || record.type == WalRecordType::kTrim) return;
  // With pipelining, `commit_index` can lag every record by several entries, so the whole range is compared.
  IndexRange& range = recovered_ranges_[{record.partition, record.epoch}];
  if (record.index != range.last + 1) range.first = record.index;
  range.last = record.index;
  if (!follows_torn_write ||
      range.first <= std::max(get_log_end(record.partition, record.epoch), record.commit_index) + 1)
    add_record(record);
}

std::string WalProgress::encode_slot() {
  // A slot that cannot list every log covers no incarnation.
  const bool fits_slot = sizeof(SlotHeader) + state_.incarnations.size() * sizeof(IncarnationId) +
                             state_.log_ends.size() * sizeof(LogEnd) <=
                         kSlotBytes;
  SlotHeader header{.sequence_number = ++state_.sequence_number};
  if (fits_slot) header.incarnation_count = static_cast<uint16_t>(state_.incarnations.size());
  if (fits_slot) header.log_count = static_cast<uint16_t>(state_.log_ends.size());
  std::string slot(view_bytes(header));
  if (fits_slot) {
    slot.append(encode_incarnations(state_.incarnations));
    for (const auto& [log, index] : state_.log_ends) slot.append(view_bytes(LogEnd{log.first, log.second, index}));
  }
  return slot;
}

void WalProgress::seal_slot(std::string& slot) const {
  slot.replace(offsetof(SlotHeader, birth_time), sizeof birth_time_, view_bytes(birth_time_));
  const uint64_t checksum = compute_hash64(std::string_view(slot).substr(sizeof checksum), cluster_.value);
  slot.replace(0, sizeof checksum, view_bytes(checksum));
}

Result<void> WalProgress::store_next_slot(std::string_view slot) {
  const size_t index = state_.index == 1 ? 2 : 1;
  Result<void> stored = store_slot({kCopySlotIndex, index}, std::string(slot));
  if (stored) state_.index = index;
  return stored;
}

// The log ends in memory may include records that wait for disk space, so the slot is not encoded again.
Result<void> WalProgress::store_stop_mark() {
  auto header = load_value<SlotHeader>(stored_slot_.data());
  header.sequence_number += 2;  // A store that has failed may have written the next number.
  header.has_stop_mark = 1;
  return store_next_slot(std::string(view_bytes(header)) + stored_slot_.substr(sizeof header));
}

Result<void> WalProgress::open_file(bool is_new_file) {
  const auto file = file_system_.open_file(path_, is_new_file ? OpenMode::kTruncate : OpenMode::kReadWrite);
  if (!file) return file.error();
  file_ = *file;
  const Result<Timestamp> birth_time = file_->get_birth_time();
  if (!birth_time) return birth_time.error();
  birth_time_ = *birth_time;
  if (!is_new_file) return {};
  // With all blocks allocated, later writes need neither space nor the file system's journal.
  const std::string zeros(kSlotCount * kSlotBytes, '\0');
  return file_->write(0, std::array{std::string_view(zeros)});
}

Result<void> WalProgress::store_slot(std::initializer_list<size_t> slot_indexes, std::string slot) {
  seal_slot(slot);
  for (const size_t index : slot_indexes) {
    if (auto written = file_->write(index * kSlotBytes, std::array{std::string_view(slot)}); !written) return written;
  }
  if (auto synced = file_->sync(); !synced) return synced;
  stored_slot_ = std::move(slot);
  return {};
}

bool WalProgress::covers_incarnation(IncarnationId incarnation) const {
  return std::ranges::count(state_.incarnations, incarnation) + std::ranges::count(state_.history, incarnation) > 0;
}

LogIndex WalProgress::get_log_end(PartitionId partition, Epoch epoch) const {
  const auto log = state_.log_ends.find({partition, epoch});
  return log == state_.log_ends.end() ? 0 : log->second;
}

}  // namespace storylog
