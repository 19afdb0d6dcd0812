#include "merger/maintenance/metadata_archiver.h"

#include "clock/saved_time.h"
#include "core/logging.h"
#include "metadata/records.h"
#include "schema/merger_messages.h"
#include "schema/mirror_messages.h"

namespace storylog {
namespace {

constexpr Duration kProbeInterval = 2s;
// An S3 server may answer for a torn object with the same errors as in an outage.
constexpr size_t kMaxFailureCount = 3;
constexpr Duration kPollInterval = 1s;
constexpr Duration kMaxMirrorLag = 2s;
// For each preceding live merger. It exceeds kPollInterval, so that a takeover is reported before the next one is due.
constexpr Duration kTakeoverDelay = 3s;
constexpr Duration kMinReportedLag = 10s;
constexpr Duration kMaxLoadDuration = 10min;
constexpr Duration kMaxStoreSilence = 5s;  // A merger that etcd does not answer cannot be loading.

struct FailedProbe {
  std::string key;
  ErrorCode code;
};

// Probes the newest objects in every pass, and each older one in every fifth. Starts with the object whose probe has
// failed last, so that its failures add up. Blocks.
std::optional<FailedProbe> find_unreadable_object(ObjectStore& store, const std::vector<ObjectInfo>& objects,
                                                  size_t pass_index, const std::string& failed_key) {
  constexpr size_t kNewestObjectCount = 8;
  constexpr size_t kPassCount = 5;
  if (const auto failed = std::ranges::find(objects, failed_key, &ObjectInfo::key); failed != objects.end()) {
    if (const Result<void> probed = probe_object(store, {{}, failed->key, failed->size_bytes}); !probed)
      return FailedProbe{failed_key, probed.error().code};
  }
  for (size_t index = 0; index < objects.size(); ++index) {
    if (index + kNewestObjectCount < objects.size() && index % kPassCount != pass_index % kPassCount) continue;
    const Result<void> probed = probe_object(store, {{}, objects[index].key, objects[index].size_bytes});
    if (!probed) return FailedProbe{objects[index].key, probed.error().code};
  }
  return std::nullopt;
}

// The tables of the segment files make up for the delay of the catalog. A recovery must verify each object that no
// mirror names, so the delay is well below the grace period.
MirrorTiming make_mirror_timing(Duration archive_grace) {
  return {.urgent_delay = 100ms,
          .deferred_delay = std::clamp<Duration>(archive_grace / 4, 100ms, 30s),
          // MirrorBarrier needs a snapshot that outlasts its wait.
          .grace_period = std::max<Duration>(5min, 2 * archive_grace)};
}

}  // namespace

MetadataArchiver::MetadataArchiver(Tiers& tiers)
    : tiers_(tiers),
      standby_start_time_(tiers.get_monotonic_time()),
      lag_start_time_(tiers.get_monotonic_time()),
      timer_(tiers.runtime, 100ms,
             [this] {
               check_for_takeover();
               check_mirror_objects();
               poll_predecessor();
               update_mirror();
             }),
      worker_(tiers.runtime.create_worker_pool("takeover-check", 1)) {
  tiers.server.register_handler<GetArchiveMirrorStateRequest>(
      [this](GetArchiveMirrorStateRequest, const Responder<GetArchiveMirrorStateReply>& responder) {
        responder.send_reply({is_predecessor_loading_ || is_loading()});
      });
  tiers.health->add_check([this](Problems& problems) {
    if (mirror_) mirror_->report_problems(problems);
    if (tiers_.get_monotonic_time() - lag_start_time_ < kMinReportedLag) return;
    problems.push_back(fmt::format(
        "has not kept the archive's copy of the metadata current for over {}; check its access to etcd and the archive",
        kMinReportedLag));
  });
}

bool MetadataArchiver::is_responsible() const {
  return (is_standby_active_ || tiers_.directory.is_assigned_to_self(0)) && tiers_.archive.get_status();
}

bool MetadataArchiver::is_metadata_mirrored() const {
  return is_mirrored_by_predecessor_ || tiers_.get_monotonic_time() < current_until_;
}

bool MetadataArchiver::is_loading() const {
  const MonotonicTime now = tiers_.get_monotonic_time();
  return mirror_ && mirror_->is_loading() && tiers_.archive.get_status() && now < load_deadline_ &&
         now < store_reply_time_ + kMaxStoreSilence;
}

void MetadataArchiver::poll_predecessor() {
  if (!tiers_.archive.is_configured() || tiers_.get_monotonic_time() < next_poll_time_) return;
  next_poll_time_ = MonotonicTime::max();
  const NodeRecord* predecessor = nullptr;
  Duration takeover_delay{};
  for (const NodeStatus& merger : tiers_.directory.get_mergers()) {
    if (merger.node.disk == tiers_.self.disk) break;
    if (!merger.is_live) continue;
    predecessor = &merger.node;
    takeover_delay += kTakeoverDelay;
  }
  if (predecessor == nullptr || !tiers_.directory.is_live(tiers_.self.disk)) {
    is_mirrored_by_predecessor_ = is_predecessor_loading_ = is_standby_active_ = false;
    standby_start_time_ = tiers_.get_monotonic_time();
    return check_mirror_progress(Duration::max());
  }
  const auto on_state = [this, takeover_delay](const Result<GetArchiveMirrorStateReply>& state) {
    is_predecessor_loading_ = state && state->is_loading;
    if (is_predecessor_loading_) standby_start_time_ = tiers_.get_monotonic_time();
    check_mirror_progress(takeover_delay);
  };
  const auto on_reply = [this, on_state, address = predecessor->address](const Result<MergerStatus>& status) {
    is_mirrored_by_predecessor_ = status && status->is_metadata_mirrored;
    if (is_mirrored_by_predecessor_) {
      is_standby_active_ = false;
      standby_start_time_ = tiers_.get_monotonic_time();
    }
    if (!status || is_mirrored_by_predecessor_) return on_state(GetArchiveMirrorStateReply());
    tiers_.get_rpc_client().call(address, GetArchiveMirrorStateRequest{}, kPollInterval, on_state);
  };
  tiers_.get_rpc_client().call(predecessor->address, GetMergerStatusRequest{}, kPollInterval, on_reply);
}

// The coordinators rewrite kSavedTimeKey periodically, so its revision also reveals a watch that has stalled.
// The takeover delay restarts while this merger lacks etcd or the archive, so the end of an outage starts no standby.
void MetadataArchiver::check_mirror_progress(Duration takeover_delay) {
  if (is_mirrored_by_predecessor_) {
    next_poll_time_ = tiers_.get_monotonic_time() + kPollInterval;
    return;
  }
  tiers_.metadata.get_key(kSavedTimeKey, [this, takeover_delay](const Result<std::optional<KeyValue>>& entry) {
    const MonotonicTime now = tiers_.get_monotonic_time();
    next_poll_time_ = now + kPollInterval;
    if (!entry || !tiers_.archive.get_status()) {
      standby_start_time_ = now;
      return;
    }
    store_reply_time_ = now;
    if (now - standby_start_time_ >= takeover_delay && !std::exchange(is_standby_active_, true))
      STORYLOG_LOG(kInfo,
                   "mirroring the metadata to the archive, because no preceding merger reports a current mirror");
    if (mirror_ && mirror_->is_current(expected_revision_, kMaxMirrorLag)) {
      lag_start_time_ = now;
      current_until_ = now + kMaxMirrorLag;
    }
    if (*entry) expected_revision_ = (*entry)->revision;
  });
}

// The interval is that of the garbage collection, whose deletions are the danger.
void MetadataArchiver::check_for_takeover() {
  if (!tiers_.archive.get_status() || tiers_.get_monotonic_time() < next_check_time_ ||
      std::exchange(is_checking_, true))
    return;
  if (!last_recovery_) {
    return read_record<ClusterRecord>(tiers_.metadata, kClusterKey, [this](const auto& stored) {
      is_checking_ = false;
      if (!stored || !stored->record) return;
      last_recovery_ = stored->record->recoveries.empty() ? RecoveryId() : stored->record->recoveries.back();
    });
  }
  const std::string key = make_superseded_marker_key(*last_recovery_);
  worker_->compute_result(
      [this, key] { return tiers_.archive_store->read_object(key, 0, 1); },
      [this, key](const Result<std::string>& marker) {
        is_checking_ = false;
        next_check_time_ = tiers_.get_monotonic_time() + tiers_.options.collect_interval / 2;
        if (!marker) return;
        tiers_.runtime.terminate_process(make_error(
            ErrorCode::kInvalidArgument,
            "the archive has the object {}: `storylog recover` has given it to another etcd than this node's", key));
      });
}

void MetadataArchiver::check_mirror_objects() {
  if (!mirror_ || has_lost_object_ || tiers_.get_monotonic_time() < next_probe_time_) return;
  next_probe_time_ = MonotonicTime::max();
  worker_->compute_result(
      [store = tiers_.archive_store, objects = mirror_->get_required_objects(), pass_index = probe_pass_count_++,
       failed_key = failed_key_] { return find_unreadable_object(*store, objects, pass_index, failed_key); },
      [this](const std::optional<FailedProbe>& failure) {
        next_probe_time_ = tiers_.get_monotonic_time() + kProbeInterval;
        failed_key_ = failure ? failure->key : "";
        has_lost_object_ = failure && (failure->code == ErrorCode::kNotFound || failure->code == ErrorCode::kDataLoss ||
                                       ++failure_counts_[failure->key] >= kMaxFailureCount);
        if (has_lost_object_) STORYLOG_LOG(kWarning, "the archive has lost a metadata object; writing a new snapshot");
      });
}

// A mirror that has ended in an outage starts over with a snapshot, which replaces whatever the archive has lost.
void MetadataArchiver::update_mirror() {
  if (!is_responsible()) lag_start_time_ = tiers_.get_monotonic_time();
  if (is_responsible() && !mirror_) {
    has_lost_object_ = false;
    failure_counts_.clear();
    load_deadline_ = tiers_.get_monotonic_time() + kMaxLoadDuration;
    mirror_.emplace(tiers_.runtime, tiers_.metadata, *tiers_.archive_store,
                    make_mirror_timing(tiers_.options.archive_grace));
  }
  // Destruction would block the event loop until the writes have ended.
  if ((!is_responsible() || has_lost_object_) && mirror_ && mirror_->is_idle()) mirror_.reset();
}

}  // namespace storylog
