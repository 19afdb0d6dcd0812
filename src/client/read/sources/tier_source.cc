#include "client/read/sources/tier_source.h"

namespace storylog {
namespace {

// A caller that sets a smaller page_bytes needs few events, or has little memory.
constexpr size_t kMinReadAheadPageBytes = 256 * kKiB;

// Ends `request` at the next boundary of `unselected_times`, and removes its selection if it lies inside of them.
void limit_selection(ReadTierRequest& request, const TimeSet& unselected_times) {
  const Timestamp start = request.position.timestamp;
  const auto range = unselected_times.get_starts_by_end().upper_bound(start);
  if (range == unselected_times.get_starts_by_end().end()) return;
  const auto [range_end, range_start] = *range;
  request.end = std::min(request.end, range_start > start ? range_start : range_end);
  if (range_start <= start && request.selection.mode != SelectionMode::kOperationIds) request.selection = {};
}

}  // namespace

TierSource::TierSource(ReadContext& context, const StorySelection& story, IdFloorCheck& id_floor_check,
                       Observer& observer, StoryPosition position, Timestamp end)
    : PageSource(context, story, id_floor_check, std::move(position), end), observer_(observer) {}

void TierSource::request_page() {
  if (evict_buffer()) {
    read_ahead_.reset();
    end_request();
  }
  if (read_ahead_) advance_read_ahead();
  if (has_failed_ || read_ahead_ || call_.is_active() || buffer_.has_fetched_all() || !buffer_.should_fetch()) return;
  if (acquire_request_slot()) call_.start_call(kMergerHedgeDelay, context_.get_parameters().timeout);
}

bool TierSource::can_read_ahead() const {
  return (is_empty_filter(story_.filter) || story_.summary != nullptr) &&
         story_.selection.mode == SelectionMode::kAll &&
         context_.get_parameters().page_bytes >= kMinReadAheadPageBytes &&
         SliceReadAhead::has_capacity(context_.get_session());
}

void TierSource::advance_read_ahead() {
  read_ahead_->start_fetches();
  if (!read_ahead_->has_page() || !buffer_.should_fetch()) return;
  // The update has already taken its batch, so the pages need another one.
  context_.get_session().get_runtime().post_task(scope_.bind([this] { append_read_ahead_pages(); }));
}

void TierSource::append_read_ahead_pages() {
  while (read_ahead_ && read_ahead_->has_page() && buffer_.should_fetch()) {
    const Result<SliceReadAhead::Page> page = read_ahead_->take_page(buffer_.get_page_size_bytes());
    const Result<void> appended = page ? append_page(page->records, page->next_position) : page.error();
    if (!appended) handle_call_failure(appended.error());
    if (!appended || read_ahead_->is_exhausted()) read_ahead_.reset();
    schedule_update();
  }
}

void TierSource::send_attempt(const NodeEndpoint& node) {
  ReadTierRequest request{.story = story_.layout.story.id,
                          .position = buffer_.get_fetch_position(),
                          .end = buffer_.get_end(),
                          .filter = story_.filter,
                          .max_bytes = buffer_.get_page_size_bytes(),
                          .tier = story_.tier,
                          .accepts_slices = can_read_ahead(),
                          .includes_lost_ranges = story_.skips_lost,
                          .selection = story_.selection};
  if (story_.summary != nullptr) request.summary = *story_.summary;
  limit_selection(request, context_.get_parameters().unselected_times);
  request_tier_page(
      context_.get_session(), call_, node, std::move(request),
      [this, node_name = node.name](const Result<ReadTierReply>& reply, SharedBytes records) {
        const Result<void> accepted = accept_reply(reply, std::move(records));
        context_.get_allowance().record_reply(!accepted && accepted.error().code == ErrorCode::kOverloaded);
        has_failed_attempt_ = !accepted && (has_failed_attempt_ || accepted.error().code != ErrorCode::kOverloaded);
        if (!accepted) return call_.report_failure(node_name, accepted.error());
        call_.report_merger_page(node_name);
        if (!reply->slices.empty() && can_read_ahead()) {
          read_ahead_.emplace(context_, story_, reply->next_position, reply->slices);
        }
        prefetch_next_page();
      });
}

Result<void> TierSource::accept_reply(const Result<ReadTierReply>& reply, SharedBytes records) {
  if (Result<void> valid = check_progress(reply, buffer_.get_fetch_position()); !valid) return valid;
  // The floor also covers the reply's slices, which lie below its merged_through.
  id_floor_check_.record_tier_reply(reply->ids_expired_through, reply->merged_through);
  for (const TimeRange& range : reply->lost_ranges) context_.report_lost_range(story_.layout.story.path, range);
  // Beyond merged_through, each reply reports only how far the story has closed by now.
  const Timestamp closed_through = reply->next_position.timestamp;
  if (story_.tier && closed_through > reply->merged_through && closed_through < buffer_.get_end() &&
      context_.get_remaining_wait(story_.layout.story.acceptance_window) == 0ns) {
    return make_error(ErrorCode::kNotFound, "the range from {} is open, or in the keeper tier", closed_through);
  }
  return append_page(std::move(records), reply->next_position);
}

Result<void> TierSource::append_page(SharedBytes records, const StoryPosition& next_position) {
  const bool has_records = !records.empty();
  Result<void> appended = buffer_.append_page(std::move(records), next_position, next_position.timestamp);
  if (appended && has_records) check_id_floor();
  return appended;
}

// Mergers cannot prove that an object is lost while one of them is absent. The story records replace any range of a
// registry, so its reader needs no proof.
void TierSource::handle_call_delay() {
  const bool is_registry = story_.index == 0;
  const bool are_mergers_busy = !has_failed_attempt_ && (call_.get_last_failure().code == ErrorCode::kOverloaded ||
                                                         call_.has_merger_sent_page(story_.layout.mergers, 1s));
  if (!is_registry || are_mergers_busy) return story_.refresh_layout();
  call_.cancel_call();
  handle_call_failure({ErrorCode::kDataLoss, call_.get_last_failure().message});
}

void TierSource::handle_call_failure(const Error& error) {
  if (call_.is_queued_at_mergers(error, story_.layout.mergers, context_.get_parameters().timeout)) return end_request();
  const StoryDescriptor& story = story_.layout.story;
  Error story_error = add_error_context(error, fmt::format("cannot read story {} from the mergers", story.path));
  for (LostRange& range : story_error.lost_ranges) {
    range = {story.path, std::max(range.start, story.created_at), range.end};
    if (!story_.skips_lost || !TimeRange{range.start, range.end}.contains(buffer_.get_fetch_position().timestamp))
      continue;
    if (const Task& observer = context_.get_parameters().unreadable_range_observer) observer();
    context_.report_lost_range(story.path, {range.start, range.end});
    buffer_.record_progress({std::min(range.end, buffer_.get_end())}, range.end);
    return end_request();
  }
  has_failed_ = true;
  release_request_slot();
  if (error.code == ErrorCode::kExpired) return observer_.handle_expiration(story_error);
  if (error.code == ErrorCode::kDataLoss) return observer_.handle_data_loss(story_error);
  context_.fail_read(story_error);
}

}  // namespace storylog
