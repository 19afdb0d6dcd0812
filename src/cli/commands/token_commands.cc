#include <array>
#include <map>

#include "cli/admin_command.h"
#include "client/token_json.h"
#include "core/format.h"
#include "rpc/token_rights.h"

namespace storylog::cli {
namespace {

constexpr std::array kRights = {Right::kRead, Right::kWrite, Right::kAdmin};

struct RightArguments {
  std::vector<std::string> chronicles;
  bool is_cluster_wide = false;
};

struct CreationArguments : AdminArguments {
  std::map<Right, RightArguments> rights;
  std::optional<Duration> lifetime;
  bool prints_token_only = false;
};

Result<void> create_token(const Admin& admin, const CreationArguments& arguments, Output& output) {
  std::vector<Grant> grants;
  for (const auto& [right, scope] : arguments.rights) {
    if (scope.is_cluster_wide) grants.push_back({right});
    for (const std::string& chronicle : scope.chronicles) grants.push_back({right, chronicle});
  }
  const Result<CreatedToken> created = admin.create_token(arguments.name, grants, arguments.lifetime);
  if (!created) return created.error();
  json::object object = encode_token(created->description);
  object["token"] = created->token;
  arguments.prints_token_only ? output.write_line(created->token) : write_object(output, object);
  return {};
}

Result<void> list_tokens(const Admin& admin, const AdminArguments& /*arguments*/, Output& output) {
  const Result<std::vector<TokenDescription>> tokens = admin.list_tokens();
  if (!tokens) return tokens.error();
  json::array objects;
  for (const TokenDescription& token : *tokens) objects.push_back(encode_token(token));
  write_objects(output, objects);
  return {};
}

Result<void> revoke_token(const Admin& admin, const AdminArguments& arguments, Output& output) {
  const Result<TokenDescription> token = admin.revoke_token(arguments.name);
  if (!token) return token.error();
  write_object(output, encode_token(*token));
  return {};
}

void declare_token_commands(Command& root) {
  Command& token = root.add_subcommand("token", "Create, list and revoke the tokens of a cluster that uses TLS");

  Command& create = token.add_subcommand("create", "Create a token and print it; it cannot be shown again");
  CreationArguments& arguments = set_admin_action(create, create_token);
  create.add_required_option("name", arguments.name, "Who or what uses the token");
  for (const Right right : kRights) {
    const std::string name(get_right_name(right));
    RightArguments& scope = arguments.rights[right];
    create.add_option("--" + name, scope.chronicles, fmt::format("Grant the {} right for this chronicle", name));
    create.add_flag("--cluster-" + name, scope.is_cluster_wide, "Grant it for the cluster and all chronicles");
  }
  create.add_option("--expires", arguments.lifetime,
                    "Time after which the token expires, such as 30d (default: never)");
  create.add_flag("--token-only", arguments.prints_token_only, "Print only the token, as --token-file expects it");

  set_admin_action(token.add_subcommand("list", "List the tokens with their last use, without their secrets"),
                   list_tokens);

  Command& revoke = token.add_subcommand("revoke", "Invalidate a token, on open connections too");
  revoke.add_required_option("id", set_admin_action(revoke, revoke_token).name, "The id from 'token list'");
}

const CommandRegistration kRegistration(declare_token_commands);

}  // namespace
}  // namespace storylog::cli
