#include "metadata/mirror/metadata_mirror.h"

#include "core/logging.h"
#include "metadata/cluster_record.h"
#include "metadata/mirror/key_classes.h"

namespace storylog {
namespace {

constexpr Duration kRetryDelay = 500ms;
constexpr Duration kMaxSnapshotAge = 5min;
constexpr Duration kAuditInterval = 1h;
constexpr uint64_t kObjectOverheadBytes = 32 * kKiB;  // Bounds the number of small objects after a snapshot.
constexpr uint64_t kMinChangeBytes = kMiB;            // Each offline command reads all changes after the last snapshot.
constexpr size_t kMaxWaiterCount = 16'384;

MirrorObject make_snapshot(KeyListing listing) {
  MirrorObject snapshot{.position = {.revision = listing.revision}, .is_verified = true};
  for (KeyValue& entry : listing.entries) {
    if (classify_key(entry.key) == KeyClass::kTransient) continue;
    const auto& [key, value] =
        *snapshot.values.emplace_hint(snapshot.values.end(), std::move(entry.key), std::move(entry.value));
    if (key != kClusterKey) continue;
    const Result<ClusterRecord> cluster = deserialize_versioned<ClusterRecord>(value);
    if (!cluster) continue;
    snapshot.position.generation = cluster->recoveries.size();
    snapshot.recovery = cluster->get_last_recovery();
  }
  return snapshot;
}

// Revisions are comparable only within one cluster and generation.
bool is_earlier_state(const MirrorObject& copy, const MirrorObject& current) {
  const auto decode_cluster = [](const MirrorObject& state) {
    return deserialize_versioned<ClusterRecord>(state.values.contains(kClusterKey) ? state.values.at(kClusterKey) : "");
  };
  const Result<ClusterRecord> copied = decode_cluster(copy);
  const Result<ClusterRecord> cluster = decode_cluster(current);
  return copied && cluster && copied->id == cluster->id && copied->recoveries == cluster->recoveries &&
         copy.position <= current.position;
}

// Gives `snapshot` the values that follow from `listing` and `changes`, which must lead from a revision before the
// listing's to the snapshot's. Returns whether they differ from its own.
bool correct_snapshot(MirrorObject& snapshot, KeyListing listing, const std::vector<MirrorObject>& changes) {
  const Revision listed_revision = listing.revision;
  MirrorObject expected = make_snapshot(std::move(listing));
  for (const MirrorObject& object : changes) {
    if (object.position.revision > listed_revision) expected.apply_changes(object);
  }
  snapshot.values.swap(expected.values);
  return snapshot.values != expected.values;
}

// Spreads the listings of mirrors that started together.
MonotonicTime draw_audit_time(Runtime& runtime) {
  return runtime.get_monotonic_time() + kAuditInterval / 2 +
         Duration(runtime.generate_random() % kAuditInterval.count());
}

}  // namespace

MetadataMirror::MetadataMirror(Runtime& runtime, MetadataStore& store, ObjectStore& destination, MirrorTiming timing,
                               ValueObserver on_value)
    : runtime_(runtime),
      store_(store),
      destination_(destination),
      timing_(timing),
      on_value_(std::move(on_value)),
      next_audit_time_(draw_audit_time(runtime)),
      timer_(runtime.create_timer()),
      workers_(runtime.create_worker_pool("mirror", 2)) {  // A snapshot does not delay the changes.
  workers_->compute_result([this] { return load_mirror(destination_); },
                           std::bind_front(&MetadataMirror::resume_copy, this));
}

void MetadataMirror::resume_copy(Result<std::optional<MirrorObject>> stored) {
  if (!stored || !*stored || (*stored)->is_truncated || !(*stored)->is_verified) return start_watcher({});
  const auto copy = std::make_shared<MirrorObject>(std::move(**stored));
  store_.list_keys(kClusterKey, scope_.bind([this, copy](const Result<KeyListing>& cluster) {
    if (!cluster || !is_earlier_state(*copy, make_snapshot(*cluster))) return start_watcher({});
    // The process that wrote those objects may have ended before they were durable.
    replace_copy(std::move(*copy));
    start_watcher(pending_.position.revision);
  }));
}

void MetadataMirror::start_watcher(Revision known_revision) {
  watcher_.emplace(runtime_, store_, "",
                   PrefixWatcher::Handlers{.on_listing = std::bind_front(&MetadataMirror::handle_listing, this),
                                           .on_changes = std::bind_front(&MetadataMirror::handle_changes, this)},
                   known_revision);
}

void MetadataMirror::wait_for_revision(Revision revision, bool is_urgent, Callback<void> callback) {
  if (revision <= durable_revision_ || waiters_.size() >= kMaxWaiterCount) {
    Result<void> result;
    if (revision > durable_revision_)
      result = make_error(ErrorCode::kUnavailable, "the metadata mirror is stuck at revision={}", durable_revision_);
    return runtime_.post_task(scope_.bind(std::bind_front(std::move(callback), result)));
  }
  waiters_.emplace(revision, Waiter{is_urgent, std::move(callback)});
  if (is_urgent && write_time_) schedule_write(0s);
}

Result<MirrorObject> MetadataMirror::list_written_keys(const std::string& prefix) const {
  if (!last_snapshot_ || is_writing_snapshot_)
    return Error{ErrorCode::kUnavailable, "the metadata mirror is writing a snapshot"};
  MirrorObject listing;
  const auto apply_object = [&](const MirrorObject& object) {
    listing.position = object.position;
    for (const std::string& key : object.deleted_keys) listing.values.erase(key);
    for (auto entry = object.values.lower_bound(prefix);
         entry != object.values.end() && entry->first.starts_with(prefix); ++entry)
      listing.values[entry->first] = entry->second;
  };
  apply_object(*last_snapshot_);
  std::ranges::for_each(later_changes_, apply_object);
  return listing;
}

bool MetadataMirror::is_current(Revision revision, Duration max_write_duration) const {
  const bool is_write_overdue = is_writing_ && runtime_.get_monotonic_time() - write_start_time_ > max_write_duration;
  return last_snapshot_ && status_ && !is_write_overdue && pending_.position.revision >= revision;
}

void MetadataMirror::replace_copy(MirrorObject snapshot) {
  pending_ = std::move(snapshot);
  schedule_write(0s);
  if (!on_value_) return;
  for (const auto& [key, value] : pending_.values) on_value_(key, value);
}

void MetadataMirror::handle_listing(KeyListing listing) {
  has_read_store_ = true;
  replace_copy(make_snapshot(std::move(listing)));
}

void MetadataMirror::handle_changes(const std::vector<KeyChange>& changes) {
  has_read_store_ = true;
  for (const KeyChange& change : changes) {
    pending_.position.revision = change.revision;
    const KeyClass key_class = classify_key(change.key);
    if (key_class == KeyClass::kTransient) continue;
    pending_.set_value(change.key, change.value);
    if (on_value_ && change.value) on_value_(change.key, *change.value);
    schedule_write(key_class == KeyClass::kUrgent ? timing_.urgent_delay : timing_.deferred_delay);
  }
  advance_state();
}

void MetadataMirror::schedule_write(Duration delay) {
  const MonotonicTime time = runtime_.get_monotonic_time() + (status_ ? delay : kRetryDelay);
  if (write_time_ && *write_time_ <= time) return;
  write_time_ = time;
  timer_->start(time - runtime_.get_monotonic_time(), [this] { write_pending_object(); });
}

// Changes of transient keys advance the durable revision without a write.
void MetadataMirror::advance_state() {
  if (!write_time_ && !is_writing_) durable_revision_ = pending_.position.revision;
  while (!waiters_.empty() && waiters_.begin()->first <= durable_revision_) {
    waiters_.extract(waiters_.begin()).mapped().callback({});
  }
  const auto is_urgent = [](const auto& entry) { return entry.second.is_urgent; };
  if (write_time_ && std::ranges::any_of(waiters_, is_urgent)) schedule_write(0s);
}

void MetadataMirror::write_pending_object() {
  if (is_writing_ || !write_time_ || *write_time_ > runtime_.get_monotonic_time()) return;
  is_writing_ = true;
  write_start_time_ = runtime_.get_monotonic_time();
  write_time_.reset();
  pending_.deferred_delay = timing_.deferred_delay;
  const auto object = std::make_shared<MirrorObject>(std::exchange(
      pending_,
      {.position = pending_.position, .base_revision = pending_.position.revision, .recovery = pending_.recovery}));
  workers_->compute_result(
      [this, object] { return write_mirror_object(destination_, *object); },
      [this, object](const Result<ObjectInfo>& written) { finish_write(std::move(*object), written); });
}

void MetadataMirror::finish_write(MirrorObject object, const Result<ObjectInfo>& written) {
  is_writing_ = false;
  if (!written) {
    if (status_) STORYLOG_LOG(kWarning, "cannot write a copy of the metadata: {}", written.error().message);
    status_ = written.error();
    if (pending_.base_revision) {
      object.apply_changes(pending_);
      pending_ = std::move(object);
    }
    write_time_.reset();
    schedule_write(kRetryDelay);
    for (const auto& [revision, waiter] : std::exchange(waiters_, {})) waiter.callback(status_);
    return;
  }
  status_ = {};
  durable_revision_ = object.position.revision;
  if (object.base_revision) {
    STORYLOG_CHECK(!snapshots_.empty(), "the changes after revision={} follow no snapshot", object.base_revision);
    change_bytes_ += written->size_bytes + kObjectOverheadBytes;
    required_objects_.push_back(*written);
    later_changes_.push_back(std::move(object));
    start_audit_if_due();
    write_snapshot_if_due();
  } else {
    last_snapshot_ = std::make_shared<MirrorObject>(std::move(object));
    later_changes_.clear();
    record_snapshot(*written);
  }
  advance_state();
  write_pending_object();
}

void MetadataMirror::start_audit_if_due() {
  if (runtime_.get_monotonic_time() < next_audit_time_) return;
  next_audit_time_ = MonotonicTime::max();
  store_.list_keys("", scope_.bind([this](Result<KeyListing> listing) {
    if (listing) {
      audit_listing_ = std::make_shared<KeyListing>(std::move(*listing));
    } else {
      next_audit_time_ = runtime_.get_monotonic_time() + kMaxSnapshotAge;
    }
  }));
}

void MetadataMirror::write_snapshot_if_due() {
  if (is_writing_snapshot_) return;
  std::shared_ptr<KeyListing> listing;
  if (audit_listing_ && audit_listing_->revision <= durable_revision_) {
    listing = std::exchange(audit_listing_, nullptr);
    // A newer snapshot no longer has the changes since the listing.
    if (listing->revision < last_snapshot_->position.revision) listing.reset();
    next_audit_time_ = listing ? draw_audit_time(runtime_) : runtime_.get_monotonic_time() + kMaxSnapshotAge;
  }
  const Snapshot& last = snapshots_.back();
  const bool is_due = listing || change_bytes_ >= std::max(kMinChangeBytes, last.object.size_bytes) ||
                      runtime_.get_monotonic_time() - last.write_time >= kMaxSnapshotAge;
  if (!is_due) return;
  is_writing_snapshot_ = true;
  workers_->compute_result(
      [this, listing = std::move(listing), snapshot = last_snapshot_,
       later_changes = std::exchange(later_changes_, {})] {
        for (const MirrorObject& changes : later_changes) snapshot->apply_changes(changes);
        if (listing && correct_snapshot(*snapshot, {listing->revision, std::move(listing->entries)}, later_changes)) {
          STORYLOG_LOG(kError,
                       "corrected the metadata mirror, which differed from etcd at revision={}; restart this node to "
                       "reload its caches",
                       listing->revision);
        }
        return write_mirror_object(destination_, *snapshot);
      },
      [this](const Result<ObjectInfo>& written) {
        is_writing_snapshot_ = false;
        if (written) record_snapshot(*written);
      });
}

void MetadataMirror::record_snapshot(const ObjectInfo& object) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  std::optional<ObjectInfo> settled;
  for (; !snapshots_.empty() && now - snapshots_.front().write_time >= timing_.grace_period; snapshots_.pop_front()) {
    settled = snapshots_.front().object;
  }
  snapshots_.push_back({object, now});
  // Keys sort by position.
  std::erase_if(required_objects_, [&](const ObjectInfo& required) { return required.key <= object.key; });
  required_objects_.push_back(object);
  change_bytes_ = 0;
  // The next snapshot repeats a failed deletion.
  if (!settled || std::exchange(is_deleting_, true)) return;
  workers_->submit_job([this, settled] { std::ignore = delete_superseded_objects(destination_, *settled); },
                       [this] { is_deleting_ = false; });
}

}  // namespace storylog
