#pragma once

#include <memory>

#include "merger/ids/event_id_scanner.h"
#include "merger/ids/id_evictor.h"
#include "merger/ids/id_indexer.h"
#include "merger/read/loss_monitor.h"
#include "merger/read/record_validator.h"

namespace storylog {

// Serves the keepers' requests of schema/id_messages.h.
class IdService {
 public:
  IdService(Tiers& tiers, IdIndex& index, IdIndexer& indexer, IdArchive& archive, IdEvictor& evictor, ScanPool& scans,
            LossMonitor& losses);

 private:
  // One IdSearch on one state of the index.
  struct Lookup {
    IdSearch search;
    IdSliceState state;
    IdSearchResult result;
    std::vector<IdCandidate> candidates;  // The events that must be read to complete `result`.
  };

  void find_ids(FindIdsRequest request, const Responder<FindIdsReply>& responder);
  void read_ids(const ReadIdsRequest& request, const Responder<IdSearchResult>& responder);
  // Returns whether `lookup` has used a state that reflects every accepted loss.
  bool is_lookup_confirmed(const Lookup& lookup);
  // Repeats a read that has found events with an unconfirmed record, because they may have been given up since.
  void read_confirmed_ids(const IdSearch& search, MonotonicTime deadline, const Callback<IdSearchResult>& callback);
  void attempt_read(const IdSearch& search, Freshness freshness, MonotonicTime deadline,
                    const Callback<IdSearchResult>& callback);
  void finish_read(StoryId story, IdSearchResult result, const Callback<IdSearchResult>& callback);
  void send_filter_part(const GetIdFilterRequest& request, const Responder<GetIdFilterReply>& responder);
  // Applies the story's catalog record, and then indexes the slice through `end` unless the story has more slices.
  void prepare_index(IdSlice slice, Timestamp end, Freshness freshness, const Callback<void>& callback);
  void search_evicted_files(const IdSearch& search, MonotonicTime deadline,
                            const Callback<IdArchive::Matches>& callback);
  // `matches` stand for evicted files. A search that needs any other one is kNeedsRead.
  void run_lookups(std::vector<IdSearch> searches, const IdArchive::Matches& matches,
                   std::function<void(std::vector<Lookup>)> callback);
  // Both run on a worker thread.
  IdSearchStatus run_lookup(Lookup& lookup) const;
  Result<void> search_id_files(Lookup& lookup) const;

  Tiers& tiers_;
  IdIndex& index_;
  IdIndexer& indexer_;
  IdArchive& archive_;
  IdEvictor& evictor_;
  LossMonitor& losses_;
  RecordValidator record_validator_;
  EventIdScanner scanner_;
  size_t pending_find_count_ = 0;
  size_t pending_read_count_ = 0;
  std::unique_ptr<WorkerPool> search_pool_;
  std::unique_ptr<WorkerPool> filter_pool_;
};

}  // namespace storylog
