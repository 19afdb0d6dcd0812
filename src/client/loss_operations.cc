#include "client/loss_operations.h"

#include "client/read/range_reader.h"
#include "schema/clock_messages.h"
#include "schema/protocol/admin_messages.h"

namespace storylog {
namespace {

constexpr Duration kReopenPollInterval = 100ms;
constexpr Duration kAcceptRetryDelay = 100ms;

class LostRangeLister {
 public:
  LostRangeLister(client::TaskId id, Session& session, const std::string& path, Duration timeout,
                  Callback<Verdict> callback)
      : id_(id),
        session_(session),
        reader_(session, std::vector{path},
                ReplayOptions{.wait = 0s,
                              .skip_expired = true,
                              .timeout = timeout,
                              .skip_lost = true,
                              .operation_ids = std::vector<std::string>()}),
        callback_(std::move(callback)) {}

  void read_until_verdict() {
    reader_.read_batch([this](const Result<EventBatch>& batch) {
      if (!batch) return report_verdict(batch.error());
      batch->verdict ? report_verdict(*batch->verdict) : read_until_verdict();
    });
  }

 private:
  void report_verdict(Result<Verdict> verdict) {
    const auto self = session_.get_scheduler().release_task(id_);
    callback_(std::move(verdict));
  }

  client::TaskId id_;
  Session& session_;
  RangeReader reader_;
  Callback<Verdict> callback_;
};

void wait_until_reopened(Session& session, const ReopenPartitionRequest& request, MonotonicTime deadline,
                         Callback<std::vector<uint64_t>> callback) {
  const auto on_reply = [&session, partition = request.partition, deadline,
                         callback = std::move(callback)](const Result<ReopenPartitionReply>& reply) {
    if (!reply) return callback(reply.error());
    if (reply->is_open || !reply->blocking_partitions.empty()) return callback(reply->blocking_partitions);
    if (session.get_time_until(deadline) < 2 * kReopenPollInterval) {
      return callback(make_error(
          ErrorCode::kUnavailable,
          "partition {} or another one is still reopening; `storylog status` names what it waits for", partition));
    }
    session.schedule_task(kReopenPollInterval, [&session, partition, deadline, callback] {
      wait_until_reopened(session, {.partition = partition, .is_poll = true}, deadline, callback);
    });
  };
  session.call_coordinator(request, session.get_time_until(deadline), on_reply);
}

}  // namespace

void read_loss_verdict(Session& session, const std::string& path, Duration timeout, Callback<Verdict> callback) {
  session.get_scheduler()
      .create_task<LostRangeLister>(session, path, timeout, std::move(callback))
      .read_until_verdict();
}

void list_lost_ranges(Session& session, const std::string& path, Duration timeout,
                      Callback<std::vector<LostRange>> callback) {
  read_loss_verdict(session, path, timeout, [callback = std::move(callback)](const Result<Verdict>& verdict) {
    verdict ? callback(verdict->lost_ranges) : callback(verdict.error());
  });
}

void reopen_partition(Session& session, PartitionId partition, Duration timeout,
                      Callback<std::vector<uint64_t>> callback) {
  wait_until_reopened(session, {partition}, session.get_runtime().get_monotonic_time() + timeout, std::move(callback));
}

void accept_story_loss(Session& session, const std::string& path, Duration timeout, Callback<void> callback,
                       const std::vector<std::string>& object_keys) {
  const MonotonicTime deadline = session.get_runtime().get_monotonic_time() + timeout;
  // Only a caller that still waits gets a later time, so a request that outlives the call accepts no later loss.
  const auto retry_with_later_time = [=, &session](const std::string& cause) {
    if (session.get_time_until(deadline) < 2 * kAcceptRetryDelay)
      return callback(Error{ErrorCode::kUnavailable, cause});
    session.schedule_task(kAcceptRetryDelay, [=, &session] {
      accept_story_loss(session, path, session.get_time_until(deadline), callback, object_keys);
    });
  };
  const auto on_reply = [=](const Result<EmptyReply>& reply) {
    if (reply) return callback({});
    if (reply.error().code != ErrorCode::kOperationIdConflict) return callback(reply.error());
    retry_with_later_time(reply.error().message);
  };
  const auto on_time = [=, &session, callback = std::move(callback)](const Result<GetTimeReply>& clock) {
    if (!clock) return callback(clock.error());
    if (!clock->is_synchronized)
      return retry_with_later_time(fmt::format("node {:?} has no cluster time yet", clock->node_name));
    session.call_coordinator(AcceptStoryLossRequest{path, clock->time, object_keys}, session.get_time_until(deadline),
                             on_reply);
  };
  session.call_coordinator(GetTimeRequest{}, timeout, on_time);
}

}  // namespace storylog
