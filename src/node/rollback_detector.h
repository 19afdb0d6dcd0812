#pragma once

#include <functional>
#include <memory>
#include <string>

#include "core/fields.h"
#include "metadata/guarded_store.h"
#include "node/data_directory.h"
#include "runtime/periodic_timer.h"

namespace storylog {

// Keeps a node from using metadata that lacks a write that it has made or seen. It guards the store, writes to it every
// few seconds so that every older copy is recognizable, and saves the known revisions in the data directory every
// second and on destruction. A keeper writes less often while the store is busy.
class RollbackDetector {
 public:
  // The references must outlive the rollback detector, and the caller must have locked `directory`.
  RollbackDetector(Runtime& runtime, GuardedStore& store, std::string directory, const NodeIdentity& identity,
                   const ClusterRecord& cluster, std::function<void(const Error&)> on_violation,
                   std::function<bool(const std::string&)> adopt_cluster_value);
  ~RollbackDetector();

 private:
  void write_revision_marker();
  void start_saving_revisions();
  // Blocks. Logs a failure and returns false.
  bool save_revisions(const KnownRevisions& revisions) const;

  Runtime& runtime_;
  GuardedStore& store_;
  FileSystem& file_system_;
  const std::string directory_;
  const NodeRole role_;
  KnownRevisions saved_revisions_;
  Revision initial_write_revision_;
  Revision last_write_revision_;
  MonotonicTime last_write_time_;
  bool is_store_busy_ = false;
  bool is_saving_ = false;
  std::unique_ptr<WorkerPool> worker_;
  PeriodicTimer write_timer_;
  PeriodicTimer save_timer_;
};

}  // namespace storylog
