#include "keeper/ids/id_searcher.h"

#include <span>

#include "core/coverage.h"
#include "runtime/concurrent_loop.h"
#include "runtime/post_result.h"

namespace storylog::keeper {
namespace {

constexpr Duration kBatchInterval = 2ms;  // Between requests to one merger, unless they are full.
constexpr size_t kFullBatchIdCount = 1024;
constexpr size_t kMaxPendingRequestCount = 3;
constexpr Duration kMinHedgeDelay = 5ms;
constexpr Duration kMaxLatencySample = 100ms;
constexpr Duration kSilenceTimeout = 150ms;  // After the hedge delay.
constexpr Duration kSilenceDuration = 2s;
constexpr Duration kFindTimeout = 1s;
constexpr Duration kReadHedgeDelay = 250ms;
// Keeps the hedges from doubling an overload.
constexpr size_t kMaxHedgedReadCount = 16;

bool needs_event_read(const IdSearch& search) {
  return std::ranges::any_of(search.ids, [](const SearchedId& id) { return id.id_time != Timestamp(); });
}

bool can_combine(const IdSearch& left, const IdSearch& right) {
  return left.slice == right.slice && left.range.start == right.range.start && left.range.end == right.range.end;
}

void add_search(IdSearch& combined, const IdSearch& search) {
  combined.ids.insert(combined.ids.end(), search.ids.begin(), search.ids.end());
  combined.indexed_range = {std::min(combined.indexed_range.start, search.indexed_range.start),
                            std::max(combined.indexed_range.end, search.indexed_range.end)};
}

}  // namespace

std::optional<IdRecord> find_last_record(const std::vector<IdRecord>& records, IdFingerprint fingerprint) {
  const auto end = std::ranges::upper_bound(records, fingerprint, {}, &IdRecord::fingerprint);
  if (end == records.begin() || end[-1].fingerprint != fingerprint) return std::nullopt;
  return end[-1];
}

void IdSearcher::search_story(IdSearch search, Callback<IdSearchResult> callback) {
  const StoryId story = search.slice.story;
  const auto slice_bits = slice_bits_.find(story);
  if (slice_bits == slice_bits_.end())
    return start_search(std::make_shared<SliceSearch>(SliceSearch{std::move(search), std::move(callback)}));

  std::vector<IdSearch> searches;
  for (const SearchedId& id : search.ids) {
    const IdSlice slice = select_id_slice(story, slice_bits->second, id.fingerprint);
    const auto existing = std::ranges::find(searches, slice, &IdSearch::slice);
    existing != searches.end() ? existing->ids.push_back(id)
                               : searches.push_back({slice, {id}, search.range, search.indexed_range});
  }
  const auto total = std::make_shared<IdSearchResult>();
  const size_t search_count = searches.size();
  auto search_slice = [this, total, searches = std::move(searches)](size_t index, const Callback<void>& on_done) {
    const auto add_result = [total, on_done](const Result<IdSearchResult>& result) {
      if (!result) return on_done(result.error());
      total->records.insert(total->records.end(), result->records.begin(), result->records.end());
      total->expired_through = std::max(total->expired_through, result->expired_through);
      on_done({});
    };
    start_search(std::make_shared<SliceSearch>(SliceSearch{searches[index], add_result}));
  };
  run_operations(session_.get_runtime(), search_count, search_count, std::move(search_slice),
                 [total, callback = std::move(callback)](const Result<void>& searched) {
                   searched ? callback(std::move(*total)) : callback(searched.error());
                 });
}

void IdSearcher::start_search(const SliceSearchPointer& slice_search) {
  const bool is_repeated = slice_search->ranking != nullptr;
  slice_search->ranking = mergers_.get_ranking(slice_search->search.slice);
  const std::vector<NodeEndpoint>& ranking = *slice_search->ranking;
  if (ranking.empty() && !is_repeated) {
    return mergers_.refresh_mergers(
        scope_.bind([this, slice_search](const Result<void>& /*refreshed*/) { start_search(slice_search); }));
  }
  const MonotonicTime now = get_time();
  slice_search->deadline = now + kIdRequestTimeout;
  slice_search->starts_at_second_holder =
      ranking.size() > 1 && slow_mergers_.get_rank(ranking[1].name, now) < slow_mergers_.get_rank(ranking[0].name, now);
  slice_search->has_absent_holder =
      ranking.size() > kIdHolderCount && mergers_.has_absent_holder(slice_search->search.slice);
  if (needs_event_read(slice_search->search) || mergers_.needs_relay()) slice_search->max_attempt_count = 0;
  start_next_attempt(slice_search);
}

void IdSearcher::start_next_attempt(const SliceSearchPointer& slice_search) {
  if (!slice_search->callback || slice_search->state != SliceSearch::State::kSent) return;
  detect_missing_holders(*slice_search);
  const size_t index = slice_search->attempt_count;
  const size_t merger_count = slice_search->ranking->size();
  const size_t holder_count = std::min(kIdHolderCount, merger_count);
  const bool has_asked_holders = index >= holder_count;
  const bool has_reader = has_asked_holders && !slice_search->reader_name.empty();
  // If a holder lacks the index, its rebuild is faster than the timeout of a silent merger.
  const std::span holders(slice_search->ranking->data(), holder_count);
  const bool may_wait_for_holder = !slice_search->has_incomplete_holder() ||
                                   std::ranges::none_of(holders, std::bind_front(&IdSearcher::is_silent, this));
  if (index == holder_count && !has_reader && slice_search->pending_attempt_count > 0 && may_wait_for_holder) return;
  if (has_reader || index >= std::min(slice_search->max_attempt_count, merger_count)) return send_read(slice_search);
  const size_t rank = slice_search->get_next_rank();
  if (slice_search->has_incomplete_holder() && is_silent((*slice_search->ranking)[rank])) {
    slice_search->skip_attempt();
    return start_next_attempt(slice_search);
  }
  slice_search->state = SliceSearch::State::kQueued;
  if (queue_attempt(slice_search, rank) && index == 0 && merger_count > 1) queue_attempt(slice_search, 1 - rank);
}

// The merger that has an absent holder's rank may share a zone with the other holder.
void IdSearcher::detect_missing_holders(SliceSearch& slice_search) const {
  const std::vector<NodeEndpoint>& ranking = *slice_search.ranking;
  if (slice_search.has_absent_holder && slice_search.max_attempt_count > 0 && is_silent(ranking[0]) &&
      is_silent(ranking[1]))
    slice_search.max_attempt_count = SIZE_MAX;
}

bool IdSearcher::is_silent(const NodeEndpoint& merger) const {
  const auto queue = queues_.find(merger.name);
  return queue != queues_.end() && get_time() < queue->second.silent_until;
}

void IdSearcher::send_read(const SliceSearchPointer& slice_search) {
  slice_search->state = SliceSearch::State::kReading;
  const IdSlice slice = slice_search->search.slice;
  client::TaskId hedge;
  if (const std::optional<NodeEndpoint> reader = mergers_.select_merger(slice, slice_search->reader_name)) {
    hedge = session_.schedule_task(
        kReadHedgeDelay, scope_.bind([this, slice_search, name = reader->name] { hedge_read(slice_search, name); }));
  }
  const auto on_reply = [this, slice_search, hedge](Result<IdSearchResult> result, const SharedBytes& /*attachment*/) {
    session_.cancel_task(hedge);
    handle_read_result(*slice_search, std::move(result));
  };
  ++slice_search->pending_attempt_count;
  mergers_.call_merger(slice, ReadIdsRequest{slice_search->search}, scope_.bind(on_reply), slice_search->reader_name);
}

void IdSearcher::hedge_read(const SliceSearchPointer& slice_search, const std::string& reader_name) {
  if (!slice_search->callback || mergers_.needs_relay() || hedged_read_count_ == kMaxHedgedReadCount) return;
  const std::vector<NodeEndpoint>& ranking = *slice_search->ranking;
  const std::span holders(ranking.data(),
                          std::min(slice_search->has_absent_holder ? 1 : kIdHolderCount, ranking.size()));
  const auto holder = std::ranges::find_if(holders, [&](const NodeEndpoint& node) { return node.name != reader_name; });
  if (holder == holders.end()) return;
  const auto on_reply = [this, slice_search, reader_name](Result<IdSearchResult> result) {
    --hedged_read_count_;
    if (result && slice_search->callback) mergers_.mark_failed(reader_name);
    handle_read_result(*slice_search, std::move(result));
  };
  ++hedged_read_count_;
  ++slice_search->pending_attempt_count;
  session_.get_rpc_client().call(holder->address, ReadIdsRequest{slice_search->search}, kIdRequestTimeout,
                                 scope_.bind(on_reply));
}

void IdSearcher::handle_read_result(SliceSearch& slice_search, Result<IdSearchResult> result) {
  if (--slice_search.pending_attempt_count == 0 || result) return finish_search(slice_search, std::move(result));
  slice_search.read_error = result.error();
}

bool IdSearcher::queue_attempt(const SliceSearchPointer& slice_search, size_t rank) {
  const NodeEndpoint& merger = (*slice_search->ranking)[rank];
  MergerQueue& queue = queues_[merger.name];
  queue.merger = merger;
  const bool must_wait = queue.pending_request_count + queue.id_count / kFullBatchIdCount >= kMaxPendingRequestCount;
  StoryQueue& story = queue.stories[slice_search->search.slice.story];
  story.attempts.push_back({slice_search, slice_search->attempt_count});
  story.id_count += slice_search->search.ids.size();
  queue.id_count += slice_search->search.ids.size();
  schedule_send(queue);
  return must_wait;
}

void IdSearcher::schedule_send(MergerQueue& queue) {
  if (queue.stories.empty() || queue.pending_request_count == kMaxPendingRequestCount ||
      std::exchange(queue.is_send_scheduled, true))
    return;
  const Task send = scope_.bind([this, &queue] {
    queue.is_send_scheduled = false;
    send_batch(queue);
    schedule_send(queue);
  });
  const Duration delay = queue.next_send_time - get_time();
  if (delay <= 0s || queue.id_count >= kFullBatchIdCount) return session_.get_runtime().post_task(send);
  session_.schedule_task(delay, send);
}

IdSearcher::Batch IdSearcher::take_batch(MergerQueue& queue) {
  std::vector<StoryQueue*> stories;
  stories.reserve(queue.stories.size());
  for (auto& [id, story] : queue.stories) stories.push_back(&story);
  std::ranges::stable_sort(stories, {}, &StoryQueue::id_count);
  const MonotonicTime now = get_time();
  Batch batch;
  size_t id_count = 0;
  for (StoryQueue* story : stories) {
    for (; !story->attempts.empty() && id_count < kFullBatchIdCount; story->attempts.pop_front()) {
      const auto& [slice_search, attempt_index] = story->attempts.front();
      const IdSearch& search = slice_search->search;
      story->id_count -= search.ids.size();
      queue.id_count -= search.ids.size();
      if (!slice_search->callback || attempt_index != slice_search->attempt_count) continue;
      if (now > slice_search->deadline) {
        post_result(session_.get_runtime(), std::exchange(slice_search->callback, {}),
                    make_error(ErrorCode::kOverloaded, "too many id lookups wait for {}", queue.merger.name));
        continue;
      }
      if (slice_search->attempt_count++ == 0)
        slice_search->starts_at_second_holder = slice_search->ranking->front().name != queue.merger.name;
      ++slice_search->pending_attempt_count;
      slice_search->state = SliceSearch::State::kSent;
      id_count += search.ids.size();
      const auto group =
          std::ranges::find_if(batch, [&](const auto& other) { return can_combine(other.front()->search, search); });
      (group != batch.end() ? *group : batch.emplace_back()).push_back(slice_search);
    }
  }
  std::erase_if(queue.stories, [](const auto& entry) { return entry.second.attempts.empty(); });
  return batch;
}

void IdSearcher::send_batch(MergerQueue& queue) {
  const auto batch = std::make_shared<const Batch>(take_batch(queue));
  if (batch->empty()) return;
  const MonotonicTime send_time = get_time();
  queue.next_send_time = send_time + kBatchInterval;
  ++queue.pending_request_count;
  FindIdsRequest request;
  for (const auto& group : *batch) {
    request.searches.push_back(group.front()->search);
    for (size_t index = 1; index < group.size(); ++index) add_search(request.searches.back(), group[index]->search);
  }

  const auto timeout = std::make_shared<client::TaskId>();
  const auto hedge_batch = [this, batch, timeout, &queue] {
    *timeout =
        session_.schedule_task(kSilenceTimeout, scope_.bind([this, batch, &queue] { handle_silence(queue, *batch); }));
    STORYLOG_COVER("ids.lookup_hedged");
    slow_mergers_.mark_suspect(queue.merger.name, get_time());
    for (const auto& group : *batch)
      std::ranges::for_each(group, std::bind_front(&IdSearcher::start_next_attempt, this));
  };
  // The delay grows with the merger's load, so that hedging does not double an overload.
  *timeout = session_.schedule_task(kMinHedgeDelay + 2 * queue.mean_latency, scope_.bind(hedge_batch));
  const auto on_reply = [=, this, &queue](Result<FindIdsReply> reply) {
    session_.cancel_task(*timeout);
    --queue.pending_request_count;
    schedule_send(queue);
    const bool is_valid = reply && reply->results.size() == batch->size();
    queue.silent_until = is_valid ? MonotonicTime::min() : get_time() + kSilenceDuration;
    if (is_valid) {
      queue.mean_latency += (std::min(get_time() - send_time, kMaxLatencySample) - queue.mean_latency) / 8;
    } else {
      slow_mergers_.mark_suspect(queue.merger.name, get_time());
      mergers_.mark_failed(queue.merger.name);
    }
    for (size_t index = 0; index < batch->size(); ++index) {
      IdSearchResult* result = is_valid ? &reply->results[index] : nullptr;
      if (is_valid) std::ranges::stable_sort(result->records, {}, &IdRecord::fingerprint);
      for (const SliceSearchPointer& slice_search : (*batch)[index])
        handle_result(slice_search, queue.merger.name, result);
    }
  };
  session_.get_rpc_client().call(queue.merger.address, request, kFindTimeout, scope_.bind(on_reply));
}

void IdSearcher::handle_silence(MergerQueue& queue, const Batch& overdue_batch) {
  queue.silent_until = get_time() + kSilenceDuration;
  mergers_.mark_failed(queue.merger.name);
  std::vector<SliceSearchPointer> searches;
  for (const auto& group : overdue_batch) searches.insert(searches.end(), group.begin(), group.end());
  for (const auto& [story, story_queue] : queue.stories) {
    for (const auto& [slice_search, attempt_index] : story_queue.attempts) {
      detect_missing_holders(*slice_search);
      if (!slice_search->has_incomplete_holder() || attempt_index != slice_search->attempt_count) continue;
      slice_search->skip_attempt();
      searches.push_back(slice_search);
    }
  }
  std::ranges::for_each(searches, std::bind_front(&IdSearcher::start_next_attempt, this));
}

void IdSearcher::handle_result(const SliceSearchPointer& slice_search, const std::string& merger_name,
                               const IdSearchResult* result) {
  --slice_search->pending_attempt_count;
  const bool has_answer = result != nullptr && result->status != IdSearchStatus::kNotIndexed &&
                          result->status != IdSearchStatus::kNeedsRead;
  if (!has_answer && slice_search->read_error && slice_search->pending_attempt_count == 0)
    return finish_search(*slice_search, *slice_search->read_error);
  if (result == nullptr) return start_next_attempt(slice_search);
  if (result->status == IdSearchStatus::kNotIndexed) {
    slice_search->max_attempt_count = SIZE_MAX;
    const bool is_queued = slice_search->state == SliceSearch::State::kQueued;
    if (is_queued && is_silent((*slice_search->ranking)[slice_search->get_next_rank()])) slice_search->skip_attempt();
    return start_next_attempt(slice_search);
  }
  if (result->status == IdSearchStatus::kNeedsRead) {
    if (slice_search->reader_name.empty()) slice_search->reader_name = merger_name;
    return start_next_attempt(slice_search);
  }
  IdSearchResult own_result{result->status, {}, result->expired_through, result->slice_bits};
  for (const SearchedId& id : slice_search->search.ids) {
    if (const auto record = find_last_record(result->records, id.fingerprint)) own_result.records.push_back(*record);
  }
  finish_search(*slice_search, std::move(own_result));
}

void IdSearcher::finish_search(SliceSearch& slice_search, Result<IdSearchResult> result) {
  Callback<IdSearchResult> callback = std::exchange(slice_search.callback, {});
  if (!callback) return;
  if (!result || result->status == IdSearchStatus::kComplete) return callback(std::move(result));
  const IdSlice slice = slice_search.search.slice;
  if (result->slice_bits <= slice.bit_count || result->slice_bits > kMaxIdSliceBits)
    return callback(make_error(ErrorCode::kUnavailable, "a merger replied with slice_bits={}", result->slice_bits));
  STORYLOG_COVER("ids.slices_learned");
  slice_bits_[slice.story] = std::max(slice_bits_[slice.story], result->slice_bits);
  search_story(slice_search.search, std::move(callback));
}

}  // namespace storylog::keeper
