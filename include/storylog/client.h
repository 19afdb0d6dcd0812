// The storylog client. Every class here is a cheap, copyable handle, and is thread-safe unless it says otherwise.
//
// A client does its I/O on one background thread, and that of its spools on another. A callback runs exactly once, on
// the first or, if the result is already known, inside the call. It must not block or throw. A client does not survive
// fork: in the child, every call fails with kUnavailable, and connect makes a new client.
#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storylog/access.h"
#include "storylog/claim.h"
#include "storylog/event.h"
#include "storylog/read.h"
#include "storylog/summary.h"

namespace storylog {

class ClientThread;
class EventBuffer;
class KeepAliveState;
class ReaderState;
class WriteBuffer;
template <typename T>
class Completion;

constexpr Duration kDefaultTimeout = std::chrono::seconds(10);

struct ClientOptions {
  std::optional<Duration> connect_timeout;  // See connect.
  // Runs every 50 ms on a thread that is blocked in a call. An exception that it throws leaves that call, while the
  // operation continues in the background.
  std::function<void()> check_interrupt;
  Credentials credentials;
  // Lets each writer's first append install handlers that flush before SIGTERM, SIGINT or SIGHUP ends the process.
  bool flush_on_signal = true;
};

struct WriterOptions {
  bool is_ordered = true;  // Keeps the call order of each run id's keeper-stamped events.
  // How long events are retried; at most 5 minutes. If one of an ordered writer times out, its later ones fail too.
  Duration timeout = std::chrono::minutes(2);
  size_t max_buffered_bytes = size_t{32} << 20;
  // Keeps the events in this directory until they are stored; see docs/user/outages.md. The default is
  // STORYLOG_SPOOL_DIRECTORY, and an empty path means no spool.
  std::optional<std::string> spool_directory{};
  // Above this size of unsent events, append blocks for up to `timeout`, and then fails with kOverloaded.
  uint64_t max_spool_bytes = uint64_t{1} << 30;
  // Stores no event after another call has won this claim, and fails it with kLeaseLost instead. The claim needs a
  // lease, and the events take no timestamp.
  std::optional<ClaimHolder> claim{};
};

struct SpoolFlushOptions {
  Duration timeout = kDefaultTimeout;  // How long a story's events are retried without progress.
  bool force = false;                  // Also sends events whose story was deleted or belongs to another cluster.
};

struct SpoolFlushReport {
  uint64_t stored_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t refused_count = 0;
  uint64_t running_writer_count = 0;  // They send their own events.
  std::vector<Error> errors;          // Empty if every event of the ended writers is stored.
};

// An event that a Writer could not confirm, with everything needed to append it again.
struct FailedEvent {
  AppendError error;
  std::string payload;
  std::string kind;
  std::string run_id;
  std::optional<Timestamp> timestamp;
  std::optional<Timestamp> id_horizon;  // Set if an attempt may have stored the event. See NewEvent.
  std::optional<Timestamp> occurred_at;
};

// The code is kOutcomeUnknown if that of any event is, and otherwise that of the first event.
struct WriterError : Error {
  std::vector<FailedEvent> failed_events;
};

using FlushResult = Result<void, WriterError>;

// The eventual result of a buffered append.
class AppendFuture {
 public:
  bool is_ready() const;
  // Returns is_ready().
  bool wait_for(Duration timeout) const;
  AppendResult wait_for_result() const;
  void add_callback(AppendCallback callback) const;
  // Sends the event without waiting for its batch to fill, as the two waiting functions do. Does not block.
  void request_flush() const;

 private:
  friend class Writer;
  AppendFuture(std::shared_ptr<ClientThread> thread, std::weak_ptr<EventBuffer> buffer,
               std::shared_ptr<Completion<AppendResult>> completion);

  std::shared_ptr<ClientThread> thread_;
  std::weak_ptr<EventBuffer> buffer_;
  std::shared_ptr<Completion<AppendResult>> completion_;
};

// Appends to one story in pipelined batches. Buffered events are still sent after the last handle is destroyed, and
// Client::close reports their failures. While its keeper is busy, a batch collects events for up to 40 ms, unless a
// caller waits for one of them.
//
// With a spool, append writes its event to a file and never returns earlier failures, and events never time out. In an
// outage, flush and Client::close succeed within 3 s, and a future stays pending until the client closes. A callback
// gets kOutcomeUnknown instead of waiting, which then always means that the event is in the spool.
class Writer {
 public:
  // Buffers `event`, first blocking while the buffer is full. If earlier events have failed, returns those instead
  // and does not buffer `event`. Each failed event is returned once, by this function, flush or Client::close. An error
  // never lists `event` itself.
  Result<AppendFuture, WriterError> append(const NewEvent& event) const;
  // Like append, but exceeds a full buffer. The caller then waits with notify_on_capacity.
  Result<AppendFuture, WriterError> append_without_waiting(const NewEvent& event) const;
  // Buffers `event`, first blocking while the buffer is full. Only `callback` learns of a failure. After a timeout, an
  // ordered writer fails all further events until flush or take_failures is called, so that none overtakes a retry.
  void append(const NewEvent& event, AppendCallback callback) const;
  // Buffers failed events again, in order and with their operation ids, without blocking. An error lists those that
  // it did not buffer, after any others that have failed. An event that may have been stored and has expired since
  // fails with kExpired, and the later ones continue.
  FlushResult resend(const std::vector<FailedEvent>& events) const;

  // Waits for the results of all events that were buffered before the call.
  FlushResult flush() const;
  // Runs `callback` once all events that were buffered before the call have results.
  void notify_when_flushed(std::function<void()> callback) const;
  // Returns the failed events that have not been returned yet, without blocking.
  FlushResult take_failures() const;

  // Fails, as each append then does, if the spool directory cannot be used.
  Result<void> check_spool() const;

  // Returns whether append would not block.
  bool has_capacity() const;
  void notify_on_capacity(std::function<void()> callback) const;

 private:
  friend class Story;
  Writer(std::shared_ptr<ClientThread> thread, std::shared_ptr<EventBuffer> buffer);

  std::shared_ptr<ClientThread> thread_;
  std::shared_ptr<EventBuffer> buffer_;
};

// Streams a scan or a follow in bounded memory. Only one read_batch call may be pending.
class Reader {
 public:
  // A scan ends with a batch that has a verdict. A follow never ends, and yields a batch, possibly without events,
  // at least every 100 ms while complete_through advances. An error ends the read. An interrupted call loses nothing.
  Result<EventBatch> read_batch() const;
  void read_batch(std::function<void(Result<EventBatch>)> callback) const;

  // Requests the first batch, and waits until the read has started: until that batch or an error is ready, or a follow
  // has resolved a start that is not final yet. Returns whether the blocking read_batch, which must be the next read,
  // would return at once.
  Result<bool> wait_for_start() const;
  // Runs `callback` once a read_batch call has started the read, possibly inside this call.
  void notify_when_started(std::function<void()> callback) const;

  // Makes a pending call and all later ones fail with kUnavailable.
  void cancel() const;

 private:
  friend class EventSource;
  explicit Reader(std::shared_ptr<ReaderState> state);

  std::shared_ptr<ReaderState> state_;
};

// A whole range in memory.
struct ReplayResult {
  std::vector<Event> events;              // Final: those below the verdict's complete_through.
  std::vector<Event> provisional_events;  // Other events may still be stored between these.
  Verdict verdict;
  std::vector<std::shared_ptr<const void>> buffers;  // Own the bytes of the events.
};

// One or more stories or chronicles, read in the global order with one verdict.
class EventSource {
 public:
  Result<ReplayResult> replay(ReplayOptions options = {}) const;
  // The streaming form of replay. Like follow, it resolves `Now` at the first read_batch call.
  Reader scan(ReplayOptions options = {}) const;
  Reader follow(FollowOptions options = {}) const;

  // Aggregates the final events of a range by group. The mergers do so for the events that have left the keepers.
  Result<Summary> summarize(SummaryOptions options = {}) const;
  void summarize(SummaryOptions options, std::function<void(Result<Summary>)> callback) const;

 private:
  friend class Client;
  friend class Story;
  EventSource(std::shared_ptr<ClientThread> thread, std::vector<std::string> paths);

  std::shared_ptr<ClientThread> thread_;
  std::vector<std::string> paths_;
};

// Renews a lease on the client's thread, also through outages. Copies share the renewals. They end with the last copy,
// with the client, or when the holder releases, finishes or loses the claim.
class KeepAlive {
 public:
  void stop() const;
  // Waits until the renewals have ended. Fails with kLeaseLost after a takeover, and with any other refusal that has
  // lasted for the whole lease.
  Result<void> wait() const;
  // Runs `callback` with the result of wait, possibly inside this call.
  void notify_when_ended(std::function<void(Result<void>)> callback) const;

 private:
  friend class Story;
  explicit KeepAlive(std::shared_ptr<KeepAliveState> state);

  std::shared_ptr<KeepAliveState> state_;
};

// The first append creates the story and its chronicle.
class Story : public EventSource {
 public:
  // Concurrent appends without an operation id share requests.
  AppendResult append(const NewEvent& event, Duration timeout = kDefaultTimeout) const;
  void append(const NewEvent& event, Duration timeout, AppendCallback callback) const;

  // Wins if the claim is free or its lease has expired; of concurrent calls, one wins. Fails with kOperationIdConflict
  // if the id belongs to an event that is not a claim.
  ClaimResult claim(std::string operation_id, std::string owner, ClaimOptions options) const;
  void claim(std::string operation_id, std::string owner, ClaimOptions options, const ClaimCallback& callback) const;
  ClaimResult claim(std::string operation_id, std::string owner, Duration timeout = kDefaultTimeout) const;
  void claim(std::string operation_id, std::string owner, Duration timeout, const ClaimCallback& callback) const;

  // These fail with kLeaseLost unless `holder` still has the claim. After kOutcomeUnknown, repeat the call.
  ClaimResult renew_claim(ClaimHolder holder, std::optional<Duration> lease = std::nullopt) const;
  ClaimResult release_claim(ClaimHolder holder) const;
  ClaimResult finish_claim(ClaimHolder holder, std::optional<std::string> result = std::nullopt,
                           std::optional<std::string> kind = std::nullopt) const;
  ClaimResult update_claim(ClaimHolder holder, ClaimUpdate update) const;
  void update_claim(ClaimHolder holder, ClaimUpdate update, const ClaimCallback& callback) const;

  // `on_lost` runs at most once, with the error of KeepAlive::wait.
  [[nodiscard]] KeepAlive keep_alive(ClaimHolder holder, std::function<void(const Error&)> on_lost = {}) const;

  // Looks up the claims with `operation_ids`, in that order. Without them, lists all claims by id.
  ClaimListResult list_claims(std::optional<std::vector<std::string>> operation_ids, ClaimListOptions options) const;
  void list_claims(std::optional<std::vector<std::string>> operation_ids, ClaimListOptions options,
                   std::function<void(ClaimListResult)> callback) const;
  ClaimListResult list_claims(std::optional<std::vector<std::string>> operation_ids = std::nullopt,
                              Duration timeout = kDefaultTimeout) const;
  void list_claims(std::optional<std::vector<std::string>> operation_ids, Duration timeout,
                   std::function<void(ClaimListResult)> callback) const;

  Writer writer(const WriterOptions& options = {}) const;

 private:
  friend class Client;
  Story(std::shared_ptr<ClientThread> thread, std::string path);

  std::shared_ptr<WriteBuffer> buffer_;
};

// Invalid names are reported by the first operation that uses them.
class Client {
 public:
  explicit Client(std::shared_ptr<ClientThread> thread);

  // `path` is "CHRONICLE/STORY".
  Story story(std::string path) const;
  EventSource chronicle(std::string name) const;
  // Each path is "CHRONICLE/STORY" or "CHRONICLE".
  EventSource stories(std::vector<std::string> paths) const;

  // Sends the events that ended writers have left in the spool `directory`.
  Result<SpoolFlushReport> flush_spool(const std::string& directory, const SpoolFlushOptions& options = {}) const;

  // Waits for pending appends, ends pending reads with kUnavailable, and returns the failed events that no writer
  // has returned. Later calls fail with kUnavailable. Destroying the last handle of a client, including its stories,
  // writers, futures and readers, closes it and prints any failure to standard error.
  // Appends that are still pending after `timeout` fail, with kOutcomeUnknown if they may have been stored.
  FlushResult close(std::optional<Duration> timeout = std::nullopt) const;
  // Starts closing, and runs `callback` once close would not block.
  void begin_close(std::optional<Duration> timeout, std::function<void()> callback) const;

  // For components of storylog that run on the client's event loop.
  const std::shared_ptr<ClientThread>& get_thread() const { return thread_; }

 private:
  std::shared_ptr<ClientThread> thread_;
};

// `endpoint` is "HOST:PORT[,HOST:PORT...]" and names coordinators. Returns once one of them has replied, or after 1 s,
// so that a writer with a spool can start during an outage. With `connect_timeout`, it fails unless one replies in that
// time, except if STORYLOG_SPOOL_DIRECTORY is set.
Result<Client> connect(std::string_view endpoint, ClientOptions options = {});

}  // namespace storylog
