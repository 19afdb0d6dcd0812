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

}  // namespace

void MetricSet::add_sample(std::string_view name, std::string_view help, double value,
                           std::initializer_list<Label> labels) {
  std::string& text = families_[std::string(name)];
  if (text.empty()) {
    text = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, name.ends_with("_total") ? "counter" : "gauge");
  }
  text += name;
  for (const Label& label : labels) {
    text +=
        fmt::format("{}{}=\"{}\"", &label == labels.begin() ? '{' : ',', label.name, escape_label_value(label.value));
  }
  text += fmt::format("{} {}\n", labels.size() > 0 ? "}" : "", value);
}

std::string MetricSet::format_text() const {
  std::string text;
  for (const auto& [name, family] : families_) text += family;
  return text;
}

}  // namespace storylog
