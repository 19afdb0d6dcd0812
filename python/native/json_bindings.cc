#include "json_bindings.h"

#include "conversion.h"
#include "core/names.h"
#include "json/json_forms.h"

namespace storylog::python {
namespace {

Timestamp get_timestamp(const py::object& object, const char* name) {
  return make_timestamp(object.attr(name).cast<int64_t>());
}

std::optional<Timestamp> get_optional_timestamp(const py::object& object, const char* name) {
  return object.attr(name).is_none() ? std::nullopt : std::optional(get_timestamp(object, name));
}

// The result views a field of `event`, which is an immutable tuple.
std::string_view get_text(const py::object& event, const char* name) {
  const py::object value = event.attr(name);
  return value.is_none() ? std::string_view() : value.cast<std::string_view>();
}

std::string format_event_json(const py::object& event) {
  std::string text;
  append_event_json(text, {get_timestamp(event, "timestamp"), get_text(event, "story"), get_text(event, "operation_id"),
                           get_text(event, "kind"), get_text(event, "run_id"), get_text(event, "payload"),
                           event.attr("provisional").cast<bool>(), get_optional_timestamp(event, "occurred_at")});
  return text;
}

std::vector<LostRange> get_lost_ranges(const py::object& object) {
  std::vector<LostRange> ranges;
  for (const py::object& range : object.attr("lost_ranges").cast<std::vector<py::object>>()) {
    ranges.push_back(
        {range.attr("story").cast<std::string>(), get_timestamp(range, "start"), get_timestamp(range, "end")});
  }
  return ranges;
}

std::string format_verdict_json(const py::object& verdict) {
  return serialize_json(encode_verdict(
      {verdict.attr("complete").cast<bool>(), get_timestamp(verdict, "start"), get_timestamp(verdict, "end"),
       get_timestamp(verdict, "complete_through"), get_optional_timestamp(verdict, "closes_at"),
       verdict.attr("overdue_keepers").cast<std::vector<std::string>>(),
       verdict.attr("skipped_stories").cast<std::vector<std::string>>(), get_lost_ranges(verdict)}));
}

}  // namespace

void bind_json_forms(py::module_& module) {
  module.def("is_valid_utf8", is_valid_utf8);
  module.def("format_event_json", format_event_json);
  module.def("format_verdict_json", format_verdict_json);
}

}  // namespace storylog::python
