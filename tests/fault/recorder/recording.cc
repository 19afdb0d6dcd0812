#include "fault/recorder/recording.h"

namespace storylog::fault {

constexpr size_t kMaxFailedAppends = 256;

ContentId Recording::allocate_content_id(bool has_supplied_timestamp, int64_t run_index) {
  return make_content_id(id_, next_call_index_++, has_supplied_timestamp, run_index);
}

void Recording::add_record(AppendRecord append) {
  const std::lock_guard lock(mutex_);
  ++append_count_;
  coverage_.add_record(append);
  if (!append.has_stored_id()) written_stories_.insert(append.story);
  if (append.error != kSuccess && failed_appends_.size() < kMaxFailedAppends) failed_appends_.push_back(append);
  writer_.write_record(std::move(append));
}

void Recording::add_record(ReadRecord read) {
  const std::lock_guard lock(mutex_);
  coverage_.add_record(read);
  writer_.write_record(std::move(read));
}

void Recording::finish_file() {
  const std::lock_guard lock(mutex_);
  writer_.finish_file();
}

int64_t Recording::get_append_count() const {
  const std::lock_guard lock(mutex_);
  return append_count_;
}

std::set<std::string> Recording::list_written_stories() const {
  const std::lock_guard lock(mutex_);
  return written_stories_;
}

std::optional<AppendRecord> Recording::take_failed_append() {
  const std::lock_guard lock(mutex_);
  if (failed_appends_.empty()) return std::nullopt;
  AppendRecord append = std::move(failed_appends_.front());
  failed_appends_.pop_front();
  return append;
}

std::vector<std::string_view> Recording::list_missing_cases() const {
  const std::lock_guard lock(mutex_);
  return coverage_.list_missing_cases();
}

}  // namespace storylog::fault
