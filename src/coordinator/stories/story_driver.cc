#include "coordinator/stories/story_driver.h"

#include <algorithm>

#include "client/open_shard_calls.h"
#include "coordinator/balancer/shard_planner.h"
#include "coordinator/cluster/machine_checks.h"
#include "coordinator/stories/new_shards.h"
#include "coordinator/stories/story_record.h"
#include "core/coverage.h"
#include "core/resource_share.h"
#include "metadata/keys.h"
#include "metadata/last_creation_keys.h"
#include "metadata/retention.h"
#include "metadata/unknown_time.h"

namespace storylog {
namespace {

constexpr size_t kMaxPendingCallCount = 12288;
constexpr int kMaxRetentionAttemptCount = 8;
constexpr int kMaxCreationRoundCount = 32;

}  // namespace

struct StoryDriver::Creation {
  std::string path;
  std::optional<StorySettings> settings;
  bool supplies_timestamps = false;
  ChangeGuard guard;
  Callback<StoryRecord> callback;
  std::optional<UnknownTimeRecord> unknown_time;
  std::optional<Revision> round_revision;  // From CreationRounds, for one transaction.
  int round_count = 0;
  // The outcome of the last call of try_make_new_record.
  Result<void> reservation;
  bool needs_round = false;
};

bool StoryDriver::Waiter::is_satisfied(const StoryRecord& record) const {
  return wait == Wait::kUntilCreated ? record.state != StoryState::kCreating : is_settled(record);
}

StoryRecord StoryDriver::make_story_record(const std::string& path, const StorySettings& settings) {
  const CoordinatorOptions& options = context_.options;
  const bool is_window_narrow = !settings.acceptance_window && options.acceptance_window == 0s;
  StoryRecord record{.story = {.id = {context_.node.runtime.generate_random()},
                               .path = path,
                               .acceptance_window = settings.acceptance_window.value_or(options.get_default_window()),
                               .is_window_narrow = is_window_narrow}};
  if (is_registry_path(path)) {
    record.story.created_at = context_.node.clock.get_confirmed_time() - context_.node.clock.get_max_offset();
  } else if (const Duration retention = settings.retention.value_or(options.retention); retention > 0s) {
    record.retention = retention;
  }
  if (!is_registry_path(path)) record.registry_id_time = context_.node.clock.get_time();
  LoadModel& model = context_.cluster.get_load_model();
  const uint64_t expected_rate = std::max<uint64_t>(settings.expected_events_per_second.value_or(0), 1);
  constexpr uint64_t kExpectedRatePerShard = 20'000;
  const uint64_t required_count = (expected_rate - 1) / kExpectedRatePerShard + 1;
  record.target_shard_count =
      std::min<uint64_t>({required_count, model.count_partitions_with_table_space(), kMaxShardCount});
  record.min_shard_count = record.target_shard_count;
  record.shards = place_shards(record.target_shard_count, model);
  initialize_first_shards(record.shards, context_.node.runtime);
  return record;
}

Error StoryDriver::make_creation_error(const std::string& path) {
  const bool has_leader = context_.cluster.get_load_model().get_partition_count() > 0;
  const std::string cause =
      has_leader ? "the shard table of every partition is full; add keepers or delete stories"
                 : find_keeper_machine_problem(context_.cluster.get_view()).value_or("no partition has a live leader");
  return make_error(ErrorCode::kUnavailable, "cannot create story {:?}: {}", path, cause);
}

void StoryDriver::create_story(const std::string& path, const std::optional<StorySettings>& settings,
                               bool supplies_timestamps, const ChangeGuard& guard, Callback<StoryRecord> callback) {
  const std::string chronicle(get_chronicle_name(path));
  size_t& pending_count = pending_creation_counts_[chronicle];
  if (!is_registry_path(path) &&
      exceeds_chronicle_share(pending_count, compute_free_amount(kMaxPendingCallCount, pending_call_count_))) {
    const Error error =
        make_error(ErrorCode::kOverloaded, "chronicle {:?} has {} pending story creations", chronicle, pending_count);
    return context_.node.runtime.post_task(scope_.bind(std::bind_front(std::move(callback), error)));
  }
  ++pending_count;
  const auto creation =
      std::make_shared<Creation>(Creation{path, settings, supplies_timestamps, guard, std::move(callback)});
  if (context_.node.unknown_ranges.empty()) return write_new_record(creation, nullptr);
  read_record<UnknownTimeRecord>(context_.node.metadata, kUnknownTimeKey,
                                 scope_.bind([=, this](const Result<StoredRecord<UnknownTimeRecord>>& unknown_time) {
                                   if (!unknown_time) return finish_creation(creation, unknown_time.error());
                                   creation->unknown_time = unknown_time->record;
                                   write_new_record(creation, nullptr);
                                 }));
}

void StoryDriver::write_new_record(const std::shared_ptr<Creation>& creation, Task on_updated) {
  const auto mutation = [=, this](std::optional<StoryRecord>& record, Transaction& transaction) {
    return try_make_new_record(*creation, record, transaction);
  };
  const Callback<StoryRecord> on_created = std::bind_front(&StoryDriver::finish_creation, this, creation);
  if (is_registry_path(creation->path)) return commit_registry(creation->path, mutation, on_created);
  update_and_wait(creation->path, mutation,
                  {.wait = Wait::kUntilCreated, .callback = on_created, .on_updated = std::move(on_updated)});
}

bool StoryDriver::try_make_new_record(Creation& creation, std::optional<StoryRecord>& record,
                                      Transaction& transaction) {
  const std::string& path = creation.path;
  const std::string chronicle(get_chronicle_name(path));
  const std::optional<Revision> round_revision = std::exchange(creation.round_revision, std::nullopt);
  creation.reservation = {};
  creation.needs_round = false;
  const bool is_path_free = !record || (creation.settings && record->state == StoryState::kDeleted);
  if (!is_path_free || context_.cluster.get_load_model().count_partitions_with_table_space() == 0) return false;
  const uint64_t change_count = record ? record->change_count : 0;
  creation.reservation = creation.guard.is_outdated(change_count) ? ChangeGuard::make_outdated_error()
                                                                  : story_limiter_.reserve_story(path);
  if (!creation.reservation) return false;
  if (!is_registry_path(path)) {
    creation.needs_round = !round_revision && may_exceed_story_count(path);
    if (creation.needs_round) {
      story_limiter_.release_story(path);
      return false;
    }
    if (round_revision) transaction.conditions.push_back({make_last_creation_key(chronicle), *round_revision});
    transaction.writes.push_back({make_last_creation_key(chronicle), ""});
  }
  const Timestamp deleted_at = record ? record->deleted_at : Timestamp();
  record = make_story_record(path, creation.settings.value_or(StorySettings()));
  record->expired_through = deleted_at;
  record->change_count = change_count + 1;
  record->unknown_ranges = context_.node.unknown_ranges;
  if (creation.supplies_timestamps) record->story.is_window_narrow = false;
  if (const std::optional<UnknownTimeRecord>& unknown_time = creation.unknown_time) {
    record->story.may_repeat_claims = !unknown_time->allows_claims(chronicle);
    record->earlier_unaccepted_range_count = unknown_time->count_earlier_unaccepted_ranges(chronicle);
  }
  transaction.writes.push_back({make_story_path_key(record->story.id), serialize_versioned(StoryPathRecord{path})});
  return true;
}

void StoryDriver::finish_creation(const std::shared_ptr<Creation>& creation, Result<StoryRecord> record) {
  const std::string chronicle(get_chronicle_name(creation->path));
  story_limiter_.release_story(creation->path);
  const bool is_missing = !record && record.error().code == ErrorCode::kNotFound;
  if (std::exchange(creation->needs_round, false) && (record || is_missing)) {
    if (++creation->round_count > kMaxCreationRoundCount) {
      return finish_creation(
          creation,
          make_error(ErrorCode::kUnavailable, "the creation of story {:?} conflicted with other coordinators {} times",
                     creation->path, kMaxCreationRoundCount));
    }
    return creation_rounds_.queue_creation(chronicle,
                                           [=, this](const Result<Revision>& revision, const Task& on_finished) {
                                             if (!revision) return finish_creation(creation, revision.error());
                                             creation->round_revision = *revision;
                                             write_new_record(creation, on_finished);
                                           });
  }
  if (--pending_creation_counts_[chronicle] == 0) pending_creation_counts_.erase(chronicle);
  if (!creation->reservation) return creation->callback(creation->reservation.error());
  creation->callback(is_missing ? make_creation_error(creation->path) : std::move(record));
}

void StoryDriver::commit_registry(const std::string& path, const RecordMutation<StoryRecord>& create,
                                  const Callback<StoryRecord>& callback) {
  if (context_.node.unknown_ranges.empty()) return update_and_wait(path, create, {Wait::kUntilCreated, callback});
  const auto on_read = [=, this](const Result<StoredRecord<RunningTime>>& stored_time) {
    if (!stored_time) return callback(stored_time.error());
    // A second write would repeat a condition that may have failed.
    const auto write_count = std::make_shared<int>();
    const auto mutation = [=](std::optional<StoryRecord>& record, Transaction& transaction) {
      std::optional<StoryRecord> created = record;
      if (!create(created, transaction) || ++*write_count > 1) return false;
      created->story.created_at = std::max(created->story.created_at, stored_time->record.value_or(RunningTime()).end);
      transaction.conditions.push_back({kAppliedRunningTimeKey, stored_time->revision});
      record = std::move(created);
      return true;
    };
    const auto on_updated = [=](const Result<StoryRecord>& record) {
      if (record || *write_count <= 1) return callback(record);
      // The caller is a coordinator's writer of the registry, which repeats its request.
      callback(make_error(ErrorCode::kUnavailable, "the running time changed during the creation of {:?}", path));
    };
    update_and_wait(path, mutation, {Wait::kUntilCreated, on_updated});
  };
  read_record<RunningTime>(context_.node.metadata, kAppliedRunningTimeKey, scope_.bind(on_read));
}

void StoryDriver::create_story_locally(const DelegateCreationRequest& request, Callback<StoryRecord> callback) {
  const auto create = [this, request](Callback<StoryRecord> on_created) {
    create_story(request.path, request.settings, request.supplies_timestamps, ChangeGuard(request.change_count),
                 std::move(on_created));
  };
  if (request.settings) return create(std::move(callback));
  creations_.join_request(request.path, create, std::move(callback));
}

bool StoryDriver::may_exceed_story_count(const std::string& path) {
  const StoryRecord* record = context_.stories.find_story(path);
  if (record != nullptr && record->state < StoryState::kDeleting) return false;
  const std::string chronicle(get_chronicle_name(path));
  const uint64_t max_pending_count = kMaxPendingCallCount * context_.cluster.get_coordinators().size();
  return context_.stories.get_story_count(chronicle) + max_pending_count > context_.get_quota(chronicle).story_count;
}

void StoryDriver::delegate_or_create_story(const DelegateCreationRequest& request,
                                           const Callback<StoryRecord>& callback) {
  if (!delegator_.should_delegate(request.path) || (request.settings && !may_exceed_story_count(request.path)))
    return create_story_locally(request, callback);
  delegator_.delegate_creation(request, [=, this](const Result<void>& delegation) {
    if (!delegation && CreationDelegator::is_refusal(delegation.error())) return callback(delegation.error());
    // Without the creator's reply, the cached record may be older than the request.
    if (!delegation && request.settings) return create_story_locally(request, callback);
    const StoryRecord* record = context_.stories.find_story(request.path);
    record != nullptr&& is_active(*record) ? callback(*record) : create_story_locally(request, callback);
  });
}

void StoryDriver::change_story(const std::string& path, StoryChange change, Wait wait, Callback<StoryRecord> callback) {
  const auto mutation = [change = std::move(change)](std::optional<StoryRecord>& record, Transaction&) {
    return record && change(*record);
  };
  update_and_wait(path, mutation, {wait, std::move(callback), /*may_delegate=*/true});
}

void StoryDriver::change_retention(const std::string& path, const StoryChange& change,
                                   const Callback<StoryRecord>& callback, int attempt_count) {
  if (attempt_count == kMaxRetentionAttemptCount) {
    return callback(make_error(ErrorCode::kUnavailable, "the change of the retention of story {:?} failed {} times",
                               path, attempt_count));
  }
  const auto on_read = [=, this](const Result<StoredRecord<RunningTime>>& stored_time) {
    if (!stored_time) return callback(stored_time.error());
    // A second write would repeat a condition that may have failed, so it starts with another read instead.
    const auto write_count = std::make_shared<int>();
    const auto mutation = [=](std::optional<StoryRecord>& record, Transaction& transaction) {
      if (!record) return false;
      StoryRecord changed = *record;
      if (!change(changed) || ++*write_count > 1) return false;
      const RunningTime running_time = stored_time->record.value_or(RunningTime());
      changed.cutoff_at_retention_change = changed.expired_through = apply_retention(*record, running_time);
      changed.retention_changed_at = running_time.end;
      transaction.conditions.push_back({kRunningTimeKey, stored_time->revision});
      // Any later applied value is then written after the change, and so proves that the mirrors have the change.
      if (stored_time->record)
        transaction.writes.push_back({kAppliedRunningTimeKey, serialize_versioned(running_time)});
      record = std::move(changed);
      return true;
    };
    const auto on_updated = [=, this](const Result<StoryRecord>& record) {
      if (!record || *write_count <= 1) return callback(record);
      STORYLOG_COVER("coordinator.retention_change_repeated");
      change_retention(path, change, callback, attempt_count + 1);
    };
    update_and_wait(path, mutation,
                    {.wait = Wait::kUntilCreated, .callback = on_updated, .applies_pending_retention = false});
  };
  read_record<RunningTime>(context_.node.metadata, kRunningTimeKey, scope_.bind(on_read));
}

void StoryDriver::read_story(const std::string& path, Wait wait, Callback<StoryRecord> callback) {
  const auto keep_record = [](StoryRecord&) { return false; };
  change_story(path, keep_record, wait, std::move(callback));
}

void StoryDriver::widen_window(const StoryRecord& record, const Callback<StoryRecord>& callback) {
  const auto widen_record = [story = record.story.id](StoryRecord& stored) {
    return stored.story.id == story && std::exchange(stored.story.is_window_narrow, false);
  };
  call_open_shards(context_.session, record.shards, WidenShardWindowRequest(),
                   scope_.bind([=, this, path = record.story.path](const Result<void>& result) {
                     result ? change_story(path, widen_record, Wait::kUntilCreated, callback)
                            : callback(result.error());
                   }));
}

void StoryDriver::update_and_wait(const std::string& path, RecordMutation<StoryRecord> mutation, Waiter waiter) {
  // Pending creations wait for their registry, so registries have a higher limit.
  if (pending_call_count_ >= kMaxPendingCallCount * (is_registry_path(path) ? 2 : 1)) {
    const Error error =
        make_error(ErrorCode::kOverloaded, "the coordinator has {} pending story operations", pending_call_count_);
    if (waiter.on_updated) context_.node.runtime.post_task(std::move(waiter.on_updated));
    return context_.node.runtime.post_task(scope_.bind(std::bind_front(std::move(waiter.callback), error)));
  }
  ++pending_call_count_;
  waiter.callback = [this, callback = std::move(waiter.callback)](Result<StoryRecord> record) {
    --pending_call_count_;
    callback(std::move(record));
  };
  const Timestamp read_time = context_.node.clock.get_confirmed_time();
  const Task on_written = std::exchange(waiter.on_updated, nullptr);
  const auto on_updated = [this, path, read_time, on_written,
                           waiter = std::move(waiter)](const Result<const StoryRecord*>& record) {
    if (on_written) on_written();
    if (!record) return waiter.callback(record.error());
    if (*record == nullptr) return waiter.callback(make_missing_story_error(path, nullptr));
    if ((*record)->pending_retention && waiter.applies_pending_retention) return apply_pending_retention(path, waiter);
    waiter.is_satisfied(**record) ? waiter.callback(**record) : add_waiter(path, read_time, waiter);
  };
  context_.stories.update_story(scope_, path, std::move(mutation), on_updated);
}

void StoryDriver::apply_pending_retention(const std::string& path, const Waiter& waiter) {
  const auto replace_retention = [](StoryRecord& record) {
    const std::optional<Duration> retention = std::exchange(record.pending_retention, std::nullopt);
    if (retention) record.retention = retention == Duration::max() ? std::nullopt : retention;
    return retention.has_value();
  };
  change_retention(path, replace_retention, [=, this](const Result<StoryRecord>& record) {
    record ? read_story(path, waiter.wait, waiter.callback) : waiter.callback(record);
  });
}

void StoryDriver::add_waiter(const std::string& path, Timestamp read_time, Waiter waiter) {
  if (std::exchange(waiter.may_delegate, false) && context_.stories.find_story(path)->state == StoryState::kCreating &&
      !operations_.contains(path) && delegator_.should_delegate(path)) {
    return delegator_.delegate_creation({path}, [=, this](const Result<void>& /*delegation*/) {
      const StoryRecord* record = context_.stories.find_story(path);
      if (record == nullptr) return read_story(path, waiter.wait, waiter.callback);
      waiter.is_satisfied(*record) ? waiter.callback(*record) : add_waiter(path, read_time, waiter);
    });
  }
  RunningOperation& running = operations_[path];
  running.waiters.push_back(std::move(waiter));
  if (running.operation) return;
  running.operation = std::make_shared<StoryOperation>(
      context_, path, read_time, [this, path](const Result<void>& progress) { notify_waiters(path, progress); });
  running.operation->run_next_step();
}

void StoryDriver::notify_waiters(const std::string& path, const Result<void>& progress) {
  const StoryRecord* cached = context_.stories.find_story(path);
  // Only a retirement removes a record.
  const StoryRecord retired{.story = {.path = path}, .state = StoryState::kDeleted};
  const Result<StoryRecord> record =
      progress ? Result<StoryRecord>(cached != nullptr ? *cached : retired) : progress.error();
  RunningOperation& running = operations_.at(path);
  for (Waiter& waiter : std::exchange(running.waiters, {})) {
    !record || waiter.is_satisfied(*record) ? waiter.callback(record) : running.waiters.push_back(std::move(waiter));
  }
  if (record && !is_settled(*record)) return;
  // The operation is on the stack, so its destruction is deferred.
  context_.node.runtime.post_task([operation = std::move(running.operation)] {});
  operations_.erase(path);
}

}  // namespace storylog
