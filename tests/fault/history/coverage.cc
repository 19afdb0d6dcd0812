#include "fault/history/coverage.h"

namespace storylog::fault {
namespace {

template <typename Record>
struct Case {
  std::string_view name;
  int64_t min_count;
  bool (*matches)(const Record&);
};

template <AppendType type, ErrorCode error = kSuccess>
bool has_outcome(const AppendRecord& append) {
  return append.type == type && append.error == error;
}

constexpr Case<AppendRecord> kAppendCases[] = {
    {"generated id", 500, has_outcome<AppendType::kGeneratedId>},
    {"chosen id", 500, has_outcome<AppendType::kChosenId>},
    {"accepted timestamp", 5, has_outcome<AppendType::kNearWindow>},
    {"refused timestamp", 5, has_outcome<AppendType::kOutsideWindow, ErrorCode::kOutsideAcceptanceWindow>},
    {"retry of a stored event", 10, has_outcome<AppendType::kStoredRetry>},
    {"retry after an unknown outcome", 1, has_outcome<AppendType::kUnknownRetry>},
    {"reuse of a refused id", 5, has_outcome<AppendType::kRefusedIdReuse>},
    {"conflict", 5, has_outcome<AppendType::kConflict, ErrorCode::kOperationIdConflict>},
    {"won claim", 5, [](const AppendRecord& append) { return append.has_won; }},
    {"lost claim", 5, [](const AppendRecord& append) { return append.claim_owner != 0 && !append.has_won; }},
};

// Only reads that returned events count.
constexpr Case<ReadRecord> kReadCases[] = {
    {"complete replay", 20, [](const ReadRecord& read) { return read.is_complete; }},
    {"replay until now", 5, [](const ReadRecord& read) { return read.has_verdict && read.end == kNoTimestamp; }},
    {"provisional events", 3, [](const ReadRecord& read) { return read.provisional_count > 0; }},
    {"kind filter", 3, [](const ReadRecord& read) { return !read.kind.empty(); }},
    {"run id filter", 3, [](const ReadRecord& read) { return read.run_key != 0; }},
    {"small pages", 3, [](const ReadRecord& read) { return read.page_bytes <= 4096; }},
    {"keeper tier", 1, [](const ReadRecord& read) { return read.tier == Tier::kKeeper; }},
    {"merged tier", 1, [](const ReadRecord& read) { return read.tier == Tier::kMerged; }},
    {"archive tier", 1, [](const ReadRecord& read) { return read.tier == Tier::kArchive; }},
    {"several stories", 3, [](const ReadRecord& read) { return read.split_paths().size() > 1; }},
    {"chronicle", 3, [](const ReadRecord& read) { return read.is_chronicle(); }},
    {"follow", 1, [](const ReadRecord& read) { return read.type == ReadType::kFollow; }},
    {"resumed follow", 1, [](const ReadRecord& read) { return read.type == ReadType::kResumedFollow; }},
};

}  // namespace

Coverage::Coverage() : append_counts_(std::size(kAppendCases)), read_counts_(std::size(kReadCases)) {}

void Coverage::add_record(const AppendRecord& append) {
  for (size_t index = 0; index < append_counts_.size(); ++index) {
    append_counts_[index] += kAppendCases[index].matches(append);
  }
}

void Coverage::add_record(const ReadRecord& read) {
  if (read.digest.event_count + read.provisional_count == 0) return;
  for (size_t index = 0; index < read_counts_.size(); ++index) read_counts_[index] += kReadCases[index].matches(read);
}

std::vector<std::string_view> Coverage::list_missing_cases() const {
  std::vector<std::string_view> names;
  const auto add_missing = [&](const auto& cases, const std::vector<int64_t>& counts) {
    for (size_t index = 0; index < counts.size(); ++index) {
      if (counts[index] < cases[index].min_count) names.push_back(cases[index].name);
    }
  };
  add_missing(kAppendCases, append_counts_);
  add_missing(kReadCases, read_counts_);
  return names;
}

}  // namespace storylog::fault
