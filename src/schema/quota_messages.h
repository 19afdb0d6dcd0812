// The quotas and the usage of chronicles. The requests go to any coordinator.
#pragma once

#include <string>
#include <vector>

#include "core/public_fields.h"
#include "rpc/message.h"
#include "schema/protocol/chronicle_messages.h"
#include "schema/protocol/event_totals.h"

namespace storylog {

struct QuotaRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::string chronicle;
  QuotaSettings settings;     // An absent field has its default.
  uint64_t change_count = 0;  // See GetChangeCountRequest.

  STORYLOG_FIELDS((1, chronicle), (2, settings), (3, change_count))
};

struct StoryUsage {
  std::string path;
  EventTotals totals;

  STORYLOG_FIELDS((1, path), (2, totals))
};

// Each list has a bounded length.
struct UsageReport {
  std::vector<ChronicleDescription> chronicles;  // Those that use the largest part of a quota.
  std::vector<StoryUsage> stories;               // The largest ones.

  STORYLOG_FIELDS((1, chronicles), (2, stories))
};

struct GetUsageReportRequest {
  static constexpr MethodId kMethod = 108;
  using Reply = UsageReport;
};

}  // namespace storylog
