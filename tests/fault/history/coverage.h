#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "fault/history/history.h"

namespace storylog::fault {

// Tracks the cases that a run must contain, because the check of some promise is vacuous without them.
class Coverage {
 public:
  Coverage();

  void add_record(const AppendRecord& append);
  void add_record(const ReadRecord& read);
  // Returns the names of the cases that have occurred too rarely.
  std::vector<std::string_view> list_missing_cases() const;

 private:
  std::vector<int64_t> append_counts_;
  std::vector<int64_t> read_counts_;
};

}  // namespace storylog::fault
