#include "cli/commands/read_output.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/format.h"
#include "core/units.h"
#include "json/json_forms.h"

namespace storylog::cli {
namespace {

constexpr size_t kPendingBatchCount = 8;
constexpr int kLargePipeBytes = kMiB;  // The default limit for an unprivileged process.

// The default pipe holds about 50 events, and its two ends would spend most of a replay waking each other.
// The call fails without harm if standard output is not a pipe, or if the user's pipes have reached their limit.
void enlarge_output_pipe() { ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kLargePipeBytes); }

std::string describe_event(const Event& event) {
  std::string text = fmt::format("{} {}", event.timestamp, event.story);
  if (event.provisional) text += " (provisional)";
  if (!event.kind.empty()) text += fmt::format(" kind={}", event.kind);
  if (!event.run_id.empty()) text += fmt::format(" run_id={}", event.run_id);
  return fmt::format("{}  {}", text, event.payload);
}

std::string format_events(const EventBatch& batch, bool is_json) {
  std::string lines;
  lines.reserve(estimate_json_bytes(batch.events));
  for (const Event& event : batch.events) {
    if (!lines.empty()) lines += '\n';
    if (is_json) {
      append_event_json(lines, event);
    } else {
      lines += escape_for_terminal(describe_event(event));
    }
  }
  return lines;
}

}  // namespace

std::string describe_verdict(const Verdict& verdict) {
  std::string text =
      fmt::format("{}: [{}, {})", verdict.complete ? "complete" : "incomplete", verdict.start, verdict.end);
  if (!verdict.complete) text += fmt::format("; complete through {}", verdict.complete_through);
  if (verdict.closes_at) text += fmt::format("; closes at {}", *verdict.closes_at);
  if (!verdict.overdue_keepers.empty()) text += fmt::format("; overdue: {}", fmt::join(verdict.overdue_keepers, ", "));
  if (!verdict.skipped_stories.empty()) text += fmt::format("; skipped: {}", fmt::join(verdict.skipped_stories, ", "));
  if (!verdict.lost_ranges.empty()) text += fmt::format("; lost ranges: {}", verdict.lost_ranges.size());
  return text;
}

Result<FormattedBatch> BatchFormatter::take_batch() {
  while (pending_batches_.size() < kPendingBatchCount) start_batch();
  Result<FormattedBatch> formatted = pending_batches_.front().get();
  pending_batches_.pop_front();
  return formatted;
}

void BatchFormatter::start_batch() {
  std::promise<bool> has_successor;
  std::future<bool> exists = std::exchange(has_next_batch_, has_successor.get_future());
  auto format_batch = [this, exists = std::move(exists),
                       has_successor = std::move(has_successor)]() mutable -> Result<FormattedBatch> {
    Result<EventBatch> batch =
        !exists.valid() || exists.get() ? read_batch_() : Error{ErrorCode::kUnavailable, "the read has ended"};
    has_successor.set_value(batch && !batch->verdict);
    if (!batch) return batch.error();
    std::string lines = format_events(*batch, is_json_);
    return FormattedBatch{std::move(*batch), std::move(lines)};
  };
  pending_batches_.push_back(std::async(std::launch::async, std::move(format_batch)));
}

void write_batch(const FormattedBatch& formatted, Output& output) {
  const EventBatch& batch = formatted.batch;
  for (const LostRange& range : batch.lost_ranges) {
    if (!output.is_json()) output.write_line(fmt::format("lost: {} [{}, {})", range.story, range.start, range.end));
  }
  if (formatted.event_lines.size() >= kLargePipeBytes) enlarge_output_pipe();
  if (!batch.events.empty()) output.write_line(formatted.event_lines);
  if (batch.verdict) output.write_result(encode_verdict(*batch.verdict), describe_verdict(*batch.verdict));
}

}  // namespace storylog::cli
