#include "merger/ids/id_service.h"

#include "core/coverage.h"

namespace storylog {
namespace {

// Keepers retry a lookup that times out. Without a limit, abandoned lookups would delay all later ones indefinitely.
constexpr size_t kMaxPendingLookupCount = 256;

}  // namespace

struct IdService::Lookup {
  FindIdsRequest request;
  Responder<FindIdsReply> responder;
  MonotonicTime deadline;
  std::vector<IdKey> keys;  // Sorted.
  Freshness freshness = Freshness::kCached;
  Timestamp expired_through;
  std::vector<IdLocation> matches;
};

IdService::IdService(Tiers& tiers, IdSectionReader& sections, IdIndex& index, ScanPool& scans)
    : tiers_(tiers), sections_(sections), index_(index), scanner_(tiers, scans) {
  tiers.server.register_handler<GetIdFilesRequest>([this](const GetIdFilesRequest& request,
                                                          const Responder<IdFileChain>& responder) {
    const auto send_first_result = [responder, is_sent = std::make_shared<bool>()](const Result<IdFileChain>& chain) {
      if (!std::exchange(*is_sent, true)) responder.send_result(chain);
    };
    tiers_.session.schedule_task(kIdRequestTimeout / 2, [send_first_result] { send_first_result(IdFileChain()); });
    index_.extend_chain(request.story, request.through, send_first_result);
  });
  tiers.server.register_handler<GetIdFilterRequest>(
      [this](const GetIdFilterRequest& request, const Responder<EmptyReply>& responder) {
        index_.read_filter(request.part, [responder](Result<std::string> filter) {
          filter ? responder.send_reply({}, SharedBytes(std::move(*filter))) : responder.send_error(filter.error());
        });
      });
  tiers.server.register_handler<FindIdsRequest>(
      [this](FindIdsRequest request, const Responder<FindIdsReply>& responder) {
        if (pending_lookup_count_ >= kMaxPendingLookupCount) {
          return responder.send_error(
              make_error(ErrorCode::kOverloaded, "{} id lookups are pending", pending_lookup_count_));
        }
        ++pending_lookup_count_;
        auto lookup = std::make_shared<Lookup>(
            Lookup{std::move(request), responder, tiers_.runtime.get_monotonic_time() + kIdRequestTimeout});
        for (const SearchedId& id : lookup->request.ids) lookup->keys.push_back(make_id_key(id.fingerprint));
        std::ranges::sort(lookup->keys);
        start_lookup(lookup);
      });
}

void IdService::start_lookup(const LookupPointer& lookup) {
  tiers_.catalog.read_record(
      lookup->request.story, lookup->freshness, [this, lookup](const Result<CatalogRecordPointer>& record) {
        if (!record) return handle_error(lookup, record.error());
        const FindIdsRequest& request = lookup->request;
        lookup->expired_through = (*record)->expired_through;
        const Timestamp start = std::max({request.indexed_start, request.start, lookup->expired_through});
        if (start >= request.indexed_end) return search_events(lookup);
        chain_loads_.join_request(
            request.story,
            std::bind_front(&IdIndex::load_chain, &index_, request.story, lookup->expired_through, request.indexed_end),
            std::bind_front(&IdService::search_id_files, this, lookup, start));
      });
}

// The chain may be too short or unavailable, because the id sections of the segments answer for the time after it.
void IdService::search_id_files(const LookupPointer& lookup, Timestamp start, Result<IdFileChain> loaded) {
  IdFileChain chain = loaded ? std::move(*loaded) : IdFileChain();
  lookup->expired_through = std::max(lookup->expired_through, chain.expired_through);
  std::erase_if(chain.id_files, [&](const IdFile& id_file) {
    return id_file.end <= start || id_file.start >= lookup->request.indexed_end;
  });
  index_.find_keys(
      lookup->request.story, std::move(chain.id_files), lookup->keys,
      [this, lookup, unindexed_start = std::max(start, chain.end)](Result<std::vector<IdLocation>> matches) {
        if (!matches) return handle_error(lookup, matches.error());
        lookup->matches = std::move(*matches);
        if (!lookup->matches.empty()) STORYLOG_COVER("ids.found_in_id_file");
        search_sections(lookup, unindexed_start);
      });
}

void IdService::search_sections(const LookupPointer& lookup, Timestamp start) {
  if (start >= lookup->request.indexed_end) return search_events(lookup);
  sections_.read_ids(
      lookup->request.story, start, lookup->request.indexed_end, [this, lookup, start](const Result<SegmentIds>& ids) {
        if (!ids) return handle_error(lookup, ids.error());
        for (const IdLocationsPointer& segment : ids->segments)
          select_id_locations(*segment, lookup->keys, lookup->matches);
        if (ids->end == start || tiers_.runtime.get_monotonic_time() > lookup->deadline) {
          return handle_error(lookup,
                              make_error(ErrorCode::kUnavailable, "the ids from {} on are not indexed yet", ids->end));
        }
        search_sections(lookup, ids->end);
      });
}

void IdService::search_events(const LookupPointer& lookup) {
  const FindIdsRequest& request = lookup->request;
  std::ranges::sort(lookup->matches);
  std::vector<IdCandidate> candidates;
  for (const SearchedId& id : request.ids) {
    const auto add_candidate = [&](Timestamp start, Timestamp end) {
      const IdCandidate candidate{std::max({start, request.start, lookup->expired_through}),
                                  std::min(end, request.through), id.fingerprint};
      if (candidate.start < candidate.end) candidates.push_back(candidate);
    };
    std::vector<IdLocation> locations;
    select_id_locations(lookup->matches, std::array{make_id_key(id.fingerprint)}, locations);
    for (const IdLocation& location : locations) add_candidate(location.timestamp, location.timestamp + 1ns);
    if (id.id_time > Timestamp() && id.id_time <= Timestamp::max() - kMaxIdLag) {
      add_candidate(id.id_time - kMaxIdLead, id.id_time + kMaxIdLag);
    }
  }
  scanner_.find_ids(request.story, {std::move(candidates), request.through, lookup->deadline},
                    [this, lookup](Result<std::vector<IdRecord>> records) {
                      if (!records) return handle_error(lookup, records.error());
                      if (!records->empty()) STORYLOG_COVER("ids.published_original_found");
                      finish_lookup(*lookup, FindIdsReply{std::move(*records), lookup->expired_through});
                    });
}

void IdService::handle_error(const LookupPointer& lookup, const Error& error) {
  // A segment or id file may have moved or expired since the catalog record was cached.
  const bool is_first_error = std::exchange(lookup->freshness, Freshness::kCurrent) == Freshness::kCached;
  if (is_first_error && tiers_.runtime.get_monotonic_time() < lookup->deadline) return start_lookup(lookup);
  finish_lookup(*lookup, error);
}

void IdService::finish_lookup(const Lookup& lookup, const Result<FindIdsReply>& result) {
  --pending_lookup_count_;
  lookup.responder.send_result(result);
}

}  // namespace storylog
