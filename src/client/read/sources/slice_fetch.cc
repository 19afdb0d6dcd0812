#include "client/read/sources/slice_fetch.h"

#include <algorithm>

#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

// The first one must arrive before kMergerHedgeDelay has passed.
constexpr Duration kFirstQueuedReplyDelay = 125ms;
constexpr Duration kQueuedReplyInterval = 500ms;

Result<void> check_block_page(const Result<ReadTierReply>& reply, const StoryPosition& position, size_t size_bytes) {
  if (Result<void> valid = check_progress(reply, position); !valid) return valid;
  if (reply->blocks.empty()) return {};
  size_t expected_bytes = 0;
  for (const SegmentBlock& block : reply->blocks) expected_bytes += block.bytes.size_bytes;
  if (size_bytes == expected_bytes) return {};
  return make_error(ErrorCode::kUnavailable, "the page has {} bytes, but its blocks have {}", size_bytes,
                    expected_bytes);
}

}  // namespace

SliceFetch::SliceFetch(ReadContext& context, const StorySelection& story, StoryPosition start, const TierSlice& slice,
                       std::function<void(const ReadTierReply&, const NodeEndpoint&)> on_reply)
    : context_(context),
      story_(story),
      request_{.story = story.layout.story.id,
               .position = std::move(start),
               .end = slice.end,
               .filter = story.filter,
               .max_bytes = kPageBytes,
               .tier = story.tier,
               .accepts_slices = true,
               .requests_blocks = story.summary == nullptr,
               .includes_lost_ranges = story.skips_lost},
      preferred_mergers_(slice.mergers),
      on_reply_(std::move(on_reply)),
      call_(context.get_session(), *this) {
  if (story.summary != nullptr) request_.summary = *story.summary;
  call_.start_call(kMergerHedgeDelay, context_.get_parameters().timeout);
}

std::vector<NodeEndpoint> SliceFetch::list_nodes() {
  std::vector<NodeEndpoint> mergers = preferred_mergers_;
  for (const NodeEndpoint& merger : story_.layout.mergers) {
    if (std::ranges::count(preferred_mergers_, merger.name, &NodeEndpoint::name) == 0) mergers.push_back(merger);
  }
  return mergers;
}

void SliceFetch::send_attempt(const NodeEndpoint& node) {
  request_tier_page(context_.get_session(), call_, node, request_,
                    [this, node](const Result<ReadTierReply>& reply, SharedBytes bytes) {
                      if (const Result<void> valid = check_block_page(reply, request_.position, bytes.size()); !valid) {
                        return call_.report_failure(node.name, valid.error());
                      }
                      call_.report_merger_page(node.name);
                      for (const TimeRange& range : reply->lost_ranges)
                        context_.report_lost_range(story_.layout.story.path, range);
                      on_reply_(*reply, node);
                      decode_page(*reply, std::move(bytes));
                      context_.schedule_story_update(story_.index);
                    });
}

void SliceFetch::handle_call_failure(const Error& error) {
  const Duration timeout = context_.get_parameters().timeout;
  if (!call_.is_queued_at_mergers(error, list_nodes(), timeout)) return finish_fetch(error);
  call_.start_call(kMergerHedgeDelay, timeout);
}

void SliceFetch::decode_page(const ReadTierReply& reply, SharedBytes bytes) {
  if (reply.blocks.empty()) {
    size_bytes_ = bytes.size();
    const Result<size_t> record_count = count_event_records(bytes.view());
    if (!record_count) return finish_fetch(Error{ErrorCode::kDataLoss, record_count.error().message});
    return finish_fetch(RecordBuffer(std::move(bytes)));
  }
  BlockRead read{.blocks = reply.blocks};
  for (const SegmentBlock& block : read.blocks) read.record_bytes += block.record_bytes;
  size_bytes_ = read.record_bytes;
  auto decode = [read = std::move(read), bytes = std::move(bytes),
                 query = SegmentQuery{request_.position, reply.next_position.timestamp}] {
    return decode_to_buffer(read, bytes.view(), query);
  };
  if (size_bytes_ <= kMaxEventLoopDecodeBytes) return finish_fetch(decode());
  context_.get_session().get_compression_pool().compute_result(
      std::move(decode), scope_.bind(std::bind_front(&SliceFetch::finish_fetch, this)));
}

void SliceFetch::finish_fetch(Result<RecordBuffer> result) {
  result_ = std::move(result);
  context_.schedule_story_update(story_.index);
}

void request_tier_page(Session& session, HedgedCall& call, const NodeEndpoint& merger, ReadTierRequest request,
                       std::function<void(const Result<ReadTierReply>&, SharedBytes)> callback) {
  request.queued_reply_delay = request.queued_reply_delay == 0s ? kFirstQueuedReplyDelay : kQueuedReplyInterval;
  auto on_reply = [&session, &call, merger, request, callback = std::move(callback)](const Result<ReadTierReply>& reply,
                                                                                     SharedBytes attachment) {
    if (!reply || !reply->is_queued) return callback(reply, std::move(attachment));
    session.get_node_health().record_page(merger.name, session.get_runtime().get_monotonic_time());
    call.report_progress(kQueuedReplyInterval + 2 * kMergerHedgeDelay);
    request_tier_page(session, call, merger, request, callback);
  };
  session.get_rpc_client().call(merger.address, request, HedgedCall::kAttemptTimeout,
                                call.get_scope().bind(std::move(on_reply)));
}

Result<void> check_progress(const Result<ReadTierReply>& reply, const StoryPosition& position) {
  if (!reply) return reply.error();
  if (reply->next_position > position) return {};
  return make_error(ErrorCode::kUnavailable, "timestamp={} is not published", position.timestamp);
}

}  // namespace storylog
