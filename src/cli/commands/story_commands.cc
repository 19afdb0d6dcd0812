#include "cli/admin_command.h"
#include "core/format.h"

namespace storylog::cli {
namespace {

struct CreateArguments : AdminArguments {
  StorySettings settings;
};

struct ListArguments : AdminArguments {
  std::optional<std::string> chronicle;
};

// The value of --shards.
struct ShardCount {
  std::optional<uint32_t> value;
};

Result<void> parse_value(std::string_view text, ShardCount& target) {
  if (text == "auto") return {};
  uint64_t count = 0;
  if (!storylog::parse_value(text, count) || count == 0 || count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "{:?} is neither \"auto\" nor between 1 and {}", text,
                      kMaxShardCount);
  }
  target.value = count;
  return {};
}

struct ReshardArguments : AdminArguments {
  ShardCount shard_count;
};

struct RetentionArguments : AdminArguments {
  Duration retention{};
};

struct LossArguments : AdminArguments {
  std::vector<std::string> object_keys;
};

Result<void> create_story(const Admin& admin, const CreateArguments& arguments, Output& output) {
  return write_value(output, admin.create_story(arguments.name, arguments.settings));
}

Result<void> describe_story(const Admin& admin, const AdminArguments& arguments, Output& output) {
  return write_value(output, admin.describe_story(arguments.name));
}

Result<void> list_stories(const Admin& admin, const ListArguments& arguments, Output& output) {
  return write_pages(output, [&](const std::string& token) { return admin.list_stories(arguments.chronicle, token); });
}

Result<void> reshard_story(const Admin& admin, const ReshardArguments& arguments, Output& output) {
  return write_value(output, admin.reshard_story(arguments.name, arguments.shard_count.value));
}

Result<void> set_retention(const Admin& admin, const RetentionArguments& arguments, Output& output) {
  return write_value(output, admin.set_retention(arguments.name, arguments.retention));
}

Result<void> delete_story(const Admin& admin, const AdminArguments& arguments, Output& output) {
  if (auto deleted = admin.delete_story(arguments.name); !deleted) return deleted;
  write_object(output, {{"story", arguments.name}, {"state", "deleted"}});
  return {};
}

Result<void> accept_story_loss(const Admin& admin, const LossArguments& arguments, Output& output) {
  if (auto accepted = admin.accept_story_loss(arguments.name, arguments.object_keys); !accepted) return accepted;
  write_object(output, {{"story", arguments.name}, {"state", "loss_accepted"}});
  return {};
}

template <typename Arguments>
Arguments& set_story_action(Command& command, Result<void> (*action)(const Admin&, const Arguments&, Output&)) {
  Arguments& arguments = set_admin_action(command, action);
  command.add_required_option("story", arguments.name, "CHRONICLE/STORY");
  return arguments;
}

void declare_story_commands(Command& root) {
  Command& story = root.add_subcommand("story", "Create, inspect, reshard and delete stories");

  Command& create = story.add_subcommand("create", "Create a story, or reuse the name of a deleted one");
  StorySettings& settings = set_story_action(create, create_story).settings;
  create.add_option("--acceptance-window", settings.acceptance_window, "How late or early a supplied timestamp may be");
  create.add_option("--expected-rate", settings.expected_events_per_second, "Events per second to create shards for");
  create.add_option("--retention", settings.retention, "Age at which events expire; 0s keeps them forever");

  set_story_action(story.add_subcommand("describe", "Show a story's settings, watermarks and shards"), describe_story);

  Command& list = story.add_subcommand("list", "List stories");
  list.add_option("chronicle", set_admin_action(list, list_stories).chronicle, "Lists only this chronicle's stories");

  Command& reshard = story.add_subcommand("reshard", "Pin a story's number of shards, or let the load decide");
  reshard.add_required_option("--shards", set_story_action(reshard, reshard_story).shard_count, "A count, or auto");

  Command& retention = story.add_subcommand("set-retention", "Change the age at which a story's events expire");
  retention.add_required_option("retention", set_story_action(retention, set_retention).retention,
                                "0s keeps events forever");

  Command& accept =
      story.add_subcommand("accept-loss", "Give up lost events, and allow claims that may repeat lost ones");
  LossArguments& loss = set_admin_action(accept, accept_story_loss);
  accept.add_required_option("story", loss.name, "CHRONICLE/STORY, CHRONICLE, or '*' for the whole cluster");
  accept.add_option("--object", loss.object_keys,
                    "Also give up this archive object if it is missing or damaged; repeatable");

  set_story_action(story.add_subcommand("delete", "Delete a story and all of its events"), delete_story);
}

const CommandRegistration kRegistration(declare_story_commands);

}  // namespace
}  // namespace storylog::cli
