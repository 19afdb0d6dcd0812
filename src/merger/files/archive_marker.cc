#include "merger/files/archive_marker.h"

#include "core/logging.h"

namespace storylog {
namespace {

constexpr const char* kMarkerPrefix = "markers/";
// Lets a merger that has seen the marker restore it first.
constexpr int kMinOrphanedCheckCount = 10;
constexpr Duration kUnconfirmedCheckInterval = 10s;
constexpr std::string_view kMarkerContent = "storylog archive\n";

Result<void> verify_marker(ObjectStore& store, const std::string& marker_key) {
  const Result<std::string> content = store.read_object(marker_key, 0, kMarkerContent.size());
  // Only the name is evidence, so a truncated marker counts too.
  if (content || content.error().code == ErrorCode::kDataLoss) return {};
  if (content.error().code != ErrorCode::kNotFound) return content.error();
  return make_error(ErrorCode::kUnavailable,
                    "the cluster's marker object {} is missing; all mergers must share one directory or bucket",
                    marker_key);
}

struct MarkerState {
  Result<void> status;
  bool is_complete = false;  // Every location has its own marker too.
  bool is_mounted = false;
};

}  // namespace

ArchiveMarker::ArchiveMarker(Runtime& runtime, MetadataStore& metadata, ObjectStore* store, DiskId self,
                             Duration grace_period)
    : runtime_(runtime),
      metadata_(metadata),
      store_(store),
      self_(self),
      grace_period_(grace_period),
      status_(Error{ErrorCode::kUnavailable,
                    store != nullptr ? "the archive is not verified yet" : "this merger has no archive configured"}),
      check_timer_(runtime, 500ms, [this] { start_check(); }),
      pool_(runtime.create_worker_pool("archive-marker", 1)) {
  start_check();
}

bool ArchiveMarker::is_confirmation_due() const {
  return is_unconfirmed() && runtime_.get_monotonic_time() - grace_start_ >= grace_period_;
}

void ArchiveMarker::start_check() {
  // Only a merger that has seen the marker can restore it, and that one's own requests succeed without it.
  if (is_unconfirmed() && runtime_.get_monotonic_time() >= last_check_time_ + kUnconfirmedCheckInterval)
    request_check();
  if (store_ == nullptr || !(needs_check_ || is_confirmation_due()) || std::exchange(is_checking_, true)) return;
  needs_check_ = false;
  last_check_time_ = runtime_.get_monotonic_time();
  if (stored_.record && !is_unconfirmed()) return verify_markers(false);
  read_record<ArchiveRecord>(metadata_, kArchiveKey, [this](const Result<Stored>& stored) {
    accept_record(stored);
    if (stored_.record) return verify_markers(stored && is_unconfirmed());
    stored ? write_markers(generate_marker_key()) : set_status(stored.error());
  });
}

void ArchiveMarker::accept_record(const Result<Stored>& stored) {
  if (!stored || !stored->record || stored->revision == stored_.revision) return;
  stored_ = *stored;
  grace_start_ = runtime_.get_monotonic_time();
}

// The name is random, so mergers that race with separate directories do not each find a marker.
std::string ArchiveMarker::generate_marker_key() {
  return fmt::format("{}{:016x}", kMarkerPrefix, runtime_.generate_random());
}

// Even a put that fails can expose the markers to a power loss, so every merger's grace period must restart first.
void ArchiveMarker::restore_markers(const std::string& marker_key, const Result<void>& status) {
  const ArchiveRecord record{marker_key, self_};
  Transaction transaction{.conditions = {{kArchiveKey, stored_.revision}},
                          .writes = {{kArchiveKey, serialize_versioned(record)}}};
  metadata_.commit_transaction(std::move(transaction), [=, this](const Result<std::optional<Revision>>& revision) {
    needs_check_ = !revision || !*revision;
    if (needs_check_) return set_status(status);
    accept_record(Stored{record, **revision});
    write_markers(marker_key);
  });
}

void ArchiveMarker::write_markers(const std::string& marker_key) {
  const auto write_objects = [this, marker_key] {
    const Result<void> initialized = store_->initialize_store();
    return initialized ? store_->put_object(marker_key, kMarkerContent) : initialized;
  };
  pool_->compute_result(write_objects, [this, marker_key](const Result<void>& written) {
    grace_start_ = runtime_.get_monotonic_time();
    written ? replace_record({marker_key, self_}) : set_status(written);
  });
}

void ArchiveMarker::verify_markers(bool may_update) {
  const bool is_due = is_confirmation_due();
  const auto inspect_store = [this, may_update, marker_key = stored_.record->marker_key] {
    MarkerState state{verify_marker(*store_, marker_key)};
    state.is_complete = state.status && (!may_update || store_->list_objects(kMarkerPrefix));
    state.is_mounted = may_update && store_->check_mounted();
    return state;
  };
  pool_->compute_result(inspect_store, [this, may_update, is_due](const MarkerState& state) {
    const ArchiveRecord& record = *stored_.record;
    if (state.status) seen_marker_key_ = record.marker_key;
    if (!state.is_complete) grace_start_ = runtime_.get_monotonic_time();
    if (may_update && state.is_complete && is_due) return replace_record({record.marker_key});
    const bool knows_location = seen_marker_key_ == record.marker_key || (self_ && record.unconfirmed_writer == self_);
    const bool may_restore = !state.is_complete && state.is_mounted;
    if (may_restore && knows_location) return restore_markers(record.marker_key, state.status);
    const auto finish_check = [this, status = state.status](bool is_orphaned) {
      orphaned_check_count_ = is_orphaned ? orphaned_check_count_ + 1 : 0;
      if (orphaned_check_count_ >= kMinOrphanedCheckCount) return restore_markers(generate_marker_key(), status);
      set_status(status);
    };
    may_restore && !state.status ? check_disk_removed_(*record.unconfirmed_writer, finish_check) : finish_check(false);
  });
}

void ArchiveMarker::replace_record(const ArchiveRecord& replacement) {
  Transaction transaction{.conditions = {{kArchiveKey, stored_.revision}},
                          .writes = {{kArchiveKey, serialize_versioned(replacement)}}};
  const auto on_read = [this](const Result<Stored>& stored) {
    accept_record(stored);
    if (stored_.record) return verify_markers(false);
    set_status(stored ? Error{ErrorCode::kUnavailable, "its marker is not registered yet"} : stored.error());
  };
  metadata_.commit_transaction(std::move(transaction), [this, on_read](const auto& /*revision*/) {
    read_record<ArchiveRecord>(metadata_, kArchiveKey, on_read);
  });
}

void ArchiveMarker::set_status(Result<void> status) {
  if (!status) status = make_error(ErrorCode::kUnavailable, "the archive is unavailable: {}", status.error().message);
  if (status && !status_) STORYLOG_LOG(kInfo, "the archive is available");
  if (!status && (status_ || status_.error().message != status.error().message)) {
    STORYLOG_LOG(kError, "{}", status.error().message);
  }
  status_ = std::move(status);
  needs_check_ |= !status_;
  is_checking_ = false;
}

}  // namespace storylog
