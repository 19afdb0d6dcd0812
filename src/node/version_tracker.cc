#include "node/version_tracker.h"

#include "core/logging.h"

namespace storylog {

Result<void> validate_cluster_version(ClusterVersion version, VersionRange supported) {
  if (supported.contains(version)) return {};
  const bool is_too_old = version > supported.newest;
  return make_error(ErrorCode::kIncompatibleVersion,
                    "this release is too {} for cluster_version={}: it supports versions {} to {}; {}",
                    is_too_old ? "old" : "new", version, supported.oldest, supported.newest,
                    is_too_old ? "a finalized upgrade cannot be rolled back, so install the newer release"
                               : "first upgrade to an earlier release, and run `storylog upgrade finalize`");
}

VersionTracker::VersionTracker(Runtime& runtime, RpcServer& server, GuardedStore* store, std::string node_name,
                               ClusterRecord cluster)
    : runtime_(runtime),
      server_(server),
      store_(store),
      node_name_(std::move(node_name)),
      cluster_(std::move(cluster)) {
  apply_version();
  server.register_handler<GetVersionsRequest>(std::bind_front(&VersionTracker::report_versions, this));
#ifdef STORYLOG_NEXT_RELEASE
  server.register_handler<NextReleaseRequest>([](NextReleaseRequest, const Responder<EmptyReply>& responder) {
    STORYLOG_LOG(kInfo, "received the next release's method");
    responder.send_reply({});
  });
#endif
}

bool VersionTracker::adopt_cluster_value(const std::string& value) {
  const Result<ClusterRecord> stored = deserialize_versioned<ClusterRecord>(value);
  if (!stored || stored->version < cluster_.version) return false;
  ClusterRecord expected = cluster_;
  expected.version = stored->version;
  if (serialize(*stored) != serialize(expected)) return false;
  if (auto valid = validate_cluster_version(stored->version, runtime_.get_supported_versions()); !valid) {
    runtime_.terminate_process(valid.error());
    return false;
  }
  if (stored->version > cluster_.version)
    STORYLOG_LOG(kInfo, "the upgrade to cluster_version={} is finalized", stored->version);
  cluster_.version = stored->version;
  apply_version();
  return true;
}

void VersionTracker::apply_version() {
  STORYLOG_CHECK(runtime_.get_supported_versions().contains(cluster_.version), "version={}", cluster_.version);
  runtime_.set_cluster_version(cluster_.version);
  if (store_ != nullptr) store_->set_cluster_version(cluster_.version);
}

void VersionTracker::report_versions(const GetVersionsRequest& request, const Responder<GetVersionsReply>& responder) {
  const auto send_reply = [this, responder] {
    GetVersionsReply reply{node_name_, STORYLOG_VERSION, cluster_.version, server_.count_client_connections()};
#ifdef STORYLOG_NEXT_RELEASE
    if (responder.get_permitted_version() >= NextReleaseRequest::kGate) reply.next_release_field = true;
#endif
    responder.send_reply(reply);
  };
  if (request.cluster_version <= cluster_.version || store_ == nullptr) return send_reply();
  // The guard of this read adopts the new record.
  store_->get_key(kClusterKey, scope_.bind([send_reply](const Result<std::optional<KeyValue>>&) { send_reply(); }));
}

}  // namespace storylog
