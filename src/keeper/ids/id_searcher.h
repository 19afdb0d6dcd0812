#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "keeper/ids/merger_caller.h"

namespace storylog::keeper {

// Requires that `records` are sorted by fingerprint.
std::optional<IdRecord> find_last_record(const std::vector<IdRecord>& records, IdFingerprint fingerprint);

// Runs a keeper's id searches on the mergers.
//
// A search goes to one holder, in a FindIdsRequest that it shares with other searches. If that holder is slow or cannot
// answer, the search also goes to the other one. If a holder lacks the index, it then goes to the other mergers in
// turn, because a former holder may still have it, and skips the silent ones. The last resort is a ReadIdsRequest.
// If that is slow, a holder gets it too, since its first recipient may be cut off, or have to build the index.
//
// A merger has only a few requests at a time. An overload therefore queues here, where the stories with the fewest
// waiting ids go first, and causes no timeouts whose retries would add to it.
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
    bool has_absent_holder = false;  // And `ranking` has further mergers.
    MonotonicTime deadline;          // It is not sent later.
    size_t attempt_count = 0;        // Of the FindIdsRequests that were sent.
    size_t max_attempt_count = kIdHolderCount;
    size_t pending_attempt_count = 0;
    std::string reader_name;          // Of a merger that has replied with kNeedsRead.
    std::optional<Error> read_error;  // It becomes the result unless a pending attempt succeeds.
    enum class State { kSent, kQueued, kReading } state = State::kSent;

    bool has_incomplete_holder() const { return max_attempt_count == SIZE_MAX; }
    size_t get_next_rank() const {
      return starts_at_second_holder && attempt_count < kIdHolderCount ? 1 - attempt_count : attempt_count;
    }
    // take_batch drops the attempt, if it is queued.
    void skip_attempt() {
      ++attempt_count;
      state = State::kSent;
    }
  };
  using SliceSearchPointer = std::shared_ptr<SliceSearch>;
  // A first attempt may be queued for both holders, and is sent by the one that has room first.
  struct QueuedAttempt {
    SliceSearchPointer slice_search;
    size_t attempt_index = 0;
  };
  struct StoryQueue {
    std::deque<QueuedAttempt> attempts;
    size_t id_count = 0;
  };
  struct MergerQueue {
    NodeEndpoint merger;
    std::map<StoryId, StoryQueue> stories;
    size_t id_count = 0;
    size_t pending_request_count = 0;
    bool is_send_scheduled = false;
    // Set if a request has failed, or become overdue, since the last reply.
    MonotonicTime silent_until = MonotonicTime::min();
    MonotonicTime next_send_time;
    Duration mean_latency{};
  };
  // For each IdSearch of a request, the searches that it combines.
  using Batch = std::vector<std::vector<SliceSearchPointer>>;

  void start_search(const SliceSearchPointer& slice_search);
  void start_next_attempt(const SliceSearchPointer& slice_search);
  // Treats an absent holder like one that lacks the index, once the first two mergers are silent.
  void detect_missing_holders(SliceSearch& slice_search) const;
  bool is_silent(const NodeEndpoint& merger) const;
  void send_read(const SliceSearchPointer& slice_search);
  void hedge_read(const SliceSearchPointer& slice_search, const std::string& reader_name);
  void handle_read_result(SliceSearch& slice_search, Result<IdSearchResult> result);
  // Returns whether the attempt must wait for a reply of the merger.
  bool queue_attempt(const SliceSearchPointer& slice_search, size_t rank);
  void schedule_send(MergerQueue& queue);
  Batch take_batch(MergerQueue& queue);
  void send_batch(MergerQueue& queue);
  void handle_silence(MergerQueue& queue, const Batch& overdue_batch);
  // `result` is null if the request has failed. Its records are sorted, and include those of other searches.
  void handle_result(const SliceSearchPointer& slice_search, const std::string& merger_name,
                     const IdSearchResult* result);
  void finish_search(SliceSearch& slice_search, Result<IdSearchResult> result);
  MonotonicTime get_time() const { return session_.get_runtime().get_monotonic_time(); }

  Session& session_;
  MergerCaller& mergers_;
  std::map<StoryId, uint8_t> slice_bits_;  // Of the stories that are known to have several slices.
  std::map<std::string, MergerQueue> queues_;
  NodeHealth slow_mergers_;
  size_t hedged_read_count_ = 0;  // Of the pending hedges.
  CallbackScope scope_;
};

}  // namespace storylog::keeper
