#include "recovery/report_sender.h"

#include "core/logging.h"
#include "keeper/state/logged_trim_points.h"
#include "merger/files/segment_directory.h"
#include "metadata/mirror/local_mirror.h"
#include "recovery/time_recorder.h"
#include "replication/failover/epoch_file.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr Duration kRetryDelay = 500ms;
// Of the content of the newest files. The cluster serves nothing until every node has reported.
constexpr uint64_t kMaxScannedBytes = 256 * kMiB;

Result<void> add_file_tables(FileSystem& file_system, const std::string& path, NodeReport& report) {
  const Result<std::vector<std::string>> names = file_system.list_directory(path);
  if (!names) return names.error().code == ErrorCode::kNotFound ? Result<void>() : names.error();
  const SegmentDirectory directory(file_system, path);
  for (const std::string& name : *names) {
    const SegmentFileId file = parse_segment_file_name(name);
    if (!file) continue;
    Result<SegmentFileTable> table = directory.load_table(file);
    if (!table && table.error().code != ErrorCode::kDataLoss) return table.error();
    report.files.push_back(table ? std::move(*table) : SegmentFileTable{.file = file});
  }
  return {};
}

// The newest files come first, because an unpublished segment most likely overlaps those.
std::vector<SegmentFileId> find_damaged_files(const SegmentDirectory& directory,
                                              const std::vector<SegmentFileTable>& tables) {
  std::multimap<Timestamp, const SegmentFileTable*, std::greater<>> tables_by_time;
  for (const SegmentFileTable& table : tables)
    tables_by_time.emplace(table.entries.empty() ? Timestamp::max() : table.merged_at, &table);
  std::vector<SegmentFileId> damaged_files;
  uint64_t scanned_bytes = 0;
  for (const auto& [merged_at, table] : tables_by_time) {
    if (scanned_bytes >= kMaxScannedBytes) break;
    scanned_bytes += table->content_size_bytes;
    if (!directory.verify_file(table->file)) damaged_files.push_back(table->file);
  }
  return damaged_files;
}

Result<std::string> read_sealed_report(FileSystem& file_system, const std::string& directory, ObjectStore& mirror,
                                       ClusterId cluster, NodeReport report) {
  Result<std::optional<MirrorObject>> snapshot = load_mirror(mirror);
  if (!snapshot) return snapshot.error();
  report.cluster_time = read_recorded_time(file_system, directory);
  report.mirror = std::move(*snapshot);
  const Result<RecordedEpochs> epochs = read_recorded_epochs(file_system, directory);
  if (!epochs) return epochs.error();
  for (const auto& [id, record] : epochs->partitions) report.epochs.push_back(record);
  report.trim_points = keeper::read_logged_trim_points(file_system, directory + "/wal", cluster, kMaxScannedBytes);
  const std::string merged_path = directory + "/segments";
  if (auto added = add_file_tables(file_system, merged_path, report); !added) return added.error();
  report.damaged_files = find_damaged_files({file_system, merged_path}, report.files);
  if (auto added = add_file_tables(file_system, directory + "/uploads", report); !added) return added.error();
  return seal_record(report);
}

}  // namespace

ReportSender::ReportSender(Runtime& runtime, MetadataStore& store, const StoredRecord<ClusterRecord>& cluster,
                           std::string data_directory, NodeReport report)
    : file_system_(runtime.get_file_system()),
      store_(store),
      pending_(make_pending_condition(cluster)),
      cluster_(cluster.record->id),
      data_directory_(std::move(data_directory)),
      identity_(std::move(report)),
      key_(make_report_key(identity_.name, identity_.disk)),
      mirror_(open_local_mirror(runtime, data_directory_)),
      timer_(runtime.create_timer()),
      worker_(runtime.create_worker_pool("report", 1)) {
  collect_report();
}

void ReportSender::collect_report() {
  worker_->compute_result(
      [this] { return read_sealed_report(file_system_, data_directory_, *mirror_, cluster_, identity_); },
      [this](Result<std::string> content) {
        if (!content) {
          STORYLOG_LOG(kError, "cannot read the data directory: {}", content.error().message);
          return retry_step(&ReportSender::collect_report);
        }
        content_ = std::move(*content);
        header_.part_count = (content_.size() + kReportPartBytes - 1) / kReportPartBytes;
        read_header();
      });
}

// The header's revision fences the delayed parts of an earlier attempt.
void ReportSender::read_header() {
  read_record<ReportHeader>(store_, key_, scope_.bind([this](const Result<StoredRecord<ReportHeader>>& stored) {
    if (!stored) return retry_step(&ReportSender::read_header);
    // etcd can be emptied again, and a delayed request then starts a recovery with the same id.
    if (stored->record && stored->record->is_complete) return retry_step(&ReportSender::read_header);
    commit_write(stored->revision, {key_, serialize_versioned(header_)},
                 [this](Revision revision) { write_part(0, revision); });
  }));
}

void ReportSender::write_part(size_t index, Revision header_revision) {
  if (index == header_.part_count) {
    return commit_write(header_revision, {key_, serialize_versioned(ReportHeader{index, true})}, [this](Revision) {
      STORYLOG_LOG(kInfo, "reported the data directory to the recovery");
      retry_step(&ReportSender::read_header);
    });
  }
  commit_write(header_revision,
               {make_report_part_key(key_, index), content_.substr(index * kReportPartBytes, kReportPartBytes)},
               [=, this](Revision) { write_part(index + 1, header_revision); });
}

void ReportSender::commit_write(Revision header_revision, Transaction::Write write,
                                std::function<void(Revision)> on_committed) {
  store_.commit_transaction(
      {{pending_, {kSealKey, {}}, {key_, header_revision}}, {std::move(write)}},
      scope_.bind([this, on_committed = std::move(on_committed)](const Result<std::optional<Revision>>& revision) {
        revision&&* revision ? on_committed(**revision) : retry_step(&ReportSender::read_header);
      }));
}

void ReportSender::retry_step(void (ReportSender::*step)()) {
  timer_->start(kRetryDelay, [this, step] { (this->*step)(); });
}

}  // namespace storylog
