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
constexpr size_t kSegmentBytesPerStep = 32 * kMiB;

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
  const auto reply = std::make_shared<IndexIdsReply>(IndexIdsReply{.is_complete = true});
  const auto index_slice = [this, request, reply](size_t index, const Task& on_done) {
    const auto& [slice, record] = request.slices[index];
    index_.apply_record(slice.story, record);
    if (index_.get_state(slice).get_indexed_through() >= record.merged_through) return on_done();
    const auto report_result = [this, slice = slice, reply, on_done](bool is_complete) {
      if (!is_complete) reply->add_incomplete_slice(index_.get_state(slice).get_indexed_through());
      on_done();
    };
    const bool is_rebuild = select_segments(slice, record.extents).empty();
    const auto on_extended = [=](const Result<void>& extended) {
      if (!is_rebuild) report_result(static_cast<bool>(extended));
    };
    extend_index(slice, record.merged_through, tiers_.get_monotonic_time() + kIdRequestTimeout, on_extended,
                 record.extents);
    if (is_rebuild) report_result(false);
  };
  run_concurrent_loop(tiers_.runtime, request.slices.size(), SIZE_MAX, index_slice,
                      [reply, responder] { responder.send_reply(*reply); });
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
    if (extent.level > 0 || size_bytes >= kSegmentBytesPerStep) break;
    size_bytes += segments.emplace_back(extent).bytes.size_bytes;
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
