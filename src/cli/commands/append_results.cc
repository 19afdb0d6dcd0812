#include "cli/commands/append_results.h"

#include <algorithm>

#include "cli/deferred_interrupt.h"
#include "core/format.h"
#include "json/json_forms.h"

namespace storylog::cli {
namespace {

constexpr size_t kMaxEntryCount = 65536;
constexpr std::chrono::milliseconds kInterruptCheckInterval(50);

std::string format_acknowledgement(const Acknowledgement& acknowledgement, bool is_json) {
  if (!is_json) {
    return fmt::format("{} {} at {}", acknowledgement.duplicate ? "already stored" : "stored",
                       escape_for_terminal(acknowledgement.operation_id), acknowledgement.timestamp);
  }
  std::string line;
  append_acknowledgement_json(line, acknowledgement);
  return line;
}

}  // namespace

ExitStatus write_append_result(const AppendResult& result, std::optional<uint64_t> line_number, bool has_spool,
                               Output& output) {
  if (result) {
    output.write_line(format_acknowledgement(*result, output.is_json()));
    return ExitStatus::kSuccess;
  }
  const AppendError& error = result.error();
  if (has_spool && error.code == ErrorCode::kOutcomeUnknown) {
    output.write_result({{"operation_id", error.operation_id}, {"spooled", true}}, "spooled " + error.operation_id);
    return ExitStatus::kSuccess;
  }
  json::object details = encode_error_details(error);
  if (!line_number) return output.report_error(error, details);
  details["line"] = *line_number;
  return output.report_error(make_error(error.code, "line {}: {}", *line_number, error.message), details);
}

AppendCallback AppendResultQueue::reserve_result(uint64_t line_number) {
  std::unique_lock lock(mutex_);
  // After a signal, the input ends soon, and its last lines must reach the writer before the client closes.
  while (entries_.size() >= kMaxEntryCount && !DeferredInterrupt::is_pending())
    has_capacity_.wait_for(lock, kInterruptCheckInterval);
  entries_.push_back({line_number, std::nullopt});
  return [this, entry = &entries_.back()](AppendResult result) {
    const std::lock_guard guard(mutex_);
    entry->result = std::move(result);
    if (entry == &entries_.front()) has_result_.notify_one();
  };
}

void AppendResultQueue::mark_last_line_unspooled() {
  const std::lock_guard guard(mutex_);
  entries_.back().may_be_spooled = false;
}

void AppendResultQueue::finish_input() {
  const std::lock_guard guard(mutex_);
  is_input_finished_ = true;
  has_result_.notify_one();
}

ExitStatus AppendResultQueue::write_results(bool has_spool, Output& output) {
  ExitStatus status = ExitStatus::kSuccess;
  for (std::vector<Entry> entries = take_ready_entries(); !entries.empty(); entries = take_ready_entries()) {
    for (const Entry& entry : entries) {
      status = std::max(
          status, write_append_result(*entry.result, entry.line_number, has_spool && entry.may_be_spooled, output));
    }
    output.flush();
  }
  return status;
}

std::vector<AppendResultQueue::Entry> AppendResultQueue::take_ready_entries() {
  std::unique_lock lock(mutex_);
  has_result_.wait(lock, [&] { return entries_.empty() ? is_input_finished_ : entries_.front().result.has_value(); });
  std::vector<Entry> ready_entries;
  for (; !entries_.empty() && entries_.front().result; entries_.pop_front()) {
    ready_entries.push_back(std::move(entries_.front()));
  }
  has_capacity_.notify_one();
  return ready_entries;
}

}  // namespace storylog::cli
