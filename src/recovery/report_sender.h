#pragma once

#include <memory>

#include "metadata/records.h"
#include "recovery/recovery_records.h"

namespace storylog {

// Reads a node's data directory, and stores its report in the metadata store. It repeats every step that fails.
class ReportSender {
 public:
  // `report` has the name, disk and recoveries. `cluster` has a pending recovery. The caller
  // must have locked `data_directory`, and must have made its participation durable there.
  ReportSender(Runtime& runtime, MetadataStore& store, const StoredRecord<ClusterRecord>& cluster,
               std::string data_directory, NodeReport report);

 private:
  void collect_report();
  void read_header();
  void write_part(size_t index, Revision header_revision);
  void commit_write(Revision header_revision, Transaction::Write write, std::function<void(Revision)> on_committed);
  void retry_step(void (ReportSender::*step)());

  FileSystem& file_system_;
  MetadataStore& store_;
  const Transaction::Condition pending_;
  const ClusterId cluster_;
  const std::string data_directory_;
  const NodeReport identity_;
  const std::string key_;
  const std::unique_ptr<ObjectStore> mirror_;
  std::string content_;
  ReportHeader header_;
  std::unique_ptr<Timer> timer_;
  CallbackScope scope_;
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog
