#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/command.h"
#include "core/format.h"
#include "storylog/read.h"

namespace storylog::cli {

// Sets `target` if `text` is present.
template <typename Target>
Result<void> parse_time_option(std::string_view name, const std::optional<std::string>& text, Target& target) {
  if (!text) return {};
  const Result<TimeBound> bound = parse_time_bound(*text);
  if (!bound) return make_error(ErrorCode::kInvalidArgument, "{}: {}", name, bound.error().message);
  target = *bound;
  return {};
}

// Sets `target` if `text` is present.
Result<void> parse_tier_option(const std::optional<std::string>& text, std::optional<Tier>& target);

// These declare the options that several reads share.

template <typename Options>
void add_source_options(Command& command, std::vector<std::string>& sources, std::optional<std::string>& start,
                        Options& options) {
  command.add_required_option("sources", sources, "CHRONICLE/STORY, or CHRONICLE for all of its stories");
  command.add_option("--start", start,
                     "RFC 3339, integer nanoseconds, now or now-5m; the default is the oldest retained time");
  command.add_option("--kind", options.filter.kinds, "Only events of this kind; repeatable");
  command.add_option("--run-id", options.filter.run_ids, "Only events of this run; repeatable");
  command.add_flag("--skip-expired", options.skip_expired, "Omit expired and deleted parts instead of failing");
  command.add_flag("--skip-lost", options.skip_lost, "Read across lost ranges, and list them, instead of failing");
}

template <typename Options>
void add_range_options(Command& command, std::string& end, std::optional<std::string>& tier, Options& options) {
  command.add_option("--end", end, "The exclusive end, in the same forms as --start");
  command.add_option("--wait", options.wait, "Wait for the range to close, if it is due within this time");
  command.add_option("--tier", tier, "Read only from keeper, merged or archive");
}

inline void add_timeout_option(Command& command, Duration& timeout) {
  command.add_option("--timeout", timeout, "Fail if no node with the needed data answers for this long");
}

}  // namespace storylog::cli
