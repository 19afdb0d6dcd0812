#include "coordinator/stories/running_time_writer.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "metadata/keys.h"

namespace storylog {
namespace {

constexpr Duration kWriteInterval = 900ms;
// A longer interval between two calls of advance_running_time may contain a pause of all nodes.
constexpr Duration kMaxCallInterval = 5s;
// The balancer may reach only the metadata store. A writer that is merely slow keeps its role.
constexpr Duration kMinTakeoverDelay = kMaxCallInterval + 1s;
constexpr Duration kMaxTakeoverDelay = 1min;
constexpr Duration kMaxCommitLag = 1s;

}  // namespace

void RunningTimeWriter::take_over() { role_ = Role::kTakingOver; }

void RunningTimeWriter::advance_running_time() {
  const MonotonicTime now = context_.node.runtime.get_monotonic_time();
  if (now - std::exchange(last_call_time_, now) > kMaxCallInterval) last_sample_.reset();
  if (!is_cluster_running()) {
    last_sample_.reset();
    stall_start_.reset();
    return;
  }
  if (role_ == Role::kStandby && has_stalled(now)) {
    STORYLOG_COVER("coordinator.running_time_taken_over");
    take_over();
  }
  if (role_ == Role::kStandby || phase_ != Phase::kIdle) return;
  stall_start_.reset();
  if (!last_sample_ || now >= last_sample_->monotonic_time + kWriteInterval)
    commit_step({context_.node.clock.get_confirmed_time(), now});
}

// Partitions with full disks still commit, so expiry can free their space.
bool RunningTimeWriter::is_cluster_running() const {
  const ClusterView& view = context_.cluster.get_view();
  const auto is_committing = [&](const auto& entry) {
    const PartitionLoad* load = view.find_leader_load(entry.second);
    return load != nullptr && load->commit_lag < kMaxCommitLag;
  };
  return 2 * std::ranges::count_if(view.partitions, is_committing) > std::ssize(view.partitions);
}

bool RunningTimeWriter::has_stalled(MonotonicTime now) {
  const Timestamp end = context_.confirmer.get_running_time().end;
  if (stall_start_ && stall_start_->cluster_time != end) last_step_duration_ = end - stall_start_->cluster_time;
  if (!stall_start_ || stall_start_->cluster_time != end || !context_.confirmer.is_confirmed())
    stall_start_ = {end, now};
  return now - stall_start_->monotonic_time >=
         std::clamp(3 * last_step_duration_, kMinTakeoverDelay, kMaxTakeoverDelay);
}

bool RunningTimeWriter::is_measured(const Sample& first, const Sample& second) {
  const Duration elapsed = second.monotonic_time - first.monotonic_time;
  return second.cluster_time - first.cluster_time <= elapsed + elapsed / 100;
}

void RunningTimeWriter::commit_step(const Sample& sample) {
  STORYLOG_CHECK(phase_ == Phase::kIdle && role_ != Role::kStandby);
  phase_ = Phase::kCommitting;
  const std::optional<Sample> last = std::exchange(last_sample_, sample);
  const auto add_step = [=, self = context_.node.self.incarnation, is_takeover = role_ == Role::kTakingOver](
                            std::optional<RunningTime>& stored, Transaction&) {
    RunningTime record = stored.value_or(RunningTime{});
    if (sample.cluster_time <= record.end || (record.writer != self && !is_takeover)) return false;
    if (last && last->cluster_time == record.end && is_measured(*last, sample)) {
      record.add_run(sample.cluster_time);
    } else {
      record.add_gap(sample.cluster_time);
    }
    record.writer = self;
    stored = std::move(record);
    return true;
  };
  update_record<RunningTime>(context_.node.metadata, scope_, kRunningTimeKey, stored_, add_step,
                             std::bind_front(&RunningTimeWriter::copy_step, this));
}

// The store yields only values that the mirrors have, so a recovery finds every value that was ever applied.
void RunningTimeWriter::copy_step(const Result<StoredRecord<RunningTime>>& stored) {
  STORYLOG_CHECK(phase_ == Phase::kCommitting);
  phase_ = Phase::kIdle;
  if (!stored || !stored->record) return;
  stored_ = *stored;
  if (stored_.record->writer != context_.node.self.incarnation) {
    if (role_ == Role::kWriter) role_ = Role::kStandby;
    return;
  }
  role_ = Role::kWriter;
  phase_ = Phase::kCopying;
  // The condition keeps a delayed copy from replacing a later one. The next step repeats a failed copy.
  context_.node.metadata.commit_transaction(
      {.conditions = {{kRunningTimeKey, stored_.revision}},
       .writes = {{kAppliedRunningTimeKey, serialize_versioned(*stored_.record)}}},
      scope_.bind([this](const Result<std::optional<Revision>>& /*revision*/) { phase_ = Phase::kIdle; }));
}

}  // namespace storylog
