#include "metrics/metric_set.h"

#include "core/format.h"

namespace storylog {
namespace {

std::string escape_label_value(std::string_view value) {
  std::string escaped;
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') escaped += '\\';
    escaped += character == '\n' ? 'n' : character;
  }
  return escaped;
}

std::string format_sample(std::string_view name, double value, const std::vector<MetricSet::Label>& labels) {
  std::string text(name);
  for (const MetricSet::Label& label : labels) {
    text +=
        fmt::format("{}{}=\"{}\"", &label == labels.data() ? '{' : ',', label.name, escape_label_value(label.value));
  }
  return fmt::format("{}{} {}\n", text, labels.empty() ? "" : "}", value);
}

}  // namespace

std::string& MetricSet::get_family(std::string_view name, std::string_view help, std::string_view type) {
  std::string& text = families_[std::string(name)];
  if (text.empty()) text = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  return text;
}

void MetricSet::add_sample(std::string_view name, std::string_view help, double value,
                           const std::vector<Label>& labels) {
  get_family(name, help, name.ends_with("_total") ? "counter" : "gauge") += format_sample(name, value, labels);
}

void MetricSet::add_histogram(std::string_view name, std::string_view help, const DurationHistogram& histogram,
                              const std::vector<Label>& labels) {
  std::string& text = get_family(name, help, "histogram");
  const auto& bounds = DurationHistogram::kUpperBounds;
  uint64_t sample_count = 0;
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    sample_count += histogram.bucket_counts[index];
    const std::string bound =
        index < bounds.size() ? fmt::format("{}", std::chrono::duration<double>(bounds[index]).count()) : "+Inf";
    std::vector<Label> bucket_labels = labels;
    bucket_labels.push_back({"le", bound});
    text += format_sample(fmt::format("{}_bucket", name), sample_count, bucket_labels);
  }
  text += format_sample(fmt::format("{}_sum", name), histogram.sum.count(), labels);
  text += format_sample(fmt::format("{}_count", name), sample_count, labels);
}

std::string MetricSet::format_text() const {
  std::string text;
  for (const auto& [name, family] : families_) text += family;
  return text;
}

}  // namespace storylog
