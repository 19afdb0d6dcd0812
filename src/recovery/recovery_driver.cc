#include "recovery/recovery_driver.h"

#include "core/logging.h"
#include "merger/files/archive_marker.h"
#include "merger/files/archive_objects.h"
#include "recovery/archived_metadata.h"
#include "recovery/pack_search.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr Duration kTickInterval = 250ms;
constexpr Duration kTakeoverDelay = 5s;
constexpr size_t kRequestConcurrency = 4;
constexpr size_t kPackSearchConcurrency = 256;
constexpr int kMaxAttemptCount = 5;  // Of a request whose failure would discard much work.
constexpr const char* kMissingMirrorMessage =
    "neither the archive nor a node that has reported has a copy of the metadata; start the coordinators";

Result<void> mark_superseded_metadata(ObjectStore& archive, const ClusterRecord& cluster) {
  std::vector<RecoveryId> superseded = cluster.recoveries;
  superseded.back() = {};
  for (const RecoveryId recovery : superseded) {
    if (auto stored = archive.put_object(make_superseded_marker_key(recovery), "superseded\n"); !stored) return stored;
  }
  return {};
}

// Also fails if the archive is a copy from an earlier release that evidently mixes two histories.
Result<std::optional<MirrorObject>> load_archive_mirror(ObjectStore& archive) {
  Result<std::optional<MirrorObject>> mirror = load_mirror(archive);
  if (!mirror || !*mirror || !has_unverified_history(**mirror)) return mirror;
  const Result<void> checked = check_unmixed(archive, **mirror);
  return checked ? std::move(mirror) : checked.error();
}

Result<NodeReport> decode_report(const std::vector<std::string>& parts) {
  const Result<std::string> content = unseal_bytes(fmt::to_string(fmt::join(parts, "")), kMaxMetadataBytes);
  return content ? deserialize_versioned<NodeReport>(*content) : content.error();
}

void repeat_until_success(const std::function<void(const Callback<void>&)>& operation, const Callback<void>& callback,
                          int remaining_count = kMaxAttemptCount) {
  operation([=](const Result<void>& result) {
    result || remaining_count == 1 ? callback(result) : repeat_until_success(operation, callback, remaining_count - 1);
  });
}

// Removes the owner's claim along with the change, so that the next owner computes and writes all keys again.
void change_sealed_token_option(MetadataStore& store, const CallbackScope& scope,
                                const StoredRecord<ClusterRecord>& cluster, const StoredRecord<RecoverySeal>& seal,
                                bool keeps_tokens, const Callback<StoredRecord<ClusterRecord>>& callback) {
  const auto set_option = [=](std::optional<LostNodes>& record, Transaction& transaction) {
    if (seal.record->result || record.value_or(LostNodes{}).keeps_tokens == keeps_tokens) return false;
    if (!record) record.emplace();
    record->keeps_tokens = keeps_tokens;
    transaction.conditions = {make_pending_condition(cluster), {kSealKey, seal.revision}};
    transaction.writes.push_back({kOwnerKey, std::nullopt});
    return true;
  };
  update_record<LostNodes>(store, scope, kLostNodesKey, set_option, [=](const Result<StoredRecord<LostNodes>>& stored) {
    if (!stored) return callback(stored.error());
    if (stored->record.value_or(LostNodes{}).keeps_tokens == keeps_tokens) return callback(cluster);
    callback(make_error(ErrorCode::kInvalidArgument,
                        "the recovery has already written the tokens {0} --keep-tokens; repeat the command {0} it",
                        keeps_tokens ? "without" : "with"));
  });
}

}  // namespace

void start_recovery(Runtime& runtime, MetadataStore& store, const CallbackScope& scope, ClusterId cluster,
                    const LostNodes& lost_nodes, const Callback<StoredRecord<ClusterRecord>>& callback) {
  const auto create_record = [cluster, id = RecoveryId{runtime.generate_random()}](std::optional<ClusterRecord>& record,
                                                                                   Transaction& transaction) {
    if (record) return false;
    transaction.writes.push_back({make_pending_key(id), ""});
    record = ClusterRecord{.id = cluster, .pending_recovery = id};
    return true;
  };
  const auto on_stored = [=, &store, &scope](const Result<StoredRecord<ClusterRecord>>& stored) {
    if (!stored || !stored->record->pending_recovery) return callback(stored);
    if (cluster && stored->record->id && stored->record->id != cluster) {
      return callback(make_error(ErrorCode::kInvalidArgument,
                                 "the archive belongs to cluster {:016x}, but etcd is recovering cluster {:016x}",
                                 cluster, stored->record->id));
    }
    const auto add_nodes = [=](std::optional<LostNodes>& record, Transaction& transaction) {
      const LostNodes previous = record.value_or(LostNodes{});
      std::set<std::string> names(previous.names.begin(), previous.names.end());
      names.insert(lost_nodes.names.begin(), lost_nodes.names.end());
      record = LostNodes{{names.begin(), names.end()},
                         previous.includes_all || lost_nodes.includes_all,
                         lost_nodes.keeps_tokens,
                         previous.accepts_unverified_history || lost_nodes.accepts_unverified_history};
      if (serialize(*record) == serialize(previous)) return false;
      transaction.conditions = {make_pending_condition(*stored), {kSealKey, {}}};
      return true;
    };
    update_record<LostNodes>(store, scope, kLostNodesKey, add_nodes, [=, &store, &scope](const auto& added) {
      if (added) return callback(stored);
      // A sealed recovery needs no further node.
      const auto on_seal = [=, &store, &scope](const Result<StoredRecord<RecoverySeal>>& seal) {
        if (!seal || !seal->record) return callback(added.error());
        change_sealed_token_option(store, scope, *stored, *seal, lost_nodes.keeps_tokens, callback);
      };
      read_record<RecoverySeal>(store, kSealKey, scope.bind(on_seal));
    });
  };
  update_record<ClusterRecord>(store, scope, kClusterKey, create_record, on_stored);
}

RecoveryDriver::RecoveryDriver(Runtime& runtime, MetadataStore& store, ObjectStore* archive,
                               StoredRecord<ClusterRecord> cluster)
    : runtime_(runtime),
      store_(store),
      archive_(archive),
      cluster_(std::move(cluster)),
      tick_timer_(std::in_place, runtime, kTickInterval, [this] { handle_tick(); }),
      attempt_timer_(runtime.create_timer()),
      workers_(runtime.create_worker_pool("recovery", kArchiveReadConcurrency)) {
  handle_tick();
}

void RecoveryDriver::release_ownership(const Task& on_done) {
  const Revision claim = claim_;
  reset_ownership();
  tick_timer_.reset();
  if (!claim) return runtime_.post_task(on_done);
  store_.commit_transaction({{make_pending_condition(cluster_), {kOwnerKey, claim}}, {{kOwnerKey, std::nullopt}}},
                            [on_done](const auto&) { on_done(); });
}

void RecoveryDriver::handle_tick() {
  if (std::exchange(is_request_pending_, true)) return;
  if (!claim_) return observe_owner();
  commit_as_owner({.writes = {{kProgressKey, serialize_versioned(progress_)}}},
                  [this](const Result<void>&) { is_request_pending_ = false; });
}

void RecoveryDriver::observe_owner() {
  store_.list_keys(std::string(kOwnerKey), scope_.bind([this](const Result<KeyListing>& listing) {
    is_request_pending_ = false;
    if (!listing) return;
    if (listing->entries.empty() || listing->entries.front().key != kOwnerKey) return claim_ownership({});
    const Revision heartbeat = std::ranges::max_element(listing->entries, {}, &KeyValue::revision)->revision;
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (std::exchange(observed_heartbeat_, heartbeat) != heartbeat) observed_time_ = now;
    if (now - observed_time_ >= kTakeoverDelay) claim_ownership(listing->entries.front().revision);
  }));
}

void RecoveryDriver::claim_ownership(Revision previous_claim) {
  is_request_pending_ = true;
  store_.commit_transaction({{make_pending_condition(cluster_), {kOwnerKey, previous_claim}}, {{kOwnerKey, ""}}},
                            scope_.bind([this](const Result<std::optional<Revision>>& revision) {
                              is_request_pending_ = false;
                              if (!revision || !*revision) return;
                              claim_ = **revision;
                              start_attempt();
                            }));
}

void RecoveryDriver::reset_ownership() {
  scope_.cancel_callbacks();
  attempt_timer_->cancel();
  claim_ = {};
  is_request_pending_ = false;
  has_archive_mirror_ = false;
  has_archive_files_ = false;
  has_waited_ = false;
  verified_files_.clear();
  input_ = {};
}

template <typename T, typename Function>
Callback<T> RecoveryDriver::continue_with(Function on_success) {
  return scope_.bind([this, on_success = std::move(on_success)](Result<T> result) {
    if (!result) return wait_for_next_attempt(result.error().message);
    if constexpr (std::is_void_v<T>) {
      on_success();
    } else {
      on_success(std::move(*result));
    }
  });
}

template <typename T>
void RecoveryDriver::run_archive_job(Result<T> (*job)(ObjectStore&), const std::function<void(T)>& on_success) {
  const auto value = std::make_shared<T>();
  const auto run_job = [=, this](size_t /*index*/, const Callback<void>& on_done) {
    workers_->compute_result([job, archive = archive_] { return job(*archive); }, scope_.bind([=](Result<T> result) {
      if (result) *value = std::move(*result);
      on_done(result ? Result<void>() : result.error());
    }));
  };
  run_steps(1, 1, run_job, [=] { on_success(std::move(*value)); });
}

void RecoveryDriver::wait_for_next_attempt(std::string obstacle) {
  const RecoveryProgress progress{input_.list_missing_nodes(), std::move(obstacle), input_.reports.size(), true};
  if (progress.missing_nodes != progress_.missing_nodes && !progress.missing_nodes.empty()) {
    STORYLOG_LOG(kInfo, "the recovery waits for {}", fmt::join(progress.missing_nodes, ", "));
  }
  if (progress.obstacle != progress_.obstacle && !progress.obstacle.empty()) {
    STORYLOG_LOG(kWarning, "the recovery cannot finish yet: {}", progress.obstacle);
  }
  progress_ = progress;
  attempt_timer_->start(kTickInterval, [this] { start_attempt(); });
}

void RecoveryDriver::start_attempt() {
  read_record<RecoverySeal>(store_, kSealKey,
                            continue_with<StoredRecord<RecoverySeal>>([this](const StoredRecord<RecoverySeal>& seal) {
                              if (seal.record && seal.record->result) return finish_recovery(*seal.record->result);
                              seal_ = seal.revision;
                              if (archive_ == nullptr || has_archive_mirror_) return read_input();
                              read_archive_mirror();
                            }));
}

void RecoveryDriver::read_archive_mirror() {
  const auto on_listed = [this](const Result<std::optional<MirrorPosition>>& position) {
    if (position) unread_position_ = *position;
    read_input();
  };
  const auto on_loaded = [=, this](Result<std::optional<MirrorObject>> mirror) {
    has_archive_mirror_ = mirror.has_value();
    archive_error_ = mirror ? "" : mirror.error().message;
    unread_position_.reset();
    is_history_unverified_ = mirror && *mirror && has_unverified_history(**mirror);
    if (mirror) input_.offer_archive_mirror(std::move(*mirror));
    if (mirror || mirror.error().code != ErrorCode::kUnavailable) return read_input();
    workers_->compute_result([archive = archive_] { return find_last_mirror_position(*archive); },
                             scope_.bind(on_listed));
  };
  workers_->compute_result([archive = archive_] { return load_archive_mirror(*archive); }, scope_.bind(on_loaded));
}

void RecoveryDriver::read_input() {
  const auto read_reports = [this](KeyListing headers) {
    const auto entries = std::make_shared<std::vector<KeyValue>>(std::move(headers.entries));
    run_steps(
        entries->size(), kRequestConcurrency,
        [this, entries](size_t index, const Callback<void>& on_done) { read_report((*entries)[index], on_done); },
        [this] { evaluate_input(); });
  };
  read_record<LostNodes>(store_, kLostNodesKey,
                         continue_with<StoredRecord<LostNodes>>([=, this](const StoredRecord<LostNodes>& lost) {
                           input_.lost_nodes = lost.record.value_or(LostNodes{});
                           store_.list_keys(std::string(kReportPrefix), continue_with<KeyListing>(read_reports));
                         }));
}

void RecoveryDriver::read_report(const KeyValue& header_entry, const Callback<void>& on_done) {
  const std::string& key = header_entry.key;
  const Result<ReportHeader> header = decode_record<ReportHeader>(key, header_entry.value);
  if (!header) return on_done(header.error());
  if (!header->is_complete || input_.reports.contains(key)) return on_done({});
  const auto parts = std::make_shared<std::vector<std::string>>(header->part_count);
  const auto read_part = [=, this](size_t index, const Task& on_read) {
    store_.get_key(make_report_part_key(key, index), scope_.bind([=](Result<std::optional<KeyValue>> entry) {
      if (entry && *entry) (*parts)[index] = std::move((*entry)->value);
      on_read();
    }));
  };
  const auto on_decoded = [=, this](Result<NodeReport> report) {
    if (!report) return on_done(make_error(ErrorCode::kUnavailable, "cannot read {}: {}", key, report.error().message));
    if (std::ranges::count(report->recoveries, cluster_.record->pending_recovery) == 0) return reset_ownership();
    if (report->mirror) input_.offer_mirror(std::exchange(*report->mirror, {}));
    input_.reports.emplace(key, std::move(*report));
    on_done({});
  };
  run_concurrent_loop(runtime_, parts->size(), 1, read_part, scope_.bind([=, this] {
    workers_->compute_result([parts] { return decode_report(*parts); }, scope_.bind(on_decoded));
  }));
}

void RecoveryDriver::evaluate_input() {
  // An archive that the metadata does not name was never used, and may not be initialized.
  const bool needs_archive = input_.mirror ? input_.mirror->values.contains(kArchiveKey) : archive_ != nullptr;
  if (needs_archive && archive_ == nullptr) {
    STORYLOG_LOG(kWarning,
                 "the cluster has an archive, but archive.* does not name it; a merger must finish the recovery");
    return release_ownership([] {});
  }
  const bool has_newer_mirror = unread_position_ && input_.mirror && *unread_position_ <= input_.mirror->position;
  if (needs_archive && !has_archive_mirror_ && !has_newer_mirror) return wait_for_next_attempt(archive_error_);
  if (is_history_unverified_ && !input_.lost_nodes.accepts_unverified_history && !seal_)
    return wait_for_next_attempt(make_unverified_history_error().message);
  const bool is_ready = input_.mirror && input_.list_missing_nodes().empty();
  if (!is_ready && !seal_) return wait_for_next_attempt(input_.mirror ? "" : kMissingMirrorMessage);
  progress_ = {.report_count = input_.reports.size()};
  if (!is_ready || !seal_) {
    // Until the last node reported, a merger could write to the archive.
    has_archive_mirror_ = false;
    has_archive_files_ = false;
    has_waited_ = false;
    verified_files_.clear();
    const std::optional<std::string> seal =
        is_ready ? std::optional(serialize_versioned(RecoverySeal{})) : std::nullopt;
    return commit_as_owner({{{kSealKey, seal_}}, {{kSealKey, seal}}}, continue_with<void>([this] { start_attempt(); }));
  }
  if (needs_archive && !has_archive_files_) return read_archive();
  rebuild_keys(needs_archive ? archive_ : nullptr);
}

void RecoveryDriver::read_archive() {
  input_.files = {};
  run_archive_job<std::vector<size_t>>(list_used_directories,
                                       std::bind_front(&RecoveryDriver::read_shared_objects, this));
}

void RecoveryDriver::read_shared_objects(const std::vector<size_t>& directory_indexes) {
  const auto read_directory = [this, directory_indexes](size_t step_index, const Callback<void>& on_done) {
    workers_->compute_result(
        [archive = archive_, index = directory_indexes[step_index]] { return read_archive_tables(*archive, index); },
        scope_.bind([this, on_done](const Result<std::vector<ArchivedTable>>& tables) {
          if (tables) add_tables(*tables);
          on_done(tables ? Result<void>() : tables.error());
        }));
  };
  run_steps(directory_indexes.size(), kArchiveReadConcurrency, read_directory, [this] {
    run_archive_job<std::vector<StoryId>>(list_pack_stories, std::bind_front(&RecoveryDriver::read_packs, this));
  });
}

void RecoveryDriver::read_packs(std::vector<StoryId> stories) {
  const size_t story_count = stories.size();
  if (story_count > kPackSearchConcurrency && !pack_workers_)
    pack_workers_ = runtime_.create_worker_pool("recovery-packs", kPackSearchConcurrency);
  const auto read_story = [this, ids = std::make_shared<std::vector<StoryId>>(std::move(stories))](
                              size_t index, const Callback<void>& on_done) {
    const StoryId story = (*ids)[index];
    const auto job = [archive = archive_, story, catalog = read_catalog_version(input_.mirror->values, story)] {
      return catalog ? find_story_packs(*archive, story, *catalog->record) : catalog.error();
    };
    (pack_workers_ ? pack_workers_ : workers_)
        ->compute_result(job, scope_.bind([this, story, on_done](Result<StoryPacks> packs) {
          if (packs) {
            add_tables(std::exchange(packs->tables, {}));
            input_.files.add_story_packs(story, *packs);
          }
          on_done(packs ? Result<void>() : packs.error());
        }));
  };
  run_steps(story_count, kPackSearchConcurrency, read_story, [this] { read_empty_tails(); });
}

void RecoveryDriver::read_empty_tails() {
  workers_->compute_result([archive = archive_] { return load_empty_tails(*archive); },
                           scope_.bind([this](Result<StoredEmptyTails> stored) {
                             input_.empty_tail_status = stored ? Result<void>() : stored.error();
                             if (stored) input_.files.empty_tails = std::move(stored->tails);
                             has_archive_files_ = true;
                             evaluate_input();
                           }));
}

void RecoveryDriver::add_tables(const std::vector<ArchivedTable>& tables) {
  for (const ArchivedTable& table : tables) {
    const auto verified = verified_files_.find(table.file);
    if (verified == verified_files_.end() || verified->second) input_.files.add_archived_file(table);
  }
}

void RecoveryDriver::rebuild_keys(ObjectStore* archive) {
  input_.cluster = *cluster_.record;
  input_.wall_time = runtime_.get_wall_time();
  has_archive_mirror_ = false;
  has_archive_files_ = false;
  Duration grace_period{};
  for (const auto& [key, report] : input_.reports) grace_period = std::max(grace_period, report.archive_grace);
  const auto job = [archive, input = std::make_shared<RecoveryInput>(std::exchange(input_, {}))] {
    Result<RecoveryOutput> output = rebuild_metadata(std::move(*input), archive);
    if (!output || archive == nullptr) return output;
    const Result<void> marked = mark_superseded_metadata(*archive, output->cluster);
    return marked ? std::move(output) : marked.error();
  };
  workers_->compute_result(job, continue_with<RecoveryOutput>([=, this](RecoveryOutput output) {
                             confirm_files(std::move(output), grace_period);
                           }));
}

void RecoveryDriver::confirm_files(RecoveryOutput output, Duration grace_period) {
  std::vector<Extent> files;
  for (const auto& [file, extent] : output.unconfirmed_files) {
    if (!verified_files_.contains(file)) files.push_back(extent);
  }
  if (files.empty() || archive_ == nullptr) return write_keys(std::move(output));
  const auto verify_file = [this, files](size_t index, const Callback<void>& on_done) {
    const SegmentFileId file = files[index].file;
    workers_->compute_result(
        [archive = archive_, extent = files[index]] { return is_archived_file_intact(*archive, extent); },
        scope_.bind([=, this](const Result<bool>& is_intact) {
          if (!is_intact) return on_done(is_intact.error());
          verified_files_[file] = *is_intact;
          on_done({});
        }));
  };
  if (!has_waited_) {
    STORYLOG_LOG(kWarning, "the recovery waits for tiers.archive_grace: object_count={} may not be durable yet",
                 files.size());
  }
  attempt_timer_->start(has_waited_ ? Duration() : grace_period, [=, this, file_count = files.size()] {
    has_waited_ = true;
    run_steps(file_count, kRequestConcurrency, verify_file, [this] { start_attempt(); });
  });
}

void RecoveryDriver::write_keys(RecoveryOutput output) {
  if (const Duration delay = std::exchange(output.start_delay, {}); delay > 0s) {
    STORYLOG_LOG(kInfo, "the recovery waits for {}, until the lost cluster cannot have reached a later time", delay);
    const auto delayed_output = std::make_shared<RecoveryOutput>(std::move(output));
    return attempt_timer_->start(delay, [this, delayed_output] { write_keys(std::move(*delayed_output)); });
  }
  STORYLOG_LOG(kInfo, "writing key_count={} to etcd", output.values.size());
  std::vector<Transaction::Write> writes;
  writes.reserve(output.values.size());
  for (auto& [key, value] : output.values) writes.push_back({key, std::move(value)});
  commit_in_batches(std::move(writes), [this, result = output.cluster] {
    commit_as_owner({.writes = {{kSealKey, serialize_versioned(RecoverySeal{result})}}},
                    continue_with<void>([this, result] { finish_recovery(result); }));
  });
}

// The reports go first: they are too large for the listing with which every mirror starts.
void RecoveryDriver::finish_recovery(const ClusterRecord& result) {
  const auto complete_record = [this, result] {
    std::vector<Transaction::Write> writes = {{kClusterKey, serialize_versioned(result)},
                                              {make_pending_key(result.recoveries.back()), std::nullopt}};
    for (const char* key : {kLostNodesKey, kSealKey, kOwnerKey, kProgressKey}) writes.push_back({key, std::nullopt});
    commit_as_owner({.writes = std::move(writes)},
                    continue_with<void>([] { STORYLOG_LOG(kInfo, "etcd is recovered"); }));
  };
  store_.list_keys(std::string(kReportPrefix), continue_with<KeyListing>([=, this](const KeyListing& headers) {
                     std::vector<Transaction::Write> parts;
                     std::vector<Transaction::Write> reports;
                     for (const KeyValue& entry : headers.entries) {
                       const Result<ReportHeader> header = decode_record<ReportHeader>(entry.key, entry.value);
                       for (size_t index = 0; header && index < header->part_count; ++index) {
                         parts.push_back({make_report_part_key(entry.key, index), std::nullopt});
                       }
                       reports.push_back({entry.key, std::nullopt});
                     }
                     commit_in_batches(std::move(parts), [=, this] { commit_in_batches(reports, complete_record); });
                   }));
}

void RecoveryDriver::run_steps(size_t count, size_t max_concurrency, const FallibleOperation& step,
                               const Task& on_success) {
  const auto repeat_step = [step](size_t index, const Callback<void>& callback) {
    repeat_until_success(std::bind_front(step, index), callback);
  };
  run_operations(runtime_, count, max_concurrency, repeat_step, continue_with<void>(on_success));
}

void RecoveryDriver::commit_as_owner(Transaction transaction, const Callback<void>& callback) {
  transaction.conditions.insert(transaction.conditions.end(), {make_pending_condition(cluster_), {kOwnerKey, claim_}});
  store_.commit_transaction(std::move(transaction),
                            scope_.bind([this, callback](const Result<std::optional<Revision>>& revision) {
                              if (!revision) return callback(revision.error());
                              *revision ? callback({}) : reset_ownership();
                            }));
}

void RecoveryDriver::commit_in_batches(std::vector<Transaction::Write> writes, const Task& on_success) {
  const auto batches = std::make_shared<std::vector<std::vector<Transaction::Write>>>();
  size_t batch_bytes = 0;
  for (Transaction::Write& write : writes) {
    const size_t size_bytes = write.key.size() + (write.value ? write.value->size() : 0);
    if (batches->empty() || batches->back().size() == Transaction::kMaxOperationCount ||
        batch_bytes + size_bytes > Transaction::kMaxSizeBytes / 2) {
      batches->emplace_back();
      batch_bytes = 0;
    }
    batch_bytes += size_bytes;
    batches->back().push_back(std::move(write));
  }
  run_steps(
      batches->size(), kRequestConcurrency,
      [this, batches](size_t index, const Callback<void>& on_done) {
        commit_as_owner({.writes = (*batches)[index]}, on_done);
      },
      on_success);
}

}  // namespace storylog
