#include "server/recovery_command.h"

#include "recovery/archived_metadata.h"
#include "recovery/recovery_driver.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kEtcdTimeout = 15s;

class RecoveryCommand {
 public:
  RecoveryCommand(LinuxRuntime& runtime, MetadataStore& store, const ArchiveOptions& archive_options, ClusterId cluster,
                  const RecoveryRequest& request)
      : runtime_(runtime), store_(store), archive_options_(archive_options), cluster_(cluster), request_(request) {}

  Result<RecoveryOutcome> run_until_done() {
    runtime_.post_task([this] { start_or_resume(); });
    runtime_.run();
    return *outcome_;
  }

 private:
  using StoredCluster = Result<StoredRecord<ClusterRecord>>;

  void start_or_resume() {
    start_recovery(runtime_, store_, scope_, cluster_, request_.lost_nodes, [this](const StoredCluster& stored) {
      if (!stored) return retry_step(&RecoveryCommand::start_or_resume, stored.error());
      const ClusterRecord& record = *stored->record;
      if (!record.pending_recovery && record.recoveries.empty()) {
        return finish_command(make_error(ErrorCode::kInvalidArgument,
                                         "etcd is not empty: it holds cluster {:016x}, and was left unchanged; to "
                                         "rebuild it, first stop every node and empty etcd",
                                         record.id));
      }
      if (!record.pending_recovery) return report_finished_recovery(record, /*was_finished_before=*/true);
      if (auto started = request_.on_started ? request_.on_started() : Result<void>(); !started) {
        return finish_command(started.error());
      }
      active_time_ = runtime_.get_monotonic_time();
      poll_cluster();
    });
  }

  void poll_cluster() {
    read_record<ClusterRecord>(store_, kClusterKey, scope_.bind([this](const StoredCluster& stored) {
      if (!stored) return retry_step(&RecoveryCommand::poll_cluster, stored.error());
      if (!stored->record)
        return finish_command(Error{ErrorCode::kUnavailable, "etcd was emptied during the recovery"});
      if (!stored->record->pending_recovery)
        return report_finished_recovery(*stored->record, /*was_finished_before=*/false);
      if (stored->record->id && !driver_) {
        Result<std::unique_ptr<ObjectStore>> archive =
            cluster_ ? create_archive_store(archive_options_, runtime_, cluster_) : nullptr;
        if (!archive) return finish_command(archive.error());
        archive_ = std::move(*archive);
        driver_.emplace(runtime_, store_, archive_.get(), *stored);
      }
      poll_progress(stored->record->id ? "" : "no archive was found, and no node with data has started");
    }));
  }

  void poll_progress(const std::string& default_obstacle) {
    using Stored = Result<StoredRecord<RecoveryProgress>>;
    read_record<RecoveryProgress>(store_, kProgressKey, scope_.bind([=, this](const Stored& stored) {
      if (!stored) return retry_step(&RecoveryCommand::poll_cluster, stored.error());
      const MonotonicTime now = answer_time_ = runtime_.get_monotonic_time();
      const RecoveryProgress progress =
          stored->record.value_or(RecoveryProgress{.obstacle = default_obstacle, .is_waiting = true});
      // The heartbeat of an owner that has ended does not count as work.
      const bool is_working = !progress.is_waiting && std::exchange(heartbeat_, stored->revision) != stored->revision;
      if (std::exchange(report_count_, progress.report_count) != progress.report_count || is_working)
        active_time_ = now;
      const bool is_owner_absent = !progress.is_waiting && now - active_time_ < kEtcdTimeout;
      if (now - active_time_ >= request_.idle_timeout && !is_owner_absent) {
        return finish_command(RecoveryOutcome{.progress = progress});
      }
      timer_->start(kPollInterval, [this] { poll_cluster(); });
    }));
  }

  void report_finished_recovery(const ClusterRecord& record, bool was_finished_before) {
    const RecoveryAdjustments adjustments = record.adjustments.value_or(RecoveryAdjustments{});
    if (adjustments.kept_token_count > 0 && !request_.lost_nodes.keeps_tokens) {
      return finish_command(make_error(ErrorCode::kInvalidArgument,
                                       "the recovery has already finished with --keep-tokens, and kept {} tokens; "
                                       "revoke them with `storylog token revoke`, or repeat the command with the flag",
                                       adjustments.kept_token_count));
    }
    finish_command(RecoveryOutcome{.was_finished_before = was_finished_before, .adjustments = adjustments});
  }

  void retry_step(void (RecoveryCommand::*step)(), const Error& error) {
    if (error.code != ErrorCode::kUnavailable || runtime_.get_monotonic_time() - answer_time_ >= kEtcdTimeout) {
      return finish_command(error);
    }
    timer_->start(kPollInterval, [this, step] { (this->*step)(); });
  }

  void finish_command(Result<RecoveryOutcome> outcome) {
    outcome_ = std::move(outcome);
    driver_ ? driver_->release_ownership([this] { runtime_.stop(); }) : runtime_.stop();
  }

  LinuxRuntime& runtime_;
  MetadataStore& store_;
  const ArchiveOptions& archive_options_;
  const ClusterId cluster_;  // The archive's; zero without one.
  const RecoveryRequest& request_;
  std::unique_ptr<ObjectStore> archive_;
  std::optional<RecoveryDriver> driver_;
  MonotonicTime answer_time_ = runtime_.get_monotonic_time();
  MonotonicTime active_time_;
  Revision heartbeat_;
  uint64_t report_count_ = 0;
  std::optional<Result<RecoveryOutcome>> outcome_;
  std::unique_ptr<Timer> timer_ = runtime_.create_timer();
  CallbackScope scope_;
};

// Otherwise the recovery would wait for a node with a mirror, and then remove all the others.
Result<void> require_archived_metadata(const ArchiveOptions& options, Runtime& runtime,
                                       bool accepts_unverified_history) {
  const Result<std::unique_ptr<ObjectStore>> archive = create_archive_store(options, runtime, {});
  if (!archive) return archive.error();
  const Error absence{ErrorCode::kNotFound, "--archive-only needs an archive with a snapshot of the metadata"};
  const Result<MirrorObject> mirror = *archive ? load_archived_metadata(**archive) : absence;
  if (!mirror) return mirror.error().code == ErrorCode::kNotFound ? absence : mirror.error();
  return !has_unverified_history(*mirror) || accepts_unverified_history ? Result<void>()
                                                                        : make_unverified_history_error();
}

}  // namespace

Result<RecoveryOutcome> run_recovery(const ServerOptions& options, const RecoveryRequest& request) {
  if (auto secure = check_outgoing_security(options); !secure) return secure.error();
  LinuxRuntime runtime;
  const Result<std::unique_ptr<GuardedStore>> store =
      create_etcd_store(runtime, runtime.get_tcp_network(), options.etcd);
  if (!store) return store.error();
  if (request.lost_nodes.includes_all) {
    if (auto found = require_archived_metadata(options.archive, runtime, request.lost_nodes.accepts_unverified_history);
        !found)
      return found.error();
  }
  // An archive that is not initialized may simply never have been used. If it was, the recovery waits for it.
  const Result<ClusterId> cluster = find_archive_cluster(options.archive, runtime);
  if (!cluster && cluster.error().code != ErrorCode::kNotFound) return cluster.error();
  return RecoveryCommand(runtime, **store, options.archive, cluster ? *cluster : ClusterId(), request).run_until_done();
}

}  // namespace storylog
