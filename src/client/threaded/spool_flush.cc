// Implements Client::flush_spool.
#include <list>

#include "client/spool/backlog_sender.h"
#include "client/spool/spool_listing.h"
#include "client/threaded/client_thread.h"

namespace storylog {
namespace {

using SpoolLogs = std::vector<std::shared_ptr<client::SpoolLog>>;

constexpr size_t kMaxConcurrentStoryCount = 16;
constexpr size_t kSyncThreadCount = 4;

// Sends the backlog of one story, and adds the outcome to a report.
class StoryFlush final : client::SpoolObserver {
 public:
  // `on_done` learns whether the flush has timed out, and may destroy this object.
  StoryFlush(Session& session, WorkerPool& sync_pool, const SpoolLogs& logs, const SpoolFlushOptions& options,
             SpoolFlushReport& report, std::function<void(bool)> on_done)
      : story_path_(logs.front()->get_story_path()),
        timeout_(options.timeout),
        report_(report),
        on_done_(std::move(on_done)),
        sender_(session, sync_pool, logs, options.force, *this),
        end_timer_(session.get_runtime().create_timer()) {
    handle_progress();
  }

 private:
  void handle_result(const client::SpoolLog& log, const client::SpooledEvent&, AppendResult result) override {
    if (result) {
      ++(result->duplicate ? report_.duplicate_count : report_.stored_count);
      return;
    }
    ++report_.refused_count;
    if (std::exchange(has_refusal_, true)) return;
    report_.errors.push_back(make_error(result.error().code, "{}; the events that story {:?} refused are kept in {}",
                                        result.error().message, story_path_, log.get_refusal_path()));
  }

  void handle_progress() override {
    last_error_ = make_error(ErrorCode::kUnavailable, "the cluster acknowledged no event for {}", timeout_);
    end_timer_->start(sender_.is_finished() ? 0ms : timeout_, [this] { finish_flush(); });
  }

  void handle_retry(const Error& error) override {
    last_error_ = error;
    if (!is_retryable(error.code)) end_timer_->start(0ms, [this] { finish_flush(); });
  }

  void handle_skipped_data(const Error& error) override { report_.errors.push_back(error); }

  void finish_flush() {
    if (!sender_.is_finished()) {
      report_.errors.push_back(
          add_error_context(last_error_, fmt::format("events of story {:?} remain in the spool", story_path_)));
    }
    std::exchange(on_done_, {})(!sender_.is_finished() && is_retryable(last_error_.code));
  }

  const std::string story_path_;
  const Duration timeout_;
  SpoolFlushReport& report_;
  std::function<void(bool)> on_done_;
  client::BacklogSender sender_;
  const std::unique_ptr<Timer> end_timer_;
  Error last_error_;
  bool has_refusal_ = false;
};

class DirectoryFlush {
 public:
  DirectoryFlush(client::TaskId id, Session& session, const client::SpoolListing& listing,
                 const SpoolFlushOptions& options, Callback<SpoolFlushReport> callback)
      : id_(id),
        session_(session),
        sync_pool_(session.get_runtime().create_worker_pool("spool-sync", kSyncThreadCount)),
        options_(options),
        callback_(std::move(callback)),
        report_{.running_writer_count = listing.running_writer_count, .errors = listing.errors} {
    for (const auto& log : listing.ended_logs) waiting_stories_[log->get_story_path()].push_back(log);
  }

  void start_stories() {
    // During an outage, each further group of stories would only add a timeout.
    if (timeout_count_ >= kMaxConcurrentStoryCount && !waiting_stories_.empty()) {
      report_.errors.push_back(make_error(ErrorCode::kUnavailable, "events of {} more stories remain in the spool",
                                          std::exchange(waiting_stories_, {}).size()));
    }
    while (!waiting_stories_.empty() && flushes_.size() + timeout_count_ < kMaxConcurrentStoryCount) {
      const auto story = waiting_stories_.extract(waiting_stories_.begin());
      flushes_.try_emplace(story.key(), session_, *sync_pool_, story.mapped(), options_, report_,
                           [this, path = story.key()](bool has_timed_out) {
                             if (has_timed_out) ++timeout_count_;
                             flushes_.erase(path);
                             start_stories();
                           });
    }
    if (!flushes_.empty()) return;
    const auto self = session_.get_scheduler().release_task(id_);
    callback_(std::move(report_));
  }

 private:
  const client::TaskId id_;
  Session& session_;
  const std::unique_ptr<WorkerPool> sync_pool_;
  const SpoolFlushOptions options_;
  const Callback<SpoolFlushReport> callback_;
  SpoolFlushReport report_;
  std::map<std::string, SpoolLogs> waiting_stories_;
  std::map<std::string, StoryFlush> flushes_;
  size_t timeout_count_ = 0;
};

}  // namespace

Result<SpoolFlushReport> Client::flush_spool(const std::string& directory, const SpoolFlushOptions& options) const {
  Result<client::SpoolListing> listing = client::list_spool(directory, "");
  if (!listing) return listing.error();
  return thread_->run_operation<SpoolFlushReport>([listing = std::move(*listing), options](
                                                      Session& session, Callback<SpoolFlushReport> callback) {
    session.get_scheduler().create_task<DirectoryFlush>(session, listing, options, std::move(callback)).start_stories();
  });
}

}  // namespace storylog
