#include "merger/ids/id_service.h"

#include "core/coverage.h"
#include "merger/read/record_refresher.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

// Keepers retry a lookup that times out. Without a limit, abandoned lookups would delay all later ones indefinitely.
constexpr size_t kMaxPendingRequestCount = 256;
constexpr size_t kSearchThreadCount = 8;
// An index that is further behind is probably being rebuilt.
constexpr Duration kMaxIndexLag = 1min;

Result<void> check_pending_count(size_t request_count) {
  if (request_count < kMaxPendingRequestCount) return {};
  return make_error(ErrorCode::kOverloaded, "{} id lookups are pending", request_count);
}

bool may_have_ids(const IdFile& id_file, const IdSearch& search) {
  return id_file.range.end > std::max(search.range.start, search.indexed_range.start) &&
         id_file.range.start < search.indexed_range.end;
}

std::vector<IdFilePointer> list_evicted_files(const IdSliceState& state, const IdSearch& search) {
  std::vector<IdFilePointer> id_files;
  std::ranges::copy_if(state.id_files, std::back_inserter(id_files), [&](const IdFilePointer& id_file) {
    return id_file->needs_archive() && may_have_ids(*id_file, search);
  });
  return id_files;
}

}  // namespace

IdService::IdService(Tiers& tiers, IdIndex& index, IdIndexer& indexer, IdArchive& archive, IdEvictor& evictor,
                     ScanPool& scans, LossMonitor& losses)
    : tiers_(tiers),
      index_(index),
      indexer_(indexer),
      archive_(archive),
      evictor_(evictor),
      losses_(losses),
      record_validator_(tiers),
      scanner_(tiers, scans),
      search_pool_(tiers.runtime.create_worker_pool("id-search", kSearchThreadCount)),
      filter_pool_(tiers.runtime.create_worker_pool("id-filter", 1)) {
  losses.set_record_observer(std::bind_front(&IdIndex::apply_record, &index));
  tiers.server.register_handler<FindIdsRequest>(std::bind_front(&IdService::find_ids, this));
  tiers.server.register_handler<ReadIdsRequest>(std::bind_front(&IdService::read_ids, this));
  tiers.server.register_handler<GetIdFilterRequest>(
      [this](const GetIdFilterRequest& request, const Responder<GetIdFilterReply>& responder) {
        prepare_index({request.story}, request.end, Freshness::kCached, [=, this](const Result<void>& prepared) {
          prepared ? send_filter_part(request, responder) : responder.send_error(prepared.error());
        });
      });
}

void IdService::find_ids(FindIdsRequest request, const Responder<FindIdsReply>& responder) {
  if (auto admitted = check_pending_count(pending_find_count_); !admitted)
    return responder.send_error(admitted.error());
  ++pending_find_count_;
  run_lookups(std::move(request.searches), {}, [this, responder](std::vector<Lookup> lookups) {
    --pending_find_count_;
    FindIdsReply reply;
    for (Lookup& lookup : lookups) {
      if (!lookup.result.records.empty() && !is_lookup_confirmed(lookup)) {
        lookup.result.status = IdSearchStatus::kNeedsRead;
        lookup.result.records.clear();
      }
      reply.results.push_back(std::move(lookup.result));
    }
    responder.send_reply(reply);
  });
}

void IdService::read_ids(const ReadIdsRequest& request, const Responder<IdSearchResult>& responder) {
  if (!request.search.slice.is_valid()) return responder.send_error({ErrorCode::kInvalidArgument, "invalid id slice"});
  if (auto admitted = check_pending_count(pending_read_count_); !admitted)
    return responder.send_error(admitted.error());
  ++pending_read_count_;
  const auto send_result = [this, responder](const Result<IdSearchResult>& result) {
    --pending_read_count_;
    responder.send_result(result);
  };
  const MonotonicTime deadline = tiers_.get_monotonic_time() + kIdRequestTimeout;
  read_confirmed_ids(request.search, deadline, [=, this](const Result<IdSearchResult>& result) {
    if (result || tiers_.get_monotonic_time() >= deadline) return send_result(result);
    // An id file was damaged, or a segment may have expired since the catalog record was cached.
    attempt_read(request.search, Freshness::kCurrent, deadline, send_result);
  });
}

bool IdService::is_lookup_confirmed(const Lookup& lookup) {
  const StoryId story = lookup.search.slice.story;
  const CatalogRecordPointer record = tiers_.catalog.find_cached_record(story);
  return losses_.is_record_confirmed(story) && (!record || record->abandonment_count <= lookup.state.abandonment_count);
}

void IdService::read_confirmed_ids(const IdSearch& search, MonotonicTime deadline,
                                   const Callback<IdSearchResult>& callback) {
  const StoryId story = search.slice.story;
  if (losses_.is_record_confirmed(story)) return attempt_read(search, Freshness::kCached, deadline, callback);
  attempt_read(search, Freshness::kCached, deadline, [=, this](const Result<IdSearchResult>& result) {
    if (!result || result->records.empty()) return callback(result);
    // Retries must be answered without etcd and the coordinators too, so a failed validation only delays them.
    const auto repeat_read = [=, this](bool /*is_record_recent*/) {
      if (auto known = losses_.check_no_pending_loss(story); !known) return callback(known.error());
      attempt_read(search, Freshness::kCached, deadline, callback);
    };
    losses_.confirm_record(story, [=, this](bool is_confirmed) {
      if (is_confirmed) return attempt_read(search, Freshness::kCached, deadline, callback);
      record_validator_.validate_record(story, repeat_read);
    });
  });
}

void IdService::attempt_read(const IdSearch& search, Freshness freshness, MonotonicTime deadline,
                             const Callback<IdSearchResult>& callback) {
  const auto read_events = [this, deadline, callback](std::vector<Lookup> lookups) {
    Lookup& lookup = lookups.front();
    const IdSearchStatus status = lookup.result.status;
    const StoryId story = lookup.search.slice.story;
    if (status == IdSearchStatus::kComplete || status == IdSearchStatus::kOtherSlices)
      return finish_read(story, std::move(lookup.result), callback);
    if (status == IdSearchStatus::kNotIndexed || lookup.candidates.empty())
      return callback(Error{ErrorCode::kUnavailable, "an id file must be rebuilt"});
    scanner_.find_ids(
        story, {std::move(lookup.candidates), lookup.search.range.end, deadline, lookup.state.abandonment_count},
        [this, story, result = lookup.result, callback](const Result<std::vector<IdRecord>>& records) mutable {
          if (!records) return callback(records.error());
          if (!records->empty()) STORYLOG_COVER("ids.found_in_events");
          result.status = IdSearchStatus::kComplete;
          result.records.insert(result.records.begin(), records->begin(), records->end());
          finish_read(story, std::move(result), callback);
        });
  };
  prepare_index(search.slice, search.indexed_range.end, freshness, [=, this](const Result<void>& prepared) {
    if (!prepared) return callback(prepared.error());
    search_evicted_files(search, deadline, [=, this](const Result<IdArchive::Matches>& matches) {
      matches ? run_lookups({search}, *matches, read_events) : callback(matches.error());
    });
  });
}

void IdService::search_evicted_files(const IdSearch& search, MonotonicTime deadline,
                                     const Callback<IdArchive::Matches>& callback) {
  const IdSliceState state = index_.get_state(search.slice);
  const std::vector<IdFilePointer> id_files = list_evicted_files(state, search);
  if (id_files.empty()) return callback(IdArchive::Matches());
  evictor_.record_lookup(search.slice, state);
  std::vector<IdKey> keys;
  keys.reserve(search.ids.size());
  for (const SearchedId& id : search.ids) keys.push_back(make_id_key(id.fingerprint));
  std::ranges::sort(keys);
  archive_.find_keys(id_files, std::move(keys), deadline, callback);
}

// The indexer and the scanner use the catalog's cached record, which may have been replaced during the search.
void IdService::finish_read(StoryId story, IdSearchResult result, const Callback<IdSearchResult>& callback) {
  const CatalogRecordPointer record = tiers_.catalog.find_newest_record(story);
  result.abandonment_count =
      std::max(index_.get_state({story}).abandonment_count, record ? record->abandonment_count : 0);
  callback(std::move(result));
}

void IdService::prepare_index(IdSlice slice, Timestamp end, Freshness freshness, const Callback<void>& callback) {
  const auto on_record = [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return callback(record.error());
    index_.apply_record(slice.story, **record);
    if (slice.bit_count < index_.get_state(slice).story_slice_bits) return callback({});
    if (indexer_.has_long_transfer(slice) && index_.get_state(slice).get_indexed_through() < end)
      return callback(Error{ErrorCode::kUnavailable, "the id files are being copied from another merger"});
    indexer_.extend_index(slice, end, tiers_.get_monotonic_time() + kIdRequestTimeout / 2, callback);
  };
  if (freshness == Freshness::kCurrent || tiers_.catalog.find_newest_record(slice.story))
    return tiers_.catalog.read_record(slice.story, freshness, on_record);
  // Retries must not need etcd, also after the record's eviction. The index has learned of every accepted loss.
  const IdSliceState state = index_.get_state(slice);
  if (state.lost_through && state.get_indexed_through() >= end)
    return post_result(tiers_.runtime, callback, Result<void>());
  refresh_catalog_record(tiers_, slice.story, on_record);
}

void IdService::send_filter_part(const GetIdFilterRequest& request, const Responder<GetIdFilterReply>& responder) {
  IdSliceState state = index_.get_state({request.story});
  if (state.story_slice_bits > 0) return responder.send_reply({});
  if (state.get_indexed_through() < request.end)
    return responder.send_error({ErrorCode::kUnavailable, "an id file must be rebuilt"});
  evictor_.record_lookup({request.story}, state);
  std::erase_if(state.id_files, [&](const IdFilePointer& id_file) { return id_file->range.start >= request.end; });
  if (std::ranges::any_of(state.id_files, &IdFile::needs_archive)) return responder.send_reply({});
  uint64_t id_count = 0;
  for (const IdFilePointer& id_file : state.id_files) id_count += id_file->id_count;
  const size_t block_count = request.part_index == 0 ? count_filter_blocks(id_count) : request.block_count;
  if (block_count > request.block_count) return responder.send_reply({});
  const GetIdFilterReply reply{static_cast<uint32_t>(block_count), state.expired_through};
  filter_pool_->compute_result(
      [=, this] {
        return index_.get_directory().build_filter_part(state.id_files, reply.block_count, request.part_index);
      },
      [=, this](const Result<IdFilterPart>& part) {
        if (part) return responder.send_reply(reply, SharedBytes(std::string(view_array<IdFilterBlock>(*part))));
        index_.remove_damaged_files({request.story});
        responder.send_error(part.error());
      });
}

void IdService::run_lookups(std::vector<IdSearch> searches, const IdArchive::Matches& matches,
                            std::function<void(std::vector<Lookup>)> callback) {
  std::vector<Lookup> lookups;
  lookups.reserve(searches.size());
  for (IdSearch& search : searches) {
    const IdSlice slice = search.slice;
    index_.count_searched_ids(slice, search.ids.size());
    IdSliceState state = index_.get_state(slice);
    evictor_.record_lookup(slice, state);
    for (IdFilePointer& id_file : state.id_files) {
      if (const auto match = matches.find(id_file); match != matches.end()) id_file = match->second;
    }
    lookups.push_back({std::move(search), std::move(state)});
  }
  search_pool_->compute_result(
      [this, lookups = std::move(lookups)]() mutable {
        for (Lookup& lookup : lookups) lookup.result.status = run_lookup(lookup);
        return std::move(lookups);
      },
      [this, callback = std::move(callback)](std::vector<Lookup> finished) {
        for (const Lookup& lookup : finished) {
          if (lookup.result.status == IdSearchStatus::kNotIndexed) index_.remove_damaged_files(lookup.search.slice);
          if (!lookup.result.records.empty()) STORYLOG_COVER("ids.found_in_id_file");
        }
        callback(std::move(finished));
      });
}

IdSearchStatus IdService::run_lookup(Lookup& lookup) const {
  IdSearch& search = lookup.search;
  lookup.result.expired_through = lookup.state.expired_through;
  lookup.result.slice_bits = lookup.state.story_slice_bits;
  if (search.slice.bit_count < lookup.state.story_slice_bits) return IdSearchStatus::kOtherSlices;
  const Timestamp indexed_through = lookup.state.get_indexed_through();
  if (indexed_through < search.indexed_range.end) {
    const bool is_far_behind = search.indexed_range.end - indexed_through > kMaxIndexLag;
    return is_far_behind ? IdSearchStatus::kNotIndexed : IdSearchStatus::kNeedsRead;
  }
  search.range.start = std::max(search.range.start, lookup.state.expired_through);
  if (!list_evicted_files(lookup.state, search).empty()) return IdSearchStatus::kNeedsRead;
  if (!search_id_files(lookup)) return IdSearchStatus::kNotIndexed;
  for (const SearchedId& id : search.ids) {
    if (id.id_time <= Timestamp() || id.id_time > Timestamp::max() - kMaxIdLag) continue;
    const IdCandidate candidate{std::max(id.id_time - kMaxIdLead, search.range.start),
                                std::min(id.id_time + kMaxIdLag, search.range.end), id.fingerprint};
    if (candidate.start < candidate.end) lookup.candidates.push_back(candidate);
  }
  return lookup.candidates.empty() ? IdSearchStatus::kComplete : IdSearchStatus::kNeedsRead;
}

// An id repeats if it was used again after its event expired or was lost, so the newest location decides.
Result<void> IdService::search_id_files(Lookup& lookup) const {
  const IdSearch& search = lookup.search;
  std::vector<IdFingerprint> remaining_ids(search.ids.size());
  std::ranges::transform(search.ids, remaining_ids.begin(), &SearchedId::fingerprint);
  std::ranges::sort(remaining_ids, {}, make_id_key);
  std::vector<IdKey> keys;
  std::vector<IdLocation> matches;
  const auto resolve_id = [&](IdFingerprint fingerprint) {
    const IdKey key = make_id_key(fingerprint);
    auto location = std::ranges::upper_bound(matches, key, {}, &IdLocation::key);
    while (location != matches.begin() && location[-1].key == key) {
      const Timestamp timestamp = (--location)->timestamp;
      const bool is_confirmed = location->is_confirmed();
      if (!search.range.contains(timestamp) || (is_confirmed && location->get_fingerprint() != fingerprint)) continue;
      if (is_confirmed && !lookup.state.may_be_lost(timestamp)) {
        lookup.result.records.push_back({fingerprint, timestamp, location->content_checksum});
        if (search.finds_all_events) continue;
        return true;
      }
      lookup.candidates.push_back({timestamp, timestamp + 1ns, fingerprint});
    }
    return false;
  };
  const std::vector<IdFilePointer>& id_files = lookup.state.id_files;
  for (auto id_file = id_files.rbegin(); id_file != id_files.rend() && !remaining_ids.empty(); ++id_file) {
    if (!may_have_ids(**id_file, search)) continue;
    keys.resize(remaining_ids.size());
    std::ranges::transform(remaining_ids, keys.begin(), make_id_key);
    matches.clear();
    if (auto found = index_.get_directory().find_keys(**id_file, keys, matches); !found) return found;
    std::erase_if(remaining_ids, resolve_id);
  }
  return {};
}

}  // namespace storylog
