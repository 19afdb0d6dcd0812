#include "unit/client_read/fake_stream.h"

namespace storylog {

bool FakeStream::handle_request(const FollowRequest& request, const Responder<FollowReply>& responder) {
  credit_.push_back(responder);
  if (request.is_last || request.sequence != next_sequence_++) {
    for (const auto& waiting : credit_) waiting.send_error({ErrorCode::kUnavailable, "the stream has ended"});
    return false;
  }
  for (const FeedChange& change : request.changes) {
    Feed& feed = feeds_[change.feed];
    feed.last_subscription = change.last_subscription;
    feed.wake_clock = change.wake_clock;
    feed.busy_until = change.busy_until;
    for (const uint64_t id : change.removed) feed.subscriptions.erase(id);
    for (const SubscriptionBatch& batch : change.added) {
      for (const ShardSubscription& added : batch.subscriptions) {
        feed.subscriptions[added.id] = {{}, added.shard, added.position, batch.end, batch.filter, batch.max_bytes};
        feed.update_time = {};
      }
    }
    if (change.is_closed) feeds_.erase(change.feed);
  }
  return true;
}

bool FakeStream::send_due_updates(const ReplicaView& view) {
  if (credit_.empty()) return false;
  FollowReply reply;
  std::string attachment;
  for (auto& [id, feed] : feeds_) {
    if (std::optional<FeedUpdate> update = take_update(feed, view, attachment)) {
      update->feed = id;
      reply.updates.push_back(std::move(*update));
    }
  }
  if (reply.updates.empty() && credit_.size() <= FollowRequest::kMaxCredit) return false;
  credit_.front().send_reply(reply, SharedBytes(std::move(attachment)));
  credit_.pop_front();
  return true;
}

std::optional<FeedUpdate> FakeStream::take_update(Feed& feed, const ReplicaView& view, std::string& attachment) {
  const Timestamp clock = view.view_time;
  FeedUpdate update{.last_subscription = feed.last_subscription,
                    .closed_times = {{kWindow, clock - kWindow}},
                    .partition_clock = clock,
                    .page_interval = view.page_interval,
                    .cluster_time = view.now};
  std::string pages;
  for (const auto& [id, request] : feed.subscriptions) {
    std::string records;
    const ReadShardReply page = view.model.read_shard(request, clock, records);
    const bool is_open = !page.rejection && !page.shard_end && page.trimmed_through <= request.position.timestamp;
    if (!is_open || page.next_position.timestamp < std::min(page.closed_through, request.end))
      update.released.push_back(id);
    if (!is_open || records.empty()) continue;
    update.pages.push_back({id, page.next_position, static_cast<uint32_t>(records.size())});
    pages += records;
  }

  const bool has_progress = clock > feed.sent_clock;
  const bool is_busy = !update.pages.empty() || (has_progress && feed.sent_clock < feed.busy_until);
  if (update.released.empty() && (!is_busy || clock < feed.paced_until) &&
      (feed.wake_clock <= feed.sent_clock || feed.wake_clock > clock) &&
      view.now < feed.update_time + (has_progress ? kIdleUpdateInterval : kStalledUpdateInterval))
    return std::nullopt;

  for (const FeedPage& page : update.pages) feed.subscriptions.at(page.subscription).position = page.next_position;
  for (const uint64_t id : update.released) feed.subscriptions.erase(id);
  if (is_busy && view.page_interval > 0ns) feed.paced_until = compute_next_tick(clock, view.page_interval);
  feed.sent_clock = clock;
  feed.update_time = view.now;
  attachment += pages;
  return update;
}

}  // namespace storylog
