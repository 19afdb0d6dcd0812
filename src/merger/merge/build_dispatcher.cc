#include "merger/merge/build_dispatcher.h"

#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

constexpr Duration kMinBuildTimeout = 20s;
constexpr Duration kMaxBuildTimeout = 160s;

}  // namespace

BuildDispatcher::BuildDispatcher(Tiers& tiers, Handler on_finished)
    : tiers_(tiers),
      on_finished_(std::move(on_finished)),
      timeout_(kMinBuildTimeout),
      timer_(tiers.runtime, 500ms, [this] { cancel_builds_of_absent_mergers(); }) {}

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
  const Build& build = builds_[id] = {builder.disk, {std::move(pending_ranges)}};
  if (builder.disk != tiers_.self.disk) STORYLOG_COVER("merger.build_delegated");
  tiers_.get_rpc_client().call(builder.address, build.request, timeout_,
                               [this, id, timeout = timeout_,
                                start_time = tiers_.get_monotonic_time()](const Result<BuildSegmentsReply>& reply) {
                                 if (builds_.contains(id))
                                   adapt_timeout(tiers_.get_monotonic_time() - start_time, timeout, reply.has_value());
                                 finish_build(id, reply);
                               });
  return id;
}

// This merger cannot see the builder's transfers, which on a slow link would exceed a fixed timeout at every attempt.
void BuildDispatcher::adapt_timeout(Duration duration, Duration timeout, bool has_reply) {
  if (!has_reply && duration < timeout) return;
  timeout_ = std::clamp(std::max(2 * duration, timeout_ * 7 / 8), kMinBuildTimeout, kMaxBuildTimeout);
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

}  // namespace storylog
