#include "keeper/read/follow_service.h"

#include <algorithm>

#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxStreamCount = 100'000;
constexpr size_t kMaxFeedCount = 4096;  // Of one stream.
// Events that would exceed it in a connection's send queue are left to ReadShardRequest.
constexpr size_t kMaxQueuedBytes = 4 * kMiB;
// The client's requests have timed out by then.
constexpr Duration kStreamTimeout = 6s;
constexpr Duration kMaxUpdateInterval = 85ms;
constexpr Duration kMaxPacedUpdateInterval = 95ms;  // It leaves time for the commit that ends the page interval.
constexpr Duration kMaxUpdateLead = kIdleUpdateInterval / 2;

SharedBytes concatenate_parts(std::vector<SharedBytes> parts) {
  if (parts.size() <= 1) return parts.empty() ? SharedBytes() : std::move(parts.front());
  size_t size_bytes = 0;
  for (const SharedBytes& part : parts) size_bytes += part.size();
  std::string bytes;
  bytes.reserve(size_bytes);
  for (const SharedBytes& part : parts) bytes.append(part.view());
  return SharedBytes(std::move(bytes));
}

}  // namespace

void FollowService::handle_request(FollowRequest request, Responder<FollowReply> responder) {
  if (request.sequence == 0 && !streams_.contains(request.stream)) {
    if (streams_.size() >= kMaxStreamCount)
      return responder.send_error(make_error(ErrorCode::kOverloaded, "the keeper has {} streams", streams_.size()));
    Stream& stream = streams_[request.stream];
    stream.channel = responder;
    stream.phase = std::clamp<Duration>(request.phase, 0ns, kIdleUpdateInterval);
    stream.timer = node_.runtime.create_timer();
  }
  const auto element = streams_.find(request.stream);
  if (element == streams_.end() || element->second.channel.get_rights() != responder.get_rights())
    return responder.send_error({ErrorCode::kUnavailable, "the keeper does not know the stream"});

  Stream& stream = element->second;
  stream.credit.push_back(std::move(responder));
  stream.request_time = node_.runtime.get_monotonic_time();
  if (request.sequence != stream.next_sequence++)
    return end_stream(request.stream, Error{ErrorCode::kUnavailable, "a request of the stream was lost"});
  if (request.is_last) return end_stream(request.stream, FollowReply());
  if (auto applied = apply_changes(request, stream); !applied) return end_stream(request.stream, applied.error());
  if (!request.changes.empty() || stream.credit.size() == 1 || stream.credit.size() > FollowRequest::kMaxCredit)
    send_updates(request.stream);
}

Result<void> FollowService::apply_changes(FollowRequest& request, Stream& stream) {
  for (FeedChange& change : request.changes) {
    if (change.partition) {
      if (stream.feeds.size() >= kMaxFeedCount)
        return make_error(ErrorCode::kOverloaded, "the stream has {} feeds", stream.feeds.size());
      FeedIndex* index = find_index_(change.partition);
      auto feed = index != nullptr
                      ? std::make_unique<Feed>(*index, stream.phase,
                                               stream.scope.bind([this, id = request.stream] { send_updates(id); }))
                      : std::make_unique<Feed>(make_no_replica_rejection(node_.self.name, change.partition));
      stream.feeds[change.feed] = {std::move(feed), stream.request_time, stream.request_time + kIdleUpdateInterval};
    }
    if (change.is_closed) stream.feeds.erase(change.feed);
    // The client may not know yet that the feed was rejected.
    const auto element = stream.feeds.find(change.feed);
    if (element == stream.feeds.end()) continue;
    if (auto applied = element->second.feed->apply_change(std::move(change), stream.channel); !applied) return applied;
  }
  return {};
}

void FollowService::send_updates(uint64_t stream_id) {
  Stream& stream = streams_.at(stream_id);
  const MonotonicTime now = node_.runtime.get_monotonic_time();
  MonotonicTime deadline = stream.request_time + kStreamTimeout;
  if (now >= deadline || !stream.channel.is_connected())
    return end_stream(stream_id, Error{ErrorCode::kUnavailable, "the stream has timed out"});
  if (const TokenRights* rights = stream.channel.get_rights()) {
    if (const Result<void> valid = rights->check_validity(); !valid) return end_stream(stream_id, valid.error());
  }

  if (!stream.credit.empty()) {
    std::vector<SharedBytes> parts;
    const FollowReply reply = take_updates(stream, now, parts);
    if (!reply.updates.empty() || stream.credit.size() > FollowRequest::kMaxCredit) {
      stream.credit.front().send_reply(reply, concatenate_parts(std::move(parts)));
      stream.credit.pop_front();
    }
  }
  if (!stream.credit.empty()) {
    for (const auto& [id, scheduled] : stream.feeds) deadline = std::min(deadline, scheduled.deadline);
  }
  stream.timer->start(deadline - now, [this, stream_id] { send_updates(stream_id); });
}

FollowReply FollowService::take_updates(Stream& stream, MonotonicTime now, std::vector<SharedBytes>& parts) const {
  bool has_due_feed = false;
  for (auto& [id, scheduled] : stream.feeds) {
    if (now >= scheduled.deadline && !scheduled.feed->has_progress()) {
      scheduled.feed->wake_at_next_commit();
      scheduled.deadline = scheduled.update_time + kStalledUpdateInterval;
    }
    has_due_feed |= now >= scheduled.deadline || scheduled.feed->is_due();
  }
  FollowReply reply;
  if (!has_due_feed) return reply;

  // All keepers send a client's idle updates at the same cluster times, so that they yield one progress mark.
  const Timestamp shifted_time = node_.clock.get_time() + stream.phase;
  const Duration idle_delay =
      compute_next_tick(shifted_time + kMaxUpdateInterval - kIdleUpdateInterval, kIdleUpdateInterval) - shifted_time;
  size_t available_bytes = kMaxQueuedBytes - std::min(kMaxQueuedBytes, stream.channel.get_queued_bytes());
  for (auto next = stream.feeds.begin(); next != stream.feeds.end();) {
    const auto element = next++;
    auto& [feed, update_time, deadline] = element->second;
    const bool is_due = feed->is_due();
    if (!is_due && now < deadline - (feed->has_progress() ? kMaxUpdateLead : 0ns)) continue;
    reply.updates.push_back(feed->take_update(parts, available_bytes));
    reply.updates.back().feed = element->first;
    const Duration max_interval =
        reply.updates.back().page_interval > 0ns ? kMaxPacedUpdateInterval : kMaxUpdateInterval;
    deadline = now + (is_due || now < deadline ? max_interval : idle_delay);
    update_time = now;
    if (reply.updates.back().rejection) stream.feeds.erase(element);
  }
  return reply;
}

void FollowService::end_stream(uint64_t stream_id, const Result<FollowReply>& reply) {
  for (const Responder<FollowReply>& responder : streams_.at(stream_id).credit) responder.send_result(reply);
  streams_.erase(stream_id);
}

}  // namespace storylog::keeper
