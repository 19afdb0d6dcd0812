#include "keeper/ids/published_ids.h"

#include <deque>

#include "core/coverage.h"
#include "keeper/append/expiry_checker.h"
#include "keeper/ids/id_filter_set.h"
#include "keeper/ids/merger_caller.h"
#include "runtime/periodic_timer.h"
#include "storage/id_file/id_file_store.h"

namespace storylog {
namespace keeper {
namespace {

// A shard asks for newer id files once it has trimmed this many indexed ids, or this much time, beyond its id files.
constexpr size_t kRefreshKeyCount = size_t{1} << 18;
constexpr size_t kMaxActiveRefreshes = 2;  // A shard that is in use queues behind those of all keepers at the merger.
constexpr size_t kMaxFetchesPerRefresh = 4;
constexpr Duration kRetryInterval = 250ms;

// What the shards of one keeper share.
struct SharedIdState {
  SharedIdState(const NodeContext& node, Session& session, uint64_t memory_quota_bytes, Duration id_run_interval)
      : refresh_age(id_run_interval),
        filters(node.runtime, node.data_directory + "/id_filters", memory_quota_bytes),
        mergers(session),
        expiry_checker(session),
        retry_timer(node.runtime, kRetryInterval, [this] {
          for (const Task& retry : std::exchange(retries, {})) retry();
          if (std::exchange(has_released_filters, false)) filters.evict_unreferenced_filters();
          start_refreshes();
        }) {}

  void start_refreshes() {
    while (!queued_refreshes.empty() && active_refresh_count < kMaxActiveRefreshes) {
      const Task start = std::move(queued_refreshes.front());
      queued_refreshes.pop_front();
      start();
    }
  }

  const Duration refresh_age;
  IdFilterCache filters;
  MergerCaller mergers;
  ExpiryChecker expiry_checker;
  std::deque<Task> queued_refreshes;
  std::vector<Task> retries;
  size_t active_refresh_count = 0;
  bool has_released_filters = false;
  PeriodicTimer retry_timer;
};

class ShardPublishedIds final : public PublishedIds {
 public:
  ShardPublishedIds(SharedIdState& shared, StoryId story, HashRange hash_range)
      : shared_(shared), story_(story), hash_range_(hash_range) {}

  ~ShardPublishedIds() override {
    if (state_ == RefreshState::kActive) --shared_.active_refresh_count;
    shared_.has_released_filters = true;
  }

  void add_trimmed_id(IdFingerprint fingerprint, TimeRange range) override {
    filters_.add_recent_key(make_id_key(fingerprint), range.start, range.end);
    queue_refresh_if_needed();
  }

  void advance_trim_point(Timestamp published_through) override {
    if (first_trim_point_ == Timestamp()) first_trim_point_ = published_through;
    trim_point_ = std::max(trim_point_, published_through);
    queue_refresh_if_needed();
  }

  void skip_trim_point(Timestamp published_through) override {
    filters_.skip_through(published_through);
    advance_trim_point(published_through);
  }

  Timestamp get_expired_through() const override {
    return std::min(expired_through_, std::max(trim_point_, searched_through_));
  }

  bool may_contain(IdFingerprint fingerprint, Timestamp id_time, Timestamp start) override {
    if (trim_point_ <= start) return false;
    std::vector<const IdFileFilters::Part*> spilled_parts;
    TimeHull times = filters_.probe_key(make_id_key(fingerprint), spilled_parts);
    for (const IdFileFilters::Part* part : spilled_parts)
      times.add_interval(part->reference.start, part->reference.end);
    return times.end > start || has_trimmed_time(id_time, start);
  }

  void find_ids(std::vector<QueriedId> ids, Timestamp start,
                Callback<std::vector<std::optional<IdRecord>>> callback) override {
    if (state_ == RefreshState::kQueued) start_refresh();  // A shard that is in use does not wait for its turn.
    auto lookup = std::make_shared<Lookup>(Lookup{std::move(ids), start, std::move(callback)});
    // Without filters, every id costs archive reads, which would delay the refresh that makes them unnecessary.
    if (filters_.has_gap() && !has_refresh_failed_) return waiting_lookups_.push_back(std::move(lookup));
    probe_filters(lookup);
  }

  void check_expiry(Timestamp timestamp, Callback<ExpiryStatus> callback) override {
    shared_.expiry_checker.check_expiry(story_, timestamp, scope_.bind(std::move(callback)));
  }

 private:
  enum class RefreshState { kIdle, kQueued, kActive, kDelayed };

  struct Lookup {
    std::vector<QueriedId> ids;
    Timestamp start;
    Callback<std::vector<std::optional<IdRecord>>> callback;
    std::vector<TimeHull> times;  // Where the filters admit each id.
  };

  // Returns whether the id is generated, and its own time admits an event in [start, trim point).
  bool has_trimmed_time(Timestamp id_time, Timestamp start = {}) const {
    return id_time != Timestamp() && id_time - kMaxIdLead < trim_point_ && id_time > start - kMaxIdLag;
  }

  void probe_filters(const std::shared_ptr<Lookup>& lookup) {
    std::vector<IdFilterCache::SpilledProbe> probes;
    std::vector<std::pair<size_t, IdFilePartReference>> probe_sources;
    for (const QueriedId& id : lookup->ids) {
      const IdKey key = make_id_key(id.fingerprint);
      std::vector<const IdFileFilters::Part*> spilled_parts;
      lookup->times.push_back(filters_.probe_key(key, spilled_parts));
      for (const IdFileFilters::Part* part : spilled_parts) {
        probes.push_back({part->filter, key});
        probe_sources.emplace_back(lookup->times.size() - 1, part->reference);
      }
    }
    shared_.filters.probe_spilled_filters(
        std::move(probes),
        scope_.bind([this, lookup, probe_sources = std::move(probe_sources)](const std::vector<bool>& matches) {
          for (size_t index = 0; index < matches.size(); ++index) {
            const auto& [id_index, part] = probe_sources[index];
            if (matches[index]) lookup->times[id_index].add_interval(part.start, part.end);
          }
          ask_merger(lookup);
        }));
  }

  void ask_merger(const std::shared_ptr<Lookup>& lookup) {
    FindIdsRequest request{.story = story_, .through = trim_point_, .start = lookup->start};
    TimeHull times;
    for (size_t index = 0; index < lookup->ids.size(); ++index) {
      const auto& [fingerprint, id_time, unfiltered_range] = lookup->ids[index];
      if (unfiltered_range.start < unfiltered_range.end) {
        lookup->times[index].add_interval(unfiltered_range.start, unfiltered_range.end);
        request.through = std::max(request.through, unfiltered_range.end);
      }
      if (lookup->times[index].is_empty() && !has_trimmed_time(id_time)) continue;
      request.ids.push_back({fingerprint, id_time});
      times.add_interval(lookup->times[index].start, lookup->times[index].end);
    }
    request.indexed_start = times.start;
    request.indexed_end = times.end;
    if (request.ids.empty()) return report_originals(*lookup, {});
    searched_through_ = std::max(searched_through_, request.through);
    STORYLOG_COVER("ids.merger_lookup");
    shared_.mergers.call_merger(
        story_, std::move(request), kIdRequestTimeout,
        scope_.bind([this, lookup](const Result<FindIdsReply>& reply, const SharedBytes& /*attachment*/) {
          if (reply) expired_through_ = std::max(expired_through_, reply->expired_through);
          if (reply) return report_originals(*lookup, reply->records);
          lookup->callback(
              make_error(ErrorCode::kUnavailable, "cannot check the id against published events: {}{}", reply.error(),
                         reply.error().code == ErrorCode::kDataLoss
                             ? "; if no copy can be restored, run `storylog story accept-loss` for the story"
                             : ""));
        }));
  }

  static void report_originals(const Lookup& lookup, const std::vector<IdRecord>& records) {
    std::map<IdFingerprint, std::optional<IdRecord>> records_by_id;
    for (const IdRecord& record : records) records_by_id[record.fingerprint] = record;
    std::vector<std::optional<IdRecord>> originals;
    originals.reserve(lookup.ids.size());
    for (const QueriedId& id : lookup.ids) originals.push_back(records_by_id[id.fingerprint]);
    lookup.callback(std::move(originals));
  }

  void queue_refresh_if_needed() {
    if (state_ != RefreshState::kIdle || trim_point_ <= filters_.get_covered_through()) return;
    const Duration age = trim_point_ - std::max(filters_.get_covered_through(), first_trim_point_);
    if (!filters_.has_gap() && filters_.get_recent_key_count() < kRefreshKeyCount && age < shared_.refresh_age) return;
    if (!waiting_lookups_.empty()) return start_refresh();
    state_ = RefreshState::kQueued;
    shared_.queued_refreshes.emplace_back(scope_.bind([this] {
      if (state_ == RefreshState::kQueued) start_refresh();
    }));
    shared_.start_refreshes();
  }

  void start_refresh() {
    state_ = RefreshState::kActive;
    has_refresh_failed_ = false;
    ++shared_.active_refresh_count;
    shared_.mergers.call_merger(
        story_, GetIdFilesRequest{story_, trim_point_}, kIdRequestTimeout,
        scope_.bind([this](const Result<IdFileChain>& chain, const SharedBytes& /*attachment*/) {
          if (!chain) return finish_refresh(false);
          expired_through_ = std::max(expired_through_, chain->expired_through);
          load_filters(*chain);
        }));
  }

  void select_parts(const IdFile& id_file) {
    IdFileFilters selected;
    for (size_t index = 0; index < id_file.parts.size(); ++index) {
      const IdFilePart& part = id_file.parts[index];
      if (part.last_key < get_first_id_key(hash_range_) || part.first_key > get_last_id_key(hash_range_)) continue;
      selected.parts.push_back({part.first_key, part.last_key, nullptr, make_part_reference(id_file, index)});
    }
    if (!selected.parts.empty()) loading_id_files_.push_back(std::move(selected));
  }

  void load_filters(const IdFileChain& chain) {
    loading_id_files_.clear();
    loading_through_ = chain.end;
    for (const IdFile& id_file : chain.id_files) select_parts(id_file);
    for (IdFileFilters& id_file : loading_id_files_) {
      for (IdFileFilters::Part& part : id_file.parts) {
        part.filter = shared_.filters.find_filter(part.reference);
        if (!part.filter) missing_parts_.push_back(&part);
      }
    }
    fetch_missing_filters();
  }

  void fetch_missing_filters() {
    for (; !missing_parts_.empty() && fetch_count_ < kMaxFetchesPerRefresh; missing_parts_.pop_back()) {
      fetch_filter(*missing_parts_.back());
    }
    if (fetch_count_ > 0) return;
    STORYLOG_COVER("ids.id_files_loaded");
    filters_.replace_id_files(std::exchange(loading_id_files_, {}), loading_through_);
    finish_refresh(true);
    shared_.start_refreshes();
  }

  void fetch_filter(IdFileFilters::Part& part) {
    ++fetch_count_;
    const auto on_cached = fetch_scope_.bind([this, &part](CachedFilterPointer filter) {
      part.filter = std::move(filter);
      --fetch_count_;
      fetch_missing_filters();
    });
    shared_.mergers.call_merger(
        story_, GetIdFilterRequest{part.reference}, kIdRequestTimeout,
        fetch_scope_.bind([this, &part, on_cached](const Result<EmptyReply>& reply, const SharedBytes& bytes) {
          auto filter = reply ? IdFilter::decode_filter(bytes.view()) : reply.error();
          if (!filter) return finish_refresh(false);
          shared_.filters.insert_filter(part.reference, std::move(*filter), on_cached);
        }));
  }

  void finish_refresh(bool has_succeeded) {
    has_refresh_failed_ = !has_succeeded;
    fetch_scope_.cancel_callbacks();
    fetch_count_ = 0;
    missing_parts_.clear();
    state_ = RefreshState::kDelayed;
    --shared_.active_refresh_count;
    shared_.has_released_filters = true;
    shared_.retries.emplace_back(scope_.bind([this] {
      state_ = RefreshState::kIdle;
      queue_refresh_if_needed();
    }));
    if (filters_.has_gap() && has_succeeded) return;
    for (const std::shared_ptr<Lookup>& lookup : std::exchange(waiting_lookups_, {})) probe_filters(lookup);
  }

  SharedIdState& shared_;
  const StoryId story_;
  const HashRange hash_range_;
  IdFilterSet filters_;
  Timestamp first_trim_point_;
  Timestamp trim_point_;
  Timestamp searched_through_;
  Timestamp expired_through_;
  RefreshState state_ = RefreshState::kIdle;
  bool has_refresh_failed_ = false;  // Lookups then work without filters, which may need the unreachable archive.
  std::vector<IdFileFilters>
      loading_id_files_;  // After a failure, they keep the fetched filters cached for the next refresh.
  Timestamp loading_through_;
  std::vector<IdFileFilters::Part*> missing_parts_;
  size_t fetch_count_ = 0;
  std::vector<std::shared_ptr<Lookup>> waiting_lookups_;
  CallbackScope fetch_scope_;
  CallbackScope scope_;
};

}  // namespace
}  // namespace keeper

struct PublishedIdService::Implementation : keeper::SharedIdState {
  using SharedIdState::SharedIdState;
};

PublishedIdService::PublishedIdService(const NodeContext& node, Session& session, uint64_t memory_quota_bytes,
                                       Duration id_run_interval)
    : implementation_(std::make_unique<Implementation>(node, session, memory_quota_bytes, id_run_interval)) {}

PublishedIdService::~PublishedIdService() = default;

std::unique_ptr<PublishedIds> PublishedIdService::create_published_ids(StoryId story, HashRange hash_range) {
  return std::make_unique<keeper::ShardPublishedIds>(*implementation_, story, hash_range);
}

}  // namespace storylog
