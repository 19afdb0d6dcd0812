#include "summary_bindings.h"

#include "completion_queue.h"
#include "conversion.h"
#include "interpreter_lock.h"

namespace storylog::python {
namespace {

using OptionalText = std::optional<std::string>;
using TextList = std::vector<std::string>;
// The type of the same name in storylog.summaries.
using SummaryFields =
    std::tuple<TextList, TextList, std::optional<int64_t>, OptionalText, OptionalText, std::optional<uint64_t>,
               TextList, TextList, OptionalText, std::string, int64_t, std::optional<uint8_t>, bool, bool, int64_t>;

std::optional<TimeBound> parse_optional_bound(const OptionalText& text) {
  return text ? std::optional(get_value_or_raise(parse_time_bound(*text))) : std::nullopt;
}

SummaryOptions make_options(const SummaryFields& values) {
  const auto& [fields, group_by, bucket_ns, silent_since, order_by, limit, kinds, run_ids, start, end, wait_ns, tier,
               skip_expired, skip_lost, timeout_ns] = values;
  return {.fields = fields,
          .group_by = group_by,
          .bucket = std::optional<Duration>(bucket_ns),
          .silent_since = parse_optional_bound(silent_since),
          .order_by = order_by,
          .limit = limit,
          .filter = {kinds, run_ids},
          .start = parse_optional_bound(start),
          .end = get_value_or_raise(parse_time_bound(end)),
          .wait = Duration(wait_ns),
          .tier = tier ? std::optional(Tier{*tier}) : std::nullopt,
          .skip_expired = skip_expired,
          .skip_lost = skip_lost,
          .timeout = Duration(timeout_ns)};
}

}  // namespace

py::object convert_value(const Summary& summary) {
  const py::module_ module = py::module_::import("storylog.summaries");
  const py::object row_class = module.attr("SummaryRow");
  const py::object field_class = module.attr("FieldSummary");
  const std::vector<py::str> paths(summary.fields.begin(), summary.fields.end());
  py::list rows;
  for (const SummaryRow& row : summary.rows) {
    py::dict fields;
    for (size_t index = 0; index < paths.size(); ++index) {
      const FieldSummary& field = row.fields[index];
      fields[paths[index]] = create_named_tuple(
          field_class, py::make_tuple(field.count, field.first, field.last, field.min, field.max, field.sum));
    }
    rows.append(create_named_tuple(
        row_class,
        py::make_tuple(row.story, convert_optional_text(row.run_id.value_or("")),
                       convert_optional_text(row.kind.value_or("")), convert_optional_timestamp(row.bucket_start),
                       row.count, get_nanoseconds(row.first_timestamp), get_nanoseconds(row.last_timestamp), fields)));
  }
  return module.attr("Summary")(py::arg("rows") = rows, py::arg("row_count") = summary.row_count,
                                **convert_value(summary.verdict).attr("__dict__"));
}

void bind_summaries(py::module_& module) {
  module.def("summarize", [](const EventSource& source, const SummaryFields& fields) {
    const SummaryOptions options = make_options(fields);
    return convert_result(call_without_gil([&] { return source.summarize(options); }));
  });
  module.def("start_summary",
             [](CompletionQueue& queue, uint64_t token, const EventSource& source, const SummaryFields& fields) {
               source.summarize(make_options(fields), queue.make_callback(token));
             });
}

}  // namespace storylog::python
