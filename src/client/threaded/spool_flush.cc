// Implements Client::flush_spool and SpoolWatcher.
#include <algorithm>
#include <list>

#include "client/spool/backlog_sender.h"
#include "client/spool/spool_io.h"
#include "client/spool/spool_listing.h"
#include "client/threaded/client_thread.h"
#include "client/threaded/spool_watcher.h"

namespace storylog {
namespace {

using SpoolLogs = std::vector<std::shared_ptr<client::SpoolLog>>;

using StoryReports = std::map<std::string, SpoolFlushReport>;  // By story path.

// A story's sender has up to 10 MiB of its logs in memory, and a few descriptors.
constexpr size_t kMaxLargeStoryCount = 16;
constexpr uint64_t kMinLargeStoryBytes = 512 * kKiB;
constexpr size_t kMaxStoryCount = 256;
constexpr size_t kDescriptorsPerStory = 4;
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

// Sends the backlogs of many stories concurrently.
class SpoolFlusher {
 public:
  SpoolFlusher(Session& session, const SpoolFlushOptions& options)
      : session_(session),
        sync_pool_(session.get_runtime().create_worker_pool("spool-sync", kSyncThreadCount)),
        options_(options) {}

  // Skips the stories that are pending, or whose reports have not been taken. `on_idle` runs once no story is pending,
  // and may destroy this object.
  void add_stories(const SpoolLogs& logs, Task on_idle = {}) {
    on_idle_ = std::move(on_idle);
    timeout_count_ = 0;
    std::map<std::string, SpoolLogs> stories;
    for (const auto& log : logs) stories[log->get_story_path()].push_back(log);
    for (auto& [path, story_logs] : stories) {
      if (finished_reports_.contains(path) || !pending_reports_.try_emplace(path).second) continue;
      uint64_t size_bytes = 0;
      for (const auto& log : story_logs) size_bytes += log->get_unsent_bytes();
      waiting_stories_.push_back({path, std::move(story_logs), size_bytes >= kMinLargeStoryBytes});
    }
    start_stories();
  }

  StoryReports take_reports() { return std::exchange(finished_reports_, {}); }

 private:
  struct WaitingStory {
    std::string path;
    SpoolLogs logs;
    bool is_large = false;
  };

  void start_stories() {
    // During an outage, each further group of stories would only add a timeout.
    if (timeout_count_ >= kMaxLargeStoryCount && !session_.is_connected_to_coordinator()) skip_waiting_stories();
    const size_t max_count =
        std::clamp(client::get_descriptor_limit() / kDescriptorsPerStory, kMaxLargeStoryCount, kMaxStoryCount);
    for (auto story = waiting_stories_.begin(); story != waiting_stories_.end() && flushes_.size() < max_count;) {
      if (story->is_large && large_story_count_ == kMaxLargeStoryCount) {
        ++story;
      } else {
        start_story(*story);
        story = waiting_stories_.erase(story);
      }
    }
    if (flushes_.empty() && on_idle_) std::exchange(on_idle_, {})();
  }

  void start_story(const WaitingStory& story) {
    if (story.is_large) ++large_story_count_;
    flushes_.try_emplace(story.path, session_, *sync_pool_, story.logs, options_, pending_reports_.at(story.path),
                         [this, path = story.path, is_large = story.is_large](bool has_timed_out) {
                           if (has_timed_out) ++timeout_count_;
                           if (is_large) --large_story_count_;
                           flushes_.erase(path);
                           finished_reports_.insert(pending_reports_.extract(path));
                           start_stories();
                         });
  }

  void skip_waiting_stories() {
    for (const WaitingStory& story : std::exchange(waiting_stories_, {})) {
      pending_reports_.erase(story.path);
      finished_reports_[story.path].errors.push_back(
          make_error(ErrorCode::kUnavailable, "events of story {:?} remain in the spool: no coordinator is reachable",
                     story.path));
    }
  }

  Session& session_;
  const std::unique_ptr<WorkerPool> sync_pool_;
  const SpoolFlushOptions options_;
  Task on_idle_;
  StoryReports pending_reports_;
  StoryReports finished_reports_;
  std::list<WaitingStory> waiting_stories_;
  std::map<std::string, StoryFlush> flushes_;
  size_t large_story_count_ = 0;  // Among `flushes_`.
  size_t timeout_count_ = 0;
};

void add_counts(SpoolFlushReport& total, const SpoolFlushReport& report) {
  total.stored_count += report.stored_count;
  total.duplicate_count += report.duplicate_count;
  total.refused_count += report.refused_count;
}

}  // namespace

Result<SpoolFlushReport> Client::flush_spool(const std::string& directory, const SpoolFlushOptions& options) const {
  const Result<client::SpoolListing> listing = client::list_spool(directory, "");
  if (!listing) return listing.error();
  const std::vector<Error> earlier_refusals = client::check_refusal_files(directory);
  client::ClientLoop& loop = *thread_->get_loop()->get_spool_loop();
  const auto flush_logs = [&loop, id = thread_->get_loop()->allocate_object_id(), logs = listing->ended_logs, options](
                              Session&, const Callback<StoryReports>& callback) {
    auto& flusher = loop.get_or_create_object<SpoolFlusher>(id, options);
    flusher.add_stories(logs, [&loop, id, &flusher, callback] {
      loop.release_object(id);
      callback(flusher.take_reports());
    });
  };
  const Result<StoryReports> reports = thread_->wait_for_callback<StoryReports>([&](Callback<StoryReports> callback) {
    ClientThread::start_operation<StoryReports>(loop, flush_logs, std::move(callback));
  });
  if (!reports) return reports.error();
  SpoolFlushReport total{.running_writer_count = listing->running_writer_count, .errors = listing->errors};
  for (const auto& [path, report] : *reports) {
    add_counts(total, report);
    total.errors.insert(total.errors.end(), report.errors.begin(), report.errors.end());
  }
  total.errors.insert(total.errors.end(), earlier_refusals.begin(), earlier_refusals.end());
  return total;
}

namespace client {

SpoolWatcher::SpoolWatcher(Client client, std::string directory, const SpoolFlushOptions& options)
    : client_(std::move(client)),
      directory_(std::move(directory)),
      options_(options),
      flusher_id_(client_.get_thread()->get_loop()->allocate_object_id()) {}

SpoolWatcher::~SpoolWatcher() { client_.get_thread()->get_loop()->release_object(flusher_id_); }

SpoolFlushReport SpoolWatcher::poll_directory() {
  const Result<SpoolListing> listed = list_spool(directory_, "");
  const SpoolListing listing = listed ? *listed : SpoolListing{.errors = {listed.error()}};
  ClientLoop& loop = *client_.get_thread()->get_loop();
  Result<StoryReports> reports = client_.get_thread()->run_operation<StoryReports>(
      [&loop, id = flusher_id_, logs = listing.ended_logs, options = options_](Session&,
                                                                               const Callback<StoryReports>& callback) {
        auto& flusher = loop.get_or_create_object<SpoolFlusher>(id, options);
        StoryReports finished_reports = flusher.take_reports();
        flusher.add_stories(logs);
        callback(std::move(finished_reports));
      });
  if (!reports) return {.errors = {reports.error()}};
  std::vector<Error>& listing_errors = (*reports)[""].errors;
  listing_errors.insert(listing_errors.end(), listing.errors.begin(), listing.errors.end());

  SpoolFlushReport total{.running_writer_count = listing.running_writer_count};
  for (const auto& [path, report] : *reports) {
    add_counts(total, report);
    std::set<std::string>& messages = error_messages_[path];
    const std::set<std::string> previous_messages = std::exchange(messages, {});
    for (const Error& error : report.errors) {
      if (messages.insert(error.message).second && !previous_messages.contains(error.message))
        total.errors.push_back(error);
    }
  }
  std::set<std::string> listed_paths = {""};
  for (const auto& log : listing.ended_logs) listed_paths.insert(log->get_story_path());
  std::erase_if(error_messages_, [&](const auto& entry) { return !listed_paths.contains(entry.first); });
  return total;
}

}  // namespace client
}  // namespace storylog
