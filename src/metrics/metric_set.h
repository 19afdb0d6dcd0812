#pragma once

#include <initializer_list>
#include <map>
#include <string>
#include <string_view>

namespace storylog {

// Collects samples, and formats them as Prometheus text.
class MetricSet {
 public:
  struct Label {
    std::string_view name;
    std::string_view value;  // Any UTF-8 text.
  };

  // The metric is a counter if `name` ends in "_total", and otherwise a gauge.
  void add_sample(std::string_view name, std::string_view help, double value, std::initializer_list<Label> labels = {});

  std::string format_text() const;

 private:
  std::map<std::string, std::string> families_;
};

}  // namespace storylog
