#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/event.h"

namespace storylog {

// Like matches_filter, for many events. A call takes logarithmic time in the size of the filter, and about constant
// time if the kinds and run ids ascend, as they do in blocks and run tables. `filter` must outlive it. Not thread-safe.
class FilterMatcher {
 public:
  explicit FilterMatcher(const EventFilter& filter) : kinds_(filter.kinds), run_ids_(filter.run_ids) {}

  bool matches_event(std::string_view kind, std::string_view run_id) {
    return kinds_.matches_value(kind) && run_ids_.matches_value(run_id);
  }
  // Each returns whether a value in [min, max] matches.
  bool matches_any_kind(std::string_view min, std::string_view max) { return kinds_.matches_range(min, max); }
  bool matches_any_run_id(std::string_view min, std::string_view max) { return run_ids_.matches_range(min, max); }

 private:
  class SortedValues {
   public:
    explicit SortedValues(const std::vector<std::string>& values) : values_(values) {}

    bool matches_value(std::string_view value) { return matches_range(value, value); }
    bool matches_range(std::string_view min, std::string_view max) {
      if (values_.empty()) return true;
      if (++call_count_ <= kLinearSearchCount)
        return std::ranges::any_of(values_, [&](const std::string& value) { return min <= value && value <= max; });
      if (sorted_.empty()) {
        sorted_.assign(values_.begin(), values_.end());
        if (!std::ranges::is_sorted(sorted_)) std::ranges::sort(sorted_);
      }
      if ((index_ > 0 && sorted_[index_ - 1] >= min) || (index_ < sorted_.size() && sorted_[index_] < min))
        index_ = std::ranges::lower_bound(sorted_, min) - sorted_.begin();
      return index_ < sorted_.size() && sorted_[index_] <= max;
    }

   private:
    // So few searches do not pay for sorting.
    static constexpr size_t kLinearSearchCount = 4;

    const std::vector<std::string>& values_;
    std::vector<std::string_view> sorted_;
    size_t call_count_ = 0;
    size_t index_ = 0;  // The result of the previous search in `sorted_`.
  };

  SortedValues kinds_;
  SortedValues run_ids_;
};

}  // namespace storylog
