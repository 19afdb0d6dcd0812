#include "merger/packs/pack_plan.h"

#include "core/units.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/merger_options.h"

#include <algorithm>

namespace storylog {
namespace {

constexpr size_t kMaxSourceCount = kMaxEditedExtentCount / 2;
// A read of any event fetches the whole index, which has an entry for each merge of a low-rate story.
constexpr uint64_t kPermanentIndexBytes = 256 * kKiB;
constexpr size_t kMaxExpandedExtentCount = kMaxSourceCount / 4;

// The sum of some consecutive sources.
struct PackSize {
  uint64_t size_bytes = 0;
  uint64_t index_bytes = 0;
  size_t source_count = 0;
  Timestamp first_event_time = Timestamp::max();
  Timestamp end;

  void add_source(const Extent& source) {
    size_bytes += source.bytes.size_bytes;
    index_bytes += source.index_size_bytes;
    ++source_count;
    if (source.empty_through < source.end) first_event_time = std::min(first_event_time, source.empty_through);
    end = source.end;
  }

  // A pack is deleted only when all of it has expired, so it must be short compared with the retention.
  bool is_long(const PackRules& rules) const {
    return rules.retention && first_event_time < end && end - first_event_time >= *rules.retention / 4;
  }

  // The next source of an idle story can end long after the earlier ones.
  bool would_exceed_span(const Extent& next, const PackRules& rules) const {
    return rules.retention && first_event_time < next.end && next.end - first_event_time > *rules.retention / 4;
  }

  bool is_permanent(const PackRules& rules) const {
    return size_bytes >= rules.permanent_bytes || index_bytes >= kPermanentIndexBytes || is_long(rules);
  }

  bool is_full(const PackRules& rules) const {
    const uint64_t max_bytes =
        2 * std::max(rules.permanent_bytes, rules.is_archive_saturated ? MergerOptions().permanent_pack_bytes : 0);
    return size_bytes >= max_bytes || index_bytes >= 2 * kPermanentIndexBytes || is_long(rules) ||
           source_count == kMaxSourceCount;
  }
};

class PackPlanner {
 public:
  PackPlanner(const CatalogRecord& record, const PackRules& rules, const ExtentFilter& is_excluded)
      : extents_(record.extents), rules_(rules), is_taken_(extents_.size()) {
    for (size_t index = 0; index < extents_.size(); ++index) is_taken_[index] = is_excluded(extents_[index]);
  }

  std::vector<PackPlan> make_plans() {
    for (size_t index = 0; index < extents_.size(); ++index) plan_first_pack(index);
    plan_permanent_packs();
    plan_groups(false, &Extent::pack_generation);
    plan_groups(true, &Extent::level);
    return std::move(plans_);
  }

 private:
  bool is_unpacked(size_t index) const {
    return !is_taken_[index] && extents_[index].level == 0 && extents_[index].file && !extents_[index].is_pack();
  }

  bool is_temporary(size_t index) const {
    return !is_taken_[index] && extents_[index].is_pack() && !extents_[index].is_permanent();
  }

  void add_plan(size_t first, size_t end, uint8_t generation, bool is_manifest = false) {
    const std::span<const Extent> sources = extents_.subspan(first, end - first);
    plans_.push_back({{sources.begin(), sources.end()}, generation, is_manifest});
    for (size_t index = first; index < end; ++index) is_taken_[index] = true;
  }

  // Merged extents must not wait for the slower packing of shared objects, so no pack has both.
  void plan_first_pack(size_t first) {
    const Extent& head = extents_[first];
    const Timestamp due_through = head.is_archived() ? rules_.shared_due_through : rules_.overdue_through;
    if (!is_unpacked(first) || (head.end > due_through && !is_urgent(head, rules_.urgent_range))) return;
    PackSize size;
    size_t end = first;
    bool is_closed = false;
    // A source above kMaxResidentBytes fills a pack, and can be streamed only if it is the only one.
    do {
      size.add_source(extents_[end++]);
      is_closed = end < extents_.size() && size.would_exceed_span(extents_[end], rules_);
    } while (end < extents_.size() && !is_closed && !size.is_full(rules_) && is_unpacked(end) &&
             extents_[end].bytes.size_bytes <= kMaxResidentBytes && extents_[end].is_lost == head.is_lost &&
             extents_[end].is_archived() == head.is_archived() &&
             (head.is_archived() || extents_[end].end <= rules_.lookahead_through));
    add_plan(first, end, head.is_lost || is_closed || size.is_permanent(rules_) ? kPermanentGeneration : 1);
  }

  void plan_permanent_packs() {
    PackSize size;
    for (size_t index = 0; index < extents_.size(); ++index) {
      if (!is_temporary(index)) {
        size = {};
        continue;
      }
      size.add_source(extents_[index]);
      // Nothing can join these packs any more, and they would keep the later ones out of the manifests.
      const bool is_closed = index + 1 < extents_.size() && (extents_[index + 1].is_permanent() ||
                                                             size.would_exceed_span(extents_[index + 1], rules_));
      if (!is_closed && !size.is_permanent(rules_) && size.source_count < kMaxSourceCount) continue;
      add_plan(index + 1 - size.source_count, index + 1, kPermanentGeneration);
      size = {};
    }
  }

  // Groups kManifestFanOut temporary packs of one generation, or permanent extents of one level. A group also takes in
  // those of lower ranks, which remain between the others when they are published out of order.
  void plan_groups(bool is_manifest, uint8_t Extent::*rank_field) {
    const auto is_candidate = [&](size_t index) {
      return is_manifest ? !is_taken_[index] && extents_[index].is_permanent() : is_temporary(index);
    };
    int max_rank = -1;
    for (size_t index = 0; index < extents_.size(); ++index) {
      if (is_candidate(index)) max_rank = std::max<int>(max_rank, extents_[index].*rank_field);
    }
    for (int rank = 0; rank <= max_rank; ++rank) {
      size_t first = 0;
      size_t count = 0;
      for (size_t index = 0; index < extents_.size(); ++index) {
        if (is_candidate(index) && extents_[index].*rank_field <= rank) {
          if (extents_[index].*rank_field < rank || ++count < kManifestFanOut) continue;
          add_plan(std::max(first + kMaxSourceCount, index + 1) - kMaxSourceCount, index + 1,
                   is_manifest ? kPermanentGeneration : static_cast<uint8_t>(rank + 1), is_manifest);
        }
        first = index + 1;
        count = 0;
      }
    }
  }

  const std::span<const Extent> extents_;
  const PackRules& rules_;
  std::vector<bool> is_taken_;  // Indexed like `extents_`.
  std::vector<PackPlan> plans_;
};

}  // namespace

std::vector<PackPlan> plan_packs(const CatalogRecord& record, const PackRules& rules, const ExtentFilter& is_excluded) {
  return PackPlanner(record, rules, is_excluded).make_plans();
}

const Extent* find_manifest_to_expand(const CatalogRecord& record, const ExtentFilter& is_unreadable) {
  size_t segment_count = 0;
  for (const Extent& extent : record.extents) {
    if (!is_shared(extent) || is_unreadable(extent)) continue;
    if (extent.level > 0) return &extent;
    if (++segment_count == kMaxExpandedExtentCount) break;
  }
  return nullptr;
}

}  // namespace storylog
