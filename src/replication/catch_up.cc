#include "replication/catch_up.h"

#include <algorithm>
#include <utility>

#include "core/coverage.h"
#include "replication/failover/membership.h"
#include "replication/log/entry_batch.h"

namespace storylog {
namespace {

constexpr Duration kFetchTimeout = 1s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kDiskSpaceRetryDelay = 1s;
constexpr uint64_t kMaxUncheckedBytes = 256 * kKiB;

// Returns whether the partition may be unavailable until this keeper has caught up.
bool is_required(const ReplicaState& state) {
  const PartitionRecord& record = state.key.get_record();
  return is_loss_accepted(record) || record.claimant == state.context.node.self.incarnation;
}

// Each new epoch would otherwise make an excluded keeper copy the entries that it has no room for.
bool is_excluded(const ReplicaState& state) {
  return state.context.resource_level == ResourceLevel::kExhausted && !is_required(state) &&
         find_member(get_active_epoch(state.key.get_record()), state.get_node_name()) == nullptr;
}

// Never calls `callback` before it returns.
void read_local_entries(ReplicaState& state, Epoch epoch, LogIndex first_index, LogIndex last_index,
                        Callback<FetchedEntries> callback) {
  const auto on_read = [trim_index = state.store.get_first_needed_index(),
                        callback = std::move(callback)](const Result<std::vector<LogEntry>>& entries) {
    entries ? callback(FetchedEntries{*entries, trim_index}) : callback(entries.error());
  };
  if (auto entries = state.store.find_cached_entries(epoch, first_index, last_index))
    return state.context.node.runtime.post_task(std::bind_front(on_read, std::move(*entries)));
  state.store.read_entries(epoch, first_index, last_index, on_read);
}

}  // namespace

void fetch_entries(ReplicaState& state, RpcClient& client, const NodeEndpoint& source, Epoch epoch,
                   LogIndex first_index, LogIndex last_index, Callback<FetchedEntries> callback) {
  if (state.context.is_self(source))
    return read_local_entries(state, epoch, first_index, last_index, std::move(callback));
  client.call(
      source.address, FetchRequest{state.key.get_version(), epoch, first_index, last_index}, kFetchTimeout,
      [first_index, callback = std::move(callback)](const Result<FetchReply>& reply, const SharedBytes& payloads) {
        if (!reply) return callback(reply.error());
        auto entries = decode_entries(first_index, reply->entries, payloads);
        if (!entries) return callback(entries.error());
        callback(FetchedEntries{std::move(*entries), reply->trim_index});
      });
}

std::vector<NodeEndpoint> CatchUp::list_sources() const {
  std::vector<NodeEndpoint> sources = list_entry_holders(state_.key.get_record());
  if (extra_source_ && !contains_node(sources, extra_source_->name)) sources.push_back(*extra_source_);
  std::erase_if(sources, [this](const NodeEndpoint& source) { return source.name == state_.get_node_name(); });
  return sources;
}

void CatchUp::add_source(const NodeEndpoint& node) {
  extra_source_ = node;
  if (!std::exchange(is_candidate_, true)) timer_->cancel();
}

bool CatchUp::is_paced() const { return !is_candidate_ && !is_required(state_); }

void CatchUp::prefer_source(const std::string& node_name) {
  const std::vector<NodeEndpoint> sources = list_sources();
  source_index_ = std::ranges::find(sources, node_name, &NodeEndpoint::name) - sources.begin();
  scope_.cancel_callbacks();
  timer_->cancel();
  sources_without_entry_.clear();
  is_fetching_ = false;
  fetch_missing_entries();
}

void CatchUp::fetch_missing_entries() {
  if (is_fetching_ || timer_->is_pending()) return;
  EntryStore& store = state_.store;
  const LogIndex recorded_trim_index = state_.key.get_record().trim_index;
  if (store.find_first_missing() < recorded_trim_index) skip_to_snapshot(recorded_trim_index);
  // The snapshot below which a keeper has trimmed is committed.
  if (store.get_first_needed_index() > 1)
    state_.catch_up_index = std::max(state_.catch_up_index, store.get_first_needed_index());

  const LogIndex first_index = store.find_first_missing();
  if (std::exchange(missing_index_, first_index) != first_index) sources_without_entry_.clear();
  is_entry_missing_ =
      first_index <= std::max(state_.catch_up_index, state_.applied_index) || store.needs_repair(first_index);
  if (!is_entry_missing_) {
    used_reserve_bytes_ = 0;
    unchecked_bytes_ = 0;
    pacer_ = {};
    is_candidate_ = false;
  }
  if (!is_entry_missing_ || is_excluded(state_)) return;
  const std::vector<NodeEndpoint> sources = list_sources();
  if (sources.empty()) return;
  const NodeEndpoint& source = sources[source_index_ % sources.size()];
  is_fetching_ = true;
  // The source may hold an entry of the active epoch without knowing that it is committed.
  const Epoch active_epoch = get_active_epoch(state_.key.get_record()).number;
  const LogIndex commit_index = store.get_commit_index(active_epoch);
  const bool is_in_epoch = first_index <= commit_index;
  LogIndex last_index = std::max({first_index, state_.catch_up_index, state_.applied_index});
  if (is_paced()) last_index = std::min(last_index, first_index + pacer_.get_entry_count() - 1);
  fetch_entries(
      state_, state_.context.fetch_rpc, source, is_in_epoch ? active_epoch : Epoch(), first_index,
      is_in_epoch ? std::min(last_index, commit_index) : last_index,
      scope_.bind(std::bind_front(&CatchUp::handle_reply, this, source.name, state_.context.get_monotonic_time())));
}

void CatchUp::skip_to_snapshot(LogIndex snapshot_index) {
  STORYLOG_COVER("replication.skip_to_snapshot");
  state_.store.raise_first_needed_index(snapshot_index);
  state_.schedule_update();
}

// A keeper that can leave the epoch takes nothing of its reserve. Any other needs a part of it to commit new entries,
// so it leaves at least as much as it takes, or a third of that if the partition waits for it.
bool CatchUp::try_charge_reserve(const LogEntry& entry, const DiskReserve& reserve) {
  if (reserve.used_bytes == 0) return true;
  const bool is_urgent = is_required(state_);
  if (!is_urgent && !state_.context.is_needed_while_exhausted) return false;
  const uint64_t size_bytes = entry.content.get_stored_bytes().size();
  if (size_bytes + (used_reserve_bytes_ + size_bytes) / (is_urgent ? 3 : 1) > reserve.free_bytes) return false;
  used_reserve_bytes_ += size_bytes;
  return true;
}

void CatchUp::handle_reply(const std::string& source_name, MonotonicTime send_time,
                           const Result<FetchedEntries>& fetched) {
  ReplicationContext& context = state_.context;
  if (!fetched || (fetched->entries.empty() && fetched->trim_index <= missing_index_)) {
    if (fetched) sources_without_entry_.insert(source_name);
    if (extra_source_ && extra_source_->name == source_name) extra_source_.reset();
    pacer_ = {};
    const bool is_round_finished = ++source_index_ % std::max<size_t>(list_sources().size(), 1) == 0;
    return resume_after(is_round_finished ? kRetryDelay : 0ms);
  }
  if (fetched->trim_index > missing_index_) skip_to_snapshot(fetched->trim_index);
  const Duration fetch_duration = context.get_monotonic_time() - send_time;
  for (const LogEntry& entry : fetched->entries) unchecked_bytes_ += entry.content.get_stored_bytes().size();
  const DiskReserve sample = context.disk_reserve;
  const uint64_t reserve_bytes = sample.used_bytes + sample.free_bytes;
  if (reserve_bytes == 0 || (sample.used_bytes == 0 && unchecked_bytes_ < kMaxUncheckedBytes))
    return store_entries(*fetched, fetch_duration, sample);
  // A catch-up can write tens of MiB between two of the keeper's samples.
  context.readers->compute_result(
      [&file_system = context.node.runtime.get_file_system(), directory = context.node.data_directory] {
        return file_system.get_disk_space(directory);
      },
      scope_.bind([=, this](const Result<DiskSpace>& space) {
        const DiskReserve reserve = space ? divide_disk_reserve(reserve_bytes, space->available_bytes) : sample;
        if (reserve.used_bytes == 0) used_reserve_bytes_ = unchecked_bytes_ = 0;
        store_entries(*fetched, fetch_duration, reserve);
      }));
}

void CatchUp::store_entries(const FetchedEntries& fetched, Duration fetch_duration, const DiskReserve& reserve) {
  ReplicationContext& context = state_.context;
  size_t size_bytes = 0;
  Duration min_delay{};
  for (const LogEntry& entry : fetched.entries) {
    // The snapshot at the source's trim index replaces all entries that were copied so far.
    if (entry.index != fetched.trim_index && !try_charge_reserve(entry, reserve)) {
      min_delay = kDiskSpaceRetryDelay;
      break;
    }
    state_.store.add_entry(Epoch(), entry);
    size_bytes += entry.content.get_stored_bytes().size();
  }
  state_.schedule_update();
  const Duration transfer_time(size_bytes * std::nano::den /
                               std::max<uint64_t>(context.options.catch_up_bytes_per_second, 1));
  const MonotonicTime now = context.get_monotonic_time();
  const Duration pause = is_paced() && !fetched.entries.empty()
                             ? pacer_.record_fetch(fetched.entries.size(), size_bytes, fetch_duration)
                             : 0ns;
  context.catch_up_schedule.record_fetch(transfer_time, pause, now);
  context.wal.wait_for_sync(scope_.bind([this, min_delay, schedule = context.catch_up_schedule] {
    resume_after(std::max(schedule.get_next_fetch_time(is_paced()) - state_.context.get_monotonic_time(), min_delay));
  }));
}

void CatchUp::resume_after(Duration delay) {
  is_fetching_ = false;
  timer_->start(delay, [this] { fetch_missing_entries(); });
}

Result<void> CatchUp::check_recoverable() const {
  const auto lacks_entry = [this](const NodeEndpoint& source) { return sources_without_entry_.contains(source.name); };
  if (!is_entry_missing_ || state_.key.get_record().epochs.empty() || !std::ranges::all_of(list_sources(), lacks_entry))
    return {};
  // This keeper's own copy may be intact, or may have been read since the last fetch.
  if (state_.store.is_unreadable(missing_index_) || state_.store.find_first_missing() != missing_index_) return {};
  return make_error(ErrorCode::kDataLoss, "no keeper has an intact copy of entry {} of partition {}", missing_index_,
                    state_.partition);
}

}  // namespace storylog
