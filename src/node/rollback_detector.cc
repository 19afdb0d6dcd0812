#include "node/rollback_detector.h"

#include "core/logging.h"
#include "core/serialization.h"
#include "metadata/mirror/mirror_objects.h"
#include "storage/object_store/directory_object_store.h"

namespace storylog {
namespace {

constexpr Duration kWriteInterval = 5s;
constexpr Duration kSaveInterval = 1s;
constexpr double kBusyRevisionsPerSecond = 50;
constexpr uint64_t kIntervalsPerBusyWrite = 12;

}  // namespace

RollbackDetector::RollbackDetector(Runtime& runtime, GuardedStore& store, std::string directory,
                                   const NodeIdentity& identity, const ClusterRecord& cluster,
                                   std::function<void(const Error&)> on_violation,
                                   std::function<bool(const std::string&)> adopt_cluster_value)
    : runtime_(runtime),
      store_(store),
      file_system_(runtime.get_file_system()),
      directory_(std::move(directory)),
      role_(identity.role),
      worker_(runtime.create_worker_pool("witness", 1)),
      write_timer_(runtime, kWriteInterval, [this] { write_revision_marker(); }),
      save_timer_(runtime, kSaveInterval, [this] { start_saving_revisions(); }) {
  if (const Result<KnownRevisions> stored = read_known_revisions(file_system_, directory_)) {
    saved_revisions_ = *stored;
  } else if (stored.error().code != ErrorCode::kNotFound) {
    STORYLOG_LOG(kWarning, "relying on other nodes to detect an earlier rollback of etcd: {}", stored.error().message);
  }
  initial_write_revision_ = saved_revisions_.written;
  // The file lags by a second, but a mirror has each change before a coordinator acts on it.
  KnownRevisions revisions = saved_revisions_;
  const auto mirror = create_directory_object_store(file_system_, directory_, 0);
  if (const Result<Revision> mirrored = find_mirrored_revision(*mirror, cluster))
    revisions.observed = std::max(revisions.observed, *mirrored);
  store_.set_guard(
      {.cluster_key = kClusterKey,
       .cluster_value = serialize_versioned(cluster),
       .revision_marker_key = fmt::format("{}{}/{:016x}", kRevisionMarkerPrefix, identity.name, identity.disk),
       .rollback_key = kRolledBackKey,
       .revisions = revisions,
       .on_violation = std::move(on_violation),
       .adopt_cluster_value = std::move(adopt_cluster_value)});
}

RollbackDetector::~RollbackDetector() {
  worker_.reset();
  if (store_.get_known_revisions() != saved_revisions_) save_revisions(store_.get_known_revisions());
}

// Every write is a Raft commit. The other roles keep their interval, so they still detect any older copy, and a keeper
// cannot start before one node of the cluster runs.
void RollbackDetector::write_revision_marker() {
  // Nodes that wait for a coordinator would raise an outdated store's revision above the one that it has observed.
  if (store_.get_known_revisions().written == initial_write_revision_) return;
  if (role_ == NodeRole::kKeeper && is_store_busy_ && runtime_.generate_random() % kIntervalsPerBusyWrite != 0) return;
  store_.commit_transaction({}, [this](const Result<std::optional<Revision>>& revision) {
    if (!revision || !*revision) return;
    const MonotonicTime now = runtime_.get_monotonic_time();
    const std::chrono::duration<double> elapsed = now - std::exchange(last_write_time_, now);
    const Revision previous = std::exchange(last_write_revision_, **revision);
    is_store_busy_ = previous && static_cast<double>(last_write_revision_.value - previous.value) >
                                     kBusyRevisionsPerSecond * elapsed.count();
  });
}

void RollbackDetector::start_saving_revisions() {
  const KnownRevisions revisions = store_.get_known_revisions();
  if (is_saving_ || revisions == saved_revisions_) return;
  is_saving_ = true;
  worker_->compute_result([this, revisions] { return save_revisions(revisions); },
                          [this, revisions](bool is_saved) {
                            is_saving_ = false;
                            if (is_saved) saved_revisions_ = revisions;
                          });
}

bool RollbackDetector::save_revisions(const KnownRevisions& revisions) const {
  const Result<void> result = write_known_revisions(file_system_, directory_, revisions);
  if (!result) STORYLOG_LOG(kWarning, "cannot save the etcd revision: {}", result.error().message);
  return static_cast<bool>(result);
}

}  // namespace storylog
