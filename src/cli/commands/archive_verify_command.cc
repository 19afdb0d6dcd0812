#include "cli/archive_command.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog::cli {
namespace {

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

ExitStatus run_verify_command(const ArchiveArguments& arguments, Output& output) {
  LinuxRuntime runtime;
  const Result<ServerOptions> options = load_archive_options(arguments);
  const Result<std::unique_ptr<ObjectStore>> store = options ? open_archive(*options, runtime) : options.error();
  if (!store) return report_archive_error(store.error(), output);
  std::optional<std::string> etcd_error;
  VerificationOptions verification{.accepts_unverified_history = arguments.accepts_unverified_history};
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
  output.write_result(summary,
                      fmt::format("All {} objects ({} bytes) are intact, and have all events before {}. {}",
                                  result->object_count, result->verified_bytes, result->verified_through, scope));
  return ExitStatus::kSuccess;
}

void declare_verify_command(Command& root) {
  Command& command =
      add_archive_command(root, "verify", "Read every object, and name those that are missing or damaged");
  ArchiveArguments& arguments = command.set_action(run_verify_command);
  add_archive_options(command, arguments);
  add_unverified_history_flag(command, arguments.accepts_unverified_history);
}

const CommandRegistration kRegistration(declare_verify_command);

}  // namespace
}  // namespace storylog::cli
