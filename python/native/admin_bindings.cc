#include "admin_bindings.h"

#include <boost/pfr/core.hpp>

#include "conversion.h"
#include "core/serialization.h"
#include "interpreter_lock.h"
#include "rpc/token_rights.h"
#include "storylog/admin.h"

namespace storylog::python {
namespace {

using serialization::kIsInstance;

// The class in storylog.admin that has the fields of a struct, in the same order.
const char* get_class_name(const LostRange& /*value*/) { return "LostRange"; }
const char* get_class_name(const StorySummary& /*value*/) { return "StorySummary"; }
const char* get_class_name(const ShardLocation& /*value*/) { return "ShardLocation"; }
const char* get_class_name(const StoryDescription& /*value*/) { return "StoryDescription"; }
const char* get_class_name(const ChronicleSummary& /*value*/) { return "ChronicleSummary"; }
const char* get_class_name(const ChronicleQuota& /*value*/) { return "ChronicleQuota"; }
const char* get_class_name(const ChronicleDescription& /*value*/) { return "ChronicleDescription"; }
const char* get_class_name(const NodeDescription& /*value*/) { return "NodeDescription"; }
const char* get_class_name(const RoleStatus& /*value*/) { return "RoleStatus"; }
const char* get_class_name(const StoryProgress& /*value*/) { return "StoryProgress"; }
const char* get_class_name(const ClusterStatus& /*value*/) { return "ClusterStatus"; }
const char* get_class_name(const NodeVersion& /*value*/) { return "NodeVersion"; }
const char* get_class_name(const ClientVersion& /*value*/) { return "ClientVersion"; }
const char* get_class_name(const UpgradeStatus& /*value*/) { return "UpgradeStatus"; }
const char* get_class_name(const Grant& /*value*/) { return "Grant"; }
const char* get_class_name(const TokenDescription& /*value*/) { return "TokenDescription"; }
const char* get_class_name(const CreatedToken& /*value*/) { return "CreatedToken"; }

template <typename T>
py::object convert_field(const T& value) {
  if constexpr (std::is_same_v<T, Timestamp>) {
    return py::int_(get_nanoseconds(value));
  } else if constexpr (std::is_same_v<T, Duration>) {
    return py::float_(std::chrono::duration<double>(value).count());
  } else if constexpr (std::is_same_v<T, Right>) {
    return py::cast(get_right_name(value));
  } else if constexpr (kIsInstance<T, std::optional>) {
    return value ? convert_field(*value) : py::none();
  } else if constexpr (kIsInstance<T, std::vector>) {
    py::list items;
    for (const auto& item : value) items.append(convert_field(item));
    return items;
  } else if constexpr (kIsInstance<T, Page>) {
    return py::make_tuple(convert_field(value.items), value.next_token);
  } else if constexpr (std::is_aggregate_v<T>) {
    py::list fields;
    boost::pfr::for_each_field(value, [&](const auto& field) { fields.append(convert_field(field)); });
    return py::module_::import("storylog.admin").attr(get_class_name(value))(*fields);
  } else {
    return py::cast(value);
  }
}

template <typename T, typename... Arguments>
auto wrap_method(Result<T> (Admin::*method)(Arguments...) const) {
  return [method](const Admin& admin, Arguments... arguments) {
    const Result<T> result = call_without_gil([&] { return (admin.*method)(arguments...); });
    raise_on_error(result);
    if constexpr (!std::is_void_v<T>) return convert_field(*result);
  };
}

py::object create_story(const Admin& admin, const std::string& path, std::optional<int64_t> acceptance_window_ns,
                        std::optional<uint64_t> expected_rate, std::optional<int64_t> retention_ns) {
  const StorySettings settings{std::optional<Duration>(acceptance_window_ns), expected_rate,
                               std::optional<Duration>(retention_ns)};
  return wrap_method(&Admin::create_story)(admin, path, settings);
}

py::object set_retention(const Admin& admin, const std::string& path, int64_t retention_ns) {
  return wrap_method(&Admin::set_retention)(admin, path, Duration(retention_ns));
}

py::object set_quota(const Admin& admin, const std::string& chronicle, std::optional<uint64_t> events_per_second,
                     std::optional<uint64_t> stored_bytes, std::optional<uint64_t> story_count) {
  return wrap_method(&Admin::set_quota)(admin, chronicle, {events_per_second, stored_bytes, story_count});
}

py::object create_token(const Admin& admin, const std::string& name,
                        const std::vector<std::pair<uint8_t, std::optional<std::string>>>& grant_fields,
                        std::optional<int64_t> lifetime_ns) {
  std::vector<Grant> grants;
  grants.reserve(grant_fields.size());
  for (const auto& [right, chronicle] : grant_fields) grants.push_back({static_cast<Right>(right), chronicle});
  return wrap_method(&Admin::create_token)(admin, name, grants, std::optional<Duration>(lifetime_ns));
}

py::object get_status(const Admin& admin, int64_t wait_ns) {
  return wrap_method(&Admin::get_status)(admin, Duration(wait_ns));
}

}  // namespace

void bind_admin(py::module_& module) {
  py::class_<Admin>(module, "Admin")
      .def(py::init([](const Client& client, int64_t timeout_ns) { return Admin(client, Duration(timeout_ns)); }))
      .def("create_story", &create_story)
      .def("describe_story", wrap_method(&Admin::describe_story))
      .def("reshard_story", wrap_method(&Admin::reshard_story))
      .def("set_retention", &set_retention)
      .def("delete_story", wrap_method(&Admin::delete_story))
      .def("accept_story_loss", wrap_method(&Admin::accept_story_loss))
      .def("reopen_partition", wrap_method(&Admin::reopen_partition))
      .def("delete_chronicle", wrap_method(&Admin::delete_chronicle))
      .def("describe_chronicle", wrap_method(&Admin::describe_chronicle))
      .def("set_quota", &set_quota)
      .def("list_stories", wrap_method(&Admin::list_stories))
      .def("list_chronicles", wrap_method(&Admin::list_chronicles))
      .def("get_status", &get_status)
      .def("list_nodes", wrap_method(&Admin::list_nodes))
      .def("get_upgrade_status", wrap_method(&Admin::get_upgrade_status))
      .def("finalize_upgrade", wrap_method(&Admin::finalize_upgrade))
      .def("create_token", &create_token)
      .def("list_tokens", wrap_method(&Admin::list_tokens))
      .def("revoke_token", wrap_method(&Admin::revoke_token))
      .def("drain_node", wrap_method(&Admin::drain_node))
      .def("cancel_drain", wrap_method(&Admin::cancel_drain))
      .def("remove_node", wrap_method(&Admin::remove_node))
      .def("remove_lost_node", wrap_method(&Admin::remove_lost_node))
      .def("readmit_node", wrap_method(&Admin::readmit_node));
}

}  // namespace storylog::python
