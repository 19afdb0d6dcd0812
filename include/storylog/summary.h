// The options and results of summaries. See docs/user/summaries.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "storylog/read.h"

namespace storylog {

struct SummaryOptions {
  std::vector<std::string> fields;    // At most 32 numeric members of JSON payloads, by path, such as "eval.loss".
  std::vector<std::string> group_by;  // Any of "story", "run_id" and "kind".
  std::optional<Duration> bucket;     // Also groups by intervals of this length, which are aligned to the Unix epoch.
  std::optional<TimeBound> silent_since;  // Only the groups whose last event precedes this time.
  // "count", "first_timestamp", "last_timestamp", "bucket_start", a name of `group_by`, or a field and a statistic such
  // as "score.max". A leading '-' sorts in descending order. Rows without the value are last.
  std::optional<std::string> order_by;
  std::optional<uint64_t> limit;

  // These have the same meaning as in ReplayOptions.
  EventFilter filter;
  std::optional<TimeBound> start;
  TimeBound end = Now{};
  Duration wait = std::chrono::seconds(5);
  std::optional<Tier> tier;
  bool skip_expired = false;
  bool skip_lost = false;
  Duration timeout = std::chrono::seconds(10);
};

// Of the events in which the field is a finite number. The optional members are absent if there is none.
struct FieldSummary {
  uint64_t count = 0;
  std::optional<double> first;  // In the global order, like `last`.
  std::optional<double> last;
  std::optional<double> min;
  std::optional<double> max;
  double sum = 0;  // The exact sum, rounded once. It is infinite if it exceeds the range of double.

  bool operator==(const FieldSummary&) const = default;
};

// One group of at least one event. Each optional member is present only if the summary is grouped by it.
struct SummaryRow {
  std::optional<std::string> story;
  std::optional<std::string> run_id;  // Empty for the events without one, like `kind`.
  std::optional<std::string> kind;
  std::optional<Timestamp> bucket_start;
  uint64_t count = 0;
  Timestamp first_timestamp;
  Timestamp last_timestamp;
  std::vector<FieldSummary> fields;  // Indexed like Summary::fields.

  bool operator==(const SummaryRow&) const = default;
};

struct Summary {
  std::vector<std::string> fields;  // Those of the options.
  // They count exactly the events below the verdict's complete_through. After `order_by`, they are ordered by story,
  // run id, kind and bucket.
  std::vector<SummaryRow> rows;
  uint64_t row_count = 0;  // Before `limit` was applied.
  Verdict verdict;
};

}  // namespace storylog
