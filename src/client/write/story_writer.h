#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/session.h"
#include "client/write/append_batch.h"
#include "core/event_record.h"
#include "storylog/claim.h"
#include "storylog/event.h"

namespace storylog {

struct StoryWriterOptions {
  bool is_ordered = true;       // Keeps the call order of each run id across shards.
  Duration timeout = 10s;       // From each append until its deadline. At most 5 minutes.
  bool is_registry = false;     // The path is "CHRONICLE/". Only coordinators write to a registry story.
  bool waits_for_tick = false;  // Small batches are sent at the tick of a busy keeper. See flush_events.
  // All pending events share one deadline, which leaves each at least 7/8 of `timeout`, and no append overrides that.
  // If one times out, the writer stops, so appending the failed events again keeps their order.
  bool shares_deadline = false;
  // If it returns true for an event's error, the writer stops too. A stop fails all pending events that cannot get a
  // result without overtaking that event, and reports them together and in call order. The writer then accepts events
  // again.
  std::function<bool(ErrorCode)> should_stop;
  // Receives each failed event, with the horizon for its next call. It must not use the writer.
  std::function<void(const EventView&, const AppendError&, Timestamp retry_horizon)> on_failure;
  // Runs between the `on_failure` calls and the callbacks of a stop or a cancellation, with the error for an event that
  // was not sent because of it. It must not use the writer.
  std::function<void(const Error&)> on_stop;
  // Runs for each resolution of the path, before an event is sent to that story. If it returns false, the writer stops.
  // It must not use the writer.
  std::function<bool(const StoryLayout&)> accept_story;
  bool waits_for_reopening = false;  // See AppendRequest.
  // Runs before each request, which gives no event a keeper stamp below `lowest_stamp`, and has only events among the
  // writer's first `end_index`. If it returns false, the request waits for a later call of resume_requests. It must not
  // use the writer. With it, a request first waits for its connection, so that an unreachable keeper causes no attempt.
  std::function<bool(Timestamp lowest_stamp, uint64_t end_index)> accept_attempt;
  std::optional<ClaimHolder> claim{};  // See WriterOptions.
  WriterId writer_id{};                // Random unless it is set. No other writer may have had it.
};

// Appends to one story, creating it if needed: batches, pipelines, and retries across failovers and handoffs. It does
// the I/O for an AppendQueue; see docs/internals/writer.md.
//
// Destruction is allowed inside a callback. The caller bounds memory by watching get_pending_bytes.
class StoryWriter {
 public:
  StoryWriter(Session& session, std::string story_path, StoryWriterOptions options);
  ~StoryWriter();

  // The appends of one loop iteration share requests.
  void append_event(const NewEvent& event, AppendCallback callback);
  // Overrides the timeout of the options for this event.
  void append_event(const NewEvent& event, Duration timeout, AppendCallback callback);
  // These two require that validate_append has accepted the events. An empty operation id is generated.
  // `retry_horizon` is as get_retry_horizon returns it.
  void append_valid_event(const EventView& event, Timestamp retry_horizon, Duration timeout, AppendCallback callback);
  // Takes over the events of `batch` without copying them.
  void append_batch(client::AppendBatch batch, Duration timeout, client::TickTime tick_time);

  // Returns the tick for which append_event would hold a keeper-stamped event.
  client::TickTime get_next_tick_time(Duration timeout) const;
  // Makes the pending appends stop waiting for a tick, because a caller is blocked on them.
  void flush_events();
  // Repeats the calls of `accept_attempt` that have returned false.
  void resume_requests();

  // These two require `shares_deadline`. The first returns whether a new event would wait for the earlier results.
  bool holds_events() const;
  MonotonicTime get_deadline() const;

  // Fails all pending and later appends without waiting for replies.
  void cancel_appends();

  // Returns the size of the events whose callbacks have not run.
  size_t get_pending_bytes() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace storylog
