#include "node/node.h"

#include "core/logging.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "metadata/unknown_time.h"
#include "node/cluster_membership.h"
#include "node/roles.h"
#include "runtime/files.h"
#include "schema/coordinator_messages.h"

namespace storylog {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kViolationLogInterval = 5s;

Result<void> validate_admission(const NodeRecord& self, const std::optional<NodeRecord>& registered,
                                const NodeStateRecord& state) {
  if (!registered && state.is_removal() && !state.is_readmitted) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node {0:?} was removed from the cluster; start it with a new node.name and an empty data "
                      "directory, or first run `storylog node readmit {0}`",
                      self.name);
  }
  if (registered && registered->disk != self.disk && std::ranges::count(state.removed_disks, self.disk) > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this data directory was removed from the cluster, and node {:?} now has another one at {}",
                      self.name, registered->address);
  }
  return {};
}

}  // namespace

Node::Node(Runtime& runtime, MetadataStore& metadata, ArchiveFactory open_archive, NodeOptions options, Task on_started)
    : runtime_(runtime),
      metadata_(metadata),
      open_archive_(std::move(open_archive)),
      options_(std::move(options)),
      on_started_(std::move(on_started)),
      retry_timer_(runtime.create_timer()),
      server_(runtime),
      client_(runtime) {
  runtime_.post_task(startup_scope_.bind([this] {
    const Result<void> opened = open_data_directory();
    opened ? migrate_cluster_record() : runtime_.terminate_process(opened.error());
  }));
}

void Node::prepare_shutdown(Task on_stopped) {
  startup_scope_.cancel_callbacks();
  if (role_) return role_->prepare_shutdown(std::move(on_stopped));
  runtime_.post_task(std::move(on_stopped));
}

Result<void> Node::open_data_directory() {
  const std::string& directory = options_.data_directory;
  Result<std::shared_ptr<File>> lock = lock_data_directory(runtime_.get_file_system(), directory);
  if (!lock) return lock.error();
  directory_lock_ = std::move(*lock);
  std::ignore = runtime_.get_file_system().remove_file(make_removal_notice_path(directory));

  const Result<std::optional<NodeIdentity>> stored = read_node_identity(runtime_.get_file_system(), directory);
  if (!stored) return stored.error();
  identity_ = stored->value_or(
      NodeIdentity{.name = options_.name, .role = options_.role, .disk = {runtime_.generate_random()}});
  return validate_directory_owner(directory, identity_, options_.name, options_.role);
}

// The upgrade from release 0.4.0 or an older one stops all nodes. The new format excludes theirs, even with empty
// disks. A node raises no other stored version by itself.
void Node::migrate_cluster_record() {
  metadata_.get_key(kClusterKey, startup_scope_.bind([this](const Result<std::optional<KeyValue>>& entry) {
    if (!entry) return retry_step(&Node::migrate_cluster_record, entry.error());
    const KeyValue stored = entry->value_or(KeyValue());
    const Result<ClusterRecord> record = deserialize_versioned<ClusterRecord>(stored.value);
    const bool can_join = record && (!identity_.cluster || identity_.cluster == record->id) &&
                          runtime_.get_supported_versions().contains(record->version);
    if (!can_join || record->pending_recovery || stored.value.front() == kDataVersion) return load_cluster_id();
    metadata_.commit_transaction(
        {{{kClusterKey, stored.revision}}, {{kClusterKey, serialize_versioned(*record)}}},
        startup_scope_.bind([this](const Result<std::optional<Revision>>& revision) {
          if (revision) return migrate_cluster_record();
          retry_step(&Node::migrate_cluster_record, {ErrorCode::kUnavailable, revision.error().message});
        }));
  }));
}

void Node::load_cluster_id() {
  // A node that has data never creates a cluster: without its metadata, that data would look unreferenced.
  const auto create_record = [this](std::optional<ClusterRecord>& record, Transaction&) {
    if (record || identity_.cluster) return false;
    record = ClusterRecord{.id = {runtime_.generate_random()}, .version = runtime_.get_supported_versions().newest};
    return true;
  };
  update_record<ClusterRecord>(metadata_, startup_scope_, kClusterKey, create_record, [this](const auto& stored) {
    if (!stored) return retry_step(&Node::load_cluster_id, stored.error());
    ClusterRecord record = stored->record.value_or(ClusterRecord{});
    // An unfinished recovery has not restored the version yet.
    if (auto valid = validate_cluster_version(record.version, runtime_.get_supported_versions());
        !valid && stored->record && !record.pending_recovery) {
      return runtime_.terminate_process(valid.error());
    }
    if (record.pending_recovery && !record.id && identity_.cluster) {
      record.id = identity_.cluster;
      return metadata_.commit_transaction(
          {.conditions = {make_pending_condition(*stored), {kClusterKey, stored->revision}},
           .writes = {{make_pending_key(*record.pending_recovery), ""}, {kClusterKey, serialize_versioned(record)}}},
          startup_scope_.bind([this](const Result<std::optional<Revision>>& revision) {
            if (revision) return load_cluster_id();
            retry_step(&Node::load_cluster_id, {ErrorCode::kUnavailable, revision.error().message});
          }));
    }
    if (record.pending_recovery) {
      if (auto joined = take_part_in_recovery(*stored); !joined) return runtime_.terminate_process(joined.error());
      return retry_timer_->start(kRetryDelay, startup_scope_.bind([this] { load_cluster_id(); }));
    }
    report_sender_.reset();
    recovery_driver_.reset();
    Result<void> result = join_cluster(runtime_.get_file_system(), options_.data_directory, record, identity_);
    if (!result) return refuse_metadata(*stored, result.error());
    runtime_.set_cluster_id(record.get_wire_id(), record.get_last_recovery());
    version_tracker_.emplace(runtime_, server_, guarded_store_, options_.name, record);
    if (guarded_store_ != nullptr) start_rollback_detector(record);
    result = open_archive();
    if (result) result = start_listening();
    result ? check_previous_registration() : runtime_.terminate_process(result.error());
  });
}

Result<void> Node::take_part_in_recovery(const StoredRecord<ClusterRecord>& stored) {
  const std::pair recovery(*stored.record->pending_recovery, stored.revision);
  if (std::exchange(observed_recovery_, recovery) != recovery) {
    STORYLOG_LOG(kInfo, "etcd is being recovered; waiting for all nodes");
    report_sender_.reset();
    recovery_driver_.reset();
  }
  if (!stored.record->id || report_sender_) return {};
  Result<void> result = join_recovery(runtime_.get_file_system(), options_.data_directory, *stored.record, identity_);
  if (result) result = open_archive();
  if (!result) return result;
  report_sender_.emplace(
      runtime_, metadata_, stored, options_.data_directory,
      NodeReport{identity_.name, identity_.disk, identity_.recoveries, options_.merger.archive_grace});
  if (options_.role == NodeRole::kMerger) recovery_driver_.emplace(runtime_, metadata_, archive_, stored);
  return {};
}

// New nodes cannot recognize an etcd that a recovery has replaced, so the first node that does marks it.
void Node::refuse_metadata(const StoredRecord<ClusterRecord>& stored, const Error& error) {
  const bool is_superseded =
      stored.record && stored.record->id == identity_.cluster && error.code == ErrorCode::kInvalidArgument;
  if (!is_superseded) return runtime_.terminate_process(error);
  metadata_.commit_transaction({{{kClusterKey, stored.revision}}, {{kRolledBackKey, identity_.name}}},
                               [this, error](const auto&) { runtime_.terminate_process(error); });
}

void Node::start_rollback_detector(const ClusterRecord& cluster) {
  rollback_detector_.emplace(runtime_, *guarded_store_, options_.data_directory, identity_, cluster,
                             std::bind_front(&Node::handle_guard_violation, this),
                             std::bind_front(&VersionTracker::adopt_cluster_value, &*version_tracker_));
}

Result<void> Node::open_archive() {
  if (options_.role != NodeRole::kMerger) return {};
  const Result<ObjectStore*> archive = open_archive_(identity_.cluster);
  if (!archive) return archive.error();
  archive_ = *archive;
  return {};
}

Result<void> Node::start_listening() {
  const Result<Address> bound_address = server_.listen(options_.listen_address);
  if (!bound_address) return bound_address.error();
  const bool is_single_machine = options_.is_single_machine && options_.machine.empty();
  self_ = {.name = options_.name,
           .address = options_.advertise_address.empty() ? *bound_address : options_.advertise_address,
           .role = options_.role,
           .zone = options_.zone,
           .machine = is_single_machine ? options_.name : options_.machine,
           .incarnation = {runtime_.generate_random()},
           .disk = identity_.disk,
           .boot_id = options_.boot_id,
           .is_single_machine = is_single_machine,
           .oldest_version = runtime_.get_supported_versions().oldest,
           .newest_version = runtime_.get_supported_versions().newest};
  return validate_advertised_address(self_.address);
}

void Node::check_previous_registration() {
  check_admission(
      &Node::check_previous_registration, [this](const StoredRecord<NodeRecord>& stored, const auto& /*state*/) {
        const NodeRecord previous = stored.record.value_or(self_);
        const Error conflict = make_error(ErrorCode::kInvalidArgument, "node.name={:?} is in use by the {} at {}",
                                          self_.name, get_role_name(previous.role), previous.address);
        if (previous.role != self_.role) return runtime_.terminate_process(conflict);
        // A clone advertises the original's address too, but cannot listen on it. After a restart, this process
        // answers.
        if (previous.address == options_.listen_address) return start_clock();
        client_.call(previous.address, GetTimeRequest{}, kProbeTimeout,
                     startup_scope_.bind([this, conflict](const Result<GetTimeReply>& reply) {
                       const bool is_running =
                           reply && reply->cluster == identity_.cluster && reply->node_name == self_.name;
                       is_running ? runtime_.terminate_process(conflict) : start_clock();
                     }));
      });
}

void Node::check_admission(
    void (Node::*step)(),
    std::function<void(const StoredRecord<NodeRecord>&, const StoredRecord<NodeStateRecord>&)> on_admitted) {
  const auto on_node_read = [this, step,
                             on_admitted = std::move(on_admitted)](const Result<StoredRecord<NodeRecord>>& node) {
    if (!node) return retry_step(step, node.error());
    const auto on_state_read = [=, this](const Result<StoredRecord<NodeStateRecord>>& state) {
      if (!state) return retry_step(step, state.error());
      const Result<void> admitted = validate_admission(self_, node->record, state->record.value_or(NodeStateRecord{}));
      if (admitted) return on_admitted(*node, *state);
      std::ignore = write_file_atomically(runtime_.get_file_system(), make_removal_notice_path(options_.data_directory),
                                          admitted.error().message + "\n");
      runtime_.terminate_process(admitted.error());
    };
    read_record<NodeStateRecord>(metadata_, make_node_state_key(self_.name), startup_scope_.bind(on_state_read));
  };
  read_record<NodeRecord>(metadata_, make_node_key(self_.name), startup_scope_.bind(on_node_read));
}

void Node::start_clock() {
  // A coordinator's clock may wait for nodes that learn its address only from its registration.
  if (self_.role == NodeRole::kCoordinator && !is_registered_) return register_node();
  clock_ = std::make_unique<SynchronizedClock>(runtime_, server_, metadata_, identity_.cluster, self_, options_.clock,
                                               startup_scope_.bind([this] { register_node(); }),
                                               read_recorded_time(runtime_.get_file_system(), options_.data_directory));
}

// The conditions make a concurrent removal, which changes both keys, win.
void Node::register_node() {
  check_admission(
      &Node::register_node, [this](const StoredRecord<NodeRecord>& stored, const StoredRecord<NodeStateRecord>& state) {
        if (stored.record && stored.record->incarnation == self_.incarnation)
          return finish_registration(stored.revision);
        const std::string key = make_node_key(self_.name);
        const std::string state_key = make_node_state_key(self_.name);
        Transaction transaction{.conditions = {{key, stored.revision}, {state_key, state.revision}},
                                .writes = {{key, serialize_versioned(self_)}}};
        // A readmitted disk gets new entries, whose loss no operator has accepted.
        if (std::optional<NodeStateRecord> record = state.record;
            record && std::erase(record->removed_disks, self_.disk) > 0)
          transaction.writes.push_back({state_key, serialize_versioned(*record)});
        metadata_.commit_transaction(
            std::move(transaction), startup_scope_.bind([this](const Result<std::optional<Revision>>& revision) {
              if (!revision)
                return retry_step(&Node::register_node, {ErrorCode::kUnavailable, revision.error().message});
              *revision ? finish_registration(**revision) : register_node();
            }));
      });
}

void Node::finish_registration(Revision revision) {
  is_registered_ = true;
  if (restart_node_) {
    registration_monitor_.emplace(runtime_, metadata_, self_, revision,
                                  std::bind_front(&Node::handle_replacement, this));
  }
  start_role();
}

// A recovery has no cluster time, so the first coordinator ends the range that it has added.
void Node::load_unknown_ranges() {
  const auto end_last_range = [this](std::optional<UnknownTimeRecord>& record, Transaction&) {
    if (!record || record->ranges.back().end != Timestamp::max()) return false;
    record->ranges.back().end = clock_->get_time();
    return true;
  };
  update_record<UnknownTimeRecord>(metadata_, startup_scope_, kUnknownTimeKey, end_last_range,
                                   [this](const auto& stored) {
                                     if (!stored) return retry_step(&Node::load_unknown_ranges, stored.error());
                                     unknown_ranges_ = stored->record.value_or(UnknownTimeRecord{}).ranges;
                                     start_role();
                                   });
}

void Node::start_role() {
  if (!clock_) return start_clock();
  if (self_.role == NodeRole::kCoordinator && !unknown_ranges_) return load_unknown_ranges();
  time_recorder_.emplace(runtime_, *clock_, options_.data_directory);
  STORYLOG_LOG(kInfo, "{} {} serves address={} in cluster={:016x}", get_role_name(self_.role), self_.name,
               self_.address, identity_.cluster);
  const auto catalog_heads = std::make_shared<std::map<StoryId, std::string>>();
  const auto keep_catalog_head = [catalog_heads](const std::string& key, const std::string& value) {
    if (const std::optional<StoryId> story = parse_catalog_key(key)) (*catalog_heads)[*story] = value;
  };
  local_mirror_.emplace(runtime_, server_, shared_watch_store_, options_.data_directory, self_.incarnation,
                        self_.role == NodeRole::kCoordinator ? keep_catalog_head : ValueObserver());
  // Without an archive, the mergers' mirrors stand in for the archive's.
  if (self_.role == NodeRole::kCoordinator || (self_.role == NodeRole::kMerger && archive_ == nullptr))
    local_mirror_->start_mirror();
  if (self_.role == NodeRole::kCoordinator) mirrored_store_.emplace(runtime_, server_, shared_watch_store_, self_);
  MetadataStore& metadata = mirrored_store_ ? *mirrored_store_ : metadata_;
  context_ =
      std::make_unique<NodeContext>(NodeContext{runtime_, server_, metadata, *clock_, identity_.cluster, self_,
                                                options_.data_directory, [this] { return clock_->list_references(); }});
  if (unknown_ranges_) context_->unknown_ranges = *unknown_ranges_;
  context_->metadata_generation = identity_.recoveries.size();
  context_->new_catalog_heads = catalog_heads;
  if (mirrored_store_) context_->confirm_mirrors = std::bind_front(&MirroredStore::confirm_mirrors, &*mirrored_store_);
  health_service_.emplace(*context_);
  context_->health->add_check(std::bind_front(&LocalMirror::report_problems, &*local_mirror_));
  role_ = create_role(*context_, options_, archive_);
  if (on_started_) runtime_.post_task(startup_scope_.bind(on_started_));
}

// Of two processes that advertise one address, start-up admits only the one that answers there.
void Node::handle_replacement(const NodeRecord& replacement) {
  if (replacement.address != self_.address) {
    return runtime_.terminate_process(make_error(ErrorCode::kInvalidArgument,
                                                 "node.name={:?} was taken over by the {} at {}", self_.name,
                                                 get_role_name(replacement.role), replacement.address));
  }
  STORYLOG_LOG(kWarning, "restarting, because another process has registered with node.name={:?} and address={}",
               self_.name, self_.address);
  restart_node_();
}

void Node::handle_guard_violation(const Error& error) {
  if (!role_) return runtime_.terminate_process(error);
  check_for_recovery();
  if (runtime_.get_monotonic_time() < next_violation_log_time_) return;
  next_violation_log_time_ = runtime_.get_monotonic_time() + kViolationLogInterval;
  STORYLOG_LOG(kError, "{}", error.message);
}

// Revisions start over in a recovered store, so none of the node's state in memory may survive.
void Node::check_for_recovery() {
  if (std::exchange(is_checking_for_recovery_, true)) return;
  guarded_store_->get_unguarded_key(
      kClusterKey, startup_scope_.bind([this](const Result<std::optional<KeyValue>>& entry) {
        const Result<ClusterRecord> stored =
            entry && *entry ? decode_record<ClusterRecord>(kClusterKey, (*entry)->value) : ClusterRecord{};
        if (stored && has_missed_recovery(*stored, identity_)) {
          STORYLOG_LOG(kWarning, "restarting, because etcd was recovered without this node");
          return restart_node_();  // Start-up refuses the data directory.
        }
        if (!stored || !is_recovery_joinable(*stored, identity_)) {
          is_checking_for_recovery_ = false;
          return;
        }
        STORYLOG_LOG(kInfo, "restarting, because etcd is being recovered");
        restart_node_();
      }));
}

void Node::retry_step(void (Node::*step)(), const Error& error) {
  if (error.code != ErrorCode::kUnavailable) return runtime_.terminate_process(error);
  STORYLOG_LOG(kWarning, "waiting for etcd: {}", error.message);
  retry_timer_->start(kRetryDelay, startup_scope_.bind([this, step] { (this->*step)(); }));
}

}  // namespace storylog
