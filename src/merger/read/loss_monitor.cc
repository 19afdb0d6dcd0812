#include "merger/read/loss_monitor.h"

#include "merger/read/record_refresher.h"
#include "metadata/cluster_record.h"
#include "runtime/concurrent_loop.h"
#include "schema/catalog_refresh_messages.h"

namespace storylog {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLeaseDuration = 3s;
constexpr Duration kLeaseExpiryDelay = kLeaseDuration + 100ms;  // Allows for clocks with different rates.
// Without a lease. An announcement waits longer than this for a silent merger, so a fetch may take the difference.
constexpr Duration kMaxFetchAge = 2s;
constexpr Duration kRecordReadTimeout = 1s;

constexpr auto kIgnoreResult = [](const auto& /*result*/) {};

void read_cluster_key(MetadataStore& metadata, const Callback<KeyValue>& callback) {
  metadata.get_key(kClusterKey, [callback](const Result<std::optional<KeyValue>>& entry) {
    if (!entry) return callback(entry.error());
    *entry ? callback(**entry) : callback(Error{ErrorCode::kUnavailable, "etcd holds no cluster"});
  });
}

}  // namespace

LossMonitor::LossMonitor(Tiers& tiers)
    : tiers_(tiers), poll_timer_(tiers.runtime, kPollInterval, [this] { poll_revision(kIgnoreResult); }) {
  tiers.server.register_handler<RefreshCatalogRecordRequest>(
      [this](const RefreshCatalogRecordRequest& request, const Responder<EmptyReply>& responder) {
        refresh_catalog_record(tiers_, request.story, kIgnoreResult);  // This also works without etcd.
        poll_revision([responder](const Result<void>& polled) {
          polled ? responder.send_reply({}) : responder.send_error(polled.error());
        });
      });
  poll_revision(kIgnoreResult);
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
void LossMonitor::announce_loss(StoryId story, const Callback<void>& callback) {
  read_cluster_key(tiers_.metadata, [=, this](const Result<KeyValue>& entry) {
    if (!entry) return callback(entry.error());
    tiers_.metadata.commit_transaction(
        {.conditions = {{kClusterKey, entry->revision}}, .writes = {{kClusterKey, entry->value}}},
        [=, this](const Result<std::optional<Revision>>& committed) {
          committed ? wait_for_mergers(story, callback) : callback(committed.error());
        });
  });
}

void LossMonitor::wait_for_mergers(StoryId story, const Callback<void>& callback) {
  const auto pending_callback = std::make_shared<Callback<void>>(callback);
  const auto finish_wait = [pending_callback] {
    if (*pending_callback) std::exchange(*pending_callback, {})({});
  };
  tiers_.session.schedule_task(kLeaseExpiryDelay, finish_wait);
  tiers_.directory.refresh_listing([=, this](const Result<void>& refreshed) {
    if (!refreshed) return;
    const std::vector<NodeStatus> mergers = tiers_.directory.get_mergers();
    const auto send_request = [=, this](size_t index, const Callback<void>& on_replied) {
      tiers_.get_rpc_client().call(
          mergers[index].node.address, RefreshCatalogRecordRequest{story}, kLeaseDuration,
          [on_replied](const Result<EmptyReply>& reply) { on_replied(reply ? Result<void>() : reply.error()); });
    };
    run_operations(tiers_.runtime, mergers.size(), SIZE_MAX, send_request, [finish_wait](const Result<void>& replied) {
      if (replied) finish_wait();
    });
  });
}

bool LossMonitor::is_record_confirmed(StoryId story) {
  if (!has_lease()) return false;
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
