#include "merger/ids/id_indexer.h"

#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "runtime/concurrent_loop.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr size_t kMaxUpdateStepCount = 256;
constexpr size_t kMaxRebuildStepCount = 16;
constexpr size_t kFetchesPerStep = 16;
constexpr size_t kIdBytesPerStep = 32 * kMiB;
constexpr Duration kMaxReplyDelay = kIdRequestTimeout - 500ms;

// Returns an upper bound. An extent of an earlier version has no event_count.
uint64_t estimate_id_bytes(const Extent& segment) {
  return segment.event_count == 0 ? segment.bytes.size_bytes
                                  : std::min(segment.bytes.size_bytes, segment.event_count * sizeof(IdLocation));
}

// Returns whether the ids from `start` on cost less to read from their segments than to copy with a whole id file.
bool has_few_merged_segments(const CatalogRecord& record, Timestamp start) {
  const std::span<const Extent> extents = find_extents_from(record.extents, start);
  return extents.size() <= kFetchesPerStep &&
         std::ranges::none_of(extents, [](const Extent& extent) { return extent.file && extent.is_archived(); });
}

}  // namespace

IdIndexer::IdIndexer(Tiers& tiers, IdSectionReader& sections, IdIndex& index, IdArchive& archive)
    : tiers_(tiers),
      sections_(sections),
      index_(index),
      archive_(archive),
      update_steps_(kMaxUpdateStepCount),
      rebuild_steps_(kMaxRebuildStepCount) {
  tiers.server.register_handler<IndexIdsRequest>(std::bind_front(&IdIndexer::index_slices, this));
}

void IdIndexer::index_slices(const IndexIdsRequest& request, const Responder<IndexIdsReply>& responder) {
  for (const auto& [slice, record] : request.slices) {
    if (slice.is_valid() && record.id_slice_bits <= kMaxIdSliceBits) continue;
    return responder.send_error(make_error(ErrorCode::kInvalidArgument, "invalid id slice of story {}", slice.story));
  }
  const auto is_answered = std::make_shared<bool>();
  const auto shared_request = std::make_shared<const IndexIdsRequest>(request);
  const Task send_reply = [=, this] {
    if (!std::exchange(*is_answered, true)) send_index_progress(*shared_request, responder);
  };
  const auto index_slice = [this, shared_request](size_t index, const Task& on_done) {
    const auto& [slice, record] = shared_request->slices[index];
    index_.apply_record(slice.story, record);
    if (index_.get_state(slice).get_indexed_through() >= record.merged_through) return on_done();
    const bool is_rebuild = select_segments(slice, record.extents).empty();
    const auto on_extended = [=](const Result<void>& /*extended*/) {
      if (!is_rebuild) on_done();
    };
    extend_index(slice, record.merged_through, tiers_.get_monotonic_time() + kIdRequestTimeout, on_extended,
                 record.extents);
    if (is_rebuild) on_done();
  };
  const client::TaskId timeout = tiers_.session.schedule_task(kMaxReplyDelay, send_reply);
  run_concurrent_loop(tiers_.runtime, request.slices.size(), SIZE_MAX, index_slice, [=, this] {
    if (!*is_answered) tiers_.session.cancel_task(timeout);
    send_reply();
  });
}

void IdIndexer::send_index_progress(const IndexIdsRequest& request, const Responder<IndexIdsReply>& responder) const {
  IndexIdsReply reply{.is_complete = true};
  std::string indexed_times;
  for (const auto& [slice, record] : request.slices) {
    const Timestamp indexed_through = index_.get_state(slice).get_indexed_through();
    if (indexed_through < record.merged_through) reply.add_incomplete_slice(indexed_through);
    indexed_times.append(view_bytes(indexed_through));
  }
  responder.send_reply(reply, SharedBytes(std::move(indexed_times)));
}

void IdIndexer::extend_index(IdSlice slice, Timestamp end, MonotonicTime deadline, const Callback<void>& callback,
                             const std::vector<Extent>& extents) {
  const auto pending_callback = std::make_shared<Callback<void>>(callback);
  const client::TaskId timeout =
      tiers_.session.schedule_task(deadline + kIdRequestTimeout - tiers_.get_monotonic_time(),
                                   [=, this] { std::exchange(*pending_callback, {})(record_failure(slice)); });
  const auto on_finished = [this, pending_callback, timeout](const Result<void>& extended) {
    if (!*pending_callback) return;
    tiers_.session.cancel_task(timeout);
    (*pending_callback)(extended);
  };
  run_steps(slice, end, deadline, on_finished, extents);
}

Error IdIndexer::record_failure(IdSlice slice) {
  index_.mark_failed(slice.story);
  return make_error(ErrorCode::kUnavailable, "the ids from {} on are not indexed yet",
                    index_.get_state(slice).get_indexed_through());
}

void IdIndexer::run_steps(IdSlice slice, Timestamp end, MonotonicTime deadline, const Callback<void>& callback,
                          const std::vector<Extent>& extents) {
  const IdSliceState state = index_.get_state(slice);
  if (state.get_indexed_through() >= end) return post_result(tiers_.runtime, callback, Result<void>());
  if (tiers_.get_monotonic_time() >= deadline || slice.bit_count < state.story_slice_bits)
    return post_result(tiers_.runtime, callback, record_failure(slice));
  const std::vector<Extent> segments = select_segments(slice, extents);
  const bool is_update = update_steps_.get_requests().contains(slice) ||
                         (!segments.empty() && !rebuild_steps_.get_requests().contains(slice));
  const auto on_step = [=, this](const Result<void>& step) {
    if (step) return run_steps(slice, end, deadline, callback, extents);
    // The segments of an update may have moved or expired since they were listed.
    if (is_update) return run_steps(slice, end, deadline, callback);
    index_.mark_failed(slice.story);
    callback(step);
  };
  if (is_update) {
    update_steps_.join_request(slice, std::bind_front(&IdIndexer::index_segments, this, slice, segments), on_step);
  } else {
    rebuild_steps_.join_request(slice, std::bind_front(&IdIndexer::run_rebuild_step, this, slice), on_step);
  }
}

std::vector<Extent> IdIndexer::select_segments(IdSlice slice, std::span<const Extent> extents) const {
  std::vector<Extent> segments;
  uint64_t size_bytes = 0;
  for (const Extent& extent : find_extents_from(extents, index_.get_state(slice).get_indexed_through())) {
    if (extent.level > 0 || size_bytes >= kIdBytesPerStep) break;
    size_bytes += estimate_id_bytes(segments.emplace_back(extent));
  }
  return segments;
}

void IdIndexer::run_rebuild_step(IdSlice slice, const Callback<void>& callback) {
  const Timestamp start = index_.get_state(slice).get_indexed_through();
  tiers_.catalog.read_record(slice.story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return callback(record.error());
    index_.apply_record(slice.story, **record);
    if (index_.get_state(slice).get_indexed_through() != start) return callback({});
    if (has_few_merged_segments(**record, start)) return index_listed_segments(slice, callback);
    const auto on_added = [=, this](const Result<void>& added) {
      added ? callback(added) : index_listed_segments(slice, callback);
    };
    const bool may_be_uploaded = tiers_.archive.is_configured() && start < get_archived_through(**record);
    copier_.copy_files(slice, [=, this](const Result<void>& copied) {
      copied || !may_be_uploaded ? on_added(copied) : archive_.adopt_files(slice, on_added);
    });
  });
}

void IdIndexer::index_listed_segments(IdSlice slice, const Callback<void>& callback) {
  STORYLOG_COVER("ids.indexed_from_catalog");
  const Timestamp start = index_.get_state(slice).get_indexed_through();
  const auto on_listed = [=, this](const Result<SegmentListing>& listing) {
    if (!listing) return callback(listing.error());
    const std::vector<Extent> segments = select_segments(slice, listing->segments);
    const auto on_indexed = [this, slice, copy = listing->joined_copy, callback](const Result<void>& indexed) {
      indexed || !copy ? callback(indexed) : index_segments(slice, {*copy}, callback);
    };
    if (!segments.empty()) return index_segments(slice, segments, on_indexed);
    callback(make_error(ErrorCode::kUnavailable, "story {} has no segment to index at {}", slice.story, start));
  };
  tiers_.locator.list_segments(slice.story, start, Freshness::kCached, on_listed);
}

void IdIndexer::index_segments(IdSlice slice, const std::vector<Extent>& segments, const Callback<void>& callback) {
  const auto draft = std::make_shared<IdFileDirectory::Draft>();
  const Timestamp end = segments.back().end;
  *draft = {slice, {std::clamp(index_.get_state(slice).get_indexed_through(), segments.front().start, end), end}};
  const auto read_segment = [=, this](size_t index, const Callback<void>& on_read) {
    if (!segments[index].file) return post_result(tiers_.runtime, on_read, Result<void>());
    sections_.read_ids(slice.story, segments[index], [draft, on_read](const Result<IdLocationsPointer>& locations) {
      if (locations) draft->sections.push_back(*locations);
      on_read(locations ? Result<void>() : locations.error());
    });
  };
  run_operations(tiers_.runtime, segments.size(), kFetchesPerStep, read_segment, [=, this](const Result<void>& read) {
    read ? index_.add_ids(std::move(*draft), callback) : callback(read);
  });
}

}  // namespace storylog
