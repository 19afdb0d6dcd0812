#include "keeper/ids/published_ids.h"

#include "core/coverage.h"
#include "keeper/append/expiry_checker.h"
#include "keeper/ids/id_filter_set.h"
#include "keeper/ids/id_searcher.h"
#include "runtime/periodic_timer.h"
#include "runtime/post_result.h"

namespace storylog {
namespace keeper {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr int kIdleTickCount = 600;    // Unused filters are dropped after so many ticks.
constexpr int kEvictedTickCount = 60;  // A story whose filters did not fit has none for so many ticks.
constexpr size_t kMaxFilterLoadCount = 8;

class ShardPublishedIds;

// What the shards of one keeper share.
struct SharedIdState {
  SharedIdState(Session& session, uint64_t memory_budget_bytes)
      : runtime(session.get_runtime()),
        budget_bytes(memory_budget_bytes),
        mergers(session),
        searcher(session, mergers),
        expiry_checker(session),
        timer(runtime, kTickInterval, [this] { run_tick(); }) {}

  void run_tick();
  // Evicts the largest filters until the rest fit. One story's lookups then share packets, unlike those of many.
  void enforce_budget() const;
  // A filter is loaded only into half of the free budget, so that it is not evicted again soon.
  uint32_t count_loadable_blocks() const {
    return std::min<uint64_t>((budget_bytes - used_bytes) / 2 / sizeof(IdFilterBlock), UINT32_MAX);
  }

  Runtime& runtime;
  const uint64_t budget_bytes;
  uint64_t used_bytes = 0;
  uint64_t last_shard_number = 0;
  std::map<uint64_t, ShardPublishedIds*> active_shards;  // By number.
  MergerCaller mergers;
  IdSearcher searcher;
  ExpiryChecker expiry_checker;
  RequestCoalescer<uint64_t, void> filter_loads{kMaxFilterLoadCount};
  PeriodicTimer timer;
};

// Its filters are only a cache. Only a leader checks ids, so most followers have none.
class ShardPublishedIds final : public PublishedIds {
 public:
  ShardPublishedIds(SharedIdState& shared, StoryId story)
      : shared_(shared), number_(++shared.last_shard_number), story_(story), filters_(shared.budget_bytes / 8) {}

  ~ShardPublishedIds() override {
    shared_.used_bytes -= counted_bytes_;
    shared_.active_shards.erase(number_);
  }

  void add_trimmed_id(IdFingerprint fingerprint, TimeRange range) override {
    if (state_ != CacheState::kCaching) return filters_.skip_through(range.end);
    filters_.add_key(make_id_key(fingerprint), range.start, range.end);
    update_used_bytes();
  }

  void advance_trim_point(Timestamp published_through) override {
    trim_point_ = std::max(trim_point_, published_through);
  }

  void skip_trim_point(Timestamp published_through) override {
    filters_.skip_through(published_through);
    update_used_bytes();
    advance_trim_point(published_through);
  }

  void keep_filters() override { use_filters(); }
  bool is_loading_filters() const override { return !has_load_failed_ && make_filter_request(); }

  Timestamp get_expired_through() const override {
    return std::min(expired_through_, std::max(trim_point_, searched_through_));
  }

  bool may_contain(IdFingerprint fingerprint, Timestamp id_time, Timestamp start) override {
    if (trim_point_ > start && (is_story_deleted() || has_trimmed_time(id_time, start))) return true;
    use_filters();
    return trim_point_ > start && filters_.probe_key(make_id_key(fingerprint)).end > start;
  }

  void prefetch_filters(IdFingerprint fingerprint) const override { filters_.prefetch_key(make_id_key(fingerprint)); }

  void find_ids(std::vector<QueriedId> ids, Timestamp start,
                Callback<std::vector<std::optional<IdRecord>>> callback) override {
    IdSearch search = plan_search(ids, start);
    auto on_result =
        scope_.bind([this, ids = std::move(ids), callback = std::move(callback)](Result<IdSearchResult> result) {
          if (!result) return callback(describe_search_error(result.error()));
          raise_expired_through(result->expired_through);
          if (is_story_deleted()) return callback(Error{ErrorCode::kUnavailable, "the story is being deleted"});
          callback(select_originals(ids, std::move(result->records)));
        });
    if (search.ids.empty()) return post_result(shared_.runtime, std::move(on_result), IdSearchResult());
    searched_through_ = std::max(searched_through_, search.range.end);
    STORYLOG_COVER("ids.merger_lookup");
    shared_.searcher.search_story(std::move(search), std::move(on_result));
  }

  void check_expiry(Timestamp timestamp, Callback<ExpiryStatus> callback) override {
    shared_.expiry_checker.check_expiry(story_, timestamp, scope_.bind(std::move(callback)));
  }

  size_t get_size_bytes() const { return counted_bytes_; }

  void evict_filters() {
    STORYLOG_COVER("ids.filters_evicted");
    drop_filters(CacheState::kEvicted);
    remaining_tick_count_ = kEvictedTickCount;
  }

  // Returns whether the shard has become idle.
  bool run_tick() {
    --remaining_tick_count_ > 0 ? queue_filter_load() : drop_filters(CacheState::kIdle);
    return state_ == CacheState::kIdle;
  }

 private:
  enum class CacheState { kIdle, kCaching, kEvicted };

  // The mergers can discard a story's ids before its deletion has ended this shard.
  bool is_story_deleted() const { return expired_through_ == Timestamp::max(); }

  // Returns whether the id is generated, and its own time admits an event in [start, trim point).
  bool has_trimmed_time(Timestamp id_time, Timestamp start) const {
    return id_time != Timestamp() && id_time - kMaxIdLead < trim_point_ && id_time > start - kMaxIdLag;
  }

  IdSearch plan_search(const std::vector<QueriedId>& ids, Timestamp start) {
    IdSearch search{.slice = {story_}, .range = {start, trim_point_}};
    BoundingInterval all_times;
    for (const auto& [fingerprint, id_time, unfiltered_range] : ids) {
      BoundingInterval times = filters_.probe_key(make_id_key(fingerprint));
      if (unfiltered_range.start < unfiltered_range.end) {
        times.add_interval(unfiltered_range.start, unfiltered_range.end);
        search.range.end = std::max(search.range.end, unfiltered_range.end);
      }
      const bool reads_events = has_trimmed_time(id_time, start);
      if (times.end > start) all_times.add_interval(times.start, times.end);
      if (times.end > start || reads_events) search.ids.push_back({fingerprint, reads_events ? id_time : Timestamp()});
    }
    search.indexed_range = {all_times.start, std::min(all_times.end, search.range.end)};
    return search;
  }

  static Error describe_search_error(const Error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot check the id against published events: {}{}", error,
                      error.code == ErrorCode::kDataLoss
                          ? "; if no copy can be restored, run `storylog story accept-loss` for the story"
                          : "");
  }

  static std::vector<std::optional<IdRecord>> select_originals(const std::vector<QueriedId>& ids,
                                                               std::vector<IdRecord> records) {
    std::ranges::stable_sort(records, {}, &IdRecord::fingerprint);
    std::vector<std::optional<IdRecord>> originals(ids.size());
    for (size_t index = 0; index < ids.size(); ++index)
      originals[index] = find_last_record(records, ids[index].fingerprint);
    return originals;
  }

  void raise_expired_through(Timestamp expired_through) {
    expired_through_ = std::max(expired_through_, expired_through);
    filters_.drop_expired_filters(expired_through_);
    update_used_bytes();
  }

  void use_filters() {
    if (state_ == CacheState::kEvicted) return;
    remaining_tick_count_ = kIdleTickCount;
    if (std::exchange(state_, CacheState::kCaching) == CacheState::kCaching) return;
    shared_.active_shards.emplace(number_, this);
    queue_filter_load();
  }

  void drop_filters(CacheState state) {
    state_ = state;
    filters_.drop_filters();
    shared_.used_bytes -= std::exchange(counted_bytes_, 0);
  }

  void update_used_bytes() {
    shared_.used_bytes += filters_.get_size_bytes() - std::exchange(counted_bytes_, filters_.get_size_bytes());
    shared_.enforce_budget();
  }

  // Returns nothing unless the filter of the skipped ids needs another part.
  std::optional<GetIdFilterRequest> make_filter_request() const {
    if (state_ != CacheState::kCaching || !filters_.has_gap()) return std::nullopt;
    GetIdFilterRequest request{story_, filters_.get_skipped_through(), shared_.count_loadable_blocks()};
    if (const IdFilter* filter = filters_.get_loading_filter()) {
      request.block_count = filter->get_block_count();
      request.part_index = filter->get_part_count();
    }
    return request;
  }

  // After a failure, the next tick continues the load.
  void queue_filter_load() {
    if (!make_filter_request()) return;
    const auto send_request = [&shared = shared_, number = number_](const Callback<void>& on_done) {
      ShardPublishedIds* shard = shared.active_shards.contains(number) ? shared.active_shards.at(number) : nullptr;
      const std::optional<GetIdFilterRequest> request = shard != nullptr ? shard->make_filter_request() : std::nullopt;
      if (!request) return post_result(shared.runtime, on_done, Result<void>());
      auto add_part = shard->scope_.bind(std::bind_front(&ShardPublishedIds::add_filter_part, shard, *request));
      shared.mergers.call_merger({request->story}, *request,
                                 [=](const Result<GetIdFilterReply>& reply, const SharedBytes& bytes) mutable {
                                   on_done({});
                                   add_part(reply, bytes);
                                 });
    };
    shared_.filter_loads.join_request(number_, send_request, {});
  }

  void add_filter_part(const GetIdFilterRequest& request, const Result<GetIdFilterReply>& result,
                       const SharedBytes& bytes) {
    has_load_failed_ = !result;
    if (!result) return;
    const GetIdFilterReply& reply = *result;
    const std::optional<GetIdFilterRequest> expected = make_filter_request();
    if (!expected || expected->end != request.end || expected->part_index != request.part_index) return;
    if (reply.block_count == 0 || reply.block_count > expected->block_count) return evict_filters();
    IdFilterPart part = load_array<IdFilterBlock>(bytes.view());
    const uint32_t block_count = request.part_index == 0 ? reply.block_count : expected->block_count;
    if (part.size() != count_filter_part_blocks(block_count, request.part_index)) return;
    STORYLOG_COVER("ids.filter_part_loaded");
    filters_.add_loaded_part(block_count, std::move(part));
    raise_expired_through(reply.expired_through);
    queue_filter_load();
  }

  SharedIdState& shared_;
  const uint64_t number_;
  const StoryId story_;
  IdFilterSet filters_;
  size_t counted_bytes_ = 0;  // This shard's share of `shared_.used_bytes`.
  CacheState state_ = CacheState::kIdle;
  int remaining_tick_count_ = 0;  // Until the state becomes kIdle.
  bool has_load_failed_ = false;
  Timestamp trim_point_;
  Timestamp searched_through_;
  Timestamp expired_through_;
  CallbackScope scope_;
};

void SharedIdState::run_tick() {
  mergers.refresh_outdated_mergers();  // A keeper may need them first while no coordinator answers.
  std::erase_if(active_shards, [](const auto& entry) { return entry.second->run_tick(); });
}

void SharedIdState::enforce_budget() const {
  const auto get_size_bytes = [](const auto& entry) { return entry.second->get_size_bytes(); };
  while (used_bytes > budget_bytes)
    std::ranges::max_element(active_shards, {}, get_size_bytes)->second->evict_filters();
}

}  // namespace
}  // namespace keeper

struct PublishedIdService::Implementation : keeper::SharedIdState {
  using SharedIdState::SharedIdState;
};

PublishedIdService::PublishedIdService(Session& session, uint64_t memory_budget_bytes)
    : implementation_(std::make_unique<Implementation>(session, memory_budget_bytes)) {}

PublishedIdService::~PublishedIdService() = default;

std::unique_ptr<PublishedIds> PublishedIdService::create_published_ids(StoryId story) {
  return std::make_unique<keeper::ShardPublishedIds>(*implementation_, story);
}

}  // namespace storylog
