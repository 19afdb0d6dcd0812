#include "merger/read/loss_monitor.h"

#include "metadata/cluster_record.h"

namespace storylog {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLeaseDuration = 3s;
constexpr Duration kMaxFetchAge = 2s;  // Without a lease.
constexpr Duration kRecordReadTimeout = 1s;
constexpr Duration kMaxLossDelay = 1min;  // From a request that precedes a loss to the catalog's update.

constexpr auto kIgnoreResult = [](const auto& /*result*/) {};

void read_cluster_key(MetadataStore& metadata, const Callback<KeyValue>& callback) {
  metadata.get_key(kClusterKey, [callback](const Result<std::optional<KeyValue>>& entry) {
    if (!entry) return callback(entry.error());
    *entry ? callback(**entry) : callback(Error{ErrorCode::kUnavailable, "etcd holds no cluster"});
  });
}

}  // namespace

LossMonitor::LossMonitor(Tiers& tiers)
    : tiers_(tiers), poll_timer_(tiers.runtime, kPollInterval, [this] {
        poll_revision(kIgnoreResult);
        resolve_overdue_losses();
      }) {
  tiers.server.register_handler<RefreshCatalogRecordRequest>(std::bind_front(&LossMonitor::refresh_record, this));
  poll_revision(kIgnoreResult);
}

// A mirror may lack the loss, so its record proves nothing.
void LossMonitor::refresh_record(const RefreshCatalogRecordRequest& request, const Responder<EmptyReply>& responder) {
  tiers_.catalog.read_record(request.story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return responder.send_error(record.error());
    if (record_observer_) record_observer_(request.story, **record);
    if (request.precedes_loss)
      pending_losses_[request.story] = {(*record)->abandonment_count, get_monotonic_time() + kMaxLossDelay};
    // A scan may have started with the previous record after the last poll.
    if ((*record)->abandonment_count > 0) change_time_ = get_monotonic_time();
    poll_revision([responder](const Result<void>& polled) {
      polled ? responder.send_reply({}) : responder.send_error(polled.error());
    });
  });
}

void LossMonitor::resolve_overdue_losses() {
  if (!has_lease()) return;
  for (const auto& [story, loss] : pending_losses_) {
    if (get_monotonic_time() < loss.deadline) continue;
    const auto on_read = [this, story = story, deadline = loss.deadline](const Result<CatalogRecordPointer>& record) {
      const auto pending = pending_losses_.find(story);
      if (record && pending != pending_losses_.end() && pending->second.deadline == deadline)
        pending_losses_.erase(pending);
    };
    tiers_.catalog.read_record(story, Freshness::kCurrent, on_read);
  }
}

Result<void> LossMonitor::check_no_pending_loss(StoryId story) {
  const auto pending = pending_losses_.find(story);
  if (pending == pending_losses_.end()) return {};
  const CatalogRecordPointer record = tiers_.catalog.find_newest_record(story);
  if (record && record->abandonment_count > pending->second.abandonment_count) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the merger cannot read from etcd whether `story accept-loss` has given up events of story {}",
                    story);
}

void LossMonitor::poll_revision(const Callback<void>& callback) {
  const MonotonicTime lease_end = get_monotonic_time() + kLeaseDuration;
  read_cluster_key(tiers_.metadata, [=, this](const Result<KeyValue>& entry) {
    if (!entry) return callback(entry.error());
    if (entry->revision > revision_) {
      const bool is_startup = revision_ == Revision() && tiers_.catalog.get_highest_revision() == Revision() &&
                              get_monotonic_time() < start_time_ + kPollInterval;
      if (!is_startup) change_time_ = get_monotonic_time();
      revision_ = entry->revision;
    }
    lease_end_ = std::max(lease_end_, lease_end);
    callback({});
  });
}

// If the condition fails, another write has changed the revision since the read, which has the same effect.
void LossMonitor::revoke_leases(const Callback<Revision>& callback) {
  read_cluster_key(tiers_.metadata, [=, this](const Result<KeyValue>& entry) {
    if (!entry) return callback(entry.error());
    tiers_.metadata.commit_transaction(
        {.conditions = {{kClusterKey, entry->revision}}, .writes = {{kClusterKey, entry->value}}},
        [=, this](const Result<std::optional<Revision>>& committed) {
          if (!committed) return callback(committed.error());
          if (*committed) return callback(**committed);
          read_cluster_key(tiers_.metadata, [callback](const Result<KeyValue>& changed) {
            changed ? callback(changed->revision) : callback(changed.error());
          });
        });
  });
}

bool LossMonitor::is_record_confirmed(StoryId story) {
  if (!has_lease() || !check_no_pending_loss(story)) return false;
  if (!change_time_) return true;
  const Revision* revision = confirmed_revisions_.find(story);
  return revision != nullptr && *revision == revision_;
}

void LossMonitor::confirm_record(StoryId story, std::function<void(bool)> callback) {
  if (!has_lease()) return callback(false);
  record_reads_.join_request({story, revision_}, std::bind_front(&LossMonitor::read_record, this, story, revision_),
                             [callback = std::move(callback)](const Result<bool>& is_read) { callback(*is_read); });
}

// A mirror is no substitute, because it may lack the loss.
void LossMonitor::read_record(StoryId story, Revision revision, const Callback<bool>& callback) {
  const auto pending_callback = std::make_shared<Callback<bool>>(callback);
  const auto finish_read = [pending_callback](bool is_read) {
    if (*pending_callback) std::exchange(*pending_callback, {})(is_read);
  };
  const std::shared_ptr<Timer> timer = tiers_.runtime.create_timer();
  timer->start(kRecordReadTimeout, [finish_read] { finish_read(false); });
  tiers_.catalog.read_record(story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
    timer->cancel();
    if (record && revision == revision_) confirmed_revisions_.insert(story, revision);
    finish_read(record.has_value());
  });
}

MonotonicTime LossMonitor::get_min_fetch_time() const {
  const MonotonicTime change_time = change_time_.value_or(MonotonicTime::min());
  return has_lease() ? change_time : std::max(change_time, get_monotonic_time() - kMaxFetchAge);
}

}  // namespace storylog
