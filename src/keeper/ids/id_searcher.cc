#include "keeper/ids/id_searcher.h"

#include "core/coverage.h"
#include "runtime/concurrent_loop.h"

namespace storylog::keeper {
namespace {

constexpr Duration kBatchInterval = 2ms;  // Between requests to one merger.
constexpr Duration kMinHedgeDelay = 5ms;
constexpr Duration kMaxLatencySample = 100ms;
constexpr Duration kFindTimeout = 1s;

bool needs_event_read(const IdSearch& search) {
  return std::ranges::any_of(search.ids, [](const SearchedId& id) { return id.id_time != Timestamp(); });
}

}  // namespace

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
  slice_search->starts_at_second_holder =
      ranking.size() > 1 && slow_mergers_.get_rank(ranking[1].name, now) < slow_mergers_.get_rank(ranking[0].name, now);
  if (needs_event_read(slice_search->search)) slice_search->max_attempt_count = 0;
  start_next_attempt(slice_search);
}

void IdSearcher::start_next_attempt(const SliceSearchPointer& slice_search) {
  if (!slice_search->callback || slice_search->is_reading) return;
  if (slice_search->attempt_count >= std::min(slice_search->max_attempt_count, slice_search->ranking->size())) {
    if (slice_search->pending_attempt_count > 0 && slice_search->reader_name.empty()) return;
    slice_search->is_reading = true;
    return mergers_.call_merger(
        slice_search->search.slice, ReadIdsRequest{slice_search->search},
        scope_.bind([this, slice_search](Result<IdSearchResult> result, const SharedBytes& /*attachment*/) {
          finish_search(*slice_search, std::move(result));
        }),
        slice_search->reader_name);
  }
  size_t rank = slice_search->attempt_count++;
  if (slice_search->starts_at_second_holder && rank < kIdHolderCount) rank = 1 - rank;
  ++slice_search->pending_attempt_count;
  const NodeEndpoint& merger = (*slice_search->ranking)[rank];
  MergerQueue& queue = queues_[merger.name];
  queue.batch.push_back(slice_search);
  if (queue.batch.size() > 1) return;
  const Task send = scope_.bind([this, merger] { send_batch(merger); });
  const Duration delay = queue.next_send_time - get_time();
  if (delay <= 0s) return session_.get_runtime().post_task(send);
  session_.schedule_task(delay, send);
}

void IdSearcher::send_batch(const NodeEndpoint& merger) {
  MergerQueue& queue = queues_.at(merger.name);
  const MonotonicTime send_time = get_time();
  queue.next_send_time = send_time + kBatchInterval;
  const auto batch = std::make_shared<Batch>(std::exchange(queue.batch, {}));
  FindIdsRequest request;
  for (const SliceSearchPointer& slice_search : *batch) request.searches.push_back(slice_search->search);

  const auto hedge_batch = [this, batch, name = merger.name] {
    STORYLOG_COVER("ids.lookup_hedged");
    slow_mergers_.mark_suspect(name, get_time());
    for (const SliceSearchPointer& slice_search : *batch) start_next_attempt(slice_search);
  };
  // The delay grows with the merger's load, so that hedging does not double an overload.
  const client::TaskId hedge =
      session_.schedule_task(kMinHedgeDelay + 2 * queue.mean_latency, scope_.bind(hedge_batch));
  const auto on_reply = [=, this, &queue, name = merger.name](Result<FindIdsReply> reply) {
    session_.cancel_task(hedge);
    const bool is_valid = reply && reply->results.size() == batch->size();
    if (is_valid) {
      queue.mean_latency += (std::min(get_time() - send_time, kMaxLatencySample) - queue.mean_latency) / 8;
    } else {
      slow_mergers_.mark_suspect(name, get_time());
      mergers_.mark_failed(name);
    }
    for (size_t index = 0; index < batch->size(); ++index)
      handle_result((*batch)[index], name, is_valid ? &reply->results[index] : nullptr);
  };
  session_.get_rpc_client().call(merger.address, request, kFindTimeout, scope_.bind(on_reply));
}

void IdSearcher::handle_result(const SliceSearchPointer& slice_search, const std::string& merger_name,
                               IdSearchResult* result) {
  --slice_search->pending_attempt_count;
  if (result == nullptr || result->status == IdSearchStatus::kNotIndexed) {
    ++slice_search->max_attempt_count;
  } else if (result->status != IdSearchStatus::kNeedsRead) {
    return finish_search(*slice_search, std::move(*result));
  } else if (slice_search->reader_name.empty()) {
    slice_search->reader_name = merger_name;
  }
  start_next_attempt(slice_search);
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
