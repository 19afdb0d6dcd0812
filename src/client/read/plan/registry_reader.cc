#include "client/read/plan/registry_reader.h"

#include <algorithm>
#include <limits>

#include "client/read/plan/layout_refresh.h"
#include "client/read/scan/event_interleaving.h"
#include "core/coverage.h"
#include "core/logging.h"
#include "core/names.h"
#include "schema/protocol/membership_messages.h"

namespace storylog {
namespace {

// The confirmed time advances about once a second.
constexpr Duration kAbsencePollInterval = 250ms;
constexpr uint64_t kRecordPageBytes = kMaxMessageBytes / 2;

// Returns the first end of a lost range in (frontier, max_end] that has a retirement bound, or else `max_end`. No
// record replaces the later entries of retired stories, so those are read if possible.
Timestamp find_replaced_end(const ListStoryRecordsReply& reply, Timestamp frontier, Timestamp max_end) {
  for (const StoryRecord& record : reply.records) {
    for (const RetirementBound& bound : record.retirement_bounds) {
      if (bound.created_before > frontier) return std::min(bound.created_before, max_end);
    }
  }
  return max_end;
}

}  // namespace

RegistryReader::RegistryReader(ReadContext& context, MemberTable& members, StoryLayout registry_layout,
                               StoryHandler on_story)
    : context_(context), members_(members), on_story_(std::move(on_story)) {
  start_reading(std::move(registry_layout));
}

RegistryReader::RegistryReader(ReadContext& context, MemberTable& members, const std::string& registry_path,
                               StoryHandler on_story)
    : context_(context), members_(members), on_story_(std::move(on_story)) {
  unresolved_registry_.emplace(context.get_tracker(), registry_path, /*is_registry=*/true, StoryPosition{},
                               context.get_parameters().end);
  resolve_registry();
}

RegistryReader::~RegistryReader() {
  if (cache_) context_.get_session().get_read_state().chronicles.update_size(registry_layout_.story.id);
}

void RegistryReader::resolve_registry() {
  const auto on_layout = [this](Result<StoryLayout> layout) {
    if (!layout && layout.error().code == ErrorCode::kNotFound && context_.is_follow()) return confirm_absence();
    if (!layout) return context_.fail_read(layout.error());
    start_reading(std::move(*layout));
    context_.schedule_update();
  };
  context_.get_session().resolve_story({.path = unresolved_registry_.value().get_story_path()},
                                       context_.get_parameters().timeout, scope_.bind(on_layout));
}

// A restore has lost the chronicle.
void RegistryReader::confirm_absence() {
  const auto on_reply = [this](const Result<ConfirmAbsenceReply>& reply) {
    if (!reply) return context_.fail_read(reply.error());
    VerdictTracker::Source& source = unresolved_registry_.value();
    const bool is_absent = reply->empty_through.has_value();
    if (reply->empty_through > source.get_floor()) {
      source.set_floor(reply->empty_through.value());
      context_.schedule_update();
    }
    context_.get_session().schedule_task(
        kAbsencePollInterval, scope_.bind([this, is_absent] { is_absent ? confirm_absence() : resolve_registry(); }));
  };
  context_.get_session().call_coordinator(ConfirmAbsenceRequest{unresolved_registry_.value().get_story_path()},
                                          context_.get_parameters().timeout, scope_.bind(on_reply));
}

void RegistryReader::start_reading(StoryLayout registry_layout) {
  STORYLOG_CHECK(!registry_, "{} is resolved twice", registry_layout.story.path);
  registry_layout_ = std::move(registry_layout);
  cache_ = context_.get_session().get_read_state().chronicles.get_chronicle(registry_layout_.story.id);
  members_.take_path_change();
  rewind_registry();
  unresolved_registry_.reset();
}

void RegistryReader::rewind_registry() {
  uncached_entries_.clear();
  for (const CachedChronicle::Entry& entry : cache_->entries) {
    if (entry.timestamp < context_.get_parameters().end) members_.apply_entry(entry.timestamp, entry.content);
  }
  open_registry(cache_->final_through);
}

void RegistryReader::open_registry(Timestamp start) {
  registry_ = std::make_unique<StoryReader>(context_, registry_layout_, StoryRole::kRegistry, 0, StoryPosition{start});
  registry_->set_loss_handler(
      [this](Timestamp max_end) { request_records(max_end, std::make_shared<std::vector<StoryRecord>>()); });
}

// The entries below `max_end` were committed before the request, and their records before the entries.
void RegistryReader::request_records(Timestamp max_end, const std::shared_ptr<std::vector<StoryRecord>>& records) {
  const auto on_reply = [this, max_end, records](Result<ListStoryRecordsReply> reply) {
    if (!reply) return context_.fail_read(reply.error());
    // Only the last page's registry record covers the stories that were retired between the pages.
    for (StoryRecord& record : reply->records) {
      if (!is_registry_path(record.story.path)) {
        records->push_back(std::move(record));
      } else if (!reply->has_more) {
        records->insert(records->begin(), std::move(record));
      }
    }
    if (reply->has_more) return request_records(max_end, records);
    reply->records = std::move(*records);
    replace_lost_range(max_end, *reply);
  };
  const ListStoryRecordsRequest request{.path = registry_layout_.story.path,
                                        .start_after = records->empty() ? "" : records->back().story.path,
                                        .page_bytes = kRecordPageBytes};
  context_.get_session().call_coordinator(request, context_.get_parameters().timeout, scope_.bind(on_reply));
}

void RegistryReader::replace_lost_range(Timestamp max_end, const ListStoryRecordsReply& reply) {
  const Timestamp frontier = registry_->get_frontier().timestamp;
  const Timestamp lost_through = find_replaced_end(reply, frontier, max_end);
  for (const TimeRange& range : reply.unknown_ranges) {
    if (range.start < lost_through)
      context_.report_lost_range(registry_layout_.story.path, {std::max(range.start, frontier), range.end});
  }
  apply_entries();
  members_.apply_records(reply, frontier, lost_through);
  has_skipped_entries_ = true;
  open_registry(lost_through);
  context_.schedule_update();
}

void RegistryReader::advance_registry() {
  if (!registry_) return;
  if (members_.take_path_change()) rewind_registry();
  apply_entries();
  members_.advance_frontier(registry_->get_frontier().timestamp);
  // The stories' page requests must not take all slots, since the read needs every layout for its first event.
  while (request_count_ < context_.get_usage().max_request_count) {
    const std::optional<StoryId> story = members_.start_lookup();
    if (!story) break;
    request_layout(*story);
  }
}

void RegistryReader::request_pages() {
  if (registry_) registry_->request_pages();
}

void RegistryReader::apply_entries() {
  std::vector<PageBuffer*> buffers;
  registry_->collect_buffers(buffers);
  EventBatch batch;
  interleave_events(buffers, registry_->get_frontier(), std::numeric_limits<size_t>::max(), batch);
  for (const Event& event : batch.events) {
    Result<RegistryEntry> entry = deserialize_versioned<RegistryEntry>(event.payload);
    if (!entry) {
      return context_.fail_read(make_error(ErrorCode::kDataLoss, "registry {} has an unreadable entry at {}: {}",
                                           event.story, event.timestamp, entry.error().message));
    }
    members_.apply_entry(event.timestamp, *entry);
    uncached_entries_.push_back({event.timestamp, std::move(*entry)});
  }
  cache_final_entries();
}

void RegistryReader::cache_final_entries() {
  if (has_skipped_entries_) return uncached_entries_.clear();
  const Timestamp final_through = std::min(
      {registry_->get_final_through(), context_.get_tracker().get_frozen_through(), context_.get_parameters().end});
  for (; !uncached_entries_.empty() && uncached_entries_.front().timestamp < final_through;
       uncached_entries_.pop_front()) {
    if (uncached_entries_.front().timestamp >= cache_->final_through)
      cache_->entries.push_back(std::move(uncached_entries_.front()));
  }
  cache_->final_through = std::max(cache_->final_through, final_through);
}

void RegistryReader::request_layout(StoryId story) {
  const ReadParameters& parameters = context_.get_parameters();
  const auto cached = cache_->members.find(story);
  const bool is_cached = cached != cache_->members.end();
  if (is_cached && uses_old_layouts_) context_.get_stories().mark_unconfirmed(story);
  // A deletion is final, so a late coordinator is not awaited for it.
  const bool keeps_deletion = is_cached && !cached->second.layout && is_coordinator_suspect(context_.get_session());
  if (keeps_deletion || (is_cached && (uses_old_layouts_ || cached->second.request_time >= parameters.start_time)))
    return handle_layout(story, GetStoryReply{.layout = cached->second.layout});

  Session& session = context_.get_session();
  ++request_count_;
  ++context_.get_usage().request_count;
  const auto on_reply = scope_.bind(
      std::bind_front(&RegistryReader::handle_reply, this, story, session.get_runtime().get_monotonic_time()));
  if (!is_cached) return session.call_coordinator(GetStoryRequest{story}, parameters.timeout, on_reply);
  start_layout_refresh(session, cached->second.layout.value_or(StoryLayout{.story = {story}}), parameters.timeout,
                       on_reply);
}

void RegistryReader::handle_reply(StoryId story, MonotonicTime request_time, Result<GetStoryReply> reply) {
  --request_count_;
  --context_.get_usage().request_count;
  const auto cached = cache_->members.find(story);
  if (is_unanswered(reply) && cached != cache_->members.end()) {
    STORYLOG_COVER("read.old_member_layout_used");
    uses_old_layouts_ = true;
    context_.get_stories().mark_unconfirmed(story);
    reply = GetStoryReply{.layout = cached->second.layout};
  } else if (reply && (cached == cache_->members.end() || cached->second.request_time < request_time)) {
    cache_->members[story] = {reply->layout, request_time};
  } else if (!reply && reply.error().code == ErrorCode::kNotFound) {
    cache_->members.erase(story);
  }
  handle_layout(story, std::move(reply));
}

void RegistryReader::handle_layout(StoryId story, Result<GetStoryReply> reply) {
  if (!reply && reply.error().code != ErrorCode::kNotFound) return context_.fail_read(reply.error());
  context_.schedule_update();
  if (!reply) return handle_lost_story(story, false);
  if (std::optional<StoryLayout> layout = members_.finish_lookup(story, std::move(reply->layout)))
    on_story_(std::move(*layout));
}

// A recovery has lost the story, which therefore ended with the unknown range in which it was created.
void RegistryReader::handle_lost_story(StoryId story, bool is_layout_fresh) {
  const VerdictTracker::Source* const pending = members_.find_pending_story(story);
  if (pending == nullptr) return;
  TimeRange lifetime{pending->get_floor(), Timestamp::max()};
  for (const TimeRange& range : registry_layout_.cluster_unknown_ranges) {
    if (range.end > lifetime.start) lifetime.end = std::min(lifetime.end, range.end);
  }
  if (lifetime.end != Timestamp::max() || is_layout_fresh) {
    context_.report_lost_range(pending->get_story_path(), lifetime);
    members_.remove_lost_story(story);
    return context_.schedule_update();
  }
  // The registry's layout may predate the recovery.
  const auto on_layout = [this, story](Result<StoryLayout> layout) {
    if (!layout) return context_.fail_read(layout.error());
    registry_layout_ = std::move(*layout);
    handle_lost_story(story, true);
  };
  context_.get_session().fetch_story_layout(
      {.path = registry_layout_.story.path, .expected_story = registry_layout_.story.id},
      context_.get_parameters().timeout, scope_.bind(on_layout));
}

}  // namespace storylog
