#include "cli/admin_command.h"

#include <algorithm>

#include "cli/connection.h"
#include "core/format.h"

namespace storylog::cli {
namespace {

std::string format_scalar(const json::value& value) {
  if (value.is_string()) return std::string(value.get_string());
  return value.is_null() ? "-" : json::serialize(value);
}

std::string format_cell(const json::value& value) {
  if (value.is_primitive()) return format_scalar(value);
  std::vector<std::string> parts;
  if (value.is_array()) {
    for (const json::value& element : value.get_array()) parts.push_back(format_scalar(element));
  } else {
    for (const auto& member : value.get_object())
      parts.push_back(format_scalar(member.value()) + " " + std::string(member.key()));
  }
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace

ExitStatus run_with_admin(const AdminArguments& arguments, Output& output,
                          const std::function<Result<void>(const Admin&)>& action) {
  const Result<Client> client = connect_client(arguments.connection, std::min(arguments.timeout, kDefaultTimeout));
  if (!client) return output.report_error(client.error());
  const Result<void> result = action(Admin(*client, arguments.timeout));
  return result ? ExitStatus::kSuccess : output.report_error(result.error());
}

void write_objects(Output& output, const json::array& objects) {
  if (output.is_json() || objects.empty()) {
    for (const json::value& object : objects) output.write_json(object.as_object());
    return;
  }
  Table table(1);
  for (const auto& member : objects.front().as_object()) table.front().emplace_back(member.key());
  for (const json::value& object : objects) {
    std::vector<std::string>& row = table.emplace_back();
    for (const auto& member : object.as_object()) row.push_back(format_cell(member.value()));
  }
  output.write_table(std::move(table));
}

void write_object(Output& output, const json::object& object) {
  if (output.is_json()) return output.write_json(object);
  Table table;
  std::vector<std::pair<std::string, const json::array*>> nested_tables;
  for (const auto& member : object) {
    std::string title(member.key());
    const json::array* elements = member.value().if_array();
    if (elements == nullptr || elements->empty()) {
      table.push_back({title, format_cell(member.value())});
    } else if (elements->front().is_object()) {
      nested_tables.emplace_back(title, elements);
    } else {
      for (const json::value& element : *elements) table.push_back({std::exchange(title, ""), format_cell(element)});
    }
  }
  output.write_table(std::move(table));
  for (const auto& [title, objects] : nested_tables) {
    output.write_line("");
    if (nested_tables.size() > 1) output.write_line(title);
    write_objects(output, *objects);
  }
}

}  // namespace storylog::cli
