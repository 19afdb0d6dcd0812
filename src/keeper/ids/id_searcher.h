#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "keeper/ids/merger_caller.h"

namespace storylog::keeper {

// Runs a keeper's id searches on the mergers.
//
// A search goes to one holder, in a FindIdsRequest that it shares with other searches. If that holder is slow or cannot
// answer, the search also goes to the other one, and to one more merger for each that fails or lacks the index, because
// a former holder may still have it. The last resort is a ReadIdsRequest.
class IdSearcher {
 public:
  IdSearcher(Session& session, MergerCaller& mergers) : session_(session), mergers_(mergers) {}

  // `search.slice` is the whole story. A result has the status kComplete.
  void search_story(IdSearch search, Callback<IdSearchResult> callback);

 private:
  struct SliceSearch {
    IdSearch search;
    Callback<IdSearchResult> callback;  // Empty once it has run.
    MergerCaller::Ranking ranking;
    bool starts_at_second_holder = false;
    size_t attempt_count = 0;
    size_t max_attempt_count = kIdHolderCount;
    size_t pending_attempt_count = 0;
    std::string reader_name;  // Of a merger that has replied with kNeedsRead.
    bool is_reading = false;
  };
  using SliceSearchPointer = std::shared_ptr<SliceSearch>;
  using Batch = std::vector<SliceSearchPointer>;
  struct MergerQueue {
    Batch batch;
    MonotonicTime next_send_time;
    Duration mean_latency{};
  };

  void start_search(const SliceSearchPointer& slice_search);
  void start_next_attempt(const SliceSearchPointer& slice_search);
  void send_batch(const NodeEndpoint& merger);
  // `result` is null if the request has failed.
  void handle_result(const SliceSearchPointer& slice_search, const std::string& merger_name, IdSearchResult* result);
  void finish_search(SliceSearch& slice_search, Result<IdSearchResult> result);
  MonotonicTime get_time() const { return session_.get_runtime().get_monotonic_time(); }

  Session& session_;
  MergerCaller& mergers_;
  std::map<StoryId, uint8_t> slice_bits_;  // Of the stories that are known to have several slices.
  std::map<std::string, MergerQueue> queues_;
  NodeHealth slow_mergers_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
