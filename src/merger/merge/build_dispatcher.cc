#include "merger/merge/build_dispatcher.h"

#include <set>

#include "core/coverage.h"
#include "core/logging.h"
#include "schema/merger_messages.h"

namespace storylog {
namespace {

// Each step of a build has its own timeout, so a reachable builder answers unless its transfers are advancing.
constexpr Duration kBuildTimeout = 5min;
constexpr Duration kProbeDelay = 15s;
// A build that takes this many times as long as a large one has a slow builder or holder, and is given to another.
constexpr int kStragglerFactor = 8;
constexpr Duration kMinStragglerTimeout = 20s;
constexpr size_t kMaxCancelledRangeCount = 16384;  // Another owner may merge them, and then nothing removes them.
// A slower build is cut short, which wastes the pages in flight, and lets the pollers start a second owner.
constexpr Duration kTargetBuildDuration = 15s;
constexpr uint64_t kMinTargetBytes = kMiB;

}  // namespace

BuildDispatcher::BuildDispatcher(Tiers& tiers, Handler on_finished)
    : tiers_(tiers), on_finished_(std::move(on_finished)), timer_(tiers.runtime, 500ms, [this] {
        cancel_builds_of_absent_mergers();
        cancel_stragglers();
        probe_slow_builders();
      }) {}

const NodeRecord* BuildDispatcher::find_local_builder() const {
  const std::vector<const NodeRecord*> builders = tiers_.directory.list_available_mergers(MergerOperation::kBuild);
  return !builders.empty() && has_capacity(*builders.front()) ? builders.front() : nullptr;
}

const NodeRecord* BuildDispatcher::find_least_loaded_builder() const {
  std::vector<const NodeRecord*> builders = tiers_.directory.list_available_mergers(MergerOperation::kBuild);
  if (builders.empty()) return nullptr;
  // Builders with equal load take turns.
  std::rotate(builders.begin(), builders.begin() + static_cast<ptrdiff_t>(last_build_.value % builders.size()),
              builders.end());
  const NodeRecord* builder = std::ranges::min(builders, {}, [this](const auto* node) { return count_builds(*node); });
  return has_capacity(*builder) ? builder : nullptr;
}

BuildId BuildDispatcher::start_build(const NodeRecord& builder, std::vector<PendingRange> pending_ranges) {
  const BuildId id{++last_build_.value};
  Build& build =
      builds_[id] = {builder.disk, {std::move(pending_ranges)}, tiers_.get_monotonic_time(), straggler_timeout_};
  for (const PendingRange& range : build.request.pending_ranges) {
    if (const auto cancelled = cancelled_durations_.extract({range.story.id, range.start}))
      build.min_straggler_timeout = std::max(build.min_straggler_timeout, 2 * cancelled.mapped());
  }
  if (builder.disk != tiers_.self.disk) STORYLOG_COVER("merger.build_delegated");
  tiers_.get_rpc_client().call(builder.address, build.request, kBuildTimeout,
                               [this, id](const Result<BuildSegmentsReply>& reply) { finish_build(id, reply); });
  return id;
}

std::vector<std::pair<StoryId, Timestamp>> BuildDispatcher::list_range_starts() const {
  std::vector<std::pair<StoryId, Timestamp>> starts;
  for (const auto& [id, build] : builds_) {
    for (const PendingRange& range : build.request.pending_ranges) starts.emplace_back(range.story.id, range.start);
  }
  return starts;
}

size_t BuildDispatcher::count_builds(const NodeRecord& builder) const {
  return std::ranges::count_if(builds_, [&](const auto& entry) { return entry.second.builder == builder.disk; });
}

// Allows one build per thread, one that reads or writes, and one in the queue.
bool BuildDispatcher::has_capacity(const NodeRecord& builder) const {
  return count_builds(builder) < tiers_.options.thread_count + 2;
}

void BuildDispatcher::finish_build(BuildId id, const Result<BuildSegmentsReply>& reply) {
  const auto node = builds_.extract(id);
  if (!node) return;
  const std::vector<PendingRange>& pending_ranges = node.mapped().request.pending_ranges;
  BuildSegmentsReply result;
  if (reply) {
    result = *reply;
    update_target_bytes(result, tiers_.get_monotonic_time() - node.mapped().start_time);
    const auto is_large = [](const PendingRangeOutcome& outcome) {
      return outcome.extent && outcome.extent->bytes.size_bytes >= kTargetBuildBytes / 8;
    };
    if (std::ranges::any_of(result.outcomes, is_large))
      update_straggler_timeout(tiers_.get_monotonic_time() - node.mapped().start_time);
    // The builder may be cut off from the keepers. This merger's own builds continue, in case the keepers are at fault.
    const auto is_unavailable = [](const PendingRangeOutcome& outcome) {
      return outcome.error && outcome.error->code == ErrorCode::kUnavailable;
    };
    if (node.mapped().builder != tiers_.self.disk && std::ranges::any_of(result.outcomes, is_unavailable) &&
        std::ranges::none_of(result.outcomes, [](const auto& outcome) { return outcome.extent.has_value(); }))
      tiers_.directory.suspend_merger(node.mapped().builder, MergerOperation::kBuild, 10s);
  } else {
    STORYLOG_COVER("merger.build_failed");
    STORYLOG_LOG(kWarning, "cannot merge {} pending ranges: {}", pending_ranges.size(), reply.error());
    tiers_.directory.suspend_merger(node.mapped().builder, MergerOperation::kBuild, 1s);
  }
  result.outcomes.resize(pending_ranges.size());
  on_finished_(id, pending_ranges, result);
}

void BuildDispatcher::cancel_builds_of_absent_mergers() {
  std::vector<BuildId> ids;
  for (const auto& [id, build] : builds_) {
    if (!tiers_.directory.is_live(build.builder)) ids.push_back(id);
  }
  for (const BuildId id : ids) finish_build(id, Error{ErrorCode::kUnavailable, "the builder is not live"});
}

void BuildDispatcher::update_straggler_timeout(Duration build_duration) {
  straggler_timeout_ = std::max(kMinStragglerTimeout, kStragglerFactor * build_duration);
  for (auto& [id, build] : builds_) build.straggler_timeout = std::min(build.straggler_timeout, straggler_timeout_);
}

// A small and fast build does not show how many bytes the links can carry.
void BuildDispatcher::update_target_bytes(const BuildSegmentsReply& reply, Duration build_duration) {
  uint64_t record_bytes = 0;
  for (const PendingRangeOutcome& outcome : reply.outcomes)
    record_bytes += outcome.extent ? outcome.extent->record_bytes : 0;
  const double factor = 1.0 * kTargetBuildDuration / std::max<Duration>(build_duration, 1ms);
  const uint64_t size_bytes =
      std::clamp(static_cast<uint64_t>(static_cast<double>(record_bytes) * factor), kMinTargetBytes, kTargetBuildBytes);
  target_bytes_ = factor < 1 ? size_bytes : std::max(target_bytes_, size_bytes);
}

void BuildDispatcher::cancel_stragglers() {
  std::vector<BuildId> ids;
  for (const auto& [id, build] : builds_) {
    const Duration duration = tiers_.get_monotonic_time() - build.start_time;
    if (duration <= std::max(build.straggler_timeout, build.min_straggler_timeout)) continue;
    ids.push_back(id);
    if (cancelled_durations_.size() >= kMaxCancelledRangeCount) cancelled_durations_.clear();
    for (const PendingRange& range : build.request.pending_ranges)
      cancelled_durations_[{range.story.id, range.start}] = duration;
  }
  // All links may have become slow, so the next attempts are limited only if another build is fast.
  if (!ids.empty()) straggler_timeout_ = Duration::max();
  for (const BuildId id : ids) finish_build(id, Error{ErrorCode::kUnavailable, "other builds are much faster"});
}

// Unanswered probes close the connection, which fails its builds.
void BuildDispatcher::probe_slow_builders() {
  std::set<DiskId> builders;
  for (const auto& [id, build] : builds_) {
    if (tiers_.get_monotonic_time() - build.start_time >= kProbeDelay) builders.insert(build.builder);
  }
  for (const DiskId disk : builders) {
    if (const NodeStatus* builder = tiers_.directory.find_merger(disk))
      tiers_.get_rpc_client().notify(builder->node.address, GetMergerStatusRequest{builder->node.name});
  }
}

}  // namespace storylog
