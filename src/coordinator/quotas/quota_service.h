#pragma once

#include <map>
#include <string>

#include "coordinator/coordinator_context.h"
#include "coordinator/quotas/retained_totals.h"
#include "schema/quota_messages.h"

namespace storylog {

// Serves the quotas and the usage of chronicles, and computes what each keeper enforces. Rates and
// allowances travel with the keepers' polls.
class QuotaService {
 public:
  // Registers the handlers.
  explicit QuotaService(CoordinatorContext& context);

  // See RetainedTotals.
  void update_totals() { retained_totals_.update_totals(); }
  // Bytes that may have expired cause no refusal. While they decide one shortly after the start, the result is empty,
  // so that the keepers keep their last allowances.
  KeeperAllowances compute_allowances() const;

 private:
  struct LoadSum {
    double events_per_second = 0;
    EventTotals open_totals;
  };
  using ChronicleLoads = std::map<std::string, LoadSum>;

  ChronicleLoads sum_loads() const;
  ChronicleDescription make_description(const std::string& chronicle, const ChronicleLoads& loads) const;
  // Succeeds once the caches have the current quota and stories of `chronicle`.
  void refresh_caches(const std::string& chronicle, const Callback<void>& callback);
  Result<ChronicleDescription> describe_chronicle(const std::string& chronicle) const;
  void set_quota(const SetQuotaRequest& request, const Responder<ChronicleDescription>& responder);
  UsageReport make_usage_report() const;

  CoordinatorContext& context_;
  const MonotonicTime start_time_ = context_.node.runtime.get_monotonic_time();
  RetainedTotals retained_totals_{context_};
  CallbackScope scope_;
};

}  // namespace storylog
