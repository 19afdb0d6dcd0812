// The extension module storylog._native, whose interface _native.pyi describes.
#include "admin_bindings.h"
#include "claim_bindings.h"
#include "client/threaded/spool_registry.h"
#include "completion_queue.h"
#include "conversion.h"
#include "event_columns.h"
#include "exit_bindings.h"
#include "interpreter_lock.h"
#include "json_bindings.h"
#include "payload_encoder.h"
#include "summary_bindings.h"

namespace storylog::python {
namespace {

using OptionalText = std::optional<std::string_view>;
using TextList = std::vector<std::string>;
// The payload, kind, run id, operation id, timestamp and occurred_at.
using EventFields = std::tuple<std::string_view, py::handle, py::handle, py::handle, OptionalText, OptionalText>;

// The TypeError of pybind11's own conversion would name no parameter, and quote the whole payload.
std::string_view view_text_argument(const char* parameter, py::handle value) {
  if (!py::isinstance<py::str>(value)) {
    throw py::type_error(std::string(parameter) + " must be str, not " + Py_TYPE(value.ptr())->tp_name);
  }
  Py_ssize_t size_bytes = 0;
  const char* text = PyUnicode_AsUTF8AndSize(value.ptr(), &size_bytes);
  if (text == nullptr) throw py::error_already_set();
  return {text, static_cast<size_t>(size_bytes)};
}

NewEvent make_event(const EventFields& fields) {
  const auto& [payload, kind, run_id, operation_id, timestamp, occurred_at] = fields;
  NewEvent event{payload};
  if (!kind.is_none()) event.kind = view_text_argument("kind", kind);
  if (!run_id.is_none()) event.run_id = view_text_argument("run_id", run_id);
  if (!operation_id.is_none()) event.operation_id = view_text_argument("operation_id", operation_id);
  if (timestamp) event.timestamp = get_value_or_raise(parse_timestamp(*timestamp));
  if (occurred_at) event.occurred_at = get_value_or_raise(parse_timestamp(*occurred_at));
  return event;
}

std::optional<TimeBound> parse_start(OptionalText text) {
  return text ? std::optional(get_value_or_raise(parse_time_bound(*text))) : std::nullopt;
}

int64_t resolve_time(std::string_view text, int64_t now_ns) {
  const TimeBound bound = get_value_or_raise(parse_time_bound(text));
  const Now* now = std::get_if<Now>(&bound);
  return now != nullptr ? now_ns + now->offset.count() : get_nanoseconds(std::get<Timestamp>(bound));
}

template <typename Function>
py::object run_blocking_call(const Function& function) {
  return convert_result(call_without_gil(function));
}

py::object wait_for_acknowledgement(const AppendFuture& future, std::optional<double> timeout_seconds) {
  if (future.is_ready()) return convert_result(future.wait_for_result());
  if (timeout_seconds) {
    constexpr double kMaxSeconds = 1e6;  // Above every append timeout, and far from overflow.
    const auto timeout = std::chrono::duration<double>(std::min(kMaxSeconds, std::max(0.0, *timeout_seconds)));
    if (!call_without_gil([&] { return future.wait_for(std::chrono::duration_cast<Duration>(timeout)); })) {
      PyErr_SetString(PyExc_TimeoutError, "the append is still pending");
      throw py::error_already_set();
    }
  }
  return run_blocking_call([&] { return future.wait_for_result(); });
}

void bind_completion_queue(py::module_& module) {
  py::class_<CompletionQueue::Entry>(module, "Completion")
      .def_readonly("token", &CompletionQueue::Entry::token)
      .def("get_result", [](const CompletionQueue::Entry& entry) { return entry.get_result(); });
  py::class_<CompletionQueue, std::shared_ptr<CompletionQueue>>(module, "CompletionQueue")
      .def(py::init())
      .def("fileno", &CompletionQueue::get_descriptor)
      .def("take_completions", &CompletionQueue::take_entries);
}

using FailureFields = std::tuple<EventFields, std::string, bool, std::optional<int64_t>>;

void resend_events(const Writer& writer, const std::vector<FailureFields>& failures) {
  std::vector<FailedEvent> events;
  for (const auto& [fields, message, is_outcome_unknown, id_horizon_ns] : failures) {
    const NewEvent event = make_event(fields);
    const Error error{is_outcome_unknown ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable, message};
    events.push_back({{error, std::string(event.operation_id.value_or(""))},
                      std::string(event.payload),
                      std::string(event.kind),
                      std::string(event.run_id),
                      event.timestamp});
    events.back().occurred_at = event.occurred_at;
    if (id_horizon_ns) events.back().id_horizon = Timestamp(Duration(*id_horizon_ns));
  }
  raise_on_error(call_without_gil([&] { return writer.resend(events); }));
}

py::tuple flush_spool(const Client& client, const std::string& directory, int64_t timeout_ns, bool force) {
  const SpoolFlushReport report = get_value_or_raise(call_without_gil([&] {
    return client.flush_spool(directory, {Duration(timeout_ns), force});
  }));
  py::list errors;
  for (const Error& error : report.errors) errors.append(convert_error(error));
  return py::make_tuple(report.stored_count, report.duplicate_count, report.refused_count, report.running_writer_count,
                        errors);
}

void bind_writer(py::module_& module) {
  py::class_<AppendFuture>(module, "AppendFuture", "The eventual result of a buffered append.")
      .def("done", &AppendFuture::is_ready, "Return whether the result is known.")
      .def("result", &wait_for_acknowledgement, py::arg("timeout") = py::none(),
           "Return the Acknowledgement or raise the append's error. Raise TimeoutError after `timeout` seconds.");
  module.def("start_wait", [](CompletionQueue& queue, uint64_t token, const AppendFuture& future) {
    future.request_flush();
    future.add_callback(queue.make_callback(token));
  });
  py::class_<Writer>(module, "Writer")
      .def("append",
           [](const Writer& writer, const EventFields& fields, bool has_spool) {
             const NewEvent event = make_event(fields);
             // Taking the GIL back can cost a whole switch interval, so it is released only if the call can block.
             return get_value_or_raise(!has_spool && writer.has_capacity()
                                           ? writer.append_without_waiting(event)
                                           : call_without_gil([&] { return writer.append(event); }));
           })
      .def("append_without_waiting",
           [](const Writer& writer, const EventFields& fields, bool has_spool) {
             const auto append = [&, event = make_event(fields)] { return writer.append_without_waiting(event); };
             return get_value_or_raise(has_spool ? call_without_gil(append) : append());
           })
      .def("flush", [](const Writer& writer) { return run_blocking_call([&] { return writer.flush(); }); })
      .def("resend", &resend_events)
      .def("check_spool", [](const Writer& writer) { raise_on_error(writer.check_spool()); })
      .def("raise_failures",
           [](const Writer& writer) { raise_on_error(call_without_gil([&] { return writer.take_failures(); })); })
      .def("has_capacity", &Writer::has_capacity)
      .def("start_flush", [](const Writer& writer, CompletionQueue& queue,
                             uint64_t token) { writer.notify_when_flushed(queue.make_notification(token)); })
      .def("start_capacity_wait", [](const Writer& writer, CompletionQueue& queue, uint64_t token) {
        writer.notify_on_capacity(queue.make_notification(token));
      });
}

Reader start_scan(const EventSource& source, OptionalText start, std::string_view end, TextList kinds, TextList run_ids,
                  int64_t wait_ns, std::optional<uint8_t> tier, bool skip_expired, int64_t timeout_ns, bool skip_lost,
                  std::optional<uint64_t> last, bool latest, std::optional<TextList> operation_ids, TextList fields) {
  return source.scan({.start = parse_start(start),
                      .end = get_value_or_raise(parse_time_bound(end)),
                      .filter = {std::move(kinds), std::move(run_ids)},
                      .wait = Duration(wait_ns),
                      .tier = tier ? std::optional(Tier{*tier}) : std::nullopt,
                      .skip_expired = skip_expired,
                      .timeout = Duration(timeout_ns),
                      .skip_lost = skip_lost,
                      .last = last,
                      .latest = latest,
                      .operation_ids = std::move(operation_ids),
                      .fields = std::move(fields)});
}

Reader start_follow(const EventSource& source, OptionalText start, std::optional<std::string> cursor, TextList kinds,
                    TextList run_ids, bool skip_expired, int64_t timeout_ns, bool skip_lost, TextList fields) {
  return source.follow({.start = parse_start(start),
                        .cursor = std::move(cursor),
                        .filter = {std::move(kinds), std::move(run_ids)},
                        .skip_expired = skip_expired,
                        .timeout = Duration(timeout_ns),
                        .skip_lost = skip_lost,
                        .fields = std::move(fields)});
}

void bind_reader(py::module_& module) {
  py::class_<Reader>(module, "Reader")
      .def("read_batch", [](const Reader& reader) { return run_blocking_call([&] { return reader.read_batch(); }); })
      .def("start_read", [](const Reader& reader, CompletionQueue& queue,
                            uint64_t token) { reader.read_batch(queue.make_callback(token)); })
      .def("wait_for_start",
           [](const Reader& reader) { return run_blocking_call([&] { return reader.wait_for_start(); }); })
      .def("notify_when_started", [](const Reader& reader, CompletionQueue& queue,
                                     uint64_t token) { reader.notify_when_started(queue.make_notification(token)); })
      .def("cancel", &Reader::cancel);
  py::class_<EventSource>(module, "EventSource").def("scan", &start_scan).def("follow", &start_follow);
  module.def("make_cursor", [](int64_t timestamp, std::string_view story, std::string_view operation_id,
                               int64_t deleted_through, int64_t running_time_end) {
    return make_cursor(Event{.timestamp = make_timestamp(timestamp),
                             .story = story,
                             .operation_id = operation_id,
                             .follow_origin = {make_timestamp(deleted_through), make_timestamp(running_time_end)}});
  });
}

void bind_story(py::module_& module) {
  py::class_<Story, EventSource>(module, "Story")
      .def("writer",
           [](const Story& story, bool is_ordered, int64_t timeout_ns, size_t max_buffered_bytes,
              const std::optional<std::string>& spool_directory, uint64_t max_spool_bytes,
              const std::optional<HolderFields>& claim) {
             // The environment is read with the GIL, which excludes a change of os.environ.
             const WriterOptions options{is_ordered,         Duration(timeout_ns),
                                         max_buffered_bytes, client::select_spool_directory(spool_directory),
                                         max_spool_bytes,    claim ? std::optional(make_holder(*claim)) : std::nullopt};
             if (options.spool_directory == "") return story.writer(options);
             return call_without_gil([&] { return story.writer(options); });
           })
      .def("append",
           [](const Story& story, const EventFields& fields, int64_t timeout_ns) {
             const NewEvent event = make_event(fields);
             return run_blocking_call([&] { return story.append(event, Duration(timeout_ns)); });
           })
      .def("start_append", [](const Story& story, CompletionQueue& queue, uint64_t token, const EventFields& fields,
                              int64_t timeout_ns) {
        story.append(make_event(fields), Duration(timeout_ns), queue.make_callback(token));
      });
}

void bind_client(py::module_& module) {
  py::class_<Client>(module, "Client")
      .def("story", &Client::story)
      .def("stories", &Client::stories)
      .def("flush_spool", &flush_spool)
      .def("start_close",
           [](const Client& client, CompletionQueue& queue, uint64_t token, std::optional<int64_t> timeout_ns) {
             client.begin_close(std::optional<Duration>(timeout_ns), queue.make_notification(token));
           })
      .def("close", [](const Client& client, std::optional<int64_t> timeout_ns) {
        return run_blocking_call([&] { return client.close(std::optional<Duration>(timeout_ns)); });
      });
  module.def("connect", [](const std::string& endpoint, std::optional<int64_t> timeout_ns, const std::string& ca_file,
                           const std::string& token, const std::string& token_file, bool flush_on_signal) {
    const ClientOptions options{
        std::optional<Duration>(timeout_ns), check_signals, {ca_file, token, token_file}, flush_on_signal};
    return run_blocking_call([&] { return connect(endpoint, options); });
  });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.attr("__version__") = STORYLOG_VERSION;
  bind_completion_queue(module);
  bind_writer(module);
  bind_reader(module);
  bind_story(module);
  bind_client(module);
  bind_admin(module);
  bind_claims(module);
  bind_summaries(module);
  bind_event_columns(module);
  bind_exit(module);
  bind_json_forms(module);
  bind_payload_encoder(module);
  module.def("has_spool", [](const std::optional<std::string>& directory) {
    return !client::select_spool_directory(directory).empty();
  });
  module.def("resolve_time", &resolve_time);
  module.def("parse_duration", [](std::string_view text) { return get_value_or_raise(parse_duration(text)).count(); });
  module.def(
      "format_timestamp", [](int64_t timestamp) { return format_timestamp(make_timestamp(timestamp)); },
      py::arg("timestamp"), "Return integer nanoseconds as RFC 3339 in UTC, with nine fractional digits.");
}

}  // namespace storylog::python
