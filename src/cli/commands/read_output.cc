#include "cli/commands/read_output.h"

#include "core/format.h"
#include "core/units.h"
#include "json/json_forms.h"

namespace storylog::cli {
namespace {

constexpr size_t kWriteBytes = 64 * kKiB;

std::string describe_event(const Event& event) {
  std::string text = fmt::format("{} {}", event.timestamp, event.story);
  if (event.provisional) text += " (provisional)";
  if (!event.kind.empty()) text += fmt::format(" kind={}", event.kind);
  if (!event.run_id.empty()) text += fmt::format(" run_id={}", event.run_id);
  return fmt::format("{}  {}", text, event.payload);
}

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

}  // namespace

void write_batch(const EventBatch& batch, Output& output) {
  for (const LostRange& range : batch.lost_ranges) {
    if (!output.is_json()) output.write_line(fmt::format("lost: {} [{}, {})", range.story, range.start, range.end));
  }
  std::string lines;
  for (const Event& event : batch.events) {
    if (!lines.empty()) lines += '\n';
    if (output.is_json()) {
      append_event_json(lines, event);
    } else {
      lines += escape_for_terminal(describe_event(event));
    }
    if (lines.size() >= kWriteBytes || &event == &batch.events.back()) {
      output.write_line(lines);
      lines.clear();
    }
  }
  if (batch.verdict) output.write_result(encode_verdict(*batch.verdict), describe_verdict(*batch.verdict));
}

}  // namespace storylog::cli
