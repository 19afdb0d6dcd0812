// Declares the commands of the storylog program. Each command's source file registers itself:
//
//   void declare_claim_command(Command& root) {
//     Command& command = root.add_subcommand("claim", "Claim an id; exactly one caller wins");
//     auto& arguments = command.set_action(run_claim);  // ExitStatus run_claim(const ClaimArguments&, Output&)
//     command.add_required_option("story", arguments.story, "CHRONICLE/STORY");
//     command.add_option("--timeout", arguments.timeout, "How long to retry");
//     command.add_connection_options(arguments.connection);
//   }
//   const CommandRegistration kRegistration(declare_claim_command);
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/output.h"
#include "core/text_values.h"
#include "storylog/access.h"

namespace CLI {
class App;
}

namespace storylog::cli {

struct ConnectionArguments {
  std::string endpoint;
  Credentials credentials;
};

// An option whose name has no leading dashes is a positional argument. A value that does not parse is a usage error.
class Command {
 public:
  // Parses the arguments and runs the selected command.
  static ExitStatus run_program(int argument_count, const char* const* arguments);

  // Returns the existing subcommand if `name` was added before, so several files can extend one group.
  Command& add_subcommand(const std::string& name, const std::string& description);

  // Makes the command runnable and adds --json. Returns the arguments that `action` will get, to bind options to.
  template <typename Arguments>
  Arguments& set_action(ExitStatus (*action)(const Arguments&, Output&)) {
    auto arguments = std::make_shared<Arguments>();
    set_bound_action([action, arguments](Output& output) { return action(*arguments, output); });
    return *arguments;
  }

  // T is any type that parse_value accepts. The initial value of `target` is the default.
  template <typename T>
  void add_option(const std::string& name, T& target, const std::string& description) {
    add_parsed_option(name, description, get_type_name(target), format_value(target), make_parser(target));
  }
  template <typename T>
  void add_required_option(const std::string& name, T& target, const std::string& description) {
    add_parsed_option(name, description, get_type_name(target), "", make_parser(target));
    require_option(name);
  }

  // A repeatable option. Values are not split at commas.
  void add_option(const std::string& name, std::vector<std::string>& target, const std::string& description);
  void add_required_option(const std::string& name, std::vector<std::string>& target, const std::string& description);

  void add_flag(const std::string& name, bool& target, const std::string& description);

  // Adds --endpoint, whose default is STORYLOG_ENDPOINT, or else 127.0.0.1:7400, and the options for credentials.
  void add_connection_options(ConnectionArguments& target);

 private:
  using Action = std::function<ExitStatus(Output&)>;
  using Parser = std::function<Result<void>(std::string_view)>;

  template <typename T>
  static Parser make_parser(T& target) {
    return [&target](std::string_view text) { return parse_value(text, target); };
  }

  template <typename T>
  static std::string get_type_name(const T&) {
    if (std::is_assignable_v<T&, Duration>) return "DURATION";
    return std::is_assignable_v<T&, std::string> ? "TEXT" : "NUMBER";
  }

  void set_bound_action(Action action);
  void add_parsed_option(const std::string& name, const std::string& description, const std::string& type_name,
                         const std::string& default_text, Parser parser);
  void require_option(const std::string& name);
  const Command& find_selected_command() const;
  ExitStatus run_action(Output& output) const;

  CLI::App* parser_ = nullptr;
  std::string path_;  // Such as "storylog local start".
  Action action_;
  std::vector<std::unique_ptr<Command>> subcommands_;
};

// A namespace-scope instance adds commands to the program.
struct CommandRegistration {
  explicit CommandRegistration(void (*declare_commands)(Command& root));
};

}  // namespace storylog::cli
