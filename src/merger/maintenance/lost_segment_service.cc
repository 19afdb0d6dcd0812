#include "merger/maintenance/lost_segment_service.h"

#include <deque>
#include <set>

#include "client/open_shard_calls.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/manifest_rebuild.h"
#include "merger/files/pack_objects.h"
#include "merger/files/segment_streaming.h"
#include "merger/ids/id_notifier.h"
#include "merger/maintenance/loss_notification.h"
#include "metadata/keys.h"
#include "metadata/merger_ranking.h"
#include "runtime/concurrent_loop.h"
#include "schema/protocol/lookup_messages.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

constexpr size_t kCheckConcurrency = 16;
constexpr Duration kForwardDuration = 5s;  // After a failed read of the catalog.
constexpr Duration kForwardTimeout = 20s;
constexpr size_t kMaxForwardCount = 3;
// These bound a request's duration. A segment that cannot be archived is among the oldest of the merged tier.
constexpr uint64_t kMaxVerifiedBytes = 1024 * kMiB;
constexpr size_t kMaxManifestSegmentCount = 256;
constexpr size_t kMaxComparedMergerCount = Transaction::kMaxOperationCount - 2;  // The record has two conditions.

bool is_data_loss(const Result<void>& result) { return !result && result.error().code == ErrorCode::kDataLoss; }

}  // namespace

// The state of one request.
struct LostSegmentService::Search {
  struct Candidate {
    Extent extent;
    std::optional<Extent> joined_copy;  // Of its manifest.
    bool is_in_record = false;
  };

  AbandonLostSegmentsRequest request;
  Responder<EmptyReply> responder;
  CatalogRecordPointer record;
  std::set<IncarnationId> initial_mergers;  // A holder that registers later may have the file.
  std::vector<Transaction::Condition> merger_conditions;
  std::deque<Candidate> unvisited_extents;  // Ascending.
  std::vector<LoadedManifest> manifests;
  std::vector<Candidate> segments;
  size_t manifest_segment_count = 0;
  uint64_t merged_bytes = 0;
  std::vector<Extent> lost_extents;
  // A copy from the start, because a concurrent request that succeeds erases the story's entry.
  std::map<FileOffset, Timestamp> earlier_detection_times;
  std::set<SegmentFileId> named_files;  // Those of request.object_keys.
  std::vector<TimeRange> named_ranges;
  bool has_unlocated_file = false;   // A named shared object has no summary, so any shared manifest may list it.
  Result<void> named_check_status;   // Holds the error of a read that has left the state of a named file unknown.
  Result<void> merged_check_status;  // The same for a merged file.

  bool may_contain_named_file(const Extent& extent) const {
    if (named_files.contains(extent.file) || (has_unlocated_file && extent.level > 0 && !extent.is_pack())) return true;
    return std::ranges::any_of(
        named_ranges, [&](const TimeRange& range) { return extent.start <= range.start && range.end <= extent.end; });
  }
};

LostSegmentService::LostSegmentService(Tiers& tiers, IdSectionReader& ids, LossMonitor& losses)
    : tiers_(tiers), ids_(ids), losses_(losses) {
  tiers.server.register_handler<AbandonLostSegmentsRequest>(
      std::bind_front(&LostSegmentService::mark_segments_lost, this));
}

// The coordinator selects among the mergers that it reaches, and does not know whether they reach the metadata store.
bool LostSegmentService::forward_request(AbandonLostSegmentsRequest request, const Responder<EmptyReply>& responder) {
  request.forwarding_mergers.push_back(tiers_.self.name);
  std::vector<NodeStatus> mergers = tiers_.directory.get_mergers();
  std::erase_if(mergers, [&](const NodeStatus& merger) {
    const std::string& name = merger.node.name;
    return std::ranges::count(request.forwarding_mergers, name) > 0 || tiers_.directory.is_unreachable(name);
  });
  const std::vector<NodeEndpoint> targets = rank_mergers(request.story, mergers, 1);
  if (targets.empty() || request.forwarding_mergers.size() > kMaxForwardCount) return false;
  tiers_.get_rpc_client().call(targets.front().address, request, kForwardTimeout,
                               [this, responder, name = targets.front().name](const Result<EmptyReply>& reply) {
                                 if (!reply) tiers_.directory.start_probing(name);
                                 responder.send_result(reply);
                               });
  return true;
}

void LostSegmentService::check_segment(StoryId story, const Extent& extent, bool verifies_events,
                                       const Callback<void>& callback) {
  const auto read_ids = [=, this] {
    ids_.read_ids(story, extent,
                  [callback](const Result<IdLocationsPointer>& ids) { callback(ids ? Result<void>() : ids.error()); });
  };
  if (verifies_events) return verify_stored_segment(tiers_, story, extent, callback);
  if (extent.is_archived()) return read_ids();
  tiers_.fetcher.fetch_ranges<SegmentIndex>(
      extent, {get_index_range(extent)},
      [story, extent](const std::string& bytes) { return decode_segment_index(bytes, story, extent); },
      [read_ids, callback](const Result<SegmentIndex>& index) { index ? read_ids() : callback(index.error()); });
}

void LostSegmentService::mark_segments_lost(const AbandonLostSegmentsRequest& request,
                                            const Responder<EmptyReply>& responder) {
  for (const std::string& key : request.object_keys) {
    if (parse_object_file(key)) continue;
    return responder.send_error(make_error(
        ErrorCode::kInvalidArgument, "object key={:?} is neither packs/PATH.pack nor segments/XX/ID.segments", key));
  }
  if (tiers_.get_monotonic_time() < forward_until_ && forward_request(request, responder)) return;
  const StoryId story = request.story;
  tiers_.catalog.read_record(story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) {
      forward_until_ = tiers_.get_monotonic_time() + kForwardDuration;
      if (!forward_request(request, responder)) responder.send_error(record.error());
      return;
    }
    const auto search = std::make_shared<Search>(Search{request, responder, *record});
    for (const NodeStatus& merger : tiers_.directory.get_mergers())
      search->initial_mergers.insert(merger.node.incarnation);
    if (detection_times_.contains(story)) search->earlier_detection_times = detection_times_.at(story);
    for (const std::string& key : request.object_keys) search->named_files.insert(parse_object_file(key));
    for (const Extent& extent : (*record)->extents) {
      if (extent.level > 0) search->unvisited_extents.push_back({.extent = extent, .is_in_record = true});
      if (extent.level == 0 && extent.file) search->segments.push_back({extent});
    }
    if (search->unvisited_extents.empty()) return check_segments(search);
    // Manifests may list millions of segments, of which a lost one matters only if an id index stops at it.
    notify_id_holders(tiers_, list_id_slices(story, (*record)->id_slice_bits), {{story, *record}},
                      [this, search](const IndexIdsReply& reply) {
                        const Timestamp start = reply.incomplete_from.value_or(Timestamp::max());
                        locate_named_objects(search, [=, this] { add_manifest_segments(search, start); });
                      });
  });
}

void LostSegmentService::locate_named_objects(const SearchPointer& search, const Task& on_done) {
  const StoryId story = search->request.story;
  const bool has_shared_manifest =
      !std::ranges::all_of(search->unvisited_extents, &Extent::is_pack, &Search::Candidate::extent);
  const auto locate_object = [=, this](size_t index, const Callback<void>& on_located) {
    const std::string& key = search->request.object_keys[index];
    const std::optional<Extent> pack = parse_pack_key(key);
    if (pack && pack->pack_story == story) search->named_ranges.push_back({pack->start, pack->end});
    if (pack || !has_shared_manifest) return post_result(tiers_.runtime, on_located, Result<void>());
    tiers_.archive.read_summary({.file = parse_object_file(key)}, [=](const Result<FileSummary>& summary) {
      search->has_unlocated_file |= !summary;
      if (!summary) return on_located(summary.error().code == ErrorCode::kDataLoss ? Result<void>() : summary.error());
      for (const SegmentFileEntry& entry : summary->entries) {
        if (entry.story == story) search->named_ranges.push_back({entry.extent.start, entry.extent.end});
      }
      on_located({});
    });
  };
  run_operations(
      tiers_.runtime, search->request.object_keys.size(), kCheckConcurrency, locate_object,
      [=](const Result<void>& located) { located ? on_done() : search->responder.send_error(located.error()); });
}

void LostSegmentService::add_manifest_segments(const SearchPointer& search, Timestamp start) {
  std::deque<Search::Candidate>& unvisited = search->unvisited_extents;
  while (!unvisited.empty()) {
    const Search::Candidate candidate = std::move(unvisited.front());
    unvisited.pop_front();
    const Extent& extent = candidate.extent;
    const bool is_due =
        search->manifest_segment_count < kMaxManifestSegmentCount && (extent.end > start || candidate.is_in_record);
    if (!extent.file || !(is_due || search->may_contain_named_file(extent))) continue;
    if (extent.level == 0) {
      search->segments.push_back(candidate);
      ++search->manifest_segment_count;
      continue;
    }
    const auto on_loaded = [this, search, start, extent](const Result<Manifest>& loaded) {
      const auto is_unvisited = [&](const TimeRange& range) { return range.end > extent.start; };
      if (!loaded && (search->has_unlocated_file || std::ranges::any_of(search->named_ranges, is_unvisited)))
        search->named_check_status = loaded.error();
      if (!loaded) return check_segments(search);
      const Manifest& manifest = *loaded;
      search->manifests.push_back({extent, manifest.extents});
      for (size_t index = manifest.extents.size(); index-- > 0;)
        search->unvisited_extents.push_front({manifest.extents[index], manifest.joined_copy});
      add_manifest_segments(search, start);
    };
    return load_or_rebuild_manifest(search, extent, on_loaded);
  }
  check_segments(search);
}

// It bypasses the locator, whose cache would hide a loss that stops the other mergers.
void LostSegmentService::load_or_rebuild_manifest(const SearchPointer& search, const Extent& extent,
                                                  const Callback<Manifest>& callback) {
  const StoryId story = search->request.story;
  const auto on_rebuilt = [=](const Result<std::vector<Extent>>& extents) {
    if (!extents) return search->responder.send_error(extents.error());
    search->lost_extents.push_back(extent);
    callback(Manifest{story, *extents});
  };
  tiers_.fetcher.fetch_manifest(story, extent, [=, this](Result<Manifest> manifest) {
    if (manifest && manifest->joined_copy) manifest->joined_copy->file = extent.file;
    if (manifest || manifest.error().code != ErrorCode::kDataLoss) return callback(std::move(manifest));
    const auto start_rebuild =
        std::bind_front(rebuild_manifest_extents, std::ref(tiers_), story, extent, search->record);
    rebuilds_.join_request({extent.file, extent.bytes.offset}, start_rebuild, on_rebuilt);
  });
}

void LostSegmentService::check_segments(const SearchPointer& search) {
  const auto check_candidate = [this, search](size_t index, const Task& on_done) {
    const Search::Candidate& segment = search->segments[index];
    const auto is_named = [search](const Extent& extent) { return search->named_files.contains(extent.file); };
    const auto record_result = [search, is_named, extent = segment.extent, on_done](const Result<void>& intact) {
      if (is_data_loss(intact)) {
        search->lost_extents.push_back(extent);
      } else if (!intact && is_named(extent)) {
        search->named_check_status = intact;
      } else if (!intact && !extent.is_archived()) {
        search->merged_check_status = intact;
      }
      on_done();
    };
    const auto on_checked = [=, this, copy = segment.joined_copy](const Result<void>& intact) {
      is_data_loss(intact) && copy ? check_segment(search->request.story, *copy, is_named(*copy), record_result)
                                   : record_result(intact);
    };
    if (!segment.extent.is_archived()) search->merged_bytes += segment.extent.bytes.size_bytes;
    // An archive object can be copied back, and stops nothing while its summary has the ids.
    const bool verifies_events =
        segment.extent.is_archived() ? is_named(segment.extent) : search->merged_bytes <= kMaxVerifiedBytes;
    check_segment(search->request.story, segment.extent, verifies_events, on_checked);
  };
  run_concurrent_loop(tiers_.runtime, search->segments.size(), kCheckConcurrency, check_candidate, [this, search] {
    if (!search->named_check_status) {
      return search->responder.send_error(
          make_error(ErrorCode::kUnavailable, "cannot check a named object; delete it if only its reads fail: {}",
                     search->named_check_status.error().message));
    }
    if (!search->merged_check_status) {
      return search->responder.send_error(make_error(ErrorCode::kUnavailable,
                                                     "cannot check a merged file; start or remove its holders: {}",
                                                     search->merged_check_status.error().message));
    }
    repair_named_packs(search, [this, search](const Result<void>& repaired) {
      if (!repaired) {
        return search->responder.send_error(
            make_error(ErrorCode::kUnavailable, "cannot repair a named object: {}", repaired.error().message));
      }
      search->lost_extents.empty() ? update_catalog(search) : confirm_loss(search);
    });
  });
}

void LostSegmentService::repair_named_packs(const SearchPointer& search, const Callback<void>& callback) {
  std::vector<Extent> packs;
  for (const Search::Candidate& segment : search->segments) packs.push_back(segment.extent);
  for (const LoadedManifest& manifest : search->manifests) packs.push_back(manifest.extent);
  std::erase_if(packs, [&](const Extent& extent) {
    return !extent.is_pack() || !search->named_files.contains(extent.file) ||
           std::ranges::count(search->lost_extents, extent) > 0;
  });
  if (packs.empty()) return callback({});
  const auto on_read = [this, packs, callback](const Result<GetStoryReply>& reply) {
    if (!reply || !reply->layout) return callback(reply ? Result<void>() : reply.error());
    const auto repair_pack = [this, packs, story = reply->layout->story](size_t index, const Callback<void>& on_done) {
      tiers_.archive.run_maintenance_job<void>(
          [story, pack = packs[index]](ObjectStore& store) { return repair_pack_object(store, story, pack); }, on_done);
    };
    run_operations(tiers_.runtime, packs.size(), 1, repair_pack, callback);
  };
  tiers_.session.call_coordinator(GetStoryRequest{search->request.story}, kMergerCallTimeout, on_read);
}

Timestamp LostSegmentService::record_detection(const Search& search) {
  std::map<FileOffset, Timestamp>& times = detection_times_[search.request.story];
  times.insert(search.earlier_detection_times.begin(), search.earlier_detection_times.end());
  const Timestamp now = tiers_.clock.get_time();
  Timestamp latest_time;
  for (const Extent& extent : search.lost_extents)
    latest_time = std::max(latest_time, times.try_emplace({extent.file, extent.bytes.offset}, now).first->second);
  return latest_time;
}

void LostSegmentService::confirm_loss(const SearchPointer& search) {
  const AbandonLostSegmentsRequest& request = search->request;
  if (const Timestamp detected_at = record_detection(*search);
      detected_at > request.max_detection_time.value_or(Timestamp::max())) {
    return search->responder.send_error(
        make_error(ErrorCode::kOperationIdConflict,
                   "a segment of story {} was found lost at {}, after the request to accept losses; repeat the command",
                   request.story, detected_at));
  }
  const RefreshCatalogRecordRequest refresh{.story = request.story, .precedes_loss = true};
  notify_registered_nodes(tiers_, losses_, refresh, [this, search](Result<std::vector<RegisteredNode>> mergers) {
    if (!mergers) return search->responder.send_error(mergers.error());
    // A merger that restarts forgets the pending loss, and a disk that counted as removed may return. A merger that has
    // just got a new disk is the likeliest to.
    const bool has_merged_extent = !std::ranges::all_of(search->lost_extents, &Extent::is_archived);
    std::ranges::sort(*mergers, std::greater(), &RegisteredNode::revision);
    for (const auto& [merger, revision] : *mergers) {
      if (has_merged_extent && !search->initial_mergers.contains(merger.incarnation)) {
        return search->responder.send_error(
            make_error(ErrorCode::kUnavailable, "{} has started during the search for lost segments", merger.name));
      }
      if (search->merger_conditions.size() < kMaxComparedMergerCount)
        search->merger_conditions.push_back({make_node_key(merger.name), revision});
    }
    check_archive_mirror(search);
  });
}

// A restore from a mirror without the loss would have a given-up object beside the retries of its events.
void LostSegmentService::check_archive_mirror(const SearchPointer& search) {
  if (std::ranges::none_of(search->lost_extents, &Extent::is_archived)) return announce_loss(search);
  require_current_archive_mirror(tiers_, [this, search](const Result<void>& current) {
    current ? announce_loss(search) : search->responder.send_error(current.error());
  });
}

// The catalog's change frees the ids of the lost claims, so the shards must refuse claims before it.
void LostSegmentService::announce_loss(const SearchPointer& search) {
  const AbandonLostSegmentsRequest& request = search->request;
  call_open_shards(tiers_.session, request.shards, AnnounceSegmentLossRequest{.loss_time = request.loss_time},
                   [this, search](const Result<void>& announced) {
                     announced ? update_catalog(search) : search->responder.send_error(announced.error());
                   });
}

void LostSegmentService::update_catalog(const SearchPointer& search) {
  std::ranges::sort(search->lost_extents, {}, &Extent::start);
  const StoryId story = search->request.story;
  const auto mutation = [search](StoryId, CatalogRecord& current) {
    return replace_with_lost_extents(current, search->lost_extents, search->manifests);
  };
  const auto on_updated = [=, this](const CatalogRecords& records) {
    // One update changes a bounded number of extents, and none inside a manifest that is newer than the search. The
    // coordinator repeats the request.
    const auto remains = [&](const Extent& extent) { return may_refer_to_extent(*records.at(story), extent); };
    if (!records.contains(story) || std::ranges::any_of(search->lost_extents, remains))
      return search->responder.send_error({ErrorCode::kUnavailable, "the catalog does not name all lost segments yet"});
    detection_times_.erase(story);
    if (records.at(story)->abandonment_count == 0) {
      // A holder that is cut off from the metadata store would delay the reply.
      notify_id_holders(tiers_, records, [](const IndexedTimes& /*times*/) {});
      return search->responder.send_reply({});
    }
    if (!search->lost_extents.empty())
      STORYLOG_LOG(kWarning, "gave up {} segments or manifests of story {}", search->lost_extents.size(), story);
    // An earlier request may have failed after its update, so this one repeats these steps even if it found no loss.
    notify_id_holders(tiers_, records,
                      [=, this](const IndexedTimes& /*times*/) { publish_record(search, records.at(story)); });
  };
  // A merger runs one update at a time, and a command may name thousands of stories without a lost segment.
  if (search->lost_extents.empty()) return on_updated({{story, search->record}});
  tiers_.catalog.update_records({story}, mutation, on_updated, search->merger_conditions);
}

void LostSegmentService::publish_record(const SearchPointer& search, const CatalogRecordPointer& record) {
  const StoryId story = search->request.story;
  const auto on_notified = [=, this](const Result<std::vector<RegisteredNode>>& notified) {
    if (!notified) return search->responder.send_error(notified.error());
    trim_lost_ranges(tiers_, story, *record, search->request.shards, [search](const Result<void>& trimmed) {
      trimmed ? search->responder.send_reply({}) : search->responder.send_error(trimmed.error());
    });
  };
  notify_registered_nodes(tiers_, losses_, {.story = story}, on_notified);
}

}  // namespace storylog
