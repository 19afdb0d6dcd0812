#include "client/read/tier_source.h"

namespace storylog {
namespace {

// Longer than for a keeper, because a merger may have to fetch from the archive.
constexpr Duration kHedgeDelay = 250ms;

}  // namespace

TierSource::TierSource(ReadContext& context, const StorySelection& story, Observer& observer, StoryPosition position,
                       Timestamp end)
    : PageSource(context, story, std::move(position)), observer_(observer), end_(end) {}

void TierSource::request_page() {
  if (buffer_.evict_if_over_budget()) end_request();
  if (has_failed_ || call_.is_active() || has_fetched_all() || !buffer_.should_fetch()) return;
  if (acquire_request_slot()) call_.start_call(kHedgeDelay, context_.get_parameters().timeout);
}

void TierSource::send_attempt(const NodeEndpoint& node) {
  const ReadTierRequest request{.story = story_.layout.story.id,
                                .position = buffer_.get_fetch_position(),
                                .end = end_,
                                .filter = story_.filter,
                                .max_bytes = buffer_.get_page_size_bytes(),
                                .tier = story_.tier};
  context_.get_session().get_rpc_client().call(
      node.address, request, HedgedCall::kAttemptTimeout,
      call_.get_scope().bind([this, node_name = node.name](const Result<ReadTierReply>& reply, SharedBytes records) {
        const Result<void> accepted = accept_reply(reply, std::move(records));
        if (!accepted) return call_.report_failure(node_name, accepted.error());
        Session& session = context_.get_session();
        session.get_node_health().record_page(node_name, session.get_runtime().get_monotonic_time());
        call_.report_success(node_name);
        prefetch_next_page();
      }));
}

Result<void> TierSource::accept_reply(const Result<ReadTierReply>& reply, SharedBytes records) {
  if (!reply) return reply.error();
  if (reply->next_position <= buffer_.get_fetch_position()) {
    return make_error(ErrorCode::kUnavailable, "timestamp={} is not published", buffer_.get_fetch_position().timestamp);
  }
  closed_through_ = std::max(closed_through_, reply->next_position.timestamp);
  return buffer_.append_page(story_.layout.story.path, std::move(records), reply->next_position);
}

void TierSource::handle_call_failure(const Error& error) {
  has_failed_ = true;
  release_request_slot();
  const Error story_error =
      make_error(error.code, "cannot read story {} from the mergers: {}", story_.layout.story.path, error.message);
  if (error.code == ErrorCode::kExpired) return observer_.handle_expiration(story_error);
  context_.fail_read(story_error);
}

}  // namespace storylog
