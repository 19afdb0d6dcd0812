#include "replication/failover/epoch_file.h"

#include "core/bytes.h"
#include "core/logging.h"
#include "replication/failover/membership.h"
#include "runtime/files.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr size_t kFileCount = 2;

std::string make_file_path(const std::string& directory, size_t index) {
  return fmt::format("{}/epochs.{}", directory, index);
}

}  // namespace

void RecordedEpochs::add_record(const PartitionRecord& record) {
  PartitionRecord& known = partitions[record.id];
  if (get_active_epoch(known).number < get_active_epoch(record).number) known = record;
}

Result<RecordedEpochs> read_recorded_epochs(FileSystem& file_system, const std::string& data_directory) {
  RecordedEpochs newest;
  for (size_t index = 0; index < kFileCount; ++index) {
    const Result<std::string> content = read_file(file_system, make_file_path(data_directory, index));
    if (!content && content.error().code != ErrorCode::kNotFound) return content.error();
    if (!content || content->size() < sizeof(uint64_t)) continue;
    Result<RecordedEpochs> epochs = unseal_record<RecordedEpochs>(
        std::string_view(*content).substr(sizeof(uint64_t), load_value<uint64_t>(content->data())));
    if (epochs && epochs->sequence > newest.sequence) newest = std::move(*epochs);
  }
  return newest;
}

EpochFile::EpochFile(Runtime& runtime, std::string data_directory)
    : file_system_(runtime.get_file_system()),
      directory_(std::move(data_directory)),
      worker_(runtime.create_worker_pool("epochs", 1)) {
  Result<RecordedEpochs> stored = read_recorded_epochs(file_system_, directory_);
  if (stored) {
    epochs_ = std::move(*stored);
  } else {
    runtime.terminate_process(stored.error());
  }
}

void EpochFile::record_epoch(const PartitionRecord& record, Callback<void> callback) {
  STORYLOG_CHECK(!record.epochs.empty());
  epochs_.add_record(record);
  queued_callbacks_.push_back(std::move(callback));
  start_write();
}

void EpochFile::start_write() {
  if (queued_callbacks_.empty() || std::exchange(is_writing_, true)) return;
  worker_->compute_result(
      [this, epochs = RecordedEpochs{epochs_.sequence + 1, epochs_.partitions}] { return write_epochs(epochs); },
      [this, callbacks = std::exchange(queued_callbacks_, {})](const Result<void>& written) {
        if (written) {
          ++epochs_.sequence;  // Otherwise the next write must again preserve the intact file.
        } else {
          STORYLOG_LOG(kWarning, "cannot record an epoch: {}", written.error().message);
        }
        is_writing_ = false;
        start_write();
        for (const Callback<void>& callback : callbacks) callback(written);
      });
}

Result<void> EpochFile::write_epochs(const RecordedEpochs& epochs) {
  for (size_t index = 0; index < kFileCount; ++index) {
    if (files_[index]) continue;
    // The previous process may have ended before it synced the file.
    const Result<std::shared_ptr<File>> file =
        file_system_.open_file(make_file_path(directory_, index), OpenMode::kReadWrite);
    Result<void> result = file ? (*file)->sync() : file.error();
    if (result && index + 1 == kFileCount) result = file_system_.sync_directory(directory_);
    if (!result) return result;
    files_[index] = *file;
  }
  const std::string record = seal_record(epochs);
  const uint64_t size_bytes = record.size();
  File& file = *files_[epochs.sequence % kFileCount];
  const Result<void> written = file.write(0, std::array{view_bytes(size_bytes), std::string_view(record)});
  return written ? file.sync() : written;
}

}  // namespace storylog
