#include "recovery/time_recorder.h"

#include "clock/saved_time.h"
#include "core/logging.h"
#include "runtime/files.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr const char* kFileName = "/cluster_time";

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
      timer_(runtime, kSaveInterval, [this] { record_time(); }) {}

void TimeRecorder::record_time() {
  if (std::exchange(is_writing_, true)) return;
  const SavedTimeRecord record{.time = clock_.get_confirmed_time()};
  worker_->compute_result([this, record] { return write_file_atomically(file_system_, path_, seal_record(record)); },
                          [this](const Result<void>& written) {
                            is_writing_ = false;
                            if (!written) STORYLOG_LOG(kWarning, "cannot record the cluster time: {}", written.error());
                          });
}

}  // namespace storylog
