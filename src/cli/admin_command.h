// What the story, chronicle, node and status commands share.
#pragma once

#include <functional>
#include <string>

#include "cli/command.h"
#include "core/units.h"
#include "json/admin_json.h"
#include "storylog/admin.h"

namespace storylog::cli {

struct AdminArguments {
  ConnectionArguments connection;
  Duration timeout = 30s;
  std::string name;  // Of the story, chronicle or node.
};

// Connects, runs `action`, and reports its error.
ExitStatus run_with_admin(const AdminArguments& arguments, Output& output,
                          const std::function<Result<void>(const Admin&)>& action);

// Like Command::set_action, and adds the connection options and --timeout. `Arguments` is or extends AdminArguments.
template <typename Arguments>
Arguments& set_admin_action(Command& command, Result<void> (*action)(const Admin&, const Arguments&, Output&)) {
  struct BoundAction {
    Arguments arguments;
    decltype(action) function = nullptr;
  };
  auto& bound_action = command.set_action<BoundAction>([](const BoundAction& bound, Output& output) {
    return run_with_admin(bound.arguments, output,
                          [&](const Admin& admin) { return bound.function(admin, bound.arguments, output); });
  });
  bound_action.function = action;
  command.add_connection_options(bound_action.arguments.connection);
  command.add_option("--timeout", bound_action.arguments.timeout, "How long to wait for the result");
  return bound_action.arguments;
}

// Writes JSON Lines, or a table with one column per member. The objects have the same keys.
void write_objects(Output& output, const json::array& objects);

// Writes one JSON line, or one line of text per member.
void write_object(Output& output, const json::object& object);

template <typename Value>
Result<void> write_value(Output& output, const Result<Value>& result) {
  if (!result) return result.error();
  write_object(output, convert_to_json(*result));
  return {};
}

// Writes the items of each page that `fetch_page` returns for a page token.
template <typename FetchPage>
Result<void> write_pages(Output& output, const FetchPage& fetch_page) {
  for (std::optional<std::string> page_token = ""; page_token;) {
    const auto page = fetch_page(*page_token);
    if (!page) return page.error();
    write_objects(output, convert_to_json(page->items));
    page_token = page->next_token;
  }
  return {};
}

}  // namespace storylog::cli
