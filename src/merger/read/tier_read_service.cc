#include "merger/read/tier_read_service.h"

#include "merger/catalog/catalog_edits.h"
#include "schema/protocol/read_messages.h"

namespace storylog {
namespace {

constexpr Duration kCloseWait = 500ms;
// One message below the amount at which the server closes the connection, and so fails all reads of the session.
constexpr size_t kMaxQueuedReplyBytes = 3 * kMaxMessageBytes;

Result<void> validate_request(const ReadTierRequest& request) {
  if (request.tier && request.tier != Tier::kMerged && request.tier != Tier::kArchive) {
    return Error{ErrorCode::kInvalidArgument, "a merger serves only the merged and archive tiers"};
  }
  if (request.position.timestamp < Timestamp()) return Error{ErrorCode::kInvalidArgument, "position precedes 1970"};
  if (request.max_bytes > kMaxPageBytes) {
    return make_error(ErrorCode::kInvalidArgument, "max_bytes={} exceeds {}", request.max_bytes, kMaxPageBytes);
  }
  if (request.requests_blocks && (!is_empty_filter(request.filter) || request.selection.mode != SelectionMode::kAll)) {
    return Error{ErrorCode::kInvalidArgument, "requests_blocks requires an empty filter and no selection"};
  }
  if (request.summary) {
    if (request.requests_blocks || request.selection.mode != SelectionMode::kAll)
      return Error{ErrorCode::kInvalidArgument, "summary excludes requests_blocks and a selection"};
    if (auto valid = validate_summary_query(*request.summary); !valid) return valid;
  }
  if (auto valid = validate_selection(request.selection); !valid) return valid;
  return validate_filter(request.filter);
}

// A client confirms the range of a cached summary by a read that selects no event.
bool is_confirmation(const ReadTierRequest& request) {
  return request.selection.mode == SelectionMode::kOperationIds && request.selection.operation_ids.empty();
}

}  // namespace

TierReadService::TierReadService(Tiers& tiers, ScanPool& scans, LossMonitor& losses, ArchiveScrubber& scrubber)
    : tiers_(tiers),
      losses_(losses),
      requests_(tiers.runtime, scans, std::bind_front(&TierReadService::send_page, this)),
      scrubber_(scrubber),
      tail_probe_(tiers),
      record_validator_(tiers) {
  tiers.server.register_handler<ReadTierRequest>(std::bind_front(&TierReadService::read_tier, this));
  tiers.server.register_handler<GetWatermarksRequest>(std::bind_front(&TierReadService::report_watermarks, this));
}

void TierReadService::read_tier(const ReadTierRequest& request, const Responder<ReadTierReply>& responder) {
  if (auto valid = validate_request(request); !valid) return responder.send_error(valid.error());
  if (request.position.timestamp >= request.end) return responder.send_reply({request.position});
  if (losses_.is_record_confirmed(request.story)) return requests_.add_request(request, responder);
  losses_.confirm_record(request.story, [=, this](bool is_confirmed) {
    const bool needs_files = !request.summary && !is_confirmation(request);
    if (is_confirmed || (needs_files && losses_.check_no_pending_loss(request.story)))
      return requests_.add_request(request, responder);
    record_validator_.validate_record(request.story,
                                      std::bind_front(&TierReadService::read_summary, this, request, responder));
  });
}

void TierReadService::read_summary(ReadTierRequest request, const Responder<ReadTierReply>& responder,
                                   bool is_record_recent) {
  if (auto known = losses_.check_no_pending_loss(request.story); !known) return responder.send_error(known.error());
  if (!is_record_recent && is_confirmation(request)) {
    return responder.send_error(
        {ErrorCode::kUnavailable, "the merger cannot read the story's catalog record from etcd or a coordinator"});
  }
  if (!is_record_recent) request.summary.reset();  // The events need their files, unlike cached statistics.
  requests_.add_request(std::move(request), responder);
}

void TierReadService::send_page(const ReadTierRequest& request, const Result<TierPage>& page,
                                const Responder<ReadTierReply>& responder) {
  if (!page && page.error().code == ErrorCode::kDataLoss)
    scrubber_.inspect_position(request.story, request.position.timestamp);
  if (!page) return responder.send_error(page.error());
  if (!page->records.empty() && responder.get_queued_bytes() > kMaxQueuedReplyBytes)
    return responder.send_error({ErrorCode::kOverloaded, "the client has not received its earlier pages"});
  const TierWatermarks watermarks = get_watermarks(*page->record);
  const ReadTierReply reply{page->next_position,
                            watermarks.merged_through,
                            watermarks.archived_through,
                            page->blocks,
                            page->slices ? page->slices->assign_mergers(tiers_.directory) : std::vector<TierSlice>(),
                            page->lost_ranges,
                            page->record->ids_expired_through};
  if (request.tier && reply.next_position == request.position) return read_empty_tail(request, reply, responder);
  responder.send_reply(reply, page->records);
}

void TierReadService::read_empty_tail(const ReadTierRequest& request, const ReadTierReply& reply,
                                      const Responder<ReadTierReply>& responder) {
  const Timestamp start = request.position.timestamp;
  const auto on_probed = [start, reply, responder](const Result<Timestamp>& empty_through) {
    if (!empty_through) return responder.send_error(empty_through.error());
    if (*empty_through == start) {
      return responder.send_error(make_error(ErrorCode::kNotFound, "the range from {} is in the keeper tier", start));
    }
    ReadTierReply extended_reply = reply;
    extended_reply.next_position = {*empty_through};
    responder.send_reply(extended_reply);
  };
  tiers_.session.call_coordinator(GetStoryRequest{request.story}, 1s, [=, this](const Result<GetStoryReply>& story) {
    if (!story) return responder.send_error(story.error());
    if (!story->layout) return responder.send_error({ErrorCode::kExpired, "the story was deleted"});
    tail_probe_.find_empty_through(story->layout->story, start, request.end, kCloseWait, on_probed);
  });
}

void TierReadService::report_watermarks(const GetWatermarksRequest& request,
                                        const Responder<TierWatermarks>& responder) {
  // The access policy has checked the story's id, but the probe reads by its path.
  if (!responder.require_right(Right::kRead, request.story.path)) return;
  tiers_.catalog.read_record(
      request.story.id, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
        if (!record) return responder.send_error(record.error());
        TierWatermarks published = get_watermarks(**record);
        published.totals = count_retained_events(**record, request.expired_through);
        const Timestamp now = tiers_.clock.get_time();
        if (now <= published.merged_through) return responder.send_reply(published);
        const auto on_probed = [=, this](const Result<Timestamp>& empty_through) {
          if (!empty_through) return responder.send_reply(published);
          const bool is_fully_archived =
              tiers_.archive.is_configured() && published.archived_through == published.merged_through;
          responder.send_reply({*empty_through, is_fully_archived ? *empty_through : published.archived_through,
                                published.totals, published.deleted_through});
        };
        if (const auto empty_through = tail_probe_.find_cached_result(request.story.id, published.merged_through))
          return on_probed(*empty_through);
        tail_probe_.find_empty_through(request.story, published.merged_through, now, 0s, on_probed);
      });
}

TierWatermarks TierReadService::get_watermarks(const CatalogRecord& record) const {
  return {.merged_through = record.merged_through,
          .archived_through = tiers_.archive.is_configured() ? get_archived_through(record) : Timestamp(),
          .deleted_through = record.expired_through};
}

}  // namespace storylog
