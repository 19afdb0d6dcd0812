#include <atomic>
#include <variant>

#include "client/read/range_reader.h"
#include "client/read/summary_reader.h"
#include "client/threaded/client_thread.h"
#include "storylog/client.h"

namespace storylog {

// Owns a RangeReader on the client's loop.
class ReaderState {
 public:
  using Options = std::variant<ReplayOptions, FollowOptions>;

  ReaderState(std::shared_ptr<ClientThread> thread, std::vector<std::string> paths, Options options)
      : thread_(std::move(thread)), id_(thread_->get_loop()->allocate_object_id()) {
    query_->paths = std::move(paths);
    query_->options = std::move(options);
  }
  ~ReaderState() { cancel(); }

  void read_batch(Callback<EventBatch> callback) {
    thread_->start_operation<EventBatch>(
        [&loop = *thread_->get_loop(), id = id_, query = query_](Session&, Callback<EventBatch> on_batch) {
          if (query->has_ended) return on_batch(Error{ErrorCode::kUnavailable, "the read has ended or was cancelled"});
          const auto get_reader = [&](const auto& options) {
            return &loop.get_or_create_object<RangeReader>(id, query->paths, options);
          };
          RangeReader* const reader = std::visit(get_reader, query->options);
          if (!query->has_started) reader->set_open_start_observer([query] { query->report_start(); });
          reader->read_batch([query, on_batch = std::move(on_batch)](Result<EventBatch> batch) {
            if (!batch || batch->verdict) query->has_ended = true;
            on_batch(std::move(batch));
          });
        },
        [query = query_, callback = std::move(callback)](Result<EventBatch> batch) {
          callback(std::move(batch));
          query->report_start();
        });
  }

  Result<bool> wait_for_start() {
    if (auto requested = request_batch(); !requested) return requested.error();
    thread_->wait_for_value(query_->start_completion);
    return pending_batch_->is_ready();
  }

  void notify_when_started(Task task) {
    query_->start_completion.add_observer([task = std::move(task)](std::monostate) { task(); });
  }

  Result<EventBatch> read_batch() {
    if (auto requested = request_batch(); !requested) return requested.error();
    Result<EventBatch> batch = std::move(thread_->wait_for_value(*pending_batch_));
    pending_batch_.reset();
    return batch;
  }

  void cancel() {
    query_->has_ended = true;
    thread_->get_loop()->release_object(id_);
  }

 private:
  struct Query {
    std::vector<std::string> paths;
    Options options;
    std::atomic<bool> has_ended = false;
    std::atomic<bool> has_started = false;
    Completion<std::monostate> start_completion;

    void report_start() {
      if (!has_started.exchange(true)) start_completion.set_value({});
    }
  };

  Result<void> request_batch() {
    if (auto allowed = thread_->check_can_block(); !allowed) return allowed;
    if (pending_batch_) return {};
    pending_batch_ = std::make_shared<Completion<Result<EventBatch>>>();
    read_batch([completion = pending_batch_](Result<EventBatch> batch) { completion->set_value(std::move(batch)); });
    return {};
  }

  const std::shared_ptr<ClientThread> thread_;
  const uint64_t id_;
  const std::shared_ptr<Query> query_ = std::make_shared<Query>();
  std::shared_ptr<Completion<Result<EventBatch>>> pending_batch_;  // Outlasts an interrupted call.
};

Reader::Reader(std::shared_ptr<ReaderState> state) : state_(std::move(state)) {}

Result<EventBatch> Reader::read_batch() const { return state_->read_batch(); }

void Reader::read_batch(std::function<void(Result<EventBatch>)> callback) const {
  state_->read_batch(std::move(callback));
}

Result<bool> Reader::wait_for_start() const { return state_->wait_for_start(); }

void Reader::notify_when_started(std::function<void()> callback) const {
  state_->notify_when_started(std::move(callback));
}

void Reader::cancel() const { state_->cancel(); }

EventSource::EventSource(std::shared_ptr<ClientThread> thread, std::vector<std::string> paths)
    : thread_(std::move(thread)), paths_(std::move(paths)) {}

Result<ReplayResult> EventSource::replay(ReplayOptions options) const {
  Reader reader = scan(options);
  ReplayResult result;
  bool can_restart = !options.start || options.skip_expired;
  while (true) {
    Result<EventBatch> batch = reader.read_batch();
    // Events have expired during the replay, which can start again after them.
    if (!batch && batch.error().code == ErrorCode::kExpired && std::exchange(can_restart, false)) {
      reader = scan(options);
      result = {};
      continue;
    }
    if (!batch) return batch.error();
    for (const Event& event : batch->events) {
      (event.provisional ? result.provisional_events : result.events).push_back(event);
    }
    result.buffers.insert(result.buffers.end(), batch->buffers.begin(), batch->buffers.end());
    if (batch->verdict) {
      result.verdict = std::move(*batch->verdict);
      return result;
    }
    thread_->check_interrupt();
  }
}

Reader EventSource::scan(ReplayOptions options) const {
  return Reader(std::make_shared<ReaderState>(thread_, paths_, std::move(options)));
}

Result<Summary> EventSource::summarize(SummaryOptions options) const {
  return thread_->wait_for_callback<Summary>(
      [&](auto callback) { summarize(std::move(options), std::move(callback)); });
}

void EventSource::summarize(SummaryOptions options, std::function<void(Result<Summary>)> callback) const {
  thread_->start_operation<Summary>(
      [&loop = *thread_->get_loop(), paths = paths_, options = std::move(options)](Session&,
                                                                                   const Callback<Summary>& on_result) {
        const uint64_t id = loop.allocate_object_id();
        loop.get_or_create_object<SummaryReader>(id, paths, options, [&loop, id, on_result](Result<Summary> summary) {
          on_result(std::move(summary));
          loop.release_object(id);
        });
      },
      std::move(callback));
}

Reader EventSource::follow(FollowOptions options) const {
  return Reader(std::make_shared<ReaderState>(thread_, paths_, std::move(options)));
}

}  // namespace storylog
