#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "schema/keeper_control_messages.h"

namespace storylog::keeper {

// Keeps the last allowances in the data directory, for a restart while no coordinator is reachable.
class QuotaFile {
 public:
  // Blocks to read the file. A missing or damaged one has no allowances.
  QuotaFile(Runtime& runtime, const std::string& data_directory);

  const std::vector<QuotaAllowance>& get_allowances() const { return stored_allowances_; }
  // May skip the write, so call it with each new list.
  void store_allowances(const std::vector<QuotaAllowance>& allowances);

 private:
  Runtime& runtime_;
  const std::string path_;
  std::vector<QuotaAllowance> stored_allowances_;
  MonotonicTime next_write_time_ = MonotonicTime::min();  // The maximum during a write.
  MonotonicTime next_rate_write_time_ = MonotonicTime::min();
  std::unique_ptr<WorkerPool> worker_;
};

}  // namespace storylog::keeper
