#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "client/spool/endpoint_matcher.h"
#include "client/spool/log_sender.h"

namespace storylog::client {

// Sends and removes the logs that ended writers of one story have left, one after the other. It waits for a log that
// another process is sending, because later events must not overtake it.
class BacklogSender final : SpoolObserver {
 public:
  // Unless `is_forced`, it skips a log whose story was deleted, that may belong to another cluster, or that is a copy
  // whose original may have stored events that have expired since.
  BacklogSender(Session& session, WorkerPool& sync_pool, const std::vector<std::shared_ptr<SpoolLog>>& logs,
                bool is_forced, SpoolObserver& observer);
  ~BacklogSender() override;

  bool is_finished() const { return logs_.empty(); }
  bool is_syncing() const { return sender_ && sender_->is_syncing(); }
  uint64_t get_unsent_bytes() const;
  const std::deque<std::shared_ptr<SpoolLog>>& get_logs() const { return logs_; }

 private:
  void acquire_log();
  void replace_log_with_copy();
  void yield_log();
  void check_endpoint();
  bool has_cached_layout() const;
  void resolve_story();
  void check_story(const Result<StoryLayout>& layout);
  void skip_log_of_other_story();
  void skip_outdated_copy();
  void send_log();
  void finish_log(const Result<void>& result);

  void handle_result(const SpoolLog& log, const SpooledEvent& event, AppendResult result) override;
  void handle_progress() override;
  void handle_retry(const Error& error) override;
  void handle_skipped_data(const Error& error) override { observer_.handle_skipped_data(error); }

  Session& session_;
  WorkerPool& sync_pool_;
  std::deque<std::shared_ptr<SpoolLog>> logs_;
  const bool is_forced_;
  SpoolObserver& observer_;
  std::unique_ptr<LogSender> sender_;  // Of the first log.
  const std::unique_ptr<Timer> step_timer_;
  EndpointMatcher endpoint_matcher_{session_};
  std::map<std::vector<Address>, bool> endpoint_matches_;  // By the writer's addresses.
  bool has_resolution_failed_ = false;
  CallbackScope scope_;
};

}  // namespace storylog::client
