#include "client/read/follow/follow_stream.h"

#include <algorithm>

namespace storylog {
namespace {

// The credit grows with the replies, so that a short wait costs few requests.
constexpr uint64_t kMinCredit = 2;
constexpr uint64_t kMaxCredit = 24;
constexpr Duration kRequestTimeout = 5s;
static_assert(kMaxCredit < FollowRequest::kMaxCredit &&
              FollowRequest::kMaxCredit * kStalledUpdateInterval < kRequestTimeout);

}  // namespace

void FollowStream::open_feed(uint64_t feed, PartitionId partition, FeedHandler& handler) {
  feeds_[feed] = {&handler, partition};
  schedule_request();
}

void FollowStream::close_feed(uint64_t feed) {
  const auto node = feeds_.extract(feed);
  if (!node || node.mapped().unsent_partition) return;
  closed_feeds_.push_back(feed);
  schedule_request();
}

void FollowStream::schedule_request() {
  if (std::exchange(is_request_scheduled_, true)) return;
  session_.get_runtime().post_task(scope_.bind([this] { send_requests(); }));
}

void FollowStream::send_requests() {
  is_request_scheduled_ = false;
  if (feeds_.empty()) {
    if (request_count_ > 0) send_request({.is_last = true});
    return reset_stream();
  }
  FollowRequest request;
  for (const uint64_t feed : std::exchange(closed_feeds_, {})) request.changes.push_back({feed, {}, true});
  for (auto& [id, feed] : feeds_) {
    FeedChange change{id, std::exchange(feed.unsent_partition, {})};
    if (feed.handler->take_change(change) || change.partition) request.changes.push_back(std::move(change));
  }
  if (!request.changes.empty()) send_request(std::move(request));
  const uint64_t credit = std::clamp(reply_count_, kMinCredit, kMaxCredit);
  while (request_count_ - reply_count_ < credit) send_request({});
}

void FollowStream::send_request(FollowRequest request) {
  if (request_count_ == 0) {
    stream_id_ = session_.get_runtime().generate_random();
    request.phase = phase_;
  }
  request.stream = stream_id_;
  request.sequence = request_count_++;
  session_.get_rpc_client().call(
      address_, request, kRequestTimeout,
      reply_scope_.bind(std::bind_front(&FollowStream::handle_reply, this, request.sequence)));
}

void FollowStream::handle_reply(uint64_t sequence, Result<FollowReply> reply, SharedBytes attachment) {
  if (!reply) return fail_stream(reply.error());
  if (sequence != reply_count_++) return fail_stream({ErrorCode::kUnavailable, "a reply of the stream was lost"});
  if (3 * (request_count_ - reply_count_) <= std::clamp(reply_count_, kMinCredit, kMaxCredit)) schedule_request();
  for (FeedUpdate& update : reply->updates) {
    size_t size_bytes = 0;
    for (const FeedPage& page : update.pages) size_bytes += page.size_bytes;
    if (size_bytes > attachment.size())
      return fail_stream({ErrorCode::kUnavailable, "the pages of a reply exceed its attachment"});
    SharedBytes pages = std::exchange(attachment, attachment.substr(size_bytes));
    if (const auto feed = feeds_.find(update.feed); feed != feeds_.end())
      feed->second.handler->handle_update(std::move(update), std::move(pages));
  }
}

void FollowStream::fail_stream(const Error& error) {
  reset_stream();
  for (const auto& [id, feed] : std::exchange(feeds_, {})) feed.handler->handle_stream_failure(id, error);
}

void FollowStream::reset_stream() {
  reply_scope_.cancel_callbacks();
  closed_feeds_.clear();
  request_count_ = reply_count_ = 0;
}

}  // namespace storylog
