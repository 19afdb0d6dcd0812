#include "simulation/harness/cutoff_checker.h"

#include "core/coverage.h"
#include "metadata/cluster_record.h"
#include "metadata/retention.h"
#include "runtime/periodic_timer.h"

namespace storylog::simulation {
namespace {

constexpr Duration kCheckInterval = 170ms;

template <typename Record>
std::optional<Record> find_record(const SimulatedMetadata& metadata, const std::string& key) {
  const std::optional<KeyValue> entry = metadata.get_key(key);
  return entry ? std::optional(*deserialize_versioned<Record>(entry->value)) : std::nullopt;
}

}  // namespace

CutoffChecker::CutoffChecker(Simulator& simulator, SimulatedCluster& cluster, std::string story_path)
    : simulator_(simulator), cluster_(cluster), story_path_(std::move(story_path)) {
  SimulatedProcess& process = simulator.start_process("cutoff-checker");
  RpcClient& client = process.emplace<RpcClient>(process);
  process.emplace<PeriodicTimer>(process, kCheckInterval, scope_.bind([this, &client] {
    check_reported_cutoff();
    ask_coordinators(client);
  }));
}

std::optional<StoryStatus> CutoffChecker::read_committed_status() const {
  const SimulatedMetadata& metadata = simulator_.get_metadata();
  const auto cluster = find_record<ClusterRecord>(metadata, kClusterKey);
  const auto record = find_record<StoryRecord>(metadata, make_story_key(story_path_));
  if (!cluster || cluster->pending_recovery || !record) return std::nullopt;
  const RunningTime running_time = find_record<RunningTime>(metadata, kAppliedRunningTimeKey).value_or(RunningTime());
  return StoryStatus{.story = record->story.id, .expired_through = apply_retention(*record, running_time)};
}

void CutoffChecker::check_reported_cutoff() {
  const std::optional<StoryStatus> committed = read_committed_status();
  if (!committed || !violations_.empty() || cluster_.get_workload().history.may_lose_data) return;
  if (reported_cutoff_ != Timestamp()) STORYLOG_COVER("workload.cutoff_checked");
  if (reported_cutoff_ <= committed->expired_through) return;
  violations_.push_back(fmt::format("cutoff: a coordinator has reported {} for {}, but at {} only {} is committed",
                                    reported_cutoff_, story_path_, simulator_.get_time(), committed->expired_through));
}

void CutoffChecker::ask_coordinators(RpcClient& client) {
  const std::optional<StoryStatus> committed = read_committed_status();
  if (!committed) return;
  const auto on_reply = [this](const Result<GetStoryReply>& reply) {
    if (reply) reported_cutoff_ = std::max(reported_cutoff_, reply->status.expired_through);
    check_reported_cutoff();
  };
  for (const Address& coordinator : cluster_.get_coordinators())
    client.call(coordinator, GetStoryRequest{committed->story}, 1s, scope_.bind(on_reply));
}

}  // namespace storylog::simulation
