#include "cli/command.h"

#include <CLI/CLI.hpp>

#include <algorithm>
#include <cstdlib>
#include <span>

#include "core/format.h"

namespace storylog::cli {
namespace {

constexpr std::string_view kJsonFlag = "--json";

std::vector<void (*)(Command&)>& get_registered_declarations() {
  static std::vector<void (*)(Command&)> declarations;
  return declarations;
}

// CLI11 splits "[a,b]" into a list, takes "++" as a separator, and gives "--option=" the next argument as its value.
// A trailing NUL, which no real argument has, prevents all three. Returns the reverse order that CLI11 expects.
std::vector<std::string> escape_arguments(std::span<const char* const> arguments) {
  std::vector<std::string> escaped_arguments(arguments.rbegin(), arguments.rend());
  for (std::string& argument : escaped_arguments) {
    if (argument.starts_with('[') || argument == "++" || argument.ends_with('=')) argument += '\0';
  }
  return escaped_arguments;
}

std::string unescape_argument(const std::string& argument) { return argument.substr(0, argument.find('\0')); }

// The value may be a secret, as in "--token=...".
std::string remove_option_value(const std::string& argument) {
  return unescape_argument(argument.substr(0, argument.find('=')));
}

}  // namespace

CommandRegistration::CommandRegistration(void (*declare_commands)(Command& root)) {
  get_registered_declarations().push_back(declare_commands);
}

ExitStatus Command::run_program(int argument_count, const char* const* arguments) {
  CLI::App parser("A distributed, time-ordered log that tells each reader whether its answer is complete.", "storylog");
  parser.set_version_flag("--version", "storylog " STORYLOG_VERSION);
  Command root;
  root.parser_ = &parser;
  root.path_ = parser.get_name();
  for (const auto declare_commands : get_registered_declarations()) declare_commands(root);

  try {
    parser.parse(escape_arguments({arguments + 1, arguments + argument_count}));
  } catch (const CLI::Success& request) {
    parser.exit(request);
    return ExitStatus::kSuccess;
  } catch (const CLI::ParseError& error) {
    // A mistyped word is the likely cause of any other error.
    const std::vector<std::string> unknown_arguments = parser.remaining(true);
    const std::string cause =
        parser.remaining_size(true) == 0
            ? error.what()
            : fmt::format("unexpected argument '{}'", remove_option_value(unknown_arguments.front()));
    Output output(std::count(arguments, arguments + argument_count, kJsonFlag) > 0);
    return output.report_usage_error(fmt::format("{}; see '{} --help'", cause, root.find_selected_command().path_));
  }

  const Command& command = root.find_selected_command();
  Output output(command.parser_->count(std::string(kJsonFlag)) > 0);
  const ExitStatus status = command.run_action(output);
  output.flush();
  return status;
}

Command& Command::add_subcommand(const std::string& name, const std::string& description) {
  for (const auto& subcommand : subcommands_) {
    if (subcommand->parser_->get_name() == name) return *subcommand;
  }
  if (!action_) parser_->require_subcommand(1);
  Command& subcommand = *subcommands_.emplace_back(std::make_unique<Command>());
  subcommand.parser_ = parser_->add_subcommand(name, description);
  subcommand.path_ = fmt::format("{} {}", path_, name);
  return subcommand;
}

void Command::add_option(const std::string& name, std::vector<std::string>& target, const std::string& description) {
  const bool is_positional = !name.starts_with('-');
  parser_->add_option(name, target, description)->allow_extra_args(is_positional)->transform(unescape_argument);
}

void Command::add_required_option(const std::string& name, std::vector<std::string>& target,
                                  const std::string& description) {
  add_option(name, target, description);
  require_option(name);
}

void Command::add_flag(const std::string& name, bool& target, const std::string& description) {
  parser_->add_flag(name, target, description);
}

void Command::add_connection_options(ConnectionArguments& target) {
  // The parser ignores an empty variable. That usually means a failed lookup, and the default may be another cluster.
  target.endpoint = std::getenv("STORYLOG_ENDPOINT") != nullptr ? "" : "127.0.0.1:7400";
  parser_->add_option("--endpoint", target.endpoint, "Coordinator addresses")
      ->type_name("HOST:PORT[,...]")
      ->transform(unescape_argument)
      ->envname("STORYLOG_ENDPOINT")
      ->capture_default_str();
  Credentials& credentials = target.credentials;
  add_option("--ca-file", credentials.ca_file, "Use TLS and trust this CA certificate (default: STORYLOG_CA_FILE)");
  add_option(
      "--token-file", credentials.token_file,
      "File with the token, which is read again when it changes (default: STORYLOG_TOKEN or STORYLOG_TOKEN_FILE)");
  add_option("--certificate-file", credentials.certificate_file, "A node's certificate, to use instead of a token");
  add_option("--key-file", credentials.key_file, "Private key of that certificate");
}

void Command::set_bound_action(Action action) {
  action_ = std::move(action);
  parser_->require_subcommand(0, 1);
  parser_->add_flag(std::string(kJsonFlag))
      ->description("Print JSON Lines; the default when standard output is not a terminal");
}

void Command::add_parsed_option(const std::string& name, const std::string& description, const std::string& type_name,
                                const std::string& default_text, Parser parser) {
  const auto parse_text = [name, parser = std::move(parser)](const std::string& text) {
    if (const auto result = parser(text); !result) throw CLI::ValidationError(name, result.error().message);
  };
  parser_->add_option_function<std::string>(name, parse_text, description)
      ->transform(unescape_argument)
      ->type_name(type_name)
      ->default_str(default_text);
}

void Command::require_option(const std::string& name) { parser_->get_option(name)->required(); }

const Command& Command::find_selected_command() const {
  for (const auto& subcommand : subcommands_) {
    if (subcommand->parser_->parsed()) return subcommand->find_selected_command();
  }
  return *this;
}

ExitStatus Command::run_action(Output& output) const {
  try {
    return action_(output);
  } catch (const std::system_error& exception) {
    return output.report_error({ErrorCode::kUnavailable, exception.what()});
  }
}

}  // namespace storylog::cli
