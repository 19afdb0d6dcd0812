#include "claim_bindings.h"

#include "client/threaded/claim_search.h"
#include "completion_queue.h"
#include "conversion.h"
#include "interpreter_lock.h"
#include "json/claim_json.h"

namespace storylog::python {
namespace {

using OptionalText = std::optional<std::string>;
using TextList = std::vector<std::string>;
// The types of the same names in storylog.claims.
using ClaimFields = std::tuple<std::optional<int64_t>, OptionalText, TextList, std::string, OptionalText, int64_t,
                               TextList, std::string, uint64_t>;
using UpdateFields = std::tuple<uint8_t, std::optional<int64_t>, OptionalText, int64_t, OptionalText>;
using ListFields = std::tuple<TextList, std::optional<uint64_t>, std::string, int64_t>;

ClaimOptions make_options(const ClaimFields& fields) {
  const auto& [lease_ns, unchanged_since, kinds, run_id, payload, timeout_ns, run_ids, pool, limit] = fields;
  ClaimOptions options{std::optional<Duration>(lease_ns),
                       std::nullopt,
                       kinds,
                       run_id,
                       payload,
                       Duration(timeout_ns),
                       run_ids,
                       pool,
                       limit};
  if (unchanged_since) options.unchanged_since = get_value_or_raise(parse_timestamp(*unchanged_since));
  return options;
}

ClaimUpdate make_update(const UpdateFields& fields) {
  const auto& [action, lease_ns, result, timeout_ns, kind] = fields;
  return {ClaimAction{action}, std::optional<Duration>(lease_ns), result, Duration(timeout_ns), kind};
}

ClaimListOptions make_list_options(const ListFields& fields) {
  const auto& [states, limit, after, timeout_ns] = fields;
  return {get_value_or_raise(parse_claim_states(states)), limit, after, Duration(timeout_ns)};
}

py::object convert_text(const std::string& text) { return text.empty() ? py::object(py::none()) : py::str(text); }
py::object convert_bytes(const OptionalText& bytes) { return bytes ? py::bytes(*bytes) : py::object(py::none()); }

py::object convert_time(Timestamp time) {
  return time == Timestamp() ? py::object(py::none()) : py::int_(get_nanoseconds(time));
}

// In the order of the fields of storylog.ClaimStatus.
py::tuple convert_status(const ClaimStatus& status) {
  return py::make_tuple(status.operation_id, get_claim_state_name(status.state), convert_text(status.owner),
                        status.generation, convert_time(status.timestamp),
                        convert_time(status.expires_at.value_or(Timestamp())), convert_text(status.run_id),
                        convert_bytes(status.payload), convert_bytes(status.result), status.complete);
}

}  // namespace

ClaimHolder make_holder(const HolderFields& fields) {
  const auto& [operation_id, owner, generation, timestamp_ns] = fields;
  return {operation_id, owner, generation, timestamp_ns ? std::optional(make_timestamp(*timestamp_ns)) : std::nullopt};
}

py::object convert_value(const Claim& claim) {
  return convert_status(claim) + py::make_tuple(claim.won, claim.stale, claim.pool_full);
}

py::object convert_value(const ClaimList& statuses) {
  const py::module_ module = py::module_::import("storylog.claims");
  const py::object status_class = module.attr("ClaimStatus");
  py::list objects;
  for (const ClaimStatus& status : statuses) objects.append(status_class(*convert_status(status)));
  return module.attr("ClaimList")(objects, statuses.complete, get_nanoseconds(statuses.complete_through));
}

void bind_claims(py::module_& module) {
  module.def("claim",
             [](const Story& story, const std::string& id, const std::string& owner, const ClaimFields& fields) {
               const ClaimOptions options = make_options(fields);
               return convert_result(call_without_gil([&] { return story.claim(id, owner, options); }));
             });
  module.def("start_claim", [](CompletionQueue& queue, uint64_t token, const Story& story, const std::string& id,
                               const std::string& owner, const ClaimFields& fields) {
    story.claim(id, owner, make_options(fields), queue.make_callback(token));
  });
  module.def("update_claim", [](const Story& story, const HolderFields& holder, const UpdateFields& fields) {
    return convert_result(
        call_without_gil([&] { return story.update_claim(make_holder(holder), make_update(fields)); }));
  });
  module.def("start_claim_update", [](CompletionQueue& queue, uint64_t token, const Story& story,
                                      const HolderFields& holder, const UpdateFields& fields) {
    story.update_claim(make_holder(holder), make_update(fields), queue.make_callback(token));
  });
  module.def("list_claims", [](const Story& story, const std::optional<TextList>& ids, const ListFields& fields) {
    const ClaimListOptions options = make_list_options(fields);
    return convert_result(call_without_gil([&] { return story.list_claims(ids, options); }));
  });
  module.def("start_claim_listing", [](CompletionQueue& queue, uint64_t token, const Story& story,
                                       const std::optional<TextList>& ids, const ListFields& fields) {
    story.list_claims(ids, make_list_options(fields), queue.make_callback(token));
  });
  module.def("search_claims", [](const Client& client, const std::string& path, const ListFields& fields) {
    const ClaimListOptions options = make_list_options(fields);
    return convert_result(call_without_gil([&] { return client::search_claims(client, path, options); }));
  });
  module.def("start_claim_search", [](CompletionQueue& queue, uint64_t token, const Client& client,
                                      const std::string& path, const ListFields& fields) {
    client::search_claims(client, path, make_list_options(fields), queue.make_callback(token));
  });
  py::class_<KeepAlive>(module, "KeepAlive")
      .def(py::init(
          [](const Story& story, const HolderFields& holder) { return story.keep_alive(make_holder(holder)); }))
      .def("stop", &KeepAlive::stop)
      .def("wait",
           [](const KeepAlive& renewals) { raise_on_error(call_without_gil([&] { return renewals.wait(); })); });
  module.def("start_keep_alive_wait", [](CompletionQueue& queue, uint64_t token, const KeepAlive& renewals) {
    renewals.notify_when_ended(queue.make_callback(token));
  });
}

}  // namespace storylog::python
