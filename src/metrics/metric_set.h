#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "core/duration_histogram.h"

namespace storylog {

// Collects samples, and formats them as Prometheus text.
class MetricSet {
 public:
  struct Label {
    std::string_view name;
    std::string_view value;  // Any UTF-8 text.
  };

  // The metric is a counter if `name` ends in "_total", and otherwise a gauge.
  void add_sample(std::string_view name, std::string_view help, double value, const std::vector<Label>& labels = {});
  void add_histogram(std::string_view name, std::string_view help, const DurationHistogram& histogram,
                     const std::vector<Label>& labels = {});

  std::string format_text() const;

 private:
  std::string& get_family(std::string_view name, std::string_view help, std::string_view type);

  std::map<std::string, std::string> families_;
};

}  // namespace storylog
