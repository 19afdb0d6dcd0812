#include "merger/maintenance/metadata_archiver.h"

#include "core/logging.h"
#include "metadata/records.h"

namespace storylog {
namespace {

constexpr Duration kProbeInterval = 2s;
// An S3 server may answer for a torn object with the same errors as in an outage.
constexpr size_t kMaxFailureCount = 3;

struct FailedProbe {
  std::string key;
  ErrorCode code;
};

// Probes the newest objects in every pass, and each older one in every fifth. Blocks.
std::optional<FailedProbe> find_unreadable_object(ObjectStore& store, const std::vector<ObjectInfo>& objects,
                                                  size_t pass_index) {
  constexpr size_t kNewestObjectCount = 8;
  constexpr size_t kPassCount = 5;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (index + kNewestObjectCount < objects.size() && index % kPassCount != pass_index % kPassCount) continue;
    const Result<void> probed = probe_object(store, {{}, objects[index].key, objects[index].size_bytes});
    if (!probed) return FailedProbe{objects[index].key, probed.error().code};
  }
  return std::nullopt;
}

// The tables of the segment files make up for the delay of the catalog. A recovery may ignore an object that neither a
// mirror nor an upload copy vouches for, so the mirror must name each object well before its copies are deleted.
MirrorTiming make_mirror_timing(Duration archive_grace) {
  return {.urgent_delay = 100ms,
          .deferred_delay = std::clamp<Duration>(archive_grace / 4, 100ms, 30s),
          .grace_period = 5min};
}

}  // namespace

MetadataArchiver::MetadataArchiver(Tiers& tiers)
    : tiers_(tiers),
      timer_(tiers.runtime, 100ms,
             [this] {
               check_for_takeover();
               check_mirror_objects();
               update_mirror();
             }),
      worker_(tiers.runtime.create_worker_pool("takeover-check", 1)) {
  tiers.health->add_check([this](Problems& problems) {
    if (mirror_) mirror_->report_problems(problems);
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
      [store = tiers_.archive_store, objects = mirror_->get_required_objects(), pass_index = probe_pass_count_++] {
        return find_unreadable_object(*store, objects, pass_index);
      },
      [this](const std::optional<FailedProbe>& failure) {
        next_probe_time_ = tiers_.get_monotonic_time() + kProbeInterval;
        has_lost_object_ = failure && (failure->code == ErrorCode::kNotFound || failure->code == ErrorCode::kDataLoss ||
                                       ++failure_counts_[failure->key] >= kMaxFailureCount);
        if (has_lost_object_) STORYLOG_LOG(kWarning, "the archive has lost a metadata object; writing a new snapshot");
      });
}

// A mirror that has ended in an outage starts over with a snapshot, which replaces whatever the archive has lost.
void MetadataArchiver::update_mirror() {
  const bool is_responsible = tiers_.directory.is_assigned_to_self(0) && tiers_.archive.get_status();
  if (is_responsible && !mirror_) {
    has_lost_object_ = false;
    failure_counts_.clear();
    mirror_.emplace(tiers_.runtime, tiers_.metadata, *tiers_.archive_store,
                    make_mirror_timing(tiers_.options.archive_grace));
  }
  // Destruction would block the event loop until the writes have ended.
  if ((!is_responsible || has_lost_object_) && mirror_ && mirror_->is_idle()) mirror_.reset();
}

}  // namespace storylog
