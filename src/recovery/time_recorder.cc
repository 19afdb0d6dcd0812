#include "recovery/time_recorder.h"

#include "clock/saved_time.h"
#include "core/logging.h"
#include "runtime/files.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr const char* kFileName = "/cluster_time";

void log_failure(const Result<void>& written) {
  if (!written) STORYLOG_LOG(kWarning, "cannot record the cluster time: {}", written.error());
}

}  // namespace

Timestamp read_recorded_time(FileSystem& file_system, const std::string& data_directory) {
  const Result<std::string> content = read_file(file_system, data_directory + kFileName);
  const Result<SavedTimeRecord> record = content ? unseal_record<SavedTimeRecord>(*content) : content.error();
  return record ? record->time : Timestamp();
}

TimeRecorder::TimeRecorder(Runtime& runtime, ClusterClock& clock, const std::string& data_directory)
    : file_system_(runtime.get_file_system()),
      clock_(clock),
      path_(data_directory + kFileName),
      worker_(runtime.create_worker_pool("time-recorder", 1)),
      timer_(runtime, kSaveInterval, [this] { record_time(); }) {
  // After a restart, the time may be far above the recorded one, and the node's logs are about to contain it.
  log_failure(write_time(clock_.get_confirmed_time()));
}

Result<void> TimeRecorder::write_time(Timestamp time) const {
  return write_file_atomically(file_system_, path_, seal_record(SavedTimeRecord{.time = time}));
}

void TimeRecorder::record_time() {
  if (std::exchange(is_writing_, true)) return;
  worker_->compute_result([this, time = clock_.get_confirmed_time()] { return write_time(time); },
                          [this](const Result<void>& written) {
                            is_writing_ = false;
                            log_failure(written);
                          });
}

}  // namespace storylog
