#include "merger/summary/summary_planner.h"

#include <map>

#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kRoundExtentCount = 64;
constexpr size_t kMaxSourceCount = 1024;
constexpr Duration kMaxPlanningDuration = 500ms;

// Visits the extents in rounds, earliest first. A manifest whose statistics do not suffice is replaced by its extents.
class SummaryPlanner : public std::enable_shared_from_this<SummaryPlanner> {
 public:
  SummaryPlanner(Tiers& tiers, StatisticsReader& statistics, const ReadTierRequest& request,
                 const CatalogRecord& record, std::function<void(SummaryPlan)> callback)
      : tiers_(tiers),
        statistics_(statistics),
        request_(request),
        callback_(std::move(callback)),
        deadline_(tiers.get_monotonic_time() + kMaxPlanningDuration),
        end_(std::min(request.end, record.merged_through)) {
    add_extents(record.extents);
  }

  void start_round() {
    pending_extents_.erase(pending_extents_.lower_bound(end_), pending_extents_.end());
    if (pending_extents_.empty()) return finish_plan();
    const bool has_prefix = !sources_.empty() && sources_.begin()->first < pending_extents_.begin()->first;
    if (has_prefix && (sources_.size() >= kMaxSourceCount || tiers_.get_monotonic_time() >= deadline_)) {
      end_ = pending_extents_.begin()->first;
      return finish_plan();
    }
    std::vector<Extent> extents;
    while (!pending_extents_.empty() && extents.size() < kRoundExtentCount)
      extents.push_back(std::move(pending_extents_.extract(pending_extents_.begin()).mapped()));
    const auto self = shared_from_this();
    run_concurrent_loop(
        tiers_.runtime, extents.size(), extents.size(),
        [self, extents](size_t index, const Task& on_done) { self->visit_extent(extents[index], on_done); },
        [self] { self->start_round(); });
  }

 private:
  Timestamp get_start() const { return request_.position.timestamp; }
  void stop_before(const Extent& extent) { end_ = std::min(end_, std::max(extent.start, get_start())); }

  bool may_use_statistics(const Extent& extent) const {
    // A manifest's empty_through is its start, which can precede the story's creation.
    return has_stored_statistics(extent) && (extent.level > 0 || get_start() <= extent.empty_through) &&
           extent.end <= end_;
  }

  void add_extents(std::span<const Extent> extents) {
    for (const Extent& extent : extents) {
      if (extent.end <= get_start()) continue;
      if (extent.start >= end_) return;
      if (extent.is_lost) return stop_before(extent);
      const bool may_have_loss = extent.level > 0 && !extent.excludes_loss;
      if (!may_have_loss && (!extent.file || std::min(extent.end, end_) <= extent.empty_through)) continue;
      if (request_.tier && (request_.tier == Tier::kArchive) != extent.is_archived()) return stop_before(extent);
      if (extent.level > 0 || may_use_statistics(extent)) {
        pending_extents_.emplace(extent.start, extent);
      } else {
        sources_.emplace(extent.start, SummarySource{extent});
      }
    }
  }

  void visit_extent(const Extent& extent, const Task& on_done) {
    if (!may_use_statistics(extent)) return descend_extent(extent, on_done);
    statistics_.load_index(extent, [self = shared_from_this(), extent, on_done](const StatisticsPointer& statistics) {
      const ReadTierRequest& request = self->request_;
      std::optional<SectionList> sections;
      if (statistics && statistics->index.first_timestamp >= self->get_start())
        sections = select_sections(statistics->index, *request.summary, request.filter);
      if (!sections) return self->descend_extent(extent, on_done);
      self->sources_.emplace(extent.start, SummarySource{extent, statistics, std::move(*sections)});
      on_done();
    });
  }

  void descend_extent(const Extent& extent, const Task& on_done) {
    if (extent.level == 0) {
      sources_.emplace(extent.start, SummarySource{extent});
      return on_done();
    }
    tiers_.locator.load_manifest(
        request_.story, extent,
        [self = shared_from_this(), extent, on_done](const Result<SegmentLocator::ManifestPointer>& manifest) {
          manifest ? self->add_extents((*manifest)->extents) : self->stop_before(extent);
          on_done();
        });
  }

  // `end_` has only moved to the starts of extents, so it divides no source that has statistics.
  void finish_plan() {
    SummaryPlan plan{.end = end_};
    for (auto& [start, source] : sources_) {
      if (plan.sources.size() == kMaxSourceCount) plan.end = std::min(plan.end, start);
      if (std::max(start, get_start()) >= plan.end) break;
      plan.sources.push_back(std::move(source));
    }
    tiers_.runtime.post_task(
        [callback = std::move(callback_), plan = std::move(plan)]() mutable { callback(std::move(plan)); });
  }

  Tiers& tiers_;
  StatisticsReader& statistics_;
  const ReadTierRequest request_;
  std::function<void(SummaryPlan)> callback_;
  const MonotonicTime deadline_;
  Timestamp end_;
  std::map<Timestamp, Extent> pending_extents_;  // By start, like `sources_`.
  std::map<Timestamp, SummarySource> sources_;
};

}  // namespace

uint64_t SummarySource::estimate_cost() const {
  constexpr uint64_t kEventCost = 200;
  constexpr uint64_t kCompressedByteCost = 8;
  constexpr uint64_t kRequestCost = 64 * kKiB;
  uint64_t compressed_bytes = statistics ? 0 : extent.bytes.size_bytes;
  for (const ByteRange& section : sections) compressed_bytes += section.size_bytes;
  if (statistics || extent.event_count == 0) return kRequestCost + kCompressedByteCost * compressed_bytes;
  return kRequestCost + extent.record_bytes + kEventCost * extent.event_count;
}

void plan_summary(Tiers& tiers, StatisticsReader& statistics, const ReadTierRequest& request,
                  const CatalogRecord& record, std::function<void(SummaryPlan)> callback) {
  std::make_shared<SummaryPlanner>(tiers, statistics, request, record, std::move(callback))->start_round();
}

}  // namespace storylog
