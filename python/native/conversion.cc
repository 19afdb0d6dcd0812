#include "conversion.h"

#include <utility>

#include "core/names.h"

namespace storylog::python {
namespace {

py::object get_result_class(const char* name) { return py::module_::import("storylog.results").attr(name); }

// Lets consecutive events share one str object for a value that repeats.
class TextCache {
 public:
  const py::object& convert_text(std::string_view text) {
    if (text != std::exchange(text_, text)) object_ = convert_optional_text(text);
    return object_;
  }

 private:
  std::string_view text_;
  py::object object_ = py::none();
};

py::list convert_events(const EventBatch& batch) {
  const FollowOrigin origin = batch.events.empty() ? FollowOrigin() : batch.events.front().follow_origin;
  const py::object event_class = get_result_class("_get_event_class")(get_nanoseconds(origin.deleted_through),
                                                                      get_nanoseconds(origin.running_time_end));
  TextCache story;
  TextCache kind;
  TextCache run_id;
  py::list objects;
  for (const Event& event : batch.events) {
    const py::tuple values =
        py::make_tuple(get_nanoseconds(event.timestamp), story.convert_text(event.story), event.operation_id,
                       kind.convert_text(event.kind), run_id.convert_text(event.run_id), py::bytes(event.payload),
                       event.provisional, convert_optional_timestamp(event.occurred_at));
    const py::object object = create_named_tuple(event_class, values);
    PyObject_GC_UnTrack(object.ptr());  // It cannot be part of a cycle, and scanning millions of events is slow.
    objects.append(object);
  }
  return objects;
}

py::list convert_lost_ranges(const std::vector<LostRange>& ranges) {
  py::list objects;
  for (const LostRange& range : ranges) {
    objects.append(
        get_result_class("LostRange")(range.story, get_nanoseconds(range.start), get_nanoseconds(range.end)));
  }
  return objects;
}

}  // namespace

py::object convert_optional_text(std::string_view text) {
  return text.empty() ? py::object(py::none()) : py::str(text);
}

py::object convert_optional_timestamp(const std::optional<Timestamp>& timestamp) {
  return timestamp ? py::int_(get_nanoseconds(*timestamp)) : py::object(py::none());
}

py::object create_named_tuple(const py::object& tuple_class, const py::tuple& values) {
  PyObject* object =
      PyTuple_Type.tp_new(reinterpret_cast<PyTypeObject*>(tuple_class.ptr()), py::make_tuple(values).ptr(), nullptr);
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

py::object convert_value(const Acknowledgement& acknowledgement) {
  return get_result_class("Acknowledgement")(get_nanoseconds(acknowledgement.timestamp), acknowledgement.operation_id,
                                             acknowledgement.duplicate);
}

py::object convert_value(const Verdict& verdict) {
  return get_result_class("Verdict")(verdict.complete, get_nanoseconds(verdict.start), get_nanoseconds(verdict.end),
                                     get_nanoseconds(verdict.complete_through),
                                     convert_optional_timestamp(verdict.closes_at), verdict.overdue_keepers,
                                     verdict.skipped_stories, convert_lost_ranges(verdict.lost_ranges));
}

py::object convert_value(const EventBatch& batch) {
  return get_result_class("EventBatch")(convert_events(batch), get_nanoseconds(batch.complete_through), batch.cursor,
                                        batch.verdict ? convert_value(*batch.verdict) : py::none(),
                                        convert_lost_ranges(batch.lost_ranges), batch.skipped_stories);
}

py::object convert_error(const Error& error) {
  // A message may quote invalid input.
  const py::object message = py::bytes(error.message).attr("decode")("utf-8", "replace");
  py::object exception =
      py::module_::import("storylog.errors").attr("ERROR_CLASSES")[py::str(get_error_name(error.code))](message);
  if (!error.lost_ranges.empty()) exception.attr("lost_ranges") = convert_lost_ranges(error.lost_ranges);
  return exception;
}

py::object convert_error(const AppendError& error) {
  py::object exception = convert_error(static_cast<const Error&>(error));
  exception.attr("operation_id") =
      is_valid_utf8(error.operation_id) ? convert_optional_text(error.operation_id) : py::none();
  exception.attr("timestamp") = convert_optional_timestamp(error.timestamp);
  return exception;
}

py::object convert_error(const WriterError& error) {
  const py::object event_class = get_result_class("FailedEvent");
  py::list events;
  for (const FailedEvent& event : error.failed_events) {
    events.append(event_class(convert_error(event.error), py::bytes(event.payload), convert_optional_text(event.kind),
                              convert_optional_text(event.run_id), convert_optional_timestamp(event.timestamp),
                              convert_optional_timestamp(event.id_horizon),
                              convert_optional_timestamp(event.occurred_at)));
  }
  py::object exception = convert_error(static_cast<const Error&>(error));
  exception.attr("failed_events") = events;
  return exception;
}

}  // namespace storylog::python
