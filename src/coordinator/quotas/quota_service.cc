#include "coordinator/quotas/quota_service.h"

#include <cmath>

#include "coordinator/change_counts.h"
#include "coordinator/quotas/rate_division.h"
#include "core/names.h"

namespace storylog {
namespace {

constexpr size_t kMaxReportedChronicleCount = 100;
constexpr size_t kMaxReportedStoryCount = 100;
// Divided among all keepers whatever their demand, because a keeper keeps its part while no coordinator answers.
constexpr double kReservedRateFraction = 0.05;
constexpr Duration kMeasurementTimeout = 10s;  // Since the start.

// Returns the largest fraction that the chronicle uses of any quota.
double compute_quota_usage(const ChronicleDescription& chronicle) {
  const auto divide = [](uint64_t used, uint64_t limit) {
    return static_cast<double>(used) / std::max(static_cast<double>(limit), 1.0);
  };
  return std::max({divide(chronicle.events_per_second, chronicle.quota.events_per_second),
                   divide(chronicle.stored_bytes, chronicle.quota.stored_bytes),
                   divide(chronicle.story_count, chronicle.quota.story_count)});
}

double estimate_demand(const KeeperLoad& keeper, const std::string& chronicle) {
  constexpr double kHeadroom = 1.1;
  const auto load = std::ranges::lower_bound(keeper.chronicles, chronicle, {}, &ChronicleLoad::chronicle);
  if (load == keeper.chronicles.end() || load->chronicle != chronicle) return 0;
  // Throttled writers wait, so their requests do not show their demand.
  return load->throttled_events_per_second >= 0.5 ? HUGE_VAL : kHeadroom * load->events_per_second;
}

std::string find_refusal_cause(const ChronicleDescription& chronicle) {
  if (chronicle.stored_bytes < chronicle.quota.stored_bytes) return {};
  return fmt::format(
      "chronicle {:?} has reached its quota stored_bytes={}; delete stories, shorten their retention or raise the "
      "quota",
      chronicle.name, chronicle.quota.stored_bytes);
}

Result<void> validate_request(const SetQuotaRequest& request) {
  const auto& [events_per_second, stored_bytes, story_count] = request.settings;
  if (!events_per_second && !stored_bytes && !story_count)
    return Error{ErrorCode::kInvalidArgument, "set at least one of events_per_second, stored_bytes and story_count"};
  if (events_per_second == 0U)
    return Error{ErrorCode::kInvalidArgument,
                 "events_per_second=0 is below the minimum of 1; stored_bytes=0 refuses all events"};
  return validate_name("chronicle name", request.chronicle);
}

}  // namespace

QuotaService::QuotaService(CoordinatorContext& context) : context_(context) {
  RpcServer& server = context.node.server;
  server.register_handler<SetQuotaRequest>(std::bind_front(&QuotaService::set_quota, this));
  server.register_handler<DescribeChronicleRequest>(
      [this](const DescribeChronicleRequest& request, const Responder<ChronicleDescription>& responder) {
        if (auto valid = validate_name("chronicle name", request.chronicle); !valid)
          return responder.send_error(valid.error());
        refresh_caches(request.chronicle, [=, this](const Result<void>& refreshed) {
          responder.send_result(refreshed ? describe_chronicle(request.chronicle) : refreshed.error());
        });
      });
  server.register_handler<GetUsageReportRequest>(
      [this](GetUsageReportRequest, const Responder<UsageReport>& responder) {
        responder.send_reply(make_usage_report());
      });
}

KeeperAllowances QuotaService::compute_allowances() const {
  KeeperAllowances allowances;
  std::vector<const NodeView*> keepers;
  for (const auto& [name, node] : context_.cluster.get_view().nodes) {
    if (node.status.node.role != NodeRole::kKeeper || !node.status.is_live) continue;
    keepers.push_back(&node);
    allowances.try_emplace(name);
  }
  const ChronicleLoads loads = sum_loads();
  std::set<std::string> names;
  for (const auto& [name, load] : loads) names.insert(name);
  for (const auto& [key, entry] : context_.quotas.get_entries()) names.insert(entry.record.chronicle);
  for (const std::string& name : names) {
    ChronicleDescription chronicle = make_description(name, loads);
    const bool may_exceed_quota = chronicle.stored_bytes >= chronicle.quota.stored_bytes;
    chronicle.stored_bytes -= std::min(chronicle.stored_bytes, retained_totals_.get_unmeasured_bytes(name));
    const uint64_t max_rate = chronicle.quota.events_per_second;
    const std::string refusal_cause = find_refusal_cause(chronicle);
    if (may_exceed_quota && refusal_cause.empty() &&
        context_.node.runtime.get_monotonic_time() < start_time_ + kMeasurementTimeout)
      return {};
    if (refusal_cause.empty() && max_rate >= ChronicleQuota().events_per_second &&
        chronicle.events_per_second < max_rate / 2)
      continue;
    std::vector<double> demands;
    demands.reserve(keepers.size());
    const double min_demand = kReservedRateFraction * static_cast<double>(max_rate) /
                              static_cast<double>(std::max<size_t>(keepers.size(), 1));
    for (const NodeView* keeper : keepers) demands.push_back(std::max(estimate_demand(keeper->load, name), min_demand));
    const std::vector<double> parts = divide_rate(static_cast<double>(max_rate), std::move(demands));
    for (size_t index = 0; index < keepers.size(); ++index)
      allowances[keepers[index]->status.node.name].push_back({name, parts[index], max_rate, refusal_cause});
  }
  return allowances;
}

QuotaService::ChronicleLoads QuotaService::sum_loads() const {
  ChronicleLoads loads;
  // The last report of a deposed leader has the same open events as that of its successor.
  std::map<PartitionId, const PartitionLoad*> leader_reports;
  for (const auto& [name, node] : context_.cluster.get_view().nodes) {
    for (const ChronicleLoad& load : node.load.chronicles)
      loads[load.chronicle].events_per_second += load.events_per_second;
    for (const PartitionLoad& report : node.load.partitions) {
      if (!report.is_leader) continue;
      const PartitionLoad*& newest_report = leader_reports[report.partition];
      if (newest_report == nullptr || newest_report->epoch < report.epoch) newest_report = &report;
    }
  }
  for (const auto& [partition, report] : leader_reports) {
    for (const OpenEvents& events : report->open_events) loads[events.chronicle].open_totals += events.totals;
  }
  return loads;
}

ChronicleDescription QuotaService::make_description(const std::string& chronicle, const ChronicleLoads& loads) const {
  EventTotals totals = context_.stories.get_chronicle_totals(chronicle);
  const auto load = loads.find(chronicle);
  if (load != loads.end()) totals += load->second.open_totals;
  return {.name = chronicle,
          .story_count = context_.stories.get_story_count(chronicle),
          .event_count = totals.event_count,
          .stored_bytes = totals.record_bytes,
          .events_per_second =
              load == loads.end() ? 0 : static_cast<uint64_t>(std::llround(load->second.events_per_second)),
          .quota = context_.get_quota(chronicle)};
}

void QuotaService::refresh_caches(const std::string& chronicle, const Callback<void>& callback) {
  const std::string key = make_quota_key(chronicle);
  const auto on_read = [=, this](const Result<StoredRecord<QuotaRecord>>& stored) {
    if (!stored) return callback(stored.error());
    context_.quotas.observe_record(key, *stored);
    context_.confirmer.confirm_stories(callback);
  };
  read_record<QuotaRecord>(context_.node.metadata, key, scope_.bind(on_read));
}

Result<ChronicleDescription> QuotaService::describe_chronicle(const std::string& chronicle) const {
  if (context_.stories.get_story_count(chronicle) == 0 &&
      context_.quotas.find_record(make_quota_key(chronicle)) == nullptr)
    return make_error(ErrorCode::kNotFound, "chronicle {:?} has no stories", chronicle);
  return make_description(chronicle, sum_loads());
}

void QuotaService::set_quota(const SetQuotaRequest& request, const Responder<ChronicleDescription>& responder) {
  if (auto valid = validate_request(request); !valid) return responder.send_error(valid.error());
  const auto change_settings = [request](QuotaRecord& record) {
    bool is_changed = false;
    for (const auto field :
         {&QuotaSettings::events_per_second, &QuotaSettings::stored_bytes, &QuotaSettings::story_count}) {
      if (const std::optional<uint64_t>& value = request.settings.*field)
        is_changed |= std::exchange(record.settings.*field, value) != value;
    }
    return is_changed;
  };
  const ChangeGuard guard(request.change_count);
  const auto mutation = [=](std::optional<QuotaRecord>& record, Transaction& /*transaction*/) {
    QuotaRecord changed = record.value_or(QuotaRecord{request.chronicle});
    if (!guard.apply_change(changed, change_settings)) return false;
    record = std::move(changed);
    return true;
  };
  const std::string key = make_quota_key(request.chronicle);
  const auto on_stored = [=, this](const Result<StoredRecord<QuotaRecord>>& stored) {
    if (!stored) return responder.send_error(stored.error());
    context_.quotas.observe_record(key, *stored);
    responder.send_reply(make_description(request.chronicle, sum_loads()));
  };
  update_record<QuotaRecord>(context_.node.metadata, scope_, key, mutation,
                             guard.guard_callback<StoredRecord<QuotaRecord>>(on_stored));
}

UsageReport QuotaService::make_usage_report() const {
  UsageReport report{.stories = context_.stories.list_largest_stories(kMaxReportedStoryCount)};
  const ChronicleLoads loads = sum_loads();
  for (const auto& [name, story_count] : context_.stories.get_story_counts())
    report.chronicles.push_back(make_description(name, loads));
  std::ranges::stable_sort(report.chronicles, std::greater(), compute_quota_usage);
  report.chronicles.resize(std::min(report.chronicles.size(), kMaxReportedChronicleCount));
  return report;
}

}  // namespace storylog
