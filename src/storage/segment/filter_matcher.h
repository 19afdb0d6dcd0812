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
    explicit SortedValues(const std::vector<std::string>& values) : values_(values.begin(), values.end()) {
      if (!std::ranges::is_sorted(values_)) std::ranges::sort(values_);
    }

    bool matches_value(std::string_view value) { return matches_range(value, value); }
    bool matches_range(std::string_view min, std::string_view max) {
      if (values_.empty()) return true;
      if ((index_ > 0 && values_[index_ - 1] >= min) || (index_ < values_.size() && values_[index_] < min))
        index_ = std::ranges::lower_bound(values_, min) - values_.begin();
      return index_ < values_.size() && values_[index_] <= max;
    }

   private:
    std::vector<std::string_view> values_;
    size_t index_ = 0;  // The result of the previous search.
  };

  SortedValues kinds_;
  SortedValues run_ids_;
};

}  // namespace storylog
