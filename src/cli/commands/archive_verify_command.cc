#include "cli/archive_command.h"
#include "cli/read_options.h"
#include "client/read/plan/read_planner.h"
#include "core/logging.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog::cli {
namespace {

struct VerifyArguments : ArchiveArguments {
  std::optional<std::string> since;
  std::optional<std::string> resume_after;
};

Result<MetadataValues> list_etcd_values(const EtcdOptions& options) {
  LinuxRuntime runtime;
  const Result<std::unique_ptr<GuardedStore>> store = create_etcd_store(runtime, runtime.get_tcp_network(), options);
  if (!store) return store.error();
  Result<KeyListing> listing = Error{};
  runtime.post_task([&] {
    (*store)->list_keys("", [&](Result<KeyListing> result) {
      listing = std::move(result);
      runtime.stop();
    });
  });
  runtime.run();
  if (!listing) return listing.error();
  MetadataValues values;
  for (KeyValue& entry : listing->entries)
    values.emplace_hint(values.end(), std::move(entry.key), std::move(entry.value));
  return values;
}

// Another cluster's catalog, or that of a restored cluster beside its original, says nothing about `archive`.
Result<MetadataValues> list_current_values(const EtcdOptions& options, ObjectStore& archive) {
  const Result<std::optional<MirrorObject>> mirror = load_mirror(archive);
  Result<MetadataValues> values = mirror ? list_etcd_values(options) : mirror.error();
  if (!values) return values;
  const auto find_cluster = [](const MetadataValues& keys) {
    const auto entry = keys.find(kClusterKey);
    const Result<ClusterRecord> record = deserialize_versioned<ClusterRecord>(entry != keys.end() ? entry->second : "");
    return record && !record->pending_recovery ? record->get_wire_id() : ClusterId();
  };
  if (*mirror && find_cluster(*values) && find_cluster(*values) == find_cluster((*mirror)->values)) return values;
  return Error{ErrorCode::kUnavailable, "etcd does not hold the cluster of the archive's metadata"};
}

// Logs at most one path per kProgressInterval.
std::function<void(const std::string&)> make_progress_logger() {
  static constexpr Duration kProgressInterval = 1min;
  return [last_time = std::chrono::steady_clock::now()](const std::string& path) mutable {
    const auto now = std::chrono::steady_clock::now();
    if (now - last_time < kProgressInterval) return;
    last_time = now;
    STORYLOG_LOG(kInfo, "no loss so far; an interrupted pass can continue with --resume-after {:?}", path);
  };
}

std::string describe_selection(const VerificationOptions& options) {
  return (options.since != Timestamp::min() ? fmt::format(" from {} on", options.since) : "") +
         (options.resume_after.empty() ? "" : fmt::format(" of the stories after {:?}", options.resume_after));
}

ExitStatus run_verify_command(const VerifyArguments& arguments, Output& output) {
  LinuxRuntime runtime;
  const Result<ServerOptions> options = load_archive_options(arguments);
  const Result<std::unique_ptr<ObjectStore>> store = options ? open_archive(*options, runtime) : options.error();
  if (!store) return report_archive_error(store.error(), output);
  std::optional<std::string> etcd_error;
  VerificationOptions verification{.accepts_unverified_history = arguments.accepts_unverified_history,
                                   .resume_after = arguments.resume_after.value_or(""),
                                   .on_progress = make_progress_logger()};
  std::optional<TimeBound> since;
  if (auto parsed = parse_time_option("--since", arguments.since, since); !parsed)
    return output.report_usage_error(parsed.error().message);
  if (since) verification.since = resolve_bound(*since, runtime.get_wall_time());
  if (!options->etcd.endpoints.empty()) {
    verification.list_current_values = [&] {
      Result<MetadataValues> values = list_current_values(options->etcd, **store);
      if (!values) etcd_error = values.error().message;
      return values;
    };
  }
  const Result<ArchiveVerification> result = verify_archive(**store, verification);
  if (!result) return output.report_error(result.error());
  write_losses(result->losses, output);
  json::object summary = {{"intact_object_count", result->object_count},
                          {"lost_object_count", result->losses.size()},
                          {"verified_bytes", result->verified_bytes},
                          {"verified_through", format_timestamp(result->verified_through)},
                          {"checked_etcd", result->has_checked_etcd}};
  if (since) summary["since"] = format_timestamp(verification.since);
  if (arguments.resume_after) summary["resume_after"] = *arguments.resume_after;
  if (etcd_error) summary["etcd_error"] = *etcd_error;
  if (!result->losses.empty()) {
    return output.report_error(make_error(ErrorCode::kDataLoss, "{} objects are missing or damaged, and {} are intact",
                                          result->losses.size(), result->object_count),
                               summary);
  }
  const std::string scope = result->has_checked_etcd
                                ? "None that etcd's catalog names is missing."
                                : fmt::format("The loss of later objects would go unnoticed without etcd: {}.",
                                              etcd_error.value_or("etcd.endpoints is not set"));
  output.write_result(summary, fmt::format("All {} objects ({} bytes) are intact, and have all events{} before {}. {}",
                                           result->object_count, result->verified_bytes,
                                           describe_selection(verification), result->verified_through, scope));
  return ExitStatus::kSuccess;
}

void declare_verify_command(Command& root) {
  Command& command =
      add_archive_command(root, "verify", "Read every object, and name those that are missing or damaged");
  VerifyArguments& arguments = command.set_action(run_verify_command);
  command.add_option("--since", arguments.since, "Skip the objects that have only earlier events, such as now-24h");
  command.add_option("--resume-after", arguments.resume_after,
                     "Skip this story and those whose paths sort before it; a long pass logs such a path");
  add_archive_options(command, arguments);
  add_unverified_history_flag(command, arguments.accepts_unverified_history);
}

const CommandRegistration kRegistration(declare_verify_command);

}  // namespace
}  // namespace storylog::cli
